#!/usr/bin/env python3
"""Trains raw text with each choice of features, and prints a Markdown table of top-1.

    features.py DIR [NAME[:ROWS]...] [--choice NAME]... [--results FILE]

DIR is where benches/datasets wrote. `NAME:ROWS` trains on only the first ROWS rows. The choice
`default` passes no option, and the last column says how far it is behind the best.
"""

import argparse
import json
import resource
import tempfile
from concurrent.futures import ProcessPoolExecutor
from itertools import islice
from pathlib import Path

from compare import ROTAMAX, Learner

CHOICES = {
    "default": "",
    "words": "--ngrams 1",
    "pairs": "--ngrams 2",
    "3": "--ngrams 0 --char-ngrams 3-3",
    "2-4": "--ngrams 0 --char-ngrams 2-4",
    "3-5": "--ngrams 0 --char-ngrams 3-5",
    "words+3": "--ngrams 1 --char-ngrams 3-3",
    "words+2-4": "--ngrams 1 --char-ngrams 2-4",
    "pairs+3": "--ngrams 2 --char-ngrams 3-3",
    "pairs+2-4": "--ngrams 2 --char-ngrams 2-4",
    "pairs+3-5": "--ngrams 2 --char-ngrams 3-5",
}


def measure(arguments: argparse.Namespace, data: str, choice: str) -> dict:
    """Trains and evaluates once. `choice` is a key of `CHOICES`, or options for `train`."""
    name, _, rows = data.partition(":")
    learner, threads = Learner(choice, str(arguments.rotamax)), ("--threads", arguments.threads)
    with tempfile.TemporaryDirectory() as scratch:
        train, model = Path(scratch, "train.tsv"), Path(scratch, "model")
        with (arguments.root / name / "train.tsv").open("rb") as lines:
            train.write_bytes(b"".join(islice(lines, int(rows) if rows else None)))
        options = CHOICES.get(choice, choice).split()
        before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        learner.run("train", train, "--format", "tsv", "--out", model, *threads, *options)
        seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before
        test = arguments.root / name / "test.tsv"
        scores = learner.run("evaluate", model, test, "--format", "tsv", *threads)
    return {"data": data, "choice": choice, "top1": scores["top1"], "cpu_seconds": seconds}


def main() -> None:
    parser = argparse.ArgumentParser(description="Compare choices of features on raw text.")
    add = parser.add_argument
    add("root", type=Path, metavar="DIR")
    add("data", nargs="*", metavar="NAME[:ROWS]", help="default: all the text that DIR has")
    add("--choice", action="append", help=f"options for train, or any of: {' '.join(CHOICES)}")
    add("--results", type=Path, help="each run is appended to this file, and not run again")
    add("--rotamax", type=Path, default=ROTAMAX)
    add("--threads", type=int, default=2)
    add("--side-by-side", type=int, default=4)
    arguments = parser.parse_args()
    names = arguments.data or sorted(f.parent.name for f in arguments.root.glob("*/train.tsv"))
    choices = arguments.choice or list(CHOICES)
    saved = arguments.results
    lines = saved.read_text().splitlines() if saved and saved.exists() else []
    results = {(run["data"], run["choice"]): run for run in map(json.loads, lines)}

    print(f"| Data | {' | '.join(choices)} | First less best |\n{'|---' * (len(choices) + 2)}|")
    with ProcessPoolExecutor(arguments.side_by_side) as pool:
        missing = (
            (data, each) for data in names for each in choices if (data, each) not in results
        )
        running = {key: pool.submit(measure, arguments, *key) for key in missing}
        for data in names:
            for key in [key for key in running if key[0] == data]:
                results[key] = running[key].result()
                if saved:
                    with saved.open("a") as file:
                        print(json.dumps(results[key]), file=file)
            top1 = [100 * results[data, choice]["top1"] for choice in choices]
            cells = [f"**{each:.1f}**" if each == max(top1) else f"{each:.1f}" for each in top1]
            print(f"| `{data}` | {' | '.join(cells)} | {top1[0] - max(top1):.1f} |", flush=True)


if __name__ == "__main__":
    main()
