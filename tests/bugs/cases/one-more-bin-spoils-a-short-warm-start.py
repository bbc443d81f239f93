"""A table of number columns in 40 classes gains 2% more rows, and so goes from 11 bins to 12.
All the centres move, but the warm start is short, and ends well behind its own parent.

Right: it is about as good as its parent and a cold start, as it is a week earlier (the control)."""

import numpy as np
import pandas as pd

from bed import ask, bug, no_case, right

rng = np.random.default_rng(0)
numbers, depots = rng.random((26_000, 2)), rng.random((40, 2))
classes = np.linalg.norm(numbers[:, None] - depots, axis=2).argmin(1)  # The nearest depot.
table = pd.DataFrame(numbers, columns=list("xy")).assign(label=classes)
table[6000:].to_csv("test.csv", index=False)


def top1(rows, *options):
    table[:rows].to_csv("train.csv", index=False)
    columns = [word for name in "xy" for word in ("--number-column", name)]
    ask("train", "train.csv", "--out", f"model-{rows}", "--threads", 2, *columns, *options)
    return 100 * ask("evaluate", f"model-{rows}", "test.csv")["top1"]


def week(before, after):
    parent, cold, warm = top1(before), top1(after), top1(after, "--warm-start", f"model-{before}")
    said = f"at {after} rows, top-1 is {warm:.1f} warm, {cold:.1f} cold and {parent:.1f} before"
    return warm < min(parent, cold) - 1.5, said


is_worse, control = week(5580, 5700)
if is_worse:
    no_case(f"control: {control}")
is_worse, said = week(5700, 5820)
(bug if is_worse else right)(f"{said} (control: {control})")
