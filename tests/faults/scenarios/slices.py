"""Faults aimed at the replicas of a job's slices, and at the parts of its split laps."""

import time
from dataclasses import replace

from .. import inject, triggers
from ..cluster import MIB, SPECS, Cluster
from ..datasets import Spec
from .common import expect_done, expect_repair, submit_and_freeze, victims


def faults_before_the_first_lap(cluster: Cluster):
    """Once a job's data is stored, its schedule is made, and then its slices are loaded."""
    cluster.start(memory_bytes=128 * MIB, link_rate="2Gbit")
    spec = Spec(rows=100_000, features=2000, classes=25_000, epochs=1, block_width=32, nnz=120)
    faults = [(inject.kill, "worker"), (inject.pause, "worker"), (inject.pause, "leader")]
    steps = []
    for kind in ("data", "placement"):
        for serial, (fault, who) in enumerate([*faults, (inject.partition, "worker")]):
            with cluster.listening(cluster.logs, lambda step, _: steps.append(step)):
                frozen, accepted = submit_and_freeze(cluster, kind, who, spec, f"{kind}-{serial}/0")
            with fault(cluster, frozen):
                if fault is inject.partition:
                    inject.resume(frozen)
                job = accepted()
                is_late = any(it["job"] == job.number and it["step"] == "accept" for it in steps)
                cluster.expect("the fault comes before any lap is accepted", not is_late)
                is_early = not cluster.job_state(job.number, "epochs/1")
                cluster.expect("the fault comes before the first commit", is_early)
                expect_done(cluster, job, f"despite a {fault.__name__} of a {who} at its {kind}")
            cluster.expect_all_up()
            cluster.client.ask("predict", job, 4)
            cluster.client.delete(job)


def next_replicas(slices: list[list]) -> list:
    """Returns the nodes to which the first replica of the first slice passes its class blocks."""
    first = slices[0][0]
    after_its_run = next((replicas for replicas in slices if first not in replicas), slices[1])
    return [node for node in after_its_run if node is not first]


def faults_in_replicated_slices(cluster: Cluster):
    """A slice loses one replica and then all of them. Then links between replicas are cut."""
    cluster.start_with_replicated_slices()
    for fault, choose in (
        (inject.power_loss, lambda slices: slices[0][:1]),
        (inject.pause, lambda slices: slices[-1][-1:]),
        (inject.kill, lambda slices: slices[0]),
    ):
        with fault(cluster, triggers.mid_lap_on_replicated_slices(cluster, choose)):
            time.sleep(5)
        expect_repair(cluster)
    for ways in ("both", "out"):
        slices = cluster.expect_soon("slices have several replicas", cluster.replicated_placements)[
            0
        ]
        with inject.partition(cluster, slices[0][:1], next_replicas(slices)[-1:], ways):
            time.sleep(3)
            cluster.expect_progress(f"while a link between two slices is cut, {ways}")
    # The replicas of one slice add up their mass at the end of each epoch.
    slices = cluster.expect_soon("slices have several replicas", cluster.replicated_placements)[0]
    replicas = max(slices, key=len)
    with inject.partition(cluster, replicas[:1], replicas[1:2]):
        time.sleep(3)
        cluster.expect_progress("while a link between the replicas of one slice is cut")


def slow_replicas(cluster: Cluster):
    """A replica gets a tenth of its processor, and then the leader does."""
    cluster.start_with_traffic()
    for who in ("worker", "leader"):
        with inject.slowdown(cluster, victims(cluster, who)):
            time.sleep(3)
            cluster.expect_progress(f"while the {who} is slow")
        cluster.expect_progress(f"after the {who} was slow")


def parts_of_split_laps_are_lost(cluster: Cluster):
    """A part has one copy until its lap is combined. The node that has it fails, or the leader."""
    cluster.start_with_traffic([replace(SPECS[0], part_rows=100)])
    dropped = []

    def note_drop(step, _):
        if step["step"] == "drop" and step["part"] is not None:
            dropped.append(step)

    def a_part_is_dropped(fault):
        dropped.clear()
        with fault(cluster, triggers.after_a_part(cluster, lambda replica: [replica])):
            time.sleep(4)
            cluster.expect_progress("without the node that had a part")
        expect_repair(cluster)
        return dropped

    with cluster.listening(cluster.logs, note_drop):
        for fault in (inject.power_loss, inject.pause):
            # The other parts may be ready, and be combined with this one, before the fault lands.
            that = f"a {fault.__name__} takes a part away"
            cluster.expect_soon(that, lambda fault=fault: a_part_is_dropped(fault))
    with inject.kill(cluster, triggers.after_a_part(cluster, lambda _: victims(cluster, "leader"))):
        cluster.expect_progress("without the leader that accepted a part")
