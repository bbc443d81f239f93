"""A node is down, and the admin drains it. The other nodes have ample disk, and need about 20 s to
make its copies again.

Right: `drain` returns with 0 once they have, as it does if the repair takes only a moment (the
control). Status 3 is for nodes that cannot hold the copies."""

import time

from bed import Cluster, attempt, bug, isolate, no_case, right, run, synth, until

isolate()
rows = synth(rows=60000, features=20000, classes=300)


def drained(name, rate):
    cluster = Cluster(2, folder=name)
    run("submit", rows, "--epochs", 1, "--wait")
    cluster.down()
    cluster.up("--nodes", 3, "--link-rate", rate).status == 0 or no_case(
        "the cluster did not start"
    )
    until(lambda: cluster.status().get("copies_to_repair") == 0, 60) or no_case(
        "the copies were not counted"
    )
    node = next(it for it in ("node-0", "node-1") if it != cluster.status()["leader"])
    cluster.kill(node)
    began = time.time()
    call = attempt("cluster", "drain", node, timeout=120)
    took = time.time() - began
    time.sleep(1)
    left = cluster.status()["copies_to_repair"]
    cluster.down()
    return call, took, left


if (control := drained("control", "1Gbit")[0]).status != 0:
    no_case(f"control: {control.said}")
# The last copy must end between two of the command's polls and the next review.
for round in 1, 2, 3:
    call, took, left = drained(f"case-{round}", "6Mbit")
    if call.status == 3 and left == 0:
        bug(
            f"in try {round}, `drain` ended with 3 after {took:.0f} s, and a second later "
            f"nothing was left to repair: {call.said}"
        )
    call.status == 0 or no_case(call.said)
right("the node was drained")
