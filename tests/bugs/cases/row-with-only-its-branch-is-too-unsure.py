"""A model of a text and of a category that names the label's branch is asked about rows without
their text.

Right (docs/training.md: "Any part of a row may be missing"): the stated probability is near the
share that is right, as it is for whole rows (the control)."""

from statistics import mean

from bed import bug, no_case, right, run
from ledger_bed import answers, uneven_titles, write_csv

KINDS, BRANCHES = 600, 15
COLUMNS = ["label", "branch", "text"]
rows, test = (
    [
        (kind, f"b{kind % BRANCHES}", text)
        for kind, text in uneven_titles(seed, count, KINDS, 0.6, 8)
    ]
    for seed, count in ((1, 48_000), (2, 6000))
)
options = "--text-column", "text", "--category-column", "branch", "--ngrams", 1
run("train", write_csv("train.csv", COLUMNS, rows), *options, "--threads", 2, "--out", "model")


def right_and_stated(rows):
    given = answers("model", write_csv("test.csv", COLUMNS, rows))
    return 100 * mean(
        it["label"] == str(row[0]) for it, row in zip(given, rows, strict=False)
    ), 100 * mean(float(it["probability"]) for it in given)


top1, stated = right_and_stated(test)
if abs(top1 - stated) > 4:
    no_case(f"control: whole rows are right in {top1:.0f}% at a stated {stated:.0f}%")
top1, stated = right_and_stated([(kind, branch, "") for kind, branch, _ in test])
(bug if abs(top1 - stated) > 7 else right)(
    f"rows without their text are right in {top1:.0f}%, at a stated {stated:.0f}%"
)
