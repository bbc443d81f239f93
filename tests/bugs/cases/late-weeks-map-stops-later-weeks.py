"""Week 2 renames Cups to Mugs, and week 3 Mugs to Drinkware. Week 2 is first run after week 3.

Right (SC17; docs/weekly.md): that "only keeps the map", and week 4 passes with both renames, as it
does if the weeks are run in order (the control)."""

import os
import shutil

from bed import Cluster, bug, no_case, right
from clients_bed import label_map, listings, retrain
from weekly_bed import NAMES, served, work_in

Cluster(3)


def trouble(folder, order):
    work_in(folder)
    maps = {
        2: [label_map("2.csv", Cups="Mugs")],
        3: [label_map("3.csv", Mugs="Drinkware", Beakers="Drinkware")],
    }
    for number in order:
        names, week = NAMES | ({1: "Mugs"} if number > 2 else {}), f"week-{number}"
        listings(f"{week}/train/rows.csv", 4000, number, names)
        listings(f"{week}/test.csv", 2000, 100 + number, names)
        shutil.copy(f"{week}/test.csv", f"{week}/unlabelled.csv")
        done = retrain(week, *maps.get(number, []))
    has_old_names = {"Cups", "Mugs"} & set(served().labels)
    os.chdir("..")
    if done.returncode or has_old_names:
        return f"week 4 ended with {done.returncode}: {done.stderr[-300:]}"


if text := trouble("control", [1, 2, 3, 4]):
    no_case(f"control: {text}")
if text := trouble("case", [1, 3, 2, 4]):
    bug(text)
right("week 4 has both renames")
