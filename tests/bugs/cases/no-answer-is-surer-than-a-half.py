"""Rows have two vectors, and the model is trained with no options but its seed.

Right: with every seed, the mean stated probability is within ten points of the top-1."""

import numpy as np
import pandas as pd

from bed import bug, no_case, right, run
from learning_bed import named, vectors_of

rng, taught = np.random.default_rng(0), 6000
labels = named(rng.integers(6, size=8000))
table = pd.DataFrame({"label": labels})
for name, length in ("title", 32), ("image", 16):
    table[name] = list(vectors_of(rng, labels, length, 0.35).astype(np.float32))
table[:taught].to_parquet("train.parquet", index=False)
table[taught:].to_parquet("test.parquet", index=False)


def faults(*columns):
    options = [f"--vector-column={name}" for name in columns]
    for seed in range(12):
        run("train", "train.parquet", "--out", "model", "--threads", 2, "--seed", seed, *options)
        lines = run("predict", "model", "test.parquet", "--top", 1, "--threads", 2).splitlines()
        answers, stated = np.array([line.split("\t") for line in lines]).T
        top1, stated = np.mean(answers == labels[taught:]), stated.astype(float)
        if abs(stated.mean() - top1) > 0.1:
            yield f"{top1:.1%} right at a stated {stated.mean():.1%}, and at most {stated.max()}"


if control := list(faults("title")):
    no_case(f"with one vector: {control[0]}")
if found := list(faults("title", "image")):
    bug(f"{len(found)} of 12 seeds are wrong, such as {found[0]}")
right("all 12 seeds give true probabilities")
