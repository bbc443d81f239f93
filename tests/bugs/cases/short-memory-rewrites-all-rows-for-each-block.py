"""`train` gets 2.5 million short rows in 20,000 classes, with 64 MiB of --memory. The rows' sums
then live in a scratch file, and with the bug all of it is read and written again for each class
block: over 13 GB each way in one epoch, for 0.1 GB of data. That grows with rows times classes, so
a job of full size never ends an epoch.

Right: it writes under 20 times its data, or is refused with status 3."""

import re
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from bed import ROTAMAX, bug, no_case, on_exit, right, run

run("synth", "--rows", 2500000, "--features", 2000, "--classes", 20000, "--nnz", 3, "--out", "data")
data_bytes = sum(path.stat().st_size for path in Path("data/train").iterdir())
most_bytes = 20 * data_bytes


def train(memory):
    """Its exit status, and how many bytes it wrote."""
    words = f"train data/train --epochs 1 --threads 2 --no-save --memory {memory}".split()
    child, written, give_up = (
        subprocess.Popen([ROTAMAX, *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL),
        0,
        time.time() + 80,
    )
    on_exit(child.kill)
    while child.poll() is None and time.time() < give_up:
        with suppress(OSError):
            written = int(re.search(r"wchar: (\d+)", Path(f"/proc/{child.pid}/io").read_text())[1])
        time.sleep(0.1)
    return child.poll(), written


status, written = train("1GiB")
if status != 0 or written > most_bytes:
    no_case(f"the control, with 1 GiB, ended with {status} and wrote {written} bytes")
status, written = train("64MiB")
if written > most_bytes:
    bug(
        f"one epoch wrote {written / 1e9:.1f} GB of scratch files, which is {written // data_bytes}"
        " times its data"
    )
if status not in (0, 3):
    no_case(f"`train` ended with {status}")
right(f"it ended with {status}, and wrote {written / 1e9:.1f} GB")
