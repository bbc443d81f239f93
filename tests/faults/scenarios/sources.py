"""Faults as a job is submitted, for each source of its data or weights."""

import functools
import itertools
import shutil
import time
from dataclasses import replace

from .. import inject, triggers
from ..clients import Job
from ..cluster import SPECS, Cluster
from ..datasets import DENSE, PRICED, TABLE, TEXT
from ..record import spawn
from .common import expect_done, expect_repair, submit_and_freeze, trained, victims


def every_source_of_data(cluster: Cluster):
    """Submits a job from each source of data or weights, with a power loss as it is submitted."""
    cluster.start_with_traffic()
    local = replace(SPECS[2], rows=2400, epochs=4)
    shared, text = replace(local, form=PRICED), replace(local, form=TEXT)
    parts = sorted((cluster.datasets.data(local) / "train").iterdir())
    for node, part in zip(cluster.nodes, parts, strict=True):
        (node.home / "parts").mkdir()
        shutil.copy(part, node.home / "parts")
    parent = trained(cluster, shared.parent, "parent/0")
    ways = [
        (shared, ["--shared"]),
        (local, ["--local-parts", len(parts)]),
        (text, []),
        (replace(local, form=TABLE), ["--shared"]),
        (replace(local, form=DENSE, part_rows=40), []),
        (replace(shared.parent, epochs=4), ["--data-of", parent.number]),
        (replace(shared, warm=1), ["--warm-start", parent.number]),
    ]
    for serial, (spec, options) in enumerate(ways):
        who = cluster.rng.choice(["worker", "leader", "everything"][: 2 if spec is local else 3])
        frozen, accepted = submit_and_freeze(
            cluster, "submission", who, spec, f"way-{serial}/0", *options
        )
        with inject.power_loss(cluster, frozen):
            time.sleep(5 if spec is local else 1)  # Long enough for a part's node to be missed.
        job = accepted()
    cluster.client.delete(parent)
    _expect_wait_to_outlast_a_blackout(cluster, job)


def validation_and_a_parent_folder(cluster: Cluster):
    """Jobs start from a model's folder, and are validated. The cluster has the only copies of both.

    One job meets a blackout as it is submitted and loses a disk afterwards. The others lose the
    node that is scoring their validation rows, or the leader.
    """
    cluster.start_with_traffic()
    spec = replace(SPECS[0], rows=20_000, epochs=2, warm=1)
    options = ["--warm-start", cluster.datasets.parent_model(spec), "--shared"]
    options += ["--validation", cluster.datasets.validation_rows(spec)]
    frozen, accepted = submit_and_freeze(
        cluster, "submission", "everything", spec, "folder/0", *options
    )
    with inject.power_loss(cluster, frozen):
        time.sleep(1)
    job = accepted()
    block = cluster.job_state(job.number, "parent")["blocks"][0]["digest"]
    with inject.empty_disk(cluster, cluster.copies_of(block)[0][0]):
        pass
    expect_done(cluster, job, "despite a blackout and a lost disk")
    expect_repair(cluster)

    serials = itertools.count()

    def interrupts_a_validation(fault, choose) -> bool:
        key, jobs = f"validated/{next(serials)}", []

        def submit():
            spawn(lambda: jobs.append(cluster.traffic.submit(spec, key, *options)))

        with fault(cluster, triggers.in_a_job(cluster, "Validate", "validated", choose, submit)):
            cluster.expect_fresh_view()
            progress = cluster.job_state(jobs[0].number, "progress")
            expect_done(cluster, jobs[0], f"despite a {fault.__name__} during its validation")
        cluster.expect_all_up()
        return not isinstance(progress["validation"], dict)

    for fault, choose in (
        (inject.power_loss, lambda scorer, _: [scorer]),
        (inject.kill, lambda *_: victims(cluster, "leader")),
    ):
        # On a busy machine the validation may end before the fault lands.
        that = f"a {fault.__name__} interrupts a validation"
        cluster.expect_soon(that, functools.partial(interrupts_a_validation, fault, choose))


def _expect_wait_to_outlast_a_blackout(cluster: Cluster, job: Job):
    """The blackout lasts longer than the 20 s after which other commands give up."""
    calls = []
    with inject.power_loss(cluster, cluster.hosts):
        spawn(lambda: calls.append(cluster.client.wait(job)))
        time.sleep(22)
    (call,) = cluster.expect_soon("`wait` returns", lambda: calls)
    state = (call["answer"] or {}).get("state")
    cluster.expect(f"`wait` ends with the job: {state} {call['error']}", state == "done")
