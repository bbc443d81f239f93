//! The nodes that the cluster knows, up or down.

use std::{collections::BTreeMap, time::Duration};

use rotamax_base::Digest;
use rotamax_planner::task_budget_bytes;
use rotamax_wire::{BlockRun, FencingToken, NodeMetrics, NodeName, NodeSpec, Object};

use crate::{SessionId, throughput::MovingAverage};

pub(crate) struct Member {
    pub spec: NodeSpec,
    pub session: Option<SessionId>,
    /// In a session, with its whole inventory reported.
    pub up: bool,
    /// When it was found to have missed several heartbeats, if it is not yet taken to be down.
    pub suspected_since: Option<Duration>,
    /// When it was last heard from again after being suspected.
    pub caught_up_at: Option<Duration>,
    /// Its retired fencing tokens of which it will be told with its next task, or after its next
    /// heartbeat. With each is whether it had an accumulator.
    pub unreleased: Vec<(FencingToken, bool)>,
    pub down_since: Duration,
    /// The latest totals, and when they came.
    pub metrics: Option<(NodeMetrics, Duration)>,
    pub moving_average: MovingAverage,
    /// Objects are read from it, and saved to it, only if other nodes will not do.
    pub has_slow_link: bool,
    /// What its tasks hold.
    pub assigned_bytes: u64,
    /// How many of its tasks are steps of ingest, and what those hold.
    pub ingest_tasks: u32,
    pub ingest_bytes: u64,
    pub stored_bytes: u64,
    /// The slice that it last loaded, and the digest of its job's schedule.
    pub slice: Option<(Digest, BlockRun)>,
    /// Until then it gets work only if nobody else can do it.
    pub quarantined_until: Duration,
    /// How often it has failed to reach, or be reached by, each peer while both were up.
    pub link_failures: BTreeMap<NodeName, LinkFailures>,
}

/// The failures of the link between two nodes.
#[derive(Clone, Copy, Default)]
pub(crate) struct LinkFailures {
    pub count: u32,
    pub last: Duration,
}

impl Member {
    pub fn new(spec: NodeSpec, now: Duration) -> Self {
        Self {
            spec,
            session: None,
            up: false,
            suspected_since: None,
            unreleased: Vec::new(),
            caught_up_at: None,
            down_since: now,
            metrics: None,
            moving_average: MovingAverage::default(),
            has_slow_link: false,
            assigned_bytes: 0,
            ingest_tasks: 0,
            ingest_bytes: 0,
            stored_bytes: 0,
            slice: None,
            quarantined_until: Duration::ZERO,
            link_failures: BTreeMap::new(),
        }
    }

    pub fn name(&self) -> &NodeName {
        &self.spec.peer.name
    }

    /// It has missed several heartbeats, but is not yet taken to be down.
    pub fn is_suspected(&self) -> bool {
        self.suspected_since.is_some()
    }

    /// The example blocks that it has in memory for the job with this schedule.
    pub fn slice_of(&self, schedule: Object) -> Option<BlockRun> {
        self.slice.filter(|(digest, _)| *digest == schedule.digest).map(|(_, slice)| slice)
    }

    pub fn free_memory_bytes(&self) -> u64 {
        task_budget_bytes(self.spec.memory_bytes).saturating_sub(self.assigned_bytes)
    }

    /// The memory that its slice leaves for the steps of ingest, whether or not any are running.
    pub fn ingest_memory_bytes(&self) -> u64 {
        task_budget_bytes(self.spec.memory_bytes)
            .saturating_sub(self.assigned_bytes - self.ingest_bytes)
    }

    pub fn free_disk_bytes(&self) -> u64 {
        self.spec.disk_bytes.saturating_sub(self.stored_bytes)
    }

    pub fn heartbeat(&mut self, metrics: NodeMetrics, now: Duration) {
        if let Some((before, then)) = self.metrics {
            self.moving_average.observe(&before, &metrics, (now - then).as_secs_f64());
        }
        if self.suspected_since.take().is_some() {
            self.caught_up_at = Some(now);
        }
        self.metrics = Some((metrics, now));
    }
}
