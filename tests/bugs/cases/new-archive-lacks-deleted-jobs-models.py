"""A job is archived and deleted. `policy --archive` then names a new archive.

Right (AR2): the new archive gets that model too."""

from bed import SCRATCH, Cluster, ask, bug, no_case, right, run, synth, until

old, new, rows = SCRATCH / "old", SCRATCH / "new", synth()
Cluster(2, "--archive", old)
run("delete", ask("submit", rows, "--epochs", 1, "--name", "shop", "--wait")["job"])
list(old.glob("shop/*/manifest.json")) or no_case("the old archive lacks the model")
run("policy", "--archive", new)
ask("submit", rows, "--epochs", 1, "--wait")
if not until(lambda: list(new.glob("shop/*/manifest.json")), 10):
    bug("the new archive has a later job's model, but not the deleted job's")
right("the new archive has the model")
