"""Known as On three nodes with slow links, a job takes some seconds to store its data. Each leader
is killed, and started again at once, after it has led for a third of that time. It takes its node's
share of the shuffle with it, so the job never ends.

Right: the job finishes with the bits that `train` gives, because a new leader adopts the ingest
under way."""

import time

from bed import SCRATCH, ask, bug, no_case, right, run
from core_bed import DATA, Machines, fingerprint

run(
    "synth", "--rows", 100000, "--features", 2000, "--classes", 50, "--parts", 12, "--out", "volume"
)
volume, expected = SCRATCH / "volume", fingerprint("volume/train", "--epochs", 1)
cluster = Machines(
    3,
    "--link-rate",
    "10Mbit",
    "--set",
    "etcd-lease=2s",
    "--set",
    "failure-timeout=1500ms",
    volume=volume,
)
words = "submit", DATA / "train", "--shared", "--epochs", 1
calm = ask(*words, "--wait")
if calm["fingerprint"] != expected:
    no_case("the control, without faults, did not give train's model")
term = max(seconds for _, seconds in calm["ingest_steps"]) / 3
run("delete", calm["job"])
time.sleep(3)

job = ask(*words)["job"]
for deaths in range(20):
    leader = cluster.leader()
    time.sleep(term)
    status = cluster.job(job)
    if status.get("state") == "done" and status["fingerprint"] == expected:
        right(f"the job finished after {deaths} deaths")
    cluster.kill(leader)
    cluster.start(leader, volume)
bug(
    f"after 20 leaders of {term:.1f} s each, the job is {status.get('state')}; without faults its"
    f" ingest takes {3 * term:.1f} s"
)
