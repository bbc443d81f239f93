"""Curves whose level and slope vary a hundred times as much as their detail form a matrix.

Right: the compact file is about as good as the folder, as it is for a vector column."""

import numpy as np

from bed import bug, no_case, right, run
from learning_bed import answers, named, rows, train, vectors_of

rng = np.random.default_rng(0)
labels = named(rng.integers(20, size=24_000))
trends = 100 * rng.normal(size=(len(labels), 2)) @ [np.ones(32), np.linspace(-1, 1, 32)]
curves = trends + vectors_of(rng, labels, 32, 0.6)


def trial(column):
    table = {"label": labels, column: curves}
    run("compact", train(rows(table, slice(18_000))), "--out", "model.rmx", "--prune", 0)
    folder, file = (
        answers(it, rows(table, slice(18_000, None))).top1 for it in ("model", "model.rmx")
    )
    return file < folder - 1, f"top-1 is {folder:.1f}, and {file:.1f} once compacted"


is_spoilt, control = trial("vector")
if is_spoilt:
    no_case(f"control: {control}")
is_spoilt, said = trial("values")
(bug if is_spoilt else right)(f"{said} (control: {control})")
