"""One node hangs as it opens the archive, as on a dead mount. A named pipe in the place of the
archive's mark plays that part, and is gone before any other node looks.

Right: another node is soon asked, and `wait` returns. With the bug, that takes ten minutes."""

import os
from contextlib import suppress
from pathlib import Path

from bed import SCRATCH, Cluster, ask, attempt, bug, no_case, right, synth, until

cluster = Cluster(3, "--archive", SCRATCH / "archive")


def children(node):
    with suppress(OSError):  # A thread has ended, so look again.
        return any(
            it.read_text() for it in Path(f"/proc/{cluster.pid(node)}").glob("task/*/children")
        )
    return True


# Otherwise the pipe would catch the process that lists the cluster, and not the model's writer.
until((SCRATCH / "archive/.rotamax-clusters").exists, 60) or no_case("the cluster is not listed")
until(lambda: not any(map(children, cluster.nodes)), 60) or no_case("the listing did not end")
mark = SCRATCH / "archive/.rotamax-archive"
mark.rename("mark")
os.mkfifo(mark)
job = ask("submit", synth(), "--epochs", 2)["job"]


def has_reader():
    with suppress(OSError):
        return os.open(mark, os.O_WRONLY | os.O_NONBLOCK)


until(has_reader, 120) or no_case("no node opened the archive")
os.rename("mark", mark)
if (call := attempt("wait", job, timeout=120)).status != 0:
    bug(f"the job is not archived after two minutes: {call.said}")
right("another node archived the model")
