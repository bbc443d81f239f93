"""The scheduler misses week 2, week 3 is served, and then week 2 is run for the first time.

Right: week 3's model stays, as it does if week 2 had been tried before. At least a repeat of
week 3 can put it back."""

import os

from bed import Cluster, bug, no_case, right
from clients_bed import retrain
from weekly_bed import passes, served, week, work_in


def late_week(folder, was_tried):
    work_in(folder)
    passes(week(1))
    if was_tried:
        retrain("week-2")  # Its export has not come yet.
    passes(week(3))
    newest = served().fingerprint
    status = retrain(week(2)).returncode
    again = retrain("week-3")
    result = served().fingerprint == newest, status, again
    os.chdir("..")
    return result


Cluster(3)
if not late_week("control", True)[0]:
    no_case("week 3 is not served in the control")
is_newest, status, again = late_week("case", False)
if not is_newest:
    bug(
        f"week 2 ended with {status} and replaced week 3, whose repeat ends with "
        f"{again.returncode}: {again.stderr.splitlines()[-1]}"
    )
right("week 3's model is served")
