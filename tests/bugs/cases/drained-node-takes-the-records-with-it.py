"""A node that has ended as drained after SIGTERM may lose its disk, and the records can still be
recovered. That also holds for nodes that have a replica of the records but no copy of an object,
and get their notice while there is no leader."""

import time

from bed import bug, isolate, no_case, right, until
from standing_bed import Standing

isolate()
cluster = Standing(nodes=6)
cluster.start()
cluster.wait_for(6)
cluster.ask("policy", "--expire-after", "9d")
time.sleep(3)
holders = [it for it in cluster.nodes if any(cluster.dir(it).glob("records/**/records.*"))]
if not 2 <= len(holders) <= 4:
    no_case(f"the replicas are on {holders}")
cluster.lose(cluster.state)
time.sleep(25)
for node in holders:
    cluster.processes[node].terminate()
until(lambda: all(cluster.processes[it].poll() is not None for it in holders), 20)
drained = [
    it for it in holders if cluster.processes[it].poll() == 0 and "undrained" not in cluster.log(it)
]
last_words = cluster.log(holders[0]).splitlines()[-1]
cluster.stop()
cluster.lose(*map(cluster.dir, drained))
cluster.start(*(it for it in cluster.nodes if it not in drained))
time.sleep(5)
call = cluster.recover()
if call.status != 0:
    bug(
        f"{len(drained)} of the {len(holders)} nodes with a replica ended as drained "
        f"({last_words}), and `recover` says: {call.said}"
    )
right("the records were recovered")
