"""The verdict of `compare`: its tolerance, its limit on churn, and rows that cannot give one."""

import json
import subprocess
from itertools import permutations
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
from conftest import COMMAND
from numpy.typing import NDArray
from scipy import sparse
from sklearn.datasets import dump_svmlight_file

import rotamax
from rotamax import Model
from rotamax.errors import BadInputError

Y = np.arange(3000) % 5
X = np.eye(5)[Y] + 0.4 * np.random.default_rng(0).normal(size=(len(Y), 5))


def run(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([COMMAND, *map(str, arguments)], capture_output=True, text=True)


def write(path: Path, rows: NDArray[Any], labels: NDArray[Any] = Y) -> Path:
    dump_svmlight_file(rows, labels, str(path), zero_based=True)
    return path


def assert_cannot_tell(old: Model, new: Model, *rows: Any) -> None:
    with pytest.warns(UserWarning, match="cannot tell .* the test rows lack"):
        comparison = old.compare(new, *rows)
    test = comparison["test"]
    assert test["worse"] and not test["passes"] and "old_data" in test["cannot_tell"]
    assert "cannot tell" in str(comparison) and "better" not in str(comparison)


def test_the_gate_passes_another_seed_and_fails_a_loss_of_rows_or_of_a_column(
    tmp_path: Path,
) -> None:
    synth = ["synth", "--listings", "--rows", 80000, "--classes", 200, "--parts", 1]
    assert run(*synth, "--out", tmp_path / "data").returncode == 0
    table = pd.read_csv(tmp_path / "data/train/part-00000.csv").sample(frac=1, random_state=0)
    rows, test = table[:20000], tmp_path / "test.csv"
    table[20000:].to_csv(test, index=False)
    options: dict[str, Any] = {"label_column": "category", "category_column": "brand", "threads": 2}
    models = [rotamax.train(rows, text_column="title", seed=it, **options) for it in (0, 2, 4)]
    pairs = list(permutations(models, 2))
    assert all(old.compare(new, test)["test"]["passes"] for old, new in pairs)
    assert any(old.compare(new, test, tolerance=0)["test"]["worse"] for old, new in pairs)
    for worse in (
        rotamax.train(rows[:10000], text_column="title", **options),
        rotamax.train(rows, **options),
    ):
        assert "macro_recall" in models[0].compare(worse, test)["test"]["worse"]
        assert models[0].compare(worse, test, tolerance=100)["test"]["passes"]


def test_the_limits_of_the_command_and_of_python(tmp_path: Path) -> None:
    old = rotamax.train(np.eye(3), list("abb"), out=tmp_path / "old")
    new = rotamax.train(np.eye(3), list("aab"), out=tmp_path / "new")
    # A fifth of the rows have the column on which the models differ, and each is right on half.
    rows = tmp_path / "test.svm"
    rows.write_text(("a 0:1\nb 2:1\n" * 4 + "a 1:1\nb 1:1\n") * 100)
    for options, status in [
        ("--fail-if-worse", 0),
        ("--max-churn 0.2", 0),
        ("--max-churn 0.19", 5),
        ("--fail-if-worse --tolerance 3 --max-churn 0.1", 5),
        ("--max-churn 20", 2),
        ("--tolerance -1", 2),
        ("--tolerance nan", 2),
    ]:
        done = run("compare", tmp_path / "old", tmp_path / "new", rows, *options.split())
        assert done.returncode == status, (options, done.stderr)
    test = old.compare(new, rows, max_churn=0.19)["test"]
    assert (test["changed"]["value"], test["worse"], test["passes"]) == (0.2, ["churn"], False)
    with pytest.raises(BadInputError, match="need test rows"):
        old.compare(new, max_churn=0.1)


def test_one_lost_name_is_judged_only_on_the_old_models_own_rows() -> None:
    words = np.hstack([np.eye(5)[Y], np.random.default_rng(0).random((len(Y), 30)) < 0.4])
    names = [f"word{it}" for it in range(35)]
    old, new = (rotamax.train(words[:, it:], Y, feature_names=names[it:]) for it in (0, 2))
    assert_cannot_tell(old, new, words[:, 2:], Y)
    test = old.compare(new, words[:, 2:], Y, old_data=words)["test"]
    assert test["top1"]["old"]["value"] == old.evaluate(words, Y)["top1"]
    assert "top1" in test["worse"] and test["cannot_tell"] is None
    # A model that has only gained features can be judged on its own rows.
    assert new.compare(old, words, Y)["test"]["passes"]


@pytest.mark.filterwarnings("ignore:old model")
def test_a_week_with_other_rare_words_and_a_footer_passes_on_each_models_own_rows() -> None:
    last = np.hstack([np.eye(5)[Y], np.eye(500)[np.arange(len(Y)) % 500]])
    this = np.hstack([last, np.full((len(Y), 8), 0.01)])
    names = [f"word{it}" for it in range(505)]
    old = rotamax.train(last, Y, feature_names=names, C=0.01)
    new = rotamax.train(this, Y, feature_names=[*names[:255], *(f"new{it}" for it in range(258))])
    assert_cannot_tell(old, new, this, Y)
    assert old.compare(new, this, Y, old_data=last)["test"]["passes"]


@pytest.mark.parametrize("form", [np.asarray, np.ndarray.tolist, pd.DataFrame, sparse.csr_array])
@pytest.mark.parametrize("names", [None, list("abc")])
def test_rows_that_are_too_narrow_for_an_old_model_without_names(form: Any, names: Any) -> None:
    old, new = rotamax.train(X, Y), rotamax.train(X[:, :3], Y, feature_names=names)
    assert_cannot_tell(old, new, form(X[:, :3]), Y)
    assert "top1" in old.compare(new, form(X[:, :3]), Y, old_data=form(X))["test"]["worse"]


@pytest.mark.parametrize("kept", [[1, 1, 1, 0, 0], [0, 1, 0, 1, 1]])
def test_the_command_needs_a_file_that_has_the_old_models_columns(
    kept: list[int], tmp_path: Path
) -> None:
    whole, part = write(tmp_path / "whole.svm", X), write(tmp_path / "part.svm", X * kept)
    rotamax.train(whole, out=tmp_path / "old")
    rotamax.train(part, out=tmp_path / "new")
    compare = ["compare", tmp_path / "old", tmp_path / "new", part, "--json"]
    assert "lack 2 of" in json.loads(run(*compare).stdout)["test"]["cannot_tell"]
    for gate in ["--fail-if-worse"], ["--max-churn", 1]:
        done = run(*compare, *gate)
        assert done.returncode == 2 and "--old-data" in done.stderr
    assert run(*compare, "--fail-if-worse", "--old-data", whole).returncode == 5
    done = run(*compare, "--old-data", write(tmp_path / "other.svm", X[::-1], Y[::-1]))
    assert done.returncode == 2 and "same order" in done.stderr


def test_rare_indices_that_go_out_of_use_do_not_stop_the_gate() -> None:
    rare = np.eye(len(Y), 40)
    last, this = (np.hstack([X, rare * (np.arange(40) % 2 == week)]) for week in (1, 0))
    assert rotamax.train(last, Y).compare(rotamax.train(this, Y), this, Y)["test"]["passes"]


def test_a_label_with_few_test_rows_does_not_seem_certain() -> None:
    old, new = (rotamax.train(np.eye(3), labels) for labels in (list("aab"), list("abb")))
    # The models differ only on the second column, which ten common rows have, and no rare one.
    rows, labels = np.eye(3)[[0] * 990 + [1] * 10 + [2] * 3], ["a"] * 1000 + ["b"] * 3
    change = old.compare(new, rows, labels)["test"]["macro_recall"]["change"]
    assert change["value"] == pytest.approx(-0.005)
    # If a tenth of the rare label's rows have that column, three usually do not.
    assert change["high"] >= 0.045
