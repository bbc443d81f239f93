//! The runs, as the steps that read them see them.

use std::ops::Range;

use rotamax_base::Digest;
use rotamax_planner::STATS_MEMORY_FACTOR;
use rotamax_wire::{Assemble, Destination, NodeName, NumberedData};

use super::exchange::Exchange;
use crate::cluster::Cluster;

/// What the steps read.
pub(super) struct Runs<'a> {
    pub exchange: &'a mut Exchange,
    pub data: &'a NumberedData,
    /// See [`super::parsing::Parsing::digest`].
    pub digest: Digest,
    /// About how large one section is, once it is joined over all the runs.
    pub section_bytes: u64,
}

impl Runs<'_> {
    /// The memory to assemble this many sections. A step with several builds two at once.
    pub fn memory_bytes(&self, sections: u64) -> u64 {
        let building = if sections == 1 { 2 } else { 4 };
        STATS_MEMORY_FACTOR * self.data.row_stats.bytes + (sections + building) * self.section_bytes
    }

    /// The step that assembles these sections on `node`, and saves each to its place in `to`.
    pub fn step(
        &mut self,
        cluster: &mut Cluster,
        node: &NodeName,
        sections: Range<u32>,
        to: Vec<Destination>,
    ) -> Assemble {
        let runs = self.exchange.sources(cluster, node, sections.start);
        Assemble { sections, runs, stats: cluster.locate(self.data.row_stats), to }
    }
}
