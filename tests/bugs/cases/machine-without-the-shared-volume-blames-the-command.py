"""One machine of a run starts before the volume with DATA, --state and --out is mounted. It does
not exit with 2, for which a scheduler stops every machine: it exits with 1, or takes part once the
volume is there."""

import time

from bed import SCRATCH, bug, isolate, no_case, right, synth, sys
from run_bed import Machine, have_ended, start

isolate()

volume = SCRATCH / "volume"
volume.mkdir()
rows = synth(volume / "data")
words = [
    rows,
    "--epochs",
    5,
    "--state",
    volume / "runs/41",
    "--nodes",
    3,
    "--out",
    volume / "model",
]
unmounted = [
    "unshare",
    "--mount",
    "sh",
    "-c",
    f'mount -t tmpfs -o mode=755 none {volume} && exec "$@"',
    "sh",
]
began = time.time()
odd, sound = Machine(words, prefix=unmounted), start(2, words)
if not have_ended(sound, 90) or any(it.status for it in sound):
    no_case(f"the others did not train: {sound[0].said}")
have_ended([odd], 40)
print(odd.log, file=sys.stderr)
if odd.status in (2, 3):
    bug(f"the machine without the volume exited with {odd.status}: {odd.said}")
right(f"its status is {odd.status}")
