"""Indexes the events of a record, and replays etcd's history, for the checks to use."""

import bisect
import itertools
import json
import math
from collections import defaultdict
from dataclasses import dataclass, field

from ..datasets import Spec
from ..record import HISTORY, LEADER, REVISIONS_PER_RECOVERY, STATE


@dataclass
class Revision:
    """One transaction in etcd."""

    number: int
    term: int | None  # Of the leader whose key existed when the transaction began.
    leader: str | None  # That leader's name.
    author: int | None  # The random number of the leader that sent the transaction.
    changes: dict[str, object]  # Keys are below rotamax/state/. A deletion is None.
    written: dict[str, object]  # The changes, and also the puts that changed nothing.


@dataclass
class Commit:
    """One committed epoch of a job."""

    revision: int
    summary: dict
    blocks: list[dict]
    normalizers: dict[int, list[dict]]  # By revision: a rebuild may cut them into other shards.


@dataclass
class Job:
    """What etcd's history shows about one job."""

    number: int
    submit: dict | None  # A call that asked for it.
    submission: dict
    submitted_revision: int
    commits: dict[int, Commit] = field(default_factory=dict)
    data: dict | None = None
    data_revision: int | None = None
    schedule: tuple[dict, int] | None = None  # Its object, and the revision that recorded it.
    parent: dict | None = None  # The record of the model that a warm start begins from.
    validated_revision: int | None = None
    stopped_revision: int | None = None  # It was cancelled, or it failed.
    deleted_revision: int | None = None
    expired_after_seconds: int | None = None  # The policy's age, if that is what deleted it.
    was_admitted: bool = False
    # When the nodes gave up an archived job's model, and its data.
    model_dropped_revision: int | None = None
    data_dropped_revision: int | None = None

    @property
    def inputs_released(self) -> int | None:
        """When it stopped needing its data and its parent. A job that never ran keeps neither."""
        return (None if self.was_admitted else self.stopped_revision) or self.deleted_revision

    @property
    def spec(self) -> Spec | None:
        return self.submit and Spec.named(self.submit["spec"])

    @property
    def starts_from_a_folder(self) -> bool:
        return "/" in (self.option("--warm-start") or "")

    def option(self, flag: str) -> str | None:
        args = self.submit["args"] if self.submit else []
        return args[args.index(flag) + 1] if flag in args else None


def job_key(key: str) -> tuple[int | None, str, list[str]]:
    """Splits a record's key. For example, `jobs/7/blocks/2/0` gives (7, "blocks", ["2", "0"])."""
    parts = key.split("/")
    return (int(parts[1]), parts[2], parts[3:]) if parts[0] == "jobs" else (None, parts[0], [])


class Run:
    """One run's record. `slack` is how many seconds apart the recorders' clocks may have been."""

    def __init__(self, events: list[dict], slack: float = 0.0):
        self.slack = slack
        self._by_kind = defaultdict(list)
        for event in sorted(events, key=lambda event: event["t"]):
            self._by_kind[event["kind"]].append(event)
        self.revisions = list(self._replay())
        self.jobs = self._find_jobs()
        self.settled_at = min((event["t"] for event in self.of("settled")), default=math.inf)
        self.references = {
            (each["spec"], each["op"], each["query"], each["epoch"]): each
            for each in self.of("reference")
        }
        self._ticks = sorted((tick["revision"], tick["t"]) for tick in self.of("tick"))
        sightings = [(event["revision"], event["t"]) for event in self.of("revision")]
        sightings = sorted(
            sightings + [(tick["revision"], tick["end"]) for tick in self.of("tick")]
        )
        self._sighted = [revision for revision, _ in sightings]
        self._sighted_at = list(itertools.accumulate((t for _, t in sightings[::-1]), min))[::-1]

    def of(self, kind: str) -> list[dict]:
        return self._by_kind[kind]

    def calls(self, *ops: str) -> list[dict]:
        return [call for call in self.of("call") if call["op"] in ops]

    def earliest(self, revision: int | None) -> float:
        """Returns a time at which the transaction had not happened yet. None stands for never."""
        if revision is None:
            return math.inf
        before = bisect.bisect_left(self._ticks, (revision,))
        return self._ticks[before - 1][1] if before else 0.0

    def latest(self, revision: int) -> float:
        """Returns a time by which the transaction had happened."""
        return self._sighted_at[bisect.bisect_left(self._sighted, revision)]

    def first_asked(self, op: str) -> dict[int, float]:
        """Returns when each job was first the subject of such a request, successful or not.

        A request that got no answer may still have been carried out, at any time after it began.
        """
        asked = {call["job"]: call["t"] for call in reversed(self.calls(op))}
        return defaultdict(lambda: math.inf, asked)

    def deleting_at(self) -> dict[int, float]:
        """Returns the time from which each job may rightly have gone, by `delete` or by expiry."""
        times = self.first_asked("delete")
        for job in (job for job in self.jobs.values() if job.expired_after_seconds):
            times[job.number] = min(times[job.number], self.earliest(job.deleted_revision))
        return times

    def views(self):
        """Yields (call, job number, status) for every status of a job that a client was given."""
        for call in self.calls("submit", "status", "cancel", "jobs", "wait"):
            if call["answer"]:
                for view in call["answer"].get("jobs", [call["answer"]]):
                    yield call, view["job"], view

    def answers(self) -> list[dict]:
        calls = self.calls("predict", "evaluate", "export", "compact")
        return [call for call in calls if call["answer"]]

    def _replay(self):
        term, leader, values = None, None, {}
        recovered_to = [event["revision"] for event in self.of("recovery")]
        first_shown = {event["revision"]: event for event in reversed(self.of("revision"))}
        for number, event in sorted(first_shown.items()):
            changes = dict(event["changes"])
            # A recovery may undo changes. If a client had been shown one, another check reports
            # that.
            if any(
                to < number < to - to % REVISIONS_PER_RECOVERY + REVISIONS_PER_RECOVERY
                for to in recovered_to
            ):
                changes = {}
            state = {k.removeprefix(STATE): v for k, v in changes.items() if k.startswith(STATE)}
            # A transaction whose answer was lost is sent again, and then changes nothing.
            changed = {key: value for key, value in state.items() if value != values.get(key)}
            author = (changes.get(HISTORY) or {}).get("position", {}).get("writer")
            yield Revision(number, term, leader, author, changed, state)
            values |= state
            if LEADER in changes:
                term = None if changes[LEADER] is None else term or number
                leader = json.loads(changes[LEADER] or "{}").get("name")

    def _find_jobs(self) -> dict[int, Job]:
        submits = {call["key"]: call for call in reversed(self.calls("submit"))}
        jobs, pages, expiry = {}, defaultdict(dict), None
        for revision in self.revisions:
            changes = [(*job_key(key), value) for key, value in revision.changes.items()]
            for number, kind, rest, value in changes:
                if kind == "submission" and value is not None:
                    job = Job(number, submits.get(value["name"]), value, revision.number)
                    jobs.setdefault(number, job)
                elif kind == "submission":
                    jobs[number].deleted_revision = revision.number
                elif kind == "blocks":
                    pages[number, int(rest[0])][int(rest[1])] = value or []
                elif kind == "policy" and value:
                    expiry = value["expire_after_seconds"]
            for number, kind, rest, value in changes:
                is_expiry = kind == "events" and value and value["action"] == "expire"
                if is_expiry and value["job"] in jobs:
                    jobs[value["job"]].expired_after_seconds = expiry
                if kind == "progress" and value and isinstance(value.get("validation"), dict):
                    job = jobs[number]
                    job.validated_revision = job.validated_revision or revision.number
                if kind == "progress" and value and value["shape"]:
                    jobs[number].was_admitted = True
                if kind == "progress" and value and (dropped := value.get("dropped")):
                    job = jobs[number]
                    job.model_dropped_revision = job.model_dropped_revision or revision.number
                    if dropped == "model_and_data":
                        job.data_dropped_revision = job.data_dropped_revision or revision.number
                if kind == "data" and value and not jobs[number].data:
                    jobs[number].data, jobs[number].data_revision = value, revision.number
                elif kind == "schedule" and value and not jobs[number].schedule:
                    jobs[number].schedule = value, revision.number
                elif kind == "parent" and value:
                    jobs[number].parent = value
                elif kind == "progress" and value and (value["cancelled"] or value["failure"]):
                    jobs[number].stopped_revision = jobs[number].stopped_revision or revision.number
                elif kind == "epochs" and value:
                    epoch = int(rest[0])
                    blocks = [b for _, page in sorted(pages[number, epoch].items()) for b in page]
                    shards = revision.changes.get(f"jobs/{number}/normalizers/{epoch}") or []
                    commit = Commit(revision.number, value, blocks, {revision.number: shards})
                    jobs[number].commits.setdefault(epoch, commit)
                elif kind == "normalizers" and value and int(rest[0]) in jobs[number].commits:
                    jobs[number].commits[int(rest[0])].normalizers[revision.number] = value
        return jobs
