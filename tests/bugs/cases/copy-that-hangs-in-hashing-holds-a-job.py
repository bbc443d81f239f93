"""Three machines have equal copies of the --shared files, and on one the opening of a file hangs.
A lease on it does that, for 45 s. In the control it hangs from the start, and in the case only
once the machine has begun to hash its copy.

Right: the job goes on with the other two (FA6)."""

import fcntl
import shutil
import signal
import subprocess

from bed import ROTAMAX, bug, no_case, on_exit, right, until
from core_bed import DATA, Machines
from data_bed import texts, write

signal.signal(signal.SIGIO, lambda *_: None)
# This stands for the bulk of the data, which takes a while to hash.
write("week/a.csv", [(7, "x" + " " * 4000)] * 24000, ("label", "text"))
write("week/b.csv", texts(3000, labels=range(8), seed=1), ("label", "text"))
cluster = Machines(3)
for node in cluster.nodes:
    shutil.copytree("week", cluster.own(node) / "week")
node = cluster.followers()[0]


def read_bytes():
    with open(f"/proc/{cluster.pid(node)}/io") as counts:
        return int(counts.readline().split()[1])


def job_with_a_hang(job, is_late):
    words = [ROTAMAX, "submit", DATA / "week", "--shared", "--epochs", "1"]
    with open(cluster.own(node) / "week/b.csv") as file:
        before = read_bytes()
        if not is_late:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        on_exit(subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.STDOUT).kill)
        if is_late:
            until(lambda: read_bytes() > before + 5e6, 30, every=0.001) or no_case("no hashing")
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        return cluster.ended(job, 42)


status = job_with_a_hang(1, True)
if status.get("state") == "done":
    right("the job went on without that machine")
cluster.ended(1)
if job_with_a_hang(2, False).get("state") != "done":
    no_case("the control, which hangs from the start, did not finish")
bug(f"after 42 s the job is {status.get('state')}, waiting for {status.get('waiting_for')}")
