"""Faults aimed at the replicas of a job's slices, and at the parts of its split laps."""

import time
from dataclasses import replace

from . import harm, moments
from .bed import MIB, SPECS, Bed
from .catalogue import Spec
from .steps import expect_done, expect_repair, struck, victims


def faults_before_the_first_lap(bed: Bed):
    """Once a job's data is stored, its schedule is made, and then its slices are loaded."""
    bed.start(memory_bytes=128 * MIB, link_rate="2Gbit")
    spec = Spec(rows=100_000, features=2000, classes=25_000, epochs=1, block_width=32, nnz=120)
    faults = [(harm.kill, "worker"), (harm.pause, "worker"), (harm.pause, "leader")]
    steps = []
    for kind in ("data", "placement"):
        for serial, (fault, who) in enumerate([*faults, (harm.partition, "worker")]):
            with bed.listening(bed.logs, lambda step, _: steps.append(step)):
                frozen, accepted = struck(bed, kind, who, spec, f"{kind}-{serial}/0")
            with fault(bed, frozen):
                if fault is harm.partition:
                    harm.thaw(frozen)
                job = accepted()
                is_late = any(it["job"] == job.number and it["step"] == "accept" for it in steps)
                bed.expect("the fault comes before any lap is accepted", not is_late)
                is_early = not bed.job_state(job.number, "epochs/1")
                bed.expect("the fault comes before the first commit", is_early)
                expect_done(bed, job, f"despite a {fault.__name__} of a {who} at its {kind}")
            bed.expect_all_up()
            bed.client.ask("predict", job, 4)
            bed.client.delete(job)


def next_replicas(slices: list[list]) -> list:
    """The nodes to which the first replica of the first slice passes its class blocks."""
    first = slices[0][0]
    after_its_run = next((replicas for replicas in slices if first not in replicas), slices[1])
    return [node for node in after_its_run if node is not first]


def faults_in_replicated_slices(bed: Bed):
    """A block may go to any replica of the next slice. A slice loses one replica, and then all."""
    bed.start_with_replicated_slices()
    for fault, choose in (
        (harm.power_loss, lambda slices: slices[0][:1]),
        (harm.pause, lambda slices: slices[-1][-1:]),
        (harm.kill, lambda slices: slices[0]),
    ):
        with fault(bed, moments.mid_lap_on_replicated_slices(bed, choose)):
            time.sleep(5)
        expect_repair(bed)
    for ways in ("both", "out"):
        slices = bed.expect_soon("slices have several replicas", bed.replicated_placements)[0]
        with harm.partition(bed, slices[0][:1], next_replicas(slices)[-1:], ways):
            time.sleep(3)
            bed.expect_progress(f"while a link between two slices is cut, {ways}")
    # The replicas of one slice add up their mass at the end of each epoch.
    slices = bed.expect_soon("slices have several replicas", bed.replicated_placements)[0]
    replicas = max(slices, key=len)
    with harm.partition(bed, replicas[:1], replicas[1:2]):
        time.sleep(3)
        bed.expect_progress("while a link between the replicas of one slice is cut")


def parts_of_split_laps_are_lost(bed: Bed):
    """A part has one copy until its lap is combined. The node that has it fails, or the leader."""
    bed.start_with_traffic([replace(SPECS[0], part_rows=100)])
    dropped = []

    def note_drop(step, _):
        if step["step"] == "drop" and step["part"] is not None:
            dropped.append(step)

    def a_part_is_dropped(fault):
        dropped.clear()
        with fault(bed, moments.after_a_part(bed, lambda replica: [replica])):
            time.sleep(4)
            bed.expect_progress("without the node that had a part")
        expect_repair(bed)
        return dropped

    with bed.listening(bed.logs, note_drop):
        for fault in (harm.power_loss, harm.pause):
            # The other parts may be ready, and be combined with this one, before the fault lands.
            that = f"a {fault.__name__} takes a part away"
            bed.expect_soon(that, lambda fault=fault: a_part_is_dropped(fault))
    with harm.kill(bed, moments.after_a_part(bed, lambda _: victims(bed, "leader"))):
        bed.expect_progress("without the leader that accepted a part")
