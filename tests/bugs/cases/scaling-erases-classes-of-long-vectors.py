"""One row in 200 is a surge: an ordinary row's 32 measurements, five times as large. The model
scales every vector to one length, and so never answers `surge`.

Right: in each of four draws, over 30% of the surges are found, as when one row in 20 is one."""

import numpy as np

from bed import bug, no_case, right
from learning_bed import answers, named, rows, train, vectors_of

ROWS = 40_000


def recall(share, seed):
    rng = np.random.default_rng(seed)
    labels, is_surge = named(rng.integers(10, size=ROWS)), rng.random(ROWS) < share
    factors = rng.lognormal(0, 0.25, ROWS) * np.where(is_surge, 5, 1)
    vectors = (vectors_of(rng, labels, 32, 0.6) + 2) * factors[:, None]
    table = {"label": np.where(is_surge, "surge", labels), "vector": vectors}
    is_test = np.arange(ROWS) >= ROWS // 2
    return round(answers(train(rows(table, ~is_test)), rows(table, is_test & is_surge)).top1)


control, found = recall(0.05, 0), [recall(0.005, seed) for seed in range(4)]
if control < 60:
    no_case(f"only {control}% of common surges are found")
(bug if min(found) <= 30 else right)(f"{found}% of rare surges are found, and {control}% of common")
