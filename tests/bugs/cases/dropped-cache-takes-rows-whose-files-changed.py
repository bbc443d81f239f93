"""The nodes read a job's rows with `--shared`, and the next export then replaces those files. Later
uploads crowd the disks, so the archived job's cache is dropped, and with it the only copy of its
rows.

Right: the rows stay, as uploaded ones do, so `--data-of` still works."""

import shutil
import time

from bed import SCRATCH, Cluster, ask, attempt, bug, no_case, right, synth, until

cluster = Cluster(2, "--disk", "200MiB", "--archive", SCRATCH / "archive")
uploaded = ask("submit", synth("other", seed=3), "--epochs", 2, "--wait")["job"]
shared = ask("submit", synth(), "--shared", "--epochs", 2, "--wait")["job"]
shutil.rmtree("data")
synth(rows=2500, seed=2)


def are_dropped():
    return all(cluster.job(it).get("only_in_archive") for it in (uploaded, shared))


for seed in range(40):
    rows = synth("upload", rows=40000, features=2000, seed=seed)
    call = attempt("submit", rows, "--epochs", 1, "--wait", "--keep-epochs", timeout=60)
    shutil.rmtree("upload")
    time.sleep(1.2)  # Its temporary files go.
    if call.status != 0 or are_dropped():
        break
until(are_dropped, 20) or no_case("the caches were not dropped")


def again(job):
    return attempt("submit", "--data-of", job, "--epochs", 1, timeout=60)


if (control := again(uploaded)).status != 0:
    no_case(f"control: uploaded rows could not be used again: {control.said}")
if (case := again(shared)).status != 0:
    bug(f"the rows are neither in their files nor on the nodes: {case.said}")
right("the rows stayed")
