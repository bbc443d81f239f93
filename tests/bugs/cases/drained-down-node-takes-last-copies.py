"""Right: "after SIGTERM or a finished drain, a restarted node ... takes only the copies that no
other machine can" (docs/operations.md; DR1, DR4). Two nodes crash in turn, and each is drained
while it is down. They are started again before their machines go. The model must outlast them, as
it does if they were up when they were drained (the control)."""

import time

from bed import bug, no_case, right, run, until
from storage_bed import Store, answers, predict, train


def loses_the_model(folder, are_down):
    cluster = Store(5, folder=folder)
    job = train()
    time.sleep(8)  # Until the model has been gathered.
    before, catalogue = answers(job), cluster.catalogue(job)
    leaving = sorted(cluster.settle()[catalogue])
    for node in leaving:
        are_down and cluster.stop(node)
        run("cluster", "drain", node)
        cluster.stop(node)
    cluster.must_be_up()
    until(lambda: sorted(cluster.copies()[catalogue]) == leaving, 15)
    cluster.wipe(*leaving)
    answered = until(lambda: predict(job, 15).out == before, 20, every=1)
    view = cluster.job(job)
    cluster.down()
    return not answered and str(view.get("error") or view.get("waiting_for"))


if why := loses_the_model("control", are_down=False):
    no_case(f"control: {why}")
if why := loses_the_model("case", are_down=True):
    bug(f"both drains ended with status 0, and the model went with those machines: {why}")
right("the model outlasts the drained machines")
