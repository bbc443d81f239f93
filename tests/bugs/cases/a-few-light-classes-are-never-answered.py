"""Half of the rows were checked by hand and weigh 200, and the others weigh 1. Four of fifty
classes are new, and have only unchecked rows, 400 each. A vector tells the classes apart.

Right: the new classes' recall is within 25 points of scikit-learn's with the same weights."""

import numpy as np
import pandas as pd
from sklearn.linear_model import LogisticRegression

from bed import bug, no_case, right, run
from learning_bed import named, vectors_of

rng, rows, taught = np.random.default_rng(0), 26_000, 20_000
classes = rng.integers(50, size=rows)
labels, is_checked = named(classes), (rng.random(rows) < 0.5) & (classes >= 4)
vectors = vectors_of(rng, labels, 64, 0.7).astype(np.float32)
table = pd.DataFrame({"label": labels, "vector": list(vectors)})
is_tested = (classes < 4) & (np.arange(rows) >= taught)
table[is_tested].to_parquet("test.parquet", index=False)


def recall(heavy):
    table.assign(weight=np.where(is_checked, heavy, 1.0))[:taught].to_parquet("train.parquet")
    options = "--vector-column", "vector", "--weight-column", "weight"
    run("train", "train.parquet", "--out", "model", "--threads", 2, *options)
    lines = run("predict", "model", "test.parquet", "--top", 1, "--threads", 2).splitlines()
    return 100 * np.mean([line.split("\t")[0] for line in lines] == labels[is_tested])


plain = LogisticRegression(C=0.01, max_iter=300)
plain.fit(vectors[:taught], labels[:taught], np.where(is_checked, 200, 1)[:taught])
theirs = 100 * plain.score(vectors[is_tested], labels[is_tested])
control, own = recall(100), recall(200)
said = f"{control:.1f}% if the checked rows weigh 100"
if control < theirs - 25:
    no_case(said)
(bug if own < theirs - 25 else right)(f"recall is {own:.1f}% against {theirs:.1f}%, and {said}")
