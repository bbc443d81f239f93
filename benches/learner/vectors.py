#!/usr/bin/env python3
"""Measures how well and how fast vector columns are learnt.

    vectors.py make DIR --rows 400000 --classes 16000 --length 384
    vectors.py run DIR... [--ways vector text both matrix adam] [--binary PATH]

A DIR has train.parquet and test.parquet, with the columns `label`, `embedding` and perhaps `text`.
`make` draws such rows from a known model. `run` prints a Markdown row for each way of training.
`matrix` passes the embedding as numbered features, which every release can read, and `adam` is
softmax regression on whitened rows with numpy.
"""

import argparse
import json
import os
import re
import resource
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from compare import ROTAMAX, Learner

COLUMNS = {
    "vector": ["--vector-column", "embedding"],
    "text": ["--text-column", "text"],
    "both": ["--text-column", "text", "--vector-column", "embedding"],
    "matrix": ["--values-column", "embedding"],
}
LANES = 32


def make(folder: Path, rows: int, classes: int, length: int) -> None:
    """Classes of uneven size lie in families of 16 and groups of 512. Numbers are correlated."""
    random = np.random.default_rng(1)

    def normal(count: int) -> np.ndarray:
        return random.standard_normal((count, length), np.float32)

    levels = (normal(classes // size + 1)[np.arange(classes) // size] for size in (512, 16, 1))
    means = 3 / length**0.5 * sum(levels)
    mixing = normal(length) / np.sqrt(np.arange(4, length + 4, dtype=np.float32))[:, None]
    sizes = 1 / (random.permutation(classes) + classes / 20)
    schema = pa.schema({"label": pa.int64(), "embedding": pa.list_(pa.float32(), length)})
    folder.mkdir(parents=True, exist_ok=True)
    for name, count in ("train", rows), ("test", 20_000):
        with pq.ParquetWriter(folder / f"{name}.parquet", schema, use_dictionary=False) as writer:
            for start in range(0, count, 20_000):
                labels = random.choice(classes, min(20_000, count - start), p=sizes / sizes.sum())
                vectors = (means[labels] + normal(len(labels))) @ mixing + 1
                column = pa.FixedSizeListArray.from_arrays(vectors.ravel(), length)
                writer.write_table(pa.table([labels, column], schema=schema))


def train(binary: str, folder: Path, way: str, threads: int) -> list[str]:
    """The last cell is the billions of 8-bit multiply-adds in a second of one thread's epochs."""
    with tempfile.TemporaryDirectory() as scratch:
        model = Path(scratch, "model")
        command = [binary, "train", folder / "train.parquet", "--out", model, *COLUMNS[way]]
        before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        result = subprocess.run(
            [*command, "--json", "--threads", str(threads)],
            env=os.environ | {"ROTAMAX_LOG": "debug"},
            capture_output=True,
            text=True,
            check=True,
        )
        seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before
        quality = Learner(way, binary).run("evaluate", model, folder / "test.parquet")
    pairs = sum(map(int, re.findall(r"vector_(?:rows|updates): (\d+)", result.stderr)))
    length = pq.read_schema(folder / "train.parquet").field("embedding").type.list_size
    in_epochs = threads * sum(epoch["seconds"] for epoch in json.loads(result.stdout)["epochs"])
    rate = f"{pairs * length * LANES / in_epochs / 1e9:.0f}" if pairs else ""
    return [f"{seconds:.1f}", f"{100 * quality['top1']:.2f}", f"{quality['log_loss']:.3f}", rate]


def softmax(scores: np.ndarray) -> np.ndarray:
    scores -= scores.max(axis=1, keepdims=True)
    np.exp(scores, out=scores)
    scores /= scores.sum(axis=1, keepdims=True)
    return scores


def adam(folder: Path, epochs: int = 3, batch: int = 1024, first_step: float = 0.01) -> list[str]:
    started = time.process_time()
    tables = [pq.read_table(folder / f"{name}.parquet") for name in ("train", "test")]
    table, count = pa.concat_tables(tables), len(tables[0])
    names, labels = np.unique(table["label"].to_pylist(), return_inverse=True)
    rows = table["embedding"].combine_chunks().flatten().to_numpy().reshape(len(table), -1)
    rows = rows - rows[:count].mean(axis=0)
    variances, axes = np.linalg.eigh(rows[:count].T @ rows[:count] / count)
    rows = rows @ (axes / np.sqrt(variances + 0.02 * variances.mean()))
    rows = np.hstack([rows, np.full((len(rows), 1), 4, np.float32)])

    weights, mean, square = np.zeros((3, rows.shape[1], len(names)), np.float32)
    random = np.random.default_rng(0)
    order = np.concatenate([random.permutation(count) for _ in range(epochs)])
    for step, start in enumerate(range(0, len(order), batch), 1):
        chosen = order[start : start + batch]
        errors = softmax(rows[chosen] @ weights)
        errors[np.arange(len(chosen)), labels[chosen]] -= 1
        gradient = rows[chosen].T @ errors
        mean += 0.1 * (gradient - mean)
        square += 0.001 * (gradient * gradient - square)
        size = first_step * (1 - start / len(order)) * (1 - 0.999**step) ** 0.5 / (1 - 0.9**step)
        weights -= size * mean / (np.sqrt(square) + 1e-2)
    seconds = time.process_time() - started

    right, loss = 0, 0.0
    for chosen in np.array_split(np.arange(count, len(rows)), 20):
        probabilities = softmax(rows[chosen] @ weights)
        right += (probabilities.argmax(axis=1) == labels[chosen]).sum()
        loss -= np.log(probabilities[np.arange(len(chosen)), labels[chosen]] + 1e-30).sum()
    tested = len(rows) - count
    return [f"{seconds:.1f}", f"{100 * right / tested:.2f}", f"{loss / tested:.3f}", ""]


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("action", choices=["make", "run"])
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--rows", type=int, default=400_000)
    parser.add_argument("--classes", type=int, default=16_000)
    parser.add_argument("--length", type=int, default=384)
    parser.add_argument("--ways", nargs="+", choices=[*COLUMNS, "adam"], default=["vector"])
    parser.add_argument("--binary", default=str(ROTAMAX))
    parser.add_argument("--threads", type=int, default=4)
    args = parser.parse_args()
    if args.action == "make":
        make(args.folders[0], args.rows, args.classes, args.length)
        return
    print("| Data | Way | Processor seconds | Top-1 | Log-loss | Billion products a second |")
    print("|---|---|---|---|---|---|")
    for folder in args.folders:
        for way in args.ways:
            cells = adam(folder) if way == "adam" else train(args.binary, folder, way, args.threads)
            print("|", " | ".join([folder.name, way, *cells]), "|", flush=True)


if __name__ == "__main__":
    main()
