"""A `wait` has the nodes check a warm start in a slow bucket. The second machine has read the
model, and is still reading its parent. The model then goes from the bucket, and 5 s later `delete`
begins. It takes that earlier check for its proof, and removes the last copy.

Right: `delete` relies only on a check that began after it did, so the model is written again."""

import subprocess
import threading
import time

from bed import ROTAMAX, Cluster, ask, attempt, bug, no_case, on_exit, right, synth
from buckets_bed import Store

store = Store()
Cluster(3, "--archive", "s3://shop/archive")
old, new = synth("old"), synth("new", rows=3000)
parent = ask("submit", old, "--epochs", 2, "--name", "old", "--wait")["job"]


def survives(is_check_under_way):
    job = ask("submit", new, "--warm-start", parent, "--same-indices", "--name", "new", "--wait")
    reads, is_slow = [], threading.Event()

    def slow_second_read(request):
        if request.command == "GET" and "/old/" in request.key and "schedule" in request.key:
            reads.append(request.key)
            if len(reads) == 2:
                is_slow.set()
                time.sleep(10)

    store.fault = slow_second_read
    waiter = subprocess.Popen(
        [ROTAMAX, "wait", str(job["job"])], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    on_exit(waiter.kill)
    is_slow.wait(20) or no_case("the parent was not read twice")
    if not is_check_under_way:
        waiter.wait(30)
    for key in store.keys(job["archive_address"].removeprefix("s3://shop/")):
        del store.objects[key]
    time.sleep(5)
    is_deleted = attempt("delete", job["job"], timeout=40).status == 0
    return attempt("predict", job["archive_address" if is_deleted else "job"], "new/test.svm")


if (control := survives(False)).status != 0:
    no_case(f"control: {control.said}")
if (case := survives(True)).status != 0:
    bug(f"`delete` succeeded without --force, and the model is lost: {case.said}")
right("the model survived")
