"""Three nodes each train on all of a job's uploaded rows, from memory. Two of them restart without
their example blocks.

Right: the blocks are saved again from the third (SV17), and the job goes on, also if the rows
nearly fill that node's memory."""

from bed import ask, bug, no_case, right, synth, until
from leader_bed import Bed

data = synth(rows=100_000, features=500, classes=20)


def problem(memory, seconds):
    cluster = Bed(
        3,
        "--set",
        "failure-timeout=10s",
        "--set",
        f"node-2:memory={memory}",
        "--link-rate",
        "200Mbit",
        folder=f"cluster-{memory}",
    )
    ask("submit", data, "--epochs", 1000, "--replicas-per-slice", 3)
    until(lambda: cluster.job(1).get("committed_epoch", 0) > 5, 90) or no_case("no epoch ended")
    # The first two nodes train while the third is still loading, over its slow link.
    until(lambda: cluster.has_loaded(1, "node-2"), 90) or no_case("the third node did not load")
    blocks, others = cluster.example_blocks(1), cluster.nodes[:2]
    cluster.kill(*others)
    for node in others:
        for path in cluster.dir(node).glob("objects/*"):
            if path.name.split(".")[0] in blocks:
                path.unlink()

    def lost():
        return sum(not cluster.holders(it) for it in blocks)

    at_first = lost() or no_case("the third node's disk has every block")
    cluster.restart()
    until(lambda: not lost() or cluster.state(1) == "failed", seconds)
    state, error, left = cluster.state(1), cluster.error(1) or "", lost()
    cluster.down()
    if left or state == "failed":
        return f"{left} of {at_first} lost blocks have no copy, and the job is {state} {error}"


if found := problem("256MiB", 90):
    no_case(f"control, with memory to spare: {found}")
if found := problem("82MiB", 30):
    bug(f"30 s after every node is up again, {found}")
right("the blocks were saved again from a full node's memory")
