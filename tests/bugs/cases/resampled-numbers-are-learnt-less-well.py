"""3,000 rows of 20 number columns are oversampled with replacement to 18,000.

Right: the top-1 on new rows is within 5 points of that of the same rows without their copies."""

import numpy as np

from bed import bug, right, run
from learning_bed import answers, named, rows, vectors_of, write

rng = np.random.default_rng(0)
labels = named(rng.integers(20, size=8000))
numbers = {f"x{it}": column for it, column in enumerate(vectors_of(rng, labels, 20, 0.4).T)}
table, drawn = numbers | {"label": labels}, rng.integers(3000, size=18_000)


def top1(which):
    options = [f"--number-column={name}" for name in numbers]
    run("train", write("train.parquet", rows(table, which)), "--out=model", "--threads=2", *options)
    return answers("model", rows(table, slice(3000, None))).top1


once, found = top1(np.unique(drawn)), top1(drawn)
(bug if found < once - 5 else right)(f"top-1 is {found:.1f}%, and {once:.1f}% without copies")
