"""A week in which a new category shifts the ids of some classes, and the model gets worse."""

from bed import attempt, bug, no_case, right, run
from clients_bed import listings, share_right

KINDS = 300


def judge_shift(first_shifted, new_rows, test_rows):
    """The gate must not pass the worse model, as it does not if the ids stay (the control)."""

    def train(model, rows, names):
        listings("rows.csv", rows, 1, names, len(names), 0.45)
        columns = "--label-column", "category", "--text-column", "title"
        run("train", "rows.csv", "--out", model, *columns)
        return share_right(model, listings("test.csv", test_rows, 2, names, len(names), 0.45))

    def gate(place):
        names = {kind: str(kind + (kind >= place)) for kind in range(KINDS)} | {KINDS: str(place)}
        top1 = train("new", new_rows, names)
        return attempt("compare", "old", "new", "test.csv", "--fail-if-worse"), top1

    before = train("old", 30000, {kind: str(kind) for kind in range(KINDS)})
    if (control := gate(KINDS)[0].status) != 5:
        no_case(f"with the same ids, the gate ends with {control}")
    call, after = gate(first_shifted)
    (bug if call.status == 0 else right)(
        f"top-1 fell from {before:.0%} to {after:.0%}; the gate ends with {call.status} {call.said}"
    )
