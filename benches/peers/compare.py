"""Runs the trials of grid.toml that the results do not hold yet, then writes the report."""

import argparse
import json
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from importlib import metadata
from pathlib import Path
from queue import SimpleQueue
from typing import NamedTuple

import datasets
import harness
import report
import tomllib
from learners import CORES, LEARNERS

HERE = Path(__file__).parent


class Trial(NamedTuple):
    series: str
    dataset: str
    learner: str
    options: str
    repeat: int


def read_grid(path: Path, series: str, repeats: int) -> list[Trial]:
    """Options that are listed twice are run twice. Every first run comes before any second one."""
    trials = [
        Trial(series, dataset, learner, options, (listed * repeats)[:at].count(options))
        for dataset, learners in tomllib.loads(path.read_text()).items()
        for learner, listed in learners.items()
        for at, options in enumerate(listed * repeats)
    ]
    return sorted(trials, key=lambda trial: trial.repeat)


def run_trial(trial: Trial, cores: list[int], args: argparse.Namespace) -> dict:
    package = LEARNERS[trial.learner][1]
    try:
        version = metadata.version(package) if package else None
    except metadata.PackageNotFoundError:
        return {"outcome": "not installed"}
    caps = harness.Caps(args.seconds, args.memory_gib << 10)
    result = harness.run(trial.learner, trial.options, args.work / trial.dataset, cores, caps)
    return {"version": version, **result}


def run_all(trials: list[Trial], args: argparse.Namespace) -> None:
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < CORES * args.side_by_side:
        sys.exit(f"each run needs {CORES} cores of its own, and there are {len(cores)}")
    free = SimpleQueue()
    for slot in range(args.side_by_side):
        free.put(cores[slot * CORES :][:CORES])

    def run_and_record(trial: Trial) -> None:
        slot = free.get()
        try:
            line = json.dumps(trial._asdict() | run_trial(trial, slot, args)) + "\n"
        finally:
            free.put(slot)
        sys.stderr.write(line)
        with open(args.out / "results.jsonl", "a") as results:
            results.write(line)

    with ThreadPoolExecutor(args.side_by_side) as pool:
        list(pool.map(run_and_record, trials))


def arguments() -> argparse.Namespace:
    work = datasets.ROOT / ".scratch/peers"
    parser = argparse.ArgumentParser(prog="benches/peers/run", description=__doc__)
    add = parser.add_argument
    add("--dataset", action="append", help="only this one; may be repeated")
    add("--learner", action="append", choices=LEARNERS, help="only this one; may be repeated")
    add("--grid", type=Path, default=HERE / "grid.toml")
    add("--repeats", type=int, default=1, help="how many times to run the whole grid")
    add("--series", default="This machine", help="a heading that says where these runs were made")
    add("--seconds", type=float, default=300, help="the cap on one training")
    add("--memory-gib", type=int, default=24, help="the cap on one run")
    add("--side-by-side", type=int, default=1, help=f"runs at a time, on {CORES} cores each")
    add("--work", type=Path, default=work, help="for the data sets and models")
    add("--out", type=Path, default=work, help="for results.jsonl, the tables and the plot")
    return parser.parse_args()


def main() -> None:
    args = arguments()
    args.out.mkdir(parents=True, exist_ok=True)
    done = {Trial(*map(run.get, Trial._fields)) for run in report.read_results(args.out)}
    trials = [
        trial
        for trial in read_grid(args.grid, args.series, args.repeats)
        if trial not in done
        and (not args.dataset or trial.dataset in args.dataset)
        and (not args.learner or trial.learner in args.learner)
    ]
    for name in {trial.dataset for trial in trials}:
        datasets.prepare(name, args.work / name)
    run_all(trials, args)
    report.write(args.out)


if __name__ == "__main__":
    main()
