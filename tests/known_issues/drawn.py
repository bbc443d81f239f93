"""Draws tables of known structure, trains on them, and measures the answers for new rows.

A table maps the names of its columns to arrays. A name, without any final digits, says how the
column is read, and a vector of NaN is missing.
"""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from .clusters import attempt, run

Table = dict[str, np.ndarray]
OPTIONS = {
    "text": "--text-column",
    "vector": "--vector-column",
    "size": "--category-column",
    "town": "--category-column",
    "postcode": "--category-column",
    "price": "--number-column",
    "values": "--values-column",
    "weight": "--weight-column",
    "seller": "--group-column",
}


def texts(rows: int, classes: int, signal: float, seed: int = 0) -> Table:
    """Each text has eight words, and each of those is one of its class's with this probability."""
    draw = np.random.default_rng(seed)
    labels = draw.integers(classes, size=rows)
    own = 100 * labels[:, None] + draw.integers(100, size=(rows, 8))
    other = draw.integers(100 * classes + 2000, size=(rows, 8))
    words = np.where(draw.random((rows, 8)) < signal, own, other)
    return {"label": labels, "text": np.array([" ".join(f"w{it}" for it in row) for row in words])}


def vectors(labels: np.ndarray, length: int, signal: float, seed: int = 0) -> np.ndarray:
    """Each is its class's mean plus noise of spread 1. The means have the spread `signal`."""
    draw = np.random.default_rng(seed)
    means = signal * draw.normal(size=(labels.max() + 1, length))
    return np.asarray(means[labels] + draw.normal(size=(len(labels), length)))


def take(table: Table, rows: slice | np.ndarray) -> Table:
    return {name: column[rows] for name, column in table.items()}


def split(table: Table, rows: int) -> tuple[Table, Table]:
    return take(table, slice(rows)), take(table, slice(rows, None))


def repeated(table: Table, copies: int | np.ndarray) -> Table:
    return take(table, np.repeat(np.arange(len(table["label"])), copies))


def _write(path: str, table: Table) -> str:
    def column(values: np.ndarray) -> pa.Array:
        if values.ndim == 1:
            return pa.array(values)
        present = ~np.isnan(values[:, 0])
        ends = np.r_[0, np.cumsum(present * values.shape[1])].astype("int32")
        return pa.ListArray.from_arrays(ends, values[present].astype("float32").ravel())

    pq.write_table(pa.table({name: column(values) for name, values in table.items()}), path)
    return path


def train(table: Table, *options: object, out: str = "model") -> str:
    """Returns the model's folder."""
    names = [name for name in table if name != "label"]
    columns = [word for name in names for word in (OPTIONS[name.rstrip("0123456789")], name)]
    columns += ["--ngrams", "1"] if "text" in table else []
    run("train", _write("train.parquet", table), *columns, *options, "--threads", 2, "--out", out)
    return out


@dataclass
class Quality:
    """How good a model's answers are. `excess` is their mean probability less the top-1."""

    top1: float
    log_loss: float
    excess: float


def quality(model: str, table: Table) -> Quality:
    path = _write("test.parquet", table)
    figures = run("evaluate", model, path, "--threads", 2)
    lines = attempt("predict", model, path, "--top", 1, "--threads", 2).output.splitlines()
    stated = float(np.mean([float(line.split("\t")[1]) for line in lines]))
    return Quality(figures["top1"], figures["log_loss"], stated - figures["top1"])
