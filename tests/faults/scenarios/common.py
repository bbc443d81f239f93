"""Steps that many scenarios share."""

from .. import triggers
from ..clients import Job
from ..cluster import Cluster
from ..record import spawn


def victims(cluster: Cluster, who: str) -> list:
    """Returns the hosts that `who` stands for. It never waits, so a trigger can call it."""
    match who:
        case "worker":
            return [cluster.worker()]
        case "leader":
            return [cluster.node(cluster.history.leader()) or cluster.worker()]
        case "member":
            return [cluster.rng.choice(cluster.members)]
    return cluster.hosts


def trained(cluster: Cluster, spec, key: str, *options) -> Job:
    """Submits a job, and waits until it is done."""
    accepted = []
    spawn(lambda: accepted.append(cluster.traffic.submit(spec, key, *options)))
    (job,) = cluster.expect_soon(f"{key} is accepted", lambda: accepted)
    expect_done(cluster, job, f"({key})")
    return job


def submit_and_freeze(cluster: Cluster, kind: str, who: str, spec, key: str, *options):
    """Submits a job, and freezes `who` as soon as the job has a record of that kind.

    Returns the victims, and a function that waits for the job to be accepted.
    """
    jobs = []

    def submit():
        spawn(lambda: jobs.append(cluster.traffic.submit(spec, key, *options)))

    frozen = triggers.once_written(
        cluster, kind, key.split("/")[0], lambda: victims(cluster, who), submit
    )
    return frozen, lambda: cluster.expect_soon(f"{key} is accepted", lambda: jobs and jobs[0])


def expect_done(cluster: Cluster, job: Job, how: str):
    def done():
        return cluster.client.status(job) and job.state == "done"

    cluster.expect_soon(f"job {job.number} is done {how}", done, every=0.3)


def expect_repair(cluster: Cluster):
    """Waits until every node is up, epochs are committed and no copy is missing."""

    def repaired():
        status = cluster.client.cluster_status()
        return status and status["copies_to_repair"] == status["objects_unavailable"] == 0

    cluster.expect_all_up()
    cluster.expect_progress("after copies were lost")
    cluster.expect_soon("lost copies are made again", repaired, every=0.3)
