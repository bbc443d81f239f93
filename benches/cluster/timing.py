"""Times a job on a cluster, and makes the record of that run which report.py reads."""

import statistics
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from program import Rotamax, Watch, nodes_up

POLL_SECONDS = 2

# Injects faults while a job runs. It may return a remark for the record.
Trouble = Callable[[Watch], str | None]


def time_job(
    cluster: Rotamax,
    arguments: list[object],
    trouble: Trouble = lambda _: None,
    copies: int = 1,
    timeout: float | None = None,
    prints_progress: bool = False,
) -> dict:
    """Times `submit --wait` with these arguments, for so many copies of the job at once."""

    def submit(_: int) -> dict:
        try:
            return cluster.call("submit", *arguments, "--wait", timeout=timeout)
        except subprocess.TimeoutExpired:
            sys.exit(f"the job has not ended after {timeout:.0f} s, and is left running")

    before, watch = cluster.ask("cluster", "status"), Watch(cluster)
    progress = Progress(watch, prints_progress)
    with ThreadPoolExecutor(copies + 1) as pool:
        submitted_at, began, remark = time.time(), time.monotonic(), pool.submit(trouble, watch)
        progress.start()
        try:
            jobs = list(pool.map(submit, range(copies)))
            seconds = time.monotonic() - began
        finally:
            watch.stop()
    if len({job["fingerprint"] for job in jobs}) > 1:
        sys.exit("FAILED: the copies of the job have different fingerprints")
    record = {"seconds": seconds, "job": jobs[0], "remark": remark.result(), **progress.result()}
    record["submitted_at"] = submitted_at
    return record | {"cluster": summarise(before, cluster.ask("cluster", "status"))}


class Progress(threading.Thread):
    """Polls a job's status, and keeps what the status of a finished job no longer shows."""

    def __init__(self, watch: Watch, prints: bool):
        super().__init__(daemon=True)
        self._watch, self._prints = watch, prints
        self._timeline, self._slices, self._epochs = [], [], []

    def run(self) -> None:
        began = time.monotonic()
        while self._watch.sleep(POLL_SECONDS):
            if "job" not in (job := self._watch.status()):
                continue
            self._slices = job["slices"] or self._slices
            self._epochs.append(job["committed_epoch"])
            stage = f"at epoch {job['committed_epoch']}"
            if job["state"] == "loading" and job.get("ingest_steps"):
                stage = f"after {max(job['ingest_steps'], key=lambda step: step[1])[0]}"
            news = [job["state"], stage, job["waiting_for"] or ""]
            if not self._timeline or self._timeline[-1][1:] != news:
                self._timeline.append([round(time.monotonic() - began, 1), *news])
                if self._prints:
                    print("{:7.1f} s: {}, {}  {}".format(*self._timeline[-1]), flush=True)

    def result(self) -> dict:
        """This part of the run's record. Stop the watch first."""
        self.join()
        if self._epochs != sorted(self._epochs):
            sys.exit(f"FAILED: the counter of epochs went back: {self._timeline}")
        nodes = {node for each in self._slices for node in each["replicas"]}
        return {"timeline": self._timeline, "slices": len(self._slices), "nodes_used": len(nodes)}


def summarise(before: dict, after: dict) -> dict:
    """What the nodes and the leader did between two answers of `cluster status`."""
    if not (before and (nodes := nodes_up(after))):
        return {}
    summary = {"nodes_up": len(nodes), "leader": after["leader"]}
    for key in ("memory_budget_bytes", "peak_memory_bytes", "stored_bytes", "sent_bytes"):
        sizes = [node[key] or 0 for node in nodes]
        summary[key] = {"median": statistics.median(sizes), "most": max(sizes)}
    if after["term"] == before["term"]:
        return summary | {key: after[key] - before[key] for key in ("transactions", "reports")}
    return summary | {"earlier_leader": before["leader"]}
