"""All nodes restart during a `--shared` scoring job. The first one back has not mounted the volume
of the answers. The other two come eight seconds later, and have it.

Right (SJ1, SJ2): if `predict` succeeds, the folder has every answer, as it does when the first
node has the volume (the control)."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow.parquet as pq

import bed
from bed import ROTAMAX, SCRATCH, Cluster, ask, attempt, bug, no_case, right, sh, synth, until

bed.isolate()

rows, scored, root = synth(rows=20000, classes=500), SCRATCH / "data/scored", SCRATCH / "answers"
scored.mkdir(), root.mkdir()
lines = Path("data/test.svm").read_text() * 10
for number in range(36):
    (scored / f"part-{number}.svm").write_text(lines)
cluster = Cluster(3, "--data-root", SCRATCH / "data", "--output-root", root)
model = ask("submit", rows, "--epochs", 2, "--wait")["job"]
connection, running = ["--cluster", cluster.folder / "connection.toml"], {}
command = {
    node: Path(f"/proc/{cluster.pid(node)}/cmdline").read_text().split("\0")[1:-1]
    for node in cluster.nodes
}


def start(node, first="true"):
    words = ["unshare", "--mount", "sh", "-c", f'{first} && exec "$@"', "sh", ROTAMAX]
    running[node] = subprocess.Popen(words + command[node], stderr=subprocess.DEVNULL)
    bed.on_exit(running[node].kill)


def score(name, first):
    words = ["predict", model, scored, "--shared", "--out", root / name, *connection]
    with ThreadPoolExecutor() as pool:
        scoring = pool.submit(attempt, *words, timeout=100)
        until(lambda: any(root.glob(f"{name}/_staging*/*.note*")), 40, 0.002)
        for process in running.values():
            process.kill(), process.wait()
        cluster.kill(*cluster.nodes)
        if scoring.done() or any(root.glob(f"{name}/part-*")):
            no_case("the job was not caught under way")
        start(cluster.nodes[0], first)
        time.sleep(8)
        for node in cluster.nodes[1:]:
            start(node)
        if first != "true":
            until(scoring.done, 20)
            sh("nsenter", "-m", "-t", running[cluster.nodes[0]].pid, "umount", "-l", root)
    count = sum(pq.read_metadata(part).num_rows for part in root.glob(f"{name}/part-*"))
    return scoring.result(), count, sorted(it.name for it in root.glob(f"{name}/_*"))


total = 36 * lines.count("\n")
call, count, others = score("control", "true")
if (call.status, count, others) != (0, total, ["_SUCCESS"]):
    no_case(f"control: status {call.status}, {count} answers and {others}: {call.said}")
call, count, others = score("case", f"mount -t tmpfs none {root}")
text = f"status {call.status}; the folder has {others} and {count} of {total} answers"
(bug if count != total and call.status == 0 else right)(text)
