"""The weekly script keeps all that it needs in the store, and may be run again. So a week whose
rows have been corrected can be run again on a new cluster, and its newest answers are then those of
the live model."""

import os
from pathlib import Path

from bed import Cluster, bug, isolate, no_case, right
from store_bed import live, passes, retrain, week, work_in

isolate()


def again(name, has_new_cluster):
    work_in(name)
    cluster = Cluster(2, folder=f"{name}-first")
    passes(week(1), first=True)
    cluster.down()
    cluster = Cluster(2, folder=f"{name}-second")  # The team rents its machines for each week.
    passes(week(2, rows=5000))
    before = live()["fingerprint"]
    week(2, rows=9000)  # The rest of the export has arrived.
    if has_new_cluster:
        cluster.down()
        cluster = Cluster(2, folder=f"{name}-third")
    done = retrain("week-2")
    cluster.down()
    if live()["fingerprint"] == before:
        no_case(f"the corrected week was not promoted: {done.stderr[-300:]}")
    folders = len([*Path("week-2").glob("answers*")])
    os.chdir("..")
    return done.returncode, folders, done.stderr[-200:]


if (control := again("control", False))[0]:
    no_case(f"on the same cluster, the repeat gave {control}")
status, folders, said = again("case", True)
if status:
    bug(
        f"on a new cluster the repeat makes its model live and ends with {status}; the week's "
        f"{folders} folder of answers is the former model's: {said}"
    )
right("the week was run again on a new cluster")
