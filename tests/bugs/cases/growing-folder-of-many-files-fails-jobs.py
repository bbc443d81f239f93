"""A folder of 17,000 files gains four new ones a second, by a rename. No file ever changes.

Right: `submit --shared` trains on the files that it has listed, as in 0.6.0."""

import threading
from pathlib import Path

from bed import SCRATCH, Cluster, attempt, bug, no_case, on_exit, right, run

folder, stop = SCRATCH / "landing", threading.Event()
folder.mkdir()
for number in range(17000):
    (folder / f"old-{number}.svm").write_text(f"{number % 5} {number % 50 + 1}:1\n")


def add_files():
    for number in range(1000):
        if stop.wait(0.25):
            return
        (folder / ".next").write_text("1 1:1\n")
        Path(folder / ".next").rename(folder / f"new-{number}.svm")


Cluster(3)
submit = ["submit", folder, "--shared", "--epochs", 1, "--wait"]
run(*submit)  # The control.
on_exit(stop.set)
threading.Thread(target=add_files, daemon=True).start()
call = attempt(*submit, timeout=90)
if call.status is None:
    no_case("the job had not ended after 90 s")
bug(f"status {call.status}: {call.said}") if call.status else right("the job trained")
