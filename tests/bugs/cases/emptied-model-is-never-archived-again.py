"""A clean-up such as `find ARCHIVE/weekly -type f -mtime +30 -delete` removes an archived model's
files and leaves its folders. The nodes still have the model, but refuse for ever to write it again,
so `wait` does not end, `delete` fails, and the job never expires or gives up its room.

Right: "A model that is missing or damaged is then written again" (docs/cluster.md)."""

import shutil
from pathlib import Path

from bed import SCRATCH, Cluster, ask, attempt, bug, no_case, right, synth

Cluster(3, "--archive", SCRATCH / "archive")
rows = synth()


def is_written_again(remove):
    job = ask("submit", rows, "--epochs", 2, "--name", "weekly", "--wait")
    remove(Path(job["archive_address"]))
    attempt("wait", job["job"], timeout=30)
    opens = attempt("predict", job["archive_address"], "data/test.svm").status == 0
    return opens, attempt("delete", job["job"], timeout=30).said


if not is_written_again(shutil.rmtree)[0]:
    no_case("control: a model whose folder had gone was not written again")
opens, said = is_written_again(lambda top: [it.unlink() for it in top.rglob("*") if it.is_file()])
if not opens:
    bug(f"the model was not written again: {said}")
right("the model was written again")
