"""Shows that the checks can fail, by running nodes that have a deliberate bug switched on."""

import time
from dataclasses import replace

from . import inject, scenarios
from .clients import ENDED
from .cluster import SPECS, Cluster


def _no_fault(cluster: Cluster):
    cluster.start_with_traffic()


def _power_loss(cluster: Cluster):
    cluster.start_with_traffic()
    with inject.power_loss(cluster, cluster.nodes):
        time.sleep(1)


def _split_laps(cluster: Cluster):
    cluster.start()
    job = cluster.traffic.submit(replace(SPECS[0], part_rows=20), "split/0")
    cluster.expect_soon(
        "the job ends", lambda: cluster.client.status(job) and job.state in ENDED, 0.3
    )


# A debug build obeys ROTAMAX_FAILPOINT. Each failpoint has a scenario, and the checks that may
# catch it.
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
