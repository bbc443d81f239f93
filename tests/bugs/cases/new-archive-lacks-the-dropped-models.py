"""A warm start has dropped its cache. `policy --archive` then names a new, empty archive.

Right: its model and its parent are copied there, so that the old archive can be removed."""

import shutil

from bed import SCRATCH, Cluster, attempt, bug, no_case, right, run, synth, until
from operator_bed import archived_job

cluster, rows = Cluster(3, "--disk", "16MiB", "--archive", SCRATCH / "old"), synth()
run("train", rows, "--epochs", 1, "--out", "parent")
job = archived_job(rows, "--warm-start", "parent")["job"]
for seed in range(2, 40):
    archived_job(synth(f"week{seed}", rows=12000, seed=seed), "--shared")
    if cluster.job(job).get("only_in_archive"):
        break
else:
    no_case("no cache was dropped")
run("policy", "--archive", SCRATCH / "new")
if not until(lambda: str(SCRATCH / "new") in cluster.job(job).get("archive_address", ""), 120):
    bug("the new archive has not got the dropped model")
for folder in "old", "parent":
    shutil.rmtree(folder)
if (audit := attempt("audit", job, rows)).status != 0:
    bug(f"the job cannot be audited without the old archive: {audit.said}")
right("the new archive has the model and its parent")
