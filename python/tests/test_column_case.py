"""Frames, dictionaries and the server's objects find their columns as files do."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from test_serve import serving

import rotamax
from rotamax.errors import BadInputError

OPTIONS: dict[str, Any] = {"text_column": "título", "number_column": "price", "weight_column": "w"}
CLEAN = pd.DataFrame(
    {
        "título": ["red cup", "red cup", "big rake"] * 9,
        "price": [1, 900, 1] * 9,
        "w": [1, 2, 3] * 9,
        "label": ["a", "b", "c"] * 9,
    }
)
SHOUTED = CLEAN.rename(columns=lambda name: f" {name.upper()}")
FORMS: list[Callable[[pd.DataFrame], Any]] = [
    lambda frame: frame,
    pl.from_pandas,
    pa.Table.from_pandas,
    lambda frame: frame.to_dict("list"),
    lambda frame: frame.to_dict("records"),
    lambda frame: [*frame.to_dict("records")[:5], *CLEAN.to_dict("records")[5:]],
]


@pytest.fixture(scope="module")
def model() -> rotamax.Model:
    return rotamax.train(CLEAN, **OPTIONS)


@pytest.mark.parametrize("form", FORMS)
def test_names_in_another_case_give_the_same_model_and_answers(
    form: Callable[[pd.DataFrame], Any], model: rotamax.Model
) -> None:
    assert rotamax.train(form(SHOUTED), **OPTIONS).fingerprint == model.fingerprint
    answers = model.predict(form(SHOUTED)).probabilities
    assert np.array_equal(answers, model.predict(CLEAN).probabilities)
    assert model.evaluate(form(SHOUTED)) == model.evaluate(CLEAN)
    children = (rotamax.train(rows, warm_start=model) for rows in (CLEAN, form(SHOUTED)))
    assert len({child.fingerprint for child in children}) == 1


def test_the_default_columns_may_be_in_another_case() -> None:
    clean = {"text": CLEAN["título"], "label": CLEAN["label"]}
    titled = {name.title(): column for name, column in clean.items()}
    expected = rotamax.train(clean).fingerprint
    assert rotamax.train(titled).fingerprint == expected
    assert rotamax.train({"Text": clean["text"]}, clean["label"]).fingerprint == expected


@pytest.mark.parametrize("form", FORMS)
def test_the_exact_name_wins_and_two_other_spellings_are_refused(
    form: Callable[[pd.DataFrame], Any], model: rotamax.Model
) -> None:
    answers = model.predict(form(CLEAN.assign(Price=5))).probabilities
    assert np.array_equal(answers, model.predict(CLEAN).probabilities)
    for use in model.predict, lambda rows: rotamax.train(rows, **OPTIONS):
        with pytest.raises(BadInputError, match="two columns are called `price`"):
            use(form(SHOUTED.assign(Price=5)))


def test_one_column_does_not_stand_for_two_that_differ_in_case() -> None:
    both = rotamax.train(CLEAN.assign(Price=5), number_column=["price", "Price"])
    with pytest.raises(BadInputError, match="no column 'Price'"):
        both.predict(CLEAN)


def test_the_server_matches_keys_by_the_same_rule(model: rotamax.Model, tmp_path: Path) -> None:
    model.save(tmp_path / "model")
    with serving(tmp_path / "model") as server:

        def ask(frame: pd.DataFrame) -> Any:
            return server.ask("/predict", {"rows": frame.to_dict("records")})

        assert ask(CLEAN)[0] == 200
        assert ask(SHOUTED) == ask(CLEAN.assign(Price=5)) == ask(CLEAN)
        assert ask(SHOUTED.drop(columns=" PRICE")) == ask(CLEAN.drop(columns="price"))
        for frame, words in (
            (SHOUTED.assign(Price=5), "two columns are called `price`"),
            (SHOUTED.rename(columns={" PRICE": "prise"}), "lacks the model's column `price`"),
        ):
            status, answer = ask(frame)
            assert status == 400 and words in json.dumps(answer)
