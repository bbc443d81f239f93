"""A busy store never answers the first request for one of a job's files.

Right: once the other files have been read, another node reads that one, long before the request's
30 seconds are over."""

import itertools
import time

from bed import Cluster, ask, bug, isolate, no_case, right
from buckets_bed import Store
from data_bed import texts, write
from exports_bed import COLUMNS, HEADER

isolate()
for number in range(8):
    write(f"rows/{number}.csv", texts(5000, seed=number), HEADER)
store, numbers, asked_at = Store(), itertools.count(), []
store.put_folder("rows", "rows")


def hang_once(request):
    is_whole = request.headers["Range"] == f"bytes=0-{len(store.objects['rows/5.csv'][0]) - 1}"
    if request.key == "rows/5.csv" and is_whole:
        asked_at.append(time.monotonic())
        if next(numbers) == 0:
            time.sleep(120)
    if request.key.startswith("rows/") and request.command == "GET":
        time.sleep(2)


store.fault = hang_once
Cluster(4)
ask("submit", "s3://shop/rows/", "--shared", "--wait", *COLUMNS, "--epochs", 1, "--ngrams", 1)
if not asked_at:
    no_case("the file was not fetched whole")
seconds = (asked_at + [time.monotonic()])[1] - asked_at[0]
(right if seconds < 25 else bug)(f"the file was asked for again after {seconds:.1f} s")
