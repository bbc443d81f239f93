"""A matrix has five ordinary columns, and several columns of years that most rows lack.

Right: the years cost at most two points of top-1, compared with the five columns alone."""

import numpy as np
from sklearn.datasets import dump_svmlight_file

from bed import bug, no_case, right, run

rng, rows, taught = np.random.default_rng(0), 14_000, 10_000
labels = rng.integers(6, size=rows)


def columns(count):
    return rng.normal(size=(6, count))[labels] + rng.normal(size=(rows, count))


def top1(*parts):
    matrix = np.hstack(parts)
    dump_svmlight_file(matrix[:taught], labels[:taught], "train.svm", zero_based=False)
    dump_svmlight_file(matrix[taught:], labels[taught:], "test.svm", zero_based=False)
    run("train", "train.svm", "--out", "model", "--threads", 2)
    lines = run("predict", "model", "test.svm", "--top", 1, "--threads", 2).splitlines()
    return round(100 * np.mean([int(line.split("\t")[0]) for line in lines] == labels[taught:]), 1)


ordinary, years = columns(5), (2015 + 2 * columns(8)).round()
alone, complete = top1(ordinary), top1(ordinary, years)
scattered = top1(ordinary, years * (rng.random(years.shape) < 0.1))
# Each of five kinds of product has a column of years of its own.
one_each = top1(ordinary, years[:, :5] * np.eye(5)[rng.integers(5, size=rows)])
said = (
    f"top-1 is {alone}% without years, {complete}% with all of them, {scattered}% with eight "
    f"columns that a tenth of the rows have, and {one_each}% if each row has one of five"
)
if complete < alone - 2:
    no_case(said)
(bug if min(scattered, one_each) < alone - 2 else right)(said)
