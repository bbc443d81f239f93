"""A --local-parts job waits for a machine that is paused. Meanwhile another, which has 2,049 files,
is drained by SIGTERM, and a new leader is elected.

Right: the job finishes when the first machine returns, as it does if the drained one had 2,048
files."""

import shutil
import signal
from pathlib import Path

from bed import ask, bug, no_case, right, run, until
from core_bed import DATA, Machines, fingerprint

run("synth", "--rows", 30000, "--features", 2000, "--classes", 50, "--parts", 1, "--out", "all")
lines = Path("all/train/part-00000.svm").read_text().splitlines(keepends=True)
expected = fingerprint("all/train", "--epochs", 1)
cluster = Machines(4, "--link-rate", "10Mbit")  # Storing the data then takes some seconds.


def problem(files):
    leader, (slow, leaving, *_) = cluster.leader(), cluster.followers()
    for node in cluster.nodes:
        shutil.rmtree(cluster.own(node) / "rows", ignore_errors=True)
        (cluster.own(node) / "rows").mkdir()
    for part in range(files):
        (cluster.own(leaving) / f"rows/small-{part:04}.svm").write_text(lines[part])
    (cluster.own(slow) / "rows/large.svm").write_text("".join(lines[files:]))
    job = ask("submit", DATA / "rows", "--local-parts", files + 1, "--epochs", 1)["job"]
    cluster.pause(slow)
    cluster.signal(leaving, signal.SIGTERM)
    until(lambda: not cluster.alive(leaving), 90) or no_case("the node did not leave")
    if cluster.job(job).get("state") in ("training", "done"):
        no_case("the data was stored too soon")
    cluster.pause(leader)
    cluster.resume(slow)
    until(lambda: cluster.leader() != leader, 60) or no_case("there was no election")
    cluster.resume(leader)
    cluster.wait_for(leader, slow)
    status = cluster.ended(job, 25 if files > 2048 else 90)
    if status.get("fingerprint") != expected:
        return f"the job is {status.get('state')}: {status.get('error') or status['waiting_for']}"
    cluster.start(leaving)
    cluster.wait_for(leaving)


if found := problem(2048):
    no_case(f"control: {found}")
if found := problem(2049):
    bug(f"after the drain of a machine with 2,049 files and an election, {found}")
right("the job finished without the drained machine")
