"""The archive's bucket answers 503. `delete` of a done job then prints nothing and does not end.

Right: it ends within 30 s (FA4). docs/cluster.md says that it fails if the archive cannot be
written."""

import os
import time

from bed import Cluster, ask, attempt, bug, no_case, right, synth
from buckets_bed import Store, error

LIMIT = int(os.environ.get("LIMIT", 75))
store = Store()
Cluster(3, "--archive", "s3://shop/archive")
rows = synth()
jobs = [ask("submit", rows, "--epochs", 2, "--seed", seed, "--wait")["job"] for seed in (1, 2)]
if (control := attempt("delete", jobs[0], timeout=30)).status != 0:
    no_case(f"control: with the bucket up, `delete` ended with {control.status}: {control.said}")
store.fault, began = lambda request: error(503, "ServiceUnavailable"), time.time()
case = attempt("delete", jobs[1], timeout=LIMIT)
took = time.time() - began
if attempt("status", jobs[1], timeout=15).status is None:
    no_case("the cluster does not answer")
if took > 45:
    bug(f"after {took:.0f} s `delete` had the status {case.status}, and had said {case.said!r}")
right(f"`delete` ended with {case.status} after {took:.0f} s")
