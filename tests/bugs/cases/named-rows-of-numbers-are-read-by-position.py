"""docs/python.md: rows may be "named tuples or a frame's rows". A model is trained on a frame of
numbers, and is asked about one whose columns come in another order.

Right: that frame's rows and named tuples get the frame's answers, or are refused."""

import numpy as np
import pandas as pd

import rotamax
from bed import bug, no_case, right
from rotamax.errors import BadInputError

frame = pd.DataFrame(np.random.default_rng(0).normal(size=(500, 3)), columns=["a", "b", "c"])
truth = np.where(frame.a > 0, "high", "low")
model = rotamax.train(frame, truth)


def shares_right(rows):
    forms = {
        "frame": rows,
        "named tuples": list(rows.itertuples(index=False)),
        "rows": [row for _, row in rows.iterrows()],
    }
    for name, form in forms.items():
        try:
            yield name, float(np.mean(model.predict(form).labels[:, 0] == truth))
        except BadInputError:
            pass


if min(dict(shares_right(frame)).values()) < 0.9:
    no_case("control: the rows were answered badly in the training order")
if min((shares := dict(shares_right(frame[["c", "b", "a"]]))).values()) < 0.9:
    bug(f"the same rows are right for these shares, with no error: {shares}")
right(f"the cells were matched by name: {shares}")
