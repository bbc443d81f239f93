"""Week 2 renames Cups to Mugs, and week 3 renames Beakers to Cups. The table keeps its labels.

Right: week 3 is refused, as one map with both pairs is, or its model has both Mugs and Cups."""

import os

from bed import Cluster, bug, no_case, right
from clients_bed import label_map, listings, retrain, share_right
from weekly_bed import NAMES, passes, served, week, work_in


def third_week(name):
    work_in(name)
    passes(week(1))
    passes(week(2), label_map("two.csv", Cups="Mugs"))
    done = retrain(week(3), label_map("three.csv", Beakers=name))
    meant = listings("meant.csv", 2000, 7, NAMES | {0: "Mugs", 1: name})
    result = done.returncode, "Mugs" in served().labels, share_right("models", meant)
    os.chdir("..")
    return result


Cluster(3)
if (control := third_week("Tumblers"))[:2] != (0, True):
    no_case(f"with a fresh name: {control}")
status, has_mugs, top1 = third_week("Cups")
if status == 0 and not has_mugs:
    bug(f"status 0, and the served model has lost Mugs: {top1:.0%} right, not {control[2]:.0%}")
right(f"week 3 ended with {status}, and the served model has Mugs")
