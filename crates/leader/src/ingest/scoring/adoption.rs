//! Takes over the parts of an evaluation or a comparison that the nodes have scored for an earlier leader.
//!
//! A part is done if one node remembers its summary, and a tally that counts it still has a copy.

use std::collections::BTreeMap;

use rotamax_base::Digest;
use rotamax_model::PartSummary;
use rotamax_wire::{MergeTallies, MergedTally, ScorePart};

use super::{Tallies, parts::Parts};
use crate::cluster::Cluster;

/// The summaries of the parts whose tallies have not turned up yet.
#[derive(Default)]
pub(super) struct Adoption(BTreeMap<u32, Box<PartSummary>>);

impl Adoption {
    /// Takes the receipts that have come since the last call, of the steps with these `inputs`.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        inputs: Digest,
        parts: &mut Parts,
        tallies: &mut Tallies,
    ) {
        let merged = cluster.ingest_notes.take::<MergeTallies>(inputs);
        let mut found = Vec::from_iter(merged.into_iter().map(|it| it.1));
        for (name, scored) in cluster.ingest_notes.take::<ScorePart>(inputs) {
            found
                .extend(scored.tally.map(|stored| MergedTally { stored, parts: vec![name.index] }));
            self.0.insert(name.index, scored.summary);
        }
        if found.is_empty() {
            return;
        }
        found.retain(|it| cluster.replicas.has(&it.stored.object));
        found.sort_by_key(|it| std::cmp::Reverse(it.parts.len()));
        found.into_iter().for_each(|it| tallies.add_unless_counted(it));
        for (part, summary) in self.0.extract_if(.., |&part, _| tallies.counts(part)) {
            parts.adopt(part, *summary);
        }
    }
}
