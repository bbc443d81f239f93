"""Twenty grades follow from a weighted sum of number columns, as a score's narrow bands do.

Right: top-1 comes within ten points of a plain logistic regression's."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from sklearn.linear_model import LogisticRegression

from bed import ask, bug, right, run

draw = np.random.default_rng(1)
numbers = draw.normal(size=(12000, 20))
score = numbers @ draw.normal(size=20)
grades = np.searchsorted(np.quantile(score, np.arange(1, 20) / 20), score)
columns = {f"x{at}": column for at, column in enumerate(numbers.T)}
table = pa.table({"label": grades, **columns})
pq.write_table(table[:8000], "train.parquet"), pq.write_table(table[8000:], "test.parquet")

options = (word for name in columns for word in ("--number-column", name))
run("train", "train.parquet", *options, "--out", "model", "--threads", 1)
found = ask("evaluate", "model", "test.parquet", "--threads", 1)["top1"]
peer = LogisticRegression(max_iter=1000).fit(numbers[:8000], grades[:8000])
wanted = peer.score(numbers[8000:], grades[8000:])
(bug if found < wanted - 0.1 else right)(f"top-1 is {found:.1%}, and scikit-learn's {wanted:.1%}")
