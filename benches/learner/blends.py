#!/usr/bin/env python3
"""Checks that a model of several columns is no worse than the best of them alone.

    blends.py DIR... [--rows 200 2000] [--epochs 1 3 10] [--draws 6] [--binary PATH]

A DIR has train.parquet, with the columns `label`, `text` and `embedding`. Each draw takes some of
its rows, and adds `babble` and `noise`, which are other rows' text and embedding, and `blurred`,
which is the embedding with noise added. A cell is a mix's mean gain over the best of its columns,
in points of top-1 and in percent of log-loss.
"""

import argparse
import itertools
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from compare import ROTAMAX, Learner

MIXES = [
    "text embedding",
    "babble embedding",
    "text noise",
    "text blurred",
    "embedding noise",
    "embedding blurred",
    "text embedding noise blurred",
]
TEXTS = ["text", "babble"]
ALONE = [*TEXTS, "embedding", "noise", "blurred"]


def write_draw(table: pa.Table, rows: int, seed: int, folder: Path) -> None:
    """Takes classes that have rows to spare, and more of them for more rows."""
    random = np.random.default_rng(seed)
    _, labels, sizes = np.unique(table["label"], return_inverse=True, return_counts=True)
    count = int(rows**0.6 / 2)
    classes = random.permutation(np.argsort(-sizes, kind="stable")[: 2 * count])[:count]
    table = table.take(random.permutation(np.flatnonzero(np.isin(labels, classes)))[: rows + 3000])
    vectors = table["embedding"].combine_chunks().flatten().to_numpy().reshape(len(table), -1)
    blurred = vectors + 4 * vectors.std() * random.standard_normal(vectors.shape, np.float32)
    others = random.permutation(len(table))
    for name, column in {
        "babble": table["text"].take(others),
        "noise": table["embedding"].take(others),
        "blurred": pa.FixedSizeListArray.from_arrays(blurred.ravel(), vectors.shape[1]),
    }.items():
        table = table.append_column(name, column)
    pq.write_table(table[:rows], folder / "train.parquet", use_dictionary=False)
    pq.write_table(table[rows:], folder / "test.parquet", use_dictionary=False)


def measure(
    binary: str, table: pa.Table, rows: int, epochs: int, seed: int
) -> list[tuple[float, float]]:
    """The top-1 and the log-loss of each column alone, and then of each mix."""
    learner, results = Learner("", binary), []
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        write_draw(table, rows, seed, folder)
        for mix in ALONE + MIXES:
            options = [f"--{'text' if it in TEXTS else 'vector'}-column={it}" for it in mix.split()]
            options += [f"--epochs={epochs}", "--threads=1", f"--out={folder / 'model'}"]
            learner.run("train", folder / "train.parquet", *options)
            quality = learner.run("evaluate", folder / "model", folder / "test.parquet")
            results.append((quality["top1"], quality["log_loss"]))
    return results


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--rows", type=int, nargs="+", default=[60, 200, 600, 2000, 8000])
    parser.add_argument("--epochs", type=int, nargs="+", default=[1, 2, 3, 10])
    parser.add_argument("--draws", type=int, default=6)
    parser.add_argument("--binary", default=str(ROTAMAX))
    args = parser.parse_args()
    print("|", " | ".join(["Data", "Rows", "Epochs", *MIXES]), "|")
    print("|---" * (3 + len(MIXES)) + "|")
    for folder, rows, epochs in itertools.product(args.folders, args.rows, args.epochs):
        of_draw = partial(
            measure, args.binary, pq.read_table(folder / "train.parquet"), rows, epochs
        )
        with ThreadPoolExecutor(6) as pool:
            means = np.mean(list(pool.map(of_draw, range(args.draws))), axis=0)
        cells = [folder.name, str(rows), str(epochs)]
        for mix, (top1, loss) in zip(MIXES, means[len(ALONE) :], strict=True):
            alone = means[[ALONE.index(column) for column in mix.split()]]
            gains = top1 - alone[:, 0].max(), 1 - loss / alone[:, 1].min()
            cells.append(" / ".join(f"{100 * gain:+.1f}" for gain in gains))
        print("|", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
