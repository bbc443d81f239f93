"""A warm start has found its parent, and reads its rows from a slow pipe. Meanwhile the parent
becomes old enough to expire.

Right: the job is submitted, and finishes."""

import os
import subprocess

from bed import ROTAMAX, Cluster, ask, bug, no_case, on_exit, right, run, synth, until

Cluster(2)
rows = synth()
parent, later = (ask("submit", rows, "--epochs", n, "--wait")["job"] for n in [1, 2])
os.mkfifo("rows.svm")
command = [ROTAMAX, "submit", "rows.svm", "--warm-start", str(parent), "--same-indices", "--wait"]
child = subprocess.Popen(command, text=True, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
on_exit(child.kill)


def has_expired(number: int) -> bool:
    return all(it["job"] != number for it in ask("jobs")["jobs"])


# This returns once the command has opened the pipe, and so has found its parent.
with open("rows.svm", "wb") as pipe:
    run("policy", "--expire-after", "1s")
    until(lambda: has_expired(later), 120) or no_case("control: the later job did not expire")
    until(lambda: has_expired(parent), 30)
    run("policy", "--expire-after", "30d")
    pipe.writelines(path.read_bytes() for path in sorted(rows.iterdir()))
said = child.communicate(timeout=120)[1]
if child.returncode != 0:
    bug(f"the warm start ended with {child.returncode}: {said[-200:]}")
right("the warm start kept its parent")
