"""`--label-names`, through the command, Python and the cluster."""

import os
import random
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pandas as pd
import pytest
from conftest import COMMAND, command
from test_buckets import refusal

import rotamax
from rotamax.errors import BadInputError

COLUMNS = ["--label-column=brand", "--text-column=title", "--category-column=shop"]
JOB = [*COLUMNS, "--number-column=price", "--ngrams=2", "--label-names=names.csv"]
NAMES = pd.DataFrame(
    {
        "label": ["b0", "b1", "zorblax", "quintel"],
        "name": ["Brand0", "", "Zorblax", "Quintel Works"],
        "description": ["", "", "", "Telescopes, and tripods"],
    }
)


@pytest.fixture(autouse=True)
def folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    monkeypatch.chdir(tmp_path)
    draw = random.Random(0)
    words = ["mug", "kettle", "lamp", "red", "blue", "steel"]
    rows = [
        {
            "brand": f"b{row % 12}",
            "title": f"brand{'abcdefghijkl'[row % 12]} {' '.join(draw.sample(words, 2))}",
            "shop": f"s{draw.randrange(3)}",
            "price": draw.randrange(100),
        }
        for row in range(120)
    ]
    pd.DataFrame(rows).to_csv("train.csv", index=False)
    NAMES.to_csv("names.csv", index=False)
    return tmp_path


def fingerprint(*options: object) -> str:
    return str(command("train", "train.csv", *options, "--no-save")["fingerprint"])


def test_a_class_that_has_only_its_name_is_answered() -> None:
    report = command("train", "train.csv", *JOB, "--out", "model")
    assert (report["rows"], report["classes"]) == (124, 14)
    [warning] = report["warnings"]
    assert warning.startswith("2 of the 3 labels of --label-names")
    asked = pd.DataFrame({"title": ["Zorblax", "telescopes and tripods", "brandc mug"]})
    asked = asked.assign(shop=None, price=None)
    assert rotamax.Model.load("model").predict(asked)[0][:, 0].tolist() == [
        "zorblax",
        "quintel",
        "b2",
    ]
    assert command("audit", "model", "train.csv", "--label-names=names.csv")["passed"]


def test_a_warm_start_never_loses_a_class_that_has_only_its_name(nodes: list[object]) -> None:
    # A solved parent cannot be added to.
    command("train", "train.csv", *JOB, "--epochs=3", "--out=model")
    add, start = "--new-rows=add", ["train.csv", "--epochs=2", "--warm-start=model"]
    assert command("train", *start, add, "--out=added")["classes"] == 14
    for words in start, [*start, "--new-rows=replace"], ["train.csv", "--warm-start=added"]:
        assert "trained with --label-names" in refusal("train", *words, "--no-save")
        assert "trained with --label-names" in refusal("submit", *words, *nodes)
    with pytest.raises(BadInputError, match="trained with --label-names"):
        rotamax.train("train.csv", warm_start="model")
    for more in add, JOB[-1]:
        here = command("train", *start, more, "--no-save")
        job = command("submit", *start, more, "--wait", *nodes)
        assert (here["classes"], here["fingerprint"]) == (14, job["fingerprint"])
        child = "submit", "train.csv", f"--warm-start={job['job']}", *nodes
        assert "trained with --label-names" in refusal(*child)


def test_a_file_without_names_is_refused(nodes: list[object]) -> None:
    for text in "", "label,name\n", "label,name\nb0,\n":
        Path("names.csv").write_text(text)
        assert "names.csv" in refusal("train", "train.csv", *JOB, "--no-save")
        for way in [], ["--shared"]:
            assert "names.csv" in refusal("submit", "train.csv", *JOB, *way, "--wait", *nodes)


def test_any_table_in_any_order_gives_one_model() -> None:
    NAMES[::-1].to_parquet("names.parquet")
    NAMES.to_json("names.jsonl", orient="records", lines=True)
    NAMES.to_csv("names.tsv", index=False, sep="\t")
    wanted = fingerprint(*JOB)
    for name in "names.parquet", "names.jsonl", "names.tsv":
        assert fingerprint(*JOB[:-1], "--label-names", name) == wanted
    columns = {"text_column": "title", "category_column": "shop", "number_column": "price"}
    model = rotamax.train(
        "train.csv", label_column="brand", ngrams=2, label_names=Path("names.csv"), **columns
    )
    assert model.fingerprint == wanted
    assert model.audit("train.csv", label_names="names.parquet")["passed"]


def test_raw_text_takes_names_without_descriptions_and_stays_raw_text() -> None:
    table = pd.read_csv("train.csv")
    table[["brand", "title"]].to_csv("train.tsv", sep="\t", header=False, index=False)
    NAMES[["label", "name"]].to_csv("names.csv", index=False)
    NAMES[["label", "name"]].to_parquet("names.parquet")
    reports = [
        command("train", "train.tsv", "--label-names", name, "--out", "model")
        for name in ("names.csv", "names.parquet")
    ]
    assert reports[0]["fingerprint"] == reports[1]["fingerprint"]
    answers = command("predict", "model", "-", input=b"zorblax\nquintel\n")["predictions"]
    assert [row[0]["label"] for row in answers] == ["zorblax", "quintel"]


def test_names_that_cannot_be_used_are_refused() -> None:
    def refused(*options: object) -> str:
        return refusal("train", *options, "--no-save")

    Path("rows.svm").write_text("a 1:1\nb 2:1\n")
    assert "--label-names does not apply" in refused("rows.svm", JOB[-1])
    assert "no --text-column" in refused("train.csv", COLUMNS[0], COLUMNS[2], JOB[-1])
    assert "nowhere.csv" in refused("train.csv", *COLUMNS, "--label-names=nowhere.csv")
    command("train", "train.csv", *JOB, "--out=model")
    os.link("names.csv", "model/names.csv")
    inside = [*COLUMNS, "--label-names=model/names.csv", "--out=model"]
    assert "names.csv" in refusal("train", "train.csv", *inside)
    Path("ids.csv").write_text("label,name\n" + "".join(f"{it},brand{it}\n" for it in range(12)))
    assert "none of the 12 labels" in refused("train.csv", *COLUMNS, "--label-names=ids.csv")
    Path("names.csv").write_text("label,title\nb0,mug\n")
    assert "the columns `label` and `name`" in refused("train.csv", *JOB)


def test_names_are_never_split_off_for_the_test() -> None:
    split = "--test-split=price:3"
    report = command("train", "train.csv", *JOB, split, "--out=model")
    assert report["classes"] == 14
    assert command("evaluate", "model", "train.csv", split)["rows"] == 124 - report["rows"]


@pytest.mark.parametrize("unit", [0.001, 1, 1000])
def test_a_name_weighs_as_a_usual_row_whatever_the_unit(unit: float) -> None:
    rows = pd.read_csv("train.csv")
    rows.assign(sold=unit * (1 + rows.index % 5)).to_csv("weighted.csv", index=False)
    pd.DataFrame({"title": ["zorblax"], "shop": [""], "price": [""]}).to_csv("new.csv", index=False)

    def probability(*data: str) -> float:
        command("train", *data, *JOB, "--out=model")
        best = command("predict", "model", "new.csv")["predictions"][0][0]
        assert best["label"] == "zorblax"
        return float(best["probability"])

    weighted = probability("weighted.csv", "--weight-column=sold")
    assert weighted == pytest.approx(probability("train.csv"), abs=0.2)


@pytest.mark.parametrize("one_in", [2, 7])
def test_tune_holds_out_no_name(one_in: int) -> None:
    job = ["train.csv", *COLUMNS[:2], "--label-names=names.csv", "--ngrams=1"]
    command("tune", *job, f"--hold-out={one_in}", "--try=C=3", "--out=model")
    assert "zorblax" in rotamax.Model.load("model").labels


def test_a_run_gives_the_same_model() -> None:
    size = ["--nodes=2", "--memory=256MiB", "--threads=1"]
    words = [COMMAND, "run", "train.csv", *JOB, "--state=state", "--out=model", *size]
    machines = [subprocess.Popen(words) for _ in range(2)]
    assert [it.wait(timeout=300) for it in machines] == [0, 0]
    assert rotamax.Model.load("model").fingerprint == fingerprint(*JOB)


@pytest.fixture
def nodes(folder: Path) -> Iterator[list[object]]:
    patient = ["--set", "failure-timeout=10s", "--set", "etcd-lease=10s"]
    size = ["--nodes", 2, "--memory", "128MiB", "--data-root", folder]
    command("cluster", "up", "--dir", folder / "cluster", *size, *patient)
    yield ["--cluster", folder / "cluster"]
    command("cluster", "down", "--dir", folder / "cluster")


def test_the_nodes_give_the_same_model(nodes: list[object]) -> None:
    wanted = fingerprint(*JOB)
    for way in [], ["--shared"]:
        job = command("submit", "train.csv", *JOB, *way, "--wait", f"--key={way}", *nodes)
        assert job["fingerprint"] == wanted
        again = command("submit", "train.csv", *JOB, *way, f"--key={way}", *nodes)
        assert again["job"] == job["job"]
    assert "--label-names" in refusal("submit", "--data-of=1", "--label-names=train.csv", *nodes)
