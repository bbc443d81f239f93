"""What is fitted on held-out rows suits new ones, whatever groups or gaps the rows have."""

from collections.abc import Callable

import numpy as np
import pytest

from .clusters import LocalCluster, run
from .drawn import Table, quality, split, take, texts, train, vectors


def as_columns(name: str, values: np.ndarray) -> Table:
    return {f"{name}{at}": column for at, column in enumerate(values.T)}


@pytest.mark.parametrize("has_text", [False, True])
def test_orders_that_share_the_sizes_of_their_product_are_no_variants(has_text: bool) -> None:
    draw, classes = np.random.default_rng(0), np.arange(300) % 20
    sizes, products = np.exp(vectors(classes, 3, 1)).round(2), draw.integers(300, size=9000)
    table = {"label": classes[products], "price": draw.lognormal(size=9000).round(4)}
    table |= as_columns("price", sizes[products])
    table |= {"text": draw.choice(["web", "shop"], size=9000)} if has_text else {}
    known, new = split(table, 6000)
    told = quality(train(known, "--copies", "recurring"), new)
    found = quality(train(known), new)
    assert found.top1 > told.top1 - 0.02 and found.log_loss < told.log_loss + 0.05, (found, told)


@pytest.mark.parametrize(("name", "columns"), [("price", 3), ("town", 6)])
def test_columns_that_are_fixed_within_a_class_give_sure_answers(name: str, columns: int) -> None:
    draw = np.random.default_rng(0)
    labels = draw.integers(100, size=9000)
    table = {"label": labels} | as_columns(name, draw.normal(size=(100, columns))[labels])
    known, new = split(table | {"price": draw.normal(size=9000)}, 6000)
    found = quality(train(known), new)
    assert found.top1 > 0.99 and found.excess > -0.05, found


@pytest.mark.parametrize(("classes", "sellers"), [(100, 2), (1000, 2)])
def test_new_sellers_get_true_probabilities_if_a_class_has_few(classes: int, sellers: int) -> None:
    known, new = split(texts(23_000, classes, 0.35 if classes < 1000 else 0.8), 20_000)
    seller = sellers * known["label"] + np.random.default_rng(1).integers(sellers, size=20_000)
    alone, found = quality(train(known), new), quality(train(known | {"seller": seller}), new)
    assert found.log_loss < 1.15 * alone.log_loss, (found, alone)


def test_a_solved_table_is_not_flattened_by_sellers_that_have_whole_classes() -> None:
    draw = np.random.default_rng(0)
    labels = draw.integers(60, size=9000)
    known, new = split({"label": labels} | as_columns("price", vectors(labels, 8, 1.5)), 6000)
    known["seller"] = 2 * known["label"] + draw.integers(2, size=6000)
    assert abs(quality(train(known), new).excess) < 0.05


def readings_with_gaps(classes: int) -> tuple[Table, Table]:
    """The columns share a level, so a gap leaves a row's scores far off. The new rows are whole."""
    draw = np.random.default_rng(0)
    labels = draw.integers(classes, size=11_000)
    readings = vectors(labels, 10, 1.3) + 8 * draw.normal(size=(11_000, 1))
    readings[:8000][draw.random((8000, 10)) < 0.05] = np.nan
    return split({"label": labels} | as_columns("price", readings), 8000)


@pytest.mark.parametrize(("classes", "options"), [(5, []), (40, ["--epochs", 11])])
def test_a_few_empty_cells_leave_whole_rows_as_sure_as_they_are_right(
    classes: int, options: list[object], local_cluster: Callable[..., LocalCluster]
) -> None:
    known, new = readings_with_gaps(classes)
    model = train(take(known, slice(7000)), *options)
    assert abs(quality(model, new).excess) < 0.08
    assert abs(quality(model, take(known, slice(7000, None))).excess) < 0.12

    job = ["train.parquet", *options, *(f"--number-column=price{it}" for it in range(10))]
    expected = run("train", *job, "--no-save")["fingerprint"]
    assert local_cluster(nodes=2).run("submit", *job, "--wait")["fingerprint"] == expected
