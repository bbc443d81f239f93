"""A team names its folders by the calendar's week, and goes from `week-52` to `week-01`.

Right (SC17): the new week is trained and served, as under the script of 0.7.0, and as `week-53`
is (the control)."""

import os

from bed import Cluster, bug, right
from clients_bed import retrain
from weekly_bed import passes, week

Cluster(3)
passes(week(52))
passes(week(53))
os.rename(week(1), "week-01")
if (done := retrain("week-01")).returncode:
    bug(f"the new year's week ended with {done.returncode}: {done.stderr[-200:]}")
right("the new year's first week is served")
