"""The profiles. Each is a list of faults, to be injected under the same mixed load."""

import itertools
import time
from dataclasses import dataclass, replace

from ..cluster import MIB, Cluster
from . import rounds
from .load import MixedLoad


@dataclass(frozen=True)
class Profile:
    """Each of the `faults` is a key of `rounds.ON_ONE_HOST`, or a function of that module."""

    faults: tuple
    companions: tuple[int, ...] = (0, 0, 1)  # To draw how many more faults join one on one host.
    node_options: tuple[str, ...] = ()
    has_large_jobs: bool = True  # Jobs with several slices, which take most of the processor time.
    borrows_three_copies: bool = False  # `--replicas 3` with the data or the model of another job.

    def play(self, cluster: Cluster, seed: int, passes: int):
        """Injects each fault `passes` times. In each pass they come in another order."""
        load = MixedLoad(cluster.client, seed, cluster.scratch, self.borrows_three_copies)
        cluster.traffic, cluster.node_options = load, self.node_options
        cluster.start(memory_bytes=96 * MIB, link_rate="100Mbit")
        load.begin(self.has_large_jobs)
        cluster.expect_progress("at first")
        orders = [cluster.rng.sample(self.faults, len(self.faults)) for _ in range(passes)]
        for fault in itertools.chain(*orders):
            cluster.sleep(2, 4)
            if callable(fault):
                with rounds.recorded(cluster, fault.__name__):
                    fault(cluster)
            else:
                rounds.on_one_host(cluster, fault, cluster.rng.choice(self.companions))
        time.sleep(0 if self.faults else 30 * passes)
        cluster.expect_soon("the users do every kind of thing", load.has_done_everything)


def finish(cluster: Cluster):
    """Lets the jobs end, and reads the audit log and every model."""
    cluster.traffic.finish()
    rounds.delete_odd_jobs(cluster)
    cluster.traffic.users[0].probe("events", "events")
    cluster.finish()


_ORDINARY = Profile(
    (
        *rounds.ON_ONE_HOST,
        rounds.minority,
        rounds.leader_without_nodes,
        rounds.deposed_leader,
        rounds.blackout,
        rounds.restart_in_any_order,
        rounds.outage,
    )
)
_OUTAGES = (
    rounds.short_outage_with_changed_files,
    rounds.long_outage_with_changed_files,
    rounds.long_outage_with_removed_files,
    rounds.staggered_start_with_changed_files,
    rounds.staggered_start_with_removed_files,
)
_LOSSES = (
    rounds.lost_weights,
    rounds.lost_weights_and_data,
    # Whether the job gets as far as reading its files again is a matter of timing.
    *[rounds.lost_weights_and_data_with_changed_files] * 8,
)

PROFILES = {
    "all": Profile(
        _ORDINARY.faults + _OUTAGES + _LOSSES + (rounds.infinite_objective,),
        node_options=rounds.SOON_FORGOTTEN,
        borrows_three_copies=True,
    ),
    "outages": Profile(_OUTAGES, node_options=rounds.SOON_FORGOTTEN),
    "rough": replace(_ORDINARY, companions=(3,)),
    "ordinary": _ORDINARY,
    "records": Profile((rounds.large_records, "kill"), has_large_jobs=False),
    "losses": Profile((*_LOSSES, "kill")),
    "copies": Profile(("kill", "pause", "empty disk"), borrows_three_copies=True),
    "infinite": Profile((rounds.infinite_objective, "kill"), has_large_jobs=False),
    "calm": Profile(()),
    "short": Profile(("pause", "cut off", rounds.blackout), (0,), has_large_jobs=False),
}

# For each failpoint, the profile in which the checks that `FAILPOINTS` lists for it must catch it.
FAILPOINT_PROFILES = {
    "fencing-off": Profile((rounds.deposed_leader,) * 3, has_large_jobs=False),
    "one-copy": Profile(("kill",), (0,), has_large_jobs=False),
    "fsync-off": Profile((rounds.blackout,), has_large_jobs=False),
    "mass-twice": Profile(("kill",), (0,), has_large_jobs=False),
}
