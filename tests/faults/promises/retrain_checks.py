"""The checks of names, the archive and expiry, on the record of the users in `retrains`."""

import math
from collections import defaultdict
from collections.abc import Iterator

from ..checks import Run
from ..checks.run import Job, job_key
from .checks import faults_during, probes, said


def _done_revision(job: Job) -> float:
    commit = job.spec and job.commits.get(job.spec.last_epoch)
    return commit.revision if commit else math.inf


def _meaning(jobs: list[Job], revision: float) -> Job | None:
    """Returns the one of a user's jobs that their name meant as a model, by docs/cluster.md."""
    done, deleted, unfinished = [], [], []
    for job in (job for job in jobs if job.submitted_revision <= revision):
        has_gone = (job.deleted_revision or math.inf) <= revision
        if _done_revision(job) <= revision:
            (deleted if has_gone and not job.expired_after_seconds else done).append(job)
        elif not has_gone:
            unfinished.append(job)
    return max(done or deleted or unfinished, key=lambda job: job.number, default=None)


def _moments(run: Run, jobs: list[Job], call: dict) -> list[int]:
    """Returns a revision for each state of these jobs that may have been current in the call."""
    changes = {job.submitted_revision for job in jobs} | set(map(_done_revision, jobs))
    changes = (changes | {job.deleted_revision for job in jobs}) - {None, math.inf}
    first = max((each for each in changes if run.latest(each) < call["t"]), default=0)
    return [first, *(it for it in changes if it > first and run.earliest(it) < call["end"])]


def names_mean_the_last_finished_model(run: Run) -> Iterator[str]:
    """A name means your own last done job, even if that has expired, and whatever others train.

    A fault may fail the command, but not as bad input, and it may not give the name to another job.
    """
    named = defaultdict(list)
    for job in run.jobs.values():
        named[job.submission["user"], job.submit and job.option("--name")].append(job)
    for probe in probes(run, "model by name"):
        jobs = named[probe["by"], probe["name"]]
        moments = _moments(run, jobs, probe)
        if not all(meant := [_meaning(jobs, revision) for revision in moments]):
            continue  # Another user's job may have had the name.
        what = f"{probe['by']} meant job {sorted({job.number for job in meant})}, but {said(probe)}"
        if answer := probe["answer"]:
            is_parent = probe["op"] == "submit"
            fingerprint = answer["options"]["parent"] if is_parent else answer["fingerprint"]
            found = {
                job.number
                for job in run.jobs.values()
                if any(it.summary["fingerprint"] == fingerprint for it in job.commits.values())
            }
            if not found & {job.number for job in meant}:
                yield f"{what}and took job {sorted(found)}"
        elif _done_revision(meant[0]) <= moments[0]:
            is_deleted = any(
                call["job"] == job.number and call["t"] < probe["end"] and probe["t"] < call["end"]
                for call in run.calls("delete")
                for job in meant
            )
            if probe["exit"] != 1 or not (is_deleted or faults_during(run, probe)):
                yield what


def done_jobs_leave_their_models(run: Run) -> Iterator[str]:
    """A done job is deleted or expires only once the archive has its model, which then stays."""
    last_read = {event["job"]: event for event in run.of("archived")}
    for job in run.jobs.values():
        if job.deleted_revision and _done_revision(job) < job.deleted_revision:
            found, gone_at = last_read.get(job.number, {}), run.latest(job.deleted_revision)
            if not found.get("model") or found["written_at"] > gone_at:
                how = "expired" if job.expired_after_seconds else "was deleted"
                yield f"job {job.number} {how} by {gone_at:.3f}, and the archive lacked its model"


def audits_find_archived_parents(run: Run) -> Iterator[str]:
    """A fault may keep an audit from reading the models, but may not make it find a difference."""
    for probe in probes(run, "archived audit"):
        if probe["exit"] == 4 or (probe["exit"] != 0 and not faults_during(run, probe)):
            yield said(probe)


def jobs_expire_only_when_old(run: Run) -> Iterator[str]:
    for job in (job for job in run.jobs.values() if job.expired_after_seconds):
        ended = min(_done_revision(job), job.stopped_revision or math.inf)
        age = run.latest(job.deleted_revision) - run.earliest(ended)
        # The cluster counts in whole seconds.
        if ended > job.deleted_revision or age + 1 < job.expired_after_seconds:
            yield f"job {job.number} expired at most {age:.1f} s after its end"


def marked_jobs_stay_on_the_nodes(run: Run) -> Iterator[str]:
    """From `keep` until `--undo`, a job has its mark, does not expire, and loses no cache."""
    marked_at, unmarking_at = {}, defaultdict(lambda: math.inf)
    for probe in reversed(probes(run, "mark")):
        if "--undo" in probe["args"]:
            unmarking_at[probe["job"]] = probe["t"]
        elif probe["answer"]:
            marked_at[probe["job"]] = probe["end"]
    harms = [
        (job_key(key)[0], revision.number, "lost its mark")
        for revision in run.revisions
        for key, value in revision.changes.items()
        if job_key(key)[1] == "progress" and value and not value["kept"]
    ]
    for job in run.jobs.values():
        harms.append((job.number, job.model_dropped_revision, "dropped its model"))
        harms.append((job.number, job.expired_after_seconds and job.deleted_revision, "expired"))
    for number, revision, harm in harms:
        is_marked = revision and marked_at.get(number, math.inf) < run.earliest(revision)
        if is_marked and run.latest(revision) < unmarking_at[number]:
            yield f"job {number} {harm} at revision {revision}, in spite of `keep`"


CHECKS = (
    names_mean_the_last_finished_model,
    done_jobs_leave_their_models,
    audits_find_archived_parents,
    marked_jobs_stay_on_the_nodes,
)
