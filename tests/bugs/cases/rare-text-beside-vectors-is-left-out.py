"""All but one row in 150 have a vector and no text. The others have only a text.

Right: on such rows, top-1 is within 6 points of that of a model of them alone, and the mean stated
probability is at most 15 points under it."""

import numpy as np

from bed import bug, no_case, right
from learning_bed import answers, rows, train, vectors_of, wordnet

ROWS = 85_000
data = wordnet("definition")
has_text = (np.arange(len(data["label"])) % 150 == 0) | (np.arange(len(data["label"])) >= ROWS)
vectors = vectors_of(np.random.default_rng(2), data["label"], 48, 0.3)
mixed = data | {
    "text": np.where(has_text, data["text"], ""),
    "vector": np.where(has_text[:, None], np.nan, vectors),
}

alone = answers(train(rows(data, slice(0, ROWS, 150))), rows(data, slice(ROWS, None)))
if alone.top1 < 35:
    no_case(f"in a model of the texts alone, {alone}")
found = answers(train(rows(mixed, slice(ROWS))), rows(mixed, slice(ROWS, None)))
(bug if found.top1 < alone.top1 - 6 or found.too_sure_by < -15 else right)(
    f"of the rows with only a text, {found}. In a model of them alone, {alone}"
)
