"""The faults. Most are context managers, and last for as long as their `with` block does."""

import signal
import threading
from contextlib import contextmanager

from .cluster import Cluster
from .disks import range_of
from .hosts import Host
from .record import spawn


def freeze(victims: list[Host]):
    """Stops the victims within microseconds, so that a slower fault finds them as they were."""
    for host in victims:
        host.signal(signal.SIGSTOP)


def resume(victims: list[Host]):
    for host in victims:
        host.signal(signal.SIGCONT)


@contextmanager
def _down(victims: list[Host]):
    for host in victims:
        host.kill()
    yield
    for host in victims:
        host.start()


@contextmanager
def kill(cluster: Cluster, victims: list[Host]):
    """Kills the processes. Their peers see their connections close, and no write is lost."""
    freeze(victims)
    cluster.note("kill -9", victims)
    with _down(victims):
        yield


@contextmanager
def power_loss(cluster: Cluster, victims: list[Host]):
    """Unsynced writes are lost, and nobody's connection is closed."""
    freeze(victims)
    cluster.note("power loss", victims)
    for host in victims:
        cluster.network.set_unpowered(host, True)
    with cluster.changing_disks(victims):
        for host in victims:
            host.disk.cut_power()
        for host in victims:
            host.kill()
            host.disk.power_on()
    yield
    for host in victims:
        cluster.network.set_unpowered(host, False)
        host.start()


@contextmanager
def pause(cluster: Cluster, victims: list[Host]):
    """Stops the processes with SIGSTOP. Their connections stay open."""
    freeze(victims)
    cluster.note("pause", victims)
    yield
    resume(victims)


@contextmanager
def slowdown(cluster: Cluster, victims: list[Host]):
    """Lets the processes run for 5 ms in every 50."""
    cluster.note("slowdown", victims)
    over = threading.Event()

    def throttle():
        while not over.wait(0.005):
            freeze(victims)
            over.wait(0.045)
            resume(victims)

    thread = spawn(throttle)
    try:
        yield
    finally:
        over.set()
        thread.join()


@contextmanager
def partition(
    cluster: Cluster, side: list[Host], rest: list[Host] | None = None, ways: str = "both"
):
    """Cuts `side` off from `rest`, which is every other host by default.

    `ways` is "both", "out" (the side is not heard) or "in" (it hears nothing).
    """
    rest = rest or cluster.others(*side)
    cluster.note(f"partition, {ways}", side, rest=[host.name for host in rest])
    if ways != "in":
        cluster.network.cut(side, rest)
    if ways != "out":
        cluster.network.cut(rest, side)
    yield
    cluster.network.heal()


@contextmanager
def flapping(cluster: Cluster, side: list[Host]):
    """Cuts the side off repeatedly. Some cuts are shorter than the timeouts, and some longer."""
    cluster.note("flapping", side)
    over = threading.Event()

    def flap():
        for seconds in [0.4, 2.5, 1.0, 3.5] * 100:
            cluster.network.cut(side, cluster.others(*side))
            cluster.network.cut(cluster.others(*side), side)
            over.wait(seconds)
            cluster.network.heal()
            if over.wait(0.6):
                return

    thread = spawn(flap)
    yield
    over.set()
    thread.join()


@contextmanager
def corrupted_packets(cluster: Cluster, victim: Host):
    """Flips a bit in some of the packets that the victim sends and receives."""
    cluster.note("flipped bits on the wire", [victim])
    cluster.network.corrupt(victim, one_in=40)
    yield
    cluster.network.heal()


@contextmanager
def empty_disk(cluster: Cluster, victim: Host, was_drained: bool = False):
    """Kills the victim, and restarts it with an empty disk after the block."""
    cluster.note("empty disk", [victim])
    with _down([victim]):
        with cluster.changing_disks([victim]):
            if victim in cluster.nodes:
                cluster.note_destroyed(victim, "all", by_restart=True, was_drained=was_drained)
            victim.disk.wipe()
        yield


@contextmanager
def old_disk(cluster: Cluster, victim: Host):
    """The victim runs on through the block, and then restarts with its disk as it was before."""
    snapshot = victim.disk.snapshot()
    yield
    cluster.note("old disk", [victim])
    cluster.rollbacks.append(victim)
    with _down([victim]), cluster.changing_disks([victim]):
        before = cluster.watchers[victim].copies() if victim in cluster.nodes else set()
        victim.disk.restore(snapshot)
        if before:
            # A copy that was being written during the snapshot may have its name but not its bytes.
            lost = before - set(cluster.watchers[victim].read()[0])
            cluster.note_destroyed(victim, sorted(lost), by_restart=True)


@contextmanager
def full_disk(cluster: Cluster, victim: Host):
    """Keeps the victim's file system full of another file."""
    cluster.note("full disk", [victim])
    cluster.filled.add(victim)
    over = threading.Event()

    def keep_full():
        victim.disk.fill()
        while not over.wait(0.2):
            victim.disk.fill()

    thread = spawn(keep_full)
    yield
    over.set()
    thread.join()
    victim.disk.unfill()


@contextmanager
def failing_fsync(cluster: Cluster, victim: Host):
    """Fails the victim's fsyncs. A power loss follows, and takes whatever was not really saved."""
    cluster.note("failed fsync", [victim])
    fsync_fault = victim.inject_into_fsync("error=EIO")
    yield fsync_fault
    freeze([victim])
    fsync_fault.end()
    with power_loss(cluster, [victim]):
        pass


def flip_bit(cluster: Cluster, node: Host, name: str) -> bool:
    """Flips a bit in one stored copy. Returns False if the copy has gone."""
    with cluster.changing_disks([node]):
        try:
            with open(cluster.objects(node) / name, "r+b", buffering=0) as file:
                cluster.note("flipped bit", [node], name=name)
                cluster.note_destroyed(node, [name], by_restart=False)
                content = file.read()
                own = range_of(name, len(content))
                # In the first half, so that it is in the object and not in the checksums after it.
                at = file.seek(own.start + cluster.rng.randrange(len(own) // 2))
                file.write(bytes([content[at] ^ 1 << cluster.rng.randrange(8)]))
        except FileNotFoundError:
            return False
    return True


def lose_every_copy(cluster: Cluster, digests: list[str], but_on: Host | None = None, **note):
    """Deletes every copy of some objects. The nodes restart, so that none has one in memory.

    The node `but_on` keeps its copies, and stays down.
    """
    freeze(cluster.nodes)
    cluster.note("every copy lost", digests=digests, **note)
    losers = [node for node in cluster.nodes if node is not but_on]
    if but_on:
        but_on.kill()
    with _down(losers), cluster.changing_disks(losers):
        for digest in digests:
            for node in losers:
                paths = list(cluster.objects(node).glob(f"{digest}.*"))
                cluster.note_destroyed(node, [path.name for path in paths], by_restart=True)
                for path in paths:
                    path.unlink()
