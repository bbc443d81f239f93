"""Right: a node that a supervisor restarts after SIGTERM "takes only the copies that no other
machine can" (docs/operations.md; DR1, DR4), also soon after the whole cluster was stopped with
SIGTERM and started again. In the control that first stop is by SIGKILL. The rest of D2."""

import signal
import time

from bed import bug, no_case, right, until
from storage_bed import Store, answers, predict, train


def loses_the_model(folder, first_stop):
    cluster = Store(5, folder=folder)
    job = train()
    time.sleep(8)  # Until the model has been gathered.
    before, catalogue = answers(job), cluster.catalogue(job)

    def end(nodes, number):
        for node in nodes:
            cluster.signal(node, number)
        until(lambda: not any(map(cluster.alive, nodes)), 40) or no_case("the nodes did not end")

    end(cluster.nodes, first_stop)
    cluster.must_be_up()
    leaving = sorted(cluster.settle()[catalogue])
    logged = {node: len(cluster.log(node)) for node in leaving}
    end(leaving, signal.SIGTERM)
    if any("undrained" in cluster.log(node)[at:] for node, at in logged.items()):
        no_case("the nodes did not end as drained")
    cluster.must_be_up()
    until(lambda: sorted(cluster.copies()[catalogue]) == leaving, 15)
    cluster.wipe(*leaving)
    answered = until(lambda: predict(job, 15).out == before, 20, every=1)
    view = cluster.job(job)
    cluster.down()
    return not answered and str(view.get("error") or view.get("waiting_for"))


if why := loses_the_model("control", signal.SIGKILL):
    no_case(f"control: {why}")
if why := loses_the_model("case", signal.SIGTERM):
    bug(f"both nodes ended as drained, and the model went with those machines: {why}")
right("the model outlasts the drained machines")
