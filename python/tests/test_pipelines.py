"""The examples of docs/pipelines.md give the answers of the command."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pandas as pd
import pytest
from conftest import COMMAND, DOCS, command, examples

COLUMNS = "--label-column", "category", "--text-column", "title", "--number-column", "price"


@pytest.fixture
def week(tmp_path: Path) -> Path:
    folder = tmp_path / "week"
    command("synth", "--listings", "--rows", 5000, "--classes", 50, "--out", folder)
    return folder


def assert_are_the_commands(answers: Path, model: Path, rows: Path) -> None:
    out = answers.with_name("expected.parquet")
    command("predict", model, rows, "--id-column", "sku", "--out", out)
    found, expected = (pd.read_parquet(it).astype({"sku": str}) for it in (answers, out))
    assert len(expected) == len(pd.read_csv(rows)) > 0
    pd.testing.assert_frame_equal(found, expected, check_dtype=False)


@pytest.mark.parametrize("system", ["Polars", "DuckDB", "Spark"])
def test_another_system_scores_a_table(system: str, week: Path, tmp_path: Path) -> None:
    if system == "Spark":
        pytest.importorskip("pyspark", reason="`make test-spark` installs it")
    command("train", week / "train", *COLUMNS, "--out", tmp_path / "model")
    subprocess.run(
        [sys.executable, "-c", examples("pipelines.md")[system]],
        cwd=tmp_path,
        env=os.environ | {"PYSPARK_PYTHON": sys.executable, "SPARK_LOCAL_IP": "127.0.0.1"},
        check=True,
    )
    assert_are_the_commands(tmp_path / "answers.parquet", tmp_path / "model", week / "test.csv")


def test_a_schedulers_tasks_can_be_repeated_from_any_folder(week: Path, tmp_path: Path) -> None:
    store, first = tmp_path / "store", tmp_path / "first"
    shutil.copy(week / "test.csv", week / "unlabelled.csv")
    command("train", week / "train", *COLUMNS, "--epochs", 1, "--out", first)
    command("promote", first, store, "--test", week / "test.csv", "--first")
    [tasks] = re.findall(r"```sh\n(.*?)```", (DOCS / "pipelines.md").read_text(), re.DOTALL)
    path = f"{COMMAND.parent}{os.pathsep}{os.environ['PATH']}"
    variables = os.environ | {"PATH": path, "WEEK": str(week), "STORE": str(store)}
    histories = []
    for attempt in "once", "again":
        (tmp_path / attempt).mkdir()
        subprocess.run(["sh", "-ec", tasks], cwd=tmp_path / attempt, env=variables, check=True)
        histories.append(command("history", store)["entries"])
        assert_are_the_commands(week / "answers.parquet", week / "model", week / "test.csv")
    assert len(histories[0]) == 2 and histories[0] == histories[1]
