"""A scoring job reads and writes a bucket, and has staged its first part. The store then restarts
behind a gateway, which answers a bare 404 for 15 s, or the keys are 15 s late in being renewed. The
job fails for good.

Right: it finishes by itself, as it does if the gateway answers 502 (the control)."""

import re
import time

from bed import Cluster, ask, attempt, bug, no_case, right, synth
from buckets_bed import Store, error

store, rows = Store(), synth()
for copy in range(12):
    store.put_folder(rows, f"week/{copy}")
Cluster(3)
ask("submit", rows, "--epochs", 3, "--name", "shop", "--wait")


def score(out, answer, seconds):
    ends = []

    def fault(request):
        if request.command == "PUT" and re.search(r"_staging-.*/\d+\.note", request.key):
            ends.append(time.time() + seconds)
        return ends and time.time() < ends[0] and answer

    store.fault = fault
    call = attempt("predict", "shop", "s3://shop/week/", "--shared", "--out", f"s3://shop/{out}")
    return call if ends else no_case(f"no part was staged: {call.said}")


if (control := score("control", (502, b"Bad Gateway", {}), 15)).status != 0:
    no_case(f"control: {control.said}")
calls = (
    score("a", (404, b"404 page not found\n", {}), 15),
    score("b", error(400, "ExpiredToken"), 15),
)
if failed := [f"status {call.status}, {call.said}" for call in calls if call.status != 0]:
    bug("; ".join(failed))
right("both jobs finished")
