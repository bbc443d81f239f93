"""If a `--state` goes back to an older copy while a job trains, the cluster either stays usable or
says that it needs a recovery, and `cluster recover` then brings every job back. That is what it
does with etcd, and with a state that goes back under idle nodes."""

import time

from bed import SCRATCH, bug, isolate, no_case, right, sh, synth, until
from standing_bed import Standing

isolate()
rows = synth()


def trouble(name, is_busy):
    cluster, copy = Standing(name, most=3), SCRATCH / f"{name}-copy"
    cluster.start()
    cluster.wait_for(3)
    cluster.ask("submit", rows, "--epochs", 2, "--wait")
    sh("cp", "-a", cluster.state, copy)
    cluster.ask("submit", rows, "--epochs", 3, "--wait")
    if is_busy:
        cluster.ask("submit", rows, "--epochs", 400)
    else:
        cluster.stop()
    cluster.state.rename(f"{name}-lost")  # The file server fails over to a replica that is behind.
    copy.rename(cluster.state)
    time.sleep(5)
    confirmed = (
        cluster.attempt("submit", rows, "--epochs", 1, timeout=20).status == 0 if is_busy else False
    )
    cluster.stop()
    cluster.start()
    time.sleep(10)
    listing, recovery = cluster.attempt("jobs", timeout=60), cluster.recover()
    is_back = until(lambda: cluster.attempt("status", 2, timeout=60).status == 0, 20)
    cluster.stop()
    if not is_back:
        return (
            f"{'it confirmed another job, and ' * confirmed}after a restart `jobs` says: "
            f"{listing.said}; `recover` says: {recovery.said}"
        )


if found := trouble("control", is_busy=False):
    no_case(f"the control failed: {found}")
if found := trouble("case", is_busy=True):
    bug(found)
right("the cluster had its jobs again")
