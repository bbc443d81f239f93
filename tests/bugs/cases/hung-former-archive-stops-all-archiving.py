"""The nodes have dropped five archived models. The archive's file server then hangs for good, as a
hard NFS mount does. The admin names a new, sound archive and, as the manual says, runs `policy
--forget-archive` for the former one. A new job follows.

Right: its model is written to the new archive and `wait` returns, as it does if the former archive
has simply gone (the control)."""

import shutil
import subprocess
import time

from bed import (
    SCRATCH,
    Cluster,
    ask,
    attempt,
    bug,
    isolate,
    no_case,
    on_exit,
    os,
    right,
    run,
    sh,
    synth,
    until,
)

isolate()
rows = synth(rows=500)


def new_job(name, hangs):
    cluster, server, new = (
        Cluster(3, folder=name),
        SCRATCH / f"{name}-server",
        SCRATCH / f"{name}-new",
    )
    old = server / "models"
    run("policy", "--archive", old)
    jobs = [
        ask("submit", rows, "--shared", "--epochs", 1, "--seed", seed, "--wait")["job"]
        for seed in range(5)
    ]
    # The quickest way to have the nodes drop their caches. Lack of room does the same.
    cluster.kill(*cluster.nodes)
    for node in cluster.nodes:
        shutil.rmtree(cluster.dir(node) / "objects")
    cluster.up()
    until(lambda: all(cluster.job(job).get("only_in_archive") for job in jobs), 60) or no_case(
        "the models were not dropped"
    )
    shutil.rmtree(old)
    if hangs:  # A file system in user space whose server never answers.
        device = os.open("/dev/fuse", os.O_RDWR)
        on_exit(lambda: (os.close(device), sh("umount", "-l", server)))
        mount = [
            "mount",
            "-i",
            "-c",
            "-t",
            "fuse",
            "-o",
            f"fd={device},rootmode=40000,user_id=0,group_id=0",
            "server",
            server,
        ]
        subprocess.run(mount, pass_fds=[device], timeout=20).returncode == 0 or no_case(
            "nothing could be mounted"
        )
    run("policy", "--archive", new, timeout=40)
    run("policy", "--forget-archive", old, timeout=40)
    time.sleep(2)
    job = ask("submit", rows, "--epochs", 1, "--seed", 9)["job"]
    waited = attempt("wait", job, timeout=int(os.environ.get("PATIENCE", 90)))
    found = waited.status, cluster.job(job), ask("policy")["former_archives"]
    hangs or cluster.down()
    return found


if (control := new_job("control", hangs=False))[0] != 0:
    no_case(f"control: {control}")
status, job, former = new_job("case", hangs=True)
if status != 0:
    bug(
        f"`wait` has status {status}; the job is {job['state']} and waits for "
        f"{job['waiting_for']!r}, with the address "
        f"{job['archive_address']}; `policy` lists the former archives {former}"
    )
right("the new job was archived")
