"""N26, for a model that was trained on a frame of numbers. Dictionaries with `prise` for `price`
are refused alone, but answered as if the price were 0 once one sound row is among them.

Right: a row's fate does not depend on the other rows."""

import numpy as np
import pandas as pd

import rotamax
from bed import bug, no_case, right
from rotamax.errors import BadInputError

frame = pd.DataFrame(np.random.default_rng(0).normal(size=(500, 3)), columns=["price", "b", "c"])
truth = np.where(frame.price > 0, "high", "low")
model = rotamax.train(frame, truth)
sound = frame.to_dict("records")
misspelt = frame.rename(columns={"price": "prise"}).to_dict("records")


def share_right(rows):
    try:
        return np.mean(model.predict(rows).labels[:, 0] == truth)
    except BadInputError:
        return None


if share_right(sound) < 0.9:
    no_case("control: sound rows were answered badly")
alone, beside = share_right(misspelt), share_right(sound[:1] + misspelt[1:])
if alone is None and beside is not None:
    bug(f"refused alone, the misspelt rows are answered beside a sound one, {beside:.0%} right")
right("the misspelt rows had the same fate alone and beside a sound one")
