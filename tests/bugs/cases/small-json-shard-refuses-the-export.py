"""A JSON Lines export leaves out the keys of nulls, and its shards are not called part-*. In the
small last one, `brand` is always null.

Right: it gives the model of the same rows in one file."""

import json
from pathlib import Path

from bed import ask, attempt, bug, right

rows = [{"label": f"c{row % 5}", "text": f"w{row % 5} x{row % 7}"} for row in range(504)]
for row in rows[::10]:
    row["brand"] = "acme"
lines = [json.dumps(row) + "\n" for row in rows]
Path("whole.json").write_text("".join(lines))
Path("shards").mkdir()
Path("shards/export-000000000000.json").write_text("".join(lines[:501]))
Path("shards/export-000000000001.json").write_text("".join(lines[501:]))
options = ["--text-column", "text", "--category-column", "brand", "--no-save", "--threads", 1]
whole = ask("train", "whole.json", *options)["fingerprint"]
call = attempt("train", "shards", *options, "--json")
if call.status or call.json["fingerprint"] != whole:
    bug(f"the rows train as one file, but two shards give status {call.status}: {call.said}")
right("the shards give the same model")
