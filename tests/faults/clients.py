"""The cluster's users. Every call runs a real command, and is recorded."""

import json
import os
import random
import re
import shutil
import subprocess
import tempfile
import threading
import time
import uuid
from dataclasses import dataclass, replace
from pathlib import Path

from .datasets import (
    ALL_ROWS,
    FORMS,
    QUERY_ROWS,
    DataSets,
    Spec,
    summarise,
    summarise_compact,
    summarise_folder,
    summarise_table,
)
from .record import Recorder, spawn, wait_for

# Commands promise to give up after 20 s without an answer. One that takes this long has hung.
CALL_LIMIT_SECONDS = 180
# Once everything is healed, every job must end within this time.
FINISH_LIMIT_SECONDS = 180
ENDED = ("done", "failed", "cancelled")
# Each node runs in a folder of its own, so this one path shows each of them different files.
LOCAL_PARTS = "/proc/self/cwd/parts"


@dataclass
class Job:
    """A job as its users last saw it."""

    number: int
    spec: Spec
    epoch: int = 0
    state: str = "queued"
    deleted: bool = False


def _view(job: dict) -> dict:
    view = {key: value for key, value in job.items() if key not in ("epochs", "slices", "shape")}
    return view | {"losses": [epoch["loss"] for epoch in job.get("epochs", [])]}


class Client:
    """Runs commands as one user, and records each one. Most methods return the recorded call."""

    def __init__(self, binary: Path, connection: Path, datasets: DataSets, recorder: Recorder):
        self.binary, self.connection = binary, connection
        self.datasets, self.recorder = datasets, recorder

    def through(self, address: str, folder: Path) -> "Client":
        """Returns a client that knows only one node, and so may hear from a deposed leader."""
        path = folder / f"{self.connection.stem}-{address}.toml"
        text = self.connection.read_text()
        # Another thread's command may be reading the file at this moment.
        draft = path.with_suffix(f".{uuid.uuid4().hex}")
        draft.write_text(re.sub(r"nodes = \[[^\]]*\]", f'nodes = ["{address}"]', text))
        draft.replace(path)
        return Client(self.binary, path, self.datasets, self.recorder)

    def add_user(self, name: str) -> "Client":
        """Registers a user who is no admin. This client must be the first admin's."""
        path = self.connection.with_name(f"{name}.toml")
        call = self.attempt("user add", name, "--credentials", path.parent, "--out", path)
        assert call["exit"] == 0, call["error"]
        return Client(self.binary, path, self.datasets, self.recorder)

    def attempt(self, op: str, *args) -> dict:
        """Runs a command whose answer the scenario judges. The checker asks only that it ends."""
        return self._call(op, list(args), lambda answer: answer, is_attempt=True)

    def _call(
        self, op: str, args: list, digest=_view, out=None, is_attempt=False, **context
    ) -> dict:
        command = [*map(str, [self.binary, *op.split(), *args]), "--json"]
        environment = os.environ | {"ROTAMAX_CLUSTER": str(self.connection)}
        start = time.time()
        try:
            done = subprocess.run(
                command, env=environment, capture_output=True, text=True, timeout=CALL_LIMIT_SECONDS
            )
            status, output, error = done.returncode, done.stdout, done.stderr
        except subprocess.TimeoutExpired:
            status, output, error = None, "", "hung"
        end = time.time()
        answer = digest(json.loads(output)) if status == 0 else None
        outcome = {"end": end, "exit": status, "answer": answer, "error": error if status else ""}
        if out:
            outcome["left"] = os.listdir(out)
        op = f"attempt to {op}" if is_attempt else op
        return self.recorder.add("call", t=start, op=op, args=command[1:], **outcome, **context)

    def submit(self, spec: Spec, key: str, *options, too_large=False) -> dict:
        data = [LOCAL_PARTS if "--local-parts" in options else self.datasets.data(spec) / "train"]
        data = [] if "--data-of" in options else data + spec.reading_options()
        user = key.split("/")[0]
        args = [*data, *spec.options(), "--user", user, "--key", key, "--name", key, *options]
        return self._call("submit", args, spec=spec.name, key=key, too_large=too_large)

    def status(self, job: Job) -> dict:
        call = self._call("status", [job.number], job=job.number)
        if view := call["answer"]:
            job.epoch, job.state = view["committed_epoch"], view["state"]
            if job.state == "done" and view.get("validation") == "pending":
                job.state = "validating"
        return call

    def wait(self, job: Job) -> dict:
        return self._call("wait", [job.number], job=job.number)

    def jobs(self) -> dict:
        return self._call("jobs", [], lambda answer: {"jobs": list(map(_view, answer["jobs"]))})

    def cluster_status(self) -> dict | None:
        return self._call("cluster status", [], lambda answer: answer)["answer"]

    def recover(self) -> dict:
        args = ["--credentials", self.connection.parent]
        return self._call("cluster recover", args, lambda answer: answer)

    def ask(self, op: str, job: Job, query: int, epoch: int | None = None) -> dict:
        model = job.number if epoch is None else f"{job.number}@{epoch}"
        rows = self.datasets.query(job.spec, query)
        about = {"job": job.number, "spec": job.spec.name, "query": query, "asked_epoch": epoch}
        options = self.datasets.scoring_options(job.spec, op, query)
        return self._call(op, [model, rows, *options], summarise, **about)

    def score_on_nodes(self, op: str, job: Job, out: Path) -> dict:
        """Runs `predict` or `evaluate` as a job. `predict` writes to the new folder `out`."""
        args = [job.number, self.datasets.query(job.spec, ALL_ROWS), "--shared"]
        args += self.datasets.scoring_options(job.spec, op, ALL_ROWS)
        about = {"job": job.number, "spec": job.spec.name, "query": ALL_ROWS, "asked_epoch": None}
        if op == "evaluate":
            return self._call(op, args, summarise, **about)

        def digest(printed: dict) -> dict:
            parts = sorted(out.glob("part-*.parquet"))
            others = sorted(path.name for path in out.iterdir() if path not in parts)
            self.recorder.add("answers", folder=out.name, besides_parts=others)
            return summarise_table(printed, parts)

        return self._call(op, [*args, "--out", out], digest, **about)

    def export(self, job: Job) -> dict:
        folder = Path(tempfile.mkdtemp())
        about = {"job": job.number, "spec": job.spec.name, "asked_epoch": None}
        args = [job.number, "--out", model := folder / "model"]
        call = self._call("export", args, lambda _: summarise_folder(model), folder, **about)
        shutil.rmtree(folder)
        return call

    def compact(self, job: Job, file: Path) -> dict:
        about = {"job": job.number, "spec": job.spec.name, "asked_epoch": None}
        return self._call("compact", [job.number, "--out", file], summarise_compact, **about)

    def cancel(self, job: Job) -> dict:
        return self._call("cancel", [job.number], job=job.number)

    def delete(self, job: Job) -> dict:
        job.deleted = True
        return self._call("delete", [job.number], job=job.number)


def _zipf(rng: random.Random, items):
    return rng.choices(items, [1 / rank**1.2 for rank in range(1, len(items) + 1)])[0]


class Traffic:
    """Users who submit one job after another, and observers who watch and query them all."""

    def __init__(self, client: Client, seed: int):
        self.client, self._seed = client, seed
        self.adjust = lambda spec: spec  # `JobOverrides.adjust` may replace this.
        self.jobs: list[Job] = []
        self._users, self._observers = [], []
        self._no_more_jobs, self._stop = threading.Event(), threading.Event()

    def start(
        self, specs: list[Spec], users: int, observers: list[Client], sets_replica_count=True
    ):
        specs = self._prepared(specs)
        self._users = [
            spawn(self._use, f"user-{user}", specs, sets_replica_count) for user in range(users)
        ]
        self._observers = [spawn(self._observe, *each) for each in enumerate(observers)]

    def add_user(self, name: str, specs: list[Spec]):
        """Adds a user who leaves the number of each slice's replicas to the leader."""
        specs = self._prepared(specs)
        self._users.append(spawn(self._use, name, specs, False))

    def add_user_of_derived_jobs(self, spec: Spec, shared_files: bool):
        """Adds a user whose jobs take the data or the weights of a job that is then deleted.

        Some of the warm starts begin from a folder instead, and half of the jobs are validated.
        """
        specs = [replace(spec, form=form) for form in FORMS]
        specs += [replace(spec, exact=1), replace(spec, part_rows=40)]
        specs = self._prepared(specs, with_parents=True)
        self._users.append(spawn(self._derive_jobs, specs, shared_files))

    def add_retrainer(self, name: str, specs: list[Spec]):
        """Adds a user who alternates between training a new model and warm-starting from it."""
        specs = self._prepared(specs, with_parents=True)
        self._users.append(spawn(self._retrain, name, specs))

    def _prepared(self, specs: list[Spec], with_parents=False) -> list[Spec]:
        """Adjusts the specs, and makes their data before any thread needs it."""
        specs = list(map(self.adjust, specs))
        for spec in specs + [spec.parent for spec in specs if with_parents]:
            self.client.datasets.data(spec)
        return specs

    def submit(self, spec: Spec, key: str, *options, client: Client | None = None) -> Job | None:
        """Submits a job, and retries under one key as a script would. Returns None if it is
        refused.
        """
        while not self._stop.is_set():
            call = (client or self.client).submit(spec, key, *options)
            if call["exit"] == 0:
                self.jobs.append(job := Job(call["answer"]["job"], spec))
                return job
            if call["exit"] == 3:
                return None
            time.sleep(0.5)

    def follow(self, job: Job):
        """Asks for the job's status until it has ended."""
        while job.state not in ENDED and not job.deleted and not self._stop.wait(0.3):
            self.client.status(job)

    def _use(self, user: str, specs: list[Spec], sets_replica_count: bool):
        rng = random.Random(f"{self._seed} {user}")
        finished = []
        for serial in range(100_000):
            # There are few specs, so one job stores the same hashes that another is deleting.
            spec, key = _zipf(rng, specs), f"{user}/{serial}"
            options = (
                ["--replicas-per-slice", rng.choice([1, 1, 2])]
                if rng.random() < 0.8 * sets_replica_count
                else []
            )
            options += ["--keep-epochs"] if rng.random() < 0.3 else []
            if job := self.submit(spec, key, *options):
                if rng.random() < 0.2:
                    self.client.submit(spec, key, *options)
                if len(finished) > 1:
                    self._delete(finished.pop(0))
                if rng.random() < 0.1 and not self._no_more_jobs.wait(rng.uniform(0, 4)):
                    self.client.cancel(job)
                self.follow(job)
                finished.append(job)
            if self._no_more_jobs.wait(0 if job else 1):
                return

    def _derive_jobs(self, specs: list[Spec], shared_files: bool):
        rng = random.Random(f"{self._seed} child")
        for serial in range(100_000):
            spec = rng.choice(specs)
            shared = ["--shared"] if shared_files and rng.random() < 0.5 else []
            if not (parent := self.submit(spec.parent, f"child/{serial}-parent", *shared)):
                return
            self.follow(parent)
            if rng.random() < 0.5:
                spec, options = replace(spec, warm=1), ["--warm-start", parent.number, *shared]
            else:
                spec, options = replace(spec.parent, epochs=4), ["--data-of", parent.number]
            if spec.warm and rng.random() < 0.4:
                options[1] = self.client.datasets.parent_model(spec)
            if rng.random() < 0.5:
                options += ["--validation", self.client.datasets.validation_rows(spec)]
            if not (job := self.submit(spec, f"child/{serial}", *options)):
                return
            self._delete(parent)
            self.follow(job)
            if self._no_more_jobs.is_set():
                return
            self._delete(job)

    def _retrain(self, user: str, specs: list[Spec]):
        rng, finished = random.Random(f"{self._seed} {user}"), []
        for serial in range(100_000):
            spec, warm_start = rng.choice(specs), []
            for each in (spec.parent, replace(spec, warm=1)):
                options = warm_start + ["--shared"] * (rng.random() < 0.5)
                job = self.submit(each, f"{user}/{serial}-{each.warm}", *options)
                if not job:
                    return
                while len(finished) > 1:
                    self._delete(finished.pop(0))
                self.follow(job)
                finished.append(job)
                if self._no_more_jobs.is_set():
                    return
                warm_start = ["--warm-start", job.number]

    def _delete(self, job: Job):
        for _ in range(5):
            if self.client.delete(job)["exit"] == 0:
                return

    def _observe(self, number: int, client: Client):
        rng = random.Random(f"{self._seed} observer {number}")
        while not self._stop.wait(rng.expovariate(4)):
            if not (jobs := [job for job in reversed(self.jobs) if not job.deleted]):
                continue
            job, query = _zipf(rng, jobs), _zipf(rng, range(len(QUERY_ROWS)))
            draw = rng.random()
            if draw < 0.1:
                client.jobs()
            elif draw < 0.3 or job.epoch == 0:
                client.status(job)
            elif draw < 0.7:
                client.ask("predict", job, query)
            elif draw < 0.85:
                # This may ask for the next epoch, which is being written and must not be seen.
                client.ask("predict", job, query, max(1, job.epoch + rng.choice([-2, -1, 0, 1, 1])))
            elif draw < 0.96:
                client.ask("evaluate", job, query)
            else:
                client.export(job)

    def finish(self):
        """Stops submitting jobs, and waits for the others to end. Heal every fault first."""
        self._no_more_jobs.set()
        followers = self._users + [spawn(self.follow, job) for job in self.jobs]
        ended = wait_for(lambda: not any(f.is_alive() for f in followers), FINISH_LIMIT_SECONDS)
        self.client.recorder.add("expect", that="every job ends after healing", ok=bool(ended))
        self._stop.set()
        for observer in self._observers:
            observer.join()

    def read_out(self):
        """Waits for the repair of lost copies, and then queries and exports every job."""

        def repaired():
            status = self.client.cluster_status()
            return status and status["leader"] and status["copies_to_repair"] == 0

        wait_for(repaired, FINISH_LIMIT_SECONDS, every=0.5)
        self.client.recorder.add("settled")
        self.client.jobs()
        for job in self.jobs:
            if not job.deleted and self.client.status(job)["answer"] and job.epoch > 0:
                self.client.ask("predict", job, len(QUERY_ROWS) - 1)
                self.client.export(job)
