"""Ten grades follow from the difference of two numbers, which every training row has.

Right: for new rows that lack one of them, the mean probability is at most 15 points over the
top-1."""

import numpy as np
import pandas as pd

from bed import ask, bug, no_case, right, run

draw = np.random.default_rng(0)
table = pd.DataFrame(draw.normal(size=(5000, 2)), columns=["a", "b"])
table["label"] = pd.qcut(table.a - table.b, 10, labels=False)
table[:3000].to_csv("train.csv", index=False)
new = table[3000:].assign(b=np.nan)
new.to_csv("test.csv", index=False)

columns = "--number-column", "a", "--number-column", "b"
report = ask("train", "train.csv", *columns, "--out", "model", "--threads", 1)
if report["findings"]["solver_passes"] is None:
    no_case("the table was not solved")
run("predict", "model", "test.csv", "--out", "answers.csv", "--threads", 1)
answers = pd.read_csv("answers.csv")
top1, stated = np.mean(answers.label.values == new.label.values), answers.probability.mean()
(bug if stated > top1 + 0.15 else right)(f"{top1:.1%} are right at {stated:.1%}")
