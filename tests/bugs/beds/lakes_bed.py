"""What the reproductions about Delta and Iceberg tables share."""

import csv
import random
import warnings
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from bed import SCRATCH, attempt, run

warnings.simplefilter("ignore")
WORDS = {
    "mug": ["cup", "enamel", "tea", "handle"],
    "hose": ["garden", "nozzle", "water", "reel"],
    "lamp": ["bulb", "shade", "desk", "led"],
}


def listings(first, end, seed=1, **more):
    """Rows with the ids from `first` to before `end`. Each of `more` is a column, as a function of
    the id."""
    draw, ids = random.Random(f"{seed} {first}"), range(first, end)
    labels = [draw.choice(list(WORDS)) for _ in ids]
    texts = [
        " ".join([*draw.sample(WORDS[label], 2), f"w{draw.randrange(40)}"]) for label in labels
    ]
    return pa.table(
        {"id": pa.array(ids, pa.int64()), "label": labels, "text": texts}
        | {name: [*map(of, ids)] for name, of in more.items()}
    )


def small_model():
    if not Path("small-model").exists():
        pq.write_table(listings(0, 300), "small.parquet")
        run("train", "small.parquet", "--out", "small-model", "--threads", 1)
    return "small-model"


def scored(*data, columns=("id",)):
    """Runs `predict`. Returns the call, and these columns of each answered row, or None if it has
    failed."""
    out = Path("answers.csv")
    out.unlink(missing_ok=True)
    call = attempt(
        "predict",
        small_model(),
        *data,
        "--out",
        out,
        "--threads",
        1,
        *[word for name in columns for word in ("--id-column", name)],
    )
    return call, None if call.status else [
        tuple(row[: len(columns)]) for row in [*csv.reader(out.open(newline=""))][1:]
    ]


def trained(*words):
    """The fingerprint of the model that `train` gives, or None if it fails."""
    call = attempt("train", *words, "--no-save", "--json", "--threads", 1)
    return None if call.status else call.json["fingerprint"]


def catalogue():
    """An Iceberg catalogue with the namespace `shop`."""
    from pyiceberg.catalog.sql import SqlCatalog

    made = SqlCatalog(
        "tests", uri=f"sqlite:///{SCRATCH}/catalogue.db", warehouse=f"file://{SCRATCH}/warehouse"
    )
    made.create_namespace("shop")
    return made
