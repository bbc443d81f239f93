"""A Delta table in S3 has one small file and a checkpoint at its newest version. Its log also keeps
the usual 30 days of a stream's commits, one every 10 seconds. All of that is listed twice and held
in memory, although `_last_checkpoint` says where to begin.

Right: a cluster of small nodes trains it, as it does without the old commits."""

import bisect
import json
from pathlib import Path

from deltalake import DeltaTable

from bed import Cluster, ask, attempt, bug, right
from buckets_bed import Store, xml
from data_bed import texts
from exports_bed import COLUMNS, delta_commit, write_parquet

NEWEST, NO_CHANGE = 30 * 24 * 360, b'{"commitInfo":{}}\n'
write_parquet("table/rows.parquet", texts(400))
delta_commit("table", 0, ["rows.parquet"])
DeltaTable("table").create_checkpoint()
store = Store()
for table, oldest in ("short", NEWEST), ("long", 0):
    store.put(f"{table}/rows.parquet", Path("table/rows.parquet").read_bytes())
    store.put(
        f"{table}/_delta_log/{NEWEST:020}.checkpoint.parquet",
        Path(f"table/_delta_log/{0:020}.checkpoint.parquet").read_bytes(),
    )
    store.put(
        f"{table}/_delta_log/_last_checkpoint", json.dumps({"version": NEWEST, "size": 3}).encode()
    )
    for version in range(oldest, NEWEST + 1):
        store.put(f"{table}/_delta_log/{version:020}.json", NO_CHANGE)
        store.put(f"{table}/_delta_log/{version:020}.crc", b"{}")
keys, pages = store.keys(), []


def page(request):
    """A listing that is quick with this many keys, and knows `start-after`."""
    if "list-type" in request.query:
        prefix, token = request.query.get("prefix", ""), request.query.get("continuation-token", "")
        after = bytes.fromhex(token).decode() or request.query.get("start-after", "")
        at = max(bisect.bisect_left(keys, prefix), bisect.bisect_right(keys, after))
        found = [key for key in keys[at : at + 1001] if key.startswith(prefix)]
        pages.append(prefix)
        listed = "".join(
            f"<Contents><Key>{key}</Key><Size>{len(store.objects[key][0])}</Size><ETag>{store.objects[key][1]}</ETag>"
            "<LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
            for key in found[:1000]
        )
        more = (
            f"<NextContinuationToken>{found[999].encode().hex()}</NextContinuationToken>"
            if len(found) > 1000
            else ""
        )
        return xml(
            f"<ListBucketResult><IsTruncated>{str(bool(more)).lower()}</IsTruncated>"
            f"{more}{listed}</ListBucketResult>"
        )


store.fault = page
Cluster(3, "--data-root", "s3://shop/", memory="128MiB")
options = "--shared", "--wait", "--epochs", 1, *COLUMNS
ask("submit", "s3://shop/short/", *options)
call = attempt("submit", "s3://shop/long/", *options)
if call.status != 0:
    bug(f"a table of one file ended with {call.status}, after {len(pages)} pages: {call.said}")
if len(pages) > 50:
    bug(f"it was trained, but after {len(pages)} pages of listings")
right(f"it was trained, after {len(pages)} pages of listings")
