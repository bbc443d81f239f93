"""Tables of numbers: each column reaches its own feature, in whatever order it is given."""

import tracemalloc

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from sklearn.datasets import dump_svmlight_file

import rotamax
from rotamax import SoftmaxClassifier
from rotamax.errors import BadInputError

# A row's class is its largest column, so columns in the wrong places give the wrong labels.
X = np.random.default_rng(0).normal(size=(600, 4)).astype(np.float32)
Y = X.argmax(axis=1)
NAMES = ["a", "b", "c", "d"]
FORMS = {
    "pandas": lambda frame: frame,
    "arrow": pa.Table.from_pandas,
    "arrow batch": pa.RecordBatch.from_pandas,
    "polars": lambda frame: pl.from_pandas(frame.rename(columns=str)),
    "columns": lambda frame: frame.to_dict("list"),
    "rows": lambda frame: frame.to_dict("records"),
}


def frame_of(columns):
    return pd.DataFrame(X, columns=columns)


def backwards(frame):
    return frame.iloc[:, ::-1]


def check_same(model, rows, matrix=X):
    for found, expected in zip(model.predict(rows), model.predict(matrix), strict=True):
        np.testing.assert_array_equal(found, expected)


@pytest.mark.parametrize("form", FORMS.values(), ids=FORMS)
def test_every_kind_of_table_keeps_its_names(form):
    model = rotamax.train(form(frame_of(NAMES)), Y)
    assert model.fingerprint == rotamax.train(X, Y, feature_names=NAMES).fingerprint
    check_same(model, form(backwards(frame_of(NAMES)).assign(note="unread")))
    with pytest.raises(BadInputError, match="no column 'a'"):
        model.predict(form(frame_of(["A", "b", "c", "d"])))


@pytest.mark.parametrize("columns", [["a", 7, "c", "d"], [1, 2, 3, 4], [3, 2, 1, 0]], ids=str)
def test_names_that_are_not_strings_are_names_too(columns):
    model = rotamax.train(frame_of(columns), Y)
    check_same(model, frame_of(columns))
    check_same(model, backwards(frame_of(columns)))


@pytest.mark.parametrize("form", FORMS.values(), ids=FORMS)
def test_keys_that_are_indices_are_read_as_indices(form):
    check_same(rotamax.train(X, Y), form(backwards(frame_of(range(4)))))
    check_same(rotamax.train(X, Y, feature_names=NAMES), form(frame_of(range(4))))


def test_shuffled_numbers_are_not_read_as_the_indices_of_names_that_went_by_position():
    frame = frame_of([3, 2, 1, 0])
    model = rotamax.train(frame, Y, feature_names=NAMES)
    check_same(model, frame_of(NAMES))
    fitted = SoftmaxClassifier().fit(frame, Y, feature_names=NAMES)
    child = rotamax.train(X, Y, feature_names=NAMES, warm_start=model)
    in_order = frame.sort_index(axis="columns")
    for use in (
        lambda: model.predict(in_order),
        lambda: model.predict(frame.to_dict("records")),
        lambda: child.predict(in_order),
        lambda: fitted.model_.predict(in_order),
        lambda: rotamax.train(in_order, Y, warm_start=model),
        lambda: model.predict(frame),
        lambda: model.evaluate(frame.assign(note=0), Y),
        lambda: rotamax.train(frame, Y, warm_start=model),
    ):
        with pytest.raises(BadInputError, match="by position or by index"):
            use()
    with pytest.raises(BadInputError, match="order of the dictionaries' keys"):
        rotamax.train(frame.to_dict("records"), Y, feature_names=NAMES)


def test_a_dictionary_leaves_out_the_features_that_are_zero():
    matrix = np.array([[0, 0, 3, 0], [0, 1, 0, 2], [0, 0, 0, 0]])
    check_same(rotamax.train(X, Y), [{"2": 3}, {3: 2, 1: 1, 99: 5}, {}], matrix)
    named = rotamax.train(X, Y, feature_names=NAMES)
    check_same(named, [{"c": 3}, {"d": 2, "1": 1}, {}], matrix)
    with pytest.raises(BadInputError, match="'b' and '1' are both feature 1"):
        named.predict([{"b": 1, "1": 2}])


def test_a_model_without_names_takes_by_position_only_what_cannot_be_indices(tmp_path):
    model = rotamax.train(X, Y)
    assert rotamax.train(frame_of(range(4)), Y).fingerprint == model.fingerprint
    for columns in NAMES, [1, 2, 3, 4], [2024, 2023, 2022, 2021]:
        check_same(model, frame_of(columns))
    check_same(model, frame_of(range(4))[[3, 1]], X * [0, 1, 0, 1])
    for rows, complaint in [
        (backwards(frame_of([1, 2, 3, 4])), "by position or by index"),
        (backwards(frame_of(range(4)).assign(id=1)), "by position or by index"),
        ([{"c": 3.0}], "at least 4 columns without names"),
    ]:
        with pytest.raises(BadInputError, match=complaint):
            model.predict(rows)

    dump_svmlight_file(X, Y, str(tmp_path / "rows.svm"), zero_based=False)
    from_one = rotamax.train(tmp_path / "rows.svm")
    check_same(from_one, frame_of([1, 2, 3, 4]), np.insert(X, 0, 0, axis=1))


def test_a_warm_start_puts_numbered_columns_where_its_parent_has_them():
    parent, turned = rotamax.train(X, Y), backwards(frame_of(range(4)))
    expected = rotamax.train(X, Y, warm_start=parent).fingerprint
    assert rotamax.train(turned, Y, warm_start=parent).fingerprint == expected
    assert SoftmaxClassifier(warm_start=True).fit(X, Y).fit(turned, Y).fingerprint_ == expected


@pytest.mark.parametrize("columns", [NAMES, [3, 2, 1, 0]], ids=str)
def test_a_warm_start_matches_numbered_columns_to_a_parent_with_names(columns):
    rows = frame_of(range(4)) if columns == NAMES else backwards(frame_of(columns))
    # With so small a step, a child is right only if it has its parent's weights for each column.
    gentle = {"epochs": 1, "step": 1e-6}
    child = rotamax.train(rows, Y, warm_start=rotamax.train(frame_of(columns), Y), **gentle)
    assert child.evaluate(rows, Y)["top1"] > 0.9
    fitted = SoftmaxClassifier(warm_start=True).fit(frame_of(columns), Y)
    assert fitted.set_params(**gentle).fit(rows, Y).score(rows, Y) > 0.9


@pytest.mark.parametrize("columns", [[1, 2, 3, 4], [3, 2, 1, 0]], ids=str)
def test_the_estimator_reads_the_frame_that_it_was_given_other_names_for(columns):
    fitted = SoftmaxClassifier().fit(frame_of(columns), Y, feature_names=NAMES)
    for rows in frame_of(columns), backwards(frame_of(columns)), backwards(frame_of(NAMES)):
        np.testing.assert_array_equal(fitted.predict(rows), fitted.predict(X))


def test_the_estimator_knows_how_many_columns_it_was_fitted_on():
    blank_first = np.insert(X, 0, 0, axis=1)
    fitted = SoftmaxClassifier(warm_start=True).fit(blank_first, Y)
    from_one = pd.DataFrame(blank_first, columns=range(1, 6))
    np.testing.assert_array_equal(fitted.predict(from_one), fitted.predict(blank_first))
    with pytest.raises(ValueError, match="X has 4 features"):
        fitted.predict(pd.DataFrame(blank_first).drop(columns=1))
    assert fitted.fit(from_one, Y).score(blank_first, Y) > 0.9


def test_the_estimator_keeps_a_sparse_frame_sparse():
    frame = pd.DataFrame(np.eye(2000, 500)).astype(pd.SparseDtype(float, 0))
    fitted = SoftmaxClassifier(epochs=1, warm_start=True).fit(frame, np.arange(2000) % 2)
    tracemalloc.start()
    try:
        fitted.fit(frame, np.arange(2000) % 2).predict(frame)
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak < frame.size * 4


@pytest.mark.parametrize(
    ("data", "names", "columns"),
    [(X, NAMES, NAMES), (X, None, range(4)), (frame_of([1, 2, 3, 4]), None, [1, 2, 3, 4])],
    ids=["feature_names", "indices", "integer names"],
)
def test_the_estimator_matches_columns_as_its_model_does(data, names, columns):
    fitted = SoftmaxClassifier().fit(data, Y, feature_names=names)
    for form in FORMS.values():
        rows = form(backwards(frame_of(columns)))
        np.testing.assert_array_equal(fitted.predict(rows), fitted.predict(X))
        np.testing.assert_array_equal(fitted.predict_proba(rows), fitted.predict_proba(X))


@pytest.mark.filterwarnings("ignore:X does not have valid feature names")
@pytest.mark.parametrize("kind", ["pandas", "arrow", "arrow batch", "polars"])
def test_an_estimator_of_a_frame_matches_reordered_columns_or_refuses_them(kind):
    fitted = SoftmaxClassifier().fit(FORMS[kind](frame_of(NAMES)), Y)
    for form in FORMS.values():
        try:
            found = fitted.predict(form(backwards(frame_of(NAMES))))
        except ValueError as error:
            assert "same order" in str(error)
        else:
            np.testing.assert_array_equal(found, fitted.predict(X))


@pytest.mark.parametrize("columns", [NAMES, range(4)], ids=str)
def test_validation_is_matched_to_the_columns_of_another_jobs_data(cluster, columns):
    client, frame = rotamax.Client(cluster), frame_of(columns)
    held_out = {"validation": backwards(frame), "validation_y": Y}
    first = client.submit(frame, Y, **held_out)
    second = client.submit(data_of=first, wait=True, **held_out)
    first = client.wait(first, progress=False)
    client.delete(first)
    client.delete(second)
    assert second.validation == first.validation and first.validation["top1"] > 0.8


@pytest.mark.parametrize("old_names", [NAMES, None])
def test_compare_does_not_hide_a_column_that_only_the_old_model_reads(old_names):
    frame = frame_of(NAMES)
    old = rotamax.train(X, Y, feature_names=old_names)
    new = rotamax.train(frame.drop(columns="b"), Y)
    found = old.compare(new, frame, Y)["test"]
    assert found["top1"]["old"]["value"] == old.evaluate(frame, Y)["top1"]
    assert found["top1"]["new"]["value"] == new.evaluate(frame, Y)["top1"]
    assert "top1" in found["worse"]


def test_compare_does_not_put_the_old_models_labels_in_a_column_that_the_new_one_reads():
    frame = frame_of(["label", "b", "c", "d"]).assign(kind=Y)
    old = rotamax.train(frame, Y, number_column=["b", "c"])
    new = rotamax.train(frame, label_column="kind", number_column=["label", "d"])
    top1 = old.compare(new, frame)["test"]["top1"]
    assert top1["old"]["value"] == old.evaluate(frame, Y)["top1"]
    assert top1["new"]["value"] == new.evaluate(frame)["top1"]


def test_compare_needs_the_old_models_columns_in_a_table_and_in_a_matrix():
    frame = frame_of(NAMES).drop(columns="b")
    old, new = rotamax.train(X, Y, feature_names=NAMES), rotamax.train(frame, Y)
    with pytest.raises(BadInputError, match="no column 'b'"):
        old.compare(new, frame, Y)
    with pytest.warns(UserWarning, match="such as `b`"):
        assert not old.compare(new, frame.to_numpy(), Y)["test"]["passes"]
    # A model that is worse than the old one even without that column is called so.
    worse = rotamax.train(frame, (Y + 1) % 4)
    with pytest.warns(UserWarning, match="cannot tell"):
        top1 = old.compare(worse, frame.to_numpy(), Y)["test"]["top1"]
    assert top1["old"]["value"] == old.evaluate(X * [1, 0, 1, 1], Y)["top1"]


def test_compare_lets_models_without_names_number_a_table_differently(tmp_path):
    dump_svmlight_file(X, Y, str(tmp_path / "rows.svm"), zero_based=False)
    old, new = rotamax.train(tmp_path / "rows.svm"), rotamax.train(X, Y)
    frame = frame_of([1, 2, 3, 4])
    top1 = old.compare(new, frame, Y)["test"]["top1"]
    assert top1["old"]["value"] == old.evaluate(frame, Y)["top1"]
    assert top1["new"]["value"] == new.evaluate(frame, Y)["top1"]


@pytest.mark.parametrize(
    ("rows", "options"),
    [(X, {}), (pd.DataFrame(X), {}), (np.where(X > 0.3, X, 0), {"same_indices": True})],
)
def test_a_warm_start_on_a_bare_matrix_keeps_its_parents_names(rows, options):
    frame = pd.DataFrame(X, columns=NAMES)
    child = rotamax.train(rows, Y, warm_start=rotamax.train(frame, Y), **options)
    assert child.evaluate(frame[NAMES[::-1]], Y)["top1"] == child.evaluate(X, Y)["top1"] > 0.8


def file_of(rows, folder, **options):
    dump_svmlight_file(rows, Y, str(folder / "rows.svm"), **options)
    return folder / "rows.svm"


@pytest.fixture(scope="module")
def named():
    return rotamax.train(pd.DataFrame(X, columns=NAMES), Y)


def test_a_warm_start_on_a_file_or_a_sparse_matrix_keeps_its_parents_names(named, tmp_path):
    backwards = pd.DataFrame(X, columns=NAMES)[NAMES[::-1]]
    file, mostly_zeros = file_of(X, tmp_path), np.where(X > 0.3, X, 0)
    for data in (file,), (mostly_zeros, Y):
        child = rotamax.train(*data, warm_start=named)
        for model in child, rotamax.train(file, warm_start=child, out=tmp_path / "grandchild"):
            assert sorted(model.feature_names) == NAMES
            assert model.evaluate(backwards, Y)["top1"] == model.evaluate(X, Y)["top1"] > 0.8
    # A file does not say how wide it is, so these are read as they are without names.
    for narrower in X[:, :3], pd.DataFrame(X[:, :3]):
        assert child.evaluate(narrower, Y) == child.evaluate(X * [1, 1, 1, 0], Y)


def test_inherited_names_do_not_hide_that_the_columns_have_moved():
    # Only the even words are common.
    rows = np.zeros((600, 80), np.float32)
    rows[np.arange(600), np.arange(600) % 40 * 2] = 1
    parent = rotamax.train(rows, Y, feature_names=[f"w{index}" for index in range(80)])
    with pytest.raises(BadInputError, match="number their features differently"):
        rotamax.train(np.roll(rows, 1, axis=1), Y, warm_start=parent)


@pytest.mark.parametrize("columns", ["abcde", "abc", "abd", "bcd"])
@pytest.mark.parametrize("is_file", [False, True])
def test_a_warm_start_of_another_width_takes_no_names(named, columns, is_file, tmp_path):
    whole = pd.DataFrame(X, columns=NAMES).assign(e=X[::-1, 0])
    frame = whole[list(columns)]
    rows = frame.to_numpy()
    data = (file_of(rows, tmp_path),) if is_file else (rows, Y)
    child = rotamax.train(*data, warm_start=named)
    backwards = frame[list(columns[::-1])]
    for model in child, rotamax.train(*data, warm_start=child):
        assert all(name.isdigit() for name in model.feature_names)
        assert model.evaluate(pd.DataFrame(rows), Y) == model.evaluate(rows, Y)
        # The model cannot tell its own frame from another one of that width.
        with pytest.raises(BadInputError, match="does not know which"):
            model.predict(frame)
        with pytest.raises(BadInputError, match="started from one that had"):
            model.predict(backwards)
        if len(columns) < 4:
            with pytest.raises(BadInputError, match="does not know which"):
                model.predict(whole[NAMES])
    with pytest.raises(BadInputError, match="same_indices"):
        rotamax.train(backwards, Y, warm_start=child)


def test_a_warm_start_on_a_file_that_counts_from_one_takes_no_names(named, tmp_path):
    child = rotamax.train(file_of(X, tmp_path, zero_based=False), warm_start=named, epochs=30)
    assert sorted(child.feature_names) == ["1", "2", "3", "4"]
    assert child.evaluate(frame_of([1, 2, 3, 4]), Y)["top1"] > 0.8
    with pytest.raises(BadInputError):
        child.predict(pd.DataFrame(X, columns=NAMES))


@pytest.mark.parametrize("columns", [["unused", *NAMES], [*NAMES, "unused"]])
def test_a_file_whose_columns_are_shifted_beside_an_unused_one_takes_no_names(columns, tmp_path):
    frame = pd.DataFrame(X, columns=NAMES).assign(unused=0.0)[columns]
    # It leaves out the first column, or it counts from 1.
    file = file_of(X, tmp_path, zero_based=columns[0] == "unused")
    child = rotamax.train(file, warm_start=rotamax.train(frame, Y))
    assert all(name.isdigit() for name in child.feature_names)
    with pytest.raises(BadInputError, match="does not know which"):
        child.predict(frame)


# Each is in a smaller share of the rows than the one before.
STEPS = {"e": 2, "f": 5, "g": 15, "h": 100}
FADING = {name: (np.arange(600) % step == 0) * 1.0 for name, step in STEPS.items()}
WIDE = frame_of(NAMES).assign(**FADING, z=0.0, y=0.0, x=0.0, n=X[::-1, 0], m=X[::-1, 1], i=1.0)


@pytest.mark.parametrize(
    ("parents", "own", "form", "asked"),
    [
        ("abcdh", "bcdh", "file", "abcdh"),
        ("abcdh", "cdh", "file", "abcdh"),
        ("abcdefgh", "abdefgh", "file", "abcdefgh"),
        ("abcdz", "nabcdz", "file", "nabcdz"),
        ("abcdz", "abncdz", "file", "abcdz"),
        ("abcdzy", "nmabcdzy", "file", "abcdzy"),
        ("abcdfegzy", "nmabcdfegzy", "file", "abcdfegzy"),
        ("abcdegzyx", "nmiabcdegzyx", "file", "abcdegzyx"),
        ("abcdz", "nabcdz", "matrix", "abcdz"),
        ("abcd", "abcd", "file from 1", "abcdi"),
        ("abcd", "abc", "file from 1", "abcd"),
        ("abcd", "nabcd", "file", "abcdn"),
        ("abcd", "abncd", "matrix", "abcdi"),
        ("abcdn", "bcd", "file", "abcd"),
        ("abcdn", "bcd", "matrix", "abcd"),
    ],
)
def test_a_warm_start_on_moved_columns_reads_no_table_wrongly(parents, own, form, asked, tmp_path):
    parent, rows = rotamax.train(WIDE[list(parents)], Y), WIDE[list(own)].to_numpy()
    file = file_of(rows, tmp_path, zero_based=form == "file")
    child = rotamax.train(*((rows, Y) if form == "matrix" else (file,)), warm_start=parent)
    assert all(name.isdigit() for name in child.feature_names)
    with pytest.raises(BadInputError, match="give a matrix in the order of training"):
        child.predict(WIDE[list(asked)])


@pytest.mark.parametrize("columns", ["abcdz", "zabcd", "abcdefghzy", "hgfeabcd"])
def test_a_file_of_other_rows_keeps_its_parents_names(columns, tmp_path):
    frame = WIDE[list(columns)]
    parent = rotamax.train(frame[:350], Y[:350])
    dump_svmlight_file(frame[401:500].to_numpy(), Y[401:500], str(tmp_path / "rows.svm"))
    child = rotamax.train(tmp_path / "rows.svm", warm_start=parent, new_rows="replace")
    check_same(child, backwards(frame), frame.to_numpy())


def test_a_matrix_needs_no_guess_at_its_width():
    parent = rotamax.train(WIDE[list("abcdzy")], Y)
    in_use = WIDE[list("abcdzy")].assign(z=WIDE["n"])
    child = rotamax.train(in_use.to_numpy(), Y, warm_start=parent)
    check_same(child, backwards(in_use), in_use.to_numpy())


def test_a_warm_start_is_not_validated_on_columns_that_its_file_has_elsewhere(cluster, tmp_path):
    client = rotamax.Client(cluster)
    jobs = [client.submit(frame_of(NAMES), Y, wait=True)]

    def validated(own, asked, **options):
        file = file_of(WIDE[list(own)].to_numpy(), tmp_path, **options)
        held_out = {"validation": WIDE[list(asked)], "validation_y": Y}
        jobs.append(client.submit(file, warm_start=jobs[0], **held_out))
        found = client.wait(jobs[-1], progress=False).validation["top1"]
        assert found == client.model(jobs[-1]).evaluate(file)["top1"]

    for asked in "abcd", "abcdi":
        validated("abcd", asked)
    moved = ("abcd", "abcd", False), ("bcd", "abcd", True), ("nabcd", "abcdn", True)
    for own, asked, zero_based in moved:
        with pytest.raises(BadInputError, match="in the order of training"):
            validated(own, asked, zero_based=zero_based)
        assert client.model(jobs[-1]).evaluate(tmp_path / "rows.svm")["top1"] > 0.25
    for job in reversed(jobs):
        client.delete(job)


def test_compare_notices_that_one_of_two_labels_is_no_longer_found():
    random = np.random.default_rng(0)
    y = random.random(20000) < 0.01
    X = random.normal(size=(len(y), 2)) + y[:, None]
    old, new = rotamax.train(X, y, class_weight="balanced"), rotamax.train(X, y)
    assert old.compare(new, X, y)["test"]["worse"] == ["macro_recall"]
