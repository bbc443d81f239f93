"""A missing mount is no verdict on a run. A volume that is mounted below DATA is away while new
machines want to read the rows again. Once it is back, the same command gives the model."""

from bed import SCRATCH, ask, bug, isolate, no_case, right, sh, synth
from run_bed import await_epoch, have_ended, have_trained, start

isolate()

data = SCRATCH / "rows"
data.mkdir()
synth("a").rename(data / "europe"), synth("b", seed=2).rename(data / "asia")
fingerprint = ask("train", data, "--epochs", 40, "--out", "reference", "--threads", 1)[
    "fingerprint"
]


def trouble(name, is_away):
    words = [
        data,
        "--epochs",
        40,
        "--state",
        f"{name}-state",
        "--nodes",
        2,
        "--out",
        name,
        "--forget-after",
        "2s",
    ]
    machines = start(2, words)
    await_epoch(machines, 5)
    [it.lose() for it in machines]
    if is_away:
        sh("mount", "-t", "tmpfs", "none", data / "asia")
    machines = start(2, words)
    have_ended(machines, 70)
    if is_away:
        sh("umount", "-l", data / "asia")
    machines += start(2, words)
    if not have_trained(machines[2:], fingerprint, 90):
        return f"statuses {[it.status for it in machines]}: {machines[-1].said}"


if found := trouble("control", False):
    no_case(f"without the fault: {found}")
if found := trouble("case", True):
    bug(f"with the volume back, the run is over for good, with {found}")
right("the run went on once the volume was back")
