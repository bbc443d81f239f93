"""A scoring job is cancelled while a node is making its folder on a slow volume (strace delays that
one mkdir). Another node finds nothing to remove, and the first then makes `_staging-*`, which stays
even after `delete`.

Right: a cancelled job leaves nothing in its folder (SJ3)."""

import subprocess
import time

from bed import ROTAMAX, SCRATCH, Cluster, ask, bug, no_case, on_exit, right, run, synth, until

cluster, quiet = Cluster(3), {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
model = ask("submit", synth(), "--epochs", 2, "--wait")["job"]


def left_behind(case, job, delay):
    out = SCRATCH / case
    nodes = [word for name in cluster.nodes for word in ("-p", str(cluster.pid(name)))]
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-o",
            f"{case}.log",
            "-e",
            "trace=mkdir,mkdirat",
            "-e",
            f"inject=mkdir,mkdirat:{delay}",
            *nodes,
        ],
        **quiet,
    )
    on_exit(tracer.terminate)
    time.sleep(2)
    user = subprocess.Popen(
        [ROTAMAX, "predict", str(model), SCRATCH / "data/test.svm", "--shared", "--out", out],
        **quiet,
    )
    on_exit(user.kill)
    until(lambda: case in open(f"{case}.log").read(), 20, 0.02) or no_case("no folder was made")
    if case == "control":
        until(lambda: list(out.glob("*")), 20, 0.02)
    run("cancel", job)
    time.sleep(12)
    run("delete", job)
    tracer.terminate()
    time.sleep(3)
    return [it.name for it in out.glob("*")]


if names := left_behind("control", model + 1, "delay_exit=2000000"):
    no_case(f"control: a cancel after the folder was made left {names}")
if names := left_behind("early", model + 2, "delay_enter=2000000"):
    bug(f"the cancelled and deleted job left {names}")
right("nothing was left")
