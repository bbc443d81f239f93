"""A quarter of the labels are wrong at random, in the training rows and the new ones alike.

Right (docs/training.md, "Probabilities"): in each tenth of the rows by probability, about that
share is right, as with sound labels (the control)."""

import random

import numpy as np

from bed import bug, no_case, right, run
from ledger_bed import answers, uneven_titles, write_csv

KINDS = 30


def calibration(noise):
    """The mean error of the ten groups, top-1 and the mean stated probability, in points."""
    draw = random.Random(1)
    rows, test = (
        [
            (draw.randrange(KINDS) if draw.random() < noise else kind, text)
            for kind, text in uneven_titles(seed, count, KINDS, 0.3, 20)
        ]
        for seed, count in ((1, 60_000), (2, 10_000))
    )
    run(
        "train",
        write_csv("train.csv", ["label", "text"], rows),
        "--ngrams",
        1,
        "--threads",
        2,
        "--out",
        "model",
    )
    given = answers("model", write_csv("test.csv", ["label", "text"], test))
    stated = np.array([100 * float(it["probability"]) for it in given])
    is_right = np.array(
        [100 * (it["label"] == str(row[0])) for it, row in zip(given, test, strict=False)]
    )
    errors = [
        abs(stated[it].mean() - is_right[it].mean())
        for it in np.array_split(np.argsort(stated), 10)
    ]
    return np.mean(errors), is_right.mean(), stated.mean()


if (control := calibration(0)[0]) > 4:
    no_case(f"control: the error is {control:.1f} points with sound labels")
error, top1, stated = calibration(0.25)
(bug if error > 7 else right)(
    f"{top1:.0f}% are right at a stated {stated:.0f}%, and the error is {error:.1f} "
    f"points, against {control:.1f}"
)
