"""A keyed warm start names its parent by number. The parent's job is then deleted, and the same
command is repeated. In the case the nodes had lost their cache of the parent, so that it came from
the archive. In the control they had not.

Right: the repeat gets the job of the first submission (JB3, JB18)."""

import shutil

from bed import SCRATCH, Cluster, ask, attempt, bug, no_case, right, run, synth, until

cluster, data = Cluster(3, "--archive", SCRATCH / "archive"), synth()


def repeat(seed, is_cached):
    options = [data, "--name", "weekly", "--epochs", 2, "--seed", seed, "--wait"]
    parent = ask("submit", *options)["job"]
    if not is_cached:
        cluster.kill(*cluster.nodes)
        for node in cluster.nodes:
            shutil.rmtree(cluster.dir(node) / "objects")
        cluster.up()
        if not until(lambda: cluster.job(parent).get("only_in_archive"), 40):
            no_case("the parent is not only in the archive")
    words = ["submit", *options, "--warm-start", parent, "--key", f"week-{seed}"]
    first = ask(*words)["job"]
    run("delete", parent)
    call = attempt(*words, "--json")
    return None if call.status == 0 and call.json["job"] == first else call


if call := repeat(1, True):
    no_case(f"the control's repeat ended with {call.status}: {call.said}")
if call := repeat(2, False):
    bug(f"the repeat ended with {call.status}: {call.said}")
right("the repeat got the first job")
