//! The features of a number column.
//!
//! A class usually has a typical range of prices, not simply high or low ones, and one weight for
//! each class cannot express that. So the column gets a few bins, centred on its quantiles, and a
//! value is shared between the two centres on either side of it. Each class then learns a
//! piecewise linear function of the number, whatever its unit. See journal/tables.md.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::RawRow;

/// How many values of each column the quantiles are taken from.
const SAMPLE_VALUES: usize = 1024;
const FEWEST_BINS: u64 = 4;
const MOST_BINS: u64 = 32;

/// For each number column, its values in the rows that have the smallest hashes. That choice does
/// not depend on the order of the rows, or on how they were shared among parsers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NumberSamples {
    /// By group: each sampled row's hash, and the bits of its value.
    by_group: BTreeMap<u16, BTreeSet<(u64, u32)>>,
}

impl NumberSamples {
    /// Considers the numbers of one row.
    pub fn offer(&mut self, row: &RawRow) {
        let Some(terms) = row.text.as_ref().filter(|terms| !terms.numbers.is_empty()) else {
            return;
        };
        let hash = row.content_hash();
        for &(group, number) in &terms.numbers {
            self.insert(group, (hash, number.to_bits()));
        }
    }

    /// Associative and commutative.
    pub fn merge(&mut self, other: Self) {
        for (group, sample) in other.by_group {
            sample.into_iter().for_each(|entry| self.insert(group, entry));
        }
    }

    fn insert(&mut self, group: u16, entry: (u64, u32)) {
        let sample = self.by_group.entry(group).or_default();
        if sample.len() < SAMPLE_VALUES {
            sample.insert(entry);
        } else if Some(&entry) < sample.last() && sample.insert(entry) {
            sample.pop_last();
        }
    }

    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> usize {
        self.by_group.values().map(|sample| 32 * sample.len()).sum()
    }

    /// The ascending centres of a column's bins. There are more where each class has more rows to
    /// learn them from, and fewer if the column has few distinct values.
    pub(super) fn centres(&self, group: usize, rows_per_class: u64) -> Vec<f32> {
        let sample = self.by_group.get(&(group as u16)).into_iter().flatten();
        let mut values = Vec::from_iter(sample.map(|&(_, bits)| f32::from_bits(bits)));
        values.sort_unstable_by(f32::total_cmp);
        let bins = rows_per_class.isqrt().clamp(FEWEST_BINS, MOST_BINS) as usize;
        let Some(last) = values.len().checked_sub(1) else { return values };
        let mut centres = Vec::from_iter((0..bins).map(|bin| values[bin * last / (bins - 1)]));
        centres.dedup();
        values.dedup();
        if values.len() <= bins { values } else { centres }
    }
}

/// The bin at or below `number`, and the share of the number that goes to the next bin. A number
/// beyond the outermost centres counts as the nearest of them. There must be at least two centres.
pub(super) fn locate(centres: &[f32], number: f32) -> (usize, f32) {
    let below = centres[1..centres.len() - 1].partition_point(|&centre| centre <= number);
    let (low, high) = (f64::from(centres[below]), f64::from(centres[below + 1]));
    (below, ((f64::from(number) - low) / (high - low)).clamp(0.0, 1.0) as f32)
}

/// The bin whose centre is closest to `number`.
pub(super) fn nearest(centres: &[f32], number: f32) -> usize {
    if centres.len() < 2 {
        return 0;
    }
    let (below, share) = locate(centres, number);
    below + usize::from(share > 0.5)
}
