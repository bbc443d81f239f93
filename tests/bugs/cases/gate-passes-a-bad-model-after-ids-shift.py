"""Labels are ids from an encoder that is fitted each week. A new category shifts them all by one,
in a week whose export has lost nearly all of its rows.

Right: the gate does not pass the far worse model, as it does not if the classes get new names."""

from bed import attempt, bug, no_case, right, run
from clients_bed import listings, share_right


def train(model, rows, names, kinds):
    listings("rows.csv", rows, 1, names, kinds)
    run("train", "rows.csv", "--out", model, "--label-column", "category", "--text-column", "title")
    return share_right(model, listings("test.csv", 3000, 2, names, kinds))


def gate(names):
    top1 = train("new", 30, names, 13)
    return attempt("compare", "old", "new", "test.csv", "--fail-if-worse"), top1


def ids(first):
    return {kind: str(first + kind) for kind in range(12)}


before = train("old", 4000, ids(0), 12)
controls = [gate(names)[0].status for names in (ids(0) | {12: "12"}, ids(100) | {12: "99"})]
if 0 in controls:
    no_case(f"with the same ids, and with wholly new ones, the gate ends with {controls}")
call, after = gate(ids(1) | {12: "0"})
(bug if call.status == 0 else right)(
    f"top-1 fell from {before:.0%} to {after:.0%}, and the gate ends with {call.status} "
    f"({controls} in the controls) {call.said}"
)
