"""Dense columns that rise and fall together are learnt well, whatever else the rows have."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

from .clusters import LocalCluster, run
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


@pytest.mark.parametrize("unit", [0.05, 100])
def test_a_one_hot_category_does_not_starve_columns_that_say_more(
    local_cluster: Callable[..., LocalCluster], unit: float
) -> None:
    draw = np.random.default_rng(0)
    labels = draw.integers(200, size=7000)
    numbers = unit * vectors(labels, 10, 1.5)
    found = []
    for values in numbers, np.hstack([numbers, np.eye(200)[draw.integers(200, size=7000)]]):
        known, new = split({"label": labels, "values": values}, 4000)
        found.append(quality(train(known), new).top1)
    assert found[1] > found[0] - 0.02, found
    run("compact", "model", "--out", "model.rmx")
    assert quality("model.rmx", new).top1 > found[1] - 0.005
    run("audit", "model", "train.parquet", "--blocks", "all")
    expected = run("train", "train.parquet", "--no-save")
    job = local_cluster(nodes=2).run("submit", "train.parquet", "--wait")
    assert (job["fingerprint"], job["findings"]) == (expected["fingerprint"], expected["findings"])
    assert job["findings"]["dense_factor"] > 1


@pytest.mark.parametrize("classes", [1500, 4200])
def test_a_one_hot_category_does_not_starve_columns_in_large_data(classes: int) -> None:
    draw = np.random.default_rng(0)
    labels = draw.integers(classes, size=75_000)
    cells = (100 * vectors(labels, 16, 1.3)).round().astype(int).tolist()
    lines = [
        " ".join([str(label), *(f"{at}:{it}" for at, it in enumerate(row, 1))])
        for label, row in zip(labels, cells, strict=True)
    ]
    categories = draw.integers(17, 217, size=len(lines))
    found = []
    for rows in lines, [f"{line} {it}:1" for line, it in zip(lines, categories, strict=True)]:
        Path("train.svm").write_text("\n".join(rows[:70_000]))
        Path("test.svm").write_text("\n".join(rows[70_000:]))
        run("train", "train.svm", "--threads", 4, "--out", "model")
        found.append(run("evaluate", "model", "test.svm")["top1"])
    assert found[1] >= found[0] - 0.02, found


def test_a_cluster_tries_the_same_few_classes_of_many(
    local_cluster: Callable[..., LocalCluster],
) -> None:
    draw = np.random.default_rng(0)
    labels = np.arange(45_000) % 4500
    values = np.hstack([100 * vectors(labels, 16, 1.5), np.eye(20)[draw.integers(20, size=45_000)]])
    train({"label": labels, "values": values}, "--epochs", 3)
    job = ["train.parquet", "--epochs", 3, "--label-weight", "0=2", "--label-weight", "14=2"]
    expected = run("train", *job, "--no-save")
    assert expected["findings"]["dense_factor"] > 1
    found = local_cluster(nodes=2).run("submit", *job, "--wait")
    assert found["fingerprint"] == expected["fingerprint"]


def test_many_readings_with_a_long_tailed_level_do_not_fit_their_noise() -> None:
    draw = np.random.default_rng(1)
    labels = draw.integers(100, size=8000)
    values = vectors(labels, 128, 0.4) + 10 * draw.lognormal(size=(8000, 1))
    known, new = split({"label": labels, "values": values}, 5000)
    # Release 0.11.0 has 0.869.
    assert quality(train(known), new).top1 > 0.885


def test_a_cluster_says_how_far_an_exact_job_has_ended_from_its_optimum(
    local_cluster: Callable[..., LocalCluster],
) -> None:
    table, numbers = readings(3000, 200, 100)
    train({"label": table["label"], "values": numbers}, "--epochs", 1)
    options = ["train.parquet", "--exact", "-C", 1]
    expected = run("train", *options, "--no-save")
    job = local_cluster(nodes=2).run("submit", *options, "--wait")
    assert (job["findings"], job["warnings"]) == (expected["findings"], expected["warnings"])
    assert "far from its optimum" in job["warnings"][-1]
