"""Every etcd member loses its data at once, and `cluster recover` brings the records back."""

import signal
import time
from contextlib import contextmanager

from .. import inject
from ..cluster import Cluster


def _snapshots(cluster: Cluster) -> list:
    with inject.pause(cluster, cluster.members):
        return [member.disk.snapshot() for member in cluster.members]


@contextmanager
def _recovery(cluster: Cluster):
    """Expects the cluster to notice a loss of records, and recovers it.

    The `with` block must leave every process running, and etcd without its latest records.
    """
    yield

    def files():
        return {node: watcher.copies() for node, watcher in cluster.watchers.items()}

    def says_so():
        return "rotamax cluster recover" in cluster.client.jobs()["error"]

    cluster.expect_soon("the cluster says that etcd has lost records", says_so, every=0.3)
    before = files()
    time.sleep(5)
    lost = [name for node, now in files().items() for name in before[node] - now]
    cluster.expect(f"nothing is deleted while it waits: {lost[:3]}", not lost)
    call = cluster.client.recover()
    cluster.expect(f"it recovers: {call['error']}", call["answer"] and call["answer"]["recovered"])
    cluster.expect_all_up()
    cluster.expect_progress("after the recovery")


def _lose_etcd(cluster: Cluster, snapshots: list | None):
    """Restores or empties etcd. Stop the nodes first, so that all their writes are recorded."""
    cluster.expect_fresh_view()
    cluster.expect_members_caught_up()
    cluster.note("every etcd disk " + ("restored" if snapshots else "emptied"), cluster.members)
    for member in cluster.members:
        member.signal(signal.SIGSTOP)
    for number, member in enumerate(cluster.members):
        member.kill()
        if snapshots:
            member.disk.restore(snapshots[number])
        else:
            member.disk.wipe()
    cluster.history.start_again()
    for member in cluster.members:
        member.start()


@contextmanager
def loss_of_etcd(cluster: Cluster, fault, snapshots: list | None):
    """While `fault` holds every node, etcd is restored or emptied. Afterwards it is recovered."""
    with _recovery(cluster), fault(cluster, cluster.nodes):
        _lose_etcd(cluster, snapshots)
        yield


def etcd_is_restored_from_a_snapshot(cluster: Cluster):
    """The nodes are killed the first time, and only paused the second time."""
    cluster.start_with_traffic()
    for fault in (inject.kill, inject.pause):
        snapshots = _snapshots(cluster)
        for _ in range(5):
            cluster.expect_progress("after the snapshot")
        with loss_of_etcd(cluster, fault, snapshots):
            pass


def etcd_loses_every_disk(cluster: Cluster):
    cluster.start_with_traffic()
    for fault in (inject.power_loss, inject.pause):
        for _ in range(5):
            cluster.expect_progress("before the loss")
        with loss_of_etcd(cluster, fault, None):
            pass
