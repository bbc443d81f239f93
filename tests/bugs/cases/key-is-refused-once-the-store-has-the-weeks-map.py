"""A week is `submit --key WEEK --earlier-label-map STORE --label-map MAP` and `promote --label-map
MAP`. The scheduler runs it again.

Right: the same command with the same key gets the same job, as it does before the promotion."""

import os

from bed import Cluster, attempt, bug, isolate, no_case, right, run
from store_bed import COLUMNS, LAMPS, RUGS, label_map, train, week

isolate()
Cluster(3)
store = os.path.abspath("models")
train(f"{week(1)}/train", "model-1")
run("promote", "model-1", store, "--test", "week-1/test.csv", "--week", "week-1", "--first")
renames = label_map("map.csv", (RUGS, "Home > Carpets"), (LAMPS, "Home > Lights"))
submit = [
    "submit",
    f"{week(2, rows=8000)}/train",
    "--key",
    "week-2",
    "--wait",
    "--json",
    "--earlier-label-map",
    store,
    "--label-map",
    renames,
    *COLUMNS,
]
first, control = attempt(*submit), attempt(*submit)
if first.status or control.status or first.json["job"] != control.json["job"]:
    no_case(f"before the promotion: {first.said} {control.said}")
run(
    "promote",
    first.json["job"],
    store,
    "--test",
    "week-2/test.csv",
    "--week",
    "week-2",
    "--label-map",
    renames,
    "--tolerance",
    5,
)
again = attempt(*submit)
if again.status or again.json["job"] != first.json["job"]:
    bug(f"the very same command ended with {again.status}: {again.said}")
right("the repeat got the first job")
