"""Open bugs that are what is left of others: the fix covers the usual case, but not these."""

import csv
import io
import json
from pathlib import Path

import numpy as np
import pytest
from sklearn.datasets import dump_svmlight_file

from . import known_issue, symptom
from .clusters import attempt, run, write_table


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


@known_issue("tsv-quotes-look-like-plain-text")
def test_quoted_texts_of_numbered_labels_depend_on_the_header():
    rows = '1\t"red cup"\n2\t"blue lid"\n' * 10
    Path("whole.tsv").write_text('"label"\t"text"\n' + rows)
    Path("bare.tsv").write_text(rows)
    whole, bare = (
        run("train", name, "--char-ngrams", "2-4", "--no-save")["fingerprint"]
        for name in ["whole.tsv", "bare.tsv"]
    )
    symptom(whole != bare, "the file gives another model without its header")


@known_issue("tsv-quotes-look-like-plain-text")
def test_quoted_line_break_before_a_tab_gets_two_answers():
    Path("train.tsv").write_text("cups\tred cup\nlids\tblue lid\n" * 10)
    run("train", "train.tsv", "--out", "model")
    Path("rows.tsv").write_text('label\ttext\ncups\t"red cup\nlids\tof 12"\n')
    outcome = attempt("predict", "model", "rows.tsv")
    answers = len(outcome.output.splitlines())
    symptom(outcome.status == 0 and answers != 1, f"one row has {answers} answers")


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


@known_issue("few-new-tiny-columns-are-learnt-slowly")
def test_few_new_tiny_columns_are_learnt_slowly():
    random = np.random.default_rng(0)
    weights = 0.3 * random.normal(size=(100, 10))
    for name, varies in [("last", 0), ("this", 1), ("test", 1)]:
        x = random.normal(size=(8000, 100))
        x[:, :4] *= varies
        y = (x @ weights + random.gumbel(size=(len(x), 10))).argmax(axis=1)
        x[:, :4] = 0.005 + 0.001 * x[:, :4]
        dump_svmlight_file(x, y, f"{name}.svm", zero_based=False)
    run("train", "last.svm", "--out", "parent")
    run("train", "this.svm", "--warm-start", "parent", "--out", "warm")
    run("train", "this.svm", "--out", "cold")
    warm, cold = (run("evaluate", it, "test.svm")["log_loss"] for it in ["warm", "cold"])
    symptom(warm > 1.02 * cold, f"the log-loss is {warm:.3f}, and {cold:.3f} without a parent")
