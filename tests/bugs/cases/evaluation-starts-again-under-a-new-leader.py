"""A scoring job reads files from a bucket, which holds it up once two thirds of its parts are done.
The leader is then restarted.

Right: `evaluate --shared` goes on from there, as `predict --shared` does, and does not read all its
rows again."""

import re
import subprocess
import threading

from bed import ROTAMAX, SCRATCH, ask, bug, no_case, on_exit, right, run, until
from buckets_bed import Store
from leader_bed import Bed

run("synth", "--rows", 96000, "--features", 500, "--classes", 20, "--parts", 24, "--out", "all")
store = Store()
store.put_folder("all/train", "rows")
sizes = {f"rows/{it.name}": it.stat().st_size for it in (SCRATCH / "all/train").iterdir()}
cluster = Bed(3, "--set", "failure-timeout=10s")
ask("submit", "all/test.svm", "--epochs", 1, "--wait")


def share_read_after_election(job, command, *options):
    is_held, is_released, read = threading.Event(), threading.Event(), []

    def hold(request):
        if request.command != "GET" or request.key not in sizes:
            return
        if is_released.is_set():
            ends = re.findall(r"\d+", request.headers.get("Range", ""))
            read.append(int(ends[1]) - int(ends[0]) + 1 if ends[1:] else sizes[request.key])
        elif (it := cluster.job(job).get("scoring")) and 3 * it["parts_done"] > 2 * it["parts"]:
            is_held.set()
            is_released.wait(120)

    store.fault = hold
    words = ROTAMAX, command, "1", "s3://shop/rows/", "--shared", *options
    on_exit(subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).kill)
    until(lambda: is_held.is_set() or cluster.state(job) in ("done", "failed"), 90)
    is_held.is_set() or no_case(f"{command} was not held up: {cluster.job(job)}")
    leader = cluster.leader()
    cluster.kill(leader)
    cluster.start(leader)
    cluster.leader()
    is_released.set()
    until(lambda: cluster.state(job) == "done", 120) or no_case(f"{command} did not end")
    return sum(read) / sum(sizes.values())


control = share_read_after_election(2, "predict", "--out", SCRATCH / "answers")
if control > 0.7:
    no_case(f"control: predict read {control:.0%} of its bytes after the election")
share = share_read_after_election(3, "evaluate")
seen = f"after the election evaluate read {share:.0%} of its bytes, and predict {control:.0%}"
(bug if share > 0.9 else right)(seen)
