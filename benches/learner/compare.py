#!/usr/bin/env python3
"""Trains each data set with each learner, and prints a Markdown table of time, quality and size.

    compare.py DIR [NAME...]
    compare.py DIR --learner "old=/path/to/rotamax" --learner "new=target/release/rotamax --seed 1"

DIR is where benches/datasets wrote. A learner is a name, a binary and options for `train`. Without
`--learner`, this build's defaults are compared with its `--exact`. The learners take turns on each
data set, so that a busy machine slows them alike. A NAME that ends in `.tsv` means the data set's
raw text. A folder that `synth --listings` wrote may be named too, and so may one with
`train.parquet`, `test.parquet` and a file `columns`, which has the options that name the columns.
"""

import argparse
import json
import resource
import shlex
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

ROTAMAX = Path(__file__).resolve().parents[2] / "target/release/rotamax"
LISTINGS_COLUMNS = (
    "--label-column category --text-column title --category-column brand --number-column price"
)


@dataclass(frozen=True)
class Learner:
    name: str
    binary: str
    options: tuple[str, ...] = ()

    @classmethod
    def parse(cls, text: str) -> "Learner":
        name, _, command = text.partition("=")
        if not command.strip():
            raise argparse.ArgumentTypeError("expected NAME=BINARY [OPTIONS]")
        binary, *options = shlex.split(command)
        return cls(name, binary, tuple(options))

    def run(self, *arguments: object) -> dict:
        """Runs one command of the binary and returns its JSON result. Exits if it fails."""
        command = [self.binary, "--json", *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode:
            sys.exit(f"{shlex.join(command)} failed:\n{result.stderr}")
        return json.loads(result.stdout)


def model_bytes(model: Path) -> int:
    """The size of a model's folder without the normalizers, which only an audit reads."""
    files = (path for path in model.rglob("*") if path.is_file())
    kept = (path for path in files if "normalizers" not in str(path.relative_to(model)))
    return sum(path.stat().st_size for path in kept)


def files_of(data: Path) -> tuple[list[object], Path]:
    """The arguments that name a data set's training rows, and its test file."""
    folder = data.with_suffix("")
    if (folder / "test.csv").exists():
        return [folder / "train", *LISTINGS_COLUMNS.split()], folder / "test.csv"
    if (folder / "columns").exists():
        columns = shlex.split((folder / "columns").read_text())
        return [folder / "train.parquet", *columns], folder / "test.parquet"
    if (folder / "train").is_dir():
        return [folder / "train"], folder / "test.tsv"
    suffix = data.suffix or ".svm"
    # `translations` has a class that is called `None`.
    labels = ["--missing-label", ""] if suffix == ".tsv" else []
    return [folder / f"train{suffix}", *labels], folder / f"test{suffix}"


def processor_seconds() -> float:
    """The user and system time of all the commands that have ended."""
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def measure(learner: Learner, data: Path, threads: int) -> list[str]:
    """Trains and evaluates once, and returns the cells of the table's row."""
    with tempfile.TemporaryDirectory() as scratch:
        model = Path(scratch, "model")
        limit = ("--threads", threads)
        rows, test = files_of(data)
        started, used = time.monotonic(), processor_seconds()
        report = learner.run("train", *rows, "--out", model, *limit, *learner.options)
        seconds, used = time.monotonic() - started, processor_seconds() - used
        quality = learner.run("evaluate", model, test, *limit)
        return [
            data.name,
            learner.name,
            str(report["committed_epoch"]),
            f"{seconds:.2f}",
            f"{used:.2f}",
            f"{100 * quality['top1']:.2f}",
            f"{100 * quality['macro_recall']:.2f}",
            f"{quality['log_loss']:.3f}",
            f"{model_bytes(model) / 1e6:.1f}",
        ]


def main() -> None:
    parser = argparse.ArgumentParser(description="Compare learners on the benchmark data sets.")
    parser.add_argument("root", type=Path, metavar="DIR")
    parser.add_argument("names", nargs="*", metavar="NAME", help="default: all that DIR has")
    parser.add_argument(
        "--learner", type=Learner.parse, action="append", metavar="NAME=BINARY [OPTIONS]"
    )
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=1)
    arguments = parser.parse_args()
    learners = arguments.learner or [
        Learner("default", str(ROTAMAX)),
        Learner("exact", str(ROTAMAX), ("--exact",)),
    ]
    made = sorted(path.parent.name for path in arguments.root.glob("*/train.svm"))
    if not made and not arguments.names:
        parser.error(f"{arguments.root} has no data sets: run benches/datasets first")

    print(
        "| Data | Learner | Epochs | Seconds | Processor seconds "
        "| Top-1 | Macro recall | Log-loss | Model, MB |"
    )
    print("|---" * 9 + "|")
    for name in arguments.names or made:
        for learner in learners * arguments.repeats:
            cells = measure(learner, arguments.root / name, arguments.threads)
            print(f"| {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
