#!/usr/bin/env python3
"""Compares two ways to bound a vocabulary: keeping the commonest terms, and hashing.

    vocabulary.py TRAIN TEST [--min-counts 1 2 5] [--hash-bits 18 20] [-- TRAIN OPTIONS]

The files have a label, a tab and a text on each line. The terms are words and pairs of words.
Hashing is emulated: each row is rewritten with the number of each term's bucket as a word, so that
the values are tf-idf at unit length in both cases.
"""

import argparse
import re
import sys
import tempfile
import zlib
from itertools import pairwise
from pathlib import Path

from compare import ROTAMAX, Learner


def write_hashed(source: Path, bits: int, destination: Path) -> Path:
    word, mask = re.compile(rb"[a-z0-9\x80-\xff]+"), (1 << bits) - 1
    with source.open("rb") as lines, destination.open("wb") as out:
        for line in lines:
            label, _, text = line.partition(b"\t")
            words = word.findall(text.lower())
            terms = [*words, *map(b" ".join, pairwise(words))]
            buckets = [b"%x" % (zlib.crc32(term) & mask) for term in terms]
            out.write(b"%b\t%b\n" % (label, b" ".join(buckets)))
    return destination


def measure(learner: Learner, name: str, train: Path, test: Path, *options: object) -> None:
    """Trains and evaluates once, and prints a row of the table."""
    with tempfile.TemporaryDirectory() as scratch:
        model, common = Path(scratch, "model"), ("--format", "tsv", "--threads", 4)
        report = learner.run("train", train, "--out", model, *common, *options, *learner.options)
        scores = learner.run("evaluate", model, test, *common)
        megabytes = sum(file.stat().st_size for file in (model / "weights").iterdir()) / 1e6
    print(
        f"| {name} | {report['features']:,} | {100 * scores['top1']:.2f} "
        f"| {scores['log_loss']:.3f} | {megabytes:.0f} |",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description="Compare a counted vocabulary with hashing.")
    parser.add_argument("train", type=Path)
    parser.add_argument("test", type=Path)
    parser.add_argument("--min-counts", type=int, nargs="*", default=[1, 2, 3, 5, 10, 30])
    parser.add_argument("--hash-bits", type=int, nargs="*", default=[18, 20, 22, 24])
    parser.add_argument("--rotamax", type=Path, default=ROTAMAX)
    end = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    arguments = parser.parse_args(sys.argv[1:end])
    learner = Learner("rotamax", str(arguments.rotamax), tuple(sys.argv[end + 1 :]))
    files = (arguments.train, arguments.test)

    print("| Vocabulary | Features | Top-1 | Log-loss | Weights, MB |\n|---|---|---|---|---|")
    for count in arguments.min_counts:
        measure(learner, f"`--min-count {count}`", *files, "--ngrams", 2, "--min-count", count)
    for bits in arguments.hash_bits:
        with tempfile.TemporaryDirectory() as scratch:
            hashed = [write_hashed(file, bits, Path(scratch, file.name)) for file in files]
            measure(learner, f"2^{bits} buckets", *hashed, "--ngrams", 1, "--min-count", 1)


if __name__ == "__main__":
    main()
