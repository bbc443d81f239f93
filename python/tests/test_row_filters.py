"""`--skip-label` and `--test-split` give what a file of only the wanted rows gives."""

import subprocess
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import pandas as pd
import pytest
from conftest import command

import rotamax
from rotamax import Client, Model
from rotamax.errors import BadInputError

COLUMNS = {"text_column": "title", "number_column": "price", "epochs": 2}
JOB = ["--text-column", "title", "--number-column", "price", "--epochs", 2]
SPLIT = ["--test-split", "seller:4"]
UNSEEN = ["--test-split", "none"]
FILTERS = ["--skip-label", "unclassified", *SPLIT]
# Stored models rely on the hash, so these must never change.
TEST_SELLERS = [3, 5, 7, 8, 10, 17, 18]


class Table:
    def __init__(self, folder: Path) -> None:
        numbers = range(3000)
        self.rows = pd.DataFrame(
            {
                "label": ["unclassified" if n % 7 == 0 else f"k{n % 5}" for n in numbers],
                "title": [f"w{n % 5 if n % 11 else 9} x{n % 13}" for n in numbers],
                "price": [n % 5 + n % 3 for n in numbers],
                "seller": pd.array([n % 23 or None for n in numbers], "Int64"),
            }
        )
        labelled = self.rows[self.rows.label != "unclassified"]
        is_test = labelled.seller.isin(TEST_SELLERS)
        self.whole, self.train, self.test = (folder / f"{it}.parquet" for it in "abc")
        self.rows.to_parquet(self.whole)
        labelled[~is_test].to_parquet(self.train)
        labelled[is_test].to_parquet(self.test)
        self.model, self.other = folder / "model", folder / "other"
        self.fingerprint = command("train", self.train, *JOB, "--no-save")["fingerprint"]
        command("train", self.whole, *JOB, *FILTERS, "--out", self.model)
        command("train", self.whole, *JOB, *SPLIT, "--seed", 1, "--out", self.other)


@pytest.fixture(scope="module")
def table(tmp_path_factory: pytest.TempPathFactory) -> Table:
    return Table(tmp_path_factory.mktemp("filters"))


def test_training_leaves_the_same_rows_out_everywhere(
    table: Table, tmp_path: Path, cluster: Path, store: Any
) -> None:
    csv, lines = tmp_path / "rows.csv", tmp_path / "rows.jsonl"
    # Its sellers are spelt `3.0`.
    table.rows.astype({"seller": float}).to_csv(csv, index=False)
    table.rows.to_json(lines, orient="records", lines=True)
    store.put("filters/rows.parquet", table.whole.read_bytes())
    for data in table.whole, csv, lines, "s3://shop/filters/":
        done = command("train", data, *JOB, *FILTERS, "--no-save")
        assert (done["fingerprint"], done["warnings"]) == (table.fingerprint, [])
    for shared in [], ["--shared"]:
        job = command("submit", csv, *JOB, *FILTERS, *shared, "--wait", "--cluster", cluster)
        assert job["fingerprint"] == table.fingerprint
    with pytest.raises(subprocess.CalledProcessError):
        command("submit", "--data-of", job["job"], "--test-split", "seller:5", "--cluster", cluster)
    in_python = rotamax.train(
        table.rows, skip_label="unclassified", test_split="seller:4", **COLUMNS
    )
    assert in_python.fingerprint == table.fingerprint
    assert command("audit", table.model, table.whole)["passed"]


def test_a_warm_start_and_a_tuning_never_see_the_test_rows(table: Table, tmp_path: Path) -> None:
    start = "--warm-start", table.model, "--epochs", 1, "--no-save"
    assert (
        len({command("train", it, *start)["fingerprint"] for it in (table.whole, table.train)}) == 1
    )
    tuning = *JOB, "--try", "C=3,30", "--out", tmp_path / "best"
    assert command("tune", table.whole, *FILTERS, *tuning) == command("tune", table.train, *tuning)


def test_the_test_rows_are_judged_here_and_on_the_nodes(
    table: Table, tmp_path: Path, cluster: Path
) -> None:
    alone = command("evaluate", table.model, table.test, "--by", "seller", *UNSEEN)
    pair = command("compare", table.other, table.model, table.test, *UNSEEN)
    for where in [], ["--shared", "--cluster", cluster]:
        assert (
            command("evaluate", table.model, table.whole, "--by", "seller", *SPLIT, *where) == alone
        )
        assert command("compare", table.other, table.model, table.whole, *SPLIT, *where) == pair
    # A label that only the old model has skipped is a new class, which hides no fall on the others.
    swap = "compare", table.model, table.other, table.whole, *SPLIT
    swapped = command(*swap)
    assert swapped["test"]["rows"] == command("evaluate", table.other, table.whole, *SPLIT)["rows"]
    assert swapped["test"]["old_classes_top1"]["old"]["value"] == alone["top1"]
    assert command(*swap, "--shared", "--cluster", cluster) == swapped
    skipping = command("evaluate", table.other, table.whole, *FILTERS)
    assert skipping["rows"] == alone["rows"]
    first = command(
        "promote", table.model, tmp_path / "s", "--test", table.whole, *SPLIT, "--first"
    )
    assert first["report"]["top1"] == alone["top1"]
    assert len(command("predict", table.model, table.whole)["predictions"]) == len(table.rows)


def test_python_judges_the_same_rows(table: Table, tmp_path: Path, cluster: Path) -> None:
    model, other, split = Model.load(table.model), Model.load(table.other), "seller:4"
    alone = command("evaluate", table.model, table.whole, *SPLIT)
    pair = command("compare", table.other, table.model, table.whole, *SPLIT)["test"]
    assert Client(cluster).evaluate(model, table.whole, test_split=split, progress=False) == alone
    for rows in table.whole, table.rows:
        assert model.evaluate(rows, test_split=split) == alone
        assert other.compare(model, rows, test_split=split)["test"]["top1"] == pair["top1"]
    store = rotamax.Store(tmp_path / "store")
    store.promote(other, table.rows, test_split=split, first=True)
    assert (
        store.promote(model, table.rows, test_split=split)["report"]["test"]["rows"]
        == alone["rows"]
    )


def test_a_forgotten_split_gives_no_verdict(table: Table, tmp_path: Path, cluster: Path) -> None:
    leak, store, cause = tmp_path / "leak", tmp_path / "store", "trained with --test-split seller:4"
    command("train", table.whole, *JOB, "--out", leak)
    command("promote", table.model, store, "--test", table.whole, *SPLIT, "--first")
    for where in [], ["--shared", "--cluster", cluster]:
        for words in [
            ["evaluate", table.model, table.whole],
            ["compare", table.model, leak, table.whole, "--fail-if-worse"],
            ["compare", leak, table.model, table.whole],
            ["promote", table.other, store, "--test", table.whole],
            ["promote", table.other, tmp_path / "new", "--test", table.whole, "--first"],
        ]:
            with pytest.raises(subprocess.CalledProcessError) as failure:
                command(*words, *where, stderr=subprocess.PIPE)
            assert failure.value.returncode == 2 and cause in failure.value.stderr.decode(), words
        assert command("compare", leak, table.model, "--unlabelled", table.whole, *where)
        assert command("evaluate", table.model, table.test, *UNSEEN, *where)
    model, other, client = Model.load(table.model), Model.load(table.other), Client(cluster)
    calls: list[Callable[..., Any]] = [
        partial(model.evaluate, table.rows.drop(columns="seller")),
        partial(model.compare, other, table.rows),
        partial(client.evaluate, model, table.whole, progress=False),
        partial(client.compare, model, other, table.whole, progress=False),
        partial(rotamax.Store(store).promote, other, table.rows),
    ]
    for call in calls:
        assert len(rotamax.Store(store).history()) == 1
        with pytest.raises(BadInputError, match=cause):
            call()
        assert call(test_split="none")
    assert model.evaluate(table.whole, test_split="seller:8") and model.compare(other)


def test_a_model_that_has_learnt_the_test_rows_is_neither_judged_nor_a_parent(
    table: Table, tmp_path: Path, cluster: Path
) -> None:
    leak, store, nodes = tmp_path / "leak", tmp_path / "store", ["--cluster", cluster]
    command("train", table.whole, *JOB, "--out", leak)
    command("promote", table.model, store, "--test", table.whole, *SPLIT, "--first")
    for words in [
        ["evaluate", table.model, table.whole, "--test-split", "seller:2"],
        ["evaluate", leak, table.whole, *SPLIT, "--shared", *nodes],
        ["compare", leak, table.model, table.whole, *SPLIT, "--fail-if-worse"],
        ["compare", table.model, leak, table.whole, *SPLIT, "--shared", *nodes],
        ["promote", leak, store, "--test", table.whole, *SPLIT],
        ["promote", leak, tmp_path / "new", "--test", table.whole, *SPLIT, "--first"],
        ["train", table.whole, *SPLIT, "--warm-start", leak, "--no-save"],
        ["train", table.whole, "--test-split", "seller:2", "--warm-start", store, "--no-save"],
        ["submit", table.whole, *SPLIT, "--warm-start", leak, *nodes],
    ]:
        with pytest.raises(subprocess.CalledProcessError) as failure:
            command(*words, stderr=subprocess.PIPE)
        assert failure.value.returncode == 2, words
        assert b"not trained with --test-split" in failure.value.stderr, words


def test_validation_takes_the_test_rows(table: Table, tmp_path: Path, cluster: Path) -> None:
    alone = command("evaluate", table.model, table.test, *UNSEEN)
    held = ["--validation", table.whole]
    options: dict[str, Any] = {"skip_label": "unclassified", "test_split": "seller:4", **COLUMNS}
    for rows in table.whole, table.rows:
        figures = rotamax.train(rows, validation=rows, **options).epochs[-1]["validation"]
        assert (figures["rows"], figures["top1"]) == (alone["rows"], alone["top1"])
    job = command("submit", table.whole, *JOB, *FILTERS, *held, "--wait", "--cluster", cluster)
    assert job["validation"]["done"]["rows"] == alone["rows"]
    tuning = *JOB, "--try", "C=3,30", "--out", tmp_path / "best"
    expected = command("tune", table.train, "--validation", table.test, *tuning)
    assert command("tune", table.whole, *FILTERS, *held, *tuning) == expected


def test_a_row_that_is_left_out_may_be_bad_or_have_no_label(table: Table) -> None:
    rows = table.rows.astype({"price": object})
    rows.loc[(rows.label == "unclassified") | rows.seller.isin(TEST_SELLERS), "price"] = "dear"
    options: dict[str, Any] = {"test_split": "seller:4", **COLUMNS}
    assert (
        rotamax.train(rows, skip_label="unclassified", **options).fingerprint == table.fingerprint
    )
    labels = table.rows.label.where(table.rows.label != "unclassified")
    for skipped in "", [None]:
        model = rotamax.train(table.rows, labels, skip_label=skipped, **options)
        assert model.fingerprint == table.fingerprint


@pytest.mark.parametrize("mark", ["", "NA"])
def test_a_row_without_a_label_may_be_bad(table: Table, tmp_path: Path, mark: str) -> None:
    waits = table.rows.label == "unclassified"
    price = table.rows.price.astype(str).mask(waits, "on request")
    rows = table.rows.assign(label=table.rows.label.mask(waits, mark), price=price)
    rows.to_csv(tmp_path / "rows.csv", index=False)
    rows.to_json(tmp_path / "rows.jsonl", orient="records", lines=True)
    rows.to_parquet(tmp_path / "rows.parquet")
    options = *JOB, *SPLIT, "--skip-label", "", "--missing-label", "NA", "--no-save"
    for file in tmp_path.iterdir():
        assert command("train", file, *options)["fingerprint"] == table.fingerprint


def test_mistaken_filters_are_refused_or_named(table: Table, catalogue: Any) -> None:
    with pytest.warns(UserWarning, match="has left no row out"):
        rotamax.train(table.whole, skip_label="Unclassified", **COLUMNS)
    with pytest.warns(UserWarning, match="has left no row out"):
        labels = table.rows.label.where(table.rows.label != "k0")
        rotamax.train(table.rows, labels, skip_label=["Unclassified", ""], **COLUMNS)
    for split, problem in ("seller:1", "from 2 up"), ("sellr:4", "no column `sellr`"):
        with pytest.raises(BadInputError, match=problem):
            rotamax.train(table.whole, test_split=split, **COLUMNS)
    with pytest.raises(BadInputError, match="seller"):
        Model.load(table.model).evaluate(table.rows.drop(columns="seller"), test_split="seller:4")
    with pytest.raises(BadInputError, match="test-split"):
        rotamax.train(catalogue.train, test_split="seller:4")
    with pytest.raises(BadInputError, match="test-split"):
        rotamax.train(catalogue.X, catalogue.y, test_split="seller:4")
    with pytest.raises(BadInputError, match="test-split"):
        Model.load(catalogue.model).evaluate(catalogue.test, test_split="seller:4")


def test_a_label_is_skipped_in_a_matrix_and_in_libsvm(catalogue: Any) -> None:
    kept = catalogue.y != catalogue.y[0]
    expected = rotamax.train(catalogue.X[kept], catalogue.y[kept], epochs=1).fingerprint
    for data in (catalogue.X, catalogue.y), (catalogue.train,):
        assert rotamax.train(*data, skip_label=catalogue.y[0], epochs=1).fingerprint == expected
