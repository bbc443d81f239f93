"""A warm start has dropped its cache, and `policy --archive` names a new archive. The old one, a
bucket, refuses requests for up to ten seconds once the child has been copied.

Right: when `archive_address` is the new one, the old archive may go, as docs/cluster.md says. With
the argument `control`, the bucket refuses nothing."""

import shutil
import sys
import time

from admission_bed import patient_cluster
from bed import SCRATCH, attempt, bug, no_case, right, run, synth, until
from buckets_bed import Store, error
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
refusals = []


def fault(request):
    if list(new.glob("child/[!.]*/manifest.json")):
        refusals.append(time.time())
        if refusals[-1] < refusals[0] + 10:
            return error(403, "AccessDenied")


if "control" not in sys.argv:
    store.fault = fault
run("policy", "--archive", new)
if not until(lambda: str(new) in cluster.job(job).get("archive_address", ""), 120):
    bug("the new archive has not got the dropped model")
store.fault = lambda request: None
time.sleep(15)
store.objects.clear()
if (audit := attempt("audit", job, rows)).status != 0:
    bug(
        f"the job has its new address and the error {cluster.job(job).get('archive_error')}, but"
        f" @parents holds {list(new.glob('@parents/*'))}: {audit.said}"
    )
right("the new archive has the model and its parent")
