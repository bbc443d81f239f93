"""The ids of one compressed file are integers for more than a row group, and then one is a text.

Right: one machine and the nodes write them all as text, as they do if the text comes first."""

import gzip
import json
from pathlib import Path

import pyarrow.parquet as pq

from bed import SCRATCH, Cluster, attempt, bug, right, run

IDS = [*range(40_000), "A-7"]
lines = (f"c{row % 3},word{row % 3} other{row % 50}\n" for row in range(300))
Path("train.csv").write_text("label,text\n" + "".join(lines))
rows = "".join(json.dumps({"sku": it, "text": "word1"}) + "\n" for it in IDS)
Path("rows.jsonl.gz").write_bytes(gzip.compress(rows.encode()))
cluster = Cluster(2)
run("submit", "train.csv", "--name", "weekly", "--wait")
for out, *where in ("answers.parquet",), ("answers", "--shared"):
    words = SCRATCH / "rows.jsonl.gz", "--id-column", "sku", "--out", SCRATCH / out
    if (call := attempt("predict", "weekly", *words, *where)).status != 0:
        bug(f"{out} ended with {call.status}: {call.said}")
    if pq.read_table(out)["sku"].to_pylist() != list(map(str, IDS)):
        bug(f"{out} has other ids than the rows")
right("every id is there as text")
