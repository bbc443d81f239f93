"""While two nodes train a job that nearly fills them, an archive is named, and gets an earlier
model of 120,000 classes.

Right: a node and the processes that it starts keep to its --memory together, as
the node does before there is an archive (the control). The program's code, which they share, is
counted once."""

# May not show: it measures memory while two pieces of work overlap.

import re
import threading
import time
from contextlib import suppress
from pathlib import Path

from bed import SCRATCH, Cluster, ask, attempt, bug, isolate, no_case, right, run, until

isolate()
MEMORY_MIB = 128
cluster = Cluster(
    2, "--set", "failure-timeout=10s", "--set", "etcd-lease=10s", memory=f"{MEMORY_MIB}MiB"
)
seen = []


def mebibytes(pid, name):
    return int(re.search(rf"{name}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) / 1024


def children(pid):
    return [
        child
        for it in Path(f"/proc/{pid}/task").glob("*/children")
        for child in it.read_text().split()
    ]


def measure():
    for node in map(cluster.pid, cluster.nodes):
        with suppress(OSError, TypeError):
            # A child that has not yet started its own program still has its parent's memory.
            own = [
                it
                for it in children(node)
                if "--memory" not in Path(f"/proc/{it}/cmdline").read_text()
            ]
            seen.append((mebibytes(node, "VmRSS"), sum(mebibytes(it, "RssAnon") for it in own)))


run(
    "synth",
    "--rows",
    400_000,
    "--features",
    1000,
    "--classes",
    120_000,
    "--nnz",
    3,
    "--out",
    "first",
)
ask("submit", "first/train", "--shared", "--epochs", 1, "--wait")
shape = "--features", 500, "--classes", 20
cluster_size = "--nodes", 2, "--memory", f"{MEMORY_MIB}MiB"
most = next(
    it
    for it in range(1_000_000, 0, -10_000)
    if attempt("plan", "--rows", it, *shape, *cluster_size).status == 0
)
run("synth", "--rows", most * 95 // 100, *shape, "--out", "second")
ask("submit", "second/train", "--shared", "--epochs", 500)
threading.Thread(target=until, args=(measure, 600, 0.005), daemon=True).start()
until(lambda: cluster.job(2).get("committed_epoch", 0) >= 2, 90) or no_case(
    "the second job does not train"
)
if (control := max(map(sum, seen))) > MEMORY_MIB:
    no_case(f"control: a node had {control:.0f} MiB without an archive")
run("policy", "--archive", SCRATCH / "archive")
if not until(lambda: cluster.job(1).get("archive_address"), 60):
    run("cancel", 2)  # A writer may wait for room.
    until(lambda: cluster.job(1).get("archive_address"), 60) or no_case(
        "the model was not archived"
    )
time.sleep(2)
node, writer = max(seen, key=sum)
verdict = bug if node + writer > MEMORY_MIB else right
verdict(
    f"a node of {MEMORY_MIB} MiB had {node:.0f} MiB resident and its writer {writer:.0f} more; "
    f"without an archive the peak was {control:.0f}"
)
