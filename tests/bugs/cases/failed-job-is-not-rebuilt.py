"""A job commits an epoch, and then fails because its model outgrows `--max-model-size`. Both copies
of one of its class blocks are lost.

Right: the block is computed again from the job's data (SV9)."""

import json
from pathlib import Path

from bed import attempt, bug, no_case, right, run, synth, until
from storage_bed import Store, answers, predict

cluster, rows = Store(3), synth(rows=4000, features=20000, classes=200)
JOB = [rows, "--epochs", 3]
run("submit", *JOB, "--keep-epochs", "--wait")
run("export", "1@1", "--out", "first")
run("delete", 1)
blocks = json.loads(Path("first/manifest.json").read_text())["class_blocks"]
size = sum(block["bytes"] for block in blocks)
for job in range(2, 40):
    attempt("submit", *JOB, "--max-model-size", size + (job - 2) * size // 200, "--wait")
    if (status := cluster.job(job))["committed_epoch"]:
        break
if status["state"] != "failed" or not status["committed_epoch"]:
    no_case(f"no job failed after an epoch: {status}")
before = answers(job)
run("export", job, "--out", "last")
lost = json.loads(Path("last/manifest.json").read_text())["class_blocks"][0]["digest"]
cluster.stop(*cluster.nodes)
for path in cluster.folder.glob(f"nodes/*/objects/{lost}*"):
    path.unlink()
cluster.must_be_up()
if not until(lambda: predict(job).out == before, 120):
    bug(f"the failed job no longer answers: {predict(job).said}")
right("the class block was computed again")
