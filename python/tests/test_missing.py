"""Masks and Arrow's null scalars are missing values, wherever they are given."""

from collections.abc import Callable
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import rotamax

TEXTS = ["red cup", "blue mug", "tall pot"] * 8
MATRIX = np.tile(np.eye(3), (8, 1))
LABELS = np.array([10, 20, 30] * 8)
IS_GAP = np.arange(24) == 4

Form = Callable[[Any, Any], Any]
FORMS: dict[str, Form] = {
    "masked": lambda values, gaps: np.ma.array(values, mask=gaps),
    "list of masked": lambda values, gaps: list(np.ma.array(values, mask=gaps)),
    "list of scalars": lambda values, gaps: list(pa.array(values, mask=gaps)),
    "series of scalars": lambda values, gaps: pd.Series(list(pa.array(values, mask=gaps))),
}
each_form = pytest.mark.parametrize("form", FORMS.values(), ids=FORMS)


def fingerprint(*data: Any, **options: Any) -> str:
    return rotamax.train(*data, epochs=1, threads=1, **options).fingerprint


@each_form
@pytest.mark.parametrize("kind", [int, float, str, "datetime64[s]"])
@pytest.mark.parametrize("rows", [TEXTS, MATRIX], ids=["texts", "matrix"])
def test_a_hidden_label_is_refused(form: Form, kind: Any, rows: Any) -> None:
    labels = LABELS.astype(kind)
    model = rotamax.train(rows, form(labels, np.zeros(24, bool)), epochs=1, threads=1)
    assert model.fingerprint == fingerprint(rows, labels)
    for use in rotamax.train, model.evaluate:
        with pytest.raises(ValueError, match="row 4: the row has no label"):
            use(rows, form(labels, IS_GAP))


@each_form
@pytest.mark.parametrize("rows", [TEXTS, MATRIX], ids=["texts", "matrix"])
def test_the_estimator_refuses_a_hidden_label(form: Form, rows: Any) -> None:
    estimator = rotamax.SoftmaxClassifier(epochs=1, n_jobs=1).fit(rows, LABELS)
    for use in estimator.fit, estimator.score:
        with pytest.raises(ValueError, match="no label"):
            use(rows, form(LABELS, IS_GAP))


@each_form
def test_a_row_with_a_hidden_label_may_be_skipped(form: Form) -> None:
    with pytest.warns(UserWarning, match="bad rows were skipped: 1"):
        model = rotamax.train(TEXTS, form(LABELS, IS_GAP), max_bad_rows=1, threads=1)
    assert list(model.labels) == ["10", "20", "30"]


@each_form
@pytest.mark.parametrize("kind", [int, float])
@pytest.mark.parametrize("rows", [TEXTS, MATRIX], ids=["texts", "matrix"])
def test_a_hidden_weight_is_refused(form: Form, kind: type, rows: Any) -> None:
    for train in rotamax.train, rotamax.SoftmaxClassifier().fit:
        with pytest.raises(ValueError, match="weight"):
            train(rows, LABELS, sample_weight=form(np.ones(24, kind), IS_GAP))


@each_form
@pytest.mark.parametrize("key", ["text_column", "category_column", "number_column"])
@pytest.mark.parametrize("kind", [int, np.float32, "datetime64[s]"])
def test_a_hidden_cell_is_an_empty_one(form: Form, key: str, kind: Any) -> None:
    values = LABELS.astype(kind)
    plain = [None if is_gap else value for value, is_gap in zip(values, IS_GAP, strict=True)]
    hidden, expected = ({"x": it} for it in (form(values, IS_GAP), plain))
    assert fingerprint(hidden, LABELS, **{key: "x"}) == fingerprint(expected, LABELS, **{key: "x"})


@pytest.mark.parametrize("kind", [int, float])
def test_a_masked_number_of_a_matrix_is_refused_as_nan_is(kind: type) -> None:
    masked = np.ma.array(MATRIX.astype(kind), mask=np.outer(IS_GAP, [0, 1, 0]))
    estimator = rotamax.SoftmaxClassifier(epochs=1).fit(np.ma.array(MATRIX), LABELS)
    columns = dict(enumerate(masked.T))
    for rows in masked, list(masked), columns, [dict(enumerate(row)) for row in masked]:
        for use in estimator.predict, estimator.model_.predict:
            with pytest.raises(ValueError, match="NaN"):
                use(rows)
        with pytest.raises(ValueError, match="NaN"):
            rotamax.train(rows, LABELS)
