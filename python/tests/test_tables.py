"""Tables and lists of strings, and matrices whose columns are renumbered from week to week."""

import pickle
from typing import Any

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import command
from sklearn.feature_extraction.text import TfidfVectorizer
from sklearn.model_selection import cross_val_score
from sklearn.pipeline import make_pipeline

import rotamax
from rotamax import SoftmaxClassifier
from rotamax.errors import BadInputError

COLUMNS = {"text_column": "title", "category_column": "brand", "number_column": "price"}


def listings(week, rows=3000):
    """No column tells all twelve classes apart by itself. Each week has rare words of its own."""
    draw = np.random.default_rng(week)
    classes = draw.integers(12, size=rows)
    common = draw.integers(40, size=rows)
    rare = draw.integers(2000, size=(rows, 2))
    titles = [
        f"w{c % 3}00k, w{10 + w}5c\nw{a}r w{b}r"
        for c, w, (a, b) in zip(classes, common, rare, strict=True)
    ]
    prices = np.round(10 + classes // 6 * 500 + draw.random(rows) * 99, 2)
    return pd.DataFrame(
        {
            "sku": [f"S{row}" for row in range(rows)],
            "category": [f"c{c}" for c in classes],
            "title": titles,
            "brand": np.where(draw.random(rows) < 0.02, np.nan, classes // 3 % 2),
            "price": np.where(draw.random(rows) < 0.02, np.nan, prices),
        }
    )


def test_every_kind_of_table_gives_the_model_of_its_file(tmp_path, cluster):
    frame, options = listings(1), {"label_column": "category", **COLUMNS}
    frame.to_csv(tmp_path / "a.csv", index=False)
    frame.to_parquet(tmp_path / "a.parquet")
    flags = [word for key, name in options.items() for word in ("--" + key.replace("_", "-"), name)]
    expected = command("train", tmp_path / "a.csv", *flags, "--out", tmp_path / "m")["fingerprint"]
    arrow = pa.Table.from_pandas(frame)
    tables = frame, arrow, pl.from_arrow(arrow), arrow.to_pydict(), arrow.to_pylist()
    for data in *tables, tmp_path / "a.parquet":
        assert rotamax.train(data, **options).fingerprint == expected
    model = rotamax.train(frame.drop(columns="category"), frame["category"], **COLUMNS)
    assert model.fingerprint == expected
    client = rotamax.Client(cluster)
    job = client.wait(client.submit(frame, **options), progress=False)
    assert job.fingerprint == expected

    answers = command("predict", tmp_path / "m", tmp_path / "a.csv", "--top", 1)["predictions"]
    for data in tables:
        found = client.model(job).predict(data, top=1)
        assert list(found.labels[:, 0]) == [row[0]["label"] for row in answers]
        assert np.allclose(found.probabilities[:, 0], [row[0]["probability"] for row in answers])
    client.delete(job)


def test_next_week_needs_no_options():
    frame = listings(1)
    weights = np.ones(len(frame))
    old = rotamax.train(frame, label_column="category", sample_weight=weights, **COLUMNS)
    assert "brand = 1" in old.feature_names
    new, test = rotamax.train(listings(2), warm_start=old, epochs=1), listings(3)
    assert new.evaluate(test)["top1"] > 0.95
    assert old.compare(new, test)["test"]["top1"]["old"]["value"] == old.evaluate(test)["top1"]


def test_a_list_of_strings_is_text(tmp_path):
    frame = listings(1)
    titles, y = [title.replace("\n", " ") for title in frame["title"]], list(frame["category"])
    (tmp_path / "a.tsv").write_text("".join(map("{}\t{}\n".format, y, titles)))
    model = rotamax.train(tmp_path / "a.tsv", char_ngrams="2-3")
    for texts in titles, frame["title"], np.array(titles), pl.Series(titles), pa.array(titles):
        assert rotamax.train(texts, y, char_ngrams=(2, 3)).fingerprint == model.fingerprint
    assert model.evaluate(titles, y) == model.evaluate(tmp_path / "a.tsv")
    assert model.predict([None, "w100k"], top=1).labels.shape == (2, 1)


def test_the_estimator_takes_tables_and_strings():
    frame = listings(1)
    classifier = SoftmaxClassifier(**COLUMNS)
    assert min(cross_val_score(classifier, frame, frame["category"], cv=2)) > 0.9
    classifier = pickle.loads(pickle.dumps(classifier.fit(frame, frame["category"])))
    best = classifier.classes_[classifier.predict_proba(frame).argmax(axis=1)]
    assert list(best) == list(classifier.predict(frame))
    word = list(classifier.model_.feature_names).index("100 k")
    assert classifier.classes_[classifier.coef_[:, word].argmax()] in ("c1", "c4", "c7", "c10")
    assert SoftmaxClassifier().fit(["red cup", "red ball"] * 2, [0, 1] * 2).predict(["ball"]) == [1]


def test_a_wrong_input_is_explained_in_its_own_terms():
    frame, label = listings(1, rows=200), {"label_column": "category"}
    model = rotamax.train(frame, **label, **COLUMNS)
    numeric = rotamax.train(np.eye(2), [0, 1])
    priced = frame.assign(price=["1"] * 7 + ["free"] * 193)
    for call, complaint in [
        (lambda: rotamax.train(frame), "say which column holds the labels.*'sku', 'category'"),
        (lambda: rotamax.train(frame, **label), r"perhaps: text_column=\['title'\], number_col"),
        (lambda: rotamax.train(frame, **label, text_column="titel"), "no column 'titel'; it has"),
        (lambda: rotamax.train(priced, **label, **COLUMNS), "^row 7: column `price`: `free` is"),
        (lambda: rotamax.train(frame, [0, 1], **COLUMNS), "different numbers of rows"),
        (lambda: rotamax.train(["red cup", "blue ball"]), "if these are texts, give their labels"),
        (lambda: rotamax.train(np.eye(2), [0, 1], ngrams=2), "ngrams does not apply to a matrix"),
        (lambda: rotamax.train(np.eye(2), [0, 1], ngram=2), "unknown field `ngram`.*`ngrams`"),
        (lambda: model.predict(["red cup"]), "reads a table with the columns"),
        (lambda: model.predict(frame[["title"]]), "no column 'brand'"),
        (lambda: model.predict(priced), "^row 7: column `price`"),
        (lambda: numeric.predict(["red cup"]), "reads numbers, but was given text"),
    ]:
        with pytest.raises(BadInputError, match=complaint):
            call()
    with pytest.warns(UserWarning, match="200 rows have 200 different labels"):
        rotamax.train(frame, label_column="sku", text_column="title")


def test_a_refitted_vectoriser_is_matched_by_name_or_refused():
    weeks = [listings(week) for week in (1, 2, 3)]
    titles, y = (
        [it["title"] for it in weeks],
        [it["category"].str[1:].astype(int) % 3 for it in weeks],
    )
    vectorisers = [TfidfVectorizer().fit(texts) for texts in titles[:2]]
    X = [
        vectoriser.transform(texts) for vectoriser, texts in zip(vectorisers, titles, strict=False)
    ]
    X_test = vectorisers[1].transform(titles[2])

    old, new = rotamax.train(X[0], y[0]), rotamax.train(X[1], y[1])
    with pytest.raises(BadInputError, match="number their features differently"):
        old.compare(new, X_test, y[2])
    pipeline = make_pipeline(TfidfVectorizer(), SoftmaxClassifier(warm_start=True))
    with pytest.raises(BadInputError, match="number their features differently"):
        pipeline.fit(titles[0], y[0]).fit(titles[1], y[1])

    names = [vectoriser.get_feature_names_out() for vectoriser in vectorisers]
    old = rotamax.train(X[0], y[0], feature_names=names[0])
    # The step is too small to learn anything, so all that it knows is inherited.
    new = rotamax.train(X[1], y[1], feature_names=names[1], warm_start=old, epochs=1, step=1e-9)
    old_rows = vectorisers[0].transform(titles[2])
    top1 = old.compare(new, X_test, y[2], old_data=old_rows)["test"]["top1"]
    assert top1["old"]["value"] > 0.99 and top1["new"]["value"] > 0.99


def test_the_names_of_a_matrix_reach_a_cluster_and_order_its_columns(cluster):
    frame = pd.DataFrame(np.random.default_rng(0).normal(size=(300, 3)), columns=["x", "y", "z"])
    client = rotamax.Client(cluster)
    job = client.wait(client.submit(frame, frame["x"] > 0), progress=False)
    model = client.model(job)
    assert sorted(model.feature_names) == ["x", "y", "z"]
    assert model.evaluate(frame[["z", "y", "x"]], frame["x"] > 0)["top1"] > 0.9
    client.delete(job)


def prices(*odd):
    return {"price": [1, 9] * 10 + list(odd)}, ["cheap", "dear"] * 10


def test_predict_gives_a_tolerated_bad_row_an_empty_answer():
    model = rotamax.train(*prices(), number_column="price", max_bad_rows=1)
    with pytest.warns(UserWarning, match="empty answer: 1\nrow 1: column `price`: `free` is not"):
        labels, probabilities = model.predict({"price": [1, "free", 9]}, top=2)
    assert labels.tolist() == [["cheap", "dear"], [None, None], ["dear", "cheap"]]
    assert np.isnan(probabilities).tolist() == [[False] * 2, [True] * 2, [False] * 2]
    with pytest.raises(BadInputError, match="row 1: .* than max_bad_rows=1 allows"):
        model.predict({"price": ["free", "ask"]})
    with pytest.raises(BadInputError, match="row 0: column `price`"):
        model.predict({"price": ["free"]}, max_bad_rows=0)
    with pytest.warns(UserWarning, match="empty answer: 2"):
        frame = model.predict_frame({"price": [1] * 200_000 + ["free", "ask"]}, max_bad_rows=2)
    assert frame["label"].isna().tolist()[-3:] == [False, True, True]


def test_the_estimator_skips_bad_rows_and_the_classes_that_only_they_have():
    X, y = prices("free", 5)
    estimator = rotamax.SoftmaxClassifier(number_column="price", max_bad_rows=2)
    with pytest.warns(UserWarning, match="bad rows were skipped: 2"):
        estimator.fit(X, [*y, "absurd", None])
    assert estimator.classes_.tolist() == ["cheap", "dear"]
    assert estimator.predict_proba({"price": [1, 9]}).argmax(axis=1).tolist() == [0, 1]
    assert estimator.predict({"price": [1, 9]}).tolist() == ["cheap", "dear"]


def test_bytes_that_are_not_utf8_get_a_warning():
    model = rotamax.train(["red", "blue"] * 9, [0, 1] * 9)
    with pytest.warns(UserWarning, match="column 'text' has bytes that are not UTF-8"):
        model.predict({"text": [b"red caf\xe9"]})


def test_sample_weight_leaves_a_column_of_that_name_alone():
    mass = np.random.default_rng(0).uniform(0, 4, 400)
    y, weights = mass.astype(int), np.arange(400) % 2 + 1

    def by_argument(table, weights, **options):
        return rotamax.train(table, y, sample_weight=weights, **options)

    def by_column(table, weights, **options):
        column = {"w": np.ones(400) if weights is None else weights}
        return rotamax.train(table | column, y, weight_column="w", **options)

    def fingerprints(train):
        """Those of a weighted model, and of warm starts that begin or go on to read the column."""
        table = {"sample_weight": mass, "other": np.arange(400) % 7}
        both = {"number_column": ["sample_weight", "other"]}
        first = train(table, weights, **both)
        unread = train(table, weights, number_column="other")
        without = train({"other": table["other"]}, weights, number_column="other")
        models = [
            first,
            train(table, None, warm_start=first),
            train(table, weights, warm_start=first),
            train(table, None, warm_start=unread),
            train(table, None, warm_start=without, **both),
            train(table, weights, warm_start=without, **both),
        ]
        return [model.fingerprint for model in models]

    assert fingerprints(by_argument) == fingerprints(by_column)


HASHES, IDS = [5, 2**63 + 1, 2**63 + 2], [5, 2**60 + 1, 2**60 + 2]


@pytest.mark.parametrize(
    ("classes", "column"),
    [
        (HASHES, list),
        ([-1, *HASHES[1:]], tuple),
        (HASHES, lambda y: [np.uint64(it) if it > 5 else np.int64(it) for it in y]),
        (HASHES, lambda y: pd.Series(y, dtype="UInt64")),
        (IDS, lambda y: pd.Series(y, dtype="Int64")),
        (IDS, lambda y: pd.Series(y, dtype="int64[pyarrow]")),
    ],
)
def test_large_integer_labels_stay_apart(classes, column):
    y = column(classes * 20)
    for X in np.tile(np.eye(3), (20, 1)), ["mug", "spade", "lamp"] * 20:
        model = rotamax.train(X, y)
        assert sorted(map(int, model.labels)) == classes
        assert model.evaluate(X, y)["top1"] == 1
        assert SoftmaxClassifier().fit(X, y).predict(X[:3]).tolist() == classes


@pytest.mark.parametrize("column", [list, pl.Series, pa.array, lambda y: pd.array(y, "Int64")])
def test_large_integer_labels_stay_apart_beside_a_missing_one(column):
    texts, y = ["mug", "spade", "lamp"] * 20 + ["rake"], column(IDS * 20 + [None])
    with pytest.warns(UserWarning, match="bad rows were skipped: 1"):
        fitted = SoftmaxClassifier(max_bad_rows=1).fit(texts, y)
    assert fitted.predict(texts[:3]).tolist() == IDS


@pytest.mark.parametrize(
    ("classes", "form"),
    [
        ([2**60, 2**60 + 1, 2**60 + 2], lambda labels: pd.Series(labels, dtype="Int64")),
        ([5, 2**63 + 1, 2**63 + 2], list),
        ([-5, 2**63 + 1, 2**63 + 2], list),
    ],
    ids=["nullable", "unsigned", "mixed"],
)
def test_the_estimators_score_tells_large_integer_labels_apart(classes, form):
    X = np.tile(np.eye(3), (20, 1))
    fitted = SoftmaxClassifier().fit(X, form(classes * 20))
    assert fitted.score(X, form(classes * 20)) == 1
    assert fitted.score(X, form(classes[::-1] * 20)) == pytest.approx(1 / 3)


def test_a_warm_start_reads_the_column_sample_weight_only_if_it_held_the_weights():
    frame = pd.DataFrame({"text": ["red cup", "blue mug"] * 10, "sample_weight": [1.0, 3.0] * 10})
    y, reading = ["cup", "mug"] * 10, {"text_column": "text"}
    for weights, expected in (frame["sample_weight"],) * 2, ([2.0, 1.0] * 10, np.ones(20)):
        parent = rotamax.train(frame, y, sample_weight=weights, **reading)
        told = rotamax.train(frame, y, warm_start=parent, sample_weight=expected)
        assert rotamax.train(frame, y, warm_start=parent).fingerprint == told.fingerprint


def test_a_feature_may_be_called_label_if_the_labels_are_given_apart():
    records, y = pd.DataFrame({"label": ["Verve", "Motown"] * 20}), ["jazz", "soul"] * 20
    assert SoftmaxClassifier(category_column="label").fit(records, y).score(records, y) == 1


@pytest.mark.parametrize("label", ["a\nb", "a\0b"])
def test_a_label_of_texts_is_not_rewritten_to_fit_on_a_line(label):
    texts = ["red cup", "blue pan"] * 20
    with pytest.raises(BadInputError, match=r"row 1: the label .* has a line break or a NUL"):
        rotamax.train(texts, ["a b", label] * 20)


def test_a_model_of_strings_can_start_a_job_on_raw_text_files(tmp_path):
    texts, y = ["red cup", "blue pan"] * 20, ["cup", "pan"] * 20
    (tmp_path / "rows.tsv").write_text("cup\tred cup\npan\tblue pan\n" * 20)
    parent = rotamax.train(texts, y)
    for model in parent, rotamax.train(texts, y, warm_start=parent):
        assert (
            rotamax.train(tmp_path / "rows.tsv", warm_start=model).evaluate(texts, y)["top1"] == 1
        )


@pytest.mark.parametrize("name", [" title", "title ", "ti\ttle", "ti\ntle", "title\n", " "])
def test_a_columns_name_may_have_spaces_tabs_and_line_breaks(name, tmp_path):
    columns = {name: ["red cup", "blue pan"] * 20, "title": ["pan", "cup"] * 20}
    frame = pd.DataFrame(columns | {" kind": ["cup", "pan"] * 20})
    options = {"text_column": name, "category_column": "title", "label_column": " kind"}
    model = rotamax.train(frame, **options)
    assert model.predict(frame, top=1).labels[:, 0].tolist() == frame[" kind"].tolist()
    frame.to_csv(tmp_path / "rows.csv", index=False)
    frame.to_parquet(tmp_path / "rows.parquet")
    for file in tmp_path / "rows.csv", tmp_path / "rows.parquet":
        assert rotamax.train(file, **options).fingerprint == model.fingerprint
        assert model.evaluate(file) == model.evaluate(frame)


@pytest.mark.parametrize(
    "column",
    [
        pa.array(np.array([123456792, 2.5e10, 987654336, 3.3e9] * 50, "f4")).dictionary_encode(),
        pa.array(np.arange(200) % 4 * 10**6 - 3 * 10**9, pa.timestamp("s", "Europe/Paris")),
    ],
)
def test_rare_kinds_of_value_mean_the_same_in_a_frame_as_in_its_file(column, tmp_path):
    table = pa.table({"value": column, "label": list("abcd") * 50})
    pq.write_table(table, tmp_path / "t.parquet")
    model = rotamax.train(tmp_path / "t.parquet", category_column="value")
    for rows in table, table.to_pandas():
        assert model.evaluate(rows)["top1"] == 1


def test_class_weights_and_label_weights_are_multiplied():
    weights = {"class_weight": {0: 5, 1: 2}, "label_weights": {"1": 3, 2: 4}}
    model = rotamax.train(np.eye(3), [0, 1, 2], **weights)
    assert model.config["label_weights"] == {"0": 5, "1": 6, "2": 4}


@pytest.mark.parametrize("columns", [{"text_column": "title"}, {}])
def test_a_dictionary_of_dictionaries_is_refused_with_the_forms_that_work(
    columns: dict[str, Any],
) -> None:
    frame = pd.DataFrame({"title": ["dog", "soup"] * 9} if columns else {"legs": [4, 0] * 9})
    labels = ["pet", "food"] * 9
    model = rotamax.train(frame, labels, **columns)
    for rows in frame.to_dict(), frame.to_dict("index"):
        with pytest.raises(BadInputError, match=r'frame.to_dict\("list"\)'):
            model.predict(rows)
        with pytest.raises(BadInputError, match="a dictionary of dictionaries"):
            rotamax.train(rows, labels, **columns)
    for rows in frame.to_dict("list"), frame.to_dict("records"):
        assert model.predict_frame(rows)["label"].tolist() == labels
