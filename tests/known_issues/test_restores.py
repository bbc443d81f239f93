"""Bugs of restoring a backup, which are fixed."""

import shutil
import subprocess
import time

from .clusters import attempt, eventually


def test_an_expiry_that_is_set_after_a_restore_gives_jobs_their_whole_time(local_cluster, rows):
    cluster = local_cluster()
    cluster.run("submit", rows, "--wait")
    cluster.run("cluster", "down")
    subprocess.run(["cp", "-a", cluster.folder / "nodes", "backup"], check=True)
    cluster.up()
    cluster.run("keep", 1)
    cluster.run("cluster", "down")
    for name in "nodes", "etcd":
        shutil.rmtree(cluster.folder / name)
    shutil.move("backup", cluster.folder / "nodes")
    time.sleep(40)
    attempt("cluster", "up", "--dir", cluster.folder)
    recovery_began = time.monotonic()
    eventually("it is recovered", lambda: cluster.attempt("cluster", "recover").status == 0)

    cluster.run("policy", "--expire-after", "40s")
    while cluster.ask("jobs")["jobs"]:
        assert time.monotonic() < recovery_began + 180, "the job never expires"
        time.sleep(0.2)
    assert time.monotonic() > recovery_began + 39, "the job has not had its whole time again"


def test_a_forced_recovery_skips_the_job_numbers_of_the_shorter_history(local_cluster, rows):
    cluster = local_cluster()
    cluster.run("submit", rows, "--wait")
    cluster.run("cluster", "down")
    subprocess.run(["cp", "-a", cluster.folder, "backup"], check=True)
    cluster.up()
    lost = [cluster.run("submit", rows, "--epochs", 1, "--wait")["job"] for _ in range(3)]
    cluster.run("cluster", "down")
    shutil.move(cluster.folder, "shorter")
    shutil.move("backup", cluster.folder)
    cluster.up()
    kept = cluster.run("submit", rows, "--epochs", 150, "--wait")["job"]
    cluster.run("cluster", "down")
    shutil.rmtree(cluster.folder / "nodes/node-1")
    shutil.move("shorter/nodes/node-1", cluster.folder / "nodes")
    attempt("cluster", "up", "--dir", cluster.folder)
    eventually("it stops", lambda: "recover" in cluster.attempt("jobs").error)

    assert cluster.run("cluster", "recover", "--force")["recovered"]
    assert cluster.run("status", kept)["committed_epoch"] == 150
    assert cluster.run("submit", rows, "--epochs", 1)["job"] > max(lost)
