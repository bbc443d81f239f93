"""This week a new department arrives, whose rows look like no others: nothing is split. The same
export has damaged the old categories' rows, so the new model is clearly worse on all of them.

Right: `compare --fail-if-worse` ends with 5, as it does without the new department's test rows."""

import csv
from pathlib import Path

from bed import attempt, bug, no_case, right, run
from clients_bed import listings, share_right

COLUMNS = "--label-column", "category", "--text-column", "title"
OLD = {f"K{kind}" for kind in range(12)}


def rewrite(source, target, change):
    header, *rows = csv.reader(Path(source).read_text().splitlines())
    with open(target, "w", newline="") as file:
        csv.writer(file).writerows([header, *filter(None, map(change, rows))])
    return target


def damaged(row):
    """The old categories' titles lose a third of their vocabulary."""
    words = [it for it in row[1].split() if row[4] not in OLD or int(it.split("x")[1]) >= 10]
    return [row[0], " ".join(words), *row[2:]]


def gate(new, test):
    return attempt("compare", "old", new, test, "--fail-if-worse", "--json")


run("train", listings("week-1.csv", 8000, 1), *COLUMNS, "--out", "old")
run("train", listings("week-2.csv", 10000, 2, kinds=16), *COLUMNS, "--out", "sound")
run("train", rewrite("week-2.csv", "bad.csv", damaged), *COLUMNS, "--out", "bad")
listings("test.csv", 6000, 3, kinds=16)
rewrite("test.csv", "known.csv", lambda row: row[4] in OLD and row)
if (controls := (gate("sound", "test.csv").status, gate("bad", "known.csv").status)) != (0, 5):
    no_case(f"controls: a sound model, and the bad one on the old categories, gave {controls}")
before, after = (share_right(it, "known.csv") for it in ("old", "bad"))
if (call := gate("bad", "test.csv")).status == 0:
    bug(
        f"the gate passed a model whose top-1 on the 12 old categories fell from {before:.1%} to "
        f"{after:.1%}; log-loss: {call.json['test']['log_loss']}"
    )
right(f"the gate ended with {call.status} for a fall from {before:.1%} to {after:.1%}")
