"""Promise 1: what the counter shows is on two machines' disks, and stays while it is needed."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace

from ..disks import digest_of
from .run import Job, Run


@dataclass
class Copy:
    """The time for which one intact copy was on a node's disk."""

    node: str
    name: str
    since: float
    until: float = math.inf


@dataclass
class Need:
    """An object that a job needs, from the transaction `revision` until the one `released`."""

    job: Job
    what: str
    digest: str
    revision: int  # From this transaction...
    released: int | None  # ...until this one.
    of_an_epoch: bool = True
    copies: int | None = None  # If it is not the job's `--replicas`.

    def __str__(self):
        return f"job {self.job.number}'s {self.what} ({self.digest[:12]})"

    @property
    def replicas(self) -> int:
        return self.copies or int(self.job.option("--replicas") or 2)


def _inputs(run: Run, job: Job):
    """Yields a job's inputs. They cannot be made again, so they are needed from its submission."""
    since, deleted = job.submitted_revision, job.deleted_revision
    stored = min(filter(None, [job.data_revision, job.stopped_revision, deleted]), default=None)
    source = job.submission["source"]
    for piece, upload in source.get("Uploaded", []) if isinstance(source, dict) else []:
        yield Need(job, f"upload of {piece['name']}", upload["digest"], since, stored, False)
    ends = filter(None, [job.validated_revision, job.stopped_revision, deleted])
    validated = min(ends, default=None)
    for piece, upload in job.submission.get("validation", []):
        what = f"validation rows in {piece['name']}"
        yield Need(job, what, upload["digest"], since, validated, False)
    released = job.model_dropped_revision or job.inputs_released
    if job.starts_from_a_folder:
        for each in [*job.parent["catalogue"], job.parent["schedule"], *job.parent["blocks"]]:
            yield Need(job, "uploaded parent", each["digest"], since, released, False)
    elif parent := job.option("--warm-start"):
        commits = run.jobs[int(parent)].commits
        for block in commits[max(commits)].blocks:
            yield Need(job, "parent", block["object"]["digest"], since, released, False)
        yield Need(
            job,
            "parent's schedule",
            run.jobs[int(parent)].schedule[0]["digest"],
            since,
            released,
            False,
        )


def _is_borrowed(need: Need) -> bool:
    if need.what == "data":
        return bool(need.job.option("--data-of"))
    return need.what in ("parent", "parent's schedule")


def _had_its_copies(need: Need, owned: list[Need]) -> bool:
    """Whether another job already had to keep as many copies when this object was borrowed."""
    return any(
        it.replicas >= need.replicas and it.revision < need.revision < (it.released or math.inf)
        for it in owned
    )


def _needs(run: Run):
    """Yields what the jobs need.

    What a job borrows from another may have only two copies when it is submitted, unless the other
    had to keep more. It must have all of the job's `--replicas` by the first commit.
    """
    needs, owned = list(_objects_of_jobs(run)), defaultdict(list)
    for need in itertools.filterfalse(_is_borrowed, needs):
        owned[need.digest].append(need)
    for need in needs:
        may_be_short = need.replicas > 2 and _is_borrowed(need)
        if may_be_short and not _had_its_copies(need, owned[need.digest]):
            yield replace(need, copies=2)
            if first := need.job.commits.get(1):
                yield replace(need, revision=first.revision)
        else:
            yield need


def _objects_of_jobs(run: Run):
    for job in run.jobs.values():
        yield from _inputs(run, job)
        deleted = job.model_dropped_revision or job.deleted_revision
        keeps_all = job.submit and "--keep-epochs" in job.submit["args"]
        for epoch, commit in job.commits.items():
            successor = job.commits.get(epoch + 1)
            released = successor.revision if successor and not keeps_all else deleted
            for index, block in enumerate(commit.blocks):
                what = f"class block {index} of epoch {epoch}"
                yield Need(job, what, block["object"]["digest"], commit.revision, released)
            for written, replaced in itertools.pairwise([*commit.normalizers, deleted]):
                for shard in commit.normalizers[written]:
                    what = f"normalizers from {shard['blocks']['start']} of epoch {epoch}"
                    yield Need(job, what, shard["object"]["digest"], written, replaced)
        if job.schedule:
            schedule, since = job.schedule
            yield Need(job, "schedule", schedule["digest"], since, deleted, False)
        if job.data:
            tables = [*job.data["catalogue"], job.data["stats"], job.data["order"]]
            released = job.data_dropped_revision or job.inputs_released
            for each in [*tables, *job.data["example_blocks"]]:
                yield Need(job, "data", each["digest"], job.data_revision, released, False)


def _copies(run: Run) -> dict[str, list[Copy]]:
    """Returns, for each hash, when each intact copy of it was on a disk."""
    copies, present = defaultdict(list), defaultdict(dict)
    events = run.of("copy") + run.of("gone") + run.of("scan") + run.of("destroyed")
    for event in sorted(events, key=lambda event: event["t"]):
        held = present[event["node"]]
        came, went = {}, []
        match event["kind"]:
            case "copy":
                came = {event["name"]: event["since"]}
            case "gone":
                went = [event["name"]]
            case "scan":
                came, went = event["copies"], held.keys() - event["copies"].keys()
            case "destroyed":
                went = _destroyed_names(event, held)
        for name in went:
            if name in held:
                held.pop(name).until = event["t"]
        for name in came.keys() - held.keys():
            held[name] = Copy(event["node"], name, came[name])
            copies[digest_of(name)].append(held[name])
    return copies


def _destroyed_names(event: dict, held) -> list[str]:
    return list(held) if event["names"] == "all" else event["names"]


class _Disks:
    def __init__(self, run: Run):
        self.run = run
        self.copies = _copies(run)
        self.host = {event["node"]: event["host"] for event in run.of("machine")}
        self._destroyed = {(event["node"], event["t"]): event for event in run.of("destroyed")}
        self._joins = defaultdict(list)
        incarnations = {}
        for revision in run.revisions:
            for key, node in revision.changes.items():
                if (
                    key.startswith("nodes/")
                    and node
                    and incarnations.get(key) != node["incarnation"]
                ):
                    incarnations[key] = node["incarnation"]
                    self._joins[key.removeprefix("nodes/")].append(revision.number)

    def _excused(self, copy: Copy, need: Need) -> bool:
        """Whether the copy still counts because we destroyed it.

        It does not count towards a commit that came after its node had rejoined without it. Nor
        does it count if its node had been drained, because other nodes must then have every copy.
        """
        event = self._destroyed.get((copy.node, copy.until))
        if event is None or event.get("was_drained"):
            return False
        if not need.of_an_epoch or not event["by_restart"]:
            return True
        return not any(
            join < need.revision and self.run.earliest(join) > copy.until
            for join in self._joins[copy.node]
        )

    def nodes(self, need: Need, start: float, end: float) -> set[str]:
        """Returns the machines that had a copy at some time in this interval, or are excused."""
        return {
            self.host[copy.node]
            for copy in self.copies[need.digest]
            if copy.since <= end and (copy.until > start or self._excused(copy, need))
        }


def saved_means_two_machines(run: Run):
    """Each object is on two machines, or `--replicas`, for as long as a job needs it."""
    disks = _Disks(run)
    for need in _needs(run):
        start, end = run.latest(need.revision), run.earliest(need.released) - run.slack
        # When an epoch is replaced within a tick or two, its commit is known only to within an
        # interval.
        intervals = [(start if start < end else run.earliest(need.revision), start)]
        intervals += [
            (c.until, c.until) for c in disks.copies[need.digest] if start < c.until < end
        ]
        for low, high in intervals:
            nodes = disks.nodes(need, low - run.slack * (high == start), high + run.slack)
            if len(nodes) < need.replicas:
                yield f"{need}, saved by {start:.3f}, was only on {sorted(nodes)} at {high:.3f}"
                break


def only_caches_are_dropped(run: Run) -> Iterator[str]:
    """The nodes give up only a model that the archive has, and only data that was not uploaded."""
    for job in (job for job in run.jobs.values() if job.model_dropped_revision):
        written = [it["written_at"] for it in run.of("archived") if it["job"] == job.number]
        if min(filter(None, written), default=math.inf) > run.latest(job.model_dropped_revision):
            yield f"job {job.number} dropped its model before the archive had it"
        if job.submission["keep_epochs"]:
            yield f"job {job.number} dropped the epochs that it was to keep"
        origin = job
        while lender := origin.option("--data-of"):
            origin = run.jobs[int(lender)]
        if job.data_dropped_revision and "Uploaded" in origin.submission["source"]:
            yield f"job {job.number} dropped data that had been uploaded"


def lost_copies_are_made_again(run: Run):
    """At the end every needed object has all its copies, including those that we destroyed.

    The only exception is a copy with a flipped bit that nothing has read since.
    """
    disks = _Disks(run)
    flipped = {
        n for event in run.of("destroyed") if not event["by_restart"] for n in event["names"]
    }
    last_scans = {scan["node"]: scan for scan in run.of("scan")}
    unread = defaultdict(set)
    for node, scan in last_scans.items():
        for name in flipped.intersection(scan["damaged"]):
            unread[digest_of(name)].add(disks.host[node])
    for need in _needs(run):
        if need.released is None:
            nodes = {disks.host[c.node] for c in disks.copies[need.digest] if c.until == math.inf}
            if len(nodes | unread[need.digest]) < need.replicas:
                yield f"{need} ended up only on {sorted(nodes)}"
