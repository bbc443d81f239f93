"""A --shared job has been admitted, and then the power fails. All the nodes are back before the
file server: by 5 s in the control, and by 40 s in the case. The files never change.

Right: the job waits for the volume, and finishes with the bits that `train` gives (AD4, FA18)."""

from bed import SCRATCH, ask, bug, no_case, right, run
from core_bed import DATA, Machines, fingerprint

run("synth", "--rows", 40000, "--features", 2000, "--classes", 50, "--parts", 4, "--out", "volume")
volume, expected = SCRATCH / "volume", fingerprint("volume/train", "--epochs", 1)
cluster = Machines(4, "--link-rate", "10Mbit", volume=volume)  # Storing then takes some seconds.


def job_with_a_power_cut(seconds):
    job = ask("submit", DATA / "train", "--shared", "--epochs", 1)["job"]
    cluster.kill(*cluster.nodes)
    for node in cluster.nodes:
        cluster.start(node)
    cluster.ended(job, seconds)
    for node in cluster.nodes:
        cluster.mount(node, volume)
    status = cluster.ended(job)
    run("delete", job)
    return status


if (control := job_with_a_power_cut(5)).get("fingerprint") != expected:
    no_case(f"the control, with a short delay, did not finish: {control.get('error')}")
if (status := job_with_a_power_cut(40)).get("fingerprint") != expected:
    bug(f"the admitted job is {status.get('state')}: {status.get('error')}")
right("the job waited for the volume")
