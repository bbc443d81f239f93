"""The command, Python and a cluster agree on which files have two meanings."""

from collections.abc import Callable
from pathlib import Path

import pytest

import rotamax

from .clusters import PATIENT, LocalCluster, attempt, run

ROWS = "".join(f"c{row % 2},item {row % 9}\n" for row in range(200))
STRAY = 'c0,"best cup\nlids,a width of 12"\n'


@pytest.mark.filterwarnings("ignore:cannot tell which model is better")
@pytest.mark.parametrize(
    ("name", "text", "line", "choice", "rows"),
    [
        ("a.csv", f"label,text\n{ROWS}{STRAY}", 202, "multiline-csv", 201),
        ("a.tsv", (ROWS + STRAY).replace(",", "\t"), 201, "tsv", 202),
        ("a.tsv", (ROWS + STRAY).replace(",", "\t"), 201, "quoted-tsv", 201),
        ("a.tsv", '1\t"red cup"\n2\t"blue lid"\n' * 10, 1, "quoted-tsv", 20),
    ],
    ids=["stray quote", "tabs as rows", "tabs as one value", "every text quoted"],
)
def test_each_command_asks_for_the_format(
    name: str, text: str, line: int, choice: str, rows: int
) -> None:
    Path(name).write_text(text)
    assert run("train", name, "--format", choice, "--out", "model")["rows"] == rows
    assert run("evaluate", "model", name, "--format", choice)["rows"] == rows
    model = rotamax.Model.load("model")
    assert model.evaluate(name, format=choice)["rows"] == rows
    assert model.compare(model, name, format=choice)["test"]["rows"] == rows
    for command in ["train", "--no-save"], ["evaluate", "model"], ["predict", "model"]:
        outcome = attempt(*command, name)
        error = " ".join(outcome.error.split())
        assert outcome.status == 2 and f"{name}:{line}: " in error and choice in error, error


def test_a_table_in_memory_needs_no_option() -> None:
    table = {"label": ["None", "Low"] * 5, "text": ["cup\nLow,of 12", 'lid \\"\nmug'] * 5}
    with pytest.warns(UserWarning, match="`None` became a class"):
        model = rotamax.train(table, threads=1)
    assert model.evaluate(table)["rows"] == 10
    assert model.predict(table, top=1)[0].ravel().tolist() == table["label"]


def test_a_cluster_weighs_the_evidence_of_all_the_pieces(
    local_cluster: Callable[..., LocalCluster],
) -> None:
    cluster, filler = local_cluster(nodes=2, options=PATIENT), ROWS * 1200
    Path("stray.csv").write_text(f"label,text\n{ROWS}{STRAY}{filler}")
    Path("valid.csv").write_text(f'label,text\n{ROWS}{STRAY}{filler}c1,"red\ncup"\n')
    options = ["--epochs", 1, "--ngrams", 1, "--wait"]
    job = cluster.run("submit", "valid.csv", "--validation", "valid.csv", *options)
    assert job["dialect"] == "table with commas"
    assert job["validation"]["done"]["rows"] == 240_202
    for data in ["stray.csv"], ["--data-of", job["job"], "--validation", "stray.csv"]:
        outcome = cluster.attempt("submit", *data, *options)
        said = " ".join((outcome.output + outcome.error).split())
        assert outcome.status != 0 and "stray.csv:202: a quote opens" in said, said
