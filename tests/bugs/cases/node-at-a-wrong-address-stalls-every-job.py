"""One node of five advertises `localhost:7470`, as it does by default on a machine whose host name
was never set. Nobody can call it, so it must count as down, and the other four must train (FA6).

With the argument `closed`, the control, its address leads to a closed port instead."""

import sys

from admission_bed import describe, follow
from bed import SCRATCH, attempt, bug, no_case, right, synth, until
from net_bed import Network

data = synth(rows=10000, features=2000, classes=300)
cluster = Network(5, "--data-root", SCRATCH / "data", "--disk", "1GiB", start=False)
*sound, odd = cluster.nodes
port = 7471 if "closed" in sys.argv else 7470
wrong = ["--listen", "0.0.0.0:7470", "--advertise", f"localhost:{port}"]
for name in sound:
    cluster.start(name, "--listen", "0.0.0.0:7470", "--advertise", f"{cluster.address[name]}:7470")
until(lambda: set(sound) <= set(cluster.up()), 120) or no_case("the sound nodes do not come up")
cluster.start(odd, *wrong)
cluster.until_known(odd)

for number in (1, 2, 3):
    attempt("submit", data, "--shared", "--epochs", 2, "--seed", number, timeout=15)
    job = follow(cluster, number, still=60)
    if job.get("state") != "done":
        bug(f"job {number} is {describe(job)}, and {len(cluster.up())} nodes count as up")
right("three jobs finished beside the node that nobody can call")
