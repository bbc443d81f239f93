"""Eight small batches of texts and correlated vectors are warm-started from one large parent.

Right: none is 10 points under the others, as it is if its parent is dropped."""

import numpy as np
import pandas as pd

from bed import ask, bug, no_case, right

rng = np.random.default_rng(1)
ROWS, shape = 28_000, (28_000, 6)
classes = rng.integers(0, 100, ROWS)
is_own = rng.random(shape) < 0.35
own = classes[:, None] * 7 + rng.integers(0, 10, shape)
words = np.where(is_own, own, rng.integers(0, 1500, shape))
vectors = rng.normal(size=(100, 32))[classes] + 1.5 * rng.normal(size=(ROWS, 32))
vectors += 1.6 * rng.normal(size=(ROWS, 24)) @ rng.normal(size=(24, 32))  # Unrelated to the label.
texts = [" ".join(f"w{it}" for it in row) for row in words]
table = pd.DataFrame({"label": classes, "t": texts, "v": list(vectors.astype("f4"))})
table[-4000:].to_parquet("test.parquet")


def top1(rows, out, *options):
    rows.to_parquet("train.parquet")
    columns = ["--text-column", "t", "--vector-column", "v"]
    ask("train", "train.parquet", *columns, "--out", out, "--threads", 2, *options)
    return round(100 * ask("evaluate", out, "test.parquet")["top1"], 1)


top1(table[:16_000], "parent")
batches = (table[start : start + 600] for start in range(16_000, 20_800, 600))
warm = [top1(rows, "child", "--warm-start", "parent", "--new-rows", "add") for rows in batches]
said = f"eight like batches from one encoder, warm-started from one parent, have top-1 {warm}"
if max(warm) < 65:
    no_case(said)
(bug if min(warm) < np.median(warm) - 10 else right)(said)
