"""A cluster of two machines has lost its --state and one machine. docs/recovery.md says to run
`cluster recover --force`, and to start new machines only afterwards. That works, and the finished
job answers."""

import time

from bed import bug, isolate, no_case, right, synth
from standing_bed import Standing

isolate()
rows = synth()


def trouble(name, survivors):
    cluster = Standing(name, nodes=2)
    cluster.start()
    cluster.wait_for(2)
    cluster.ask("submit", rows, "--epochs", 2, "--wait")
    cluster.stop()
    cluster.lose(cluster.state, *(cluster.dir(it) for it in cluster.nodes if it not in survivors))
    cluster.start(*survivors)
    time.sleep(5)
    for _ in range(3):
        call = cluster.recover("--force", timeout=60)
        if call.status == 0:
            call = cluster.attempt("predict", 1, "data/test.svm", timeout=60)
            break
    cluster.stop()
    return call.status != 0 and f"status {call.status}: {call.said}"


if found := trouble("control", [0, 1]):
    no_case(f"with both machines: {found}")
if found := trouble("case", [0]):
    bug(f"the last machine cannot recover the records, {found}")
right("the last machine recovered the records")
