"""Three of five nodes are drained in turn for maintenance, and nobody ends their notices. The other
two then get a spot machine's SIGTERM, and a supervisor starts them again before their machines go.

Right: the models outlast those two machines (DR1), as they do without the drains (the control)."""

import signal
import time

from bed import ask, bug, no_case, right, run, synth, until
from storage_bed import Store, answers, predict, train


def lost_models(folder, drains):
    cluster = Store(5, folder=folder)
    leaving, staying = cluster.nodes[3:], cluster.nodes[:3]

    def start_again(nodes, number):
        for node in nodes:
            cluster.signal(node, number)
        until(lambda: not any(map(cluster.alive, nodes)), 40) or no_case("the nodes did not end")
        cluster.must_be_up()

    jobs = [train()]
    for node in staying:
        if drains:
            run("cluster", "drain", node)
        start_again([node], signal.SIGTERM)
    start_again(leaving, signal.SIGTERM)
    jobs.append(ask("submit", synth("week2", classes=100, seed=2), "--epochs", 3, "--wait")["job"])
    before = {job: answers(job) for job in jobs}
    time.sleep(8)  # Until the models have been gathered.
    cluster.settle(most=3 if drains else 2)
    cluster.wipe(*leaving)
    time.sleep(3)
    lost = [job for job in jobs if predict(job, 15).out != before[job]]
    cluster.down()
    return lost


if lost := lost_models("control", False):
    no_case(f"control: jobs {lost} were lost")
if lost := lost_models("case", True):
    bug(f"the models of jobs {lost} went with the two drained machines")
right("the models outlast the drained machines")
