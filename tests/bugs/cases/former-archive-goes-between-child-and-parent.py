"""A warm start has dropped its cache, and `policy --archive` names a new archive. The old one
shows nothing from the moment at which the child has been copied, like a volume that is unmounted.

Right: if the job gets its new address, the new archive has its parent too."""

import shutil

from admission_bed import patient_cluster
from bed import SCRATCH, attempt, bug, no_case, right, run, synth, until
from buckets_bed import Store
from operator_bed import archived_job

store, new, rows = Store(), SCRATCH / "new", synth()
cluster = patient_cluster(3, "--disk", "16MiB", "--archive", "s3://shop/old")
run("train", rows, "--epochs", 1, "--out", "parent")
job = archived_job(rows, "--warm-start", "parent", "--name", "child")["job"]
shutil.rmtree("parent")
store.keys("old/@parents") or no_case("the old archive lacks the parent")
for seed in range(2, 40):
    archived_job(synth(f"week{seed}", rows=12000, seed=seed), "--shared")
    if cluster.job(job).get("only_in_archive"):
        break
else:
    no_case("no cache was dropped")


def vanish(_request: object) -> None:
    if list(new.glob("child/[!.]*/manifest.json")):
        store.objects.clear()


store.fault = vanish
run("policy", "--archive", new)
if not until(lambda: str(new) in cluster.job(job).get("archive_address", ""), 120):
    bug("the new archive has not got the dropped model")
store.objects.clear()
if (audit := attempt("audit", job, rows)).status != 0:
    bug(f"the job has its new address, but no parent there: {audit.said}")
right("the new archive has the model and its parent")
