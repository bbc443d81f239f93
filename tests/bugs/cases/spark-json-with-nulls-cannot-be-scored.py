"""By default Spark leaves a null's key out of its row in JSON Lines. rotamax trains on such a file,
but `predict` and `evaluate` refuse that same file, and advise leaving out the rows.

Right: the answers of the same rows with explicit nulls."""

from bed import ask, attempt, bug, right
from connectors_bed import json_lines
from data_bed import texts, trained
from exports_bed import COLUMNS

rows = [
    {"category": label, "title": text, "brand": None if number % 10 == 9 else f"brand{number % 7}"}
    for number, (label, text) in enumerate(texts(400))
]
json_lines("nulls.json", rows)
json_lines(
    "spark.json", [{key: value for key, value in row.items() if value is not None} for row in rows]
)
trained("spark.json", *COLUMNS, "--category-column", "brand", "--out", "model")
expected = ask("predict", "model", "nulls.json")["predictions"]
call = attempt("predict", "model", "spark.json", "--json")
if call.status != 0:
    bug(f"predict ended with {call.status} on the model's own training file: {call.said}")
if call.json["predictions"] != expected:
    bug("predict gave other answers than for explicit nulls")
right("a missing key is a null")
