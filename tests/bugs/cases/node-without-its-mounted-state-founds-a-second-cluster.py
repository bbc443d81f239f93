"""A replaced machine whose node starts before the shared folder of `--state` is mounted does not
answer in the cluster's place, and it joins once the folder is there."""

import time

from bed import SCRATCH, bug, isolate, no_case, on_exit, right, sh, synth, until
from standing_bed import Standing

isolate()
rows = synth()


def troubles(name, is_late):
    shared, mount_point = SCRATCH / f"{name}-shared", SCRATCH / f"{name}-mount"
    shared.mkdir(mode=0o700), mount_point.mkdir(mode=0o700)
    cluster = Standing(name, records=["--state", shared / "state"], most=3)
    cluster.start()
    cluster.wait_for(3)
    cluster.ask("submit", rows, "--epochs", 2, "--wait")
    cluster.stop(2)
    cluster.lose(cluster.dir(2))

    def mount():
        return (
            sh("mount", "--bind", shared, mount_point),
            on_exit(lambda: sh("umount", "-l", mount_point)),
        )

    if not is_late:
        mount()
    # This machine's view of the shared folder.
    cluster.records = ["--state", mount_point / "state"]
    cluster.start(2)
    time.sleep(12)
    found = []
    lists = [
        call.json["jobs"]
        for call in (cluster.attempt("jobs", "--json") for _ in range(20))
        if call.status == 0
    ]
    if empty := lists.count([]):
        found.append(f"{empty} of 20 `jobs` succeeded and listed no job")
    calls = [cluster.attempt("submit", rows, "--epochs", 1, "--json") for _ in range(12)]
    if refused := sum(call.status == 3 for call in calls):
        found.append(f"{refused} of 12 small jobs were refused as too large")
    if is_late:
        mount()
    time.sleep(15)
    if cluster.processes[2].poll() is not None:  # A launcher starts it again.
        cluster.start(2)
        time.sleep(5)
    if sum(it["state"] == "up" for it in until(cluster.status, 30)["nodes"]) < 3:
        found.append("the node did not join after the mount")
    cluster.stop()
    return found


if found := troubles("control", is_late=False):
    no_case(f"with the folder mounted in time: {'; '.join(found)}")
if found := troubles("case", is_late=True):
    bug("; ".join(found))
right("the node answered nothing by itself, and joined once its state was mounted")
