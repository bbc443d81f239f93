"""Reading one small file from a bucket takes a few requests, also if the bucket has an unrelated
folder `metadata/` with five million objects."""

import time
from bisect import bisect_left, bisect_right
from pathlib import Path

from bed import attempt, bug, isolate, no_case, right
from buckets_bed import Store, xml
from lakes_bed import listings, pq

isolate()
OBJECTS, PATIENCE_S = range(5_000_000), 40
pq.write_table(listings(0, 300), "rows.parquet")
store = Store()
store.put("exports/rows.parquet", Path("rows.parquet").read_bytes())


def train_beside(folder):
    """The folder's keys are made up as they are listed, and a page takes 50 ms. Returns the call,
    and how many pages it asked for."""
    key, pages = lambda number: f"{folder}/item-{number:08}.json", []

    def listing(request):
        prefix = request.query.get("prefix", "")
        if "list-type" not in request.query or not prefix.startswith(f"{folder}/"):
            return None
        after = request.query.get("continuation-token") or request.query.get("start-after", "")
        first = max(bisect_left(OBJECTS, prefix, key=key), bisect_right(OBJECTS, after, key=key))
        most = min(1000, int(request.query.get("max-keys", 1000)))
        keys = [it for it in map(key, OBJECTS[first : first + most + 1]) if it.startswith(prefix)]
        more = (
            f"<IsTruncated>true</IsTruncated><NextContinuationToken>{keys[most - 1]}"
            f"</NextContinuationToken>"
            if len(keys) > most
            else ""
        )
        shown = "".join(
            f"<Contents><Key>{it}"
            f'</Key><Size>9</Size><ETag>"1"</ETag><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>'
            for it in keys[:most]
        )
        pages.append(time.sleep(0.05))
        return xml(f"<ListBucketResult>{more}{shown}</ListBucketResult>")

    store.fault = listing
    return attempt(
        "train", "s3://shop/exports/rows.parquet", "--no-save", "--threads", 1, timeout=PATIENCE_S
    ), len(pages)


if (control := train_beside("notes")[0]).status != 0:
    no_case(
        f"the control, the same objects under notes/, ends with {control.status}: {control.said}"
    )
call, pages = train_beside("metadata")
if call.status != 0:
    bug(
        f"train of 300 rows "
        f"{'had not begun after 40 s' if call.status is None else f'ended with {call.status}'}, "
        f"and had asked for {pages} of the folder's 5,000 pages"
    )
right(f"it took {pages} pages of the folder")
