"""The faults. Each is a context: the harm lasts for as long as the block does."""

import signal
import threading
from contextlib import contextmanager

from .bed import Bed
from .disks import range_of
from .hosts import Host
from .record import spawn


def freeze(victims: list[Host]):
    """Takes microseconds, so it fixes the moment for a fault that takes longer to carry out."""
    for host in victims:
        host.signal(signal.SIGSTOP)


def thaw(victims: list[Host]):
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
def kill(bed: Bed, victims: list[Host]):
    freeze(victims)
    bed.note("kill -9", victims)
    with _down(victims):
        yield


@contextmanager
def power_loss(bed: Bed, victims: list[Host]):
    """Unsynced writes are lost, and nobody's connection is closed."""
    freeze(victims)
    bed.note("power loss", victims)
    for host in victims:
        bed.network.darken(host, True)
    with bed.changing_disks(victims):
        for host in victims:
            host.disk.cut_power()
        for host in victims:
            host.kill()
            host.disk.power_on()
    yield
    for host in victims:
        bed.network.darken(host, False)
        host.start()


@contextmanager
def pause(bed: Bed, victims: list[Host]):
    freeze(victims)
    bed.note("pause", victims)
    yield
    thaw(victims)


@contextmanager
def partition(bed: Bed, side: list[Host], rest: list[Host] | None = None, ways: str = "both"):
    """`ways` is "both", "out" (the side is not heard) or "in" (it hears nothing)."""
    rest = rest or bed.others(*side)
    bed.note(f"partition, {ways}", side, rest=[host.name for host in rest])
    if ways != "in":
        bed.network.cut(side, rest)
    if ways != "out":
        bed.network.cut(rest, side)
    yield
    bed.network.heal()


@contextmanager
def flapping(bed: Bed, side: list[Host]):
    """Some cuts are shorter than the time-outs, and some longer."""
    bed.note("flapping", side)
    over = threading.Event()

    def flap():
        for seconds in [0.4, 2.5, 1.0, 3.5] * 100:
            bed.network.cut(side, bed.others(*side))
            bed.network.cut(bed.others(*side), side)
            over.wait(seconds)
            bed.network.heal()
            if over.wait(0.6):
                return

    thread = spawn(flap)
    yield
    over.set()
    thread.join()


@contextmanager
def garbled_wire(bed: Bed, victim: Host):
    bed.note("flipped bits on the wire", [victim])
    bed.network.garble(victim, one_in=40)
    yield
    bed.network.heal()


@contextmanager
def empty_disk(bed: Bed, victim: Host):
    bed.note("empty disk", [victim])
    with _down([victim]):
        with bed.changing_disks([victim]):
            if victim in bed.nodes:
                bed.note_destroyed(victim, "all", by_restart=True)
            victim.disk.wipe()
        yield


@contextmanager
def old_disk(bed: Bed, victim: Host):
    """The victim runs on through the block, and then restarts with its disk as it was before."""
    snapshot = victim.disk.snapshot()
    yield
    bed.note("old disk", [victim])
    bed.rollbacks.append(victim)
    with _down([victim]), bed.changing_disks([victim]):
        before = bed.watchers[victim].copies() if victim in bed.nodes else set()
        victim.disk.restore(snapshot)
        if before:
            # One that was being written during the snapshot has its name, and not its bytes.
            lost = before - set(bed.watchers[victim].read()[0])
            bed.note_destroyed(victim, sorted(lost), by_restart=True)


@contextmanager
def full_disk(bed: Bed, victim: Host):
    bed.note("full disk", [victim])
    bed.filled.add(victim)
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
def failing_fsync(bed: Bed, victim: Host):
    """Ends in a power loss, which takes whatever the victim acknowledged regardless."""
    bed.note("failed fsync", [victim])
    tampering = victim.tamper_with_fsync("error=EIO")
    yield tampering
    freeze([victim])
    tampering.end()
    with power_loss(bed, [victim]):
        pass


def flip_bit(bed: Bed, node: Host, name: str) -> bool:
    with bed.changing_disks([node]):
        try:
            with open(bed.objects(node) / name, "r+b", buffering=0) as file:
                bed.note("flipped bit", [node], name=name)
                bed.note_destroyed(node, [name], by_restart=False)
                content = file.read()
                own = range_of(name, len(content))
                # In the first half, so that it is in the object and not in the checksums after it.
                at = file.seek(own.start + bed.rng.randrange(len(own) // 2))
                file.write(bytes([content[at] ^ 1 << bed.rng.randrange(8)]))
        except FileNotFoundError:
            return False
    return True


def lose_every_copy(bed: Bed, digests: list[str], but_on: Host | None = None, **note):
    """Every node is down meanwhile, so that none is left with the object in its memory.

    The node `but_on` keeps its copies, and stays down.
    """
    freeze(bed.nodes)
    bed.note("every copy lost", digests=digests, **note)
    losers = [node for node in bed.nodes if node is not but_on]
    if but_on:
        but_on.kill()
    with _down(losers), bed.changing_disks(losers):
        for digest in digests:
            for node in losers:
                paths = list(bed.objects(node).glob(f"{digest}.*"))
                bed.note_destroyed(node, [path.name for path in paths], by_restart=True)
                for path in paths:
                    path.unlink()
