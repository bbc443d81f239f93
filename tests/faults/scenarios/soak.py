"""The soak, which injects any fault at any time, and often two at once."""

from contextlib import ExitStack
from dataclasses import dataclass

from .. import inject, triggers
from ..cluster import SPECS, Cluster
from ..datasets import JobOverrides
from .common import expect_repair, victims
from .raw_text import soak_raw_text


def _anyone(cluster: Cluster) -> list:
    who = cluster.rng.choices(["worker", "leader", "member", "everything"], [5, 4, 3, 1])[0]
    return victims(cluster, who)


def _to_processes(cluster: Cluster):
    fault = cluster.rng.choice([inject.kill, inject.power_loss, inject.power_loss, inject.pause])
    if cluster.rng.random() < 0.5:
        return fault(cluster, cluster.rng.choice(triggers.ALL)(cluster, lambda: _anyone(cluster)))
    return fault(cluster, cluster.rng.sample(cluster.hosts, cluster.rng.choice([1, 1, 2, 3])))


def _to_network(cluster: Cluster):
    side = cluster.rng.sample(cluster.hosts, cluster.rng.choice([1, 2, 4]))
    match cluster.rng.randrange(6):
        case 0:
            return inject.flapping(cluster, side)
        case 1:
            return inject.corrupted_packets(cluster, side[0])
        case 2:
            return inject.partition(
                cluster, side[:1], [cluster.rng.choice(cluster.others(side[0]))]
            )
    return inject.partition(cluster, side, ways=cluster.rng.choice(["both", "both", "in", "out"]))


def _to_a_disk(cluster: Cluster):
    fault = cluster.rng.choice(
        [inject.empty_disk, inject.old_disk, inject.full_disk, inject.failing_fsync]
    )
    return fault(
        cluster,
        cluster.rng.choice(cluster.nodes if fault is inject.failing_fsync else cluster.hosts),
    )


@dataclass(frozen=True)
class Soak(JobOverrides):
    """The options of `python -m faults soak`. Calling it runs the soak on a cluster."""

    faults: int
    replicated: bool
    text: bool

    @property
    def name(self) -> str:
        flags = ["replicated"] * self.replicated + ["steps-of-text"] * self.text
        words = ["soak", self.faults, self.data, self.recipe, *flags, self.split_laps and "split"]
        return "-".join(str(word) for word in words if word)

    def __call__(self, cluster: Cluster):
        cluster.traffic.adjust = self.adjust
        if self.text:
            soak_raw_text(cluster, self.faults)
        else:
            _soak(cluster, self.faults, self.replicated)


def _soak(cluster: Cluster, faults: int, replicated: bool):
    """Injects faults at random until there have been this many.

    Only two copies of each object are kept. So copies are destroyed on one machine at a time, and
    are made again before the next such fault.
    """
    if replicated:
        cluster.start_with_replicated_slices()
    else:
        cluster.start_with_traffic()
        cluster.traffic.add_user_of_derived_jobs(SPECS[2], shared_files=True)
    while cluster.faults < faults:
        kinds = cluster.rng.choice(
            [[_to_processes]] * 3
            + [[_to_network], [_to_processes, _to_network], [_to_processes, _to_network]]
            + [[_to_a_disk], [_to_a_disk, _to_network]]
        )
        with ExitStack() as stack:
            for kind in kinds:
                stack.enter_context(kind(cluster))
                cluster.sleep(0, 1)
            cluster.sleep(0, 5)
        if _to_a_disk in kinds:
            expect_repair(cluster)
            cluster.expect_members_caught_up()
        elif cluster.rng.random() < 0.5:
            cluster.expect_progress("between faults")
    cluster.traffic.finish()
    cluster.expect_no_leaked_copies(".upload-")
