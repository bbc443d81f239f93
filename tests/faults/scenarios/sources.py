"""Faults as a job is submitted, for each source of its data or weights."""

import shutil
import time
from dataclasses import replace

from .. import inject
from ..clients import Job
from ..cluster import SPECS, Cluster
from ..datasets import DENSE, PRICED, TABLE, TEXT
from ..record import spawn
from .common import submit_and_freeze, trained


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


def _expect_wait_to_outlast_a_blackout(cluster: Cluster, job: Job):
    """The blackout lasts longer than the 20 s after which other commands give up."""
    calls = []
    with inject.power_loss(cluster, cluster.hosts):
        spawn(lambda: calls.append(cluster.client.wait(job)))
        time.sleep(22)
    (call,) = cluster.expect_soon("`wait` returns", lambda: calls)
    state = (call["answer"] or {}).get("state")
    cluster.expect(f"`wait` ends with the job: {state} {call['error']}", state == "done")
