"""Each export has its own folder, so no retrain is refused. But neither `keep` nor a scoring job
may take a user over their quota (US5)."""

from bed import SCRATCH, bug, right, run
from quota_bed import QUOTA, WEEKS, retrain, used_by, within_quota

jobs = [retrain(f"export-{week}", week) for week in WEEKS]
all(jobs) or bug("a job was refused for rows that its owner's files still have")
faults = []

evaluation = ["evaluate", jobs[-1], SCRATCH / f"root/export-{WEEKS[-1]}/test.svm", "--shared"]
for user in "ann", "bob":
    run("user", "quota", user, "1KiB")
if within_quota("ann", "keep", jobs[-1]):
    faults.append("Ann keeps a job with a quota of 1 KiB")
if within_quota("bob", *evaluation):
    faults.append("Bob's job holds Ann's model with a quota of 1 KiB")
if not within_quota("ann", *evaluation):
    faults.append("Ann cannot score with her own model")

run("user", "quota", "ann", QUOTA)
if not within_quota("ann", "keep", jobs[-1]):
    faults.append("Ann cannot keep a job that fits in her quota")
for job in jobs:
    within_quota("ann", "keep", job)
if used_by("ann") > QUOTA:
    faults.append(f"Ann keeps {used_by('ann')} bytes, and her quota is {QUOTA}")
bug("; ".join(faults)) if faults else right("both stayed within their quotas")
