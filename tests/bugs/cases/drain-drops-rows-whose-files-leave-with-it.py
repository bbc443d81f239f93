"""A machine with an archived job's --local-parts is drained, and the drain needs the caches' room.

Right: the job's stored rows stay, since their files are on the machine that is about to go. With
the argument `control`, the files are removed before the drain."""

import shutil
import sys
import time

from bed import SCRATCH, ask, attempt, bug, no_case, right, run, synth, until
from core_bed import DATA, Machines

cluster = Machines(3, "--disk", "24MiB")
run("policy", "--archive", SCRATCH / "archive")
leaving = cluster.followers()[0]
run("synth", "--rows", 2000, "--features", 500, "--classes", 20, "--parts", 1, "--out", "own")
for node in cluster.nodes:
    (cluster.own(node) / "rows").mkdir()
shutil.move("own/train/part-00000.svm", cluster.own(leaving) / "rows")
job = ask("submit", DATA / "rows", "--local-parts", 1, "--epochs", 1, "--wait")["job"]
run("keep", job)  # Or its cache might go while the disks are being filled.


def shares_in_use():
    return [it["stored_bytes"] / (24 << 20) for it in ask("cluster", "status")["nodes"]]


def are_too_full_for_two():
    """Whether the caches have come to rest, and would fill over three quarters of two disks."""
    shares = shares_in_use()
    while sum(shares) > 1.65:
        time.sleep(2)
        if shares == (shares := shares_in_use()):
            return max(shares) < 0.74
    return False


for week in range(100):
    shutil.copytree(
        synth(f"week-{week}", rows=8000, seed=week + 2),
        cluster.own(cluster.leader()) / f"week-{week}",
    )
    files = len(list((cluster.own(cluster.leader()) / f"week-{week}").iterdir()))
    run("submit", DATA / f"week-{week}", "--local-parts", files, "--epochs", 1, "--wait")
    if are_too_full_for_two():
        break
run("keep", job, "--undo")
if cluster.job(job)["only_in_archive"]:
    no_case("the cache went before the drain")
if "control" in sys.argv:
    shutil.rmtree(cluster.own(leaving) / "rows")
run("cluster", "drain", leaving)
# The caches may go only once the other nodes have reported their fuller disks.
if not until(lambda: cluster.job(job).get("only_in_archive"), 90):
    no_case("the drain did not need that cache's room")
cluster.kill(leaving)
shutil.rmtree(cluster.own(leaving))
again = attempt("submit", "--data-of", job, "--epochs", 1, "--seed", 2, "--wait", timeout=90)
if again.status != 0:
    bug(f"`drain` let the machine go, and the rows are now nowhere: {again.said}")
right("the rows outlasted the drained machine")
