"""The profiles. Each is a list of faults, and the load under which they are injected."""

import itertools
import time
from dataclasses import dataclass, replace

from ..cluster import MIB, Cluster
from ..datasets import Spec
from . import retrain_checks, rounds, scorers, shop_checks, shops
from .checks import Check
from .load import LARGE, LARGE_WITH_VECTORS, MixedLoad
from .retrains import ExpiringRetrains, Retrains


@dataclass(frozen=True)
class Profile:
    """Each of the `faults` is a key of `rounds.ON_ONE_HOST`, or a function of that module."""

    faults: tuple
    companions: tuple[int, ...] = (0, 0, 1)  # To draw how many more faults join one on one host.
    node_options: tuple[str, ...] = ()
    large_jobs: tuple[Spec, ...] = (LARGE,)  # They take most of the processor time.
    archives_at_once: bool = False  # Otherwise the archive is turned on after the last fault.
    borrows_three_copies: bool = False  # `--replicas 3` with the data or the model of another job.
    load: type[MixedLoad] = MixedLoad
    checks: tuple[Check, ...] = ()  # Those that only this load has the material for.
    disk_bytes: int = 600 * MIB

    def play(self, cluster: Cluster, seed: int, passes: int):
        """Injects each fault `passes` times. In each pass they come in another order."""
        load = self.load(cluster.client, seed, cluster.scratch, self.borrows_three_copies)
        cluster.traffic, cluster.node_options = load, self.node_options
        cluster.start(memory_bytes=96 * MIB, disk_bytes=self.disk_bytes, link_rate="100Mbit")
        cluster.history.listeners.append(load.note_change)
        if self.archives_at_once:
            load.archive.turn_on()
        load.begin(self.large_jobs)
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
    """Lets the jobs end, and reads the archive, the audit log and every model."""
    cluster.traffic.finish()
    rounds.delete_odd_jobs(cluster)
    cluster.traffic.archive.read_out(cluster.traffic.jobs)
    cluster.traffic.users[0].probe("last list", "jobs")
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
_HAND_OFFS = (rounds.restless_leaders, rounds.broken_links_between_workers)
_DRAINS = (rounds.reclaimed, rounds.drained_as_the_leader_fails, rounds.drain_is_cut_short)
_ARCHIVE_FAULTS = (rounds.archive_is_away, rounds.archive_flaps, rounds.archive_loses_a_model)
_RETRAINS = Profile(
    (*_ARCHIVE_FAULTS * 2, "kill", "pause", "empty disk", rounds.restless_leaders, rounds.blackout),
    large_jobs=(),
    archives_at_once=True,
    load=Retrains,
    checks=retrain_checks.CHECKS,
)
_SCORERS = Profile((), large_jobs=(), load=scorers.Scorers, checks=scorers.CHECKS)

PROFILES = {
    "all": Profile(
        _ORDINARY.faults + _OUTAGES + _LOSSES + _HAND_OFFS + _DRAINS + (rounds.infinite_objective,),
        node_options=rounds.SOON_FORGOTTEN,
        borrows_three_copies=True,
    ),
    "outages": Profile(_OUTAGES, node_options=rounds.SOON_FORGOTTEN),
    "rough": replace(_ORDINARY, companions=(3,)),
    "ordinary": _ORDINARY,
    "spot": Profile(
        (*_DRAINS * 2, rounds.archive_is_away, rounds.blackout, "empty disk", "pause"),
        archives_at_once=True,
    ),
    "caches": Profile(
        (*[rounds.lost_caches] * 4, rounds.archive_is_away, rounds.reclaimed, rounds.blackout),
        large_jobs=(),
        archives_at_once=True,
    ),
    "archive": replace(_RETRAINS, disk_bytes=16 * MIB),
    "expiry": replace(
        _RETRAINS,
        load=ExpiringRetrains,
        checks=(*_RETRAINS.checks, retrain_checks.jobs_expire_only_when_old),
    ),
    "drains": replace(
        _SCORERS,
        faults=(*_DRAINS, *[rounds.reclaimed_as_another_fails] * 3, rounds.user_tries_to_drain),
    ),
    "cancels": replace(
        _SCORERS, faults=(*rounds.ON_ONE_HOST, rounds.restless_leaders, rounds.blackout)
    ),
    "lakes": Profile(
        (*rounds.ON_ONE_HOST, rounds.restless_leaders, rounds.reclaimed, rounds.blackout),
        node_options=shops.NODE_OPTIONS,
        large_jobs=(),
        load=shops.Shops,
        checks=shop_checks.CHECKS,
    ),
    "copysets": Profile((rounds.gathering_is_interrupted,) * 6, large_jobs=()),
    "vectors": Profile(
        (*_HAND_OFFS, *rounds.ON_ONE_HOST, rounds.reclaimed), large_jobs=(LARGE_WITH_VECTORS,)
    ),
    "scoring": Profile((*[rounds.scoring_is_interrupted] * 6, rounds.blackout, rounds.reclaimed)),
    "records": Profile((rounds.large_records, "kill"), large_jobs=()),
    "losses": Profile((*_LOSSES, "kill")),
    "copies": Profile(("kill", "pause", "empty disk"), borrows_three_copies=True),
    "infinite": Profile((rounds.infinite_objective, "kill"), large_jobs=()),
    "calm": Profile(()),
    "short": Profile(("pause", "cut off", rounds.blackout), (0,), large_jobs=()),
}

# For each failpoint, the profile in which the checks that `FAILPOINTS` lists for it must catch it.
FAILPOINT_PROFILES = {
    "fencing-off": Profile((rounds.deposed_leader,) * 3, large_jobs=()),
    "one-copy": Profile(("kill",), (0,), large_jobs=()),
    "fsync-off": Profile((rounds.blackout,), large_jobs=()),
    "mass-twice": Profile(("kill",), (0,), large_jobs=()),
}
