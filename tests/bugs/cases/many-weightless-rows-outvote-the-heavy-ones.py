"""Four texts in five have an outdated label and a weight of a millionth.

Right: top-1 is within 3 points of that with a weight of 0 for those rows."""

import numpy as np
import pandas as pd

from bed import ask, bug, no_case, right

rng = np.random.default_rng(0)
classes = rng.integers(0, 30, 26_000)
shape = (len(classes), 6)
own = classes[:, None] * 7 + rng.integers(0, 10, shape)
words = np.where(rng.random(shape) < 0.6, own, rng.integers(0, 1500, shape))
table = pd.DataFrame(
    {"text": [" ".join(f"w{it}" for it in row) for row in words], "label": classes}
)
table[20_000:].to_csv("test.csv", index=False)
table, draws = table[:20_000], rng.random(20_000)


def top1(share, weight):
    """This share of the rows have an outdated label and this weight. The others weigh 1."""
    is_old = draws < share
    rows = table.assign(label=(table.label + is_old) % 30, weight=np.where(is_old, weight, 1.0))
    rows.to_csv("train.csv", index=False)
    ask("train", "train.csv", "--weight-column", "weight", "--out", "model", "--threads", 2)
    return 100 * ask("evaluate", "model", "test.csv")["top1"]


without, half = top1(0.8, 0), top1(0.5, 1e-6)
control = f"{without:.1f} if they weigh 0, and {half:.1f} if they are only half"
if min(without, half) < 90:
    no_case(f"control: {control}")
light = top1(0.8, 1e-6)
said = f"with 80% outdated rows of weight 1e-6, top-1 is {light:.1f} (control: {control})"
(bug if light < without - 3 else right)(said)
