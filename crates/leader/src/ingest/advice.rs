//! Works out the memory that counting a job's rows takes, when one of those steps fits on no node.
//!
//! That step's own need is of little use, because other pieces and later steps may need more. So the
//! refusal waits until every piece has been measured, and goes by all their summaries.

use rotamax_base::ByteSize;
use rotamax_ingest::{SummarySketch, numbering_memory_bytes};
use rotamax_wire::SUMMARY_FAN_IN;

use crate::cluster::Cluster;

/// What numbering the features takes for the shards' histograms and indices.
const SHARDS_BYTES: u64 = 8 << 20;

/// A step that has had too little memory on every member.
#[derive(Clone)]
pub(crate) struct TooLarge {
    /// The memory that it needs.
    pub bytes: u64,
    /// The step, what it needs and what there is.
    pub why: String,
}

impl TooLarge {
    /// `step` says what the step does.
    pub(super) fn new(cluster: &Cluster, step: &str, bytes: u64) -> Self {
        let [need, largest] = [bytes, cluster.members.largest_known_task_bytes()].map(ByteSize);
        let why = format!(
            "{step} needs {need} of memory, and the largest node has {largest} for all its work"
        );
        Self { bytes, why }
    }

    /// Keeps in `neediest` whichever step needs more.
    pub(super) fn note(self, neediest: &mut Option<Self>) {
        if neediest.as_ref().is_none_or(|other| other.bytes < self.bytes) {
            *neediest = Some(self);
        }
    }

    /// Raises its bytes to what merging these summaries and numbering the features take.
    pub(super) fn with_summaries<'a>(
        self,
        sketches: impl Iterator<Item = &'a SummarySketch> + Clone,
    ) -> Self {
        let (labels, merged_bytes) = SummarySketch::merged(sketches.clone());
        let input_bytes: u64 = sketches.map(SummarySketch::summary_bytes).sum();
        let bytes = input_bytes.min(SUMMARY_FAN_IN as u64 * merged_bytes)
            + numbering_memory_bytes(labels, merged_bytes)
            + SHARDS_BYTES;
        Self { bytes: self.bytes.max(bytes), ..self }
    }
}
