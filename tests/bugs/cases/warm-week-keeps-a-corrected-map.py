"""The weekly script with a warm start. Week 2's map merges the wrong class, so the team
rolls back, and runs the week again with the right map, as docs/weekly.md says.

Right: the class that was merged by mistake is back."""

import os

from bed import Cluster, bug, no_case, right
from clients_bed import label_map
from weekly_bed import passes, roll_back, served, start_warm, week, work_in


def has_jugs(folder, is_warm):
    work_in(folder)
    passes(week(1))
    if is_warm:
        start_warm()
    passes(week(2), label_map("wrong.csv", Jugs="Cups"))
    roll_back()
    passes("week-2", label_map("right.csv", Beakers="Cups"))
    passes(week(3))
    result = "Jugs" in served().labels
    os.chdir("..")
    return result


Cluster(3)
if not has_jugs("cold", False):
    no_case("the correction fails without a warm start too")
if not has_jugs("warm", True):
    bug("the corrected week and the next passed the gate, and the served model still lacks Jugs")
right("the corrected map has replaced the wrong one")
