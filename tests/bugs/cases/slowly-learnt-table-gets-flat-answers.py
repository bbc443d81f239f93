"""Three kinds of discount follow from a list price and a paid price. A channel hints at them.

Right: the stated probability is within 10 points of the top-1, as it is without the prices."""

import numpy as np
import pandas as pd

from bed import bug, no_case, right, run
from learning_bed import Answers, named


def answers(table, rows, *options):
    """Trains on the first `rows` rows, and answers the others."""
    table[:rows].to_csv("train.csv", index=False)
    table[rows:].to_csv("test.csv", index=False)
    for name in table.columns.drop("label"):
        options += ("--number-column" if table[name].dtype == float else "--category-column", name)
    run("train", "train.csv", "--out", "model", "--threads", 2, *options)
    lines = run("predict", "model", "test.csv", "--top", 1, "--threads", 2).splitlines()
    labels, stated = np.array([line.split("\t") for line in lines]).T
    return Answers(labels == table.label[rows:].to_numpy(), stated.astype(float))


def table(seed):
    rng, rows = np.random.default_rng(seed), 30_000
    listed, kind = rng.lognormal(4, 1, rows), rng.integers(3, size=rows)
    paid = listed * np.array([1, 0.85, 0.7])[kind] * rng.lognormal(0, 0.02, rows)
    channel = np.where(rng.random(rows) < 0.4, kind, rng.integers(3, size=rows))
    columns = {"label": named(kind), "channel": named(channel), "list": listed, "paid": paid}
    return pd.DataFrame(columns).round(2)


control = answers(table(0)[["label", "channel"]], 21_000)
if abs(control.too_sure_by) > 10:
    no_case(f"with the channel alone, {control}")
cases = [answers(table(seed), 21_000) for seed in range(4)]
(bug if max(abs(it.too_sure_by) for it in cases) > 10 else right)(
    f"{'; '.join(map(str, cases))}. With the channel alone, {control}"
)
