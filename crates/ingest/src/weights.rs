//! A histogram of the rows' sample weights, which gives the weight that stands for one copy of a row.

use std::collections::BTreeMap;

use rotamax_algorithm::WeightHistogram;
use serde::{Deserialize, Serialize};

/// Weights share a bucket if they differ only in this many of their lowest bits, which is by under an eighth.
const BITS_DROPPED: u32 = 20;

/// A label's name weighs as the mean row does, which is known only once all are read. Until then a chunk has this in place
/// of its weight. No row's own weight is negative.
pub(crate) const MARK_OF_A_NAME: f32 = -1.0;

/// For each bucket, the number of rows in it and the bits of their least weight. Rows of weight 1 are not
/// counted, so that most data costs nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WeightCounts(BTreeMap<u32, (u64, u32)>);

impl WeightCounts {
    /// Counts one row.
    #[inline]
    pub fn add(&mut self, weight: f32) {
        if weight != 1.0 {
            self.add_rows(1, weight.abs().to_bits());
        }
    }

    /// Adds the counts of other rows.
    pub fn merge(&mut self, other: Self) {
        other.0.into_values().for_each(|(rows, least)| self.add_rows(rows, least));
    }

    fn add_rows(&mut self, rows: u64, bits: u32) {
        let (count, least) = self.0.entry(bits >> BITS_DROPPED).or_insert((0, bits));
        (*count, *least) = (count.saturating_add(rows), bits.min(*least));
    }

    /// The weight of a label's name, in data that has this many other `rows`.
    pub fn of_a_name(&self, rows: u64) -> f32 {
        self.histogram(rows, 0).usual_mean().unwrap_or(1.0) as f32
    }

    /// The histogram of a data set that has this many `rows`, and this many `names` beside them.
    pub fn histogram(&self, rows: u64, names: u64) -> WeightHistogram {
        let mut all = self.clone();
        let of_a_name = if names > 0 { self.of_a_name(rows) } else { 1.0 };
        if of_a_name != 1.0 {
            all.add_rows(names, of_a_name.to_bits());
        }
        let counted = all.0.values().map(|it| it.0).fold(0, u64::saturating_add);
        let buckets = all.0.values().map(|&(rows, least)| (f32::from_bits(least), rows));
        WeightHistogram::new(buckets.chain([(1.0, (rows + names).saturating_sub(counted))]))
    }

    pub fn memory_bytes(&self) -> usize {
        32 * self.0.len()
    }
}
