"""A cluster reads a folder of many objects, of which the last are large enough to be cut. Some of
those are not what their names say.

Right: the listing looks into only the first few, a piece takes one request and another for its
file's start, and the bits are those that the same files give on a disk."""

import gzip
import json
from collections import Counter
from pathlib import Path

from bed import Cluster, ask, bug, isolate, no_case, right
from buckets_bed import Store
from data_bed import texts, write
from exports_bed import COLUMNS, HEADER, write_parquet

isolate()
WIDE = (*HEADER, "unread")


def large_rows(seed):
    return [(*row, f"{seed}-{number}-" * 400) for number, row in enumerate(texts(3000, seed=seed))]


for number in range(60):
    write(f"rows/a{number:02}.csv", [(*row, "") for row in texts(20, seed=number)], WIDE)
write("rows/plain.csv", large_rows(100), WIDE)
Path("rows/plain.jsonl").write_text(
    "".join(json.dumps(dict(zip(WIDE, row, strict=True))) + "\n" for row in large_rows(101))
)
write("rows/returns.csv", large_rows(102), WIDE, end="\r")
write_parquet("rows/parquet.csv", large_rows(103), WIDE, compression="none")
for seed, (name, change) in enumerate(
    {
        "utf-16": lambda text: text.encode("utf-16"),
        "packed": lambda text: gzip.compress(text.encode(), compresslevel=0),
        "titled": lambda text: f"sep=,\n{text}".encode(),
    }.items(),
    start=104,
):
    path = write(f"rows/{name}.csv", large_rows(seed), WIDE)
    path.write_bytes(change(path.read_text()))
options = *COLUMNS, "--epochs", 1, "--ngrams", 1
expected = ask("train", "rows", *options, "--no-save")

store, reads = Store(), []
store.put_folder("rows", "rows")
store.fault = lambda request: reads.append((request.command, request.key, request.headers["Range"]))
Cluster(4, memory="1GiB", threads=2)
job = ask("submit", "s3://shop/rows/", "--shared", "--wait", *options)
if job["fingerprint"] != expected["fingerprint"]:
    bug(f"the cluster's bits differ from those of `train`: {job['shape']}")

# A node that is slow may have a piece taken over, which asks for the same ranges again.
ranges = Counter(key for command, key, _ in set(reads) if command == "GET")
looks = sum(ranges[f"rows/a{number:02}.csv"] > 1 for number in range(60))
listed = {key for _, key, wanted in reads if wanted == "bytes=0-16383"}
if listed or looks > 16 or ranges["rows/plain.csv"] > 6:
    bug(f"the listing looked into {listed}, and the files took these requests: {ranges}")
cut = {key for command, key, _ in reads if command == "HEAD"}
if not {f"rows/{path.name}" for path in Path("rows").glob("[!a]*")} <= cut:
    no_case(f"only {cut} were cut")
right(f"{ranges['rows/plain.csv']} ranges of plain.csv were fetched")
