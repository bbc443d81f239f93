"""Moments to aim at. Each waits for its moment, freezes `choose()` in it, and returns those."""

import itertools
import time
from contextlib import ExitStack, suppress

from .bed import SPECS, Bed
from .checks.run import job_key
from .disks import digest_in, digest_of, is_durable, pack_of, range_of
from .harm import freeze, thaw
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


def _when(bed: Bed, that: str, sources: list, condition, choose, first=lambda: None) -> list:
    """Freezes from inside the listener, since another thread would wake too late."""
    victims = []

    def listener(*event):
        if not victims and condition(*event):
            victims.extend(choose())
            freeze(victims)

    with ExitStack() as stack:
        for source in sources:
            stack.enter_context(bed.listening(source, listener))
        first()
        bed.expect_soon(that, lambda: victims, every=0.005)
    return victims


def _in_etcd(bed: Bed, that: str, condition, choose, first=lambda: None) -> list:
    def on_change(key, value):
        return value is not None and condition(*job_key(key.removeprefix(STATE))[:2], value)

    return _when(bed, that, [bed.history], on_change, choose, first)


def _submit_one(bed: Bed):
    spawn(bed.traffic.submit, SPECS[2], f"aimed/{next(_serials)}")


def _is_mid_lap(step: dict, epoch: Epoch | None) -> bool:
    """A job with several slices has a result accepted, and half of the epoch's are yet to come."""
    return (
        step["step"] == "accept" and epoch.slices > 1 and len(epoch.accepted) <= epoch.blocks // 2
    )


def during_upload(bed: Bed, choose):
    def uploaded(_, name):
        return ".upload-" in name

    watchers = list(bed.watchers.values())
    return _when(bed, "a piece is uploaded", watchers, uploaded, choose, lambda: _submit_one(bed))


def during_ingest(bed: Bed, choose):
    def admitted(job, kind, value):
        return kind == "progress" and value["started"] and not bed.job_state(job, "data")

    return _in_etcd(bed, "a job is being loaded", admitted, choose, lambda: _submit_one(bed))


def once_written(bed: Bed, kind: str, user: str, choose, first):
    """As soon as one of this user's jobs gets such a record, which `first` brings about.

    The kind "laps" is no record: it stands for the middle of the job's first epoch.
    """

    def is_the_users(job: int) -> bool:
        return (bed.job_state(job, "submission") or {}).get("user") == user

    def has_laps(step, epoch):
        return _is_mid_lap(step, epoch) and is_the_users(step["job"])

    that = f"a job of {user} has its {kind}"
    if kind == "laps":
        return _when(bed, that, [bed.logs], has_laps, choose, first)
    return _in_etcd(bed, that, lambda job, it, _: it == kind and is_the_users(job), choose, first)


def in_a_job(bed: Bed, name: str, users: str, choose):
    """As such a step starts, in a job of a user whose name begins with `users`.

    `name` is a step of ingest, "ParseAgain" for the second reading, or "Lap" for training. `choose`
    is given the node that runs the step, and one that has made some of its input, if any has.
    """
    found = []

    def has_started(step, epoch):
        if not (bed.job_state(step["job"], "submission") or {}).get("user", "").startswith(users):
            return False
        workers = bed.logs.workers[step["node"], step["job"]]
        if step["step"] == "accept" and len(epoch.accepted) <= epoch.blocks // 2:
            started, worker = "Lap", bed.logs.replicas[step["hold"]]
        else:
            started, worker = step.get("name"), step.get("worker")
        found[:] = bed.node(worker), bed.node(workers.get(_INPUT_OF.get(started)))
        is_again = started == "Parse" and "NumberFeatures" in workers
        return name == ("ParseAgain" if is_again else started)

    return _when(bed, f"a job starts {name}", [bed.logs], has_started, lambda: choose(*found))


def mid_lap(bed: Bed, choose):
    return _when(bed, "an epoch is under way", [bed.logs], _is_mid_lap, choose)


def mid_lap_on_replicated_slices(bed: Bed, choose):
    """Here `choose` is given the replicas of each slice."""
    found = []

    def at_work(step, epoch):
        found[:] = bed.replicated_placements(step["job"]) if _is_mid_lap(step, epoch) else []
        return found

    that = "slices with several replicas are at work"
    return _when(bed, that, [bed.logs], at_work, lambda: choose(found[0]))


def after_a_part(bed: Bed, choose):
    """Here `choose` is given the node that has saved a part of a split lap. It does not lead."""
    found = []

    def is_a_part(step, epoch):
        if _is_mid_lap(step, epoch) and step["part"] is not None:
            found[:] = {bed.logs.replicas[step["hold"]]} - {step["node"]}
        return found

    that = "a part of a split lap is accepted"
    return _when(bed, that, [bed.logs], is_a_part, lambda: choose(bed.node(found[0])))


def between_copies(bed: Bed, choose):
    """One node's fsyncs are held up, until something that it is writing is saved on another."""

    def aim():
        thaw(victims := mid_lap(bed, choose))
        slow = victims[0] if victims[0] in bed.nodes else bed.worker()
        tampering = slow.tamper_with_fsync("delay_enter=600s")
        hit = wait_for(lambda: _holds_up_a_second_copy(bed, slow), 1.5)
        if hit:
            time.sleep(1)  # For a commit, if the cluster were content with one copy.
            freeze(victims)
        tampering.end()
        return hit and victims

    return bed.expect_soon("a second copy is held up", aim)


def _holds_up_a_second_copy(bed: Bed, node) -> bool:
    for path in bed.objects(node).iterdir():
        if not is_durable(path.name) and not path.name.endswith(".scratch"):
            with suppress(FileNotFoundError):
                content = path.read_bytes()
                others = (watcher for other, watcher in bed.watchers.items() if other is not node)
                names = [name for watcher in others for name in watcher.copies()]
                # An unfinished pack does not say where its first object ends, so try each length.
                lengths = {len(range_of(name, 0)) for name in filter(pack_of, names)}
                firsts = {digest_in(content[:length]) for length in lengths | {len(content)}}
                if firsts.intersection(map(digest_of, names)):
                    return True
    return False


def before_commit(bed: Bed, choose):
    def last_merge(step, epoch):
        return step["step"] == "merge" and len(epoch.merging) == epoch.slices > 1

    return _when(
        bed, "every lap has run, and its mass is being merged", [bed.logs], last_merge, choose
    )


def during_commit(bed: Bed, choose):
    """etcd stands still until the transaction has been sent, so its sender never hears of it."""
    before_commit(bed, lambda: bed.members)
    time.sleep(0.5)
    victims = choose()
    freeze(victims)
    thaw([member for member in bed.members if member not in victims])
    return victims


def after_commit(bed: Bed, choose):
    return _in_etcd(bed, "an epoch is committed", lambda _, kind, __: kind == "epochs", choose)


ALL = [
    during_upload,
    during_ingest,
    mid_lap,
    between_copies,
    before_commit,
    during_commit,
    after_commit,
]
