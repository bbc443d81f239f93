"""The stated probabilities must be true of new rows, on data of many kinds."""

import os

import numpy as np
import pytest
from sklearn.feature_extraction.text import TfidfVectorizer
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import log_loss
from threadpoolctl import threadpool_limits

from .drawn import Table, quality, repeated, split, texts, train, vectors


@pytest.mark.parametrize("signal", [0.0, 0.03])
def test_a_weak_signal_gives_unsure_answers(signal: float) -> None:
    known, new = split(texts(14_000, 4, signal), 6000)
    assert abs(quality(train(known), new).excess) < 0.06


def test_classes_that_need_large_weights_give_sure_answers() -> None:
    numbers = np.random.default_rng(0).normal(size=(9000, 24))
    grades = np.searchsorted([-4, -1.2, 1.2, 4], numbers.sum(axis=1))
    known, new = split({"label": grades, "vector": numbers}, 4000)
    assert abs(quality(train(known), new).excess) < 0.06


def test_rows_that_share_only_a_postcode_are_not_held_out_together() -> None:
    draw = np.random.default_rng(0)
    postcodes = draw.integers(1000, size=25_000)
    table = {"postcode": postcodes, "town": postcodes // 2, "price": draw.random(25_000)}
    known, new = split(table | {"label": draw.integers(10, size=1000)[postcodes]}, 20_000)
    assert abs(quality(train(known), new).excess) < 0.02


def best_of_scikit_learn(known: Table, new: Table) -> tuple[float, float]:
    """The log-loss and the top-1 of the `C` that suits the new rows best."""
    if "text" in known:
        words = TfidfVectorizer(min_df=2).fit(known["text"])
        rows, new_rows = words.transform(known["text"]), words.transform(new["text"])
    else:
        rows, new_rows = (it["vector"] / it["vector"].shape[1] ** 0.5 for it in (known, new))
    with threadpool_limits(1):
        models = [
            LogisticRegression(C=c, tol=1e-3).fit(rows, known["label"]) for c in (0.3, 1, 3, 10, 30)
        ]
    labels = new["label"]
    return min(
        (log_loss(labels, it.predict_proba(new_rows)), it.score(new_rows, labels)) for it in models
    )


# The variable widens the sweep. It is low so that the test is quick. Raise it after a change to the
# recipe. journal/calibration.md has the result of a wide one.
@pytest.mark.parametrize("seed", range(int(os.environ.get("ROTAMAX_DRAWN_SETS", "8"))))
def test_drawn_data_is_learnt_about_as_scikit_learn_learns_its_clean_form(seed: int) -> None:
    draw = np.random.default_rng(seed)
    rows, classes = int(draw.choice([2000, 4000, 8000])), int(draw.choice([2, 5, 20]))
    table = texts(rows + 5000, classes, draw.uniform(0, 0.4), seed)
    if seed % 2:
        length, signal = int(draw.choice([16, 64])), draw.uniform(0, 0.5)
        table = {"label": table["label"], "vector": vectors(table["label"], length, signal, seed)}
    best_loss, its_top1 = best_of_scikit_learn(*split(table, rows))
    if "vector" in table:
        table["vector"] *= draw.lognormal(sigma=draw.choice([0, 1]), size=(rows + 5000, 1))
    known, new = split(table, rows)
    known["weight"] = np.r_[draw.choice([1, rows / 10]), np.ones(rows - 1)]
    found = quality(train(repeated(known, draw.integers(1, draw.choice([2, 5]), rows))), new)
    assert abs(found.excess) < 0.1
    assert found.top1 > its_top1 - 0.1
    assert found.log_loss < 1.1 * best_loss + 0.1
