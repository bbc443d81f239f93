"""Three machines have equal copies of the --shared files. Just after a job is submitted, a
relabelling from one four-digit category to another reaches the first of them, file by file and by
renames, as rsync does it. That machine has hashed those files by then, but not yet the later ones.

Right: the job fails, or gives the model of one version of the files."""

import os
import shutil
import threading

from bed import attempt, bug, no_case, right, until
from core_bed import DATA, Machines, fingerprint
from data_bed import texts, write

for part in range(9):
    rows = texts(3000, labels=range(1000, 1008), seed=part)
    write(f"old/a-{part}.csv", rows, ("label", "text"))
    rows[300:700] = [(1001 if label == 1000 else label, text) for label, text in rows[300:700]]
    write(f"new/a-{part}.csv", rows, ("label", "text"))
# This stands for the bulk of the data, which takes a while to hash.
write("old/b.csv", [(1007, "x" + " " * 4000)] * 12000, ("label", "text"))
shutil.copy("old/b.csv", "new")
old, new = (fingerprint(version, "--epochs", 1) for version in ("old", "new"))
cluster = Machines(3)


def read_bytes(node):
    with open(f"/proc/{cluster.pid(node)}/io") as counts:
        return int(counts.readline().split()[1])


def update(node, before):
    if until(lambda: read_bytes(node) > before + 10e6, 30, every=0.001):
        for part in range(9):
            folder = cluster.own(node) / "week"
            os.rename(folder / f".a-{part}.csv", folder / f"a-{part}.csv")


def submit(updated=None):
    for node in cluster.nodes:
        shutil.copytree("old", cluster.own(node) / "week", dirs_exist_ok=True)
    if updated:
        for part in range(9):
            shutil.copy(f"new/a-{part}.csv", cluster.own(updated) / f"week/.a-{part}.csv")
        threading.Thread(target=update, args=(updated, read_bytes(updated)), daemon=True).start()
    words = ["submit", DATA / "week", "--shared", "--epochs", 1, "--wait", "--json"]
    return attempt(*words, timeout=60)


control = submit()
if control.status != 0 or control.json["fingerprint"] != old:
    no_case(f"the control, with no update, did not give train's model: {control.said}")
ends = []
for _ in range(4):  # The nodes take turns to list the files, and the bug needs another to do so.
    call = submit(cluster.nodes[0])
    if call.status == 0 and call.json["fingerprint"] not in (old, new):
        bug(
            f"status 0 and the model {call.json['fingerprint'][:8]}; the old files give {old[:8]} "
            f"and the new {new[:8]}. Warnings: {call.json['warnings']}. Earlier jobs: {ends}"
        )
    ends.append(call.status and call.said)
right(f"no job mixed the two versions: {ends}")
