"""A small made-up shop, for the checks of scoring options."""

import numpy as np
import pandas as pd


def listings(rows, seed, classes=12):
    """Titles of four words, of which some belong to the row's class. Four classes make a
    department."""
    rng = np.random.default_rng(seed)
    kinds = rng.integers(classes, size=rows)

    def word(kind):
        return (
            f"w{kind * 5 + rng.integers(5)}"
            if rng.random() < 0.5
            else f"w{rng.integers(classes * 7)}"
        )

    return pd.DataFrame(
        {
            "label": [f"dept{kind // 4} > kind{kind}" for kind in kinds],
            "text": [" ".join(word(kind) for _ in range(4)) for kind in kinds],
            "seller": rng.integers(100, 130, size=rows),
        }
    )


def bands(stated, is_right, fewest=300):
    """(rows, mean stated probability, share right) for each band of ten points from 45% up that has
    enough rows."""
    band = np.digitize(stated, [0.45, 0.55, 0.65, 0.75, 0.85, 0.95])
    chosen = [band == it for it in range(1, 7)]
    return [
        (int(it.sum()), stated[it].mean(), is_right[it].mean())
        for it in chosen
        if it.sum() >= fewest
    ]


def worst_band(stated, is_right):
    return max(bands(np.asarray(stated), np.asarray(is_right)), key=lambda it: abs(it[1] - it[2]))
