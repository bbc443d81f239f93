"""`train` reads large files from a bucket, in pieces on several threads.

Right: it fetches at most 1.25 times the bytes of the columns that it needs. It gives the bits that
a disk gives, also with little memory, and through spells of 503 and downloads that break off."""

import itertools
import random
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from bed import ask, bug, isolate, right
from buckets_bed import Store, count_traffic, error
from data_bed import texts, write

isolate()
rows, draw = texts(150_000), random.Random(1)
write("csv/rows.csv", [(label, f'"{text},\nand more"') for label, text in rows], ("label", "text"))
write("lines/rows.txt", [(f"__label__{label} {text}",) for label, text in rows])
table = pa.table({"label": [it[0] for it in rows], "text": [it[1] for it in rows]})
wide = table.add_column(1, "unread", pa.array(draw.randbytes(100) for _ in rows))
for folder, files, group_rows in ("group", 1, None), ("groups", 1, 9000), ("files", 5, None):
    Path(folder).mkdir()
    for number in range(files):
        part = wide.slice(number * len(rows) // files, len(rows) // files)
        pq.write_table(part, f"{folder}/{number}.parquet", group_rows, data_page_size=100_000)
pq.write_table(table, "narrow.parquet")
store, found, requests = Store(), [], itertools.count()


def misbehave(request):
    number = next(requests)
    if number % 20 < 4:
        return error(503, "SlowDown")
    if request.command == "GET" and "Range" in request.headers and number % 20 in (7, 8, 15):
        status, body, headers = request.apply()
        return status, body[: len(body) // 2], headers | {"Content-Length": len(body)}
    return None


def fingerprint(data, *options):
    return ask("train", data, "--epochs", 1, "--threads", 3, "--no-save", *options)["fingerprint"]


for folder in ("csv", "lines", "group", "groups", "files"):
    store.put_folder(folder, folder)
    needed = next(Path(folder).iterdir()) if folder in ("csv", "lines") else Path("narrow.parquet")
    expected, traffic = fingerprint(folder), count_traffic(store)
    fingerprints = {fingerprint(f"s3://shop/{folder}/")}
    ratio = traffic.fetched_bytes / needed.stat().st_size
    found.append(f"{folder}: {ratio:.2f} times the bytes")
    store.fault = misbehave
    fingerprints |= {
        fingerprint(f"s3://shop/{folder}/", "--memory", it) for it in ("1GiB", "128MiB")
    }
    if fingerprints != {expected} or ratio > 1.25:
        bug(f"{found[-1]}, and {len(fingerprints | {expected})} models")
right("; ".join(found))
