#!/usr/bin/env python3
"""Says whether a new learner is worse than an old one, and exits with status 1 if it is.

    no_worse.py DIR [NAME...] --old /path/to/older/rotamax --new "target/release/rotamax --epochs 3"

Each learner trains each data set with three seeds. A data set is a miss if its top-1 falls by over
0.5 points, or its log-loss rises by over 2%, beyond sampling error. The means over the data sets
may not get worse at all. DIR and NAME are as in compare.py.

Each run's answers are kept in DIR/answers, under a hash of the program and its options, so the old
learner is trained only once. Delete that folder if the data changes.
"""

import argparse
import hashlib
import shlex
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
from compare import ROTAMAX, files_of, processor_seconds
from numpy.typing import NDArray

SEEDS = 3
ALLOWED_FALL_OF_TOP1 = 0.5
ALLOWED_RISE_OF_LOSS_PERCENT = 2.0
STANDARD_ERRORS = 1.96
# Probabilities are written as 32-bit floats, so a smaller one may have become 0.
LEAST_PROBABILITY = 1e-38
# A smaller log-loss counts as this in a ratio, or a table without errors would decide the mean.
LEAST_LOSS = 0.01
CALIBRATION_BINS = 10

Floats = NDArray[np.float64]


@dataclass(frozen=True)
class Learner:
    command: tuple[str, ...]
    key: str

    @classmethod
    def parse(cls, text: str) -> "Learner":
        program, *options = shlex.split(text)
        digest = hashlib.sha256(Path(program).read_bytes() + shlex.join(options).encode())
        return cls((program, *options), digest.hexdigest()[:16])


@dataclass(frozen=True)
class Answers:
    """One learner's answers to a test set. Each array has a line for each seed."""

    right: Floats
    confidence: Floats
    # Only of the rows whose label the model has, as in `evaluate`.
    loss: Floats
    seconds: Floats

    def loss_for_ratios(self) -> float:
        return max(float(self.loss.mean()), LEAST_LOSS)

    def calibration_error(self) -> float:
        """The mean distance, in points, between the best label's probability and its accuracy."""
        bins = (self.confidence.ravel() * CALIBRATION_BINS).astype(int)
        excess = np.bincount(
            bins.clip(max=CALIBRATION_BINS - 1), (self.confidence - self.right).ravel()
        )
        return float(100 * np.abs(excess).sum() / self.right.size)


def run(program: str, *arguments: object) -> None:
    command = [program, "--json", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode:
        raise RuntimeError(f"{shlex.join(command)} failed:\n{result.stderr[-2000:]}")


def answers_file(learner: Learner, data: Path, seed: int) -> Path:
    return data.parent / "answers" / learner.key / f"{data.name}-{seed}.npz"


def train_and_answer(learner: Learner, data: Path, seed: int, threads: int) -> None:
    """Writes the run's `answers_file`, unless it is there."""
    kept = answers_file(learner, data, seed)
    if kept.exists():
        return
    kept.parent.mkdir(parents=True, exist_ok=True)
    program, *options = learner.command
    rows, test = files_of(data)
    with tempfile.TemporaryDirectory(dir=kept.parent) as scratch:
        model, out = Path(scratch, "model"), Path(scratch, "answers.parquet")
        limit = ("--threads", threads)
        before = processor_seconds()
        run(program, "train", *rows, "--out", model, "--seed", seed, *limit, *options)
        seconds = processor_seconds() - before
        format_ = ("--format", "tsv") if test.suffix == ".tsv" else ()
        run(program, "predict", model, test, *format_, "--given-label", "--out", out, *limit)
        table = pq.read_table(out).to_pandas()
        known = table.given_probability.dropna().to_numpy(float)
        np.savez_compressed(
            Path(scratch, kept.name),
            right=(table.label == table.given_label).to_numpy(bool),
            confidence=table.probability.to_numpy(np.float32),
            loss=-np.log(known.clip(LEAST_PROBABILITY)).astype(np.float32),
            seconds=seconds,
        )
        Path(scratch, kept.name).rename(kept)


def read_answers(learner: Learner, data: Path, seeds: int) -> Answers:
    files = [np.load(answers_file(learner, data, seed)) for seed in range(seeds)]
    return Answers(**{name: np.array([file[name] for file in files], float) for name in files[0]})


def change(old: Floats, new: Floats) -> tuple[float, float]:
    """The change of the mean, and its margin of error from the choice of test rows and of seeds."""
    changes = new - old
    seeds, rows = changes.shape
    variance = changes.mean(axis=0).var(ddof=1) / rows
    if seeds > 1:
        variance += changes.mean(axis=1).var(ddof=1) / seeds
    return float(changes.mean()), STANDARD_ERRORS * float(np.sqrt(variance))


def judge(name: str, old: Answers, new: Answers) -> bool:
    """Prints the data set's row of the table, and returns whether it is a miss."""
    gain, gain_error = change(100 * old.right, 100 * new.right)
    percent = 100 / old.loss_for_ratios()
    rise, rise_error = change(percent * old.loss, percent * new.loss)
    is_miss = (
        gain + gain_error < -ALLOWED_FALL_OF_TOP1
        or rise - rise_error > ALLOWED_RISE_OF_LOSS_PERCENT
    )
    cells = [
        name,
        f"{100 * old.right.mean():.2f}, {100 * new.right.mean():.2f}",
        f"{gain:+.2f} ± {gain_error:.2f}",
        f"{old.loss.mean():.3f}, {new.loss.mean():.3f}",
        f"{rise:+.1f} ± {rise_error:.1f}",
        f"{old.calibration_error():.1f}, {new.calibration_error():.1f}",
        f"{old.seconds.mean():.2f}, {new.seconds.mean():.2f}",
        "**miss**" if is_miss else "",
    ]
    print(f"| {' | '.join(cells)} |", flush=True)
    return is_miss


def data_sets_in(root: Path) -> list[str]:
    texts = [f"{path.parent.name}.tsv" for path in root.glob("*/train.tsv")]
    others = [
        path.parent.name for file in ("train.svm", "columns") for path in root.glob(f"*/{file}")
    ]
    return sorted(texts + others)


def main() -> None:
    parser = argparse.ArgumentParser(description="Check that a new learner is no worse.")
    parser.add_argument("root", type=Path, metavar="DIR")
    parser.add_argument("names", nargs="*", metavar="NAME", help="default: all that DIR has")
    form = '"BINARY [OPTIONS]"'
    parser.add_argument("--old", type=Learner.parse, metavar=form, required=True)
    parser.add_argument("--new", type=Learner.parse, metavar=form, default=str(ROTAMAX))
    parser.add_argument("--seeds", type=int, default=SEEDS)
    parser.add_argument("--jobs", type=int, default=4, help="how many runs at a time")
    parser.add_argument("--threads", type=int, default=1, help="the threads of each run")
    arguments = parser.parse_intermixed_args()
    data_sets = [arguments.root / name for name in arguments.names or data_sets_in(arguments.root)]
    if not data_sets:
        parser.error(f"{arguments.root} has no data sets: run benches/datasets first")
    learners = (arguments.old, arguments.new)

    print(
        "| Data | Top-1: old, new | Change | Log-loss | Change, % "
        "| Calibration error | Processor seconds | |"
    )
    print("|---" * 8 + "|")
    misses, gains, log_ratios = [], [], []
    with ProcessPoolExecutor(arguments.jobs) as pool:
        runs = {
            data: [
                pool.submit(train_and_answer, learner, data, seed, arguments.threads)
                for seed in range(arguments.seeds)
                for learner in set(learners)
            ]
            for data in data_sets
        }
        for data, futures in runs.items():
            if failures := [error for future in futures if (error := future.exception())]:
                print(f"{data.name}: {failures[0]}", file=sys.stderr)
                misses.append(data.name)
                continue
            old, new = (read_answers(learner, data, arguments.seeds) for learner in learners)
            if judge(data.name, old, new):
                misses.append(data.name)
            gains.append(100 * (new.right.mean() - old.right.mean()))
            log_ratios.append(np.log(new.loss_for_ratios() / old.loss_for_ratios()))

    gain, rise = np.mean(gains), 100 * np.expm1(np.mean(log_ratios))
    print(f"\nThe mean top-1 changes by {gain:+.2f} points.")
    print(f"The geometric mean of the log-losses changes by {rise:+.1f}%.")
    print(f"Misses: {', '.join(misses) or 'none'}.")
    sys.exit(int(bool(misses) or gain < 0 or rise > 0))


if __name__ == "__main__":
    main()
