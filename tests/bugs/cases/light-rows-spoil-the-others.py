"""In a table of three categories, 15% of the rows have a weight of 0.0001, and the others of 1.

Right: top-1 is within 3 points of that with a weight of 0 for those rows."""

import numpy as np

from bed import bug, no_case, right, run
from learning_bed import answers, named, rows, write

ROWS = 60_000
rng = np.random.default_rng(1)
codes = {f"c{it}": rng.integers(it, size=ROWS + 10_000) for it in (10, 50, 2000)}
scores = 1.2 * sum(rng.normal(size=(2000, 10))[it] for it in codes.values())
table = {name: named(it) for name, it in codes.items()}
table["label"] = named((scores + rng.gumbel(size=scores.shape)).argmax(1))
options = [word for name in codes for word in ("--category-column", name)]
is_light = rng.random(ROWS) < 0.15


def with_weight(weight):
    write("train.parquet", rows(table, slice(ROWS)) | {"weight": np.where(is_light, weight, 1.0)})
    run(
        "train",
        "train.parquet",
        "--out",
        "model",
        "--threads",
        2,
        "--weight-column",
        "weight",
        *options,
    )
    return answers("model", rows(table, slice(ROWS, None)))


control, found = with_weight(0), with_weight(0.0001)
if control.top1 < 40:
    no_case(f"with a weight of 0, {control}")
(bug if found.top1 < control.top1 - 3 else right)(f"with 0.0001, {found}. With 0, {control}")
