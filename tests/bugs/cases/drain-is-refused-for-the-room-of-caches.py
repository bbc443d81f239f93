"""A cluster with an archive has run for some weeks, so its disks are up to three quarters full of
archived models and of data from files, all of which is only a cache. `cluster drain` of one node in
three is refused with status 3, because "the other nodes' disks have no room".

Right: caches go when their room is needed, so the drain succeeds, as it does once those jobs are
deleted."""

from bed import SCRATCH, Cluster, ask, attempt, bug, no_case, right, run, until
from recovery_bed import fill_with_caches

cluster = Cluster(3, "--archive", SCRATCH / "archive", "--disk", "60MiB")
fill_with_caches(cluster, 0.68)
drained = attempt("cluster", "drain", "node-2", timeout=100)
if drained.status == 0:
    right("the node was drained")
for job in ask("jobs")["jobs"]:
    run("delete", job["job"])
if not until(lambda: attempt("cluster", "drain", "node-2", timeout=60).status == 0, 30, every=2):
    no_case("control: the drain failed without the caches too")
bug(f"the disks held nothing but caches, and `drain` ended with {drained.status}: {drained.said}")
