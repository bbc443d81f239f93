"""Three quarters of the orders have an outdated label and a weight of 0.001.

Right: the mean probability is at most 4 points under the top-1, as it is with 0.0001."""

import numpy as np
import pandas as pd

from bed import ask, bug, no_case, right, run

rng = np.random.default_rng(0)
products = rng.integers(0, 1200, 30_000)
table = pd.DataFrame({"product": products, "label": products % 30})
test, table, age = table[20_000:], table[:20_000], rng.random(20_000)
test.to_csv("test.csv", index=False)
is_old = age > 0.25


def top1_and_probability(weights):
    rows = table.assign(label=(table.label + is_old) % 30, weight=weights)
    rows.to_csv("train.csv", index=False)
    columns = ["--category-column", "product", "--weight-column", "weight"]
    ask("train", "train.csv", *columns, "--out", "model", "--threads", 2)
    run("predict", "model", "test.csv", "--out", "answers.csv")
    answers = pd.read_csv("answers.csv")
    return 100 * (
        answers.label.values == test.label.values
    ).mean(), 100 * answers.probability.mean()


control = top1_and_probability(np.where(is_old, 0.0001, 1))
if control[0] - control[1] > 4:
    no_case(f"control: {control}")
light = top1_and_probability(np.where(is_old, 0.001, 1))
said = "rows of weight 0.001 give {:.1f}% right at {:.1f}% (at 0.0001: {:.1f}% at {:.1f}%)"
(bug if light[0] - light[1] > 4 else right)(said.format(*light, *control))
