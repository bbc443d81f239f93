"""Open bugs that are what is left of others: the fix covers the usual case, but not these."""

import csv
import io
import json
from pathlib import Path

import numpy as np
import pytest
from sklearn.datasets import dump_svmlight_file

import rotamax

from . import known_issue, symptom
from .clusters import attempt, run, write_table


@known_issue("first-loss-is-low-on-rows-of-another-scale")
def test_first_loss_is_low_on_rows_of_another_scale():
    random = np.random.default_rng(1)
    weights = random.normal(size=(20, 70))
    for name, strength, unit in [("old.svm", 8, 1), ("new.svm", 1, 0.1)]:
        x = random.normal(size=(5000, 20))
        y = (x @ weights * strength + random.gumbel(size=(5000, 70))).argmax(axis=1)
        dump_svmlight_file(x * unit, y, name)
    options = ["--exact", "--threads", 2]
    run("train", "old.svm", *options, "-C", 1e4, "--epochs", 40, "--out", "parent")
    true = run("evaluate", "parent", "new.svm")["log_loss"]
    report = run("train", "new.svm", *options, "--warm-start", "parent", "--no-save")
    first = report["epochs"][0]["loss"]
    symptom(first < 0.9 * true, f"the first loss is {first:.2f}, and the parent's is {true:.2f}")


def _draw(random, scores):
    """Draws each row's class from the softmax of its scores."""
    return (scores + random.gumbel(size=scores.shape)).argmax(axis=1)


def _log_loss(x, y) -> float:
    """Trains on all but the first 4,000 rows, and tests on those."""
    return rotamax.train(x[4000:], y[4000:], threads=2).evaluate(x[:4000], y[:4000])["log_loss"]


@known_issue("spikes-in-a-useful-tiny-column-give-extreme-scores")
@pytest.mark.parametrize("training_spikes", [0, 1])
def test_spikes_in_a_useful_tiny_column_give_extreme_scores(training_spikes):
    random = np.random.default_rng(1)
    x = random.normal(size=(14_000, 10))
    y = _draw(random, x @ random.normal(size=(10, 5)))
    x[:, 9] *= 1e-6
    x[: 4000 + training_spikes : 1000, 9] = 0.5
    without, with_it = _log_loss(x[:, :9], y), _log_loss(x, y)
    symptom(with_it > 1.5 * without, f"log-loss rises from {without:.2f} to {with_it:.2f}")


@known_issue("tiny-column-beside-unit-rows-is-not-learnt")
def test_tiny_column_beside_unit_rows_is_not_learnt():
    random = np.random.default_rng(1)
    words, rate = random.normal(size=(14_000, 20)), random.normal(size=(14_000, 1))
    words /= np.linalg.norm(words, axis=1, keepdims=True)
    y = _draw(random, words @ random.normal(size=(20, 3)) + rate * [-3, 0, 3])
    large, tiny = (_log_loss(np.hstack([words, rate * unit]), y) for unit in (0.3, 1e-4))
    symptom(tiny > 1.1 * large, f"log-loss is {tiny:.2f}, and {large:.2f} in other units")


def _write_both_ways(header, stray, valid):
    """Writes rows of which one has a stray quote. A CSV library gives `valid` the same bytes."""
    write_table("rows.csv", ",".join(header), stray)
    text = io.StringIO()
    csv.writer(text, lineterminator="\n").writerows([header, *valid])
    assert Path("rows.csv").read_text() == text.getvalue()


@known_issue("stray-quote-swallows-a-few-rows")
@pytest.mark.parametrize(
    ("label", "text"),
    [("lids", "a width of 12"), ("c1", " I paid 12"), ("c1", "he said hello")],
    ids=["unknown label", "prose", "no number"],
)
def test_stray_quote_swallows_a_few_rows(label, text):
    others = [(f"c{row % 2}", f"item {row}") for row in range(200)]
    rows = [("c0", '"best cup'), (label, f'{text}"'), *others]
    _write_both_ways(["label", "text"], rows, [("c0", f"best cup\n{label},{text}"), *others])
    outcome = attempt("train", "rows.csv", "--out", "model")
    read = run("evaluate", "model", "rows.csv")["rows"] if outcome.status == 0 else len(rows)
    symptom(read < len(rows), f"{read} of {len(rows)} rows are read")


@known_issue("stray-quote-swallows-a-few-rows")
def test_stray_quote_swallows_a_row_of_one_column():
    write_table("train.csv", "label,text", [("cups", "best cup"), ("lids", "a lid")] * 10)
    run("train", "train.csv", "--out", "model")
    _write_both_ways(["text"], [['"best cup'], ['a lid of 12"']], [["best cup\na lid of 12"]])
    outcome = attempt("predict", "model", "rows.csv")
    answers = len(outcome.output.splitlines())
    symptom(outcome.status == 0 and answers == 1, "two rows get one answer")


def _classes(model: str) -> set[str]:
    return set(json.loads(Path(model, "labels.json").read_text()))


@known_issue("unusual-tsv-header-becomes-a-class")
@pytest.mark.parametrize(
    "lines",
    [
        # Half of these rows are, like the header, a label that no other row has and one word.
        [f"c{row % 150}\tw{row % 2}\n" for row in range(200)],
        [f"{label}\t3 red cups on a shelf\n" for label in ["aisle", "shelf"] * 100],
        [f"c{row % 2}\t3 red cups on a shelf\n" for row in range(7)],
    ],
    ids=["rows of the same shape", "the name is a label", "few rows"],
)
def test_unusual_tsv_header_becomes_a_class(lines):
    Path("rows.tsv").write_text("".join(["aisle\twording\n", *lines]))
    outcome = attempt("train", "rows.tsv", "--out", "model")
    is_row = outcome.status == 0 and run("evaluate", "model", "rows.tsv")["rows"] > len(lines)
    symptom(is_row and "aisle" in _classes("model"), "the header is a row of a class")
