"""One node of five advertises `localhost:7470`, as it does by default on a machine whose host name
was never set. Nobody can call it, so it must count as down, and the other four must train (FA6).

With the argument `closed`, the control, its address leads to a closed port instead.
With `leads`, it starts first, and so is the first leader."""

import sys

from admission_bed import describe, follow
from bed import SCRATCH, attempt, bug, no_case, right, synth, until
from net_bed import Network

data = synth(rows=10000, features=2000, classes=300)
cluster = Network(5, "--data-root", SCRATCH / "data", "--disk", "1GiB", start=False)
*sound, odd = cluster.nodes
port = 7471 if "closed" in sys.argv else 7470
wrong = ["--listen", "0.0.0.0:7470", "--advertise", f"localhost:{port}"]
if "leads" in sys.argv:
    cluster.start(odd, *wrong)
    until(lambda: "leading in term" in cluster.log(odd), 90) or no_case("it never led")
for name in sound:
    cluster.start(name, "--listen", "0.0.0.0:7470", "--advertise", f"{cluster.address[name]}:7470")
cluster.leader()
if "leads" not in sys.argv:
    cluster.start(odd, *wrong)
cluster.until_known(odd)

for number in (1, 2, 3):
    attempt("submit", data, "--shared", "--epochs", 2, "--seed", number, timeout=15)
    job = follow(cluster, number, still=60)
    if job.get("state") != "done":
        bug(f"job {number} is {describe(job)}, and {len(cluster.up())} nodes count as up")
right("three jobs finished beside the node that nobody can call")
