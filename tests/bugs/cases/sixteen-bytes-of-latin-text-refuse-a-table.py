"""docs/data.md: "Text that is not UTF-8 is kept, with a warning." An Arrow table has its titles as
bytes, and one of the 2,000 is in Latin-1 and happens to be 16 bytes long.

Right: Python trains on it and answers it, as it does if that title has 17 bytes."""

import warnings

import pandas as pd
import pyarrow as pa

import rotamax
from bed import bug, no_case, right
from clients_bed import listings
from rotamax.errors import BadInputError

warnings.simplefilter("ignore")
rows = pd.read_csv(listings("listings.csv", 2000, 1))


def refusal(title):
    titles = [title.encode("latin-1"), *(it.encode() for it in rows.title[1:])]
    table = pa.table({"title": titles, "category": list(rows.category)})
    try:
        rotamax.train(table, label_column="category", text_column="title").predict(table)
    except BadInputError as error:
        return error
    return None


if refusal("café au lait mugs"):
    no_case("control: a title of 17 bytes was refused")
if error := refusal("café au lait mug"):
    bug(f"one title of 16 bytes refuses the whole table: {error}")
right("the title was kept")
