"""A `--local-parts` scoring job writes to a volume that all four machines should share. Two have
not mounted it. The other two do see each other's marks.

Right (SJ1): no `_SUCCESS` stands beside half the answers. In the control, all have mounted it."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow.parquet as pq

from bed import SCRATCH, ask, attempt, bug, no_case, right, sh, synth, until
from core_bed import DATA, Machines

rows, root = synth("rows"), SCRATCH / "answers"
root.mkdir()
lines = Path("rows/test.svm").read_text()
cluster = Machines(4, "--output-root", root)
for node in cluster.nodes:
    (cluster.own(node) / f"{node}.svm").write_text(lines)
ask("submit", rows, "--epochs", 1, "--wait")
total = 4 * lines.count("\n")


def on(nodes, *words):
    for node in nodes:
        sh("nsenter", "--mount", "--target", cluster.pid(node), *words)


def score(job, unmounted):
    on(unmounted, "mount", "-t", "tmpfs", "none", root)
    out = root / str(job)
    with ThreadPoolExecutor() as pool:
        call = pool.submit(attempt, "predict", 1, DATA, "--local-parts", 4, "--out", out)
        until(lambda: call.done() or "mounted" in str(cluster.job(job).get("waiting_for")), 120)
        on(unmounted, "umount", "-l", root)
    return call.result().status, sum(pq.read_metadata(it).num_rows for it in out.glob("part-*"))


if (control := score(2, [])) != (0, total):
    no_case(f"control: {control}")
status, count = score(3, cluster.nodes[2:])
(right if (status, count) == (0, total) else bug)(f"status {status}, {count} of {total} answers")
