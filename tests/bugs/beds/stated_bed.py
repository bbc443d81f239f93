"""Trains on a data frame, and compares the stated probability with the share of right answers.

A column's name, without any final digits, says how it is read."""

from dataclasses import dataclass

import numpy as np
import pandas as pd

from bed import attempt, no_case, run

OPTIONS = {
    "text": "--text-column",
    "kind": "--category-column",
    "number": "--number-column",
    "count": "--weight-column",
}


def table(labels, **columns):
    """A two-dimensional array gives several columns."""
    flat = {"label": [f"class-{it}" for it in labels]}
    for name, values in columns.items():
        values = np.asarray(values)
        flat |= (
            {name: values}
            if values.ndim == 1
            else {f"{name}{at}": it for at, it in enumerate(values.T)}
        )
    return pd.DataFrame(flat)


def words(draw, labels, classes, length, signal):
    """Texts in which each word is one of its class's with the probability `signal`."""
    size = len(labels), length
    own, other = (
        100 * labels[:, None] + draw.integers(100, size=size),
        draw.integers(100 * classes + 2000, size=size),
    )
    return [
        " ".join(f"w{it}" for it in row) for row in np.where(draw.random(size) < signal, own, other)
    ]


@dataclass
class Result:
    """Percentages on new rows. A job that was refused, so that the user must say more, has none."""

    top1: float = np.nan
    stated: float = np.nan

    def is_off(self, points=10):
        return abs(self.stated - self.top1) > points

    def __str__(self):
        return (
            "refused"
            if np.isnan(self.top1)
            else f"{self.top1:.0f}% right at a stated {self.stated:.0f}%"
        )


def result(known, new, *options, may_refuse=False, chooses_terms=False):
    known.to_parquet("train.parquet", index=False)
    new.to_parquet("new.parquet", index=False)
    kinds = {name: OPTIONS.get(name.rstrip("0123456789")) for name in known}
    columns = [word for name, option in kinds.items() if option for word in (option, name)]
    columns += ["--ngrams", 1] if "text" in known and not chooses_terms else []
    call = attempt("train", "train.parquet", *columns, *options, "--threads", 2, "--out", "model")
    if call.status == 2 and may_refuse and "--copies" in call.err:
        return Result()
    if call.status != 0:
        no_case(f"train ended with {call.status}: {call.said}")
    run("predict", "model", "new.parquet", "--threads", 2, "--out", "answers.parquet")
    answers = pd.read_parquet("answers.parquet")
    return Result(
        100 * (answers.label.to_numpy() == new.label.to_numpy()).mean(),
        100 * answers.probability.mean(),
    )


def listed(results):
    return "; ".join(map(str, results))


def spellings(draw, count):
    """Words of random letters, so that runs of characters say nothing that the words do not."""
    return np.array(
        ["".join(it) for it in draw.choice(list("abcdefghijklmnopqrstuvwxyz"), size=(count, 5))]
    )
