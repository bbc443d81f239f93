"""A pandas Series of search queries is indexed by the queries themselves. One of the 500 is "Text",
which is also what a model that was trained on a list of strings calls its column.

Right: each query gets its own answer, as in 0.6.0 and as without that one query."""

import pandas as pd

import rotamax
from bed import bug, no_case, right
from clients_bed import listings

table = pd.read_csv(listings("listings.csv", 2000, 1))
model = rotamax.train(list(table.title), table.category)
queries = list(table.title.drop_duplicates()[:499])


def answers(texts):
    return len(model.predict(pd.Index(texts).to_series()).labels)


if answers([*queries, "mug"]) != 500:
    no_case("control: 500 ordinary queries did not get 500 answers")
if (count := answers([*queries, "Text"])) != 500:
    bug(f"500 queries got {count} answer, without an error")
right("each query got an answer")
