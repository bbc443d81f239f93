"""Two sweeps start from one job, which passes its age while they hold it. The shorter sweep ends,
and so ends the longer one's hold too. The parent expires, and the longer sweep fails half-way.

Right: it finishes, as it does if it is the only sweep."""

import signal
import subprocess
import time

from bed import ROTAMAX, Cluster, ask, bug, no_case, on_exit, right, run, synth, until

Cluster(3)
old, new = synth("old"), synth("new", rows=3000)


def long_sweep(case, has_other):
    run("policy", "--expire-after", "30d")
    parent = ask("submit", old, "--epochs", 2, "--wait")["job"]

    def tune(name, seeds):
        return [
            "tune",
            str(new),
            "--shared",
            "--warm-start",
            str(parent),
            "--same-indices",
            "--epochs",
            "2",
            "--parallel",
            "1",
            "--validation",
            "new/test.svm",
            "--try",
            f"seed={seeds}",
            "--name",
            name,
            "--out",
            name,
        ]

    sweep = subprocess.Popen(
        [ROTAMAX, *tune(case, "1,2,3,4,5,6")],
        text=True,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
    )
    on_exit(sweep.kill)

    def has_begun():
        return any(it["job"] > parent + 2 for it in ask("jobs")["jobs"])

    until(has_begun, 40, every=0.05) or no_case("the sweep did not begin")
    time.sleep(0.1)
    sweep.send_signal(signal.SIGSTOP)  # This stands for a trial that takes some seconds.
    if has_other:
        run(*tune("short", "7,8"))
    run("policy", "--expire-after", "5s")
    time.sleep(8)
    sweep.send_signal(signal.SIGCONT)
    said = sweep.communicate(timeout=80)[1]
    return sweep.returncode, said[-200:]


if (control := long_sweep("control", False))[0] != 0:
    no_case(f"control: {control}")
status, said = long_sweep("case", True)
if status != 0:
    bug(f"the longer sweep ended with {status}: {said}")
right("both sweeps finished")
