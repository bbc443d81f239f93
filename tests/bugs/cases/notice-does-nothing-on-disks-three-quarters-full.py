"""Two spot nodes are restarted after their SIGTERM. The lasting disks are over three quarters full,
but have room.

Right: each later upload keeps a copy on a lasting machine. With the argument `control`, the disks
are emptier. With `fresh`, --forget-after has not passed."""

import signal
import sys

from bed import ask, attempt, bug, no_case, right, run, synth, until
from storage_bed import Store

DISK, LASTING, SPOT = 24 << 20, ["node-0", "node-1"], ["node-2", "node-3"]
forget_after = "15min" if "fresh" in sys.argv else "5s"
cluster = Store(4, "--disk", "24MiB", "--set", f"forget-after={forget_after}", memory="128MiB")
for week in range(3 if "control" in sys.argv else 13):
    run(
        "submit",
        synth(f"week-{week}", rows=8000, seed=week + 1),
        "--shared",
        "--epochs",
        1,
        "--wait",
    )
cluster.settle()
for node in SPOT:
    cluster.signal(node, signal.SIGTERM)
until(lambda: not any(map(cluster.alive, SPOT)), 90) or no_case("the nodes did not end")
if any("undrained" in cluster.log(node) for node in SPOT):
    no_case("the nodes were not drained")
cluster.must_be_up()
if "fresh" not in sys.argv:
    stale = lambda node: list((cluster.dir(node) / "objects").glob("notice.*.stale"))  # noqa: E731
    until(lambda: all(map(stale, SPOT)), 60) or no_case("the notices stayed fresh")
jobs = []
for seed in range(100, 103):
    jobs.append(
        ask("submit", synth(f"up-{seed}", rows=8000, seed=seed), "--epochs", 1, "--wait")["job"]
    )
until(lambda: not any(set(it) <= set(SPOT) for it in cluster.copies().values()), 30)
exposed = [it for it, holders in cluster.settle().items() if set(holders) == set(SPOT)]
nodes = {it["name"]: it["stored_bytes"] for it in cluster.status()["nodes"]}
free, on_spot = sum(DISK - nodes[it] for it in LASTING), min(nodes[it] for it in SPOT)
if free < 2 * on_spot:
    no_case("the lasting disks have no room")
cluster.wipe(*SPOT)
cluster.must_be_up()
for job in jobs:
    again = attempt("submit", "--data-of", job, "--epochs", 1, "--seed", 2, "--wait", timeout=90)
    if again.status != 0:
        bug(
            f"the lasting disks had {free >> 10} KiB free, yet {len(exposed)} objects of at most "
            f"{on_spot >> 10} KiB were only on nodes under notice: {again.said}"
        )
right("every upload outlasted the spot machines")
