#!/usr/bin/env python3
"""Columns of uneven scale: the training objective and top-1, beside the optimum's.

    python3 benches/datasets DIR wordnet
    columns.py DIR ROTAMAX [CASE...] [-- TRAIN OPTIONS]

A case named `wordnet` has all 2,404 classes, which is too many for L-BFGS. `words` has 200 of them.
"""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from scipy import optimize, sparse, special
from sklearn import datasets


def telling(random, y, columns=1):
    """Standard normal columns, half of whose variance is between classes."""
    by_class = random.normal(size=(y.max() + 1, columns))
    return (by_class[y] + random.normal(size=(len(y), columns))) / np.sqrt(2)


def one_of(random, y, columns):
    """Each row has one of many columns, with a value of about 100."""
    chosen = (columns ** random.random(len(y))).astype(int) - 1
    values = random.lognormal(4.6, 1, len(y))
    return sparse.csr_matrix((values, (np.arange(len(y)), chosen)), (len(y), columns))


EXTRA_COLUMNS = {
    "plain": lambda r, y: np.zeros((len(y), 1)),
    "noise": lambda r, y: r.lognormal(2, 1, (len(y), 1)),
    "price": lambda r, y: np.exp(2 + telling(r, y)),
    "heavy": lambda r, y: np.exp(2 + 3 * telling(r, y)),
    "year": lambda r, y: np.round(2010 + 5 * telling(r, y)),
    "sparse": lambda r, y: np.exp(5 + telling(r, y)) * (r.random((len(y), 1)) < 0.1),
    "standard": lambda r, y: telling(r, y, 3),
    "twenty": lambda r, y: (
        (3 + 0.2 * telling(r, y, 20) + r.normal(size=(len(y), 20))) * np.logspace(0, 4, 20)
    ),
    "thousand": lambda r, y: one_of(r, y, 1000),
}

BUNDLED = {
    "iris": datasets.load_iris,
    "wine": datasets.load_wine,
    "cancer": datasets.load_breast_cancer,
    "digits": datasets.load_digits,
}


def read_wordnet(folder, suffix):
    paths = [folder / f"wordnet/{split}.{suffix}" for split in ("train", "test")]
    train_X, train_y, test_X, test_y = datasets.load_svmlight_files(paths)
    return sparse.vstack([train_X, test_X]).tocsr(), np.r_[train_y, test_y].astype(int)


def long_documents(X, y, random):
    """Raw counts of 1 to 200 glosses, of which some are from the row's class."""
    largest, rows = np.argsort(-np.bincount(y), kind="stable")[:50], []
    labels = random.integers(0, 50, 4000)
    for label in labels:
        glosses = int(200 ** random.random())
        own = random.choice(np.flatnonzero(y == largest[label]), 1 + glosses // 20)
        rows.append(sparse.csr_matrix(X[np.r_[own, random.choice(len(y), glosses)]].sum(axis=0)))
    return sparse.vstack(rows).tocsr(), labels


def make(folder, case):
    """The rows, their labels, and C."""
    random, (base, _, extra) = np.random.default_rng(0), case.partition("+")
    if base in BUNDLED:
        X, y = BUNDLED[base](return_X_y=True)
        order = random.permutation(len(y))
        return sparse.csr_matrix(X[order]), y[order], 1
    if base == "table":
        y = random.integers(0, 20, 10_000)
        amounts = np.exp(0.5 * telling(random, y, 12)) * np.logspace(2, 6, 12)
        return sparse.csr_matrix(np.c_[amounts, telling(random, y, 4) > 0]), y, 1
    if base == "documents":
        return *long_documents(*read_wordnet(folder, "counts.svm"), random), 1
    X, y = read_wordnet(folder, "counts.svm" if base == "counts" else "svm")
    if base != "wordnet":
        X, y = X[y % 12 == 0], y[y % 12 == 0] // 12
    X = sparse.hstack([X, sparse.csr_matrix(EXTRA_COLUMNS[extra](random, y))]).tocsr()
    return X, y, 1 if base == "counts" else 30


def optimum(X, y, C):
    """scikit-learn's objective at its minimum, and the scores there. Its own solver stalls on such
    columns, so this one works on standardised ones, with the penalty adjusted to match."""
    rows, classes = len(y), y.max() + 1
    mean = np.asarray(X.mean(axis=0)).ravel()
    variance = np.asarray(X.power(2).mean(axis=0)).ravel() - mean**2
    factor = 1 / np.sqrt(variance + 300 / (C * rows))[:, None]

    def unpack(flat):
        W = flat[classes:].reshape(-1, classes) * factor
        return W, flat[:classes] - mean @ W

    def objective(flat):
        W, intercepts = unpack(flat)
        log_p = special.log_softmax(X @ W + intercepts, axis=1)
        G = np.exp(log_p) / rows
        G[np.arange(rows), y] -= 1 / rows
        slope = (X.T @ G - np.outer(mean, G.sum(axis=0)) + W / (C * rows)) * factor
        value = -log_p[np.arange(rows), y].mean() + (W**2).sum() / (2 * C * rows)
        return value, np.r_[G.sum(axis=0), slope.ravel()]

    start, options = np.zeros((X.shape[1] + 1) * classes), {"maxiter": 400, "ftol": 1e-8}
    found = optimize.minimize(objective, start, jac=True, method="L-BFGS-B", options=options)
    return found.fun, *unpack(found.x)


def prepare(folder, case):
    """Writes the case's files, unless they are there."""
    facts = folder / f"{case}.json"
    if not facts.exists():
        X, y, C = make(folder, case)
        cut = len(y) * 9 // 10
        for split, rows in (("train", slice(cut)), ("test", slice(cut, None))):
            datasets.dump_svmlight_file(X[rows], y[rows], str(folder / f"{case}.{split}"))
        best = top1 = float("nan")
        if not case.startswith("wordnet"):
            X = X[:, np.unique(X[:cut].indices)]
            best, W, intercepts = optimum(X[:cut], y[:cut], C)
            top1 = np.mean((X[cut:] @ W + intercepts).argmax(axis=1) == y[cut:])
        facts.write_text(json.dumps({"C": C, "objective": best, "top1": top1}))
    return json.loads(facts.read_text())


def measure(folder, rotamax, case, options):
    def last_epoch(split, *more):
        command = [rotamax, "train", folder / f"{case}.train", "--no-save", "--json", *more]
        command += ["--threads", "2", "--validation", folder / f"{case}.{split}", *options]
        report = json.loads(subprocess.run(command, check=True, capture_output=True).stdout)
        return report["C"], report["epochs"][-1]["validation"]

    best = prepare(folder, case)
    _, fitted = last_epoch("train", "-C", str(best["C"]))
    default_c, tested = last_epoch("test")
    return (
        f"{case:18} C = {best['C']:2}: F {fitted['objective']:.4f} (best {best['objective']:.4f})"
        f"   default C = {default_c:<8.3g} top-1 {tested['top1']:.2%} (best's {best['top1']:.2%})"
    )


def main(arguments):
    end = arguments.index("--") if "--" in arguments else len(arguments)
    (folder, rotamax, *cases), options = arguments[:end], arguments[end + 1 :]
    cases = cases or [
        *(f"words+{extra}" for extra in EXTRA_COLUMNS),
        *("counts+plain", "counts+price", "documents", "table", *BUNDLED),
    ]
    with ThreadPoolExecutor(4) as pool:
        for line in pool.map(lambda case: measure(Path(folder), rotamax, case, options), cases):
            print(line, flush=True)


if __name__ == "__main__":
    main(sys.argv[1:])
