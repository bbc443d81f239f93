"""A `--local-parts` scoring job writes to a volume that all machines share. During the job one
machine reboots, and its node starts before that volume is mounted.

Right (SJ1, SJ5): if `predict` succeeds and the folder has `_SUCCESS`, it has every row's answer,
as it does when the node returns with the volume mounted (the control)."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow.parquet as pq

import bed
from bed import ROTAMAX, SCRATCH, Cluster, ask, attempt, bug, no_case, right, sh, synth, until

bed.isolate()

rows, local, root = synth(rows=20000, classes=500), SCRATCH / "data/local", SCRATCH / "answers"
local.mkdir(), root.mkdir()
lines = Path("data/test.svm").read_text() * 10
cluster = Cluster(3, "--data-root", SCRATCH / "data", "--output-root", root)
model = ask("submit", rows, "--epochs", 2, "--wait")["job"]
command, running = {}, {}
connection = ["--cluster", cluster.folder / "connection.toml"]


def start(node, first="true"):
    """Starts a node in a mount namespace of its own, with its own disk at `local`."""
    script = f'mount --bind disk-{node} {local} && {first} && exec "$@"'
    words = ["unshare", "--mount", "sh", "-c", script, "sh", ROTAMAX, *command[node]]
    running[node] = subprocess.Popen(words, stderr=subprocess.DEVNULL)
    bed.on_exit(running[node].kill)


for number, node in enumerate(cluster.nodes):
    Path(f"disk-{node}").mkdir()
    for part in range(4):
        Path(f"disk-{node}/part-{4 * number + part}.svm").write_text(lines)
    command[node] = Path(f"/proc/{cluster.pid(node)}/cmdline").read_text().split("\0")[1:-1]
    cluster.kill(node)
    start(node)


def follower():
    call = attempt("cluster", "status", "--json", *connection)
    if call.status == 0 and all(it["state"] == "up" for it in call.json["nodes"]):
        return next(it for it in cluster.nodes if it != call.json["leader"])


def score(name, first):
    node = until(follower, 40) or no_case("the nodes did not rejoin")
    words = ["predict", model, local, "--local-parts", 12, "--out", root / name, *connection]
    with ThreadPoolExecutor() as pool:
        scoring = pool.submit(attempt, *words, timeout=100)
        until(lambda: any(root.glob(f"{name}/_staging*/*.note*")), 40, 0.002)
        running[node].kill(), running[node].wait()
        if scoring.done() or any(root.glob(f"{name}/part-*")):
            no_case(f"the job was not caught under way: {scoring.result().said}")
        start(node, first)
        if first != "true":
            until(scoring.done, 20)
            sh("nsenter", "--mount", "--target", running[node].pid, "umount", "-l", root)
    count = sum(pq.read_metadata(part).num_rows for part in root.glob(f"{name}/part-*"))
    return scoring.result(), count, sorted(it.name for it in root.glob(f"{name}/_*"))


total = 12 * lines.count("\n")
call, count, others = score("control", "true")
if (call.status, count, others) != (0, total, ["_SUCCESS"]):
    no_case(f"control: status {call.status}, {count} answers and {others}: {call.said}")
call, count, others = score("case", f"mount -t tmpfs none {root}")
text = f"status {call.status}; the folder has {others} and {count} of {total} answers"
(bug if count != total and (call.status == 0 or "_SUCCESS" in others) else right)(text)
