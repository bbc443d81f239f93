"""`compare` on rows that have no labels, and after a class has been split."""

import random
import subprocess
from pathlib import Path

import pandas as pd
import pytest
from conftest import COMMAND, command

from rotamax import Client, Model, Store, train

WINES = ["Red", "White"]
READING = {"text_column": "text", "ngrams": 1}


def listings(rows: int, seed: int, clarity: float = 0.6) -> pd.DataFrame:
    """One of six kinds is wine. `colour` is the label after a split, at which the text hints."""
    draw = random.Random(seed)

    def row() -> tuple[str, str, str]:
        kind, colour = draw.randrange(6), draw.choice(WINES)
        kinds = [kind if draw.random() < clarity else draw.randrange(6) for _ in range(4)]
        words = [f"w{it}x{draw.randrange(20)}" for it in kinds]
        hint = colour if draw.random() < 0.4 else draw.choice(WINES)
        labels = (f"K{kind}", f"K{kind}") if kind else ("Wine", colour)
        return *labels, " ".join([*words, hint])

    return pd.DataFrame([row() for _ in range(rows)], columns=["label", "colour", "text"])


def split(table: pd.DataFrame) -> pd.DataFrame:
    return table.assign(label=table.colour)


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("churn")
    for name, rows in {
        "old": listings(6000, 1),
        "new": listings(6000, 2),
        "split": split(listings(6000, 3)),
        "poor-split": split(listings(400, 4)),
    }.items():
        train(rows, out=folder / name, threads=1, **READING)
    listings(4000, 5).to_csv(folder / "test.csv", index=False)
    split(listings(4000, 5)).to_csv(folder / "split.csv", index=False)
    listings(2000, 6, clarity=0)[["text"]].assign(sku=1).to_csv(folder / "hard.csv", index=False)
    (folder / "map.csv").write_text("old,new\nWine,Red\nWine,White\n")
    return folder


@pytest.fixture(autouse=True)
def in_folder(folder: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(folder)


def status(*words: object) -> int:
    return subprocess.run([COMMAND, *map(str, words)], capture_output=True).returncode


def test_the_churn_of_unlabelled_rows_is_that_of_their_answers(tidy_cluster: Path) -> None:
    old, new, rows = Model.load("old"), Model.load("new"), pd.read_csv("hard.csv")
    before, after = (it.predict_frame(rows) for it in (old, new))
    found = command("compare", "old", "new", "--unlabelled", "hard.csv", "--html", "page.html")
    churn, changed = found["unlabelled"], before.label != after.label
    assert (churn["rows"], churn["changed"]["value"]) == (2000, changed.mean())
    surest = (
        pd.concat([before.probability, after.probability], axis=1).min(axis=1)[changed].idxmax()
    )
    shown = churn["changed_rows"][0]
    assert shown["answers"] == [before.label[surest], after.label[surest]]
    assert set(shown["features"]) == set(rows.text[surest].lower().split())
    assert ", ".join(shown["features"]) in Path("page.html").read_text()
    assert old.compare(new, unlabelled=rows)["unlabelled"] == churn
    on_nodes = "--unlabelled", "hard.csv", "--shared", "--cluster", tidy_cluster
    assert command("compare", "old", "new", *on_nodes)["unlabelled"] == churn
    both = Client(tidy_cluster).compare(old, new, "test.csv", unlabelled="hard.csv")
    assert (both["unlabelled"], both["test"]) == (churn, old.compare(new, "test.csv")["test"])


def test_the_limit_on_churn_holds_for_unlabelled_rows_too(tmp_path: Path) -> None:
    found = command("compare", "old", "new", "test.csv", "--unlabelled", "hard.csv")
    low, high = (found[it]["changed"]["value"] for it in ("test", "unlabelled"))
    limit, hard = ["--max-churn", (low + high) / 2], ["--unlabelled", "hard.csv"]
    assert status("compare", "old", "new", "test.csv", *limit) == 0
    assert status("compare", "old", "new", *hard, *limit) == 5
    assert status("compare", "old", "new", *limit) == 2
    command("promote", "old", tmp_path, "--test", "test.csv", "--first")
    assert status("promote", "new", tmp_path, "--test", "test.csv", *hard, *limit) == 5
    assert "unlabelled" in Store(tmp_path).history()[-1]["reason"]


def test_a_split_is_judged_at_the_old_class(tidy_cluster: Path) -> None:
    gate = "compare", "old", "poor-split", "split.csv", "--fail-if-worse"
    assert status(*gate, "--label-map", "map.csv") == 5
    words = "compare", "old", "split", "split.csv", "--label-map", "map.csv"
    found, test = command(*words), pd.read_csv("test.csv")
    assert found["splits"] == ["Wine"] and found["test"]["passes"]
    for side, name in ("old", "old"), ("new", "split"):
        answers = Model.load(name).predict_frame(test).label.replace(WINES, "Wine")
        assert found["test"]["top1"][side]["value"] == pytest.approx((answers == test.label).mean())
    assert command(*words, "--shared", "--cluster", tidy_cluster)["test"] == found["test"]
    in_python = Model.load("old").compare(
        Model.load("split"), "split.csv", label_map={"Wine": WINES}
    )
    assert in_python["test"] == found["test"]


def test_new_classes_excuse_only_the_rows_that_a_sound_model_would_lose(tidy_cluster: Path) -> None:
    def week(rows: int, seed: int) -> pd.DataFrame:
        """A quarter of the rows are of a new class, which has words of its own."""
        table = listings(rows, seed)
        is_new = table.index % 4 == 0
        table.loc[is_new, "text"] = table.text[is_new].str.replace("w", "v")
        return table.assign(label=table.label.mask(is_new, "Toys"))

    rows, old = week(8000, 7), Model.load("old")
    week(8000, 8).to_csv("toys.csv", index=False)
    sound = old.compare(train(rows, **READING), "toys.csv")["test"]
    assert sound["passes"] and sound["old_classes_top1"]["old"]["value"] > 0.5
    is_misfiled = rows.label.isin(["K1", "K2"]) & (rows.index % 5 < 2)
    misfiled = train(rows.assign(label=rows.label.mask(is_misfiled, "Toys")), **READING)
    found = old.compare(misfiled, "toys.csv")["test"]
    assert found["worse"] == ["old_classes_top1"] and found["top1"]["change"]["low"] > 0
    assert Client(tidy_cluster).compare(old, misfiled, "toys.csv")["test"] == found

    # Without a map, a class that keeps its name beside a new part loses many rows to that.
    def halves(table: pd.DataFrame) -> pd.DataFrame:
        return table.assign(label=table.colour.replace("Red", "Wine"))

    found = old.compare(train(halves(listings(6000, 3)), **READING), halves(listings(8000, 5)))
    assert found["test"]["passes"] and found["test"]["old_classes_top1"]["change"]["high"] < -0.005
    assert "old_classes_top1" not in old.compare(Model.load("new"), "test.csv")["test"]


def test_a_store_joins_a_split_only_until_its_live_model_has_the_parts(tmp_path: Path) -> None:
    store = Store(tmp_path)
    store.promote("old", "test.csv", first=True)
    store.rename("map.csv", week="2")
    rows = split(listings(6000, 3))
    new = train(rows, earlier_label_map=store, label_map="map.csv", **READING)
    assert store.promote(new, "split.csv", week="2")["report"]["splits"] == ["Wine"]
    own = new.evaluate("split.csv")["coverage"]
    assert list(store.thresholds.values()) == [it["threshold"] for it in own]
    swapped = train(rows.assign(label=rows.label.replace(WINES, WINES[::-1])), **READING)
    assert store.promote(swapped, "split.csv", week="3")["event"] == "rejected"


def test_a_previous_label_stays_unless_the_best_is_far_likelier(
    tmp_path: Path, tidy_cluster: Path
) -> None:
    new, rows = Model.load("new"), pd.read_csv("hard.csv")
    rows["label"] = Model.load("old").predict_frame(rows).label.mask(rows.index < 10)
    rows.to_csv(tmp_path / "rows.csv", index=False)
    labels, odds = new.predict(rows, top=6)
    own = (odds * (labels == rows.label.to_numpy()[:, None])).sum(axis=1)
    expected = rows.label.where(odds[:, 0] < 3 * own, labels[:, 0])
    assert 10 < (expected != rows.label).sum() < (labels[:, 0] != rows.label).sum() / 2
    words = "predict", "new", tmp_path / "rows.csv", "--previous-column", "label", "--top", 2
    command(*words, "--out", tmp_path / "a.csv")
    command(*words, "--out", tmp_path / "a.parquet")
    command(*words, "--out", tmp_path / "parts", "--shared", "--cluster", tidy_cluster)
    Client(tidy_cluster).predict(new, words[2], tmp_path / "more", top=2, previous_column="label")
    tables = [pd.read_parquet(tmp_path / it) for it in ("a.parquet", "parts", "more")]
    tables += pd.read_csv(tmp_path / "a.csv"), new.predict_frame(rows, 2, previous=rows.label)
    for table in tables:
        assert list(table.label) == list(expected) and (table.label != table.label_2).all()
        assert list(table.changed) == list(expected != rows.label)
        assert list(table.probability) == pytest.approx(list(tables[0].probability), rel=1e-6)
    sure = new.predict_frame(rows, previous=rows.label, min_probability=0.4).dropna()
    assert sure.probability.min() >= 0.4
    assert status(*words, "--out", tmp_path / "b.csv", "--switch-odds", 0.5) == 2
