"""The checks can fail: on nodes with failpoints, and on doctored records."""

import pickle
import time
from dataclasses import replace
from pathlib import Path

from . import checks, harm, record, scenarios
from .bed import SPECS, Bed
from .clients import ENDED
from .doctored import DOCTORINGS

# The record to doctor comes from here, since it has several terms and destroyed copies.
DOCTORED_SCENARIO = "nodes_return_with_empty_and_old_disks"


def _no_fault(bed: Bed):
    bed.start_with_traffic()


def _power_loss(bed: Bed):
    bed.start_with_traffic()
    with harm.power_loss(bed, bed.nodes):
        time.sleep(1)


def _split_laps(bed: Bed):
    bed.start()
    job = bed.traffic.submit(replace(SPECS[0], part_rows=20), "split/0")
    bed.expect_soon("the job ends", lambda: bed.client.status(job) and job.state in ENDED, 0.3)


# A debug build obeys ROTAMAX_FAILPOINT. For each: what is done, and the checks that may catch it.
FAILPOINTS = {
    "fencing-off": (
        scenarios.paused_leader,
        {"only_the_leader_writes", "one_writer_and_none_after_its_fence"},
    ),
    "one-copy": (_no_fault, {"saved_means_two_machines"}),
    "fsync-off": (_power_loss, {"saved_means_two_machines"}),
    "mass-twice": (_no_fault, {"commits_equal_the_reference"}),
    "part-twice": (_split_laps, {"jobs_finish_and_can_be_read"}),
}


def is_caught(failpoint: str, violations: dict[str, list[str]]) -> bool:
    found = [each for check in FAILPOINTS[failpoint][1] for each in violations.get(check, [])]
    if failpoint == "part-twice":
        # The cluster itself must notice: the job fails, says why, and commits nothing wrong.
        is_named = any("counted twice" in each for each in found)
        return is_named and "commits_equal_the_reference" not in violations
    return bool(found)


def uncaught_doctorings(folder: Path) -> list[str]:
    # Unpickling a copy of the record is many times faster than `deepcopy`.
    pickled = pickle.dumps(record.load(folder))
    missed = [check.__name__ for check in checks.CHECKS]
    missed = [f"nothing tests {name}" for name in missed if name not in dict(DOCTORINGS)]
    for check, doctor in DOCTORINGS:
        doctor(doctored := pickle.loads(pickled))
        if check not in checks.violations(checks.Run(doctored)):
            missed.append(f"{check} missed that {doctor.__name__}")
    return missed
