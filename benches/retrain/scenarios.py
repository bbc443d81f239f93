"""What goes wrong during a timed retrain."""

import contextlib
import itertools
import math
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from cluster import CORES, Cluster

ROAMING_SECONDS = 3
# Long enough for a failure to be noticed, and a leader replaced.
FAULT_SECONDS = 6


@dataclass
class Run:
    seconds: float
    jobs: list[dict]
    peak_bytes: int
    remark: str = ""


class Watch:
    """A running job, as a troublemaker sees it."""

    def __init__(self, cluster: Cluster, job: int):
        self.cluster, self.job, self.over = cluster, job, threading.Event()

    def until(self, epochs: float) -> bool:
        """Waits until that many epochs' laps are done. False if the job ends first."""
        while not self.over.wait(0.1):
            status = self.cluster.call("status", self.job)
            if status["committed_epoch"] + status["laps_done"] / max(status["class_blocks"], 1) >= epochs:
                return status["state"] != "done"
        return False


def timed(cluster: Cluster, trouble: Callable[[Watch], str | None] = lambda _: None) -> Run:
    began = time.monotonic()
    watch = Watch(cluster, cluster.submit())
    with ThreadPoolExecutor() as pool:
        remark = pool.submit(trouble, watch)
        try:
            job = cluster.call("wait", watch.job)
            seconds = time.monotonic() - began
        finally:
            watch.over.set()
    return Run(seconds, [job], peak_bytes(cluster), remark.result() or "")


def peak_bytes(cluster: Cluster) -> int:
    return max(node["peak_memory_bytes"] or 0 for node in cluster.status()["nodes"])


def pin(pid: int, cores: list[int]) -> None:
    for thread in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), cores)


@contextlib.contextmanager
def crowded_core(cluster: Cluster) -> Iterator[list[int]]:
    """A core that no node runs on, but two busy loops do: a node moved there gets a third of it."""
    for node in cluster.status()["nodes"]:
        pin(node["pid"], CORES[:-1])
    # Sessions of their own, as the nodes have, or the kernel may give the two one share between them.
    loops = [subprocess.Popen([sys.executable, "-c", "while True: pass"], start_new_session=True) for _ in range(2)]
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
    ran, waited = max([int(field) for field in thread.read_text().split()[:2]] for thread in threads)
    return ran / (ran + waited)


def calm(cluster: Cluster) -> Run:
    cluster.up()
    return timed(cluster)


def slow_cpu(cluster: Cluster) -> Run:
    cluster.up()
    pid = cluster.pid(cluster.workers()[0])

    def measure(watch: Watch) -> str | None:
        if watch.until(0.9):
            return f"; the slow node got {share_of_core(pid):.2f} of a core"

    with crowded_core(cluster) as core:
        pin(pid, core)
        return timed(cluster, measure)


def slow_link(cluster: Cluster) -> Run:
    cluster.up("--set", "node-3:link-rate=208Mbit")
    return timed(cluster)


def roaming(cluster: Cluster) -> Run:
    cluster.up()
    pids = [node["pid"] for node in cluster.status()["nodes"]]
    random.shuffle(pids)

    def roam(watch: Watch) -> None:
        for pid in itertools.cycle(pids):
            pin(pid, core)
            if watch.over.wait(ROAMING_SECONDS):
                return
            pin(pid, CORES[:-1])

    with crowded_core(cluster) as core:
        return timed(cluster, roam)


def killing(victim: Callable[[Cluster], str], restart: bool) -> Callable[[Cluster], Run]:
    """Kills one node in the middle of the third epoch."""

    def kill(watch: Watch) -> None:
        pid = watch.cluster.pid(victim(watch.cluster))
        assert watch.until(2.5), "the job ended before its node was killed"
        os.kill(pid, signal.SIGKILL)
        if restart:
            time.sleep(1)
            watch.cluster.up()

    def scenario(cluster: Cluster) -> Run:
        cluster.up()
        return timed(cluster, kill)

    return scenario


def churn(cluster: Cluster) -> Run:
    """Twice in every epoch, any node is killed and restarted."""

    def kill_and_restart(watch: Watch) -> str:
        for kills in itertools.count():
            if not watch.until(0.25 + kills / 2):
                break
            os.kill(random.choice(cluster.status()["nodes"])["pid"], signal.SIGKILL)
            cluster.up()
        return f"; {kills} kills"

    cluster.up()
    return timed(cluster, kill_and_restart)


def together(count: int) -> Callable[[Cluster], Run]:
    """The same job is submitted several times at once."""

    def scenario(cluster: Cluster) -> Run:
        cluster.up()
        began = time.monotonic()
        with ThreadPoolExecutor(count) as pool:
            jobs = list(pool.map(lambda _: cluster.call("wait", cluster.submit()), range(count)))
        return Run(time.monotonic() - began, jobs, peak_bytes(cluster))

    return scenario


def querying(victim: Callable[[Cluster], str], fault: signal.Signals) -> Callable[[Cluster], Run]:
    """Twenty single-row queries a second from the first commit on. A node fails in the fourth epoch."""

    def percentiles(seconds: list[float]) -> str:
        p50, p99, worst = (sorted(seconds)[math.ceil(share * len(seconds)) - 1] * 1e3 for share in (0.5, 0.99, 1))
        return f"p50 {p50:.1f} p99 {p99:.1f} max {worst:.0f} ms of {len(seconds)}"

    def query(watch: Watch) -> str:
        cluster, workload = watch.cluster, watch.cluster.workload
        program = workload.binary.parent / "examples/query_latency"
        pid = cluster.pid(victim(cluster))
        assert watch.until(1.01), "the job ended before it was queried"
        arguments = [program, cluster.folder, str(watch.job), workload.folder / "test.svm"]
        with subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as asker:
            assert watch.until(3.5), "the job ended before its node failed"
            failed_at = time.time()
            os.kill(pid, fault)
            time.sleep(FAULT_SECONDS)
            timings = [tuple(map(float, line.split())) for line in asker.communicate()[0].splitlines()]
        assert asker.returncode == 0, "a query failed, or was answered wrongly"
        training = percentiles([waited for due, waited in timings if due < failed_at])
        failing = percentiles([waited for due, waited in timings if due >= failed_at])
        return f"; queries while training: {training}; as a node fails: {failing}"

    def scenario(cluster: Cluster) -> Run:
        subprocess.run(["cargo", "build", "-q", "--release", "--example", "query_latency"], check=True)
        cluster.up()
        return timed(cluster, query)

    return scenario


def any_worker(cluster: Cluster) -> str:
    return random.choice(cluster.workers())


def leader(cluster: Cluster) -> str:
    return cluster.status()["leader"]


SCENARIOS: dict[str, Callable[[Cluster], Run]] = {
    "calm": calm,
    "slow-cpu": slow_cpu,
    "slow-link": slow_link,
    "roaming": roaming,
    "kill-worker": killing(any_worker, restart=False),
    "kill-leader": killing(leader, restart=False),
    "restart-worker": killing(any_worker, restart=True),
    "restart-leader": killing(leader, restart=True),
    "churn": churn,
    "three-jobs": together(3),
    "six-jobs": together(6),
    "queries-kill": querying(any_worker, signal.SIGKILL),
    "queries-pause": querying(any_worker, signal.SIGSTOP),
    "queries-leader": querying(leader, signal.SIGKILL),
}
