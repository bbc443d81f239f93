"""A `--local-parts` scoring job writes to a volume that all machines are meant to share. Only one
of three has mounted it.

Right (SJ1, SJ2): the job waits for the mounts, or fails, or the volume gets every row's answer."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow.parquet as pq

from bed import SCRATCH, ask, attempt, bug, right, sh, synth, until
from core_bed import DATA, Machines

rows, root = synth("rows"), SCRATCH / "answers"
root.mkdir()
lines = Path("rows/test.svm").read_text()
cluster = Machines(3, "--output-root", root)
for node in cluster.nodes:
    (cluster.own(node) / f"{node}.svm").write_text(lines)
ask("submit", rows, "--epochs", 1, "--wait")
total, unmounted = 3 * lines.count("\n"), list(cluster.nodes)[1:]

for node in unmounted:
    sh("nsenter", "--mount", "--target", cluster.pid(node), "mount", "-t", "tmpfs", "none", root)
with ThreadPoolExecutor() as pool:
    scoring = pool.submit(attempt, "predict", 1, DATA, "--local-parts", 3, "--out", root / "out")
    until(lambda: scoring.done() or "mounted" in str(cluster.job(2).get("waiting_for")), 120)
    for node in unmounted:
        sh("nsenter", "--mount", "--target", cluster.pid(node), "umount", "-l", root)
count = sum(pq.read_metadata(part).num_rows for part in root.glob("out/part-*"))
if scoring.result().status == 0 and count != total:
    bug(f"status 0, and the volume has {count} of {total} answers")
right("the job did not succeed with answers missing from the volume")
