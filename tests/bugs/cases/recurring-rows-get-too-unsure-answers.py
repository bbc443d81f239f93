"""Orders are drawn independently from 1,000 products, each with four categories and one label.
Further orders of the same draw are all answered rightly, but at a probability of under 30%.

Right: the mean probability is within 15 points of the top-1, as it is if some labels are wrong."""

import numpy as np

from bed import bug, no_case, right, run
from learning_bed import answers, named, rows, write


def with_noise(share):
    rng = np.random.default_rng(1)
    products = {f"c{it}": named(rng.integers(100, size=1000)) for it in range(4)}
    options = [word for name in products for word in ("--category-column", name)]
    products["label"] = named(rng.integers(20, size=1000))
    orders, test = (rows(products, rng.integers(1000, size=10_000)) for _ in range(2))
    for table in orders, test:
        is_wrong = rng.random(10_000) < share
        table["label"][is_wrong] = named(rng.integers(20, size=is_wrong.sum()))
    run("train", write("train.parquet", orders), "--out", "model", "--threads", 2, *options)
    return answers("model", test)


control, found = with_noise(0.05), with_noise(0)
if abs(control.too_sure_by) > 15:
    no_case(f"with 5% of wrong labels, {control}")
(bug if abs(found.too_sure_by) > 15 else right)(f"{found}. With 5% of wrong labels, {control}")
