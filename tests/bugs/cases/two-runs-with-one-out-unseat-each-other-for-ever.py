"""Two runs, each with a state of its own, have one --out in a shared folder. They end together,
and a model takes a few seconds to write.

Right: both end, and --out has one of the models whole."""

from pathlib import Path

from bed import ask, bug, isolate, no_case, right, synth
from run_bed import have_ended, have_trained, start

isolate()


rows = synth(rows=6000, features=100_000, classes=100)
expected = [
    ask("train", rows, "--epochs", 2, "--seed", seed, "--no-save", "--threads", 1)["fingerprint"]
    for seed in (0, 1)
]


def pair(name, outs):
    return [
        start(
            2,
            [
                rows,
                "--epochs",
                2,
                "--seed",
                seed,
                "--nodes",
                2,
                "--state",
                f"state-{name}-{seed}",
                "--out",
                out,
                "--link-rate",
                "2Mbit",
            ],
        )
        for seed, out in enumerate(outs)
    ]


control, rivals = pair("control", ["one", "other"]), pair("rivals", ["model", "model"])
if not all(
    have_trained(machines, fingerprint, 120)
    for machines, fingerprint in zip(control, expected, strict=False)
):
    no_case(f"the control failed: {control[0][0].said}")
machines = sum(rivals, [])
if not have_ended(machines, 70):
    attempts = sum(it.log.count("writing the model to") for it in machines)
    bug(
        "70 s after the runs with an --out each had ended, the statuses are "
        f"{[it.status for it in machines]}. They have begun to write "
        f"{attempts} times, and --out {'has a' if Path('model').exists() else 'has no'} model"
    )
if ask("evaluate", "model", "data/test.svm", "--threads", 1)["fingerprint"] not in expected:
    bug("--out has neither run's model")
right(f"the statuses are {[it.status for it in machines]}")
