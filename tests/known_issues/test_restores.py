"""A bug of restoring a backup, which is fixed."""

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
