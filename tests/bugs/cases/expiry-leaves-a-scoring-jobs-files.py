"""A scoring job is cancelled while its bucket is away, and becomes old enough to expire.

Right: once the bucket is back, its staged files are removed. With the bug, they stay for good."""

import subprocess

from bed import ROTAMAX, Cluster, ask, attempt, bug, no_case, on_exit, right, run, synth, until
from buckets_bed import HANG_UP, Store

store, rows = Store(), synth(classes=100)
cluster = Cluster(3)
model = ask("submit", rows, "--epochs", 2, "--wait")["job"]


def staged():
    return store.keys("out/_staging")


store.fault = lambda request: HANG_UP if staged() else None
words = [ROTAMAX, "predict", str(model), rows, "--shared", "--out", "s3://shop/out"]
on_exit(subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).kill)
until(staged, 120) or no_case("the job staged nothing")
attempt("cancel", model + 1)
if cluster.job(model + 1)["state"] != "cancelled":
    no_case("the job was not cancelled")
later = ask("submit", rows, "--epochs", 1, "--wait")["job"]
run("policy", "--expire-after", "1s")
if not until(lambda: all(it["job"] != later for it in ask("jobs")["jobs"]), 120):
    no_case("control: a later job did not expire")
store.fault = lambda request: None
if not until(lambda: not store.keys("out/") and not ask("jobs")["jobs"], 120):
    bug(f"{store.keys('out/')} are left, and the jobs are {ask('jobs')['jobs']}")
right("the job tidied its folder, and then expired")
