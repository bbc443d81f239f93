"""Only one of four machines has mounted the volume with a job's --shared files. The job is
admitted, and then that machine, which leads, reboots. That takes 5 s in the control, and 40 s in
the case. The files never change.

Right: the job waits for the machine, and finishes with the bits that `train` gives (AD4, FA18)."""

from bed import SCRATCH, ask, bug, no_case, right, run
from core_bed import DATA, Machines, fingerprint

run("synth", "--rows", 20000, "--features", 2000, "--classes", 50, "--parts", 4, "--out", "all")
expected = fingerprint("all/train", "--epochs", 1)
cluster = Machines(4, "--link-rate", "10Mbit")  # Storing the data then takes some seconds.


def job_with_a_reboot(seconds):
    node = cluster.leader()
    (SCRATCH / "all/train").rename(cluster.own(node) / "train")
    job = ask("submit", DATA / "train", "--shared", "--epochs", 1)["job"]
    cluster.kill(node)
    cluster.ended(job, seconds)
    cluster.start(node)
    cluster.wait_for(node)
    status = cluster.ended(job)
    run("delete", job)
    (cluster.own(node) / "train").rename(SCRATCH / "all/train")
    return status


if (control := job_with_a_reboot(5)).get("fingerprint") != expected:
    no_case(f"the control, with a short reboot, did not finish: {control.get('error')}")
if (status := job_with_a_reboot(40)).get("fingerprint") != expected:
    bug(f"the admitted job is {status.get('state')}: {status.get('error')}")
right("the job waited for the machine")
