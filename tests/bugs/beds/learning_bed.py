"""What the reproductions of bad models share: WordNet's rows, drawn vectors, and a model's answers.

A table is a dictionary of arrays. A column's name says how it is read: see OPTIONS. A vector of NaN
is missing."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from bed import ask, no_case, run

OPTIONS = {
    "text": "--text-column",
    "vector": "--vector-column",
    "size": "--category-column",
    "price": "--number-column",
    "weight": "--weight-column",
    "values": "--values-column",
}


def wordnet(text):
    """WordNet's 95,000 nouns and verbs in a fixed shuffle, labelled by 41 topics. `text` is "words"
    or "definition"."""
    rows = []
    for kind in "noun", "verb":
        path = Path(f"/usr/share/wordnet/data.{kind}")
        if not path.exists():
            no_case("Debian's package wordnet-base is not installed")
        for line in path.read_text().splitlines():
            if not line.startswith(" "):
                head, definition = line.split("|", 1)
                fields = head.split()
                words = ", ".join(fields[4 : 4 + 2 * int(fields[3], 16) : 2]).replace("_", " ")
                rows.append(
                    (f"topic-{fields[1]}", words if text == "words" else definition.strip())
                )
    rows = np.array(rows, dtype=object)[np.random.default_rng(0).permutation(len(rows))]
    return {"label": rows[:, 0], "text": rows[:, 1]}


def vectors_of(rng, labels, length, signal):
    """For each label, its class's mean plus noise of spread 1. The means have the spread
    `signal`."""
    names, classes = np.unique(labels, return_inverse=True)
    return signal * rng.normal(size=(len(names), length))[classes] + rng.normal(
        size=(len(labels), length)
    )


def named(classes):
    return np.array([f"class-{it}" for it in classes], dtype=object)


def rows(table, which):
    return {name: column[which] for name, column in table.items()}


def write(path, table):
    def column(values):
        if values.ndim == 1:
            return pa.array(values.tolist())
        present = ~np.isnan(values[:, 0])
        ends = np.r_[0, np.cumsum(present * values.shape[1])].astype("int32")
        return pa.ListArray.from_arrays(ends, values[present].astype("float32").ravel())

    pq.write_table(pa.table({name: column(values) for name, values in table.items()}), path)
    return path


def train(table, *options, out="model"):
    columns = [word for name in table if name != "label" for word in (OPTIONS[name], name)]
    ask("train", write("train.parquet", table), "--out", out, "--threads", 2, *columns, *options)
    return out


@dataclass
class Answers:
    """For each row, whether the answer is right, and its stated probability. The properties are
    percentages."""

    is_right: np.ndarray
    stated: np.ndarray

    @property
    def top1(self):
        return 100 * self.is_right.mean()

    @property
    def too_sure_by(self):
        return 100 * self.stated.mean() - self.top1

    def __str__(self):
        sure = self.stated > 0.9
        said = (
            f"{self.top1:.1f}% are right at a mean probability of {100 * self.stated.mean():.1f}%"
        )
        return said + (
            f" (of the {sure.sum()} given over 90%, {100 * self.is_right[sure].mean():.1f}%)"
            if sure.sum() >= 100
            else ""
        )


def answers(model, table):
    table = {name: column for name, column in table.items() if name != "weight"}
    lines = [
        line.split("\t")
        for line in run(
            "predict", model, write("test.parquet", table), "--top", 1, "--threads", 2
        ).splitlines()
    ]
    return Answers(
        np.array([it[0] for it in lines], dtype=object) == table["label"],
        np.array([float(it[1]) for it in lines]),
    )
