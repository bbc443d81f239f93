"""Faults at random: any of them, at any moment, and often two at once."""

from contextlib import ExitStack

from . import harm, moments
from .bed import SPECS, Bed
from .steps import expect_repair, victims


def _anyone(bed: Bed) -> list:
    who = bed.rng.choices(["worker", "leader", "member", "everything"], [5, 4, 3, 1])[0]
    return victims(bed, who)


def _to_processes(bed: Bed):
    fault = bed.rng.choice([harm.kill, harm.power_loss, harm.power_loss, harm.pause])
    if bed.rng.random() < 0.5:
        return fault(bed, bed.rng.choice(moments.ALL)(bed, lambda: _anyone(bed)))
    return fault(bed, bed.rng.sample(bed.hosts, bed.rng.choice([1, 1, 2, 3])))


def _to_network(bed: Bed):
    side = bed.rng.sample(bed.hosts, bed.rng.choice([1, 2, 4]))
    match bed.rng.randrange(6):
        case 0:
            return harm.flapping(bed, side)
        case 1:
            return harm.garbled_wire(bed, side[0])
        case 2:
            return harm.partition(bed, side[:1], [bed.rng.choice(bed.others(side[0]))])
    return harm.partition(bed, side, ways=bed.rng.choice(["both", "both", "in", "out"]))


def _to_a_disk(bed: Bed):
    fault = bed.rng.choice([harm.empty_disk, harm.old_disk, harm.full_disk, harm.failing_fsync])
    return fault(bed, bed.rng.choice(bed.nodes if fault is harm.failing_fsync else bed.hosts))


def soak(bed: Bed, faults: int, replicated: bool):
    """Copies are destroyed on one machine at a time, with a repair between: two is what is kept."""
    if replicated:
        bed.start_with_replicated_slices()
    else:
        bed.start_with_traffic()
        bed.traffic.add_child_job(SPECS[2], shared_files=True)
    while bed.faults < faults:
        kinds = bed.rng.choice(
            [[_to_processes]] * 3
            + [[_to_network], [_to_processes, _to_network], [_to_processes, _to_network]]
            + [[_to_a_disk], [_to_a_disk, _to_network]]
        )
        with ExitStack() as stack:
            for kind in kinds:
                stack.enter_context(kind(bed))
                bed.sleep(0, 1)
            bed.sleep(0, 5)
        if _to_a_disk in kinds:
            expect_repair(bed)
            bed.expect_members_caught_up()
        elif bed.rng.random() < 0.5:
            bed.expect_progress("between faults")
    bed.traffic.finish()
    bed.expect_no_litter(".upload-")
