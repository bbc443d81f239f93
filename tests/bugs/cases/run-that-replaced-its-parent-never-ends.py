"""A run has --out where its --warm-start is. All machines go just after the model has been put in
place, and before the result is written and the last epoch copied to the state. New machines end
with 0, since --out has the job's model."""

import shutil
import signal
from contextlib import suppress

from bed import SCRATCH, ask, bug, no_case, right, run, synth, until
from run_bed import have_trained, start

rows = synth()
run("train", rows, "--epochs", 2, "--seed", 5, "--out", "parent")
fingerprint = ask("train", rows, "--epochs", 3, "--warm-start", "parent", "--out", "reference")[
    "fingerprint"
]


def has_model(out):
    with suppress(OSError):
        return fingerprint in (out / "manifest.json").read_text()


def trouble(name, is_in_place):
    for turn in range(5):
        out, state = SCRATCH / f"{name}-{turn}", SCRATCH / f"{name}-{turn}-state"
        shutil.copytree("parent", out)
        words = [
            rows,
            "--epochs",
            3,
            "--warm-start",
            out if is_in_place else "parent",
            "--state",
            state,
            "--nodes",
            2,
            "--out",
            out,
            "--forget-after",
            "3s",
        ]
        machines = start(2, words)
        until(lambda out=out: has_model(out), 60, every=0.001) or no_case("no model was written")
        [it.signal(signal.SIGKILL) for it in machines]
        [it.lose() for it in machines]
        if not (state / "result.json").exists():
            # As if the copying had lagged, which it may.
            [it.unlink() for it in (state / "records/backups").iterdir()]
            machines = start(2, words)
            return (
                not have_trained(machines, fingerprint, 60)
                and f"statuses {[it.status for it in machines]}: {machines[0].said}"
            )
    no_case("the machines were never killed in time")


if found := trouble("control", False):
    no_case(f"with the parent elsewhere: {found}")
if found := trouble("case", True):
    bug(f"--out has the model, but the run does not end: {found}")
right("the run ended with its model")
