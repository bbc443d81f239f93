"""What can go wrong on a local cluster. A scenario starts the cluster and times a job on it."""

import contextlib
import itertools
import math
import os
import random
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import faults
from local_cluster import LocalCluster
from program import Watch, nodes_up

CORES = sorted(os.sched_getaffinity(0))
ROAMING_SECONDS = 3
CRAWLING_FACTOR = 10
STALL_SECONDS = 0.2
# Long enough for a failure to be noticed, and a leader replaced.
FAULT_SECONDS = 6
SLOW_LINK_NODE = "node-3"
SLOW_LINK = ("--set", f"{SLOW_LINK_NODE}:link-rate={faults.SLOW_LINK_RATE}")

Scenario = Callable[[LocalCluster], dict]


def pin(pid: int, cores: list[int]) -> None:
    for thread in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), cores)


@contextlib.contextmanager
def crowded_core(cluster: LocalCluster) -> Iterator[list[int]]:
    """A core that no node runs on, but two busy loops do: a node moved there gets a third of it."""
    for node in cluster.status()["nodes"]:
        pin(node["pid"], CORES[:-1])
    # Each has a session of its own, as the nodes do, or the kernel may give the two one share.
    loops = [
        subprocess.Popen([sys.executable, "-c", "while True: pass"], start_new_session=True)
        for _ in range(2)
    ]
    try:
        for loop in loops:
            pin(loop.pid, CORES[-1:])
        yield CORES[-1:]
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()


def share_of_core(pid: int) -> float:
    """Of the time that its busiest thread has wanted to run, the part in which it did."""
    threads = Path(f"/proc/{pid}/task").glob("*/schedstat")
    ran, waited = max(
        [int(field) for field in thread.read_text().split()[:2]] for thread in threads
    )
    return ran / (ran + waited)


def calm(cluster: LocalCluster) -> dict:
    cluster.up()
    return cluster.time_job()


def slow_cpu(cluster: LocalCluster) -> dict:
    cluster.up()
    pid = cluster.pid(cluster.workers()[0])

    def measure(watch: Watch) -> str | None:
        if watch.until(0.9):
            return f"the slow node got {share_of_core(pid):.2f} of a core"

    with crowded_core(cluster) as core:
        pin(pid, core)
        return cluster.time_job(measure)


def crawling(from_epoch: float | None) -> Scenario:
    """A worker runs for a tenth of the time, from the start or once so many epochs are done."""

    def throttle(cluster: LocalCluster, watch: Watch) -> None:
        victim = cluster.workers()[0]
        if from_epoch is not None:
            assert watch.until(from_epoch), "the job ended before its node was slowed"
            victim = min(replicas(watch) & set(cluster.workers()))
        with faults.slowed([cluster.pid(victim)], CRAWLING_FACTOR):
            watch.sleep(threading.TIMEOUT_MAX)

    def scenario(cluster: LocalCluster) -> dict:
        cluster.up()
        return cluster.time_job(partial(throttle, cluster))

    return scenario


def replicas(watch: Watch) -> set[str]:
    return {node for each in watch.status()["slices"] for node in each["replicas"]}


def growing(cluster: LocalCluster) -> dict:
    """Half of the nodes join in the second epoch."""

    def grow(watch: Watch) -> None:
        assert watch.until(1.1), "the job ended before the nodes joined"
        cluster.up()

    cluster.up(but_for=cluster.nodes // 2)
    return cluster.time_job(grow)


def slow_link(cluster: LocalCluster) -> dict:
    cluster.up(*SLOW_LINK)
    return cluster.time_job()


def roaming(cluster: LocalCluster) -> dict:
    cluster.up()
    pids = [node["pid"] for node in cluster.status()["nodes"]]
    random.shuffle(pids)

    def roam(watch: Watch) -> None:
        for pid in itertools.cycle(pids):
            pin(pid, core)
            if not watch.sleep(ROAMING_SECONDS):
                return
            pin(pid, CORES[:-1])

    with crowded_core(cluster) as core:
        return cluster.time_job(roam)


def stalls(cluster: LocalCluster) -> dict:
    """A quarter of the workers stop for a moment as each epoch begins."""

    def stall(watch: Watch) -> None:
        pids = [cluster.pid(name) for name in cluster.workers()]
        for epoch in itertools.count():
            if not watch.until(epoch):
                return
            faults.pause(random.sample(pids, len(pids) // 4), STALL_SECONDS)

    cluster.up()
    return cluster.time_job(stall)


def killing(victim: Callable[[LocalCluster], str], restart: bool) -> Scenario:
    """Kills one node in the middle of the third epoch."""

    def kill(cluster: LocalCluster, watch: Watch) -> None:
        pid = cluster.pid(victim(cluster))
        assert watch.until(2.5), "the job ended before its node was killed"
        os.kill(pid, signal.SIGKILL)
        if restart:
            time.sleep(1)
            cluster.up()

    def scenario(cluster: LocalCluster) -> dict:
        cluster.up()
        return cluster.time_job(partial(kill, cluster))

    return scenario


def losing_a_third(cluster: LocalCluster) -> dict:
    """One zone of three is killed for good in the second epoch."""

    def kill(watch: Watch) -> None:
        nodes = cluster.status()["nodes"]
        zone = next(it["zone"] for it in nodes if it["name"] == leader(cluster))
        zone = next(it["zone"] for it in nodes if it["zone"] != zone)
        assert watch.until(1.1), "the job ended before its nodes were killed"
        faults.send([it["pid"] for it in nodes if it["zone"] == zone], signal.SIGKILL)

    zones = (("--set", f"node-{it}:zone=zone-{it % 3}") for it in range(cluster.nodes))
    cluster.up(*itertools.chain.from_iterable(zones))
    return cluster.time_job(kill)


def churn(cluster: LocalCluster) -> dict:
    """Twice in every epoch, any node is killed and restarted."""

    def kill_and_restart(watch: Watch) -> str:
        for kills in itertools.count():
            if not watch.until(0.25 + kills / 2):
                break
            os.kill(random.choice(cluster.status()["nodes"])["pid"], signal.SIGKILL)
            cluster.up()
        return f"{kills} kills"

    cluster.up()
    return cluster.time_job(kill_and_restart)


def reclaiming(notice_seconds: float) -> Scenario:
    """Three times, a random eighth of the nodes go with their disks. Empty ones then join."""

    def reclaim(cluster: LocalCluster, frozen: list[int], watch: Watch) -> str:
        remarks, gone = [], set()
        count = math.ceil(len(cluster.status()["nodes"]) / faults.RECLAIMED_ONE_IN)
        for share in faults.RECLAIM_WAVES:
            assert watch.until_share(share), "the job ended before its nodes were reclaimed"
            status = cluster.status()
            pids = {n["name"]: n["pid"] for n in nodes_up(status) if n["name"] not in gone}
            victims = {name: pids.pop(name) for name in random.sample(sorted(pids), count)}
            gone |= set(victims)
            seconds = faults.reclaim(list(victims.values()), notice_seconds)
            frozen += filter(faults.is_running, victims.values())
            for name in victims:
                faults.delete_disk(cluster.folder / "nodes" / name)
                cluster.add_node_like(min(pids.values()))
            with_leader = " with the leader" * (status["leader"] in victims)
            remarks.append(f"{count} nodes{with_leader} went in {seconds:.1f} s")
        return "; ".join(remarks)

    def scenario(cluster: LocalCluster) -> dict:
        frozen: list[int] = []
        cluster.up()
        try:
            return cluster.time_job(partial(reclaim, cluster, frozen))
        finally:
            faults.send(frozen, signal.SIGKILL)

    return scenario


def processor_seconds(pids: list[int]) -> float:
    """The time for which these processes have run, in user mode and in the kernel."""
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")


def together(count: int) -> Scenario:
    """The same job is submitted several times at once."""

    def scenario(cluster: LocalCluster) -> dict:
        cluster.up()
        pids = [node["pid"] for node in cluster.status()["nodes"]]
        before = processor_seconds(pids)
        record = cluster.time_job(copies=count)
        used = processor_seconds(pids) - before
        return record | {"remark": f"the nodes used {used:.1f} s of {len(CORES)} cores"}

    return scenario


def querying(victim: Callable[[LocalCluster], str], fault: signal.Signals) -> Scenario:
    """Sends 20 queries a second from the first commit on. A node fails in the fourth epoch."""

    def percentiles(seconds: list[float]) -> str:
        p50, p99, worst = (
            sorted(seconds)[math.ceil(share * len(seconds)) - 1] * 1e3 for share in (0.5, 0.99, 1)
        )
        return f"p50 {p50:.1f} p99 {p99:.1f} max {worst:.0f} ms of {len(seconds)}"

    def query(cluster: LocalCluster, watch: Watch) -> str:
        program = cluster.program.binary.parent / "examples/query_latency"
        pid = cluster.pid(victim(cluster))
        assert watch.until(1.01), "the job ended before it was queried"
        arguments = [program, cluster.folder, str(watch.job), cluster.data / "test.svm"]
        with subprocess.Popen(
            arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        ) as asker:
            assert watch.until(3.5), "the job ended before its node failed"
            failed_at = time.time()
            os.kill(pid, fault)
            time.sleep(FAULT_SECONDS)
            timings = [
                tuple(map(float, line.split())) for line in asker.communicate()[0].splitlines()
            ]
        assert asker.returncode == 0, "a query failed, or was answered wrongly"
        training = percentiles([waited for due, waited in timings if due < failed_at])
        failing = percentiles([waited for due, waited in timings if due >= failed_at])
        return f"queries while training: {training}; as a node fails: {failing}"

    def scenario(cluster: LocalCluster) -> dict:
        subprocess.run(
            ["cargo", "build", "-q", "--release", "--example", "query_latency"], check=True
        )
        cluster.up()
        return cluster.time_job(partial(query, cluster))

    return scenario


def is_in_private_network() -> bool:
    """Whether this is root in a new network namespace, which has no interface but the loopback."""
    return [name for _, name in socket.if_nameindex()] == ["lo"] and os.geteuid() == 0


def bad_day(cluster: LocalCluster) -> dict:
    """Slow nodes, a slow link, a lost node, a pause and a partition. The job must last 20 s."""
    cluster.up(*SLOW_LINK, but_for=faults.PARTITION.nodes)
    first = {node["name"] for node in cluster.status()["nodes"]}
    cluster.up(group=faults.CUT_OFF_GROUP)
    cut_off = [node["name"] for node in cluster.status()["nodes"] if node["name"] not in first]
    others = [name for name in cluster.workers() if name in first - {SLOW_LINK_NODE}]
    # Nodes are taken from all over the list, so that they are not one slice's replicas by design.
    victims = iter(others[::3] + others[1::3] + others[2::3])
    counts = (faults.SLOW_NODES, faults.LOSS.nodes, faults.PAUSE.nodes)
    slow, lost, paused = (list(itertools.islice(victims, count)) for count in counts)
    pids = {node["name"]: node["pid"] for node in cluster.status()["nodes"]}

    def trouble(watch: Watch) -> str:
        remarks = []

        def wait_for(outage: faults.Outage, what: str, nodes: list[str]) -> None:
            assert watch.until_share(outage.share), f"the job ended before the {what}"
            if any(
                set(nodes) >= set(each["replicas"]) for each in watch.status().get("slices", [])
            ):
                remarks.append(f"the {what} took every replica of a slice")

        wait_for(faults.LOSS, "loss", lost)
        faults.send([pids[name] for name in lost], signal.SIGKILL)
        wait_for(faults.PAUSE, "pause", paused)
        faults.pause([pids[name] for name in paused], faults.PAUSE.seconds)
        wait_for(faults.PARTITION, "partition", cut_off)
        with faults.cut_off():
            time.sleep(faults.PARTITION.seconds)
            states = {
                node["state"] for node in cluster.status()["nodes"] if node["name"] in cut_off
            }
        assert states == {"unreachable"}, f"the partition did not cut the nodes off: {states}"
        return "; ".join(remarks)

    with faults.slowed([pids[name] for name in slow]):
        return cluster.time_job(trouble)


def any_worker(cluster: LocalCluster) -> str:
    return random.choice(cluster.workers())


def leader(cluster: LocalCluster) -> str:
    return cluster.status()["leader"]


SCENARIOS: dict[str, Scenario] = {
    "calm": calm,
    "slow-cpu": slow_cpu,
    "crawling": crawling(None),
    "crawling-later": crawling(1.1),
    "growing": growing,
    "slow-link": slow_link,
    "roaming": roaming,
    "stalls": stalls,
    "kill-worker": killing(any_worker, restart=False),
    "kill-leader": killing(leader, restart=False),
    "restart-worker": killing(any_worker, restart=True),
    "restart-leader": killing(leader, restart=True),
    "lose-a-zone": losing_a_third,
    "churn": churn,
    "reclaim": reclaiming(faults.NOTICE_SECONDS),
    "reclaim-without-notice": reclaiming(0),
    "one-job": together(1),
    "three-jobs": together(3),
    "six-jobs": together(6),
    "queries-kill": querying(any_worker, signal.SIGKILL),
    "queries-pause": querying(any_worker, signal.SIGSTOP),
    "queries-leader": querying(leader, signal.SIGKILL),
    "bad-day": bad_day,
}
