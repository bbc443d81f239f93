"""A tier follows from a price and its currency. The currency alone says nothing of the tier.

Right: top-1 is within 10 points of scikit-learn's, on the same kind of bins and categories."""

import numpy as np
import pandas as pd
from sklearn.compose import make_column_transformer
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder, QuantileTransformer, SplineTransformer

from bed import bug, no_case, right, run
from learning_bed import Answers, named


def answers(table, rows, *options):
    """Trains on the first `rows` rows, and answers the others."""
    table[:rows].to_csv("train.csv", index=False)
    table[rows:].to_csv("test.csv", index=False)
    for name in table.columns.drop("label"):
        options += ("--number-column" if table[name].dtype == float else "--category-column", name)
    run("train", "train.csv", "--out", "model", "--threads", 2, *options)
    lines = run("predict", "model", "test.csv", "--top", 1, "--threads", 2).splitlines()
    labels, stated = np.array([line.split("\t") for line in lines]).T
    return Answers(labels == table.label[rows:].to_numpy(), stated.astype(float))


rng, rows, taught = np.random.default_rng(0), 30_000, 21_000


def both(share):
    """In this `share` of the rows, the currency's number follows the tier."""
    tier, currency = rng.integers(4, size=rows), rng.integers(8, size=rows)
    currency = np.where(rng.random(rows) < share, tier + currency // 4 * 4, currency)
    rate = np.array([1, 0.9, 0.8, 1.4, 7, 4, 10.5, 5])[currency]
    price = (10 * 2.0**tier * rng.lognormal(0, 0.15, rows) * rate).round(2)
    table = pd.DataFrame({"label": named(tier), "currency": named(currency), "price": price})
    bins = make_pipeline(QuantileTransformer(random_state=0), SplineTransformer(12, 1))
    columns = make_column_transformer((bins, ["price"]), (OneHotEncoder(), ["currency"]))
    plain = make_pipeline(columns, LogisticRegression(max_iter=500))
    plain.fit(table[:taught], table.label[:taught])
    return answers(table, taught).top1, 100 * plain.score(table[taught:], table.label[taught:])


control, (own, theirs) = both(0.5), both(0)
said = f"{control[0]:.1f}% against {control[1]:.1f}% if the currency says something alone"
if control[0] < control[1] - 10:
    no_case(said)
(bug if own < theirs - 10 else right)(f"top-1 is {own:.1f}% against {theirs:.1f}%, and {said}")
