"""Right: an admitted job finishes by itself once the disks have room again (AD4), and a job that
fits is not refused (AD3). Three nodes have no --disk, as in the documented commands. Another
program fills two of their file systems for a moment, and those nodes restart meanwhile. Each takes
the space that is free at its start as its budget for life, so the job stalls for ever on disks that
are nearly empty."""

import shutil
import time
from contextlib import suppress

from bed import SCRATCH, ask, attempt, bug, no_case, on_exit, right, sh, synth, until
from storage_bed import Store


def volume(folder, size):
    folder.mkdir(parents=True)
    sh("mount", "-t", "tmpfs", "-o", f"size={size}", "volume", folder)
    on_exit(lambda: sh("umount", "--lazy", folder))
    return folder


def fill(folder):
    """Another program takes all the free space."""
    with suppress(OSError), open(folder / "ballast", "ab", buffering=0) as file:
        while True:
            file.write(bytes(1 << 20))


disks = [volume(SCRATCH / f"cluster/nodes/node-{n}", "200m") for n in range(3)]
cluster, rows = Store(3, "--link-rate", "20Mbit"), synth(rows=5000, classes=100)
for words in map(cluster.commands.get, cluster.nodes):
    del words[words.index("--disk") : words.index("--disk") + 2]
cluster.stop(*cluster.nodes)
cluster.start(*cluster.nodes)
cluster.must_be_up()


def job_after_full_disks(seed, restart_while_full):
    job = ask("submit", rows, "--epochs", 40, "--keep-epochs", "--seed", seed)["job"]
    until(lambda: cluster.job(job).get("committed_epoch"), 30, every=0.02)
    fill(disks[1]), fill(disks[2])
    if cluster.job(job).get("state") == "done":
        no_case("the job ended too soon")
    if restart_while_full:
        cluster.stop("node-1", "node-2")
        cluster.start("node-1", "node-2")
    time.sleep(3)
    (disks[1] / "ballast").unlink(), (disks[2] / "ballast").unlink()
    if not restart_while_full:
        cluster.stop("node-1", "node-2")
        cluster.start("node-1", "node-2")
    until(lambda: cluster.job(job).get("state") == "done", 45, every=0.5)
    return cluster.job(job)


if job_after_full_disks(1, False)["state"] != "done":
    no_case("control: with the restart after the disks were freed, the job did not finish")
view = job_after_full_disks(2, True)
new = attempt("submit", rows, "--epochs", 2, "--seed", 3, "--wait", timeout=15)
if view["state"] != "done" or new.status == 3:
    free = min(shutil.disk_usage(disk).free for disk in disks) >> 20
    bug(
        f"with {free} of 200 MiB free on each disk for 45 s, the job is {view['state']} at epoch "
        f"{view['committed_epoch']} and waits for {view['waiting_for']}; "
        f"a new job ends with {new.status}: {new.said}"
    )
right("the job finished once the disks had room")
