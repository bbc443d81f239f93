"""The faults that a local cluster and separate machines have in common, and the bad day."""

import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

# A slow node runs for this long at a time.
TURN_SECONDS = 0.01
SLOW_FACTOR = 3
SLOW_LINK_RATE = "208Mbit"
# Nodes that will be cut off run in this group, by which the firewall knows their connections.
CUT_OFF_GROUP = 47_470


@dataclass(frozen=True)
class Outage:
    """So many nodes are away for `seconds`, once this share of the job's epochs is done."""

    nodes: int
    share: float
    seconds: float


# A bad day also has these slow nodes and one slow link, from start to end.
SLOW_NODES = 2
LOSS = Outage(nodes=1, share=0.15, seconds=float("inf"))
PAUSE = Outage(nodes=3, share=0.3, seconds=5)
PARTITION = Outage(nodes=3, share=0.6, seconds=8)

# One node in this many is reclaimed in each wave. The waves come at these shares of the job's
# epochs. `None` is during ingest, once the files have been parsed.
RECLAIMED_ONE_IN = 8
RECLAIM_WAVES = (None, 1 / 3, 2 / 3)
NOTICE_SECONDS = 20


def send(pids: list[int], number: signal.Signals) -> None:
    """Signals those of the processes that still exist."""
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def is_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def reclaim(pids: list[int], notice_seconds: float) -> float:
    """Sends SIGTERM if there is any notice, and freezes what still runs when the notice is over.

    A frozen node's connections stay open and fall silent, as those of a machine without power do.
    Returns the seconds that it waited. The caller deletes the disks, and kills what is frozen.
    """
    began = time.monotonic()
    if notice_seconds:
        send(pids, signal.SIGTERM)
    while time.monotonic() < began + notice_seconds and any(map(is_running, pids)):
        time.sleep(0.02)
    send(list(filter(is_running, pids)), signal.SIGSTOP)
    return time.monotonic() - began


def delete_disk(folder: Path) -> None:
    # A write that had begun may still add a file, so the folder is first moved out of the way.
    shutil.rmtree(folder.rename(f"{folder}-lost-{os.getpid()}"), ignore_errors=True)


def pause(pids: list[int], seconds: float) -> None:
    send(pids, signal.SIGSTOP)
    try:
        time.sleep(seconds)
    finally:
        send(pids, signal.SIGCONT)


@contextmanager
def slowed(pids: list[int], factor: float = SLOW_FACTOR) -> Iterator[None]:
    """Leaves these processes one part in `factor` of their time."""
    over = threading.Event()

    def throttle() -> None:
        while not over.wait(TURN_SECONDS):
            pause(pids, TURN_SECONDS * (factor - 1))

    thread = threading.Thread(target=throttle)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def firewall(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


@contextmanager
def cut_off() -> Iterator[None]:
    """Drops every packet to and from the processes of CUT_OFF_GROUP. It needs root and `nft`."""
    table = f"inet cut_off_{os.getpid()}"
    firewall(f"""table {table} {{
        chain output {{
            type filter hook output priority 0; meta skgid {CUT_OFF_GROUP} ct mark set 1 drop;
        }}
        chain input {{ type filter hook input priority 0; ct mark 1 drop; }}
    }}""")
    try:
        yield
    finally:
        firewall(f"delete table {table}")
