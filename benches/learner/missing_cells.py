#!/usr/bin/env python3
"""Compares builds on real tables whose test rows each lack some cells.

    missing_cells.py DIR [NAME...] --learner old=OLD/rotamax --learner new=NEW/rotamax

DIR and NAME are as in compare.py. Each cell of the output has top-1, the mean probability of the
best label, and the log-loss.
"""

import argparse
import shlex
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd
from compare import files_of
from no_worse import LEAST_PROBABILITY, run

Quality = tuple[float, float, float]


def blanked(table: pd.DataFrame, prefix: str, count: int) -> pd.DataFrame:
    """Empties `count` random cells of each row, among the columns whose names have this prefix."""
    names = [name for name in table.columns if name.startswith(prefix)]
    ranks = np.random.default_rng(0).random((len(table), len(names))).argsort(axis=1)
    return table.assign(**{it: table[it].mask(ranks[:, at] < count) for at, it in enumerate(names)})


def quality(program: str, model: Path, rows: Path) -> Quality:
    out = model.with_name("answers.parquet")
    run(program, "predict", model, rows, "--given-label", "--out", out, "--threads", 1)
    table = pd.read_parquet(out)
    loss = -np.log(table.given_probability.dropna().to_numpy(float).clip(LEAST_PROBABILITY))
    return (table.label == table.given_label).mean(), table.probability.mean(), loss.mean()


def measure(data: Path, learners: list[str], prefix: str, count: int) -> list[Quality]:
    rows, test = files_of(data)
    found = []
    with tempfile.TemporaryDirectory() as scratch:
        model, lacking = Path(scratch, "model"), Path(scratch, "test.parquet")
        blanked(pd.read_parquet(test), prefix, count).to_parquet(lacking)
        for program, *options in map(shlex.split, learners):
            run(program, "train", *rows, "--out", model, "--threads", 1, *options)
            found.append(quality(program, model, lacking))
    return found


def line(name: str, cells: list[Quality]) -> str:
    shown = (f"{100 * top1:.1f}, {100 * said:.1f}, {loss:.3f}" for top1, said, loss in cells)
    return f"| {name} | {' | '.join(shown)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description="Compare builds on rows that lack cells.")
    parser.add_argument("root", type=Path, metavar="DIR")
    parser.add_argument("names", nargs="*", metavar="NAME", help="default: all of DIR's tables")
    parser.add_argument("--learner", action="append", required=True, metavar="NAME=COMMAND")
    parser.add_argument("--kind", choices=["number", "category"], default="number")
    parser.add_argument("--cells", type=int, default=1, help="how many cells each row lacks")
    parser.add_argument("--jobs", type=int, default=4, help="how many tables at a time")
    arguments = parser.parse_intermixed_args()
    learners = dict(it.split("=", 1) for it in arguments.learner)
    names = arguments.names or sorted(it.name for it in arguments.root.glob("table-*"))
    option = f"--{arguments.kind}-column"
    names = [it for it in names if option in (arguments.root / it / "columns").read_text()]

    print(f"| Data | {' | '.join(learners)} |\n{'|---' * (1 + len(learners))}|")
    settings = list(learners.values()), arguments.kind[0], arguments.cells
    with ProcessPoolExecutor(arguments.jobs) as pool:
        futures = [pool.submit(measure, arguments.root / name, *settings) for name in names]
        for name, future in zip(names, futures, strict=True):
            print(line(name, future.result()), flush=True)
    top1, said, loss = np.array([it.result() for it in futures]).T
    means = top1.mean(axis=1), said.mean(axis=1), np.exp(np.log(loss).mean(axis=1))
    print(line("Mean, which for the loss is geometric", list(zip(*means, strict=True))))


if __name__ == "__main__":
    main()
