"""An object is replaced by one of the same size after it was listed, or in the middle of its
download.

Right: the job fails, and says that it has changed. No request that is made ahead names a version,
so only their answers show that."""

import gzip
import itertools

from bed import bug, isolate, right
from buckets_bed import Store
from data_bed import texts, train, write

isolate()
store = Store()
for rows, early_requests in (100, 1), (200_000, 4):
    old = write("rows.csv", texts(rows), ("label", "text")).read_bytes()
    for name, early in ("rows.csv", early_requests), ("rows.csv.gz", 0):
        if name.endswith(".gz"):
            old = gzip.compress(old, compresslevel=0)
        key, requests = f"{rows}-{early}/{name}", itertools.count()
        store.put(key, old)

        def replace(request, key=key, requests=requests, early=early, old=old):
            if request.key == key and next(requests) == early:
                store.put(key, old.replace(b"mug", b"cup"))

        store.fault = replace
        call = train(f"s3://shop/{rows}-{early}/")
        if call.status != 2 or "changed while it was being read" not in call.said:
            bug(f"{key} ended with {call.status}: {call.said}")
right("each was refused")
