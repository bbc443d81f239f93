"""Checks that the counter never goes backward (promise 1) and is never ahead (promise 4)."""

import heapq
from collections import defaultdict

from ..record import REVISIONS_PER_RECOVERY
from .run import Run, job_key


def etcd_has_one_history(run: Run):
    """All members show the same changes at each revision, whatever disks they came back with."""
    shown = {}
    for event in run.of("revision"):
        first = shown.setdefault(event["revision"], event)
        if first["changes"] != event["changes"]:
            yield f"{first['member']} and {event['member']} differ at revision {event['revision']}"
    if not shown:
        yield "etcd's history was not recorded"
    for first in range(0, max(shown, default=0), REVISIONS_PER_RECOVERY):
        last = max(each for each in shown if each < first + REVISIONS_PER_RECOVERY)
        if missing := sorted(set(range(first + 2, last)) - set(shown)):
            yield f"no member showed revisions {missing[:10]}"
    for before, after in zip(run.of("tick"), run.of("tick")[1:], strict=False):
        if after["revision"] <= before["revision"]:
            yield f"etcd acknowledged revision {after['revision']} after {before['revision']}"


def counter_rises_by_whole_commits(run: Run):
    """The counter rises by one at a time, and only in a transaction that commits that epoch."""
    counters = defaultdict(int)
    for revision in run.revisions:
        for key, value in revision.changes.items():
            job, kind, _ = job_key(key)
            if kind != "progress" or value is None:
                continue
            old, new = counters[job], value["committed_epoch"]
            counters[job] = new
            parts = (f"jobs/{job}/epochs/{new}", f"jobs/{job}/normalizers/{new}")
            if new not in (old, old + 1):
                yield f"job {job}'s counter went from {old} to {new} at revision {revision.number}"
            elif new > old and not all(map(revision.changes.get, parts)):
                yield f"job {job}'s counter rose to {new} without a commit at {revision.number}"


def commits_are_final(run: Run):
    """Nothing replaces a committed epoch's records, and none follows a `cancel`."""
    for revision in run.revisions:
        for key, value in revision.changes.items():
            job, kind, rest = job_key(key)
            if kind in ("blocks", "epochs", "normalizers") and value is not None:
                commit = run.jobs[job].commits.get(int(rest[0]))
                if commit and commit.revision < revision.number:
                    yield f"{key} was replaced at revision {revision.number}, after its commit"
    for call in run.calls("cancel"):
        if (view := call["answer"]) and view["committed_epoch"] + 1 in run.jobs[
            view["job"]
        ].commits:
            yield f"job {view['job']} went on after cancel showed epoch {view['committed_epoch']}"


def _sightings(run: Run):
    """Yields (job, start, end, epoch, claims to be the latest, source) for each epoch shown."""
    for call, job, view in run.views():
        yield job, call["t"], call["end"], view["committed_epoch"], True, call["op"]
    for call in run.answers():
        latest = call["asked_epoch"] is None
        yield call["job"], call["t"], call["end"], call["answer"]["epoch"], latest, call["op"]
    for job in run.jobs.values():
        for epoch, commit in job.commits.items():
            seen = run.latest(commit.revision)
            yield job.number, seen, seen, epoch, False, "etcd"


def counter_never_goes_back_for_observers(run: Run):
    """Once anyone has been shown an epoch, no call that starts later is shown an earlier one."""
    floors, open_calls = defaultdict(int), []
    for job, start, end, epoch, latest, who in sorted(_sightings(run), key=lambda each: each[1]):
        while open_calls and open_calls[0][0] < start:
            _, other, shown = heapq.heappop(open_calls)
            floors[other] = max(floors[other], shown)
        heapq.heappush(open_calls, (end, job, epoch))
        if latest and epoch < floors[job]:
            yield f"{who} at {start:.3f} showed job {job} at epoch {epoch}, after {floors[job]}"
        commit = run.jobs[job].commits.get(epoch) if job in run.jobs else None
        if epoch and (commit is None or end < run.earliest(commit.revision)):
            yield f"{who} at {start:.3f} showed epoch {epoch} of job {job} before its commit"
