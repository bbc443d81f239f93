"""Dense columns that rise and fall together are learnt well, whatever else the rows have."""

import numpy as np
import pytest

from .clusters import run
from .drawn import Table, quality, split, take, texts, train, vectors


def readings(rows: int, classes: int, level: float) -> tuple[Table, np.ndarray]:
    table = texts(rows, classes, 0.1)
    shared = level * np.random.default_rng(1).normal(size=(rows, 1))
    return table, vectors(table["label"], 20, 1) + shared


def as_columns(numbers: np.ndarray) -> Table:
    return {f"price{at}": column for at, column in enumerate(numbers.T)}


def test_number_columns_beside_a_text_do_as_well_as_a_vector_in_many_classes() -> None:
    table, numbers = readings(16_000, 200, 10)
    found = []
    for columns in {"vector": numbers}, as_columns(numbers):
        known, new = split(table | columns, 12_000)
        found.append(quality(train(known), new).top1)
    assert found[1] > found[0] - 0.03, found


@pytest.mark.parametrize("form", ["table", "matrix"])
def test_split_laps_warm_starts_and_compact_files_keep_the_detail(form: str) -> None:
    table, numbers = readings(12_000, 30, 100)
    if form == "table":
        table |= as_columns(numbers)
    else:
        category = np.eye(60)[np.random.default_rng(2).integers(60, size=len(numbers))]
        table = {"label": table["label"], "values": np.hstack([category, numbers])}
    known, new = split(table, 9000)
    whole = quality(train(take(known, slice(8900)), out="parent"), new).top1
    assert whole > 0.75
    run("compact", "parent", "--out", "parent.rmx")
    assert quality("parent.rmx", new).top1 > whole - 0.005
    assert quality(train(known, "--warm-start", "parent", "--epochs", 1), new).top1 > whole - 0.02
    assert quality(train(known, "--part-rows", 2000, out="split"), new).top1 > whole - 0.03
