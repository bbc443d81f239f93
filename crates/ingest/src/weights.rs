//! A histogram of the rows' sample weights, which gives the weight that stands for one copy of a row.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Weights share a bucket if they differ only in this many of their lowest bits, which is by under an eighth.
const BITS_DROPPED: u32 = 20;

/// One row in this many counts as light, and as many as heavy. So a few odd weights decide nothing.
const ROWS_PER_ODD_ROW: u64 = 10;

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

    /// Works out [`rotamax_algorithm::Copies::light_weight`] and `usual_weight`, for this many `rows` in all.
    pub fn light_and_usual(&self, rows: u64) -> [f32; 2] {
        let mut all = self.clone();
        let counted = self.0.values().map(|it| it.0).fold(0, u64::saturating_add);
        if rows > counted {
            all.add_rows(rows - counted, 1_f32.to_bits());
        }
        let rows = rows.saturating_sub(all.0.remove(&0).map_or(0, |(weightless, _)| weightless));
        let weights = || all.0.values().map(|&(rows, least)| (rows, f32::from_bits(least)));
        let [light, heavy] =
            [rows / ROWS_PER_ODD_ROW, rows - rows / ROWS_PER_ODD_ROW].map(|mut left| {
                let found = weights().find(|&(rows, _)| {
                    left = left.saturating_sub(rows);
                    left == 0
                });
                found.map_or(0.0, |(_, weight)| weight)
            });
        let sum: f64 = weights().map(|(rows, it)| rows as f64 * f64::from(it.min(heavy))).sum();
        [light, (sum / rows.max(1) as f64) as f32]
    }

    pub fn memory_bytes(&self) -> usize {
        32 * self.0.len()
    }
}
