"""What says nothing new of the labels costs a model at most two points of top-1.

Each seed draws the size and the structure of its data, in each of the forms that users bring.
"""

from collections.abc import Callable

import numpy as np
import pytest

from .drawn import Table, quality, repeated, split, take, texts, train, vectors

NEW_ROWS = 6000
FORMS = ["matrix", "numbers", "text and numbers", "text and vector"]
Draw = np.random.Generator


def draw_table(form: str, draw: Draw) -> Table:
    """The readings share a few large factors, which say nothing of the label."""
    rows, classes = NEW_ROWS + int(draw.integers(6000, 9000)), int(draw.integers(10, 40))
    columns, factors, seed = (int(draw.integers(*it)) for it in [(12, 24), (1, 3), (1 << 30,)])
    table = texts(rows, classes, 0.15, seed)
    shared = draw.normal(size=(rows, factors)) @ draw.normal(size=(factors, columns))
    readings = vectors(table["label"], columns, 0.9, seed) + draw.uniform(3, 20) * shared
    if "text" not in form:
        del table["text"]
    if "numbers" in form:
        return table | {f"price{at}": column for at, column in enumerate(readings.T)}
    return table | {"values" if form == "matrix" else "vector": readings}


def with_unrelated_columns(table: Table, draw: Draw) -> Table:
    rows = len(table["label"])
    category, noise = draw.integers(40, size=rows), draw.normal(size=(rows, 6))
    if "values" in table:
        return table | {"values": np.hstack([table["values"], np.eye(40)[category], noise])}
    numbers = {f"price{100 + at}": column for at, column in enumerate(noise.T)}
    return table | numbers | {"town": category}


def in_other_units(table: Table, draw: Draw) -> Table:
    def converted(column: np.ndarray) -> np.ndarray:
        shift, power = draw.normal(0, 100, column.shape[1:]), draw.uniform(-1, 1, column.shape[1:])
        return np.asarray((column + shift) * 10 ** (power + draw.integers(-3, 4)))

    return table | {name: converted(it) for name, it in table.items() if it.dtype.kind == "f"}


def joined(first: Table, second: Table) -> Table:
    return {name: np.concatenate([first[name], second[name]]) for name in first}


def with_repeated_rows(known: Table, draw: Draw) -> Table:
    return repeated(known, draw.integers(2, 5, size=len(known["label"])))


def with_light_wrong_rows(known: Table, draw: Draw) -> Table:
    rows = len(known["label"])
    wrong = {"label": (known["label"] + 1) % (known["label"].max() + 1)}
    light = known | wrong | {"weight": np.full(rows, 10 ** draw.uniform(-4, -2))}
    return joined(known | {"weight": np.ones(rows)}, light)


def with_missing_parts(known: Table, draw: Draw) -> Table:
    """Each part is missing in a twentieth of the rows. The numbers together are one part."""
    lacks_text, lacks_numbers = draw.random((2, len(known["label"]))) < 0.05
    known = take(known, np.arange(len(lacks_text)))
    for name, column in known.items():
        if name == "text":
            column[lacks_text] = ""
        elif name != "label":
            column[lacks_numbers] = 0 if name == "values" else np.nan
    return known


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("form", FORMS)
def test_no_nuisance_costs_over_two_points(form: str, seed: int) -> None:
    draw = np.random.default_rng([seed, FORMS.index(form)])
    table = draw_table(form, draw)

    def top1(table: Table, spoil: Callable[[Table, Draw], Table] = lambda it, _: it) -> float:
        new, known = split(table, NEW_ROWS)
        return quality(train(spoil(known, draw)), new).top1

    plain = top1(table)
    assert 0.6 < plain < 0.99
    found = {it.__name__: top1(it(table, draw)) for it in (with_unrelated_columns, in_other_units)}
    for spoil in with_repeated_rows, with_light_wrong_rows, with_missing_parts:
        found[spoil.__name__] = top1(table, spoil)
    assert min(found.values()) > plain - 0.02, (plain, found)
