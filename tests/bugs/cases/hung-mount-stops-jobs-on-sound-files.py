"""A file server hangs. Twenty `--shared` jobs on its folders are submitted, and cancelled. A job on
a sound disk follows.

Right (docs/operations.md: if a file hangs, "its job waits"): that job finishes, as it does
after one such job (the control)."""

# May not show: how many reads hang depends on when each job is cancelled.

import os
import subprocess
import time

from bed import ROTAMAX, attempt, bug, no_case, on_exit, right, synth, until
from core_bed import DATA, Machines

cluster = Machines(2)
for node in cluster.nodes:
    synth(cluster.own(node) / "sound")
    (cluster.own(node) / "server").mkdir()
    # A file system in user space whose server never answers, on that machine alone.
    device = os.open("/dev/fuse", os.O_RDWR)
    on_exit(lambda device=device: os.close(device))
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0"
    mount = [
        "nsenter",
        "--mount",
        "--target",
        str(cluster.pid(node)),
        "mount",
        "-i",
        "-c",
        "-t",
        "fuse",
        "-o",
        options,
        "server",
        DATA / "server",
    ]
    subprocess.run(mount, pass_fds=[device], timeout=20).returncode == 0 or no_case(
        "nothing could be mounted"
    )


def jobs():
    return attempt("jobs", "--json").json["jobs"]


def sound_job_after(weeks):
    for week in weeks:
        count, words = len(jobs()), ["submit", DATA / f"server/week-{week}", "--shared"]
        command = subprocess.Popen(
            [ROTAMAX, *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        on_exit(command.kill)
        until(lambda count=count: len(jobs()) > count, 20) or no_case("a job was not submitted")
        time.sleep(1)
        attempt("cancel", max(it["job"] for it in jobs()))
    time.sleep(4)
    return attempt("submit", DATA / "sound/train", "--shared", "--epochs", 1, "--wait", timeout=45)


if (control := sound_job_after([0])).status != 0:
    no_case(f"control: {control.err[-300:]}")
if (case := sound_job_after(range(1, 20))).status != 0:
    upload = attempt(
        "submit", cluster.own(cluster.nodes[0]) / "sound/train", "--epochs", 1, "--wait", timeout=15
    )
    bug(
        f"after 45 s the sound job has status {case.status}, and an upload "
        f"{upload.status}: {case.err[-200:]}"
    )
right("the sound job finished")
