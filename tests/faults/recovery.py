"""Every etcd member loses its data at once, and `cluster recover` brings the records back."""

import signal
import time
from contextlib import contextmanager

from . import harm
from .bed import Bed


def _snapshots(bed: Bed) -> list:
    with harm.pause(bed, bed.members):
        return [member.disk.snapshot() for member in bed.members]


@contextmanager
def _recovery(bed: Bed):
    """The block must leave every process running, and etcd without its latest records."""
    yield

    def files():
        return {node: watcher.copies() for node, watcher in bed.watchers.items()}

    def says_so():
        return "rotamax cluster recover" in bed.client.jobs()["error"]

    bed.expect_soon("the cluster says that etcd has lost records", says_so, every=0.3)
    before = files()
    time.sleep(5)
    lost = [name for node, now in files().items() for name in before[node] - now]
    bed.expect(f"nothing is deleted while it waits: {lost[:3]}", not lost)
    call = bed.client.recover()
    bed.expect(f"it recovers: {call['error']}", call["answer"] and call["answer"]["recovered"])
    bed.expect_all_up()
    bed.expect_progress("after the recovery")


def _lose_etcd(bed: Bed, snapshots: list | None):
    """The nodes must be stopped, so that the record has all that they wrote."""
    bed.expect_fresh_view()
    bed.expect_members_caught_up()
    bed.note("every etcd disk " + ("restored" if snapshots else "emptied"), bed.members)
    for member in bed.members:
        member.signal(signal.SIGSTOP)
    for number, member in enumerate(bed.members):
        member.kill()
        if snapshots:
            member.disk.restore(snapshots[number])
        else:
            member.disk.wipe()
    bed.history.start_again()
    for member in bed.members:
        member.start()


@contextmanager
def loss_of_etcd(bed: Bed, fault, snapshots: list | None):
    """While `fault` holds every node, etcd is restored or emptied. Afterwards it is recovered."""
    with _recovery(bed), fault(bed, bed.nodes):
        _lose_etcd(bed, snapshots)
        yield


def etcd_is_restored_from_a_snapshot(bed: Bed):
    """The nodes are killed the first time. The second time the leader lives through it."""
    bed.start_with_traffic()
    for fault in (harm.kill, harm.pause):
        snapshots = _snapshots(bed)
        for _ in range(5):
            bed.expect_progress("after the snapshot")
        with loss_of_etcd(bed, fault, snapshots):
            pass


def etcd_loses_every_disk(bed: Bed):
    bed.start_with_traffic()
    for fault in (harm.power_loss, harm.pause):
        for _ in range(5):
            bed.expect_progress("before the loss")
        with loss_of_etcd(bed, fault, None):
            pass
