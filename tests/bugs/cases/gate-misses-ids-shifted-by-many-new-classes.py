"""Twenty new categories arrive in one week, and the labels are numbered afresh, so the ids move by
twenty different distances. The week's export has lost most of its rows. The test set has one or two
rows of each class.

Right (SC15): the gate does not pass the worse model, as it does not if the ids stay (the
control)."""

import random

from bed import attempt, bug, no_case, right, run
from clients_bed import listings, share_right

KINDS, ADDED = 300, 20


def train(model, rows, order):
    names = {kind: str(number) for number, kind in enumerate(order)}
    listings("rows.csv", rows, 1, names, len(names), 0.45)
    run("train", "rows.csv", "--out", model, "--label-column", "category", "--text-column", "title")
    return share_right(model, listings("test.csv", 450, 2, names, len(names), 0.45))


def gate(order):
    top1 = train("new", 500, order)
    return attempt("compare", "old", "new", "test.csv", "--fail-if-worse").status, round(top1, 2)


def renumbered(seed):
    order, draw = list(range(KINDS)), random.Random(seed)
    for kind in range(KINDS, KINDS + ADDED):
        order.insert(draw.randrange(len(order)), kind)
    return order


before = train("old", 15000, range(KINDS))
if (control := gate(range(KINDS + ADDED)))[0] != 5:
    no_case(f"with the same ids, the gate ends with {control[0]}")
weeks = [gate(renumbered(seed)) for seed in range(1, 7)]
(bug if any(status == 0 for status, _ in weeks) else right)(
    f"top-1 was {before:.2f}; the gate's status and the new top-1 are {weeks}"
)
