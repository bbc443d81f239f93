"""A `rotamax run --warm-start` has begun on all four of its machines. Two are lost while the
data is read, with both copies of a part of the parent. Right: the other two finish the run,
as they do after a cold start."""

import re

from bed import ask, bug, isolate, no_case, right, run, synth, until
from run_bed import epoch, have_trained, leader, start

isolate()


rows = synth(rows=6000, features=500, classes=100)
run("train", rows, "--epochs", 2, "--out", "parent", "--threads", 1)


def lose_two(name, *options):
    expected = ask("train", rows, "--epochs", 3, *options, "--no-save", "--threads", 1)[
        "fingerprint"
    ]
    machines = start(
        4,
        [
            rows,
            "--epochs",
            3,
            *options,
            "--nodes",
            4,
            "--state",
            f"state-{name}",
            "--out",
            name,
            "--link-rate",
            "4Mbit",
        ],
    )
    if not until(lambda: any("the job is loading" in it.log for it in machines), 60, every=0.01):
        no_case(f"the job did not begin: {machines[0].said}")
    holders = {}
    for machine in machines:
        for copy in machine.disk.glob("*/*/objects/*.upload-*"):
            holders.setdefault(copy.name.partition(".")[0], []).append(machine)
    lost = next((it for it in holders.values() if len(it) == 2), machines[:2])
    for machine in lost:
        machine.lose()
    return [it for it in machines if it not in lost], expected


control, warm = lose_two("cold"), lose_two("warm", "--warm-start", "parent")
if not have_trained(*control, 90):
    no_case(f"the control failed: {control[0][0].said}")
if not have_trained(*warm, 100):
    bug(
        "100 s after the cold start had finished, the two that are left have statuses "
        f"{[it.status for it in warm[0]]} and "
        f"{epoch(warm[0])} epochs: {re.findall('[0-9] of 4 nodes.*', leader(warm[0]).log)[-1:]}"
    )
right("the two that were left wrote the model")
