"""A client talks only to the cluster of its connection file. Here a drained machine has gone to a
second cluster, which has a copy of the credentials as a restored backup does, and then the client's
own node restarts."""

import threading
import time

import rotamax
from bed import bug, isolate, no_case, right, sh, synth
from standing_bed import Standing

isolate()
rows = synth()


def trouble(name, reuses_machine):
    first, second = Standing(f"{name}-first", most=1), Standing(f"{name}-second", nodes=2, most=1)
    second.lose(second.credentials)
    sh("cp", "-a", first.credentials, second.credentials)
    second.port = first.port + 2 if reuses_machine else second.port
    second.connection.write_text(
        first.connection.read_text().replace(first.address(0), second.address(0))
    )
    first.start()
    first.wait_for(3)
    own = first.ask("submit", rows, "--epochs", 2, "--name", "scratch", "--wait")
    client = rotamax.Client(first.connection)  # A notebook or a scheduler, which stays open.
    client.jobs()
    first.ask("cluster", "drain", "node-2")
    first.stop(2)
    second.start()
    second.wait_for(2)
    second.ask("submit", rows, "--epochs", 3, "--name", "precious", "--wait")
    first.stop(0)
    threading.Timer(3, first.start, [0]).start()
    seen = [job.name for job in client.jobs()]
    time.sleep(4)
    first.wait_for(2)
    client.delete(own["job"])
    left = [[job["name"] for job in it.ask("jobs")["jobs"]] for it in (first, second)]
    first.stop(), second.stop()
    if (seen, left) != (["scratch"], [[], ["precious"]]):
        return (
            f"the client of the first cluster listed {seen}, and after its `delete` the first has "
            f"{left[0]} and the second {left[1]}"
        )


if found := trouble("control", reuses_machine=False):
    no_case(f"with other addresses, {found}")
if found := trouble("case", reuses_machine=True):
    bug(found)
right("the client stayed with its own cluster")
