"""A node has opened the archive, whose mount then hangs. A named pipe in the place of the archive's
mark plays that part: it answers the first read, and no other.

Right: the writer soon gives up, and `wait` returns. With the bug, that takes ten minutes."""

import os
from contextlib import suppress
from pathlib import Path

from bed import SCRATCH, Cluster, ask, bug, no_case, right, run, synth, until

cluster, rows = Cluster(3, "--archive", SCRATCH / "archive"), synth()
run("submit", rows, "--epochs", 1, "--wait")


def has_writer():
    with suppress(OSError):
        tasks = (Path(f"/proc/{cluster.pid(node)}/task") for node in cluster.nodes)
        return any(it.read_text() for each in tasks for it in each.glob("*/children"))
    return True


def reader():
    with suppress(OSError):
        return os.open(mark, os.O_WRONLY | os.O_NONBLOCK)


is_noted = Path("archive/.rotamax-clusters").exists
until(lambda: is_noted() and not has_writer(), 120) or no_case("the first writers did not end")
mark = SCRATCH / "archive/.rotamax-archive"
mark.rename("mark")
os.mkfifo(mark)
os.mkfifo("silent")
job = ask("submit", rows, "--epochs", 2)["job"]
pipe = until(reader, 120) or no_case("no node opened the archive")
os.rename("silent", mark)
os.write(pipe, Path("mark").read_bytes())
os.close(pipe)
if not until(lambda: cluster.job(job).get("archive_error"), 120):
    bug("the writer still hangs after two minutes")
os.rename("mark", mark)
run("wait", job)
right("the writer gave up, and another archived the model")
