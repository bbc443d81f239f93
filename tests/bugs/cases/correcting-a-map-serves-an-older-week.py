"""docs/weekly.md: "To correct a map, run its week again with the right one." Week 2's map has a
typing error, which is noticed after week 3 has brought four new categories and is being served.

Right: the correction does not replace week 3's model by one that is trained on week 2's rows."""

from bed import Cluster, bug, no_case, right
from clients_bed import label_map, listings, retrain, share_right

NAMES = {kind: f"Home > K{kind}" for kind in range(1, 16)}
Cluster(2)
for week, kinds in (1, 12), (2, 12), (3, 16):
    listings(f"week-{week}/train/part.csv", 5000, week, NAMES, kinds)
    listings(f"week-{week}/test.csv", 2000, 10 + week, NAMES, kinds)
    listings(f"week-{week}/unlabelled.csv", 100, 20 + week)


def served():
    return share_right("models", "week-3/test.csv", {"Mugz": "K0", "Mugs": "K0"})


for arguments in ["week-1"], ["week-2", label_map("typo.csv", K0="Mugz")], ["week-3"]:
    if (call := retrain(*arguments)).returncode != 0:
        no_case(f"{arguments[0]} ended with {call.returncode}: {call.stderr[-300:]}")
before = served()
retrain("week-2", "typo.csv")
control = served()
status = retrain("week-2", label_map("right.csv", K0="Mugs")).returncode
if (after := served()) < before - 0.02:
    bug(
        f"the correction ended with {status}, and the served top-1 fell from {before:.1%} to "
        f"{after:.1%}; after the control, a repeat with the same map, it was {control:.1%}"
    )
right(f"the correction ended with {status}, and the served model is as good as before")
