"""Faults aimed at each step of a job on raw text, while other jobs train and are queried."""

import itertools
import time
from contextlib import ExitStack, contextmanager
from dataclasses import replace

from . import harm, moments
from .bed import SPECS, Bed
from .catalogue import LISTINGS, Spec
from .steps import expect_repair, victims

# Its features are chosen from the data, so it is read twice. A warm start keeps its parent's.
_SMALL = Spec(rows=2400, features=3000, classes=120, epochs=2, block_width=4, form=LISTINGS)
# This one has many small class blocks, and split laps.
_LARGER = replace(_SMALL, rows=12_000, features=20_000, classes=600, epochs=4, part_rows=300)
_USERS = "retrainer"


def _runner(bed: Bed, runner, supplier) -> list:
    return [runner]


def _supplier(bed: Bed, runner, supplier) -> list:
    """A node that has some of the step's input. It may have the only copy."""
    return [supplier or bed.rng.choice(bed.nodes)]


def _leader(bed: Bed, *_) -> list:
    return victims(bed, "leader")


def _runner_and_leader(bed: Bed, runner, supplier) -> list:
    return list({runner, *_leader(bed)})


def _everything(bed: Bed, *_) -> list:
    return bed.hosts


@contextmanager
def _partition(bed: Bed, frozen: list):
    with harm.partition(bed, frozen, ways=bed.rng.choice(["both", "both", "in", "out"])):
        harm.thaw(frozen)
        yield


@contextmanager
def _broken_link(bed: Bed, frozen: list):
    peer = bed.rng.choice([node for node in bed.nodes if node not in frozen])
    with harm.partition(bed, frozen, [peer]):
        harm.thaw(frozen)
        yield


@contextmanager
def _empty_disk(bed: Bed, frozen: list):
    """Two copies are kept, so the lost ones are made again before the next fault."""
    with harm.empty_disk(bed, *frozen):
        yield
    expect_repair(bed)


@contextmanager
def _full_disk(bed: Bed, frozen: list):
    with harm.full_disk(bed, *frozen):
        frozen[0].disk.fill()
        harm.thaw(frozen)
        yield


@contextmanager
def _lost_outputs(bed: Bed, frozen: list):
    """One task is held up while the others of its step end. Then their nodes lose power.

    The next step cannot have read their outputs yet, so these must be made again.
    """
    time.sleep(0.4)
    spared = frozen + _leader(bed)
    with harm.power_loss(bed, [node for node in bed.nodes if node not in spared]):
        harm.thaw(frozen)
        yield


# The steps in their order, with the faults that the short scenario aims at them.
_AIMS = [
    ("ListParts", harm.kill, _runner),
    ("Parse", harm.power_loss, _runner),
    ("Parse", _lost_outputs, _runner),
    ("MergeSummaries", harm.pause, _supplier),
    ("CountTerms", _partition, _supplier),
    ("NumberFeatures", harm.kill, _runner),
    ("ParseAgain", harm.kill, _leader),
    ("Scatter", _empty_disk, _runner),
    ("Scatter", _lost_outputs, _runner),
    ("ProfileClasses", harm.pause, _runner),
    ("Assemble", harm.power_loss, _supplier),
    ("OrderClasses", _partition, _runner),
    ("MakeSchedule", harm.kill, _runner),
    ("Inherit", harm.power_loss, _runner),
    ("Lap", harm.pause, _runner),
]


def _strike(bed: Bed, step: str, fault, choose):
    return fault(bed, moments.in_a_job(bed, step, _USERS, lambda *nodes: choose(bed, *nodes)))


def _start(bed: Bed, *specs_of_users: list[Spec]):
    bed.start()
    lone = [bed.client_of(node) for node in bed.nodes[:2]]
    bed.traffic.start(SPECS, users=1, observers=[bed.client, *lone])
    for number, specs in enumerate(specs_of_users):
        bed.traffic.add_retrainer(f"{_USERS}-{number}", specs)


def _expect_a_new_job_to_train(bed: Bed, when: str):
    """A job that is submitted after this call is read, and has an epoch committed."""
    known = {key for key in bed.history.state() if key.endswith("/submission")}

    def has_trained():
        return any(
            key.endswith("/submission")
            and key not in known
            and value["user"].startswith(_USERS)
            and bed.job_state(key.split("/")[-2], "progress")["committed_epoch"]
            for key, value in bed.history.state().items()
        )

    bed.expect_soon(f"a new job of raw text trains {when}", has_trained)


def faults_in_raw_text(bed: Bed):
    """A fault or two at each step."""
    _start(bed, [_SMALL], [_SMALL], [_SMALL])
    for step, fault, choose in _AIMS:
        with _strike(bed, step, fault, choose):
            time.sleep(1.2)  # Long enough for the others to stop waiting for a silent node.


def soak_raw_text(bed: Bed, faults: int):
    """Every fault at every step, in a random order. Some are followed at once by a second."""
    _start(bed, [_SMALL], [_SMALL, _LARGER], [_LARGER])
    steps = list(dict.fromkeys(step for step, _, _ in _AIMS))
    kinds = [harm.kill, harm.pause, harm.power_loss, _partition, _broken_link]
    pairs = list(itertools.product(steps, [*kinds, _empty_disk, _full_disk, _lost_outputs]))
    bed.rng.shuffle(pairs)
    for step, fault in itertools.cycle(pairs):
        if bed.faults >= faults:
            break
        choices = [_runner, _runner, _runner, _supplier, _supplier, _leader, _leader]
        choices += [_runner_and_leader, _everything] * (fault in (harm.kill, harm.power_loss))
        choose = bed.rng.choice(choices)
        # With one node away every object still has a copy, so the others must carry on.
        is_one = choose not in (_runner_and_leader, _everything) and fault is not _lost_outputs
        with ExitStack() as stack:
            stack.enter_context(_strike(bed, step, fault, choose))
            draw = bed.rng.random()
            if is_one and draw < 0.2:
                _expect_a_new_job_to_train(bed, f"during a {fault.__name__} at {step}")
            elif is_one and draw < 0.4 and fault is not _empty_disk:
                stack.enter_context(_strike(bed, bed.rng.choice(steps), harm.kill, _runner))
            bed.sleep(0, 4)
    bed.traffic.finish()
    bed.expect_no_litter(".upload-")
