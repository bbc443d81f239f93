"""A small job trains on a cluster of seven nodes. A firewall rule then keeps all callers from two
of them, which have both copies of some committed class blocks. Their own connections to the leader
still work, so they count as up, and so do their copies. With the bug, the others try to read those
blocks for as long as the rule lasts, and no further epoch is committed.

Right: the job goes on committing epochs on the other five nodes, as it does if the same two are
paused."""

import time

from bed import Cluster, ask, bug, isolate, no_case, right, run, sh, synth, until

isolate()
data = synth(rows=60000, features=2000, classes=1000)
cluster = Cluster(7, "--set", "failure-timeout=1500ms", "--link-rate", "200Mbit", memory="128MiB")


def goes_on(fault):
    job = ask("submit", data, "--shared", "--epochs", 300, "--replicas-per-slice", 7)["job"]

    def epoch():
        return cluster.job(job).get("committed_epoch", 0)

    until(lambda: epoch() >= 3, 60) or no_case("the job did not start")
    fault()
    time.sleep(5)
    before = epoch()
    has_gone_on, status = until(lambda: epoch() >= before + 3, 70, every=1), cluster.job(job)
    run("cancel", job)
    return has_gone_on, status


def saved(node):
    return {path.name.split(".")[0] for path in (cluster.dir(node) / "objects").glob("*.saved")}


ask("submit", data, "--shared", "--epochs", 1, "--replicas-per-slice", 7, "--wait")
status = cluster.status()
others = [node for node in cluster.nodes if node != status["leader"]]
pair = max(
    ((a, b) for a in others for b in others if a < b),
    key=lambda it: len(saved(it[0]) & saved(it[1])),
)
ports = ",".join(node["address"].split(":")[1] for node in status["nodes"] if node["name"] in pair)

if not goes_on(lambda: cluster.pause(*pair))[0]:
    no_case("the control, in which the two nodes are paused, did not go on")
cluster.resume(*pair)
time.sleep(20)
sh("nft", "add table ip wall; add chain ip wall input { type filter hook input priority 0; }")
has_gone_on, status = goes_on(
    lambda: sh("nft", f"add rule ip wall input tcp dport {{ {ports} }} reject with tcp reset")
)
if not has_gone_on:
    bug(
        f"after 75 s the job is {status.get('state')} at epoch {status.get('committed_epoch')},"
        f" waiting for {status.get('waiting_for')}"
    )
right("the job went on without the two nodes")
