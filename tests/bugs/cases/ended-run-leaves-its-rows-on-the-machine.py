"""A machine clears its temporary folder at the end of a run. That also holds if the run ends
because its state is deleted, and for a machine whose process was killed, and is started again
only after the others have finished."""

import os
import signal

from bed import bug, isolate, no_case, right, synth
from run_bed import have_ended, paused_after_epoch, start

isolate()


rows = synth(rows=20_000, features=500, classes=100)


def left(machines):
    return sum(
        it.stat().st_size for machine in machines for it in machine.disk.rglob("*") if it.is_file()
    )


def begin(name):
    words = [
        rows,
        "--epochs",
        40,
        "--nodes",
        3,
        "--state",
        f"state-{name}",
        "--out",
        f"model-{name}",
    ]
    return words, start(3, words)


def end(machines, status):
    if not have_ended(machines, 100) or any(it.status != status for it in machines):
        no_case(f"the statuses are {[it.status for it in machines]}: {machines[0].said}")
    return left(machines)


if end(begin("calm")[1], 0):
    no_case("the control has left files")
_, machines = begin("deleted")
with paused_after_epoch(machines, 3):
    os.rename("state-deleted", "trash")
after_deletion = end(machines, 1)
words, machines = begin("late")
with paused_after_epoch(machines, 3):
    machines[2].signal(signal.SIGKILL)
end(machines[:2], 0)
after_restart = end(start(1, words, disk=machines[2].disk), 0)
if after_deletion or after_restart:
    bug(
        f"rows and weights stay for good: {after_deletion:,} bytes on 3 machines whose state was "
        f"deleted, and {after_restart:,} on a restarted one that exits with 0"
    )
right("no machine has left a file")
