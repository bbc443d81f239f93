#!/usr/bin/env python3
"""Trains a chain of weekly warm starts, and compares each with its parent and with a cold start.

    weeks.py DIR NAME... [--weeks 8] [--share 0.03] [--slide]

DIR is where benches/datasets wrote, and each NAME is a data set of raw text. Every week brings a
share of the rows, and a tenth as large a share of the classes. With --slide, as many old rows go.
"""

import argparse
import tempfile
import zlib
from pathlib import Path

from compare import ROTAMAX, Learner, processor_seconds


def draw(text: bytes) -> float:
    return zlib.crc32(text) / 2**32


def rows_of_week(lines: list[bytes], week: int, arguments: argparse.Namespace) -> bytes:
    to_come = (arguments.weeks - week) * arguments.share
    gone = week * arguments.share if arguments.slide else 0
    return b"".join(
        line
        for line in lines
        if gone <= draw(line) < 1 - to_come and draw(line.partition(b"\t")[0]) >= to_come / 10
    )


def train(program: Learner, *arguments: object) -> float:
    """Trains a model, and returns the processor seconds that it took."""
    before = processor_seconds()
    program.run("train", *arguments, *program.options)
    return processor_seconds() - before


def run_chain(data: Path, scratch: Path, arguments: argparse.Namespace) -> None:
    """Prints a line for each week's warm start, and for the cold starts of the first and last."""
    program = Learner("", arguments.rotamax, ("--threads", arguments.threads))
    lines, rows = (data / "train.tsv").read_bytes().splitlines(keepends=True), scratch / "rows.tsv"
    rows.write_bytes(rows_of_week(lines, 0, arguments))
    train(program, rows, "--out", scratch / "warm-0")
    for week in range(1, arguments.weeks + 1):
        rows.write_bytes(rows_of_week(lines, week, arguments))
        parent = scratch / f"warm-{week - 1}"
        for start in ("warm", "cold") if week in (1, arguments.weeks) else ("warm",):
            model = scratch / f"{start}-{week}"
            options = ("--warm-start", parent) if start == "warm" else ()
            seconds = train(program, rows, "--out", model, *options)
            report = program.run("compare", parent, model, data / "test.tsv", *program.options)
            test = report["test"]
            top1, recall, loss = (
                test[key]["new"]["value"] for key in ("top1", "macro_recall", "log_loss")
            )
            size = sum(path.stat().st_size for path in (model / "weights").iterdir())
            print(
                f"| {data.name} | {week} | {start} | {seconds:.1f} | {100 * top1:.2f} "
                f"| {100 * recall:.2f} | {loss:.3f} | {100 * test['changed']['value']:.2f} "
                f"| {'fails' if test['worse'] else 'passes'} | {size / 1e6:.1f} |",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description="Measure a chain of warm starts.")
    parser.add_argument("root", type=Path, metavar="DIR")
    parser.add_argument("names", nargs="+", metavar="NAME")
    parser.add_argument("--weeks", type=int, default=8)
    parser.add_argument("--share", type=float, default=0.03)
    parser.add_argument("--slide", action="store_true")
    parser.add_argument("--rotamax", default=str(ROTAMAX))
    parser.add_argument("--threads", default="8")
    arguments = parser.parse_args()
    print(
        "| Data | Week | Start | Processor seconds | Top-1 | Macro recall | Log-loss "
        "| Answers changed, % | Gate | Weights, MB |\n" + "|---" * 10 + "|"
    )
    for name in arguments.names:
        with tempfile.TemporaryDirectory() as scratch:
            run_chain(arguments.root / name, Path(scratch), arguments)


if __name__ == "__main__":
    main()
