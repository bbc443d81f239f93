"""Files that stop answering while the nodes are parsing them."""

import os
import shutil
import subprocess
from pathlib import Path

from . import known_issue, symptom
from .clusters import PATIENT, PROGRAM, synth


@known_issue("hung-files-hold-memory")
def test_hung_files_hold_memory(local_cluster, rows, folder, monkeypatch):
    library, flag = folder / "hang.so", folder / "flag"
    source = Path(__file__).with_name("hang.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-O", "-o", library, source], check=True)
    large = synth("large", rows=100_000, features=5000, classes=50)
    flag.touch()
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(library))
        environment.setenv("HANG_FLAG", str(flag))
        cluster = local_cluster(nodes=2, memory="256MiB", options=PATIENT)
    for job in range(1, 13):
        files = shutil.copytree(large, folder / f"hung-{job}", copy_function=os.link)
        command = [PROGRAM, "submit", files, "--shared", "--cluster", cluster.connection]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as submit:
            cluster.ask("status", job)
            submit.kill()
    small = ["submit", rows, "--epochs", 1, "--priority", "high", "--key", "small", "--wait"]
    beside_them = cluster.attempt(*small, limit_seconds=20)
    for job in range(1, 13):
        assert cluster.run("status", job)["state"] == "loading"
        cluster.run("cancel", job)
    flag.unlink()
    assert cluster.run(*small)["state"] == "done"
    symptom(beside_them.status == 124, "a small job of high priority waited for the hung ones")
