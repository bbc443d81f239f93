#!/usr/bin/env python3
"""Measures how often `compare --fail-if-worse` fails an equally good model, or passes a worse one.

    gate.py TABLE --text-column C... [--seeds 6] [--tolerances 0 0.5] [-- TRAIN OPTIONS]

TABLE is a CSV file with a column `label`. Half of its rows are the test rows, so that their luck
is small beside that of training. Equally good models differ only in their seed. Worse ones lack
some of the training rows, or one of the text columns.
"""

import argparse
import csv
import random
import tempfile
from itertools import permutations
from pathlib import Path
from typing import Any

from compare import ROTAMAX, Learner

SHARES_KEPT = [0.9, 0.75, 0.5, 0.25]


def write_table(path: Path, header: list[str], rows: list[list[str]]) -> Path:
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([header, *rows])
    return path


def describe(name: str, tests: list[dict[float, Any]], tolerances: list[float]) -> str:
    """Returns a row of the table: the worst changes, and how many pairs fail at each tolerance."""
    first = [by_tolerance[tolerances[0]] for by_tolerance in tests]
    top1, recall = (
        min(it[key]["change"]["value"] for it in first) for key in ("top1", "macro_recall")
    )
    loss = max(it["log_loss"]["change"]["value"] for it in first)
    churn = max(it["changed"]["value"] for it in first)
    failed = [f"{sum(bool(it[at]['worse']) for it in tests)} of {len(tests)}" for at in tolerances]
    cells = [name, f"{100 * top1:+.2f}", f"{100 * recall:+.2f}", f"{loss:+.4f}", f"{churn:.1%}"]
    return "| " + " | ".join([*cells, *failed]) + " |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("table", type=Path)
    parser.add_argument("options", nargs="*")
    parser.add_argument("--text-column", action="append", required=True)
    parser.add_argument("--seeds", type=int, default=6)
    parser.add_argument("--tolerances", type=float, nargs="+", default=[0, 0.5])
    parser.add_argument("--rotamax", default=str(ROTAMAX))
    args = parser.parse_intermixed_args()
    learner = Learner("rotamax", args.rotamax)
    with args.table.open(newline="") as file:
        header, *rows = csv.reader(file)
    random.Random(0).shuffle(rows)
    half = len(rows) // 2

    with tempfile.TemporaryDirectory() as folder:
        test = write_table(Path(folder, "test.csv"), header, rows[half:])

        def train(name: str, share: float = 1, without: str = "", seed: int = 0) -> Path:
            table = write_table(Path(folder, "train.csv"), header, rows[: int(share * half)])
            columns = [f"--text-column={it}" for it in args.text_column if it != without]
            model = Path(folder, name)
            learner.run(
                "train",
                table,
                *columns,
                *args.options,
                "--seed",
                seed,
                "--out",
                model,
            )
            return model

        def report(name: str, pairs: list[tuple[Path, Path]]) -> None:
            tests = [
                {
                    at: learner.run("compare", *pair, test, "--tolerance", at)["test"]
                    for at in args.tolerances
                }
                for pair in pairs
            ]
            print(describe(name, tests, args.tolerances), flush=True)

        columns = ["New model", "Top-1", "Macro recall", "Log-loss", "Churn"]
        columns += [f"Fails at {it}" for it in args.tolerances]
        print("| " + " | ".join(columns) + " |\n" + "|---" * len(columns) + "|")
        models = [train(f"seed-{seed}", seed=seed) for seed in range(args.seeds)]
        report("Another seed", list(permutations(models, 2)))
        for share in SHARES_KEPT:
            worse = train("worse", share=share, seed=args.seeds)
            report(f"{share:.0%} of the rows", [(old, worse) for old in models])
        for column in args.text_column if len(args.text_column) > 1 else []:
            worse = train("worse", without=column, seed=args.seeds)
            report(f"Without `{column}`", [(old, worse) for old in models])


if __name__ == "__main__":
    main()
