"""3,000 rows are oversampled with replacement to 900 of each class, as by pandas's `sample`.

Right: on new rows, the mean stated probability is at most 15 points above the top-1."""

import numpy as np
import pandas as pd

from bed import bug, no_case, right, run
from learning_bed import named, vectors_of

rng, taught = np.random.default_rng(0), 3000
labels = named(rng.integers(20, size=8000))


def top1_and_stated(train, test, options):
    train.to_parquet("train.parquet", index=False)
    test.to_parquet("test.parquet", index=False)
    run("train", "train.parquet", "--out", "model", "--threads", 2, *options)
    lines = run("predict", "model", "test.parquet", "--top", 1, "--threads", 2).splitlines()
    answers, stated = np.array([line.split("\t") for line in lines]).T
    return 100 * np.mean(answers == test.label.to_numpy()), 100 * stated.astype(float).mean()


vectors = pd.DataFrame({"vector": list(vectors_of(rng, labels, 384, 0.12).astype(np.float32))})
numbers = pd.DataFrame(vectors_of(rng, labels, 20, 0.4)).add_prefix("x")
said, worst = [], 0
for kind, table in ("vector", vectors), ("number", numbers):
    options = [f"--{kind}-column={name}" for name in table.columns]
    table["label"] = labels
    resampled = table[:taught].groupby("label").sample(900, replace=True, random_state=0)
    distinct = resampled[~resampled.index.duplicated()]
    top1, stated = top1_and_stated(distinct, table[taught:], options)
    if stated > top1 + 15:
        no_case(f"without copies, {top1:.1f}% are right at a stated {stated:.1f}%")
    said.append(f"{kind}s: {top1:.1f}% right at a stated {stated:.1f}% without copies,")
    top1, stated = top1_and_stated(resampled, table[taught:], options)
    said.append(f"and {top1:.1f}% at {stated:.1f}% with them.")
    worst = max(worst, stated - top1)
(bug if worst > 15 else right)(" ".join(said))
