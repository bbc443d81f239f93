"""What is left of the bugs of restoring a backup."""

import shutil
import subprocess
import time

from . import known_issue, symptom
from .clusters import attempt, eventually


@known_issue("expiry-that-is-set-after-a-restore-deletes-kept-jobs")
def test_expiry_that_is_set_after_a_restore_deletes_kept_jobs(local_cluster, rows):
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
    eventually("it is recovered", lambda: cluster.attempt("cluster", "recover").status == 0)

    deadline, is_gone = time.monotonic() + 30, False
    cluster.run("policy", "--expire-after", "40s")
    while not is_gone and time.monotonic() < deadline:
        is_gone = cluster.ask("jobs")["jobs"] == []
    symptom(is_gone, "the job has expired before it has had its whole time again")
