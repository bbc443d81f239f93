"""A --shared job is admitted on disks that just hold it, and retrains with --data-of follow until
one is refused. Two of the six disks are then replaced by empty ones of the same size, and the job's
files are unchanged. With the bug, the nodes parse those files again for ever onto full disks, so
the finished models are never rebuilt and cannot be exported.

Right: every model can be exported again without help, as it can once the disks are made larger."""

import itertools
import shutil

from admission_bed import MIB, REFUSED, describe
from bed import Cluster, ask, attempt, bug, must_hold_in_each_of, no_case, right, run, synth, until
from stress_bed import all_up, replace_disks, restart_nodes, submit_on_least_disk

must_hold_in_each_of(5)
options = ["--exact", "--epochs", 3]
data = synth(rows=200000, features=2000, classes=8)
cluster = Cluster(6, "--disk", "16MiB", memory="128MiB")
first, disk_bytes = submit_on_least_disk(cluster, 16 * MIB, data, "--shared", *options)
run("wait", first)
for seed in range(1, 60):
    if attempt("submit", "--data-of", first, *options, "--seed", seed, "--wait").status == REFUSED:
        break
jobs = [job["job"] for job in ask("jobs")["jobs"] if job["state"] == "done"]


def copies(node):
    return {
        (path.name[:64], path.stat().st_size)
        for path in (cluster.dir(node) / "objects").rglob("*.saved")
    }


def is_whole():
    status = cluster.status()
    return (
        status.get("leader")
        and not status["objects_unavailable"]
        and not status["copies_to_repair"]
    )


def exports(job):
    shutil.rmtree("model", ignore_errors=True)
    return attempt("export", job, "--out", "model", timeout=15).status == 0


def are_rebuilt():
    return is_whole() and all(map(exports, jobs))


until(is_whole, 30) or no_case("the copies were not all made")
leader = all_up(cluster)
held = {node: copies(node) for node in cluster.nodes if node != leader}
replace_disks(
    cluster,
    *max(itertools.combinations(held, 2), key=lambda pair: len(held[pair[0]] & held[pair[1]])),
)
until(lambda: not is_whole(), 10)
if until(are_rebuilt, 100, every=1):
    right(f"all {len(jobs)} models were made whole again")
status, state = cluster.status(), describe(cluster.job(first))
unreadable = next((job for job in jobs if not exports(job)), None)
refused_writes = sum(cluster.log(node).count("would exceed") for node in cluster.nodes)
restart_nodes(cluster, "--disk", f"{3 * disk_bytes}B")
if not until(are_rebuilt, 60, every=1):
    no_case("the control failed: the models are not whole on disks of three times the size either")
bug(
    f"after 100 s {status.get('objects_unavailable')} objects of {len(jobs)} done jobs were still"
    f" on no machine, job {unreadable} could not be exported, and the logs had {refused_writes}"
    f" refused writes. Job {first} was {state}. With larger disks all were rebuilt"
)
