"""Ann's `weekly` is archived, and then expires. Bob has a job of that name too.

Right (docs/cluster.md; JB5): "a model's name changes its meaning only when its owner finishes or
deletes a job". Ann's `weekly` is her own model, as it is while the archive is there (the control),
or an error. It is never Bob's. The same holds when her only job of a name was cancelled."""

import os

from bed import SCRATCH, Cluster, ask, attempt, bug, no_case, right, run, synth, until

cluster, rows = Cluster(3), synth()
for user in "ann", "bob":
    run("user", "add", user, "--credentials", cluster.folder, "--out", f"{user}.toml")


def submit(user, name, *options):
    return ask("submit", rows, "--name", name, "--cluster", f"{user}.toml", *options)


def meaning(name="weekly"):
    call = attempt("predict", name, "data/test.svm", "--json", "--cluster", "ann.toml")
    return call.status == 0 and call.json["fingerprint"]


run("policy", "--archive", SCRATCH / "archive")
anns = submit("ann", "weekly", "--epochs", 2, "--wait")
stopped = submit("ann", "stopped", "--epochs", 1000)["job"]
until(lambda: meaning("stopped"), 30)
run("cancel", stopped)
for name in "weekly", "stopped":
    bobs = submit("bob", name, "--epochs", 2, "--seed", 7, "--wait")
    run("keep", bobs["job"])  # As if it were a few days younger than Ann's.
if meaning("stopped") in (False, bobs["fingerprint"]):
    no_case("the name does not mean Ann's cancelled job")
run("policy", "--expire-after", "1s")
if not until(lambda: len(ask("jobs")["jobs"]) == 2, 60):
    no_case("the jobs did not expire")
if meaning() != anns["fingerprint"]:
    no_case("control: the name does not mean Ann's archived model")
found = {"her cancelled job has expired": meaning("stopped")}
os.rename("archive", "away"), os.mkdir("archive")
found["the archive is an empty mount point"] = meaning()
run("policy", "--archive", SCRATCH / "new-archive")
found["a new archive is named"] = meaning()
run("policy", "--archive", "none")
found["the archive is turned off"] = meaning()
if wrong := [when for when, it in found.items() if it == bobs["fingerprint"]]:
    bug("with status 0, Ann's name answers from Bob's model when " + ", and when ".join(wrong))
right("the name never falls to Bob's model")
