"""Three machines have equal copies of the --shared files. While they hash them for a new job, a
`chmod` runs on each, with the mode that the file has already. No byte changes.

Right: the job finishes with the bits that `train` gives (AD3)."""

import shutil
import threading

from bed import attempt, bug, no_case, right, until
from core_bed import DATA, Machines, fingerprint
from data_bed import texts, write

write("week/a.csv", texts(3000, labels=range(8), seed=1), ("label", "text"))
# This stands for the bulk of the data, which takes a while to hash.
write("week/b.csv", [(7, "x" + " " * 4000)] * 24000, ("label", "text"))
expected = fingerprint("week", "--epochs", 1)
cluster = Machines(3)
for node in cluster.nodes:
    shutil.copytree("week", cluster.own(node) / "week")


def read_bytes():
    with open(f"/proc/{cluster.pid(cluster.nodes[0])}/io") as counts:
        return int(counts.readline().split()[1])


def chmod(before):
    if until(lambda: read_bytes() > before + 30e6, 30, every=0.001):
        for node in cluster.nodes:
            (cluster.own(node) / "week/a.csv").chmod(0o644)


def submit():
    words = ["submit", DATA / "week", "--shared", "--epochs", 1, "--wait", "--json"]
    return attempt(*words, timeout=50)


if (control := submit()).status != 0:
    no_case(f"the control, with no chmod, failed: {control.said}")
threading.Thread(target=chmod, args=(read_bytes(),), daemon=True).start()
call = submit()
if call.status != 0 or call.json["fingerprint"] != expected:
    bug(f"the job ended with {call.status}: {call.said}")
right("the job finished with train's bits")
