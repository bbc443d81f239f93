"""`--by`: the figures of each segment, and a gate that stops a model which has lost one."""

import json
import random
import subprocess
from pathlib import Path

import pandas as pd
import pytest
from conftest import COMMAND, command

from rotamax import Client, Model, train


def listings(rows: int, seed: int) -> pd.DataFrame:
    """Each of 3,000 brands of uneven sizes sells one kind of product."""
    draw = random.Random(seed)
    brands = draw.choices(range(3000), [1 / (it + 20) for it in range(3000)], k=rows)

    def word(kind: int) -> str:
        return f"w{kind if draw.random() < 0.4 else draw.randrange(10)}x{draw.randrange(20)}"

    table = pd.DataFrame({"label": [f"K{it % 10}" for it in brands]})
    table["text"] = [" ".join(word(it % 10) for _ in range(4)) for it in brands]
    return table.assign(brand=[f"b{it}" for it in brands], size=[it % 3 for it in brands])


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder, rows = tmp_path_factory.mktemp("segments"), listings(40_000, 1)
    misfiled = rows.assign(label=rows.label.mask(rows.brand == "b70", "K1"))
    for name, table, seed in ("old", rows, 0), ("equal", rows, 1), ("misfiled", misfiled, 0):
        columns = {"text_column": "text", "category_column": "brand"}
        train(table, out=folder / name, seed=seed, threads=2, **columns)
    listings(20_000, 2).to_csv(folder / "test.csv", index=False)
    return folder


@pytest.fixture(autouse=True)
def in_folder(folder: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(folder)


def gate(new: str, *more: str) -> "subprocess.CompletedProcess[str]":
    words = [COMMAND, "compare", "old", new, "test.csv", "--fail-if-worse", *more]
    return subprocess.run(words, capture_output=True, text=True)


def test_the_gate_stops_a_lost_brand_and_passes_an_equal_model() -> None:
    assert gate("misfiled").returncode == 0
    stopped = gate("misfiled", "--by", "brand", "--html", "page.html")
    assert stopped.returncode == 5 and "`brand` is `b70`" in stopped.stderr
    assert "does not pass" in Path("page.html").read_text().split("</h1>")[0]
    equal = gate("equal", "--by", "brand", "--by", "size", "--json")
    assert equal.returncode == 0 and len(json.loads(equal.stdout)["test"]["segments"]) > 2000
    misspelt = gate("equal", "--by", "maker")
    assert misspelt.returncode == 2 and "--by" in misspelt.stderr


def test_the_report_says_how_many_segments_are_too_small_to_judge() -> None:
    report = Model.load("old").compare(Model.load("misfiled"), "test.csv", by="brand")
    segments = report["test"]["segments"]
    small = [it["old_right"] for it in segments if it["too_small"]]
    others = [it["old_right"] for it in segments if not it["too_small"]]
    assert 6 <= max(small) < min(others) <= 15 and not segments[0]["too_small"]
    assert f"{len(small)} of the {len(segments)} segments are too small" in str(report)


def test_a_label_that_trades_rows_with_another_is_not_lost() -> None:
    def rows(label_of_the_doubtful: list[str]) -> pd.DataFrame:
        pairs = [("cup", "cup"), ("mug", "mug")] * 300 + [
            (it, "beaker") for it in label_of_the_doubtful
        ]
        return pd.DataFrame(pairs, columns=["label", "text"])

    for name, mugs in ("before", 25), ("after", 75):
        train(rows(["mug"] * 4 * mugs + ["cup"] * 4 * (100 - mugs)), out=name, threads=1)
    for mugs, is_lost in (200, False), (20, True):
        rows(["mug"] * mugs + ["cup"] * 200).to_csv("traded.csv", index=False)
        found = command("compare", "before", "after", "traded.csv", "--by", "label")["test"]
        assert [it["value"] for it in found["segments"] if it["lost"]] == ["cup"] * is_lost


def test_a_segments_figures_are_those_of_its_rows() -> None:
    model, test = Model.load("misfiled"), pd.read_csv("test.csv")
    report = command("evaluate", "misfiled", "test.csv", "--by", "brand", "--by", "size")
    assert model.evaluate(test, by=["brand", "size"]) == report
    assert sum(it["rows"] for it in report["segments"]) == 2 * len(test)
    for segment in report["segments"][0], report["segments"][-1]:
        own = model.evaluate(test[test[segment["column"]].astype(str) == segment["value"]])
        assert (segment["rows"], segment["top1"]) == (own["rows"], own["top1"])
        assert segment["log_loss"] == pytest.approx(own["log_loss"], abs=1e-5)
    assert report["segments"][0]["value"] == "b70"


def test_the_nodes_and_python_give_one_machines_figures(tidy_cluster: Path) -> None:
    client, old, new = Client(tidy_cluster), Model.load("old"), Model.load("misfiled")
    here = command("compare", "old", "misfiled", "test.csv", "--by", "brand")["test"]
    assert here["worse"] == ["segments"]
    assert old.compare(new, pd.read_csv("test.csv"), by="brand")["test"] == here
    assert client.compare(old, new, "test.csv", by="brand")["test"] == here
    assert client.evaluate(new, "test.csv", by="size") == new.evaluate("test.csv", by="size")


def test_predict_reports_the_mean_probability_of_its_labels(tidy_cluster: Path) -> None:
    words = "predict", "old", "test.csv", "--min-probability", 0.9
    answers = Model.load("old").predict_frame(pd.read_csv("test.csv"), min_probability=0.9)
    expected = answers.dropna().probability.mean()
    assert expected > answers.probability.mean()
    on_nodes = "--shared", "--out", "parts", "--cluster", tidy_cluster
    found = {command(*words, *it)["mean_probability"] for it in ([], ["--out=a.csv"], on_nodes)}
    assert [*found, answers.attrs["mean_probability"]] == pytest.approx(2 * [expected], abs=2e-6)
