//! The features of a number column.
//!
//! A class usually has a typical range of prices, not simply high or low ones, and one weight for
//! each class cannot express that. So the column gets a few bins, centred on its quantiles, and a
//! value is shared between the two centres on either side of it. Each class then learns a
//! piecewise linear function of the number, whatever its unit. See journal/tables.md.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_kernel::mix;
use serde::{Deserialize, Serialize};

use crate::RawRow;

/// How many values of each column the quantiles are taken from.
pub(super) const SAMPLE_VALUES: usize = 1024;
const FEWEST_BINS: u64 = 4;
const MOST_BINS: u64 = 32;

/// The values that came with the smallest hashes. That choice does not depend on the order of the
/// rows, or on how they were shared among parsers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct HashSample(BTreeSet<(u64, u32)>);

impl HashSample {
    /// `entry` is a hash, and the bits of a value.
    fn offer(&mut self, entry: (u64, u32)) {
        if self.0.len() < SAMPLE_VALUES {
            self.0.insert(entry);
        } else if Some(&entry) < self.0.last() && self.0.insert(entry) {
            self.0.pop_last();
        }
    }

    fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|entry| self.offer(entry));
    }

    fn ascending_values(&self) -> Vec<f32> {
        let mut values = Vec::from_iter(self.0.iter().map(|&(_, bits)| f32::from_bits(bits)));
        values.sort_unstable_by(f32::total_cmp);
        values
    }
}

/// Two samples of one number column.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct ColumnSamples {
    /// Chosen by the hash of the row, so that every row is as likely to be in it.
    of_rows: HashSample,
    /// Chosen by the hash of the value, so that every distinct value is as likely to be in it.
    /// It has the rare values of a column in which nearly all rows have the same one.
    of_distinct_values: HashSample,
}

/// What the bins of every number column are chosen from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NumberSamples {
    by_group: BTreeMap<u16, ColumnSamples>,
}

impl NumberSamples {
    /// Considers the numbers of one row.
    pub fn offer(&mut self, row: &RawRow) {
        let Some(terms) = row.text.as_ref().filter(|terms| !terms.numbers.is_empty()) else {
            return;
        };
        let hash = row.content_hash();
        for &(group, number) in &terms.numbers {
            let (samples, bits) = (self.by_group.entry(group).or_default(), number.to_bits());
            samples.of_rows.offer((hash, bits));
            samples.of_distinct_values.offer((mix(bits.into()), bits));
        }
    }

    /// Associative and commutative.
    pub fn merge(&mut self, other: Self) {
        for (group, theirs) in other.by_group {
            let ours = self.by_group.entry(group).or_default();
            ours.of_rows.merge(theirs.of_rows);
            ours.of_distinct_values.merge(theirs.of_distinct_values);
        }
    }

    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> usize {
        let entries = |it: &ColumnSamples| it.of_rows.0.len() + it.of_distinct_values.0.len();
        32 * self.by_group.values().map(entries).sum::<usize>()
    }

    /// The ascending centres of a column's bins. There are more where each class has more rows to
    /// learn them from, and fewer if the column has few distinct values.
    pub(super) fn centres(&self, group: usize, rows_per_class: u64) -> Vec<f32> {
        let Some(samples) = self.by_group.get(&(group as u16)) else { return Vec::new() };
        let bins = rows_per_class.isqrt().clamp(FEWEST_BINS, MOST_BINS) as usize;
        let mut centres = quantiles(&samples.of_rows.ascending_values(), bins);
        // A common value is several of the quantiles. The bins that this frees go to the others.
        let mut others = samples.of_distinct_values.ascending_values();
        others.retain(|value| !centres.contains(value));
        centres.extend(quantiles(&others, bins - centres.len()));
        centres.sort_unstable_by(f32::total_cmp);
        centres
    }
}

/// Up to `count` distinct values at equal steps through `ascending`, from its first to its last.
fn quantiles(ascending: &[f32], count: usize) -> Vec<f32> {
    let Some(last) = ascending.len().checked_sub(1) else { return Vec::new() };
    let mut chosen =
        Vec::from_iter((0..count).map(|step| ascending[step * last / (count - 1).max(1)]));
    chosen.dedup();
    chosen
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
