"""A `rotamax run` has the weekly script's options, --earlier-label-map STORE and --features-from
STORE. The store gets a rename while the job trains, or gets the run's own model afterwards.
Right: the same command still joins the run, or prints its result."""

import csv

from bed import bug, isolate, no_case, right, run
from run_bed import await_epoch, have_ended, have_trained, start

isolate()


COLUMNS = ["--label-column", "category", "--text-column", "title"]
run("synth", "--listings", "--rows", 3000, "--classes", 30, "--parts", 1, "--out", "week")
run("train", "week/train", *COLUMNS, "--epochs", 1, "--out", "first")
labels = sorted({row["category"] for row in csv.DictReader(open("week/test.csv"))})
for name, label in zip(("this", "next"), labels, strict=False):
    with open(f"{name}.csv", "w") as file:
        csv.writer(file).writerows([["old", "new"], [label, f"Renamed {name} week"]])


def command(name, epochs):
    run("promote", "first", f"store-{name}", "--first", "--test", "week/test.csv")
    return [
        "week/train",
        *COLUMNS,
        "--epochs",
        epochs,
        "--nodes",
        2,
        "--state",
        f"state-{name}",
        "--out",
        name,
        "--label-map",
        "this.csv",
        "--earlier-label-map",
        f"store-{name}",
        "--features-from",
        f"store-{name}",
    ]


def replaced_midway(name, renames):
    old = start(2, words := command(name, 200))
    await_epoch(old, 3)
    for machine in old:
        machine.lose()
    if renames:
        run("rename", f"store-{name}", "next.csv", "--week", "next")
    have_ended(new := start(2, words), 120)
    return new[0]


problems = []
have_ended(machines := start(2, words := command("ended", 5)), 60)
if machines[0].status != 0 or not have_trained(start(1, words), machines[0].fingerprint, 30):
    no_case(f"the control failed: {machines[0].said}")
run(
    "promote",
    "ended",
    "store-ended",
    "--test",
    "week/test.csv",
    "--label-map",
    "this.csv",
    "--week",
    "this",
)
if not have_trained(again := start(1, words), machines[0].fingerprint, 30):
    problems.append(
        f"once its model is promoted, the same command exits with {again[0].status} "
        f"({again[0].said.partition(': in its job ')[2][:70]})"
    )
if (control := replaced_midway("control", False)).status != 0:
    no_case(f"the control failed: {control.said}")
if ((machine := replaced_midway("renamed", True)).status, machine.fingerprint) != (
    0,
    control.fingerprint,
):
    problems.append(
        f"after a rename in the store, new machines exit with {machine.status}, so the run "
        "cannot go on"
    )
bug("; and ".join(problems)) if problems else right(
    "the same command joins the run, and prints its result"
)
