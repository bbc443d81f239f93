"""Sixteen sensors in a matrix share a level. One training row in 60 has a -999 in one cell.

Right: on clean rows the model is nearly as good, and as calibrated, as with one in 900."""

import numpy as np

from bed import bug, no_case, right
from learning_bed import answers, named, rows, train, vectors_of

rng = np.random.default_rng(0)
labels = named(rng.integers(20, size=24_000))
readings = 50 + 8 * rng.normal(size=(len(labels), 1)) + 0.3 * vectors_of(rng, labels, 16, 1)


def trial(sentinels):
    table = {"label": labels, "values": readings.copy()}
    table["values"][rng.integers(18_000, size=sentinels), rng.integers(16, size=sentinels)] = -999
    return answers(train(rows(table, slice(18_000))), rows(table, slice(18_000, None)))


control, case = trial(20), trial(300)
if abs(control.too_sure_by) > 5:
    no_case(f"control: {control}")
is_spoilt = case.top1 < control.top1 - 5 or abs(case.too_sure_by) > 10
(bug if is_spoilt else right)(f"{case} (control: {control})")
