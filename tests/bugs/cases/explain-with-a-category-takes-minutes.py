"""`predict --explain` of 100 rows, with a model of a text and a category.

Right: it takes about as long as with a model of the text alone (the control)."""

import random

from bed import bug, no_case, right, run
from ledger_bed import processor_seconds, titles, write_csv

draw = random.Random(1)
for name, count in ("train.csv", 5000), ("rows.csv", 100):
    rows = [
        (kind, f"b{draw.randrange(2000)}", title)
        for kind, title in titles(count, count, 100, 0.6, words=8)
    ]
    write_csv(name, ["label", "brand", "title"], rows)


def seconds(*columns, most):
    run("train", "train.csv", "--text-column", "title", *columns, "--threads", 2, "--out", "model")
    return processor_seconds("predict", "model", "rows.csv", "--explain", "--threads", 1, most=most)


if (control := seconds(most=2)) >= 2:
    no_case("control: the model of a text alone was slow too")
case = seconds("--category-column", "brand", most=20)
verdict = bug if case > max(3, 20 * control) else right
verdict(
    f"100 rows took {case:.1f} processor seconds with the category (20 is where it is stopped), "
    f"and {control:.2f} without"
)
