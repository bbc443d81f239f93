"""While a run trains, the mount of `--out` begins to hang on the leader's machine. The two other
machines can still write there.

Right: they write the model, as they do if the mount hangs on a machine that does not lead."""

import os
import signal
import subprocess
from pathlib import Path

from bed import SCRATCH, ask, bug, isolate, no_case, right, synth
from run_bed import await_epoch, have_trained, leader, paused_after_epoch, start

isolate()


rows = synth(rows=3000, features=500, classes=100)
expected = ask("train", rows, "--epochs", 30, "--no-save", "--threads", 1)["fingerprint"]


def is_written(name, on_the_leader, seconds):
    Path(name).mkdir()
    machines = start(
        3,
        [rows, "--epochs", 30, "--nodes", 3, "--state", f"state-{name}", "--out", f"{name}/model"],
        prefix=["unshare", "--mount"],
    )
    with paused_after_epoch(machines, 1):
        first = leader(machines)
        victim = first if on_the_leader else next(it for it in machines if it is not first)
        device = os.open(
            "/dev/fuse", os.O_RDWR
        )  # A file system in user space whose server never answers.
        mount = [
            "nsenter",
            "--mount",
            "--target",
            str(victim.process.pid),
            "mount",
            "-i",
            "-c",
            "-t",
            "fuse",
            "-o",
            f"fd={device},rootmode=40000,user_id=0,group_id=0",
            "server",
            SCRATCH / name,
        ]
        subprocess.run(mount, pass_fds=[device], timeout=20).returncode == 0 or no_case(
            "nothing could be mounted"
        )
        if Path(name, "model").exists():
            no_case("the run ended before the fault")
    await_epoch(machines, 30)
    written = have_trained([it for it in machines if it is not victim], expected, seconds)
    for it in machines:
        it.signal(signal.SIGKILL)
    os.close(device)
    return written, first.said


if not (control := is_written("control", False, 60))[0]:
    no_case(f"the control failed: {control[1]}")
written, said = is_written("case", True, 100)
if not written:
    bug(
        "100 s after the last epoch no model is written and no machine has ended; the leader's "
        f"last line is: {said}"
    )
right("the other machines wrote the model")
