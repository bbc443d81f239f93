"""Rows that lack a part of the model get true probabilities, and so do those that have them all."""

import numpy as np
import pytest

from .drawn import Table, quality, split, take, texts, train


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
