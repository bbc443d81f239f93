//! What the leader knows about one node.

use std::{collections::BTreeMap, time::Duration};

use rotamax_base::Digest;
use rotamax_planner::Throughput;
use rotamax_wire::{BlockRun, Leaving, NodeMetrics, NodeName, NodeSpec, Object};

use super::processor_share::{ProcessorShare, Slowdown};
use crate::{
    SessionId,
    throughput::{MovingAverage, throughputs},
};

/// A node that belongs to the cluster, whether it is up or down.
///
/// Anyone may read the fields. Only [`Membership`](super::Membership) can change them, because it
/// never lends a member mutably.
pub(crate) struct Member {
    /// The node's name, address and resources, as it gave them when it last joined.
    pub spec: NodeSpec,
    /// Its memory, without what the metadata takes. Use this to decide what it can be given to do.
    pub memory_bytes: u64,
    /// The node's connection to this leader, if it has one.
    pub session: Option<SessionId>,
    /// The incarnation whose session this one's has replaced, if it has replaced another's.
    pub(super) replaced: Option<u64>,
    /// Whether the node is in a session and has reported every copy on its disk.
    pub up: bool,
    /// How firmly the node is leaving, if it is in a session and is being drained.
    pub leaving: Option<Leaving>,
    /// The number of its [notice](rotamax_wire::Notice). The higher it is, the likelier its machine is to go.
    pub notice: u64,
    /// See [`Membership::fresh_notice`](super::Membership::fresh_notice).
    pub(super) notice_is_fresh_until: Duration,
    /// When the node's last session ended. It is meaningful only while the node is not up.
    pub down_since: Duration,
    /// The time since 1970 at which the leader's `now` was zero, by the clock of this node.
    pub clock_origin: Option<Duration>,
    /// When the leader noticed that the node had missed several heartbeats. The next heartbeat
    /// clears it.
    pub suspected_since: Option<Duration>,
    /// When a heartbeat last cleared a suspicion.
    pub cleared_at: Option<Duration>,
    /// Until this time, the node gets work only if no other node can do it.
    pub(super) quarantined_until: Duration,
    /// The end of a quarantine that is only for being slow.
    pub(super) lags_until: Duration,
    /// How much of a processor its threads have lately been getting.
    pub(super) processor_share: ProcessorShare,
    /// Until this time the node is asked to remove nothing, because its disk has refused to.
    pub(super) keeps_copies_until: Duration,
    /// The totals in the node's latest heartbeat, and when it arrived.
    pub metrics: Option<(NodeMetrics, Duration)>,
    /// The node's recent throughput, derived from its heartbeats.
    pub moving_average: MovingAverage,
    /// Whether its link is much slower than the other nodes'. If so, objects are read from it and
    /// saved to it only as a last resort.
    pub has_slow_link: bool,
    /// The peers that it has failed to reach, or that have failed to reach it, while both were up.
    pub link_failures: BTreeMap<NodeName, LinkFailures>,
    /// The disk space that its copies take.
    pub stored_bytes: u64,
    /// How many copies it has.
    pub copies: u64,
    /// About how much tasks have been told to save on it, and have not saved yet.
    pub(super) incoming_bytes: u64,
    /// The example blocks that it has in memory, with the digest of their job's schedule.
    pub slice: Option<(Digest, BlockRun)>,
}

/// How often the link between two nodes has failed, and when it last did.
#[derive(Clone, Copy, Default)]
pub(crate) struct LinkFailures {
    pub count: u32,
    pub last: Duration,
}

/// Returns each member's throughput, and whether it is a straggler in this group. A slowdown counts at once,
/// and even if the member has not trained yet.
pub(crate) fn throughputs_of(members: &[&Member]) -> Vec<(Throughput, bool)> {
    let averages = Vec::from_iter(members.iter().map(|it| (&it.moving_average, it.spec.threads)));
    let slowed =
        |(member, (usual, is_straggler)): (&&Member, (Throughput, bool))| match member.slowdown() {
            Some(it) => (Throughput { speed: usual.speed.min(it.speed), ..usual }, true),
            None => (usual, is_straggler),
        };
    members.iter().zip(throughputs(&averages)).map(slowed).collect()
}

impl Member {
    /// Returns a member that has no session, and counts as down from `now`.
    pub(super) fn new(spec: NodeSpec, now: Duration) -> Self {
        Self {
            memory_bytes: spec.memory_bytes,
            spec,
            session: None,
            replaced: None,
            up: false,
            leaving: None,
            notice: 0,
            notice_is_fresh_until: Duration::ZERO,
            down_since: now,
            clock_origin: None,
            suspected_since: None,
            cleared_at: None,
            quarantined_until: Duration::ZERO,
            lags_until: Duration::ZERO,
            processor_share: ProcessorShare::default(),
            keeps_copies_until: Duration::ZERO,
            metrics: None,
            moving_average: MovingAverage::default(),
            has_slow_link: false,
            link_failures: BTreeMap::new(),
            stored_bytes: 0,
            copies: 0,
            incoming_bytes: 0,
            slice: None,
        }
    }

    pub fn name(&self) -> &NodeName {
        &self.spec.peer.name
    }

    /// Its speed and since when it has had it, if it gets far less of its processors than the others do.
    pub fn slowdown(&self) -> Option<Slowdown> {
        self.processor_share.slowdown()
    }

    /// Whether the node has missed several heartbeats, but is not yet taken to be down.
    pub fn is_suspected(&self) -> bool {
        self.suspected_since.is_some()
    }

    /// The example blocks that the node has in memory for the job with this schedule.
    pub fn slice_of(&self, schedule: Object) -> Option<BlockRun> {
        self.slice.filter(|(digest, _)| *digest == schedule.digest).map(|(_, slice)| slice)
    }

    /// All that the node's tasks may hold together now. No grant of memory may be larger.
    pub fn task_bytes(&self) -> u64 {
        rotamax_planner::task_budget_bytes(self.memory_bytes)
    }

    pub fn free_disk_bytes(&self) -> u64 {
        self.spec.disk_bytes.saturating_sub(self.stored_bytes)
    }

    /// How many more copies it has ample memory to list.
    pub fn spare_copies(&self) -> u64 {
        rotamax_planner::ample_copies(self.spec.memory_bytes).saturating_sub(self.copies)
    }

    /// What will be free once the saves that are on their way have arrived. It is negative if they
    /// do not all fit.
    pub fn expected_free_bytes(&self) -> i128 {
        i128::from(self.free_disk_bytes()) - i128::from(self.incoming_bytes)
    }

    /// How many more bytes of caches it may take. They leave a quarter of a disk free, so this is negative
    /// if some should go.
    pub fn room_for_caches(&self) -> i128 {
        self.expected_free_bytes() - i128::from(self.spec.disk_bytes.div_ceil(4))
    }

    /// Whether the node's latest heartbeat is older than `limit`. A node that has sent none yet is
    /// not silent.
    pub(super) fn is_silent(&self, now: Duration, limit: Duration) -> bool {
        self.metrics.is_some_and(|(_, at)| now > at + limit)
    }
}
