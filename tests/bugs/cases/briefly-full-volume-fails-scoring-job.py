"""Right: no fault fails a scoring job (SJ2), and an admitted job waits out full disks (AD4). The
volume of the answers is full for 20 s. With the bug, the scoring job fails for good within
seconds."""

import subprocess
import time
from contextlib import suppress

from bed import ROTAMAX, SCRATCH, bug, no_case, on_exit, right, sh, synth, until
from storage_bed import Store, train


def volume(folder, size):
    folder.mkdir(parents=True)
    sh("mount", "-t", "tmpfs", "-o", f"size={size}", "volume", folder)
    on_exit(lambda: sh("umount", "--lazy", folder))
    return folder


def fill(folder):
    """Another program takes all the free space."""
    with suppress(OSError), open(folder / "ballast", "ab", buffering=0) as file:
        while True:
            file.write(bytes(1 << 20))


out = volume(SCRATCH / "answers", "100m")
rows = synth(rows=50000, classes=100)
cluster = Store(3)
model = train()


def score(name, full_for):
    if full_for:
        fill(out)
    began = time.time()
    words = [ROTAMAX, "predict", str(model), rows, "--shared", "--out", out / name]
    child = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    until(lambda: child.poll() is not None, full_for)
    (out / "ballast").unlink(missing_ok=True)
    said = child.communicate(timeout=60)[1]
    return child.returncode, time.time() - began, said[-200:]


if score("control", 0)[0] != 0:
    no_case("control: the job failed with no fault")
status, seconds, said = score("week", 20)
if status != 0:
    bug(f"the scoring job ended with status {status} after {seconds:.0f} s: {said}")
right("the scoring job waited for room, and finished")
