"""Four machines have copies of the --shared files, and one has missed most of them. A job is
submitted as the cluster comes back from a power cut, and that machine is up 5 s before the others.

Right: the job is refused, as it is while all are up, or it trains on all the rows."""

import shutil
import threading
import time

from bed import attempt, bug, no_case, right, run
from core_bed import DATA, Machines

run("synth", "--rows", 4000, "--features", 500, "--classes", 20, "--parts", 4, "--out", "all")
cluster = Machines(4)
stale, *others = cluster.nodes
for node in cluster.nodes:
    missed = shutil.ignore_patterns("*[123].svm") if node == stale else None
    shutil.copytree("all/train", cluster.own(node) / "train", ignore=missed)


def submit():
    words = ["submit", DATA / "train", "--shared", "--epochs", 1, "--wait", "--json"]
    return attempt(*words, timeout=60)


def start_the_others():
    time.sleep(5)
    for node in others:
        cluster.start(node)


if submit().status != 2:
    no_case("the control, in which all machines are up, is not refused")
cluster.kill(*cluster.nodes)
cluster.start(stale)
cluster.wait_for(stale)
threading.Thread(target=start_the_others, daemon=True).start()
call = submit()
if call.status == 0 and call.json["shape"]["rows"] != 4000:
    bug(
        f"the job trained on {call.json['shape']['rows']} of 4000 rows, with status 0 and the "
        f"warnings {call.json['warnings']}"
    )
if call.status not in (0, 2):
    no_case(f"the job ended with {call.status}: {call.said}")
right(f"the stale copy did not decide: {call.said}")
