"""A table means one thing, whichever library holds it and whichever format it is written in."""

import datetime as dt
import enum
import json
import random
from collections import deque
from decimal import Decimal
from pathlib import Path

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from conftest import command
from test_serve import serving

import rotamax

ROWS = 60
START = dt.datetime(1969, 12, 25)


def moment(draw, unit):
    """A time that a timestamp of this unit can hold. Half of them are at midnight."""
    step = {"s": 10**6, "ms": 10**3}.get(unit, 1)
    within_day = draw.choice([0, draw.randrange(86_400 * 10**6 // step) * step])
    return START + dt.timedelta(days=draw.randrange(30_000), microseconds=within_day)


def real(draw):
    return draw.choice(
        [draw.randrange(999), round(draw.gauss(0, 9), 2), 10 ** draw.uniform(-9, 25)]
    )


# Each Arrow type, and how to draw a value of it.
TYPES = {
    pa.int32(): lambda draw: draw.randrange(-999, 999),
    pa.int64(): lambda draw: draw.randrange(-(2**53), 2**53),
    pa.float32(): lambda draw: float(np.float32(real(draw))),
    pa.float64(): lambda draw: float(real(draw)),
    pa.decimal128(12, 2): lambda draw: Decimal(draw.randrange(-999, 999) * 10).scaleb(-2),
    pa.bool_(): lambda draw: draw.random() < 0.5,
    pa.date32(): lambda draw: moment(draw, "s").date(),
    pa.time64("us"): lambda draw: moment(draw, "us").time(),
    pa.timestamp("s"): lambda draw: moment(draw, "s"),
    pa.timestamp("ms"): lambda draw: moment(draw, "ms"),
    pa.timestamp("ns"): lambda draw: moment(draw, "ns"),
    pa.timestamp("us", "Asia/Kolkata"): lambda draw: moment(draw, "us"),
    pa.string(): lambda draw: draw.choice(["007", " 3.0", 'a "b", c', "Ünï", "True", "1.50"]),
}


def random_table(seed):
    """A column of every type, with some values missing, and labels of one of the types."""
    draw = random.Random(seed)

    def column(kind, missing):
        values = [TYPES[kind](draw) for _ in range(8)] + missing
        return pa.array(draw.choices(values, k=ROWS), kind)

    columns = {f"c{index}": column(kind, [None]) for index, kind in enumerate(TYPES)}
    options = {
        "category_column": list(columns),
        "number_column": list(columns)[:-1],
        "text_column": draw.sample(list(columns), 3),
        "epochs": 2,
    }
    return pa.table(columns | {"label": column(list(TYPES)[seed], [])}), options


def forms(table, folder, leaving_out=()):
    """The table in memory and in files, as each library gives it."""
    frame, polars = table.to_pandas(), pl.from_arrow(table)
    in_memory = {
        "arrow": table,
        "pandas": frame,
        "pandas with Arrow's types": table.to_pandas(types_mapper=pd.ArrowDtype),
        "polars": polars,
        "numpy": {name: column.to_numpy() for name, column in frame.items()},
    }
    writers = {
        "arrow.csv": lambda path: pyarrow.csv.write_csv(table, path),
        "pandas.csv": lambda path: frame.to_csv(path, index=False),
        "pandas.tsv": lambda path: frame.to_csv(path, sep="\t"),
        "polars.csv": polars.write_csv,
        "arrow.parquet": lambda path: pq.write_table(table, path, store_decimal_as_integer=True),
        "spark.parquet": lambda path: pq.write_table(table, path, flavor="spark"),
        "pandas.parquet": frame.to_parquet,
        "polars.parquet": polars.write_parquet,
    }
    writers = {name: write for name, write in writers.items() if name not in leaving_out}
    for name, write in writers.items():
        write(folder / name)
    return in_memory, {name: folder / name for name in writers}


@pytest.mark.parametrize("seed", range(len(TYPES)))
def test_every_form_of_a_table_gives_one_data_hash_and_the_same_predictions(seed, tmp_path):
    table, options = random_table(seed)
    check_forms_agree(table, options, *forms(table, tmp_path), tmp_path)


def check_forms_agree(table, options, in_memory, files, tmp_path):
    model = rotamax.train(files["arrow.parquet"], out=tmp_path / "model", **options)
    for name, data in (in_memory | files).items():
        assert rotamax.train(data, threads=1, **options).data_hash == model.data_hash, name
    frame = in_memory["pandas"]
    apart = rotamax.train(frame.drop(columns="label"), frame["label"], **options)
    assert apart.data_hash == model.data_hash

    def check(name, labels, probabilities):
        assert list(labels) == list(expected.labels[:, 0]), name
        np.testing.assert_allclose(probabilities, expected.probabilities[:, 0], 1e-6, err_msg=name)

    def check_json(name, answers):
        check(name, *zip(*((it["label"], it["probability"]) for [it] in answers), strict=True))

    expected = model.predict(table, top=1)
    for name, data in in_memory.items():
        check(name, *(found[:, 0] for found in model.predict(data, top=1)))
    for name, path in files.items():
        check_json(name, command("predict", tmp_path / "model", path, "--top", 1)["predictions"])
    with serving(tmp_path / "model") as server:
        body = f'{{"top": 1, "rows": {in_memory["polars"].write_json()}}}'
        check_json("HTTP", server.ask("/predict", body.encode())[1]["predictions"])


def span(draw, unit):
    """A duration that this unit can hold. It may be negative, or a whole number of days."""
    return moment(draw, unit) - START - dt.timedelta(days=draw.choice([0, 15_000]))


@pytest.mark.parametrize(
    "kind", [pa.duration("s"), pa.duration("ms"), pa.duration("ns"), pa.float16()], ids=str
)
def test_durations_and_16_bit_floats_mean_the_same_in_every_form_that_can_hold_them(kind, tmp_path):
    draw = random.Random(0)
    if is_duration := pa.types.is_duration(kind):
        short = [dt.timedelta(0), dt.timedelta(minutes=-90), dt.timedelta(hours=9)]
        values = pa.array([span(draw, kind.unit) for _ in range(8)] + short, kind)
    else:
        values = pa.array(np.array([1.1, 0.1, 300.25, 65504, -6e-5, 0], np.float16))
    labels = values.take(draw.choices(range(len(values)), k=ROWS))
    table = pa.table({"label": labels, "x": pa.concat_arrays([labels[1:], pa.nulls(1, kind)])})
    # Arrow writes a duration as a number without its unit, and pandas rounds a 16-bit float.
    lossy = ["arrow.csv", "polars.csv"] if is_duration else ["pandas.csv", "pandas.tsv"]
    in_memory, files = forms(table, tmp_path, leaving_out=lossy)
    options = {"category_column": "x", "number_column": "x", "text_column": "x", "epochs": 2}
    check_forms_agree(table, options, in_memory, files, tmp_path)


@pytest.mark.filterwarnings("ignore:.*Period.*(BDay|B).*deprecated")
@pytest.mark.parametrize("freq", "Y Q-MAR M 2M W W-WED B D h min s ms us ns".split())
def test_a_period_of_pandas_means_the_same_in_every_form(freq, tmp_path):
    ordinals = random.Random(0).choices([-9, -4, -1, 0, 1, 2, 7, 240], k=ROWS)
    labels = pd.Series(pd.PeriodIndex.from_ordinals(ordinals, freq=freq))
    frame = pd.DataFrame({"label": labels, "x": labels.shift()})
    frame.to_csv(tmp_path / "pandas.csv", index=False)
    frame.to_parquet(tmp_path / "pandas.parquet")
    table = pa.table(frame)
    # Arrow reads the file in this form if pandas has not registered its type.
    noted = {"ARROW:extension:name": "pandas.period"}
    noted["ARROW:extension:metadata"] = table["x"].type.__arrow_ext_serialize__()
    schema = pa.schema(pa.field(name, pa.int64(), metadata=noted) for name in frame)
    bare = pa.table([it.combine_chunks().storage for it in table.columns], schema=schema)
    stored = [tmp_path / "pandas.parquet", table, bare, pl.from_arrow(table)]

    options = {"category_column": "x", "text_column": "x", "epochs": 1, "threads": 1}
    model = rotamax.train(frame, **options)
    for data in [tmp_path / "pandas.csv", *stored]:
        assert rotamax.train(data, **options).data_hash == model.data_hash
        assert model.evaluate(data) == model.evaluate(frame)
    assert rotamax.train(table, table["label"], **options).data_hash == model.data_hash
    assert model.evaluate(table, table["label"]) == model.evaluate(frame)
    by_number = rotamax.train(frame, number_column="x", epochs=1)
    for data in [tmp_path / "pandas.csv", *stored]:
        assert rotamax.train(data, number_column="x", epochs=1).data_hash == by_number.data_hash
        assert by_number.evaluate(data) == by_number.evaluate(frame)


@pytest.mark.filterwarnings("ignore:.*Period.*(BDay|B).*deprecated")
@pytest.mark.parametrize("key", ["text_column", "category_column", "number_column"])
@pytest.mark.parametrize("freq", ["Y", "M", "B", "h"])
def test_a_model_of_ordinals_refuses_periods(freq: str, key: str, tmp_path: Path) -> None:
    periods = pd.period_range("1980-01-01", periods=3, freq=freq).repeat(9)
    frame = pd.DataFrame({"label": np.repeat(list("abc"), 9), "x": periods})
    frame.to_parquet(tmp_path / "periods.parquet")
    frame.assign(x=periods.asi8).to_parquet(tmp_path / "ordinals.parquet")
    model = rotamax.train(tmp_path / "ordinals.parquet", **{key: "x"}, threads=1)
    assert model.evaluate(tmp_path / "ordinals.parquet")["top1"] == 1
    for data in pa.table(frame), tmp_path / "periods.parquet":
        with pytest.raises(rotamax.errors.BadInputError, match="`x` has pandas' periods here"):
            model.evaluate(data)


@pytest.mark.filterwarnings("ignore:.*Period.*(BDay|B).*deprecated")
@pytest.mark.parametrize(("freq", "year"), [("B", 2021), ("h", 2562)])
def test_a_model_of_dates_reads_periods_as_dates(freq: str, year: int, tmp_path: Path) -> None:
    days = [f"{year + 11 * later}-06-01" for later in range(3)] * 20
    frame = pd.DataFrame({"label": list("abc") * 20, "x": pd.PeriodIndex(days, freq=freq)})
    frame.to_parquet(tmp_path / "periods.parquet")
    model = rotamax.train(frame.astype({"x": str}), number_column="x", threads=1)
    assert model.evaluate(tmp_path / "periods.parquet") == model.evaluate(frame)
    assert model.evaluate(frame)["top1"] == 1


@pytest.mark.parametrize("form", [pa.table, lambda frame: pl.from_arrow(pa.table(frame))])
def test_the_estimators_model_scores_the_periods_that_it_was_fitted_on(form):
    X, ordinals = np.eye(2)[[0, 1] * 20], [612, 613] * 20
    y = form(pd.DataFrame({"y": pd.PeriodIndex.from_ordinals(ordinals, freq="M")}))["y"]
    fitted = rotamax.SoftmaxClassifier(class_weight={612: 2}, warm_start=True).fit(X, y).fit(X, y)
    assert list(fitted.predict(X)) == ordinals
    assert fitted.score(X, y) == fitted.model_.evaluate(X, y)["top1"] == 1


def test_json_numbers_that_python_has_widened_match_a_float32_column(tmp_path):
    sizes = np.array([1.1, 2.2, 3.3] * 9, np.float32)
    pd.DataFrame({"label": sizes, "size": sizes}).to_csv(tmp_path / "sizes.csv")
    rotamax.train(tmp_path / "sizes.csv", category_column="size", out=tmp_path / "model")
    with serving(tmp_path / "model") as server:
        body = json.dumps({"top": 1, "rows": [{"size": it} for it in sizes[:3].tolist()]})
        answers = server.ask("/predict", body.encode())[1]["predictions"]
    assert [best["label"] for [best] in answers] == ["1.1", "2.2", "3.3"]


def test_an_estimator_gives_labels_back_as_they_were_given():
    texts, labels = ["red", "blue"] * 9, np.array([True, False] * 9)
    assert list(rotamax.SoftmaxClassifier().fit(texts, labels).predict(texts)) == list(labels)
    with pytest.raises(rotamax.errors.BadInputError, match="two spellings of one class"):
        rotamax.SoftmaxClassifier().fit(texts, ["1", "1.0", "2"] * 6)


def test_an_open_end_does_not_make_a_model_misread_its_own_periods(tmp_path):
    hours = pd.PeriodIndex(["2021-01-01", "2022-01-01", "9999-12-31"] * 20, freq="h")
    frame = pd.DataFrame({"label": ["a", "b", "c"] * 20, "x": hours})
    frame.to_parquet(tmp_path / "rows.parquet")
    model = rotamax.train(tmp_path / "rows.parquet", number_column="x")
    for rows in frame, pa.table(frame), tmp_path / "rows.parquet":
        assert model.evaluate(rows)["top1"] == 1


def test_a_member_of_an_enumeration_of_strings_is_the_label_of_its_value():
    names = ["garden hoses", "garden rakes", "mugs"]
    y = list(enum.Enum("Category", {name.upper(): name for name in names}, type=str)) * 9
    for X in names * 9, np.tile(np.eye(3), (9, 1)):
        assert rotamax.train(X, y).fingerprint == rotamax.train(X, names * 9).fingerprint
    assert rotamax.train(X, deque(y)).fingerprint == rotamax.train(X, y).fingerprint
    assert list(rotamax.SoftmaxClassifier().fit(X, y).predict(X)) == y
    by_member = rotamax.train(X, np.array(y, object), class_weight={y[0]: 5})
    by_value = rotamax.train(X, y, class_weight={names[0]: 5})
    assert by_member.fingerprint == by_value.fingerprint


def test_a_null_in_a_dictionary_column_of_arrow_is_not_taken_for_one_of_its_values():
    def encoded(*values):
        return pa.chunked_array([pa.array(values * 9).dictionary_encode()])

    texts, X, y = ["cup", "mug", "pot"] * 9, np.tile(np.eye(3), (9, 1)), encoded("a", "b", "c")
    no_label, no_number = encoded("a", None, "c"), encoded(1.0, None, 2.0)
    whole, holed = (pa.table({"p": it, "q": X[:, 0]}) for it in (encoded(1.0, 3.0, 2.0), no_number))
    for train in rotamax.train, rotamax.SoftmaxClassifier().fit:
        for rows in texts, X:
            with pytest.raises(ValueError, match="no label"):
                rotamax.train(rows, y).evaluate(rows, no_label)
            with pytest.raises((ValueError, TypeError)):
                train(rows, no_label)
            with pytest.raises(ValueError, match=r"(?i)nan|weight"):
                train(rows, y, sample_weight=no_number)
    estimator = rotamax.SoftmaxClassifier().fit(whole, y)
    for use in estimator.predict, estimator.model_.predict, lambda rows: estimator.fit(rows, y):
        with pytest.raises(ValueError, match=r"(?i)nan"):
            use(holed)


@pytest.mark.parametrize("label", ["socks", "size=10"])
def test_a_row_of_a_new_class_is_a_wrong_answer_even_if_it_has_no_features(label, tmp_path):
    X, y = np.tile(np.eye(2), (4, 1)), ["cups", "spades"] * 4
    model = rotamax.train(X, y)
    rows = {"label": ["cups", label], "indices": [[0], []], "values": [[1.0], []]}
    pq.write_table(pa.table(rows), tmp_path / "rows.parquet")
    (tmp_path / "rows.svm").write_text("cups 0:1\nsocks\n")
    matrix = np.diag([1.0, 0.0]), rows["label"]
    for data in matrix, (tmp_path / "rows.parquet",), (tmp_path / "rows.svm",):
        report = model.evaluate(*data)
        assert (report["top1"], report["unknown_label_rows"]) == (0.5, 1)


def test_a_categorical_of_polars_in_an_arrow_table_may_have_nulls():
    kinds = pl.Series(["a", None, "b"] * 9, dtype=pl.Categorical)
    table = pa.table(pl.DataFrame({"title": ["cup", "mug", "pot"] * 9, "kind": kinds}))
    estimator = rotamax.SoftmaxClassifier(text_column="title", category_column="kind")
    assert estimator.fit(table, [0, 1, 2] * 9).score(table, [0, 1, 2] * 9) == 1
    with pytest.raises(ValueError, match="no label"):
        estimator.fit(table, table["kind"])
    with pytest.raises((ValueError, TypeError)):
        rotamax.SoftmaxClassifier().fit(np.tile(np.eye(3), (9, 1)), table.select(["kind"]))


def test_a_categorical_of_periods_with_a_null_is_read_as_dates_by_the_estimator_too():
    of_months = {
        "ARROW:extension:name": "pandas.period",
        "ARROW:extension:metadata": '{"freq": "M"}',
    }
    months = pa.array([600, None, 602] * 9).dictionary_encode()
    table = pa.table([months], pa.schema([pa.field("c", months.type, metadata=of_months)]))
    estimator = rotamax.SoftmaxClassifier(category_column="c").fit(table, list("abc") * 9)
    assert list(estimator.predict({"c": ["2020-01", "2020-03"]})) == ["a", "c"]
