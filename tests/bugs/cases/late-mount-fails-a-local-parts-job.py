"""A --local-parts job has been admitted. The leader's machine reboots, and its node starts 10 s
before its data disk is mounted again. In the control the disk is mounted first.

Right: the job finishes with the bits that `train` gives, as a --shared job does (AD3, AD4)."""

import shutil

from bed import SCRATCH, ask, bug, no_case, right, run
from core_bed import DATA, Machines, fingerprint

run("synth", "--rows", 40000, "--features", 2000, "--classes", 50, "--parts", 4, "--out", "all")
expected = fingerprint("all/train", "--epochs", 1)
cluster = Machines(4, "--link-rate", "10Mbit")  # Storing the data then takes some seconds.
(SCRATCH / "empty").mkdir()
for number, node in enumerate(cluster.nodes):
    (cluster.own(node) / "train").mkdir()
    shutil.copy(f"all/train/part-0000{number}.svm", cluster.own(node) / "train")


def job_with_a_reboot(mount_is_late):
    node = cluster.leader()
    job = ask("submit", DATA / "train", "--local-parts", 4, "--epochs", 1)["job"]
    cluster.kill(node)
    cluster.start(node, SCRATCH / "empty" if mount_is_late else None)
    if mount_is_late:
        cluster.ended(job, 10)
        cluster.mount(node, cluster.own(node))
    status = cluster.ended(job, 60)
    run("delete", job)
    return status


if job_with_a_reboot(False).get("fingerprint") != expected:
    no_case("the control, in which the disk is mounted first, did not finish")
if (status := job_with_a_reboot(True)).get("fingerprint") != expected:
    bug(f"the admitted job is {status.get('state')}: {status.get('error')}")
right("the job waited for the disk")
