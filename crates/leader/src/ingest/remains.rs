//! What a second reading of a job's files need not make again.
//!
//! A job may have been admitted without the disk for a whole reading beside its stored data. So the runs of a second
//! reading hold only the rows of the example blocks that are lost, and fit in the room that those have left.

use rotamax_wire::{Object, record::DataRecord};

use crate::cluster::Cluster;

/// The example blocks that still had a copy when a reading began, with their numbers. A first reading has none.
#[derive(Clone, Default)]
pub(super) struct Remains(Vec<(u32, Object)>);

impl Remains {
    pub fn of(cluster: &Cluster, data: &DataRecord) -> Self {
        let blocks = (0..).zip(data.example_blocks.iter().copied());
        Self(blocks.filter(|(_, block)| cluster.replicas.has(block)).collect())
    }

    pub fn blocks(&self) -> &[(u32, Object)] {
        &self.0
    }

    /// Whether none of them has been without a copy for the repair delay.
    pub fn are_whole(&self, cluster: &Cluster) -> bool {
        !self.0.iter().any(|(_, block)| cluster.replicas.is_lost(block))
    }
}
