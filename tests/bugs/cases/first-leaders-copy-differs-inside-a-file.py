"""Each machine of a run has its own copy of the data. The first one's differs from the others' in
one byte, in the middle of a file.

Right: the run is refused, as copies that differ are. With equal copies it gives `train`'s model."""

import shutil

from bed import SCRATCH, ask, bug, isolate, no_case, right, synth, until
from run_bed import Machine, have_ended, have_trained

isolate()
rows = synth(rows=40_000)
expected = ask("train", rows, "--epochs", 1, "--no-save", "--threads", 2)["fingerprint"]


def play(name, differs):
    words = [rows, "--epochs", 1, "--nodes", 2, "--state", f"{name}-state", "--out", name]
    copy = shutil.copytree(rows, SCRATCH / f"{name}-copy", copy_function=shutil.copy)
    part = next(copy.iterdir())
    text = bytearray(part.read_bytes())
    if differs:
        place = text.index(b"\n", len(text) * 37 // 100) + 1
        text[place] = ord("1") if text[place] != ord("1") else ord("2")
        part.write_bytes(text)
    own = ["unshare", "--mount", "sh", "-c", f'mount --bind {copy} {rows} && exec "$@"', "sh"]
    first = Machine(words, prefix=own)
    if not until((SCRATCH / f"{name}-state/inputs.json").exists, 60):
        no_case(f"the inputs were not pinned: {first.said}")
    return [first, Machine(words)]


if not have_trained(machines := play("equal", False), expected, 120):
    bug(f"with equal copies the statuses are {[it.status for it in machines]}: {machines[0].said}")
have_ended(machines := play("unequal", True), 120)
if [it.status for it in machines] != [2, 2]:
    bug(f"the statuses are {[it.status for it in machines]}: {machines[0].said}")
right("copies that differ are refused")
