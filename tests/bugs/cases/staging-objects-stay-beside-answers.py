"""A scoring job's folder in a bucket ends with only its parts and `_SUCCESS`, even if the bucket
drops one connection and carries out that write three seconds later."""

# May not show: the late write must come after the job has tidied its folder.

import threading
import time

from bed import SCRATCH, Cluster, ask, bug, isolate, no_case, right, synth, until
from buckets_bed import HANG_UP, Store

isolate()
store, late = Store(), []
rows = synth()
Cluster(3, "--data-root", SCRATCH, "--output-root", "s3://shop/answers")
ask("submit", rows, "--epochs", 2, "--wait")


def write_one_late(request):
    """The first part, whatever its name is. Its sender writes it again."""
    if request.command == "PUT" and request.body.startswith(b"PAR1") and not late:
        late.append(threading.Timer(3, store.put, [request.key, request.body]))
        late[0].start()
        return HANG_UP


def others(folder):
    ask("predict", 1, rows, "--shared", "--out", f"s3://shop/answers/{folder}")

    def listed():
        return [
            key
            for key in store.keys(f"answers/{folder}/")
            if not key.split("/")[2].startswith(("part-", "_SUCCESS"))
        ]

    time.sleep(4)
    until(lambda: not listed(), 30)
    return listed()


if left := others("control"):
    no_case(f"with no fault, the folder has {left}")
store.fault = write_one_late
left = others("case")
if not late:
    no_case("no part was written")
if left:
    bug(f"half a minute after the job was done, its folder still has {left}")
right("the folder has only the parts and _SUCCESS")
