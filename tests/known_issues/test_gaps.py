"""Rows that lack a part of the model get true probabilities, and so do those that have them all."""

import numpy as np
import pytest

from . import known_issue, symptom
from .drawn import Table, quality, split, take, texts, train, vectors


def texts_with_their_vectors() -> tuple[Table, Table]:
    table = texts(12_000, 20, 0.25)
    topics = [[int(word[1:]) // 100 for word in text.split()] for text in table["text"]]
    counts = np.array([np.bincount(row, minlength=40)[:20] for row in topics]) + 0.1
    return split(table | {"vector": counts}, 8000)


def assert_each_kind_of_row_is_calibrated(model: str, new: Table) -> None:
    for gap in {}, {"vector": np.nan * new["vector"]}, {"text": np.full(len(new["text"]), "")}:
        assert abs(quality(model, new | gap).excess) < 0.05, list(gap)


@pytest.mark.parametrize("share", [0, 0.02, 0.5, 0.95])
def test_whatever_share_of_the_rows_lack_the_vector(share: float) -> None:
    known, new = texts_with_their_vectors()
    known["vector"][: int(8000 * share)] = np.nan
    assert_each_kind_of_row_is_calibrated(train(known), new)


def test_a_warm_start_keeps_the_factors() -> None:
    known, new = texts_with_their_vectors()
    known["vector"][::50] = np.nan
    parent = train(take(known, slice(7850)), out="parent")
    assert_each_kind_of_row_is_calibrated(train(known, "--warm-start", parent), new)


def test_rows_without_the_vector_may_have_poorer_texts() -> None:
    known, new = texts_with_their_vectors()
    poor = texts(12_000, 20, 0.1, seed=1) | {"vector": np.full((12_000, 20), np.nan)}
    both = {name: np.concatenate([known[name], poor[name][:4000]]) for name in known}
    assert abs(quality(train(both), take(poor, slice(4000, None))).excess) < 0.05
    assert abs(quality("model", new).excess) < 0.05


def with_a_broad_class(rows: int) -> Table:
    """Class 0 has an eighth of the rows, and its texts have any rare words."""
    table, draw = texts(rows, 60, 0.6), np.random.default_rng(1)
    is_broad = (draw.random(rows) < 0.11) | (table["label"] == 0)
    rare = [" ".join(f"r{it}" for it in row) for row in draw.integers(3000, size=(rows, 5))]
    label = np.where(is_broad, 0, table["label"])
    return {"label": label, "text": np.where(is_broad, rare, table["text"])}


ROUGH = known_issue("rest-of-a-row-has-no-fitted-factor")


@pytest.mark.parametrize(
    "other",
    ["nothing", "vector", *(pytest.param(it, marks=ROUGH) for it in ("town", "price", "text2"))],
)
def test_a_broad_class_does_not_take_the_rows_that_lack_their_text(other: str) -> None:
    table, draw = with_a_broad_class(12_000), np.random.default_rng(2)
    label = table["label"]
    hint = np.where(draw.random(len(label)) < 0.5, label // 3, draw.integers(20, size=len(label)))
    others = {
        "town": hint,
        "price": vectors(label, 1, 2)[:, 0],
        "vector": vectors(label, 16, 0.3),
        "text2": np.array([f"h{it} n{draw.integers(50)}" for it in hint]),
    }
    known, new = split(table | {name: it for name, it in others.items() if name == other}, 9000)
    known["text"][:3] = ""
    model = train(known)
    found, of_unknown = (quality(model, new | {"text": np.full(3000, it)}) for it in ("", "qqq"))
    # The classes' frequencies alone give a loss of 3.95.
    assert found == of_unknown and found.log_loss < 4
    symptom(abs(found.excess) > 0.1, str(found))


def test_blank_rows_keep_the_class_that_they_had_in_training() -> None:
    known, _ = split(with_a_broad_class(9000), 9000)
    known["text"][:60], known["label"][:60] = "", 7
    found = quality(train(known), take(known, slice(60)))
    assert found.top1 == 1 and found.excess > -0.1


@ROUGH
def test_a_text_makes_up_for_a_missing_one_that_repeats_it() -> None:
    table = texts(12_000, 60, 0.3)
    known, new = split(table | {"text2": table["text"]}, 9000)
    found = quality(train(known), new | {"text2": np.full(3000, "")})
    symptom(found.excess < -0.1, str(found))


def test_allowing_for_missing_cells_leaves_whole_rows_alone() -> None:
    draw, rows, shares = np.random.default_rng(1), 2300, 1 / np.arange(1, 81)
    labels = draw.choice(80, size=rows, p=shares / shares.sum())
    table = {
        "label": labels,
        "price0": draw.normal(size=rows) + 0.1 * (labels % 3),
        "price1": draw.lognormal(size=rows),
        "size": draw.integers(2, size=rows),
        "town": np.minimum(draw.geometric(0.5, size=rows), 8),
    }
    table["price1"][:61] = np.nan
    known, new = split(table, 300)
    # The columns say next to nothing, and a model without any allowance has 3.41.
    assert quality(train(known), new).log_loss < 3.5


@known_issue("encoder-of-the-training-rows-takes-the-blend")
def test_an_encoder_that_has_learnt_the_training_rows_does_no_harm() -> None:
    known, new = split(texts(12_000, 30, 0.3), 9000)
    alone = quality(train(known), new).top1
    # It has the same means for all rows, but those that it was fitted to lie far closer to them.
    known["vector"] = vectors(known["label"], 32, 1.5) / 1.5
    new["vector"] = vectors(new["label"], 32, 0.4) / 0.4 / 2.5
    found = quality(train(known), new)
    symptom(found.top1 < alone - 0.02 or found.excess > 0.1, f"{found}, against {alone}")
