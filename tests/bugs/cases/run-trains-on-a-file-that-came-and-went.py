"""A file is copied into the data of `rotamax run` while it waits for machines, and is taken out
again once the job has read it.

Right: the run fails, or its model is that of the inputs which its state has pinned."""

import shutil
from pathlib import Path

from bed import ask, bug, isolate, no_case, right, synth, until
from run_bed import have_ended, have_trained, start

isolate()


rows, other = (
    synth(rows=3000, features=500, classes=100),
    synth("other", rows=1000, features=500, classes=100, seed=2),
)
expected = ask("train", rows, "--epochs", 5, "--no-save", "--threads", 1)["fingerprint"]


def play(name, has_a_stray):
    words = [
        rows,
        "--epochs",
        5,
        "--nodes",
        3,
        "--state",
        f"state-{name}",
        "--out",
        f"model-{name}",
    ]
    machines = start(1, words)
    if not until(Path(f"state-{name}/inputs.json").exists, 60):
        no_case(f"the inputs were not pinned: {machines[0].said}")
    if has_a_stray:
        shutil.copy(next(other.iterdir()), rows / "stray.svm")
    machines += start(2, words)
    # Somebody sees that the data has changed, and puts that right.
    until(
        lambda: any(
            "has changed" in it.log or "committed epoch" in it.log or it.status is not None
            for it in machines
        ),
        60,
    )
    (rows / "stray.svm").unlink(missing_ok=True)
    have_ended(machines, 90)
    later = start(1, words)
    have_ended(later, 20)
    return machines + later


if not have_trained(machines := play("control", False), expected, 0):
    no_case(f"the control failed: {machines[0].said}")
machines = play("stray", True)
if wrong := [it for it in machines if it.status == 0 and it.fingerprint != expected]:
    bug(
        f"{len(wrong)} of 4 commands, the repeated one too, exit with 0 and model "
        f"{wrong[0].fingerprint[:12]}, which has learnt the stray "
        f"file's 1,000 rows. The inputs are as pinned, and `train` gives {expected[:12]} on them"
    )
if any(it.status is None for it in machines):
    no_case(f"the run has not ended: {machines[0].said}")
right(f"the statuses are {[it.status for it in machines]}, and none prints another model")
