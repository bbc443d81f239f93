"""A column that lies far from zero is learnt however many rows lack it, and so is its absence."""

from pathlib import Path

import numpy as np
import pytest

from . import drawn
from .clusters import attempt, run


def write(path: str, share: float, rows: int = 2000, spread: float = 2) -> str:
    """Words give a row's family, and its year gives the class in that. This `share` of the rows
    have no year, and are all of the latest class. The words of a row have length 1."""
    draw, lines = np.random.default_rng([rows, int(1000 * share)]), []
    for row in range(rows):
        family, age = draw.integers(10), 2 if row < share * rows else draw.integers(3)
        words = [
            *(20 * family + draw.choice(20, 2, replace=False)),
            *(200 + draw.choice(500, 2, replace=False)),
        ]
        year = f" 900:{draw.normal(1990 + 5 * spread * age, spread):.3f}" * (row >= share * rows)
        lines.append(f"{3 * family + age} {' '.join(f'{it}:0.5' for it in sorted(words))}{year}\n")
    Path(path).write_text("".join(lines))
    return path


def train(path: str, *options: object, out: str = "model") -> str:
    run("train", path, *options, "--threads", 2, "--out", out)
    return out


def assert_both_kinds_of_row_are_answered(model: str, spread: float = 2) -> None:
    for share in 0, 1:
        figures = run("evaluate", model, write("test.svm", share, spread=spread), "--threads", 2)
        assert figures["top1"] > 0.85, "without a year" if share else "with a year"


@pytest.mark.parametrize("share", [0.01, 0.02, 0.05, 0.3, 0.6, 0.9])
@pytest.mark.parametrize("spread", [2, 0.2])
def test_years_and_their_absence_are_both_learnt(share: float, spread: float) -> None:
    assert_both_kinds_of_row_are_answered(train(write("train.svm", share, 30_000, spread)), spread)


def test_a_compact_model_knows_and_names_the_absence() -> None:
    run("compact", train(write("train.svm", 0.05, 30_000)), "--out", "model.rmx")
    assert_both_kinds_of_row_are_answered("model.rmx")
    answers = attempt("predict", "model.rmx", write("test.svm", 1, 1), "--explain").output
    assert "900 is missing" in answers


@pytest.mark.parametrize(("before", "now"), [(0.05, 0.05), (0, 0.3), (0.3, 0.7), (0.7, 0.05)])
def test_a_warm_start_learns_both(before: float, now: float) -> None:
    parent = train(write("old.svm", before, 30_000), out="parent")
    child = train(write("new.svm", now, 31_000), "--warm-start", parent, "--same-indices")
    assert_both_kinds_of_row_are_answered(child)


@pytest.mark.parametrize(("columns", "share"), [(24, 0.05), (60, 0.02), (60, 0.4), (200, 0.1)])
def test_any_number_of_such_columns_are_learnt(columns: int, share: float) -> None:
    labels = np.arange(12_000) % 10
    numbers = drawn.vectors(labels, columns, 2.5 / columns**0.5)
    is_known = np.random.default_rng(1).random(numbers.shape) >= share

    def top1(centre: float) -> float:
        known, new = drawn.split({"label": labels, "values": (centre + numbers) * is_known}, 8000)
        return drawn.quality(drawn.train(known), new).top1

    assert top1(2000) > top1(0) - 0.03


@pytest.mark.parametrize(("before", "now"), [(0, 0.3), (0.97, 0.1)])
def test_a_few_new_rows_teach_what_the_parent_hardly_saw(before: float, now: float) -> None:
    old, new = write("old.svm", before, 12_000), write("new.svm", now, 600)
    Path("all.svm").write_text(Path(old).read_text() + Path(new).read_text())

    def log_loss(*options: object) -> float:
        return float(
            run("evaluate", train("all.svm", *options), write("test.svm", now))["log_loss"]
        )

    assert log_loss("--warm-start", train(old, out="parent")) <= 1.05 * log_loss()
