"""Labels are ids from an encoder that is fitted each week. A new category sorts 30th of 300, and
shifts the later ids by one, in a week whose export has lost most of its rows. The test set
has about seven rows of each class.

Right: the gate does not pass the far worse model, as it does not if the ids stay (the control)."""

from bed import attempt, bug, no_case, right, run
from clients_bed import listings, share_right

KINDS = 300


def train(model, rows, names):
    listings("rows.csv", rows, 1, names, len(names), 0.45)
    run("train", "rows.csv", "--out", model, "--label-column", "category", "--text-column", "title")
    return share_right(model, listings("test.csv", 2000, 2, names, len(names), 0.45))


def gate(place):
    names = {kind: str(kind + (kind >= place)) for kind in range(KINDS)} | {KINDS: str(place)}
    top1 = train("new", 900, names)
    return attempt("compare", "old", "new", "test.csv", "--fail-if-worse"), top1


before = train("old", 30000, {kind: str(kind) for kind in range(KINDS)})
if (control := gate(KINDS)[0].status) != 5:
    no_case(f"with the same ids, the gate ends with {control}")
call, after = gate(30)
(bug if call.status == 0 else right)(
    f"top-1 fell from {before:.0%} to {after:.0%}, and the gate ends with {call.status} {call.said}"
)
