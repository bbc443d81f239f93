"""Later uploads crowd the disks, so an archived `--shared` job's copies are dropped. Its files are
untouched.

Right (docs/cluster.md: a data set stays "until the last job that uses it is deleted"):
`--data-of` still works, as it did before (the control)."""

# May not show: the copies must be dropped within a time limit.

import shutil
import time

from bed import SCRATCH, Cluster, ask, attempt, bug, isolate, no_case, right, synth, until

isolate()
cluster = Cluster(2, "--disk", "120MiB", "--archive", SCRATCH / "archive")
job = ask("submit", synth(), "--shared", "--epochs", 2, "--wait")["job"]
control = ask("submit", "--data-of", job, "--epochs", 1, "--wait")
ask("delete", control["job"])
for seed in range(40):
    rows = synth("upload", rows=40000, features=2000, seed=seed)
    call = attempt("submit", rows, "--epochs", 1, "--wait", "--keep-epochs", timeout=60)
    shutil.rmtree("upload")
    time.sleep(1.2)
    if call.status != 0 or cluster.job(job).get("only_in_archive"):
        break
until(lambda: cluster.job(job).get("only_in_archive"), 20) or no_case("the copies were not dropped")
for it in ask("jobs")["jobs"]:
    if it["job"] > job:
        ask("delete", it["job"], "--force")
call = attempt("submit", "--data-of", job, "--epochs", 1, "--wait", "--json", timeout=60)
if call.status != 0 or call.json["fingerprint"] != control["fingerprint"]:
    bug(f"`--data-of` ends with {call.status}: {call.said}")
right("it gave the same model")
