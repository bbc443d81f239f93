"""The leader of a `rotamax run` into a bucket has a full temporary folder. Its --dir has room,
and the other two machines are sound.

Right: the model is written."""

import os
import sys

from bed import SCRATCH, ask, bug, isolate, no_case, on_exit, right, sh, synth, until
from buckets_bed import Store
from run_bed import Machine, epoch, have_trained, start

isolate()


store, rows = Store(), synth(rows=3000, features=500, classes=100)
expected = ask("train", rows, "--epochs", 5, "--no-save", "--threads", 1)["fingerprint"]


def play(name, size):
    (folder := SCRATCH / f"tmp-{name}").mkdir()
    sh("mount", "-t", "tmpfs", "-o", f"size={size}", "none", folder)
    on_exit(lambda: sh("umount", "--lazy", folder))
    words = [
        rows,
        "--epochs",
        5,
        "--nodes",
        3,
        "--state",
        f"s3://shop/state-{name}",
        "--out",
        f"s3://shop/{name}",
    ]
    first = Machine(words, env=os.environ | {"TMPDIR": str(folder)})
    until(lambda: "leading in term" in first.log or first.status is not None, 30)
    return first, start(2, words)


if not have_trained(machines := play("control", "64m")[1], expected, 60):
    no_case(f"the control failed: {machines[0].said}")
first, machines = play("full", "16k")
# The run fails for good after five minutes. Give the script 400 to see that.
seconds = int(sys.argv[1]) if sys.argv[1:] else 90
if not have_trained(machines, expected, seconds):
    bug(
        f"the job has {epoch([first, *machines])} of 5 epochs, but within {seconds} s no model "
        "is written. The sound machines' statuses are "
        f"{[it.status for it in machines]}. The leader says: {first.said}"
    )
right("the model is written")
