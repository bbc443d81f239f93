"""A machine that joins a sound `rotamax run` has a local disk that is full, or has turned
read-only.

Right: it does not exit with 2 or 3. Those blame the job, and deploy/kubernetes/job.yaml stops
every pod for them."""

from bed import SCRATCH, ask, bug, isolate, no_case, on_exit, right, sh, synth
from run_bed import Machine, await_epoch, have_trained, start

isolate()


rows = synth(rows=3000, features=500, classes=100)
expected = ask("train", rows, "--epochs", 100, "--no-save", "--threads", 1)["fingerprint"]
words = [
    rows,
    "--epochs",
    100,
    "--nodes",
    3,
    "--state",
    "state",
    "--out",
    "model",
    "--link-rate",
    "20Mbit",
]


def disk(name, options):
    (folder := SCRATCH / name).mkdir()
    sh("mount", "-t", "tmpfs", "-o", options, "none", folder)
    on_exit(lambda: sh("umount", "--lazy", folder))
    return folder


await_epoch(machines := start(2, words), 1)
control, *others = (
    Machine(words, disk=disk(*it))
    for it in [("sound", "size=256m"), ("full", "nr_inodes=1"), ("read-only", "ro")]
)
if not have_trained([*machines, control], expected, 120):
    no_case(f"the control failed: {control.said}")
if blaming := [it for it in others if it.status in (2, 3)]:
    bug(
        "the job is sound and ends with 0, but the machines with bad disks exit with "
        f"{[it.status for it in others]}: {blaming[0].said[-60:]}"
    )
right(f"the machines with bad disks exit with {[it.status for it in others]}")
