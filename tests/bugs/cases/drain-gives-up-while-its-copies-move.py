"""The two nodes that have an uploaded job get SIGTERM, as a spot machine's notice of 120 s. Two
empty nodes stay, with ample disk. The links are slow, but need under a minute to carry everything.
The machines go when their nodes have ended.

Right: the nodes hand on their copies and the job survives, as it does on the same links with a
longer `--failure-timeout` (the control), which changes nothing but the leader's patience."""

import shutil
import signal
import time

from bed import Cluster, ask, attempt, bug, isolate, no_case, os, right, synth, until

isolate()
RATE, ROWS = os.environ.get("RATE", "4Mbit"), os.environ.get("ROWS", 100000)
rows = synth(rows=ROWS, features=20000, classes=300)


def outcome(name, *options):
    cluster, leaving = Cluster(2, folder=name), ("node-0", "node-1")
    job = ask("submit", rows, "--epochs", 1, "--wait")["job"]
    time.sleep(2)
    largest = max(
        int(it.name.split("-")[-1].split(".")[0], 16) if "-" in it.name else it.stat().st_size
        for it in cluster.dir("node-0").glob("objects/*.saved")
    )
    cluster.down()
    cluster.up("--nodes", 4, "--link-rate", RATE, *options).status == 0 or no_case(
        "the cluster did not start"
    )
    until(lambda: cluster.status().get("copies_to_repair") == 0, 60) or no_case(
        "the copies were not counted"
    )
    began = time.time()
    for node in leaving:
        os.kill(cluster.pid(node), signal.SIGTERM)
    until(lambda: not any(map(cluster.alive, leaving)), 120)
    took = time.time() - began
    said = [
        line for node in leaving for line in cluster.log(node).splitlines() if "undrained" in line
    ]
    cluster.down()
    for node in leaving:
        shutil.rmtree(cluster.dir(node))
    cluster.up("--link-rate", "1Gbit")
    until(lambda: cluster.status().get("copies_to_repair") is not None, 60)
    lost = cluster.status()["objects_unavailable"]
    answer = attempt("predict", job, "data/test.svm", timeout=60)
    cluster.down()
    return dict(
        seconds=round(took), largest_object=largest, lost=lost, predict=answer.status, said=said[:1]
    )


case = outcome("case")
if not case["lost"]:
    right(case)
if (control := outcome("control", "--set", "failure-timeout=15s"))["lost"]:
    no_case(f"control: {control}")
bug(f"the nodes gave up, and objects are lost: {case}; the control: {control}")
