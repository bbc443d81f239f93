"""Rows that were grouped and counted give the probabilities that the rows themselves give, with
`--weight-power 1 --copies recurring`."""

import numpy as np

from bed import bug, no_case, right
from stated_bed import listed, result, table

found = []
for seed in range(3):
    draw, popularity = np.random.default_rng(seed), 1 / np.arange(1, 301)
    brands, shops = (
        draw.choice(300, 210_000, p=popularity / popularity.sum()),
        draw.integers(5, size=210_000),
    )
    scores = 2.5 * draw.normal(size=(300, 30))[brands] + draw.normal(size=(5, 30))[shops]
    rows = table(
        (scores + draw.gumbel(size=scores.shape)).argmax(axis=1), kind=np.c_[brands, shops]
    )
    known, new = rows[:200_000], rows[200_000:]
    if (control := result(known, new, "--copies", "recurring")).is_off(5):
        no_case(f"the rows themselves give {control}")
    counted = known.value_counts().reset_index()
    found.append(result(counted, new, "--weight-power", 1, "--copies", "recurring"))
(bug if any(it.is_off(7) for it in found) else right)(
    f"{listed(found)}; the rows themselves give {control}"
)
