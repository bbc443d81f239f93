//! Works out the `--memory` to advise when a step that reads or counts a job's rows fits on no node.
//!
//! That step's own need is of little use, because other pieces and later steps may need more. So the
//! refusal waits until every piece has been tried, and goes by the summaries of all that were parsed.

use rotamax_base::{ByteSize, Error};
use rotamax_data::SummarySketch;
use rotamax_planner::memory_for_task;
use rotamax_wire::{SUMMARY_FAN_IN, StoredSummary};

use super::steps::CANNOT_FIT;
use crate::cluster::Cluster;

/// Merging summaries and numbering the features hold the whole summary this many times, beside their
/// stored inputs.
const SUMMARY_COPIES: u64 = 4;
/// What numbering the features takes for each label, and for the shards' histograms and indices.
const LABEL_BYTES: u64 = 256;
const SHARDS_BYTES: u64 = 8 << 20;
/// What a job needs to train is known only once its rows have been counted.
const AT_LEAST: &str = "it needs at least the memory to count its rows";

/// The neediest step that has had too little memory on every member.
pub(super) struct TooLarge {
    pub bytes: u64,
    pub error: Error,
}

impl TooLarge {
    /// Keeps in `neediest` whichever step needs more.
    pub fn note(self, neediest: &mut Option<Self>) {
        if neediest.as_ref().is_none_or(|other| other.bytes < self.bytes) {
            *neediest = Some(self);
        }
    }

    /// The job's refusal, given the summaries of the pieces that could be parsed.
    pub fn refusal<'a>(
        &self,
        cluster: &Cluster,
        summaries: impl Iterator<Item = &'a StoredSummary> + Clone,
    ) -> Error {
        let (labels, merged_bytes) = SummarySketch::merged(summaries.clone().map(|it| &it.sketch));
        let input_bytes: u64 = summaries.map(|summary| summary.memory_bytes).sum();
        let bytes = input_bytes.min(SUMMARY_FAN_IN as u64 * merged_bytes)
            + SUMMARY_COPIES * merged_bytes
            + LABEL_BYTES * labels
            + SHARDS_BYTES;
        if bytes <= self.bytes {
            let why = self.error.message.trim_start_matches(CANNOT_FIT).trim_start_matches(": ");
            return Error::no_capacity(format!("{CANNOT_FIT}: {AT_LEAST}: {why}"));
        }
        let memory = memory_for_task(bytes + cluster.members.overhead().leader_bytes);
        let [step, largest] =
            [self.bytes, cluster.members.largest_known_task_bytes()].map(ByteSize);
        Error::no_capacity(format!(
            "{CANNOT_FIT}: {AT_LEAST}: one step needs {step} of memory, and the largest node has \
             {largest} for all its work. Counting all its labels and columns would fit with \
             --memory {memory}"
        ))
    }
}
