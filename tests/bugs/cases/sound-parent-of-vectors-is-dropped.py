"""Twelve small batches of correlated vectors alone are warm-started from one large parent.

Right: each is as good as the parent, which it is not if that is dropped."""

import numpy as np
import pandas as pd

from bed import ask, bug, right

rng = np.random.default_rng(1)
ROWS = 28_000
classes = rng.integers(0, 100, ROWS)
vectors = rng.normal(size=(100, 32))[classes] + 1.5 * rng.normal(size=(ROWS, 32))
vectors += 1.6 * rng.normal(size=(ROWS, 24)) @ rng.normal(size=(24, 32))  # Unrelated to the label.
table = pd.DataFrame({"label": classes, "v": list(vectors.astype("f4"))})
table[-4000:].to_parquet("test.parquet")


def top1(rows, out, *options):
    rows.to_parquet("train.parquet")
    columns = ["--vector-column", "v"]
    ask("train", "train.parquet", *columns, "--out", out, "--threads", 2, *options)
    return round(100 * ask("evaluate", out, "test.parquet")["top1"], 1)


parent = top1(table[:16_000], "parent")
batches = (table[start : start + 600] for start in range(16_000, 23_200, 600))
found = [top1(rows, "warm", "--warm-start", "parent", "--new-rows", "add") for rows in batches]
(bug if min(found) < parent - 1 else right)(f"top-1 is {found}, and the parent's is {parent}")
