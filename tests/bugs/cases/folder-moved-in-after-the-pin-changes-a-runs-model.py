"""A run has pinned its files and waits for its machines. A writer then commits the next partition
by renaming its folder into DATA, as Spark and Hive do, or copies it in and runs `chmod -R`. Every
machine sees the same at every moment. Right: the model is that of the pinned files, "whatever is
added later", or the run fails. It does not exit with 0 for another model."""

import shutil
import time
from pathlib import Path

from bed import SCRATCH, ask, bug, isolate, no_case, right, sh, synth, sys, until
from run_bed import Machine, have_ended, start

isolate()

pinned, later = synth("a"), synth("b", seed=2)
fingerprint = ask("train", pinned, "--epochs", 3, "--no-save", "--threads", 1)["fingerprint"]


def is_wrong(name, add):
    data = SCRATCH / name
    shutil.copytree(pinned, data / "europe"), shutil.copytree(later, f"{name}-stage")
    time.sleep(0.2)
    words = [
        data,
        "--epochs",
        3,
        "--state",
        f"{name}-state",
        "--nodes",
        3,
        "--out",
        f"{name}-model",
    ]
    machines = [Machine(words)]
    until(Path(f"{name}-state/inputs.json").exists, 60) or no_case("nothing was pinned")
    time.sleep(1)
    add(data)
    machines += start(2, words)
    have_ended(machines, 120) or no_case(f"the run did not end: {machines[0].said}")
    print(name, [it.status for it in machines], file=sys.stderr)
    return any(it.status == 0 and it.fingerprint != fingerprint for it in machines)


if is_wrong("copied", lambda data: shutil.copytree(later, data / "asia")):
    no_case("even a plain copy changes the model")
ways = {
    "moved": lambda data: Path("moved-stage").rename(data / "asia"),
    "chmod": lambda data: (shutil.copytree(later, data / "asia"), sh("chmod", "-R", "a+r", data)),
}
if found := [name for name, add in ways.items() if is_wrong(name, add)]:
    bug(f"the machines exited with 0 and a model that has the later rows: {found}")
right("the later rows stayed out")
