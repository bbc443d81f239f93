//! Gives a piece that is read again, with other features, to the node that still has its bytes from the bucket.

use std::time::Duration;

use rotamax_base::address::is_in_bucket;
use rotamax_sources::ReadAhead;
use rotamax_wire::NodeName;

use crate::{
    cluster::Cluster,
    ingest::{
        Context,
        input::{Input, Origin},
        steps::{Picked, is_spared},
    },
};

/// A piece waits no longer for that node, which should have read all that it keeps by then.
const PATIENCE: Duration = Duration::from_secs(5);

/// The node that has fetched a piece for the last reading.
pub(super) struct FetchedBy {
    node: NodeName,
    awaited_until: Duration,
}

impl FetchedBy {
    /// Whether the nodes may still have all of this much data.
    pub fn may_keep(cluster: &Cluster, bytes: u64) -> bool {
        let threads: u64 = cluster.members.up().map(|it| u64::from(it.spec.threads)).sum();
        bytes <= threads * ReadAhead::READER_BYTES
    }

    /// Returns `None` unless the input is in a bucket, and has had a `reader`.
    pub fn of(cluster: &Cluster, input: &Input, reader: Option<&NodeName>) -> Option<Self> {
        let is_fetched =
            matches!(input.origin, Origin::Anywhere) && is_in_bucket(&input.piece.name);
        let node = reader.filter(|_| is_fetched)?.clone();
        Some(Self { node, awaited_until: cluster.now + PATIENCE })
    }

    /// Picks the node if it is free, or nothing while it is worth waiting for. Returns `None` if any node will do.
    pub fn pick(&self, cx: &Context, memory_bytes: u64) -> Option<Option<Picked>> {
        let cluster = &*cx.cluster;
        let member =
            cluster.members.get(&self.node).filter(|it| it.up && !is_spared(cluster, it))?;
        if !cx.steps.may_read(&self.node) || cx.steps.is_denied(&self.node) {
            return None;
        }
        let picked = cx.steps.pick(cluster, [&self.node], memory_bytes);
        let is_awaited = cluster.now < self.awaited_until && cluster.tasks.ingest_steps(member) > 0;
        (picked.is_some() || is_awaited).then_some(picked)
    }
}
