"""Records what users find in the cluster's archive."""

import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from ..checks.run import job_key
from ..clients import Client, Job
from ..datasets import summarise_folder
from ..hosts import run
from ..record import STATE


class Archive:
    """A folder that every node can reach. Any thread may use it."""

    def __init__(self, admin: Client, folder: Path) -> None:
        self.is_on = False
        self._admin, self._folder = admin, folder
        self._addresses: dict[int, str] = {}
        self._in_place = threading.Lock()

    def turn_on(self) -> None:
        call = self._admin.attempt("policy", "--archive", self._folder)
        assert call["exit"] == 0, call["error"]
        self.is_on = True

    @contextmanager
    def away(self) -> Iterator[None]:
        """Covers the folder with an empty one, as a shared file system that is not mounted is."""
        with self._in_place:
            run("mount", "-t", "tmpfs", "unmounted", self._folder)
            yield
            run("umount", "--lazy", self._folder)

    def note_address(self, key: str, value: dict | None) -> None:
        """Listens to etcd, because a job may be archived and deleted before any `wait` returns."""
        job, kind, _ = job_key(key.removeprefix(STATE))
        if kind == "progress" and value and value.get("archive_address"):
            self._addresses[job] = value["archive_address"]

    def address(self, job: Job) -> str | None:
        return self._addresses.get(job.number)

    def wait_for(self, user: Client, job: Job) -> None:
        """Runs `wait`, and if that succeeds, reads the model at the address that it gives."""
        if view := user.wait(job)["answer"]:
            self._read(job, view["archive_address"])

    def read_out(self, jobs: list[Job]) -> None:
        """Reads every finished job's model, and again those of the jobs that were deleted."""
        self.turn_on()
        done = [job for job in jobs if job.state == "done" and not job.deleted]
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda job: self.wait_for(self._admin, job), done))
        for job in jobs:
            if job.deleted and job.number in self._addresses:
                self._read(job, self._addresses[job.number])

    def _read(self, job: Job, address: str | None) -> None:
        model = written_at = None
        with self._in_place, suppress(OSError, ValueError):
            if address:
                model = summarise_folder(Path(address))
                written_at = max(path.stat().st_mtime for path in Path(address).rglob("*"))
        about = {"job": job.number, "spec": job.spec.name, "address": address}
        self._admin.recorder.add("archived", model=model, written_at=written_at, **about)
