"""Rows with a small column, such as an interest rate, that has about one value in each week."""

import numpy as np
from sklearn.datasets import dump_svmlight_file

from .clusters import run


def retrain_with_a_weekly_rate(jitter: float, adds_rows: bool) -> list[float]:
    """Returns the next week's log-loss for a parent of 40 weeks and for its child of one.

    In the child's week the rate varies by `jitter` times as much as it does between weeks.
    """
    random = np.random.default_rng(1)
    weights = random.normal(size=(6, 4)) * 0.7
    weights[5] = [-1.5, -0.5, 0.5, 1.5]
    for name, rates in [
        ("past", np.repeat(random.normal(size=40), 200)),
        ("week", 0.5 + jitter * random.normal(size=2000 if adds_rows else 4000)),
        ("next", np.full(3000, -1.0)),
    ]:
        x = np.column_stack([random.normal(size=(len(rates), 5)), rates])
        y = (x @ weights + random.gumbel(size=(len(x), 4))).argmax(axis=1)
        x[:, 5] = 0.1 + 0.03 * rates
        dump_svmlight_file(x, y, f"{name}.svm")
    run("train", "past.svm", "--out", "parent")
    new_rows = ["--new-rows", "add"] if adds_rows else []
    run("train", "week.svm", "--warm-start", "parent", *new_rows, "--epochs", 3, "--out", "child")
    return [run("evaluate", model, "next.svm")["log_loss"] for model in ["parent", "child"]]
