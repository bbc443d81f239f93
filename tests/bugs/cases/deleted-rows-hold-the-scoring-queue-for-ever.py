"""A script starts three scoring jobs on a staging folder, and deletes their rows while they run.
That leaves the staging folder empty. Every machine is up. Then a sound job is submitted.

Right: the sound job runs, as it does before (the control), and as it did in 0.7.0 (AD4, JB12)."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

from bed import SCRATCH, Cluster, ask, attempt, bug, no_case, right, run, until

run("synth", "--rows", 20000, "--features", 2000, "--classes", 500, "--parts", 1, "--out", "all")
rows, batch = SCRATCH / "all/train/part-00000.svm", SCRATCH / "staging/batch"
batch.mkdir(parents=True)
for part in range(200):
    os.link(rows, batch / f"{part}.svm")
cluster = Cluster(3)
model = ask("submit", rows, "--epochs", 1, "--wait")["job"]
run("evaluate", model, rows, "--shared")
pool, jobs = ThreadPoolExecutor(3), range(model + 2, model + 5)
for _ in jobs:
    pool.submit(attempt, "evaluate", model, batch, "--shared", timeout=125)
if not until(lambda: all(cluster.job(it).get("state") == "scoring" for it in jobs), 60):
    no_case("the three jobs did not run together")
shutil.rmtree(batch)
call = attempt("evaluate", model, rows, "--shared", timeout=110)
states = [cluster.job(it).get("state") for it in jobs]
for it in jobs:
    attempt("cancel", it)
(right if call.status == 0 else bug)(f"its status is {call.status} ({call.said}), beside {states}")
