"""40 MB of titles in 1,000 classes are submitted to four nodes of 256 MiB. With a `--part-rows`
that changes no weight, they train it in a third of that. Right: the job is trained without that
option too, as a larger one in 4,000 classes is (the controls)."""

# May not show: its controls are large jobs with a time limit.

from pathlib import Path

from admission_bed import describe, follow, is_refused, patient_cluster, start
from bed import SCRATCH, bug, isolate, no_case, right, run

isolate()

WORDS = "--label-column", "category", "--text-column", "title", "--ngrams", 2, "--epochs", 2
for name, rows, classes in ("small", 400_000, 1000), ("large", 1_000_000, 4000):
    run("synth", "--listings", "--rows", rows, "--classes", classes, "--out", name)
cluster = patient_cluster(4, memory="256MiB")


def train(name, *more):
    return follow(cluster, start(SCRATCH / name / "train", "--shared", *WORDS, *more), still=90)


def control(*words):
    job = train(*words)
    job.get("state") == "done" or no_case(f"the control {words} is {describe(job)}")


control("small", "--part-rows", 400_000)
peak = (
    max(
        int(Path(f"/proc/{cluster.pid(it)}/status").read_text().split("VmHWM:")[1].split()[0])
        for it in cluster.nodes
    )
    >> 10
)
control("large")
job = train("small")
if job.get("state") == "done":
    right("the job is trained")
(bug if job and is_refused(job) else no_case)(
    f"the nodes train these rows in {peak} MiB at most, but the job is {describe(job)}"
)
