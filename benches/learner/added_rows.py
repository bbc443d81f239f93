#!/usr/bin/env python3
"""Measures what `--new-rows add` costs the classes that its rows lack, on real tables.

    added_rows.py DIR [NAME...] --learner old=OLD/rotamax --learner new=NEW/rotamax

The parent has 60% of a table's rows, lacks one class, and is trained by steps. Each cell of the
output has the change of top-1 on the parent's classes, in points, or "refused". DIR and NAME are as
in compare.py.
"""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd
from no_worse import run

CASES = ("8 batches", "one class", "a third", "a new class and two", "a new class and all")
FEWEST_CLASSES = 5


def batches(rest: pd.DataFrame, new_label: str) -> list[list[pd.DataFrame]]:
    """For each of the `CASES`, the batches that are added one after another."""
    old = rest[rest.label != new_label]
    labels = old.label.value_counts().index
    of_two = old[old.label.isin(labels[1:3])]
    new = rest[rest.label == new_label]
    return [
        [old[part::8] for part in range(8)],
        [old[old.label == labels[1]]],
        [old[old.label.isin(labels[1::3])]],
        [pd.concat([new[: max(len(of_two) // 10, 3)], of_two])],
        [pd.concat([new[: max(len(old) // 12, 3)], old[::2]])],
    ]


def top1(program: str, model: Path, rows: Path) -> float:
    command = [program, "--json", "evaluate", str(model), str(rows), "--threads", "1"]
    return 100 * json.loads(subprocess.run(command, capture_output=True, check=True).stdout)["top1"]


def measure(data: Path, program: str, as_vector: bool) -> list[float]:
    """The change in each of the `CASES`, which is NaN for a refusal."""
    train, test = (pd.read_parquet(data / f"{it}.parquet") for it in ("train", "test"))
    options = [*(data / "columns").read_text().split(), "--epochs", "11"]
    if as_vector:
        numbers = [it for it in train.columns if it.startswith("n")]
        train, test = (
            it[["label"]].assign(vector=list(it[numbers].fillna(0).to_numpy()))
            for it in (train, test)
        )
        options = ["--vector-column", "vector"]
    new_label, cut = train.label.value_counts().index[3], len(train) * 3 // 5
    changes = []
    with tempfile.TemporaryDirectory() as scratch:
        rows, unseen, parent, child = (
            Path(scratch, it) for it in ("rows.parquet", "test.parquet", "parent", "child")
        )
        train[:cut].query("label != @new_label").to_parquet(rows, index=False)
        test.query("label != @new_label").to_parquet(unseen, index=False)
        run(program, "train", rows, *options, "--out", parent, "--threads", 1)
        before = top1(program, parent, unseen)
        for case in batches(train[cut:], new_label):
            try:
                for number, batch in enumerate(case):
                    batch.to_parquet(rows, index=False)
                    start = "--warm-start", child if number else parent, "--new-rows", "add"
                    run(program, "train", rows, *start, "--out", child, "--threads", 1)
                changes.append(top1(program, child, unseen) - before)
            except RuntimeError:
                changes.append(np.nan)
    return changes


def line(name: str, changes: np.ndarray) -> str:
    """`changes` has a line for each learner."""
    cells = (", ".join("refused" if np.isnan(it) else f"{it:+.1f}" for it in c) for c in changes.T)
    return f"| {name} | {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description="Measure what added rows cost other classes.")
    parser.add_argument("root", type=Path, metavar="DIR")
    parser.add_argument("names", nargs="*", metavar="NAME", help="default: all of DIR's tables")
    parser.add_argument("--learner", action="append", required=True, metavar="NAME=BINARY")
    parser.add_argument("--as-vector", action="store_true", help="join the numbers in a vector")
    parser.add_argument("--jobs", type=int, default=4, help="how many tables at a time")
    arguments = parser.parse_intermixed_args()
    programs = [it.split("=", 1)[1] for it in arguments.learner]
    names = arguments.names or sorted(it.name for it in arguments.root.glob("table-*"))
    tables = [arguments.root / name for name in names]
    tables = [
        it
        for it in tables
        if pd.read_parquet(it / "train.parquet").label.nunique() >= FEWEST_CLASSES
        and "--number-column" in (it / "columns").read_text()
    ]

    print(f"| Data | {' | '.join(CASES)} |\n{'|---' * (1 + len(CASES))}|")
    found = []
    with ProcessPoolExecutor(arguments.jobs) as pool:
        runs = [
            [pool.submit(measure, table, program, arguments.as_vector) for program in programs]
            for table in tables
        ]
        for table, futures in zip(tables, runs, strict=True):
            found.append(np.array([it.result() for it in futures]))
            print(line(table.name, found[-1]), flush=True)
    trained = np.ma.masked_invalid(found)
    print(line("Mean", trained.mean(axis=0).filled(np.nan)))
    print(line("Worst", trained.min(axis=0).filled(np.nan)))


if __name__ == "__main__":
    main()
