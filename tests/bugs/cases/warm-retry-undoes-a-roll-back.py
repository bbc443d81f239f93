"""The weekly script with the warm start that docs/weekly.md suggests.

Right: a repeat of a week keeps last week's model as the way back, and after a roll-back a repeat
leaves the server alone."""

import os

from bed import Cluster, ask, bug, no_case, right, run
from clients_bed import retrain
from weekly_bed import passes, roll_back, served, start_warm, week, work_in


def faults(folder, is_warm):
    work_in(folder)
    found = []
    passes(week(1))
    if is_warm:
        start_warm()
    first = served().fingerprint
    passes(week(2))
    retrain("week-2")
    second = served().fingerprint
    roll_back()
    if served().fingerprint != first:
        found.append("after a repeat of week 2, the way back no longer leads to week 1's model")
    run("rollback", "models", "--to", second)
    passes(week(3))
    roll_back()
    status = retrain("week-3").returncode
    if served().fingerprint != second:
        found.append(f"a repeat of the rolled-back week 3 is served, with status {status}")
    os.chdir("..")
    return found


Cluster(3)
if control := faults("cold", False):
    no_case(f"without a warm start: {control}")
if found := faults("warm", True):
    bug("; ".join(found))
if not ask("status", "listings")["options"].get("parent"):
    no_case("no week started warm")
right("repeats keep the way back, and respect a roll-back")
