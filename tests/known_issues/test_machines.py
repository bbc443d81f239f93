"""Ordinary tests of what a machine may do: lose all that was not synced, or have a wrong clock.

On ext4 any sync also saves every folder, so cutting a disk's power cannot show that a folder was
not synced. These tests record the syncs instead, and count only what POSIX promises of them.
"""

import json
import os
import subprocess
import time
from pathlib import Path

import pytest

from .clusters import MEMBERS, PATIENT, eventually, run, synth

DAY = 24 * 3600


@pytest.fixture(scope="module")
def library(tmp_path_factory) -> Path:
    path = tmp_path_factory.mktemp("preload") / "preload.so"
    source = Path(__file__).with_name("preload.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-O", "-o", path, source], check=True)
    return path


def _identity(path: Path) -> tuple[int, int]:
    about = path.lstat()
    return about.st_dev, about.st_ino


class Synced:
    """What would be left of the working folder if the power were cut at this moment."""

    def __init__(self, log: Path):
        self._root, self._latest, self._paths = Path.cwd(), {}, {}
        # Syncs overlap, and one that began earlier undoes nothing by ending later.
        for line in sorted(log.read_text(errors="replace").split("\n")[:-1]):
            _began, device, inode, path, size, links, *entries = line.split("\t")
            identity = int(device), int(inode)
            self._latest[identity] = int(size), int(links), entries
            self._paths.setdefault(identity, set()).add(path)

    def names_in(self, folder: Path) -> set[str]:
        *_, entries = self._latest.get(_identity(folder), [[]])
        return {entry.partition("/")[2] for entry in entries}

    def problem(self, path: Path) -> str | None:
        """Says why this file or folder could be lost or be incomplete, if it could."""
        path = self._root / path
        for each in [path, *path.parents][: len(path.relative_to(self._root).parts)]:
            *_, entries = self._latest.get(_identity(each.parent), [[]])
            if f"{each.lstat().st_ino}/{each.name}" not in entries:
                return f"the name of {each} is not synced"
        if path.is_file():
            size, links, _ = self._latest.get(_identity(path), [None] * 3)
            if size != path.stat().st_size or not links:
                return f"{path} is not synced"
            if self._paths[_identity(path)] == {str(path)}:
                return f"{path} had its name before it was synced"
        return None

    def check(self, *paths: Path | str):
        """Fails unless these files, and all that is in these folders, would be left."""
        found = [it for path in map(Path, paths) for it in [path, *path.rglob("*")]]
        problems = sorted(set(filter(None, map(self.problem, found))))
        assert not problems


@pytest.fixture
def synced(library, tmp_path_factory, monkeypatch):
    """Records the syncs of all later commands. Calling it gives a `Synced`."""
    log = tmp_path_factory.mktemp("syncs") / "log"
    log.touch()
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("SYNC_LOG", str(log))
    return lambda: Synced(log)


def test_commands_sync_their_outputs_and_every_new_folder(synced):
    # Each output has new folders of its own, so that no command syncs them for another.
    rows = synth("data/new", rows=300, features=50, classes=5)
    synced().check("data")
    for epochs in (1, 2):
        run("train", rows, "--epochs", epochs, "--out", "trained/new/model")
        synced().check("trained")
    run("train", rows, "--epochs", 2, "--keep-epochs", "kept/new/epochs", "--out", "last")
    synced().check("kept", "last")
    run("tune", rows, "--epochs", 1, "--try", "C=1,10", "--out", "tuned/new/model")
    synced().check("tuned")
    for _ in range(2):
        run("compact", "last", "--out", "model.rmx")
        synced().check("model.rmx")
    run("predict", "last", "data/new/test.svm", "--out", "answers.csv")
    synced().check("answers.csv")
    run("credentials", "--out", "keys/new", "--etcd", "127.0.0.1:1", "--nodes", "127.0.0.1:2")
    synced().check("keys")


def test_a_cluster_syncs_what_it_confirms(synced, local_cluster, rows):
    cluster = local_cluster(options=PATIENT)
    now, folder = synced(), cluster.folder
    now.check(folder / "cluster.json", folder / "connection.toml", folder / "credentials")
    for member in (folder / "etcd" / name for name in MEMBERS):
        now.check(member / "seal", member / "data/member/stamp", *member.glob("founding-token"))

    # The small class blocks share packs, and the example block has a file of its own.
    job = cluster.run("submit", rows, "--epochs", 2, "--block-width", 1, "--wait")["job"]
    when_done = synced()
    cluster.run("export", job, "--out", "exported/new/model")
    synced().check("exported")
    manifest = json.loads(Path("exported/new/model/manifest.json").read_text())
    for node in (folder / "nodes" / name for name in cluster.nodes):
        for block in manifest["class_blocks"]:
            copies = list((node / "objects").glob(f"{block['digest']}.*.saved"))
            assert None in map(when_done.problem, copies), list(map(when_done.problem, copies))
        assert when_done.names_in(node / "records") > {".", ".."}

    cluster.run("user", "add", "ann", "--credentials", folder, "--out", "ann.toml")
    synced().check("ann.toml")


def test_an_order_to_resume_does_not_come_back_after_a_power_cut(synced, local_cluster):
    cluster = local_cluster(options=PATIENT)
    member = cluster.folder / "etcd" / MEMBERS[0]
    cluster.kill(MEMBERS[0])
    (member / "resume-anyway").touch()
    sync = "import os, sys; os.fsync(os.open(sys.argv[1], os.O_RDONLY))"
    subprocess.run(["python3", "-c", sync, member], check=True)
    assert "resume-anyway" in synced().names_in(member)
    cluster.up()
    assert not (member / "resume-anyway").exists()
    assert "resume-anyway" not in synced().names_in(member)


def test_wrong_clocks_change_no_model_and_delete_no_job(library, local_cluster, rows, monkeypatch):
    clocks = Path("clocks").resolve()
    clocks.mkdir()

    def set_clock(node: str, days: int):
        (clocks / "new").symlink_to(str(days * DAY))
        os.replace(clocks / "new", clocks / node)

    ahead, behind, right = "node-0", "node-1", "node-2"
    set_clock(ahead, 30)
    set_clock(behind, -30)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("CLOCKS", str(clocks))
    cluster = local_cluster(nodes=3)
    cluster.run("policy", "--expire-after", "1d")
    reference = run("train", rows, "--epochs", 50, "--reference", "--no-save")["fingerprint"]

    jobs = []
    for leader, days in (behind, -30), (right, 0), (ahead, 30):
        cluster.kill(*(node for node in cluster.nodes if node != leader))
        eventually(
            f"{leader} leads",
            lambda it=leader: cluster.ask("cluster", "status").get("leader") == it,
        )
        cluster.up()
        job = cluster.run("submit", rows, "--epochs", 50)
        if cluster.run("cluster", "status")["leader"] == leader:
            assert abs(job["submitted_at"] - time.time() - days * DAY) < DAY / 2
        # The wrong clocks jump by a week each way, and back, while the job runs.
        for node, usual in (ahead, 30), (behind, -30):
            for jump in (7, -7, 0):
                set_clock(node, usual + jump)
                time.sleep(0.05)
        jobs.append(cluster.run("wait", job["job"])["job"])

    # The leader looks for old jobs several times a second.
    time.sleep(2)
    assert [cluster.run("status", job)["fingerprint"] for job in jobs] == [reference] * 3
