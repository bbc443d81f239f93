"""Open bugs in how `rotamax etcd` starts a member. The tests write to etcd themselves."""

import json
import shutil
import subprocess

import pytest

from . import known_issue, symptom
from .clusters import MEMBERS, LocalCluster, eventually, within

# A member that rejoins as it should has caught up long before this.
CATCH_UP_SECONDS = 20
# Which member wins an election is a matter of chance, so some tests try more than once.
TRIES = 4


@pytest.fixture
def members(local_cluster):
    """Starts three etcd members, whose only node has been stopped, when it is called."""

    def start() -> LocalCluster:
        cluster = local_cluster(nodes=1)
        cluster.kill("node-0")
        return cluster

    return start


def write(cluster: LocalCluster, member: str, key: str, times=1):
    for _ in range(times):
        eventually(f"{member} writes", lambda: cluster.etcdctl(member, "put", f"test/{key}", 1))


def keys_of(cluster: LocalCluster, member: str) -> list[str] | None:
    """The keys that the test wrote, as this member has them, or None if it is in no quorum."""
    text = cluster.etcdctl(member, "get", "--prefix", "--keys-only", "test/")
    return None if text is None else [key.removeprefix("test/") for key in text.split()]


def show_disagreement(cluster: LocalCluster, latest_key: str):
    """It is the symptom if the members do not all come to have the same keys, with the latest."""
    keys = []

    def agree():
        keys[:] = [keys_of(cluster, member) for member in MEMBERS]
        return keys[0] == keys[1] == keys[2] and latest_key in (keys[0] or ())

    symptom(not within(CATCH_UP_SECONDS, agree), f"the members have the keys {keys}")


def lose_a_write(cluster: LocalCluster) -> bool:
    """Has etcd-0 and etcd-1 commit a key, and starts etcd-2 with an etcd-1 that has forgotten it.

    The files of etcd-1 are put back inside its folders, as a roll-back of its volume would do it.
    Returns whether the two made a quorum.
    """
    cluster.kill("etcd-1")
    subprocess.run(["cp", "-aT", cluster.disk("etcd-1"), cluster.folder / "copy"], check=True)
    cluster.start("etcd-1")
    write(cluster, "etcd-1", "early")
    cluster.kill("etcd-2")
    write(cluster, "etcd-1", "lost", times=10)
    cluster.kill("etcd-0", "etcd-1")
    subprocess.run(["cp", "-aT", cluster.folder / "copy", cluster.disk("etcd-1")], check=True)
    cluster.start("etcd-1", "etcd-2")
    return within(120, lambda: keys_of(cluster, "etcd-1") is not None)


@known_issue("etcd-folder-restored-in-place-votes")
def test_etcd_folder_restored_in_place_votes(members):
    cluster = members()
    if lose_a_write(cluster):
        keys = eventually("etcd-1 answers", lambda: keys_of(cluster, "etcd-1"))
        symptom("lost" not in keys, f"a quorum has only the keys {keys}")


@known_issue("etcd-members-disagree-unnoticed")
def test_etcd_members_disagree_unnoticed(members):
    for _ in range(TRIES):
        cluster = members()
        assert lose_a_write(cluster), "the roll-back was noticed, so it needs a real volume"
        write(cluster, "etcd-1", "later", times=30)
        cluster.start("etcd-0")
        show_disagreement(cluster, "later")


@known_issue("pre-recovery-etcd-disk-stops-other-members")
def test_pre_recovery_etcd_disk_stops_other_members(members):
    for _ in range(TRIES):
        cluster = members()
        # The old log is the longer one, and has seen more elections.
        for _ in range(3):
            write(cluster, "etcd-2", "old", times=15)
            cluster.kill(*MEMBERS)
            cluster.start(*MEMBERS)
        write(cluster, "etcd-2", "old")
        cluster.kill(*MEMBERS)
        old_disk = cluster.disk("etcd-2").rename(cluster.folder / "old-disk")
        shutil.rmtree(cluster.folder / "etcd")
        cluster.start(*MEMBERS)
        for member in MEMBERS:
            write(cluster, member, "new")

        cluster.kill("etcd-2")
        shutil.rmtree(cluster.disk("etcd-2"))
        old_disk.rename(cluster.disk("etcd-2"))
        cluster.start("etcd-2")
        show_disagreement(cluster, "new")


@known_issue("replaced-etcd-member-stays-a-voter")
def test_replaced_etcd_member_stays_a_voter(members):
    cluster = members()
    cluster.kill(*MEMBERS)
    shutil.rmtree(cluster.disk("etcd-2"))
    # `cluster up` gives a member that has no ports new ones.
    path = cluster.folder / "cluster.json"
    settings = json.loads(path.read_text())
    settings["etcd_ports"].pop()
    path.write_text(json.dumps(settings))
    cluster.up("--nodes", 1)
    write(cluster, "etcd-2", "new")

    def count_members():
        listed = eventually("etcd answers", lambda: cluster.etcdctl("etcd-2", "member", "list"))
        return len(listed.splitlines())

    within(10, lambda: count_members() == 3)
    symptom(count_members() > 3, "etcd still has the member that was replaced")
