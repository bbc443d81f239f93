//! Estimates how large some summaries will be once they are merged, without having them in memory.
//!
//! That depends on how many labels they have in common. The lowest hashes of their labels show it,
//! because the more distinct labels there are, the lower those are.

use std::collections::BTreeSet;

use rotamax_algorithm::RowSample;
use rotamax_base::Digest;
use serde::{Deserialize, Serialize};

use crate::Summary;
use crate::recurrence::RecurrenceSample;

/// With this many hashes, the number of labels has a standard error of a fifth.
const HASHES: usize = 32;
/// The estimate is raised by this factor, so that it is hardly ever too low.
const MARGIN: f64 = 2.0;
/// What a summary takes for a label, beside its name.
pub const LABEL_BYTES: u64 = 48;

/// A few numbers that describe a summary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SummarySketch {
    labels: u64,
    label_bytes: u64,
    /// The memory of all but the labels, now and once the samples are full.
    other_bytes: u64,
    most_other_bytes: u64,
    /// The lowest hashes of the labels, for as far as there are labels.
    lowest_hashes: [u32; HASHES],
}

/// The memory that numbering the features takes for a merged summary of this size, with this many
/// labels. The term shards' counts come on top of it.
pub fn numbering_memory_bytes(labels: u64, summary_bytes: u64) -> u64 {
    4 * summary_bytes + 256 * labels
}

impl Default for SummarySketch {
    fn default() -> Self {
        let lowest_hashes = [u32::MAX; HASHES];
        Self { labels: 0, label_bytes: 0, other_bytes: 0, most_other_bytes: 0, lowest_hashes }
    }
}

/// About the most distinct labels that there are, if these are their lowest hashes in order.
fn most_labels(mut hashes: impl ExactSizeIterator<Item = u32>) -> u64 {
    let count = hashes.len() as u64;
    let estimate = |hash| MARGIN * (HASHES - 1) as f64 * f64::from(u32::MAX) / f64::from(hash);
    hashes.nth(HASHES - 1).map_or(count, |hash| estimate(hash) as u64)
}

impl SummarySketch {
    /// Describes this summary.
    pub fn of(summary: &Summary) -> Self {
        let mut sketch = Self::default();
        summary.labels.keys().for_each(|label| sketch.note_label(label));
        let Summary { labels, numbers, by_class, row_sample, recurrence, .. } = summary;
        let other_bytes = summary.memory_bytes() - labels.memory_bytes();
        let (vector_bytes, full_vector_bytes) = summary.vector_sample_bytes();
        let growth = full_vector_bytes.saturating_sub(vector_bytes)
            + (RowSample::bytes_for(u64::MAX) as usize).saturating_sub(row_sample.memory_bytes())
            + (RecurrenceSample::FULL_BYTES - recurrence.memory_bytes())
            + numbers.full_bytes().saturating_sub(numbers.memory_bytes())
            + by_class.full_bytes().saturating_sub(by_class.memory_bytes());
        Self {
            labels: labels.len() as u64,
            label_bytes: labels.memory_bytes() as u64,
            other_bytes: other_bytes as u64,
            most_other_bytes: (other_bytes + growth) as u64,
            ..sketch
        }
    }

    /// The memory that the summary takes.
    pub fn summary_bytes(&self) -> u64 {
        self.label_bytes + self.other_bytes
    }

    /// Notes a label's hash. It may have been noted before.
    pub(super) fn note_label(&mut self, label: &str) {
        let digest = Digest::of(label.as_bytes());
        let hash = u32::from_le_bytes(*digest.0.first_chunk().expect("it is longer"));
        if hash < self.lowest_hashes[HASHES - 1] && !self.lowest_hashes.contains(&hash) {
            self.lowest_hashes[HASHES - 1] = hash;
            self.lowest_hashes.sort_unstable();
        }
    }

    /// About the most distinct labels that have been noted.
    pub(super) fn noted_labels(&self) -> u64 {
        let count = self.lowest_hashes.partition_point(|&hash| hash < u32::MAX);
        most_labels(self.lowest_hashes[..count].iter().copied())
    }

    /// Describes a summary that was never made, and would take at least `summary_bytes`.
    pub(super) fn set_sizes(&mut self, labels: u64, name_bytes: u64, summary_bytes: u64) {
        (self.labels, self.label_bytes) = (labels, name_bytes + LABEL_BYTES * labels);
        self.other_bytes = summary_bytes.saturating_sub(self.label_bytes);
        self.most_other_bytes = self.other_bytes;
    }

    /// About the most labels that these summaries have together, and the most memory that they take
    /// once they are merged.
    pub fn merged<'a>(sketches: impl Iterator<Item = &'a Self> + Clone) -> (u64, u64) {
        let sum = |part: fn(&Self) -> u64| sketches.clone().map(part).sum::<u64>();
        let (all_labels, label_bytes) = (sum(|it| it.labels), sum(|it| it.label_bytes));
        let hashes =
            sketches.clone().flat_map(|it| it.lowest_hashes.iter().take(it.labels as usize));
        let labels = most_labels(BTreeSet::from_iter(hashes).into_iter().copied()).min(all_labels);
        let most_other_bytes = sketches.clone().map(|it| it.most_other_bytes).max().unwrap_or(0);
        let other_bytes = sum(|it| it.other_bytes).min(2 * most_other_bytes);
        (labels, labels * label_bytes.div_ceil(all_labels.max(1)) + other_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::labels::LabelTotal;

    fn summary_of(labels: std::ops::Range<u32>) -> Summary {
        let names = Vec::from_iter(labels.map(|label| format!("{label:050}")));
        let labels = names.iter().map(|name| (&**name, LabelTotal::of_row(1.0))).collect();
        Summary { labels, ..Summary::default() }
    }

    #[test]
    fn the_estimate_is_enough_and_not_far_off_however_many_labels_are_shared() {
        for (count, step) in [(5, 0), (5, 5), (1000, 0), (1000, 100), (1000, 1000)] {
            let parts = Vec::from_iter((0..50).map(|it| summary_of(it * step..it * step + count)));
            let sketches = Vec::from_iter(parts.iter().map(SummarySketch::of));
            let (labels, bytes) = SummarySketch::merged(sketches.iter());
            let all = summary_of(0..49 * step + count);
            let (real_labels, real_bytes) =
                (all.labels.len() as u64, all.labels.memory_bytes() as u64);
            assert!((real_labels..4 * real_labels).contains(&labels), "{labels} for {real_labels}");
            assert!(
                (real_bytes * 9 / 10..4 * real_bytes + 9999).contains(&bytes),
                "{bytes} for {real_bytes}"
            );
        }
    }
}
