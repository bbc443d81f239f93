"""Faults as a job is submitted, for each source of its data or weights."""

import shutil
import time
from dataclasses import replace

from . import harm
from .bed import SPECS, Bed
from .catalogue import DENSE, PRICED, TABLE, TEXT
from .clients import Job
from .record import spawn
from .steps import struck, trained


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
        (replace(local, form=TABLE), ["--shared"]),
        (replace(local, form=DENSE, part_rows=40), []),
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
