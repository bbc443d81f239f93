"""The bucket goes away while a scoring job's parts are appearing, and the stuck job is deleted.

Right: once the bucket is back, the folder is whole or empty, as without the `delete` (the control).
With the bug, some of the parts stay visible for good, beside the staged files."""

import subprocess

from bed import ROTAMAX, Cluster, ask, attempt, bug, no_case, on_exit, right, synth, until
from buckets_bed import HANG_UP, Store

store, rows = Store(), synth(classes=100)
cluster = Cluster(3)
model = ask("submit", rows, "--epochs", 2, "--wait")["job"]


def score(job, out, deletes):
    store.fault = lambda request: HANG_UP if store.keys(f"{out}/part-") else None
    words = [ROTAMAX, "predict", str(model), rows, "--shared", "--out", f"s3://shop/{out}"]
    on_exit(subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).kill)
    if not until(lambda: store.keys(f"{out}/part-") and cluster.job(job).get("waiting_for"), 40):
        no_case("the job did not wait for the bucket")
    if deletes:
        attempt("delete", job)
    store.fault = lambda request: None
    return until(lambda: store.keys(f"{out}/_SUCCESS") or not store.keys(f"{out}/"), 25)


score(model + 1, "control", False) or no_case("control: the job did not finish")
if not score(model + 2, "case", True):
    bug(
        f"{len(store.keys('case/part-'))} of {len(store.keys('control/part-'))} parts are visible, "
        f"beside {len(store.keys('case/_staging'))} staged files, and the jobs are "
        f"{[it['job'] for it in ask('jobs')['jobs']]}"
    )
right("the folder is whole or empty")
