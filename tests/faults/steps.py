"""Steps that many scenarios share."""

from . import moments
from .bed import Bed
from .clients import Job
from .record import spawn


def victims(bed: Bed, who: str) -> list:
    """Never waits, so that it can be called in the moment."""
    match who:
        case "worker":
            return [bed.worker()]
        case "leader":
            return [bed.node(bed.history.leader()) or bed.worker()]
        case "member":
            return [bed.rng.choice(bed.members)]
    return bed.hosts


def trained(bed: Bed, spec, key: str, *options) -> Job:
    accepted = []
    spawn(lambda: accepted.append(bed.traffic.submit(spec, key, *options)))
    (job,) = bed.expect_soon(f"{key} is accepted", lambda: accepted)
    expect_done(bed, job, f"({key})")
    return job


def struck(bed: Bed, kind: str, who: str, spec, key: str, *options):
    """Submits a job, and freezes `who` as soon as the job has a record of that kind.

    Returns the victims, and a function that waits for the job to be accepted.
    """
    jobs = []

    def submit():
        spawn(lambda: jobs.append(bed.traffic.submit(spec, key, *options)))

    frozen = moments.once_written(bed, kind, key.split("/")[0], lambda: victims(bed, who), submit)
    return frozen, lambda: bed.expect_soon(f"{key} is accepted", lambda: jobs and jobs[0])


def expect_done(bed: Bed, job: Job, how: str):
    def done():
        return bed.client.status(job) and job.state == "done"

    bed.expect_soon(f"job {job.number} is done {how}", done, every=0.3)


def expect_repair(bed: Bed):
    def repaired():
        status = bed.client.cluster_status()
        return status and not status["copies_to_repair"] and not status["objects_unavailable"]

    bed.expect_all_up()
    bed.expect_progress("after copies were lost")
    bed.expect_soon("lost copies are made again", repaired, every=0.3)
