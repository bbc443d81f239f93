"""Labels are numbered afresh in a week whose export has lost most of its rows. In one week only
nine small classes move. In another, as many classes are removed as added, so that some ids go up
and others down. In a third, a tenth of the ids are shuffled.

Right (SC15): the gate does not pass the worse model, as it does not if the ids stay (the
controls). It passes a sound model whose ids stay."""

import random

from bed import attempt, bug, no_case, right, run
from clients_bed import listings


def train(model, rows, order, test_rows):
    names = {kind: str(number) for number, kind in enumerate(order)}
    listings("rows.csv", rows, rows, names, len(order), 0.45)
    columns = "--label-column", "category", "--text-column", "title"
    run("train", "rows.csv", "--out", model, *columns, "--threads", 2)
    listings("test.csv", test_rows, 2, names, len(order), 0.45)


def gate(rows, order, test_rows):
    train("new", rows, order, test_rows)
    return attempt("compare", "old", "new", "test.csv", "--fail-if-worse").status


def rotated(kinds, *spans):
    """Takes a class from one end of each span to the other, which shifts the ids between them."""
    order = list(range(kinds))
    for start, end in spans:
        order.insert(end, order.pop(start))
    return order


def shuffled(kinds, count):
    order, draw = list(range(kinds)), random.Random(1)
    places = draw.sample(order, count)
    for place, kind in zip(places, draw.sample(places, count), strict=True):
        order[place] = kind
    return order


WEEKS = {
    "nine classes": (rotated(100, (40, 48)), 400, 1000),
    "up and down": (rotated(300, (0, 40), (140, 100)), 900, 450),
    "shuffled": (shuffled(300, 30), 900, 1200),
}
passed = []
for name, (order, rows, test_rows) in WEEKS.items():
    train("old", 50 * len(order), sorted(order), test_rows)
    controls = [gate(it, sorted(order), test_rows) for it in (rows, 51 * len(order))]
    if controls != [5, 0]:
        no_case(f"{name}: with the same ids, a worse model and a sound one end with {controls}")
    passed += [name] * (gate(rows, order, test_rows) == 0)
if passed:
    bug(f"the worse model passed in: {passed}")
right("no worse model passed")
