"""Triggers, which are the events at which a fault is most likely to expose a bug.

Each function waits for its event, at once freezes the hosts that `choose()` returns, and returns
those hosts. The caller then injects a fault into them.
"""

import itertools
import threading
import time
from contextlib import ExitStack, suppress

from .checks.run import job_key
from .cluster import SPECS, Cluster
from .disks import digest_in, digest_of, is_durable, pack_of, range_of
from .inject import freeze, resume
from .logs import Epoch
from .record import STATE, spawn, wait_for

_serials = itertools.count()
# For a step of ingest, the step whose output it reads.
_INPUT_OF = {
    "MergeSummaries": "Parse",
    "CountTerms": "Parse",
    "NumberFeatures": "CountTerms",
    "Scatter": "CountTerms",
    "ProfileClasses": "Scatter",
    "Assemble": "Scatter",
    "OrderClasses": "ProfileClasses",
    "MakeSchedule": "OrderClasses",
}


def _when(
    cluster: Cluster, that: str, sources: list, condition, choose, first=lambda: None
) -> list:
    """Calls `first`, and waits until `condition` holds for an event of one of the sources.

    The victims are frozen inside the listener, because another thread would wake too late.
    """
    victims, fired = [], threading.Lock()

    def listener(*event):
        # Each source calls this from its own thread, and only the first may choose.
        if not fired.locked() and condition(*event) and fired.acquire(blocking=False):
            victims.extend(choose())
            freeze(victims)
            if not victims:
                fired.release()

    with ExitStack() as stack:
        for source in sources:
            stack.enter_context(cluster.listening(source, listener))
        first()
        cluster.expect_soon(that, lambda: victims, every=0.005)
    return victims


def _in_etcd(cluster: Cluster, that: str, condition, choose, first=lambda: None) -> list:
    def on_change(key, value):
        return value is not None and condition(*job_key(key.removeprefix(STATE))[:2], value)

    return _when(cluster, that, [cluster.history], on_change, choose, first)


def _submit_one(cluster: Cluster):
    spawn(cluster.traffic.submit, cluster.traffic.adjust(SPECS[2]), f"aimed/{next(_serials)}")


def _is_mid_lap(step: dict, epoch: Epoch | None) -> bool:
    """Whether a job with several slices has had a result accepted, with half or more to come."""
    return (
        step["step"] == "accept" and epoch.slices > 1 and len(epoch.accepted) <= epoch.blocks // 2
    )


def during_upload(cluster: Cluster, choose):
    def uploaded(_, name):
        return ".upload-" in name

    watchers = list(cluster.watchers.values())
    return _when(
        cluster, "a piece is uploaded", watchers, uploaded, choose, lambda: _submit_one(cluster)
    )


def during_ingest(cluster: Cluster, choose):
    def admitted(job, kind, value):
        return kind == "progress" and value["started"] and not cluster.job_state(job, "data")

    return _in_etcd(
        cluster, "a job is being loaded", admitted, choose, lambda: _submit_one(cluster)
    )


def once_written(cluster: Cluster, kind: str, user: str, choose, first):
    """Calls `first`, and fires as soon as one of this user's jobs has this kind of record.

    The kind "laps" is not a record. It stands for the middle of the job's first epoch.
    """

    def is_the_users(job: int) -> bool:
        return (cluster.job_state(job, "submission") or {}).get("user") == user

    def has_laps(step, epoch):
        return _is_mid_lap(step, epoch) and is_the_users(step["job"])

    that = f"a job of {user} has its {kind}"
    if kind == "laps":
        return _when(cluster, that, [cluster.logs], has_laps, choose, first)
    return _in_etcd(
        cluster, that, lambda job, it, _: it == kind and is_the_users(job), choose, first
    )


def in_a_job(cluster: Cluster, name: str, users: str, choose, first=lambda: None):
    """Fires as the step `name` starts, in a job of a user whose name begins with `users`.

    `name` is a step of ingest, "ParseAgain" for the second reading, or "Lap" for training. `choose`
    is given the node that runs the step, and a node that has made some of its input, if any has.
    """
    found = []

    def has_started(step, epoch):
        if (
            not (cluster.job_state(step["job"], "submission") or {})
            .get("user", "")
            .startswith(users)
        ):
            return False
        workers = cluster.logs.workers[step["node"], step["job"]]
        if step["step"] == "accept" and len(epoch.accepted) <= epoch.blocks // 2:
            started, worker = "Lap", cluster.logs.replicas[step["hold"]]
        else:
            started, worker = step.get("name"), step.get("worker")
        found[:] = cluster.node(worker), cluster.node(workers.get(_INPUT_OF.get(started)))
        is_again = started == "Parse" and "NumberFeatures" in workers
        return name == ("ParseAgain" if is_again else started)

    return _when(
        cluster, f"a job starts {name}", [cluster.logs], has_started, lambda: choose(*found), first
    )


def mid_lap(cluster: Cluster, choose):
    return _when(cluster, "an epoch is under way", [cluster.logs], _is_mid_lap, choose)


def mid_lap_on_replicated_slices(cluster: Cluster, choose):
    """Like `mid_lap`, but `choose` is given the replicas of each slice."""
    found = []

    def at_work(step, epoch):
        found[:] = cluster.replicated_placements(step["job"]) if _is_mid_lap(step, epoch) else []
        return found

    that = "slices with several replicas are at work"
    return _when(cluster, that, [cluster.logs], at_work, lambda: choose(found[0]))


def after_a_part(cluster: Cluster, choose):
    """Fires when a node other than the leader has saved a part, and gives that node to `choose`."""
    found = []

    def is_a_part(step, epoch):
        if _is_mid_lap(step, epoch) and step["part"] is not None:
            found[:] = {cluster.logs.replicas[step["hold"]]} - {step["node"]}
        return found

    that = "a part of a split lap is accepted"
    return _when(cluster, that, [cluster.logs], is_a_part, lambda: choose(cluster.node(found[0])))


def between_copies(cluster: Cluster, choose):
    """Holds up one node's fsyncs, and fires when an object that it writes is saved elsewhere."""

    def aim():
        resume(victims := mid_lap(cluster, choose))
        slow = victims[0] if victims[0] in cluster.nodes else cluster.worker()
        fsync_fault = slow.inject_into_fsync("delay_enter=600s")
        hit = wait_for(lambda: _holds_up_a_second_copy(cluster, slow), 1.5)
        if hit:
            time.sleep(1)  # For a commit, if the cluster were content with one copy.
            freeze(victims)
        fsync_fault.end()
        return hit and victims

    return cluster.expect_soon("a second copy is held up", aim)


def _holds_up_a_second_copy(cluster: Cluster, node) -> bool:
    for path in cluster.objects(node).iterdir():
        if not is_durable(path.name) and not path.name.endswith(".scratch"):
            with suppress(FileNotFoundError):
                content = path.read_bytes()
                others = (
                    watcher for other, watcher in cluster.watchers.items() if other is not node
                )
                names = [name for watcher in others for name in watcher.copies()]
                # An unfinished pack does not say where its first object ends, so try each length.
                lengths = {len(range_of(name, 0)) for name in filter(pack_of, names)}
                firsts = {digest_in(content[:length]) for length in lengths | {len(content)}}
                if firsts.intersection(map(digest_of, names)):
                    return True
    return False


def before_commit(cluster: Cluster, choose):
    def last_merge(step, epoch):
        return step["step"] == "merge" and len(epoch.merging) == epoch.slices > 1

    return _when(
        cluster,
        "every lap has run, and its mass is being merged",
        [cluster.logs],
        last_merge,
        choose,
    )


def during_commit(cluster: Cluster, choose):
    """Pauses etcd until the commit has been sent, so that its sender never hears the answer."""
    before_commit(cluster, lambda: cluster.members)
    time.sleep(0.5)
    victims = choose()
    freeze(victims)
    resume([member for member in cluster.members if member not in victims])
    return victims


def after_commit(cluster: Cluster, choose):
    return _in_etcd(cluster, "an epoch is committed", lambda _, kind, __: kind == "epochs", choose)


ALL = [
    during_upload,
    during_ingest,
    mid_lap,
    between_copies,
    before_commit,
    during_commit,
    after_commit,
]
