"""5,000 distinct rows of ten category columns, with three classes drawn from a softmax.

Right: over six such tables, the mean stated probability is within 3.5 points of the top-1."""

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


def table(seed, signal):
    rng = np.random.default_rng(seed)
    values = rng.integers(6, size=(15_000, 10))
    scores = rng.normal(size=(10, 6, 3))[np.arange(10), values].sum(1) * signal / 10**0.5
    labels = named((scores + rng.gumbel(size=scores.shape)).argmax(1))
    return pd.DataFrame({"label": labels} | {f"c{it}": named(values[:, it]) for it in range(10)})


def gaps(signal):
    return np.round([answers(table(seed, signal), 5000).too_sure_by for seed in range(6)], 1)


if abs((control := gaps(10)).mean()) > 3.5:
    no_case(f"with little noise, the answers are too sure by {control}")
noisy = gaps(1)
(bug if abs(noisy.mean()) > 3.5 else right)(
    f"stated less true is {noisy} points, and {control} with little noise"
)
