"""One node hangs as it opens the archive, as on a dead mount. A named pipe in the place of the
archive's mark plays that part, and is gone before any other node looks.

Right: another node is soon asked, and `wait` returns. With the bug, that takes ten minutes."""

import os
from contextlib import suppress

from bed import SCRATCH, Cluster, ask, attempt, bug, no_case, right, synth, until

Cluster(3, "--archive", SCRATCH / "archive")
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
