"""An ordinary bad day on one machine: slow nodes, a slow link, a lost node, an outage and a partition.

The partition needs a firewall, so the benchmark must be root and in a network namespace of its own:

    unshare --net python3 benches/retrain calm bad-day --job "--epochs 40"

The job must be long enough for all of it to happen, which takes about 20 seconds.
"""

import os
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from cluster import Cluster
from scenarios import Run, Watch, timed

SLOW_NODES, SLOW_FACTOR = 2, 3
PAUSED_NODES, OUTAGE_SECONDS = 3, 5
CUT_OFF_NODES, PARTITION_SECONDS = 3, 8
# The nodes that will be cut off run in this group, by which the firewall knows their connections.
CUT_OFF_GROUP = 47_470


def is_in_private_network() -> bool:
    """A new network namespace has no interface but the loopback."""
    return [name for _, name in socket.if_nameindex()] == ["lo"] and os.geteuid() == 0


def enter_private_network() -> None:
    """Starts the loopback interface if this is a new network namespace."""
    if is_in_private_network():
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def firewall(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def start_nodes(cluster: Cluster) -> tuple[list[dict], list[dict]]:
    """Returns the nodes that can be cut off, and the others that do not lead."""
    if not is_in_private_network():
        sys.exit("bad-day changes the firewall, so run the benchmark as root under `unshare --net`")
    firewall(f"""table ip bad_day
        delete table ip bad_day
        table ip bad_day {{
            chain marking {{ type filter hook output priority 0; meta skgid {CUT_OFF_GROUP} ct mark set 1; }}
            chain partition {{ type filter hook input priority 0; }}
        }}""")
    nodes = cluster.options[1]
    cluster.options[1] = nodes - CUT_OFF_NODES
    cluster.up("--set", "node-3:link-rate=208Mbit")
    first = {node["name"] for node in cluster.status()["nodes"]}
    command = [cluster.workload.binary, "cluster", "up", "--dir", cluster.folder, "--nodes", str(nodes)]
    subprocess.run(command, group=CUT_OFF_GROUP, check=True, capture_output=True)
    status = cluster.status()
    spared = {status["leader"], "node-3"}
    cut_off = [node for node in status["nodes"] if node["name"] not in first]
    return cut_off, [node for node in status["nodes"] if node["name"] in first - spared]


def send(nodes: list[dict], number: signal.Signals) -> None:
    for node in nodes:
        with suppress(ProcessLookupError):
            os.kill(node["pid"], number)


@contextmanager
def slowed(nodes: list[dict]) -> Iterator[None]:
    """Lets these nodes run for 10 ms in every 30."""
    over = threading.Event()

    def throttle() -> None:
        while not over.wait(0.01):
            send(nodes, signal.SIGSTOP)
            time.sleep(0.01 * (SLOW_FACTOR - 1))
            send(nodes, signal.SIGCONT)

    thread = threading.Thread(target=throttle)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def holds_a_whole_slice(watch: Watch, nodes: list[dict]) -> bool:
    """Whether some slice is in the memory of these nodes alone."""
    names = {node["name"] for node in nodes}
    slices = watch.cluster.call("status", watch.job).get("slices", [])
    return any(names >= set(each["holders"]) for each in slices)


def bad_day(cluster: Cluster) -> Run:
    cut_off, others = start_nodes(cluster)
    # Nodes are taken from all over the list, so that they are not the holders of one slice by design.
    spread = others[::3] + others[1::3] + others[2::3]
    slow, lost, paused = spread[:SLOW_NODES], spread[SLOW_NODES:][:1], spread[SLOW_NODES + 1 :][:PAUSED_NODES]

    def trouble(watch: Watch) -> str:
        epochs, remarks = cluster.call("status", watch.job)["planned_epochs"], ""
        assert watch.until(0.15 * epochs), "the job ended before a node was lost"
        send(lost, signal.SIGKILL)

        assert watch.until(0.3 * epochs), "the job ended before the outage"
        remarks += "; the outage took every holder of a slice" * holds_a_whole_slice(watch, paused)
        send(paused, signal.SIGSTOP)
        time.sleep(OUTAGE_SECONDS)
        send(paused, signal.SIGCONT)

        assert watch.until(0.6 * epochs), "the job ended before the partition"
        remarks += "; the partition took every holder of a slice" * holds_a_whole_slice(watch, cut_off)
        firewall("add rule ip bad_day partition ct mark 1 counter drop")
        time.sleep(PARTITION_SECONDS)
        states = {node["state"] for node in cluster.status()["nodes"] if node["name"] in {each["name"] for each in cut_off}}
        firewall("flush chain ip bad_day partition")
        assert states == {"unreachable"}, f"the partition did not cut the nodes off: {states}"
        return remarks

    with slowed(slow):
        return timed(cluster, trouble)
