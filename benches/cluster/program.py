"""Runs the `rotamax` program, and follows a job with it."""

import json
import subprocess
import sys
import threading
import time
from pathlib import Path

ENDED_STATES = ("done", "failed", "cancelled", "deleted")


class Rotamax:
    """Runs one build's commands, for one cluster or for none."""

    def __init__(self, cluster: Path | None = None, binary: Path | str = "rotamax"):
        """`cluster` is a connection file, or the folder of `cluster up`."""
        self.binary = binary
        self._options = ["--json", *(["--cluster", cluster] if cluster else [])]

    def command(self, *arguments: object) -> list[str]:
        return list(map(str, [self.binary, *arguments, *self._options]))

    def call(self, *arguments: object, timeout: float | None = None) -> dict:
        """The result of a command that must succeed."""
        command = self.command(*arguments)
        done = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
        if done.returncode:
            sys.exit(f"rotamax {arguments[0]} exited with {done.returncode}: {done.stderr[-2000:]}")
        return json.loads(done.stdout)

    def ask(self, *arguments: object) -> dict:
        """The command's result. It is empty if there is none, as during an election."""
        done = subprocess.run(self.command(*arguments), capture_output=True, text=True)
        if not done.stdout:
            print(done.stderr.strip()[-1000:], flush=True)
        return json.loads(done.stdout or "{}")

    def wait_for_nodes(self, count: int, deadline: float) -> None:
        """Returns once so many nodes have joined. Under faults, some may be down again by then."""
        joined = 0
        while time.monotonic() < deadline:
            before, joined = joined, len(self.ask("cluster", "status").get("nodes", []))
            if joined >= count:
                return
            if joined != before:
                print(f"{joined} of {count} nodes have joined", flush=True)
            time.sleep(1)
        sys.exit(f"only {joined} of {count} nodes have joined in time")


def nodes_up(status: dict) -> list[dict]:
    """The nodes that are up, in an answer of `cluster status`."""
    return [node for node in status.get("nodes", []) if node["state"] == "up"]


class Watch:
    """Follows the first job that it finds running, which need not have been submitted yet."""

    def __init__(self, cluster: Rotamax, poll_seconds: float = 0.1):
        self._cluster, self._poll_seconds = cluster, poll_seconds
        self._stopped = threading.Event()
        self.job: int | None = None

    def stop(self) -> None:
        """Ends every wait, now and later."""
        self._stopped.set()

    def sleep(self, seconds: float) -> bool:
        """False if the watch was stopped first."""
        return not self._stopped.wait(seconds)

    def status(self) -> dict:
        """The job's status. It is empty before there is a job, and during an election."""
        jobs = self._cluster.ask("jobs").get("jobs")
        if self.job is None:
            running = (job["job"] for job in jobs or [] if job["state"] not in ENDED_STATES)
            self.job = next(running, None)
        if self.job is None or jobs is None:
            return {}
        return next((job for job in jobs if job["job"] == self.job), {"state": "deleted"})

    def until(self, epochs: float) -> bool:
        """Waits until the job is training, and that many epochs' laps are done.

        It is false if the job ends first.
        """
        return self._until(lambda _: epochs)

    def until_share(self, share: float | None) -> bool:
        """The same, for a share of all the job's epochs. `None` waits only for the parsing."""
        if share is None:
            return self._until_parsed()
        return self._until(lambda job: share * job["planned_epochs"])

    def until_committed(self, epoch: int) -> bool:
        """Waits until that epoch is committed. It is false if the job ends first."""
        while self.sleep(self._poll_seconds):
            job = self.status()
            if job.get("state") in ENDED_STATES:
                return False
            if job.get("committed_epoch", 0) >= epoch:
                return True
        return False

    def _until_parsed(self) -> bool:
        while self.sleep(self._poll_seconds):
            job = self.status()
            if job.get("state") in ENDED_STATES:
                return False
            if "parse" in dict(job.get("ingest_steps", [])) or job.get("state") == "training":
                return True
        return False

    def _until(self, epochs_of) -> bool:
        while self.sleep(self._poll_seconds):
            if not (job := self.status()):
                continue
            if job["state"] in ENDED_STATES:
                return False
            done = job["committed_epoch"] + job["laps_done"] / max(job["class_blocks"], 1)
            if job["state"] == "training" and done >= epochs_of(job):
                return True
        return False
