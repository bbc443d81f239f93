"""Jobs read 600 small files of each format from a bucket, twice because they choose text features.

Right: `train` and a cluster make about one request for a file, many at a time, and give the bits
that the same files give on a disk."""

import gzip
import json
from pathlib import Path

from bed import Cluster, ask, bug, isolate, right
from buckets_bed import Store, count_traffic
from data_bed import texts, write
from exports_bed import COLUMNS, HEADER, write_parquet

isolate()
FILES = 600
for number in range(FILES):
    rows = texts(20, seed=number)
    table = write(f"csv/{number}.csv", rows, HEADER)
    write(f"unnamed/part-{number}", rows, HEADER, separator="\t")
    write_parquet(f"parquet/{number}.parquet", rows)
    lines = "".join(json.dumps(dict(zip(HEADER, row, strict=True))) + "\n" for row in rows)
    if number % 7 == 1:
        table.write_bytes(table.read_text().encode("utf-16"))
    Path("packed").mkdir(exist_ok=True)
    Path(f"packed/{number}.jsonl.gz").write_bytes(gzip.compress(lines.encode()))
store, found = Store(), []
Cluster(4, memory="1GiB")
for folder in ("csv", "unnamed", "parquet", "packed"):
    store.put_folder(folder, folder)
    options = *COLUMNS, "--epochs", 1
    expected = ask("train", folder, *options, "--no-save")["fingerprint"]
    for command in (["train", "--threads", 2, "--no-save"], ["submit", "--shared", "--wait"]):
        traffic = count_traffic(store)
        job = ask(*command, f"s3://shop/{folder}/", *options)
        requests, at_once = traffic.requests.total(), traffic.most_at_once["GET"]
        found.append(f"{command[0]} {folder}: {requests} requests, {at_once} at once")
        # The first 256 files whose names give no format are looked at when they are listed. A node
        # that is slow may have its files taken over, which fetches those again.
        most = FILES * (1.1 if command[0] == "train" else 2) + 256 * (folder == "unnamed")
        if job["fingerprint"] != expected or requests > most or at_once < 8:
            bug(found[-1])
right("; ".join(found))
