"""The weekly script warm-starts as docs/weekly.md says. Between two weeks the cluster is made anew
over the same archive, and someone else's job gets the number that last week's had.

Right (SC17): the parent is the model in use, as it is on one cluster (the control)."""

import os

from bed import SCRATCH, Cluster, bug, no_case, right, run
from clients_bed import listings, retrain
from weekly_bed import passes, served, start_warm, week

COLUMNS = "--label-column category --text-column title --category-column brand"

cluster = Cluster(3)
run("policy", "--archive", SCRATCH / "archive")
passes(week(1))
start_warm()
in_use = served().fingerprint
passes(week(2))
if f"parent={in_use[:12]}" not in run("status", "listings"):
    no_case("control: week 2 did not start from week 1")
in_use = served().fingerprint
cluster.down()
Cluster(3, folder="new-cluster")
run("policy", "--archive", SCRATCH / "archive")
trial = os.path.abspath(listings("trial.csv", 4000, 9))
for seed in range(3):
    run("submit", trial, "--wait", "--seed", seed, *COLUMNS.split(), "--number-column", "price")
if (done := retrain(week(3))).returncode:
    bug(f"on the new cluster, week 3 ended with {done.returncode}: {done.stderr[-300:]}")
status = run("status", "listings")
if f"parent={in_use[:12]}" not in status:
    bug("with status 0, week 3 started from an unrelated trial's model, and is being served")
right("the week did not start from another model")
