"""Faults aimed at each step of a job on raw text, while other jobs train and are queried."""

import itertools
import time
from contextlib import ExitStack, contextmanager
from dataclasses import replace

from .. import inject, triggers
from ..cluster import SPECS, Cluster
from ..datasets import LISTINGS, Spec
from .common import expect_repair, victims

# Its features are chosen from the data, so it is read twice. A warm start keeps its parent's.
_SMALL = Spec(rows=2400, features=3000, classes=120, epochs=2, block_width=4, form=LISTINGS)
# This one has many small class blocks, and split laps.
_LARGER = replace(_SMALL, rows=12_000, features=20_000, classes=600, epochs=4, part_rows=300)
_USERS = "retrainer"


def _runner(cluster: Cluster, runner, supplier) -> list:
    """Chooses the node that runs the step."""
    return [runner]


def _supplier(cluster: Cluster, runner, supplier) -> list:
    """Chooses a node that has some of the step's input, and may have the only copy."""
    return [supplier or cluster.rng.choice(cluster.nodes)]


def _leader(cluster: Cluster, *_) -> list:
    return victims(cluster, "leader")


def _runner_and_leader(cluster: Cluster, runner, supplier) -> list:
    return list({runner, *_leader(cluster)})


def _everything(cluster: Cluster, *_) -> list:
    return cluster.hosts


@contextmanager
def _partition(cluster: Cluster, frozen: list):
    with inject.partition(cluster, frozen, ways=cluster.rng.choice(["both", "both", "in", "out"])):
        inject.resume(frozen)
        yield


@contextmanager
def _broken_link(cluster: Cluster, frozen: list):
    peer = cluster.rng.choice([node for node in cluster.nodes if node not in frozen])
    with inject.partition(cluster, frozen, [peer]):
        inject.resume(frozen)
        yield


@contextmanager
def _empty_disk(cluster: Cluster, frozen: list):
    """Only two copies are kept, so this waits for the lost ones to be made again."""
    with inject.empty_disk(cluster, *frozen):
        yield
    expect_repair(cluster)


@contextmanager
def _full_disk(cluster: Cluster, frozen: list):
    with inject.full_disk(cluster, *frozen):
        frozen[0].disk.fill()
        inject.resume(frozen)
        yield


@contextmanager
def _lost_outputs(cluster: Cluster, frozen: list):
    """Holds up one task while the others of its step end, and then cuts their nodes' power.

    The next step cannot have read their outputs yet, so those must be made again.
    """
    time.sleep(0.4)
    spared = frozen + _leader(cluster)
    with inject.power_loss(cluster, [node for node in cluster.nodes if node not in spared]):
        inject.resume(frozen)
        yield


# The steps in their order, with the faults that the short scenario aims at them.
_STEPS_AND_FAULTS = [
    ("ListParts", inject.kill, _runner),
    ("Parse", inject.power_loss, _runner),
    ("Parse", _lost_outputs, _runner),
    ("MergeSummaries", inject.pause, _supplier),
    ("CountTerms", _partition, _supplier),
    ("NumberFeatures", inject.kill, _runner),
    ("ParseAgain", inject.kill, _leader),
    ("Scatter", _empty_disk, _runner),
    ("Scatter", _lost_outputs, _runner),
    ("ProfileClasses", inject.pause, _runner),
    ("Assemble", inject.power_loss, _supplier),
    ("OrderClasses", _partition, _runner),
    ("MakeSchedule", inject.kill, _runner),
    ("Inherit", inject.power_loss, _runner),
    ("Lap", inject.pause, _runner),
]


def _inject_at(cluster: Cluster, step: str, fault, choose):
    return fault(
        cluster, triggers.in_a_job(cluster, step, _USERS, lambda *nodes: choose(cluster, *nodes))
    )


def _start(cluster: Cluster, *specs_of_users: list[Spec]):
    cluster.start()
    pinned = [cluster.client_of(node) for node in cluster.nodes[:2]]
    cluster.traffic.start(SPECS, users=1, observers=[cluster.client, *pinned])
    for number, specs in enumerate(specs_of_users):
        cluster.traffic.add_retrainer(f"{_USERS}-{number}", specs)


def _expect_a_new_job_to_train(cluster: Cluster, when: str):
    """Expects a job that is submitted after this call to be ingested and to commit an epoch."""
    known = {key for key in cluster.history.state() if key.endswith("/submission")}

    def has_trained():
        return any(
            key.endswith("/submission")
            and key not in known
            and value["user"].startswith(_USERS)
            and cluster.job_state(key.split("/")[-2], "progress")["committed_epoch"]
            for key, value in cluster.history.state().items()
        )

    cluster.expect_soon(f"a new job of raw text trains {when}", has_trained)


def faults_in_raw_text(cluster: Cluster):
    """Injects one or two faults at each step."""
    _start(cluster, [_SMALL], [_SMALL], [_SMALL])
    for step, fault, choose in _STEPS_AND_FAULTS:
        with _inject_at(cluster, step, fault, choose):
            time.sleep(1.2)  # Long enough for the others to stop waiting for a silent node.


def new_leaders_adopt_ingest(cluster: Cluster):
    """Takes the leader away while text is counted, scattered and assembled."""
    _start(cluster, [_LARGER], [_LARGER])
    adoptions = []

    def note(step, _):
        if step["step"] == "adopt" and int(step["receipts"]):
            adoptions.append(step)

    faults = [("CountTerms", inject.kill), ("Scatter", _partition), ("Assemble", inject.power_loss)]
    with cluster.listening(cluster.logs, note):
        for step, fault in faults:
            adoptions.clear()
            with _inject_at(cluster, step, fault, _leader):
                cluster.expect_soon(f"a new leader adopts ingest at {step}", lambda: adoptions)
    _expect_a_new_job_to_train(cluster, "after the changes of leader")


def soak_raw_text(cluster: Cluster, faults: int):
    """Injects every fault at every step, in a random order. A second follows some at once."""
    _start(cluster, [_SMALL], [_SMALL, _LARGER], [_LARGER])
    steps = list(dict.fromkeys(step for step, _, _ in _STEPS_AND_FAULTS))
    kinds = [inject.kill, inject.pause, inject.power_loss, _partition, _broken_link]
    pairs = list(itertools.product(steps, [*kinds, _empty_disk, _full_disk, _lost_outputs]))
    cluster.rng.shuffle(pairs)
    for step, fault in itertools.cycle(pairs):
        if cluster.faults >= faults:
            break
        choices = [_runner, _runner, _runner, _supplier, _supplier, _leader, _leader]
        choices += [_runner_and_leader, _everything] * (fault in (inject.kill, inject.power_loss))
        choose = cluster.rng.choice(choices)
        # With one node away every object still has a copy, so the others must carry on.
        is_one = choose not in (_runner_and_leader, _everything) and fault is not _lost_outputs
        with ExitStack() as stack:
            stack.enter_context(_inject_at(cluster, step, fault, choose))
            draw = cluster.rng.random()
            if is_one and draw < 0.2:
                _expect_a_new_job_to_train(cluster, f"during a {fault.__name__} at {step}")
            elif is_one and draw < 0.4 and fault is not _empty_disk:
                stack.enter_context(
                    _inject_at(cluster, cluster.rng.choice(steps), inject.kill, _runner)
                )
            cluster.sleep(0, 4)
    cluster.traffic.finish()
    cluster.expect_no_leaked_copies(".upload-")
