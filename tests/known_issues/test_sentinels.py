"""Ordinary tests of bugs that are fixed, about numbered columns with values such as -999."""

from pathlib import Path

import numpy as np
import pytest
from sklearn.datasets import dump_svmlight_file

from .clusters import run
from .weekly_rate import retrain_with_a_weekly_rate

ADD = ["--new-rows", "add"]


def _write_weeks(size: float, child_rows: int, growth: float = 1):
    """Only the parent's rows and the test's have sentinels, in a column of this size."""
    random = np.random.default_rng(1)
    x = random.normal(size=(8000 + child_rows, 5))
    y = (x @ random.normal(size=(5, 3)) + random.gumbel(size=(len(x), 3))).argmax(axis=1)
    x[:, 4] *= size
    x[5000:, 4] *= growth
    x[:8000:200, 4] = -999
    for name, rows in [
        ("last", slice(5000)),
        ("test", slice(5000, 8000)),
        ("this", slice(8000, None)),
    ]:
        dump_svmlight_file(x[rows], y[rows], f"{name}.svm")
    run("train", "last.svm", "--out", "parent")


def _log_loss(model: str) -> float:
    return run("evaluate", model, "test.svm")["log_loss"]


@pytest.mark.parametrize(("growth", "rows"), [(1, 12), (2, 300)])
def test_a_child_keeps_its_parents_limits(growth, rows):
    """Its own rows are too few to give a limit, or the column is not quite tiny in them."""
    _write_weeks(0.03 if growth == 1 else 0.09, rows, growth)
    run("train", "this.svm", "--warm-start", "parent", *ADD, "--epochs", 1, "--out", "child")
    run("train", "this.svm", "--warm-start", "child", *ADD, "--epochs", 1, "--out", "grandchild")
    parent = _log_loss("parent")
    assert parent < 1
    assert max(_log_loss("child"), _log_loss("grandchild")) < 2 * parent
    run("audit", "child", "this.svm", "--warm-start", "parent")
    run("audit", "grandchild", "this.svm", "--warm-start", "child")


def test_a_cluster_inherits_limits_as_one_machine_does(local_cluster):
    _write_weeks(0.03, 12)
    cluster = local_cluster(nodes=2)
    cluster.run("submit", "last.svm", "--name", "parent-job", "--wait")
    for name, parent, recipe in [
        ("child", "parent", ADD),
        ("grandchild", "child", ADD),
        ("exact", "child", ["--exact", "--new-rows", "replace"]),
    ]:
        options = ["this.svm", *recipe, "--epochs", 1, "--validation", "test.svm", "--warm-start"]
        here = run("train", *options, parent, "--out", name)
        there = cluster.run("submit", *options, f"{parent}-job", "--name", f"{name}-job", "--wait")
        assert there["fingerprint"] == here["fingerprint"]
        cluster.run("export", f"{name}-job", "--out", "copy")
        for file in ["catalogue.bin", "schedule.bin", "features.safetensors"]:
            assert Path(name, file).read_bytes() == Path("copy", file).read_bytes()
        assert (b"limits" in Path(name, "features.safetensors").read_bytes()) == (recipe == ADD)
        figures = [
            here["epochs"][-1]["validation"],
            there["validation"]["done"],
            cluster.run("evaluate", f"{name}-job", "test.svm"),
        ]
        assert {it["log_loss"] for it in figures} == {_log_loss(name)}


@pytest.mark.parametrize(("rows", "sentinels", "spread"), [(500, 1, 1), (1900, 2, 1), (500, 1, 0)])
def test_a_few_sentinels_do_not_shift_their_column(rows, sentinels, spread):
    """A column with a spread is clamped, so later rows may have them too. The other is constant."""
    random = np.random.default_rng(1)
    x = random.normal(size=(3000 + rows, 6))
    y = (x[:, :5] @ random.normal(size=(5, 4)) + random.gumbel(size=(len(x), 4))).argmax(axis=1)
    x[:, 4] *= 1000
    x[:, 5] = x[:, 5] if spread else 1
    found = []
    for has_sentinels in [False, True]:
        if has_sentinels:
            x[7 : 7 + sentinels, 5] = 99_999
        if has_sentinels and spread:
            x[rows::500, 5] = 99_999
        dump_svmlight_file(x[:rows], y[:rows], "rows.svm")
        dump_svmlight_file(x[rows:], y[rows:], "test.svm")
        run("train", "rows.svm", "--out", "model")
        found.append(run("evaluate", "model", "test.svm"))
    assert found[1]["top1"] > found[0]["top1"] - 0.02
    assert found[1]["log_loss"] < 1.2 * found[0]["log_loss"]


@pytest.mark.parametrize("adds_rows", [False, True])
def test_a_child_keeps_a_small_column_that_is_constant_in_its_week(adds_rows):
    parent, child = retrain_with_a_weekly_rate(0, adds_rows)
    assert child < 1.25 * parent


@pytest.mark.parametrize("jitter", [0.1, 0.001])
@pytest.mark.parametrize("adds_rows", [False, True])
def test_a_child_keeps_a_small_column_that_varies_little_in_its_week(jitter, adds_rows):
    parent, child = retrain_with_a_weekly_rate(jitter, adds_rows)
    assert child < 1.25 * parent


@pytest.mark.parametrize("jitter", [0, 0.01])
def test_a_cluster_inherits_a_columns_units_as_one_machine_does(local_cluster, jitter):
    retrain_with_a_weekly_rate(jitter, adds_rows=False)
    cluster = local_cluster(nodes=2)
    cluster.run("submit", "past.svm", "--name", "parent-job", "--wait")
    for name, parent, rows in [("one", "parent", "week.svm"), ("two", "one", "next.svm")]:
        options = [rows, "--epochs", 2, "--warm-start"]
        here = run("train", *options, parent, "--out", name)
        there = cluster.run("submit", *options, f"{parent}-job", "--name", f"{name}-job", "--wait")
        assert there["fingerprint"] == here["fingerprint"]
        cluster.run("export", f"{name}-job", "--out", "copy")
        for file in ["catalogue.bin", "schedule.bin"]:
            assert Path(name, file).read_bytes() == Path("copy", file).read_bytes()
        run("audit", "copy", rows, "--warm-start", parent)


@pytest.mark.parametrize("centre", [60, 100])
def test_a_column_may_move_by_some_times_its_spread_before_a_warm_start(centre):
    random = np.random.default_rng(0)
    weights = 0.7 * random.normal(size=(10, 50))
    weights[0] = 1.5 * random.normal(size=50)
    for name, shift in [("last", centre), ("this", 0), ("test", 0)]:
        x = random.normal(size=(5000, 10))
        y = (x @ weights + random.gumbel(size=(len(x), 50))).argmax(axis=1)
        x[:, 0] = shift + 10 * x[:, 0]
        dump_svmlight_file(x, y, f"{name}.svm")
    run("train", "last.svm", "--out", "parent")
    run("train", "this.svm", "--warm-start", "parent", "--out", "warm")
    run("train", "this.svm", "--out", "cold")
    assert _log_loss("warm") < 1.05 * _log_loss("cold")


@pytest.mark.parametrize("centre", [6, 12])
def test_a_tiny_column_may_move_by_some_times_its_spread_before_a_warm_start(centre):
    random = np.random.default_rng(0)
    weights = 0.7 * random.normal(size=(10, 50))
    weights[0] = 1.5 * random.normal(size=50)
    for name, shift in [("last", 100 + centre), ("this", 100), ("test", 100)]:
        x = random.normal(size=(3000, 10))
        y = (x @ weights + random.gumbel(size=(len(x), 50))).argmax(axis=1)
        x[:, 0] = 0.001 * (shift + x[:, 0])
        dump_svmlight_file(x, y, f"{name}.svm")
    run("train", "last.svm", "--out", "parent")
    run("train", "this.svm", "--warm-start", "parent", "--out", "warm")
    run("train", "this.svm", "--out", "cold")
    assert _log_loss("warm") < 1.05 * _log_loss("cold")
    run("audit", "warm", "this.svm", "--warm-start", "parent")
