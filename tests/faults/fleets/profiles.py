"""The profiles of `rotamax run`. Each is one run, and a list of faults."""

import time
import traceback
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

from ..cluster import MULTI_SLICE
from ..datasets import DELTA, ICEBERG, LISTINGS, VECTORS, Spec
from . import faults
from .fleet import Fleet

Fault = Callable[[Fleet], None]
NODES = 6
_SMALL = Spec(rows=3000, features=1000, classes=100, epochs=30, block_width=8)


@dataclass(frozen=True)
class Profile:
    """The `faults` come in an order that the seed decides, each after a commit."""

    faults: tuple[Fault, ...]
    last_faults: tuple[Fault, ...]  # One of them ends the list.
    in_bucket: bool = False
    spec: Spec = _SMALL
    # Slow links make the job outlast its faults, and cost no processor time.
    link_rate: str = "8Mbit"
    memory: str = "96MiB"
    first_faults: tuple[Fault, ...] = ()
    failing_requests: float = 0.0
    changes_the_data: Fault = faults.the_data_changes  # After the end.

    def play(self, fleet: Fleet, passes: int) -> None:
        spec = replace(self.spec, epochs=self.spec.epochs * passes)
        fleet.order(spec, NODES, ["--link-rate", self.link_rate, "--memory", self.memory])
        if self.failing_requests:
            fleet.place.gateway.failing = self.failing_requests
        first = fleet.start(NODES // 2)
        fleet.await_that("half have come", lambda: any("3 of 6 nodes" in it.log() for it in first))
        fleet.start(1, "other options", "-C", 0.5)[0].wait()
        # A job that was content with half of the machines would begin now.
        time.sleep(2.5)
        fleet.start(NODES - len(first))
        orders = [fleet.rng.sample(self.faults, len(self.faults)) for _ in range(passes)]
        for fault in sum(orders, list(self.first_faults)):
            fleet.expect_commits(f"before {fault.__name__}")
            time.sleep(fleet.rng.uniform(0, 0.3))
            fault(fleet)
        fleet.expect_commits("after the faults")
        fleet.rng.choice(self.last_faults)(fleet)
        fleet.await_that("the run has a result", fleet.state.has_result)
        for machine in fleet.running():
            machine.wait()
        fleet.start(1, "later")[0].wait()
        fleet.start(1, "other options", "-C", 0.5)[0].wait()
        self.changes_the_data(fleet)
        fleet.start(1, "later")[0].wait()
        fleet.record_what_is_left()
        fleet.recorder.add("settled")


_SHORT = Profile(
    (
        faults.leader_is_replaced,
        faults.leader_is_paused,
        faults.a_third_is_replaced,
        faults.all_are_replaced,
    ),
    (faults.writer_is_replaced, faults.writer_is_paused),
)
_ROUGH = Profile(
    (
        *_SHORT.faults,
        faults.all_start_again,
        faults.leader_loses_power,
        faults.a_third_is_paused,
        faults.a_third_is_reclaimed,
        faults.all_are_paused_and_others_come,
        faults.all_are_replaced_and_then_one_in_ingest,
    ),
    (*_SHORT.last_faults, faults.all_are_replaced_with_the_writer),
    spec=Spec(rows=2400, features=3000, classes=120, epochs=70, block_width=8, form=LISTINGS),
    link_rate="12Mbit",
)
_DELTA = replace(
    _ROUGH, spec=replace(_ROUGH.spec, form=DELTA), changes_the_data=faults.a_label_gets_a_name
)
_PUBLISHING = Profile(
    (),
    (faults.each_attempt_at_the_model_is_broken,),
    spec=Spec(rows=6000, features=100_000, classes=100, epochs=4, block_width=8),
    link_rate="4Mbit",
)
PROFILES = {
    "run-folder": _SHORT,
    "run-bucket": replace(_SHORT, in_bucket=True),
    "run-publish-folder": _PUBLISHING,
    "run-publish-bucket": replace(_PUBLISHING, in_bucket=True),
    "run-rough-folder": _ROUGH,
    "run-rough-bucket": replace(
        _ROUGH,
        faults=(*_ROUGH.faults, faults.the_bucket_fails),
        in_bucket=True,
        spec=replace(_ROUGH.spec, form=VECTORS, epochs=130),
        failing_requests=0.02,
    ),
    "run-delta": replace(_DELTA, in_bucket=True),
    "run-iceberg": replace(_DELTA, spec=replace(_DELTA.spec, form=ICEBERG)),
    # The other jobs are so small that one node trains them.
    "run-slices": replace(
        _ROUGH, spec=replace(MULTI_SLICE, epochs=50), link_rate="100Mbit", memory="48MiB"
    ),
    "run-backups": replace(
        _SHORT,
        faults=(faults.all_are_reclaimed, faults.all_are_replaced_and_backups_are_damaged),
        last_faults=(faults.all_are_replaced_with_the_writer,),
        in_bucket=True,
    ),
    "run-warm": replace(_SHORT, last_faults=_ROUGH.last_faults, spec=replace(_SMALL, warm=1)),
    # The loss of one machine loses no data, so the job must finish.
    "run-changed": Profile(
        (faults.leader_is_replaced,), _SHORT.last_faults, first_faults=(faults.the_data_changes,)
    ),
}


def play(name: str, binary: Path, folder: Path, seed: int, passes: int) -> None:
    """Runs a profile and leaves its record. This process is already inside its namespaces."""
    fleet = Fleet(binary, folder, seed, PROFILES[name].in_bucket)
    try:
        PROFILES[name].play(fleet, passes)
    except Exception:
        that = f"the profile runs to its end\n{traceback.format_exc(-3)}"
        fleet.recorder.add("expect", that=that, ok=False)
    fleet.record_references()
