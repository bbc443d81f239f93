"""Three machines have copies of a folder, and one has missed the relabelling of a file. Meanwhile
small new files keep arriving on all three.

Right: no --shared job learns the old labels."""

import threading

from bed import attempt, bug, no_case, on_exit, right
from core_bed import DATA, Machines

cluster, stop = Machines(3), threading.Event()
folders = [cluster.own(node) / "rows" for node in cluster.nodes]
for folder, classes in zip(folders, (5, 5, 9), strict=False):
    folder.mkdir()
    for part in range(3000):
        (folder / f"old-{part}.svm").write_text(f"{part % 5} {part % 50 + 1}:1\n")
    (folder / "labels.svm").write_text("".join(f"{row % classes} 3:1\n" for row in range(900)))


def add_files():
    for number in range(3000):
        if stop.wait(0.1):
            return
        for folder in folders:
            (folder / ".next").write_text("1 1:1\n")
            (folder / ".next").rename(folder / f"new-{number}.svm")


def submit():
    words = ["submit", DATA / "rows", "--shared", "--epochs", 1, "--wait", "--json"]
    return attempt(*words, timeout=15)


if submit().status != 2:
    no_case("the control, in which no file arrives, is not refused")
on_exit(stop.set)
threading.Thread(target=add_files, daemon=True).start()
calls = [submit() for _ in range(6)]
if stale := [it.json for it in calls if it.status == 0 and it.json["shape"]["classes"] == 9]:
    bug(
        f"{len(stale)} of 6 jobs learnt the labels that only the stale machine has, with status 0. "
        f"The warnings: {stale[0]['warnings']}"
    )
right("no job learnt the old labels")
