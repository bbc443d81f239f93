//! How many more example blocks the disks can take while they also hold the runs.

use std::collections::BTreeMap;

use rotamax_wire::NodeName;

use super::{Context, runs::Runs};
use crate::cluster::Cluster;

/// Counts sections against the disks, during one round of starting steps.
pub(super) struct Room {
    /// About what an assembled section takes.
    section_bytes: u64,
    /// How many fit in all, beside those that have been promised.
    spare: usize,
    /// How many sections each node is assembling.
    running: BTreeMap<NodeName, usize>,
}

impl Room {
    /// `promised` counts the first copies that are missing, and the further ones that are being made.
    pub fn new(cx: &Context, runs: &Runs, promised: usize) -> Self {
        let (data, members) = (runs.data, &cx.cluster.members);
        // Rescaling can make a block larger than its sections.
        let rescaled_bytes = data.shape.data_bytes() / u64::from(data.shape.example_blocks);
        let section_bytes =
            runs.built_bytes().max(u64::from(data.scaled_columns > 0) * rescaled_bytes).max(1);
        let order_bytes = u64::from(cx.submission.replicas) * data.order.sample_bytes;
        let spare_bytes = members.disks().spare_bytes().saturating_sub(order_bytes);
        let spare = ((spare_bytes / section_bytes) as usize).saturating_sub(promised);
        Self { section_bytes, spare, running: BTreeMap::new() }
    }

    /// Promises room for this many further copies, and returns whether there was that much.
    pub fn promise(&mut self, copies: usize) -> bool {
        self.spare.checked_sub(copies).map(|left| self.spare = left).is_some()
    }

    /// Notes that a node is assembling this many more sections.
    pub fn add(&mut self, node: &NodeName, sections: usize) {
        *self.running.entry(node.clone()).or_default() += sections;
    }

    /// How many more sections fit on a node's own disk.
    pub fn on(&self, cluster: &Cluster, node: &NodeName) -> usize {
        let bytes = cluster.members.get(node).map_or(0, |it| cluster.members.spare_disk_bytes(it));
        ((bytes / self.section_bytes) as usize)
            .saturating_sub(*self.running.get(node).unwrap_or(&0))
    }
}
