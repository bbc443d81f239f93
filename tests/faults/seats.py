"""Faults at how a job gets under way and goes round: its sources, its trial, and its hops."""

import shutil
import time
from dataclasses import replace

from . import harm, moments
from .bed import MIB, SPECS, Bed
from .catalogue import PRICED, TEXT, Spec
from .clients import Job
from .record import spawn
from .steps import expect_done, expect_repair, struck, trained


def every_way_in(bed: Bed):
    """Each source of data or weights, with a power loss as its job is submitted."""
    bed.start_with_traffic()
    local = replace(SPECS[2], rows=2400, epochs=4)
    shared, text = replace(local, form=PRICED), replace(local, form=TEXT)
    parts = sorted((bed.catalogue.data(local) / "train").iterdir())
    for node, part in zip(bed.nodes, parts, strict=True):
        (node.home / "parts").mkdir()
        shutil.copy(part, node.home / "parts")
    elder = trained(bed, shared.parent, "elder/0")
    ways = [
        (shared, ["--shared"]),
        (local, ["--local-parts", len(parts)]),
        (text, []),
        (replace(shared.parent, epochs=4), ["--data-of", elder.number]),
        (replace(shared, warm=1), ["--warm-start", elder.number]),
    ]
    for serial, (spec, options) in enumerate(ways):
        who = bed.rng.choice(["worker", "leader", "everything"][: 2 if spec is local else 3])
        frozen, accepted = struck(bed, "submission", who, spec, f"way-{serial}/0", *options)
        with harm.power_loss(bed, frozen):
            time.sleep(5 if spec is local else 1)  # Long enough for a part's node to be missed.
        job = accepted()
    bed.client.delete(elder)
    _expect_wait_to_outlast_a_blackout(bed, job)


def _expect_wait_to_outlast_a_blackout(bed: Bed, job: Job):
    """It lasts longer than the 20 s after which other commands give up."""
    calls = []
    with harm.power_loss(bed, bed.hosts):
        spawn(lambda: calls.append(bed.client.wait(job)))
        time.sleep(22)
    (call,) = bed.expect_soon("`wait` returns", lambda: calls)
    state = (call["answer"] or {}).get("state")
    bed.expect(f"`wait` ends with the job: {state} {call['error']}", state == "done")


def faults_in_the_trial(bed: Bed):
    """Nodes are timed between the storing of a job's data and its first ring, if it looks long."""
    bed.start(memory_bytes=128 * MIB, link_rate="2Gbit")
    spec = Spec(rows=100_000, features=2000, classes=25_000, epochs=1, block_width=32, nnz=120)
    faults = [(harm.kill, "worker"), (harm.pause, "worker"), (harm.pause, "leader")]
    for serial, (fault, who) in enumerate([*faults, (harm.partition, "worker")]):
        frozen, accepted = struck(bed, "data", who, spec, f"trial-{serial}/0")
        bed.expect("the fault comes before the first ring", not bed.rings())
        with fault(bed, frozen):
            if fault is harm.partition:
                harm.thaw(frozen)
            job = accepted()
            expect_done(bed, job, f"despite a {fault.__name__} of a {who} in its trial")
        bed.expect_all_up()
        bed.client.ask("predict", job, 4)
        bed.client.delete(job)


def faults_in_a_braid(bed: Bed):
    """A block may hop to any holder of the next slice, so each fault is aimed at such holders."""
    bed.start_with_braids()
    for fault, choose in (
        (harm.power_loss, lambda slices: slices[0][:1]),
        (harm.pause, lambda slices: slices[-1][-1:]),
        (harm.kill, lambda slices: slices[0]),
    ):
        with fault(bed, moments.mid_hop(bed, choose)):
            time.sleep(5)
        expect_repair(bed)
    for ways in ("both", "out"):
        slices = bed.expect_soon("there is a braid", bed.braids)[0]
        with harm.partition(bed, slices[0][:1], slices[1][-1:], ways):
            time.sleep(3)
            bed.expect_progress(f"while a link between two strands is cut, {ways}")
