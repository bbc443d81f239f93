"""Five grades follow from a weighted sum of twenty number columns, as a score's bands do. Each
column becomes 32 bins that share nothing, so 8,000 rows give a far worse model than the same
numbers do as one vector, or in a plain logistic regression. Nothing warns of that.

Right: the number columns come within ten points of the vector."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from bed import ask, bug, no_case, right, run

draw = np.random.default_rng(1)
numbers = draw.normal(size=(12000, 20))
score = numbers @ draw.normal(size=20)
columns = {f"x{at}": column for at, column in enumerate(numbers.T)}
table = pa.table(
    {
        "label": np.searchsorted(np.quantile(score, [0.2, 0.4, 0.6, 0.8]), score),
        "all": list(numbers),
        **columns,
    }
)
pq.write_table(table[:8000], "train.parquet"), pq.write_table(table[8000:], "test.parquet")


def top1(*options):
    run("train", "train.parquet", *options, "--out", "model", "--threads", 1)
    return ask("evaluate", "model", "test.parquet", "--threads", 1)["top1"]


if (vector := top1("--vector-column", "all")) < 0.9:
    no_case(f"control: as a vector, top-1 is only {vector:.1%}")
found = top1(*(word for name in columns for word in ("--number-column", name)))
(bug if found < vector - 0.1 else right)(
    f"top-1 is {found:.1%} as number columns, and {vector:.1%} as a vector"
)
