"""Two people, each with a Unix account, run a cluster of their own on one folder that both may
write, as with deploy/retrain.sbatch. Each has a job of another name. Run it as root.

Right: the second one's model is archived and `submit --wait` returns, as in 0.6.0."""

import os
import shutil

import bed
from bed import SCRATCH, attempt, bug, no_case, on_exit, right, run, synth

os.umask(0o022)
SCRATCH.chmod(0o777)
bed.ROTAMAX = str(shutil.copy(bed.ROTAMAX, SCRATCH / "rotamax"))
rows, archive = synth(), SCRATCH / "archive"
archive.mkdir()
os.chown(archive, 0, 61000)
archive.chmod(0o2775)


def retrain(name, account):
    """Returns a function that runs a command as that person, and what `submit --wait` gave."""
    own = {
        "user": account,
        "group": 61000,
        "extra_groups": [],
        "env": os.environ | {"USER": name, "HOME": str(SCRATCH), "TMPDIR": str(SCRATCH)},
    }

    def command(*words):
        return attempt(*words, "--cluster", SCRATCH / name, timeout=30, **own)

    on_exit(lambda: command("cluster", "down"))
    run(
        "cluster",
        "up",
        "--dir",
        SCRATCH / name,
        "--nodes",
        2,
        "--memory",
        "256MiB",
        "--threads",
        1,
        "--archive",
        archive,
        **own,
    )
    return command, command("submit", rows, "--name", f"{name}s-model", "--epochs", 2, "--wait")


if (first := retrain("ann", 61001)[1]).status != 0:
    no_case(f"the first person's job ended with {first.status}: {first.said}")
command, second = retrain("bob", 61002)
if second.status == 0:
    right("both models were archived")
shown = [line for line in command("status", 1).out.splitlines() if "archiv" in line]
(archive / ".rotamax-clusters").chmod(0o664)
if (control := command("wait", 1)).status != 0:
    no_case(f"control: with a writable .rotamax-clusters, `wait` gave {control.status}; {shown}")
bug(f"the second person's `submit --wait` had not ended after 30 s: {shown}")
