"""Every way of scoring gives one answer for a row that lacks cells of a solved table."""

from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
from conftest import command, examples

COLUMNS = ["--number-column=a", "--number-column=b", "--category-column=kind"]


@pytest.fixture(scope="module")
def folder(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder, draw = tmp_path_factory.mktemp("cells"), np.random.default_rng(0)
    table = pd.DataFrame(draw.normal(size=(3000, 2)), columns=["a", "b"])
    table["kind"] = draw.integers(3, size=3000)
    table["label"] = pd.qcut(table.a - table.b + table.kind, 8, labels=False)
    table.to_csv(folder / "train.csv", index=False)
    (folder / "test.csv").write_text("a,b,kind\n,,\n1.5,,1\n,0.2,2\n0.5,0.1,\n0.2,0,1\n")
    command("train", folder / "train.csv", *COLUMNS, "--out", folder / "model")
    return folder


def answers(model: object, folder: Path, *options: object) -> list[list[dict[str, Any]]]:
    found = command("predict", model, folder / "test.csv", "--top", 8, *options)
    return list(found["predictions"])


def probabilities(row: list[dict[str, Any]]) -> dict[str, float]:
    return {it["label"]: it["probability"] for it in row}


def test_the_documented_code_agrees(folder: Path) -> None:
    code: dict[str, Any] = {}
    exec(examples("model-format.md")["Without rotamax"], code)
    model = code["load"](folder / "model")
    assert sum(doubt > 1 for _, doubt, _, _ in model[-1][-1]) >= 3
    expected = probabilities(answers(folder / "model", folder)[0])
    assert code["predict"](model, {}) == pytest.approx(expected, abs=1e-5)


def test_a_compact_file_and_a_cluster_agree(folder: Path, tidy_cluster: Path) -> None:
    expected, cluster = answers(folder / "model", folder), ("--cluster", tidy_cluster)
    command("compact", folder / "model", "--out", folder / "model.rmx")
    for found, row in zip(answers(folder / "model.rmx", folder), expected, strict=True):
        assert probabilities(found) == pytest.approx(probabilities(row), abs=0.02)
    job = command("submit", folder / "train.csv", *COLUMNS, "--wait", *cluster)["job"]
    assert answers(job, folder, *cluster) == expected


def test_an_explanation_has_the_rows_own_doubt(folder: Path) -> None:
    rows = answers(folder / "model", folder, "--explain")
    lacking_b = {it["feature"].split()[0]: it["contribution"] for it in rows[1][0]["explanation"]}
    # The same weights give about 50 in a whole row.
    assert 0.5 < lacking_b["a"] < 15
