"""Several users who submit, query, cancel and delete jobs, and build on each other's.

Besides the usual `call`, the record gets a `probe` for each command that is allowed to be refused,
or whose job is not known beforehand. Only the checks of this package judge a probe.
"""

import itertools
import random
import shutil
import threading
import time
import uuid
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from ..clients import Client, Job, Traffic
from ..cluster import MULTI_SLICE
from ..datasets import DENSE, FORM_NAMES, PRICED, QUERY_ROWS, SIGNED, TABLE, TEXT, VECTORS, Spec
from ..record import Recorder, spawn, wait_for
from .archive import Archive

USERS = ("ann", "bob", "eve")
SMALL = Spec(rows=2000, features=1000, classes=64, epochs=4, block_width=8)
_SPECS = [
    SMALL,
    replace(SMALL, exact=1),
    replace(SMALL, part_rows=60),
    replace(SMALL, part_rows=60, form=VECTORS),
    *(replace(SMALL, form=form) for form in (SIGNED, PRICED, DENSE, TABLE, TEXT, VECTORS)),
]
# These have several slices, so their class blocks are handed from node to node.
LARGE = replace(MULTI_SLICE, epochs=8)
LARGE_WITH_VECTORS = replace(LARGE, epochs=5, form=VECTORS, part_rows=0)
# Each user goes through these again and again, each time in another order.
KINDS_OF_JOB = ("upload", "shared", "data of", "warm from a job", "warm from a folder", "cancelled")
_JOBS_KEPT = 3  # By each user. The oldest is deleted to make room.
# The name of a job that has no reference. It may be refused or fail, but it may harm nothing else.
ODD = "odd"


class _AsProbes:
    """A recorder that files a client's calls as probes."""

    def __init__(self, recorder: Recorder):
        self._recorder = recorder

    def add(self, _: str, **fields) -> dict:
        return self._recorder.add("probe", **fields)


class User(Client):
    """A client with a certificate of its own, who is no admin."""

    def __init__(self, admin: Client, name: str):
        connection = admin.add_user(name).connection
        super().__init__(admin.binary, connection, admin.datasets, admin.recorder)
        self.name = name
        self._prober = Client(self.binary, connection, self.datasets, _AsProbes(self.recorder))

    def probe(self, purpose: str, op: str, *args, **context) -> dict:
        return self._prober._call(op, list(args), _brief, purpose=purpose, by=self.name, **context)

    def submit_from(self, source: list, spec: Spec, key: str, name: str, options: list) -> dict:
        args = [*source, *spec.options(), "--key", key, "--name", name, *options]
        return self._call("submit", args, spec=spec.name, key=key, too_large=False)


Probe = Callable[[User, random.Random, Job], object]


def _brief(answer: dict) -> dict:
    """Leaves out the long parts of an answer, which no check reads."""
    return {key: it for key, it in answer.items() if key not in ("predictions", "epochs", "slices")}


class MixedLoad(Traffic):
    """The users' threads. Each user has one for their own jobs, one for queries and one for probes.

    `done` counts the kinds of job and of probe that have been carried out so far.
    """

    wanted: tuple[str, ...] = (*KINDS_OF_JOB, "deleted")  # What every run must have, but probes.
    specs: list[Spec] = _SPECS

    def __init__(self, admin: Client, seed: int, scratch: Path, borrows_three_copies: bool):
        super().__init__(admin, seed)
        self.users: list[User] = []
        self.done = Counter()
        self.archive = Archive(admin, scratch / "archive")
        self._scratch, self._borrows_three_copies = scratch, borrows_three_copies
        self._owners: dict[int, User] = {}
        self._borrowers = Counter()  # For each job, the submissions under way that name it.
        self._lock, self._parent_lock = threading.Lock(), threading.Lock()
        self._serials = itertools.count(1)
        self._unanswered, self._is_abandoned = set(), False

    def begin(self, large_jobs: tuple[Spec, ...]):
        self._prepared(self.specs, with_parents=True)
        self.users = [User(self.client, name) for name in USERS]
        self.start([], users=0, observers=self.users)
        self._users += [spawn(self._work, user) for user in self.users]
        self._users += [spawn(self._probe, user) for user in self.users]
        if large_jobs:
            self.add_user("spread", list(large_jobs))

    def note_change(self, key: str, value: dict | None) -> None:
        """Listens to etcd."""
        self.archive.note_address(key, value)

    def has_done_everything(self) -> bool:
        wanted = [*self.wanted, *(probe.__name__ for probe in self._probes())]
        return all(self.done[each] for each in wanted)

    def abandon(self):
        """Stops submitting, in a run that ends early, so that no job lacks its recorded call."""
        self._is_abandoned = True
        self._no_more_jobs.set()
        wait_for(lambda: not self._unanswered, 30)

    def new_folder(self, purpose: str) -> Path:
        return self._scratch / f"{purpose}-{uuid.uuid4().hex}"

    def submit_target(self, spec: Spec) -> tuple[Job, Path]:
        """Submits a `--shared` job for a fault to be aimed at. Returns it and its files' folder.

        No other job has the same objects, and nobody deletes it or borrows from it.
        """
        serial = next(self._serials)
        spec = replace(spec, features=spec.features + serial)
        folder = self._scratch / f"target-{serial}"
        shutil.copytree(self.client.datasets.data(spec) / "train", folder)
        source = [folder, "--shared", *spec.reading_options()]
        return self._submit(self.users[0], source, spec, "target", []), folder

    # A user's own jobs.

    def _work(self, user: User):
        rng, mine = random.Random(f"{self._seed} {user.name}"), []
        while True:
            for kind in rng.sample(KINDS_OF_JOB, len(KINDS_OF_JOB)):
                if self._no_more_jobs.is_set():
                    return
                self._run_job(user, rng, kind, mine)
                for job in mine[:-_JOBS_KEPT]:
                    if self._delete_unless_borrowed(user, job):
                        mine.remove(job)

    def _run_job(self, user: User, rng: random.Random, kind: str, mine: list[Job]):
        """Takes one job to its end. It is added to `mine`, as is a parent that it had to train."""
        datasets = self.client.datasets
        # There are few seeds, so that some jobs are twins, whose objects have the same hashes.
        spec = replace(rng.choice(self.specs), seed=rng.randrange(3), epochs=rng.choice([2, 4, 8]))
        is_wanted = {"data of": _can_lend_data, "warm from a job": _is_a_parent}.get(kind)
        options, is_validated = ["--keep-epochs"] * (rng.random() < 0.3), rng.random() < 0.3
        if rng.random() < (0.7 * self._borrows_three_copies if is_wanted else 0.25):
            options += ["--replicas", 3]

        def submit(spec: Spec, source: list | None, options: list) -> Job:
            source = source or [datasets.data(spec) / "train", *datasets.reading_options(spec)]
            options = options + ["--validation", datasets.validation_rows(spec)] * is_validated
            mine.append(job := self._submit(user, source, spec, FORM_NAMES[spec.form], options))
            self._owners[job.number] = user
            return job

        while is_wanted and not (lender := self._borrow(rng, is_wanted)):
            self.follow(submit(spec.parent, None, []))
        match kind:
            case "data of":
                spec = replace(lender.spec, seed=spec.seed, epochs=spec.epochs)
                job = submit(spec, ["--data-of", lender.number], options)
            case "warm from a job":
                spec = replace(lender.spec, classes=SMALL.classes, epochs=spec.epochs, warm=1)
                job = submit(spec, None, [*options, "--warm-start", lender.number])
            case "warm from a folder":
                with self._parent_lock:
                    parent = datasets.parent_model(spec := replace(spec, warm=1))
                job = submit(spec, None, [*options, "--warm-start", parent])
            case "cancelled":
                job = submit(replace(spec, epochs=40), None, options)
                time.sleep(rng.uniform(0, 1.5))
                user.cancel(job)
            case _:
                job = submit(spec, None, options + ["--shared"] * (kind == "shared"))
        if is_wanted:
            self._give_back(lender)
        self.follow(job)
        if job.state == "done" and self.archive.is_on:
            self.archive.wait_for(user, job)
        if job.epoch:
            user.ask(rng.choice(["predict", "evaluate"]), job, rng.randrange(len(QUERY_ROWS)))
            if rng.random() < 0.3:
                user.compact(job, self._scratch / f"{user.name}.rmx")
            else:
                user.export(job)
        self.done[kind] += 1

    def _submit(self, user: User, source: list, spec: Spec, name: str, options: list) -> Job:
        """Submits under one key until the job is accepted, as a script would."""
        serial = next(self._serials)
        arguments = source, spec, f"{user.name}/{serial}", name, options
        self._unanswered.add(serial)
        while self._is_abandoned or not (view := user.submit_from(*arguments)["answer"]):
            if self._is_abandoned:
                self._unanswered.remove(serial)
                raise SystemExit  # This ends only the thread.
            time.sleep(1)
        self._unanswered.remove(serial)
        if serial % 5 == 0:
            user.submit_from(*arguments)
        self.jobs.append(job := Job(view["job"], spec))
        return job

    def _borrow(self, rng: random.Random, is_wanted) -> Job | None:
        """Picks anybody's job, and keeps its owner from deleting it while it has borrowers."""
        with self._lock:
            if jobs := [job for job in self._users_jobs() if is_wanted(job)]:
                self._borrowers[(job := rng.choice(jobs)).number] += 1
                return job

    def _give_back(self, job: Job) -> None:
        with self._lock:
            self._borrowers[job.number] -= 1

    def _delete_unless_borrowed(self, user: User, job: Job) -> bool:
        with self._lock:
            if self._borrowers[job.number]:
                return False
            job.deleted = True
        while user.delete(job)["exit"] != 0:
            time.sleep(1)
        self.done["deleted"] += 1
        return True

    def _users_jobs(self) -> list[Job]:
        return [job for job in self.jobs if job.number in self._owners and not job.deleted]

    # The probes. Each is given anybody's job that has committed an epoch, and returns whether it
    # was carried out.

    def _probes(self) -> list[Probe]:
        return [
            self._ask_by_name,
            self._intrude,
            self._compare,
            self._audit,
            self._predict_on_nodes,
            self._evaluate_on_nodes,
            self._submit_too_much,
            self._submit_a_bad_line,
        ]

    def _probe(self, user: User):
        rng = random.Random(f"{self._seed} {user.name} probes")
        while True:
            for probe in rng.sample(probes := self._probes(), len(probes)):
                if self._no_more_jobs.wait(rng.uniform(0.2, 1.2)):
                    return
                if jobs := [job for job in self._users_jobs() if job.epoch]:
                    self.done[probe.__name__] += bool(probe(user, rng, rng.choice(jobs)))

    def _ask_by_name(self, user: User, rng: random.Random, job: Job):
        name = FORM_NAMES[job.spec.form]
        status = user.probe("name", "status", name)
        answer = user.probe("name", "predict", name, user.datasets.query(job.spec, 0))
        return status["answer"] and answer["answer"]

    def _intrude(self, user: User, rng: random.Random, job: Job):
        if self._owners[job.number] is not user:
            op = rng.choice(["cancel", "delete", "keep"])
            return user.probe("intrusion", op, job.number, job=job.number)

    def _compare(self, user: User, rng: random.Random, job: Job):
        alike = [it for it in self._users_jobs() if it.epoch and it.spec.form == job.spec.form]
        numbers = [job.number, rng.choice(alike or [job]).number]
        return user.probe("comparison", "compare", *numbers, jobs=numbers)["answer"]

    def _audit(self, user: User, rng: random.Random, job: Job):
        """Audits a job against its own data, or against the other data set of the same form."""
        if not job.spec.warm:
            is_own = rng.random() < 0.6
            other = (
                replace(job.spec, classes=SMALL.classes)
                if _has_a_parents_data(job)
                else job.spec.parent
            )
            data = user.datasets.data(job.spec if is_own else other) / "train"
            options = ["--threads", 1, *user.datasets.name_options(job.spec)]
            call = user.probe("audit", "audit", job.number, data, *options, is_own=is_own)
            return call["exit"] in (0, 4)

    def _predict_on_nodes(self, user: User, rng: random.Random, _: Job) -> bool:
        return self._score_on_nodes(user, rng, "predict")

    def _evaluate_on_nodes(self, user: User, rng: random.Random, _: Job) -> bool:
        return self._score_on_nodes(user, rng, "evaluate")

    def _score_on_nodes(self, user: User, rng: random.Random, op: str) -> bool:
        """The model may be still training, so that its epoch is replaced while it is scored."""
        if not (job := self._borrow(rng, lambda job: job.epoch)):
            return False
        call = user.score_on_nodes(op, job, self.new_folder("answers"))
        self._give_back(job)
        return bool(call["answer"])

    def _submit_too_much(self, user: User, *_):
        size = ["--rows", 4 * 10**9, "--features", 10**6, "--classes", 1000]
        data = user.datasets.data(SMALL) / "train"
        return user.probe("too large", "submit", data, *size, "--name", ODD)

    def _submit_a_bad_line(self, user: User, *_):
        path = self._scratch / f"bad-{user.name}.svm"
        path.write_text("0 1:1\n1 2:1\n1 2:oops\n0 1:1\n")
        return user.probe("bad line", "submit", path, "--wait", "--name", ODD, at=f"{path.name}:3")


def _can_lend_data(job: Job) -> bool:
    return job.epoch > 0 and not job.spec.warm


def _has_a_parents_data(job: Job) -> bool:
    """Whether the job has the data of a parent, which has fewer classes than the others."""
    return job.spec.classes == SMALL.parent.classes


def _is_a_parent(job: Job) -> bool:
    return (
        job.state == "done" and _has_a_parents_data(job) and job.spec.epochs == SMALL.parent.epochs
    )
