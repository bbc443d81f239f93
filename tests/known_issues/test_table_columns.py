"""Columns of a table that matter only together, and number columns that need few bins or many."""

import numpy as np
import pandas as pd
from sklearn.linear_model import LogisticRegression

from .clusters import run


def top1(numbers: np.ndarray, labels: np.ndarray, rows: int, *options: object, out: str) -> float:
    """Trains on the first `rows` of a table of number columns, and tests on its last 4,000."""
    table = pd.DataFrame(numbers).add_prefix("x")
    columns = [f"--number-column={name}" for name in table]
    table["label"] = labels
    table[:rows].to_parquet("train.parquet", index=False)
    table[-4000:].to_parquet("test.parquet", index=False)
    run("train", "train.parquet", *columns, *options, "--threads", 2, "--out", out)
    return float(run("evaluate", out, "test.parquet", "--threads", 2)["top1"])


def test_a_discount_is_learnt_from_two_prices() -> None:
    labels, prices = np.arange(12_000) % 3, np.random.default_rng(0).lognormal(3, 1, 12_000)
    paid = prices * np.array([1, 0.8, 0.6])[labels]
    assert top1(np.c_[prices, paid], labels, 8000, out="model") > 0.95


def test_a_column_with_fine_detail_keeps_its_bins() -> None:
    numbers = np.random.default_rng(0).random((9000, 3))
    labels = (8 * numbers[:, 0]).astype(int) % 2
    assert top1(numbers, labels, 2400, out="model") > 0.95


def test_a_warm_start_that_gets_other_bins_is_as_good_as_a_cold_one() -> None:
    numbers = np.random.default_rng(0).normal(size=(14_000, 30))
    # Only two columns have enough values to get more bins, at about 6,400 rows.
    numbers[:, 2:] = numbers[:, 2:].round().clip(-1, 1)
    sums = numbers[:, :2].sum(axis=1)
    labels = np.searchsorted(np.quantile(sums, [0.2, 0.4, 0.6, 0.8]), sums)
    top1(numbers, labels, 6350, out="parent")
    warm = top1(numbers, labels, 6450, "--warm-start", "parent", out="warm")
    assert warm > top1(numbers, labels, 6450, out="cold") - 0.01


def test_a_small_noisy_table_is_learnt_as_well_as_by_a_plain_regression() -> None:
    draw = np.random.default_rng(0)
    numbers = draw.normal(size=(5000, 20))
    scores = numbers @ draw.normal(size=(20, 5)) / 20**0.5
    labels = (scores + draw.gumbel(size=(5000, 5))).argmax(axis=1)
    plain = LogisticRegression().fit(numbers[:1000], labels[:1000])
    wanted = plain.score(numbers[1000:], labels[1000:])
    assert top1(numbers, labels, 1000, out="model") > wanted - 0.02


def test_a_product_of_columns_keeps_the_bins_that_bend_their_trends() -> None:
    sides = np.random.default_rng(0).uniform(1, 10, (12_000, 4))
    labels = np.searchsorted([250, 600, 1200], sides.prod(axis=1))
    assert top1(sides, labels, 8000, out="model") > 0.93


def test_a_weighted_sum_outlasts_a_warm_start_and_a_compact_file() -> None:
    draw = np.random.default_rng(0)
    numbers = draw.normal(size=(24_400, 20))
    labels = np.searchsorted([-4, -1, 1, 4], numbers @ draw.normal(size=20))
    parent = top1(numbers, labels, 20_000, out="parent")
    warm = top1(numbers, labels, 20_400, "--warm-start", "parent", out="warm")
    run("compact", "warm", "--out", "warm.rmx")
    compact = run("evaluate", "warm.rmx", "test.parquet")["top1"]
    assert parent > 0.92 and warm > parent - 0.01 and compact > warm - 0.005
