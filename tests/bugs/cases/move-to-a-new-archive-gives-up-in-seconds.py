"""A job has dropped its cache. `policy --archive` names a new archive, while the old one's mount is
away for some seconds.

Right: a wait fails meanwhile, and the job does not expire. The model is copied once the mount is
back. With the argument `control`, it is never away."""

import shutil
import sys
import time

from admission_bed import patient_cluster
from bed import SCRATCH, ask, attempt, bug, no_case, right, run, synth, until
from operator_bed import archived_job

old, new = SCRATCH / "old", SCRATCH / "new"
cluster = patient_cluster(3, "--disk", "16MiB", "--archive", old)
job = archived_job(synth(), "--shared", "--name", "shop")["job"]
for seed in range(2, 40):
    archived_job(synth(f"week{seed}", rows=12000, seed=seed), "--shared")
    if cluster.job(job).get("only_in_archive"):
        break
else:
    no_case("no cache was dropped")
if "control" in sys.argv:
    run("policy", "--archive", new)
else:
    old.rename("away")
    run("policy", "--archive", new)
    until(lambda: cluster.job(job).get("archive_error"), 60) or no_case("no attempt failed")
    if attempt("wait", job).status == 0:
        bug("a wait succeeded although neither archive shows the model")
    run("policy", "--expire-after", "1s")
    time.sleep(15)
    cluster.job(job) or bug("the job expired before its model was copied")
    run("policy", "--expire-after", "30d")
    shutil.move("away", old)
if until(lambda: str(new) in cluster.job(job).get("archive_address", ""), 60):
    right("the new archive has the model")
run("policy", "--expire-after", "1s")
has_expired = until(lambda: all(it["job"] != job for it in ask("jobs")["jobs"]), 30)
bug(
    f"a minute after the old archive came back, the new one has {list(new.glob('shop/*job*'))};"
    f" the job has expired all the same: {bool(has_expired)}"
)
