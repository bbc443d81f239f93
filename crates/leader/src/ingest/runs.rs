//! The runs, as the steps that read them see them.

use std::ops::Range;

use rotamax_algorithm::Shape;
use rotamax_base::Digest;
use rotamax_planner::STATS_MEMORY_FACTOR;
use rotamax_wire::{Assemble, Destination, NodeName, NumberedData, Object, SectionSource};

use super::exchange::Exchange;
use crate::cluster::Cluster;

/// What the steps read.
pub(super) struct Runs<'a> {
    pub exchange: &'a mut Exchange,
    pub data: &'a NumberedData,
    /// See [`super::parsing::Parsing::digest`].
    pub digest: Digest,
    /// About how large an example block's section and a page's can be, once they are joined over all the runs.
    pub row_section_bytes: u64,
    pub page_section_bytes: u64,
    /// Whether the rows are [coded](super::row_coding).
    pub is_coded: bool,
    /// See [`Assemble::will_index`].
    pub will_index: bool,
}

impl Runs<'_> {
    /// Whether the sections are clearly smaller than the example blocks. With long vectors they are not.
    pub fn is_compact(&self, cluster: &Cluster) -> bool {
        let shape = self.data.shape;
        let header_bytes = Shape { nonzeros: 0, vector_features: 0, ..shape }.data_bytes();
        let body_bytes =
            (shape.data_bytes_with(1) - header_bytes) / u64::from(shape.example_blocks);
        self.is_coded
            && (self.row_section_bytes as f64)
                < cluster.scale.most_relayed_share * (body_bytes * 9 / 8 + 1) as f64
    }

    /// The size to allow for any one section.
    pub fn section_bytes(&self) -> u64 {
        self.row_section_bytes.max(self.page_section_bytes)
    }

    /// About how large the object is that is made from one section, unless its columns are rescaled.
    pub fn built_bytes(&self) -> u64 {
        let shape = self.data.shape;
        let block_bytes = shape.data_bytes_with(1) / u64::from(shape.example_blocks) * 9 / 8;
        self.section_bytes().max(u64::from(self.is_coded) * block_bytes)
    }

    /// The memory to assemble this many sections. A step with several builds two at once.
    pub fn memory_bytes(&self, sections: u64) -> u64 {
        let building = if sections == 1 { 2 } else { 4 };
        STATS_MEMORY_FACTOR * self.data.row_stats.bytes
            + u64::from(self.is_coded) * self.data.term_table_memory_bytes
            + sections * self.section_bytes()
            + building * self.built_bytes()
    }

    /// The step that assembles these sections on `node`, and saves each to its place in `to`. It reads
    /// the `relays` if there are any, and otherwise the runs.
    pub fn step(
        &mut self,
        cluster: &mut Cluster,
        node: &NodeName,
        (sections, relays): (Range<u32>, &[Object]),
        to: Vec<Destination>,
    ) -> Assemble {
        let from = match relays {
            [] => SectionSource::Runs(self.exchange.sources(cluster, node, sections.start)),
            _ => SectionSource::Relays(cluster.locate_all(relays)),
        };
        let (data, will_index) = (self.data, self.will_index);
        let term_table = (self.is_coded && sections.start < data.shape.example_blocks)
            .then(|| (cluster.locate_for(node, data.term_table), data.term_table_memory_bytes));
        let stats = cluster.locate(data.row_stats);
        Assemble { sections, from, stats, term_table, to, relay_to: None, will_index }
    }
}
