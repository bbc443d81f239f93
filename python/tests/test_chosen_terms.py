"""Terms that are chosen on held-out rows, through every way of training and of scoring."""

import json
import random
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pandas as pd
import pytest
from conftest import command
from test_buckets import refusal
from test_serve import serving

import rotamax

COLUMNS = ["--text-column=title", "--text-column=notes"]
JOINED = ["--join-text=title", "--join-text=notes"]
TO_CYRILLIC = str.maketrans("abvgdiklmnop", "абвгдиклмноп")


@dataclass
class Case:
    train: Path
    test: Path
    model: Path
    report: dict[str, Any]


def listings(rows: int, seed: int) -> pd.DataFrame:
    """Either column starts with a word of the class, in either script. Other words follow."""
    names = random.Random(0)
    words = [["".join(names.choices("abvgdiklmnop", k=6)) for _ in range(6)] for _ in range(40)]
    draw, table = random.Random(seed), []
    for row in range(rows):
        word = draw.choice(words[row % 40])
        word = word.translate(TO_CYRILLIC) if draw.random() < 0.5 else word
        title, notes = draw.sample([word, "new"], 2)
        table.append({"label": f"c{row % 40}", "title": title, "notes": f"{notes} for sale"})
    return pd.DataFrame(table)


@pytest.fixture(scope="module")
def case(tmp_path_factory: pytest.TempPathFactory) -> Case:
    folder = tmp_path_factory.mktemp("terms")
    train, test, model = folder / "train.csv", folder / "test.csv", folder / "model"
    listings(600, 1).to_csv(train, index=False)
    listings(200, 2).to_csv(test, index=False)
    return Case(train, test, model, command("train", train, *COLUMNS, *JOINED, "--out", model))


def test_the_choice_is_printed_wins_and_can_be_audited(case: Case, tmp_path: Path) -> None:
    flags = case.report["chosen_features"]
    assert ":latin" in flags
    assert "--join-text title --join-text notes" in flags
    again = command("train", case.train, *COLUMNS, *flags.split(), "--out", tmp_path / "again")
    assert (again["fingerprint"], again["chosen_features"]) == (case.report["fingerprint"], None)
    usual = ["--ngrams=0", "--char-ngrams=2-4", "--out", tmp_path / "usual"]
    command("train", case.train, *COLUMNS, *usual)
    chosen, apart = (command("evaluate", it, case.test) for it in (case.model, tmp_path / "usual"))
    assert chosen["top1"] > apart["top1"] + 0.15
    assert [(it["column"], it["warning"]) for it in chosen["unseen"]] == [("notes + title", None)]
    assert command("audit", case.model, case.train)["passed"]


def test_a_later_job_takes_the_terms_of_a_model_or_a_store(case: Case, tmp_path: Path) -> None:
    few, store, compact = tmp_path / "few.csv", tmp_path / "store", tmp_path / "model.rmx"
    listings(80, 3).to_csv(few, index=False)
    command("promote", case.model, store, "--test", case.test, "--first")
    command("compact", case.model, "--out", compact)

    def fingerprint(*options: object) -> str:
        return str(command("train", few, *COLUMNS, *options, "--no-save")["fingerprint"])

    wanted = fingerprint(*case.report["chosen_features"].split())
    assert fingerprint() != wanted
    assert {fingerprint("--features-from", it) for it in (case.model, store, compact)} == {wanted}
    in_python = rotamax.train(few, text_column=["title", "notes"], features_from=store)
    assert in_python.fingerprint == wanted
    assert "nowhere" in refusal("train", few, *COLUMNS, "--features-from=nowhere", "--no-save")


def test_every_way_of_scoring_agrees(case: Case, tmp_path: Path) -> None:
    options = [*COLUMNS, *case.report["chosen_features"].split(), "--terms=early"]
    model, compact = tmp_path / "model", tmp_path / "model.rmx"
    command("train", case.train, *options, "--out", model)
    answers = command("predict", model, case.test)["predictions"]
    table = pd.read_csv(case.test).drop(columns="label")
    command("compact", model, "--prune", 0, "--out", compact)
    rounded = command("predict", compact, case.test)["predictions"]
    best = [[row[0]["probability"] for row in it] for it in (answers, rounded)]
    assert best[1] == pytest.approx(best[0], abs=0.03)
    with serving(model) as server:
        rows = json.loads(table.to_json(orient="records"))
        assert server.ask("/predict", {"rows": rows, "top": 5})[1]["predictions"] == answers
    assert rotamax.Model.load(model).predict(table)[0][:, 0].tolist() == [
        row[0]["label"] for row in answers
    ]


def test_the_estimator_and_the_nodes_choose_alike(case: Case, tmp_path: Path) -> None:
    table = pd.read_csv(case.train).sample(frac=1, random_state=0)
    estimator = rotamax.SoftmaxClassifier(
        text_column=["title", "notes"], join_text=["title", "notes"]
    )
    estimator.fit(table.drop(columns="label"), table["label"])
    assert estimator.model_.fingerprint == case.report["fingerprint"]

    cluster = ["--cluster", tmp_path / "cluster"]
    patient = ["--set", "failure-timeout=10s", "--set", "etcd-lease=10s"]
    command("cluster", "up", "--dir", cluster[1], "--nodes", 2, "--memory", "128MiB", *patient)
    try:
        job = command("submit", case.train, *COLUMNS, *JOINED, "--wait", *cluster)
        for key in "fingerprint", "chosen_features":
            assert job[key] == case.report[key]
        on_nodes = command("predict", job["job"], case.test, *cluster)["predictions"]
        assert on_nodes == command("predict", case.model, case.test)["predictions"]
        flags = job["chosen_features"].split()
        same = command("submit", "--data-of", job["job"], *COLUMNS, *flags, "--wait", *cluster)
        assert same["fingerprint"] == job["fingerprint"]
        apart = flags[: flags.index("--join-text")]
        assert "--join-text" in refusal("submit", "--data-of", job["job"], *apart, *cluster)
    finally:
        command("cluster", "down", "--dir", cluster[1])


@pytest.mark.parametrize("endings", ["klmnopqrstuvwxyz", "0123456789"])
def test_classes_that_show_only_in_how_often_a_run_recurs(endings: str) -> None:
    def rows(count: int, draw: random.Random) -> tuple[list[str], list[int]]:
        def word(label: int) -> str:
            kind = label if draw.random() < 0.5 else draw.randrange(6)
            return 2 * "abcdef"[kind] + "".join(draw.choices(endings, k=2))

        labels = [row % 6 for row in range(count)]
        return [" ".join(word(label) for _ in range(5)) for label in labels], labels

    train, test = rows(600, random.Random(1)), rows(3000, random.Random(2))

    def top1(**options: Any) -> float:
        return float(rotamax.SoftmaxClassifier(**options).fit(*train).score(*test))

    runs = {"ngrams": 2, "char_ngrams": "2-4"}
    plain = top1(**runs, terms="plain")
    assert top1(**runs) < plain - 0.03
    assert top1() > plain - 0.01
