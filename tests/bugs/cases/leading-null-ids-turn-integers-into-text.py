"""An id column of integers is null in the first 150,000 rows of a file of JSON Lines, and one
machine answers into Parquet.

Right: the ids are integers, as they are if the nulls come last."""

import json
from pathlib import Path

import pyarrow.parquet as pq

from bed import bug, no_case, right, run

NULLS, NUMBERS = [None] * 150_000, list(range(100))
lines = (f"c{row % 3},word{row % 3} other{row % 50}\n" for row in range(300))
Path("train.csv").write_text("label,text\n" + "".join(lines))
run("train", "train.csv", "--out", "model", "--threads", 1)


def problem(name, ids):
    rows = (json.dumps({"gtin": it, "text": "word1 other1"}) + "\n" for it in ids)
    Path("rows.jsonl").write_text("".join(rows))
    run("predict", "model", "rows.jsonl", "--id-column", "gtin", "--out", name, "--threads", 1)
    column = pq.read_table(name)["gtin"]
    if column.to_pylist() != ids:
        return f"the ids have the type {column.type}: {ids[-1]!r} became {column[-1].as_py()!r}"


if found := problem("control.parquet", NUMBERS + NULLS):
    no_case(f"control, with the nulls last: {found}")
if found := problem("answers.parquet", NULLS + NUMBERS):
    bug(found)
right("the ids are integers in both orders")
