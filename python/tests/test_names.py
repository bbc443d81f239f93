"""The names of a matrix's columns, and `same_indices`, are inputs of a model like any other."""

import numpy as np
import pandas as pd
import pytest
from conftest import command, files
from sklearn.datasets import dump_svmlight_file

import rotamax
from rotamax.errors import BadInputError

X = np.random.default_rng(0).normal(size=(600, 4)).astype(np.float32)
Y = X.argmax(axis=1)
FRAME = pd.DataFrame(X, columns=list("abcd"))
BACKWARDS = FRAME[list("dcba")]
# Only the even words are common, so a shift by one is found.
WORDS = np.eye(80, dtype=np.float32)[np.arange(600) % 40 * 2]
SHIFTED = np.roll(WORDS, 1, axis=1)


@pytest.fixture(scope="module")
def parent():
    return rotamax.train(FRAME, Y)


@pytest.fixture
def client(cluster):
    """A client whose jobs are deleted afterwards."""
    client = rotamax.Client(cluster)
    before = {job.id for job in client.jobs()}
    yield client
    for job in client.jobs():
        if job.id not in before:
            client.delete(job)


def check_stored(client, folder, data, first, second):
    """Checks that a job on another's data exports what it would have if it had read the data."""
    stored = client.submit(data, Y, epochs=1, wait=True, **first)
    job = client.submit(data_of=stored, epochs=2, wait=True, **second)
    here = rotamax.train(data, Y, epochs=2, out=folder / "here", **second)
    assert job.fingerprint == here.fingerprint
    client.export(job, folder / "there")
    assert files(folder / "there") == files(folder / "here")


@pytest.mark.parametrize("is_first", [True, False])
def test_same_indices_belongs_to_a_job_and_not_to_its_data(client, parent, tmp_path, is_first):
    jobs = {"warm_start": parent, "same_indices": True}, {"warm_start": parent}
    check_stored(client, tmp_path, BACKWARDS, *(jobs if is_first else jobs[::-1]))


def test_stored_data_does_not_hide_that_a_parent_is_renumbered(client):
    trusted = {"warm_start": rotamax.train(WORDS, Y), "same_indices": True}
    stored = client.submit(WORDS, Y, wait=True, **trusted)
    with pytest.raises(BadInputError, match="number their features differently"):
        client.submit(data_of=stored, warm_start=rotamax.train(SHIFTED, Y), wait=True)


@pytest.mark.parametrize(
    "matrix",
    [X, X * [1, 1, 1, 0], np.c_[X[::-1, 0], X * [1, 1, 1, 0]]],
    ids=["full", "last column empty", "and one more in front"],
)
def test_a_stored_matrix_takes_a_parents_names_by_its_width(client, parent, tmp_path, matrix):
    check_stored(client, tmp_path, matrix, {}, {"warm_start": parent})


@pytest.mark.parametrize("same_indices", [False, True])
def test_a_stored_matrix_has_nothing_of_its_first_jobs_parent(client, tmp_path, same_indices):
    renamed = rotamax.train(pd.DataFrame(X, columns=[4, 3, 2, 1]), Y, feature_names=list("abcd"))
    check_stored(client, tmp_path, X, {"warm_start": renamed, "same_indices": same_indices}, {})


@pytest.mark.parametrize(
    ("kind", "first", "second"),
    [
        *((kind, "", "named") for kind in ("svm", "csv", "strings")),
        *((kind, "named", "") for kind in ("svm", "csv", "strings")),
        *((kind, "named", "plain") for kind in ("csv", "strings")),
        ("frame", "", "named"),
        ("frame", "", "plain"),
    ],
)
def test_a_job_on_stored_data_remembers_its_own_columns(client, tmp_path, kind, first, second):
    rows = tmp_path / f"rows.{kind}"
    if kind == "svm":
        rows.write_text("".join(f"{label} {label}:1 4:1\n" for label in Y))
        lists = {"label": Y, "indices": [[label, 4] for label in Y], "w": Y + 1.0}
        pd.DataFrame(lists).to_parquet(table := tmp_path / "table.parquet")
        named = {"weight_column": "w"}
    else:
        rows.write_text("label,text\n" + "".join(f"{label},w{label}\n" for label in Y))
        table = rows.rename(tmp_path / "rows.csv")
        named = {"text_column": "text"}
    texts = [f"w{label}" for label in Y]
    data = {"strings": (texts, Y), "frame": (pd.DataFrame({"text": texts}), Y)}.get(kind, (rows,))
    parents = {"named": rotamax.train(table, **named), "plain": rotamax.train(table), "": None}
    stored = client.submit(*data, epochs=1, warm_start=parents[first], wait=True)
    job = client.submit(data_of=stored, epochs=2, warm_start=parents[second], wait=True)
    again = client.submit(data_of=job, epochs=1, warm_start=parents[first], wait=True)
    for name, it, epochs, start in ("job", job, 2, second), ("again", again, 1, first):
        rotamax.train(*data, epochs=epochs, warm_start=parents[start], out=tmp_path / name)
        client.export(it, tmp_path / f"{name}.exported")
        assert files(tmp_path / f"{name}.exported") == files(tmp_path / name)


@pytest.mark.parametrize("names", ["abcd", "0213"])
def test_a_validation_frame_goes_by_position_on_a_matrix_that_had_a_parents_names(client, names):
    stored = client.submit(X, Y, warm_start=rotamax.train(X, Y, feature_names=[*names]), wait=True)
    job = client.submit(data_of=stored, validation=FRAME, validation_y=Y, wait=True)
    assert job.validation["top1"] == client.model(job).evaluate(X, Y)["top1"] > 0.8


@pytest.mark.parametrize(
    ("columns", "refused"),
    [
        ("0123", "digits renamed"),
        ("3210", "bare letters renamed"),
        ("4321", "bare"),
    ],
)
def test_a_stored_frame_of_numbered_columns_gives_what_train_does_or_is_refused(
    client, parent, columns, refused
):
    frame = pd.DataFrame(X, columns=list(map(int, columns)))
    parents = {
        "none": None,
        "bare": rotamax.train(X, Y),
        "letters": parent,
        "digits": rotamax.train(X, Y, feature_names=list("1032")),
        "renamed": rotamax.train(frame.set_axis([4, 3, 2, 1], axis=1), Y, feature_names=[*"abcd"]),
    }
    cold = client.submit(frame, Y, epochs=1, wait=True)
    for name, start in parents.items():
        options = {"warm_start": start, "epochs": 1}
        if name in refused.split():
            with pytest.raises(BadInputError, match="submit the table again"):
                client.submit(data_of=cold, wait=True, **options)
        elif columns != "4321" or name in ("none", "digits"):
            job = client.submit(data_of=cold, wait=True, **options)
            assert job.fingerprint == rotamax.train(frame, Y, **options).fingerprint


def test_a_model_does_not_keep_how_its_table_was_read(tmp_path):
    rotamax.train(pd.DataFrame(X), Y, out=tmp_path / "model")
    assert b'"numbered_table":null' in (tmp_path / "model" / "catalogue.bin").read_bytes()


def test_a_frame_that_was_put_in_its_parents_order_serves_only_that_parent(client):
    frame, options = pd.DataFrame(X)[[3, 2, 1, 0]], {"warm_start": rotamax.train(X, Y)}
    stored = client.submit(frame, Y, epochs=1, wait=True, **options)
    job = client.submit(data_of=stored, wait=True, **options)
    assert job.fingerprint == rotamax.train(frame, Y, **options).fingerprint
    with pytest.raises(BadInputError, match="submit the table again"):
        client.submit(data_of=job, wait=True)


def test_stored_parquet_is_refused_if_it_lacks_a_list_of_the_parent(client, tmp_path):
    def file(**lists):
        pd.DataFrame({"label": Y, **lists}).to_parquet(path := tmp_path / "rows.parquet")
        return path

    indices, values = [row.nonzero()[0] for row in X > 0], [row[row > 0] for row in X]
    options = {"warm_start": rotamax.train(file(indices=indices, values=values)), "epochs": 1}
    stored = client.submit(file(indices=indices, value=values), epochs=1, wait=True)
    with pytest.raises(BadInputError, match="trained with a column `values`"):
        client.submit(data_of=client.submit(data_of=stored, wait=True), wait=True, **options)
    # Values without their indices are not even stored.
    with pytest.raises(BadInputError, match="--indices-column"):
        client.submit(file(index=indices, values=values), epochs=1, wait=True)
    dense = file(values=list(X.clip(0)))
    job = client.submit(data_of=client.submit(dense, wait=True), wait=True, **options)
    assert job.fingerprint == rotamax.train(dense, **options).fingerprint


def test_a_stored_frame_is_refused_if_a_parent_without_names_had_another_order(client, parent):
    nameless = rotamax.train(X[:, :3], Y, warm_start=parent)
    stored = client.submit(BACKWARDS, Y, wait=True)
    with pytest.raises(BadInputError, match="`d` as column 3, and here that is column 0"):
        client.submit(data_of=stored, warm_start=nameless, wait=True)
    client.submit(data_of=stored, warm_start=nameless, same_indices=True, wait=True)


def test_validation_on_a_stored_matrix_goes_by_the_new_parents_names(client, parent):
    renamed = FRAME.set_axis(list("dcba"), axis=1)
    stored = client.submit(X, Y, warm_start=parent, wait=True)
    held_out = {"validation": renamed[list("bdac")], "validation_y": Y}
    job = client.submit(data_of=stored, warm_start=rotamax.train(renamed, Y), wait=True, **held_out)
    assert job.validation["top1"] == client.model(job).evaluate(X, Y)["top1"] > 0.8


def file_of(matrix, folder, **options):
    dump_svmlight_file(matrix, Y, path := str(folder / "rows.svm"), **options)
    return path


def validated(client, table, **job):
    """Returns a job's top-1 on a validation table, which must be what `evaluate` gives."""
    job = client.submit(validation=table, validation_y=Y, wait=True, **job)
    found = client.model(job).evaluate(table, Y)
    assert job.validation["log_loss"] == found["log_loss"]
    return job.validation["top1"]


@pytest.mark.parametrize("is_stored", [False, True])
@pytest.mark.parametrize("columns", [[3, 2, 1, 0], [1, 2, 3, 4], list("abcd")], ids=str)
def test_validation_on_a_file_goes_by_the_parents_names(client, tmp_path, columns, is_stored):
    frame, file = pd.DataFrame(X, columns=columns), file_of(X, tmp_path)
    job = {"data_of": client.submit(file, wait=True)} if is_stored else {"data": file}
    job["warm_start"] = rotamax.train(frame, Y)
    for table in frame, frame.iloc[:, ::-1]:
        assert validated(client, table, **job) > 0.8
    with pytest.raises(BadInputError, match="in the order of training"):
        validated(client, frame.set_axis(list("wxyz"), axis=1), **job)


@pytest.mark.parametrize(
    ("columns", "zero_based", "fits"),
    [
        ([0, 1, 2, 3], True, True),
        (list("abcd"), True, True),
        ([1, 2, 3, 4], False, True),
        ([1, 2, 3, 4], True, False),
        ([2021, 2022, 2023, 2024], True, False),
        (list("abcd"), False, False),
        ([1, 2, 3, 4, "extra"], False, False),
    ],
    ids=str,
)
def test_validation_on_a_file_is_what_evaluate_gives_or_is_refused(
    client, tmp_path, columns, zero_based, fits
):
    file = file_of(X, tmp_path, zero_based=zero_based)
    table = pd.DataFrame(np.c_[X, X][:, : len(columns)], columns=columns)
    if fits:
        assert validated(client, table, data=file) > 0.8
    else:
        job = client.submit(file, validation=table, validation_y=Y)
        with pytest.raises(BadInputError, match="in the order of training"):
            client.wait(job, progress=False)
        assert client.model(job).evaluate(file)["top1"] > 0.8


def test_validation_numbered_from_one_is_not_misread_with_inherited_names(client, parent, tmp_path):
    table, file = FRAME.set_axis([1, 2, 3, 4], axis=1), file_of(X, tmp_path)
    assert validated(client, table, data_of=client.submit(file), warm_start=parent) > 0.8
    with pytest.raises(BadInputError, match="in the order of training"):
        validated(client, table, data=file, warm_start=parent)


def test_a_validation_matrix_must_be_as_wide_as_a_stored_frame(client):
    stored = client.submit(FRAME, Y, wait=True)
    assert validated(client, X, data_of=stored) > 0.8
    with pytest.raises(BadInputError, match="in the order of training"):
        validated(client, np.c_[Y, X], data_of=stored)


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (FRAME[list("bcd")], FRAME),
        (pd.DataFrame(WORDS).add_prefix("w"), pd.DataFrame(WORDS).add_prefix("w").iloc[:, ::-1]),
    ],
    ids=["one more column", "renumbered"],
)
def test_a_warm_start_by_name_passes_its_audit_on_a_file(old, new, tmp_path):
    parent = rotamax.train(old, Y, out=tmp_path / "parent")
    child = rotamax.train(new, Y, warm_start=parent, out=tmp_path / "child")
    lines = (
        " ".join([str(label), *(f"{index}:{float(row[index])!r}" for index in row.nonzero()[0])])
        for label, row in zip(Y, new.to_numpy(), strict=True)
    )
    (tmp_path / "rows.svm").write_text("\n".join(lines) + "\n")
    paths = tmp_path / "child", tmp_path / "rows.svm", "--warm-start", tmp_path / "parent"
    assert command("audit", *paths, "--blocks", "all")["fingerprint"] == child.fingerprint


def test_compare_lists_the_names_and_same_indices(parent):
    def differences(old, new):
        report = old.compare(new)
        assert not report["identical"]
        return [it["key"] for it in report["differences"]]

    for data in FRAME.rename(columns={"a": "z"}), X:
        assert differences(parent, rotamax.train(data, Y)) == ["feature names"]
    pair = (rotamax.train(BACKWARDS, Y, warm_start=parent, same_indices=it) for it in (False, True))
    assert differences(*pair) == ["same_indices"]
