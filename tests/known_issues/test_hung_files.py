"""Files that stop answering while the nodes are parsing them."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from .clusters import PATIENT, PROGRAM, eventually, synth

HUNG_JOBS = range(1, 13)
SMALL_JOB = ["--epochs", 1, "--priority", "high", "--key", "small", "--wait"]


@pytest.fixture
def cluster_with_hung_jobs(local_cluster, folder, monkeypatch):
    """Starts a cluster whose jobs hang in their files for as long as `folder / "flag"` exists."""

    def start(memory: str):
        library, flag = folder / "hang.so", folder / "flag"
        source = Path(__file__).with_name("hang.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-O", "-o", library, source], check=True)
        large = synth("large", rows=100_000, features=5000, classes=50)
        flag.touch()
        with monkeypatch.context() as environment:
            environment.setenv("LD_PRELOAD", str(library))
            environment.setenv("HANG_FLAG", str(flag))
            cluster = local_cluster(nodes=2, memory=memory, options=PATIENT)
        for job in HUNG_JOBS:
            files = shutil.copytree(large, folder / f"hung-{job}", copy_function=os.link)
            command = [PROGRAM, "submit", files, "--shared", "--cluster", cluster.connection]
            with subprocess.Popen([*command, "--epochs", "1"], stderr=subprocess.DEVNULL) as submit:
                cluster.ask("status", job)
                submit.kill()
        return cluster, large

    return start


def test_hung_files_leave_their_spare_memory_to_other_jobs(cluster_with_hung_jobs, rows, folder):
    cluster, large = cluster_with_hung_jobs("256MiB")
    assert cluster.attempt("submit", rows, *SMALL_JOB, limit_seconds=20).status == 0
    copy = shutil.copytree(large, folder / "copy")
    healthy = cluster.run("submit", copy, "--shared", "--epochs", 1, "--wait")
    assert all(cluster.run("status", job)["state"] == "loading" for job in HUNG_JOBS)
    eventually(
        "job 1 says why", lambda: "its files" in str(cluster.run("status", 1)["waiting_for"])
    )
    for job in HUNG_JOBS[1:]:
        cluster.run("cancel", job)
    (folder / "flag").unlink()
    assert cluster.run("wait", 1)["fingerprint"] == healthy["fingerprint"]


def test_hung_files_do_not_hold_the_rows_that_were_parsed(cluster_with_hung_jobs, folder):
    cluster, same_rows = cluster_with_hung_jobs("128MiB")
    large = synth("other", rows=250_000, features=20_000, classes=60)
    assert cluster.attempt("submit", large, *SMALL_JOB, limit_seconds=30).status == 0
    assert all(cluster.run("status", job)["state"] == "loading" for job in HUNG_JOBS)
    for job in HUNG_JOBS[1:]:
        cluster.run("cancel", job)
    (folder / "flag").unlink()
    healthy = cluster.run("submit", same_rows, "--shared", "--epochs", 1, "--wait")
    assert cluster.run("wait", 1)["fingerprint"] == healthy["fingerprint"]
