"""After the records were lost and new nodes have run a job in their place, `cluster recover --force
--from NODE` brings the old cluster back, with its records in a `--state` as with etcd."""

import time

from bed import bug, isolate, no_case, right, synth, until
from standing_bed import Standing

isolate()
rows = synth()


def outcome(name, on_etcd):
    cluster = Standing(name)
    if on_etcd:
        cluster.use_etcd()
    cluster.start()
    cluster.wait_for(3)
    old = cluster.ask("submit", rows, "--epochs", 3, "--name", "old", "--wait")
    cluster.stop()
    cluster.lose(cluster.folder / "etcd" if on_etcd else cluster.state)
    if on_etcd:
        cluster.use_etcd()
    # Two new machines come up before the old ones, and a scheduler submits its job.
    cluster.start(3, 4)
    cluster.wait_for(2)
    cluster.ask("submit", rows, "--epochs", 2, "--name", "new", "--wait")
    cluster.start(0, 1, 2)
    time.sleep(8)
    for _ in range(2):  # The command may ask to be run again.
        call = cluster.recover("--force", "--from", "node-0")

        def is_back():
            return old["fingerprint"] in cluster.attempt("jobs", "--json", timeout=40).out

        if until(is_back, 10, every=1):
            return cluster.stop()
    cluster.stop()
    return f"status {call.status}: {call.said or call.out}"


if failure := outcome("control", on_etcd=True):
    no_case(f"the control on etcd was not recovered: {failure}")
if failure := outcome("case", on_etcd=False):
    bug(f"on a state, the old cluster's job does not come back, as it does on etcd; {failure}")
right("the old cluster came back on a state, as on etcd")
