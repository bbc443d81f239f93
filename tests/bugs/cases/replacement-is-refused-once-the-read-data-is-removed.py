"""The folder of DATA is removed after `rotamax run` has read it. Then one of its two machines is
replaced.

Right: the new machine joins, since the other has all the data, and the model is written."""

import shutil

from bed import SCRATCH, ask, bug, isolate, no_case, right, synth
from run_bed import Machine, await_epoch, epoch, have_ended, have_trained, leader, start

isolate()


rows = synth(rows=3000, features=500, classes=100)
expected = ask("train", rows, "--epochs", 100, "--no-save", "--threads", 1)["fingerprint"]


def play(name, change):
    data = shutil.copytree(rows, SCRATCH / f"rows-{name}")
    words = [
        data,
        "--epochs",
        100,
        "--nodes",
        2,
        "--state",
        f"state-{name}",
        "--out",
        name,
        "--link-rate",
        "40Mbit",
    ]
    machines = start(2, words)
    await_epoch(machines, 5)
    change(data)
    machines.remove(left := leader(machines))
    machines[0].lose()
    have_ended([new := Machine(words)], 90)
    return [new, left]


if not have_trained(
    machines := play("emptied", lambda data: [it.unlink() for it in data.iterdir()]), expected, 20
):
    no_case(f"the control, whose folder is only emptied, failed: {machines[0].said}")
if not have_trained(machines := play("removed", shutil.rmtree), expected, 20):
    bug(
        f"the replacement exits with {machines[0].status}, and the run stays at epoch "
        f"{epoch(machines)} of 100: {machines[0].said}"
    )
right("the replacement joined, and the model is written")
