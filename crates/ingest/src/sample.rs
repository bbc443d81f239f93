//! A sample of the rows of numbered features, from which the columns that are out of scale are
//! found. Rows are chosen by their hashes, so the sample does not depend on their order, or on how
//! they were divided among parsers.

use std::collections::BTreeMap;

use bytemuck::cast_slice;
use rotamax_algorithm::Shape;
use rotamax_kernel::mix;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A row is kept if the distinct rows with smaller hashes take less than this.
const SAMPLE_BYTES: usize = 3 << 19;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SampledRow {
    hash: u64,
    keys: Vec<u64>,
    value_bits: Vec<u32>,
}

impl SampledRow {
    pub fn nonzeros(&self) -> impl Iterator<Item = (u64, f32)> {
        self.keys.iter().copied().zip(self.value_bits.iter().copied().map(f32::from_bits))
    }

    fn memory_bytes(&self) -> usize {
        row_bytes(self.keys.len())
    }
}

fn row_bytes(nonzeros: usize) -> usize {
    96 + 12 * nonzeros
}

/// About how many rows of a data set of this shape each sampled row stands for.
pub fn rows_per_sampled_row(shape: Shape) -> u64 {
    let row_bytes = row_bytes((shape.nonzeros / shape.rows.max(1)) as usize) as u64;
    shape.rows.saturating_mul(row_bytes).div_ceil(SAMPLE_BYTES as u64)
}

/// The distinct rows with the smallest hashes, up to about [`SAMPLE_BYTES`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Stored", try_from = "Stored")]
pub(crate) struct Sample {
    /// The number of rows from which the sample was drawn.
    pub offered: u64,
    /// Each row, with 32 bits of its label's key.
    pub rows: BTreeMap<SampledRow, u32>,
    bytes: usize,
}

impl Sample {
    /// Counts a row, and keeps it if its hash is among the smallest.
    pub fn offer(&mut self, keys: &[u64], values: &[f32], label: u32) {
        self.offered += 1;
        let hash = xxh3_64_with_seed(cast_slice(values), xxh3_64(cast_slice(keys)));
        if !self.is_full() || self.last().is_some_and(|last| hash <= last.hash) {
            let value_bits = cast_slice(values).into();
            self.insert(SampledRow { hash, keys: keys.into(), value_bits }, label);
        }
    }

    /// Adds the sample of other rows. The order of merging does not change the result, because a
    /// row that is left out of a partial sample would be left out of the whole sample too.
    pub fn merge(&mut self, other: Self) {
        self.offered = self.offered.saturating_add(other.offered);
        other.rows.into_iter().for_each(|(row, label)| self.insert(row, label));
    }

    fn is_full(&self) -> bool {
        self.bytes >= SAMPLE_BYTES
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes
    }

    fn last(&self) -> Option<&SampledRow> {
        self.rows.last_key_value().map(|(row, _)| row)
    }

    /// A row that occurs with several labels keeps one of them, which is chosen by a hash.
    fn insert(&mut self, row: SampledRow, label: u32) {
        let (hash, bytes) = (row.hash, row.memory_bytes());
        let kept = self.rows.entry(row).or_insert_with(|| {
            self.bytes += bytes;
            label
        });
        *kept = std::cmp::min_by_key(*kept, label, |&label| mix(hash ^ u64::from(label)));
        while let Some(without_last) = self.last().map(|row| self.bytes - row.memory_bytes())
            && without_last >= SAMPLE_BYTES
        {
            self.rows.pop_last();
            self.bytes = without_last;
        }
    }
}

/// The serialized form of a sample. Every piece's summary is stored, so it should be small. The
/// bits of each value are reversed, because that gives round values a short varint.
#[derive(Serialize, Deserialize)]
struct Stored {
    offered: u64,
    rows: Vec<(Vec<(u64, u32)>, u32)>,
}

impl From<Sample> for Stored {
    fn from(sample: Sample) -> Self {
        let pairs = |row: SampledRow| {
            row.keys.into_iter().zip(row.value_bits.into_iter().map(u32::reverse_bits)).collect()
        };
        let rows = sample.rows.into_iter().map(|(row, label)| (pairs(row), label)).collect();
        Self { offered: sample.offered, rows }
    }
}

impl TryFrom<Stored> for Sample {
    type Error = &'static str;

    fn try_from(stored: Stored) -> Result<Self, Self::Error> {
        let mut sample = Self::default();
        for (row, label) in stored.rows {
            let pairs =
                row.into_iter().map(|(key, bits)| (key, f32::from_bits(bits.reverse_bits())));
            let (keys, values): (Vec<_>, Vec<_>) = pairs.unzip();
            if !values.iter().all(|value| value.is_finite() && *value != 0.0) {
                return Err("a value is zero or not finite");
            }
            sample.offer(&keys, &values, label);
        }
        Ok(Self { offered: stored.offered, ..sample })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_order_nor_cuts_change_it() {
        // Many times what fits, with rows of very different lengths, each with two labels.
        let sample_of = |rows: &mut dyn Iterator<Item = u64>| {
            let mut sample = Sample::default();
            for (row, label) in rows.map(|row| (row % 3000, row as u32)) {
                let keys = Vec::from_iter(0..1 << (mix(row) % 12));
                sample.offer(&keys, &vec![row as f32 + 1.0; keys.len()], label);
            }
            sample
        };
        let whole = sample_of(&mut (0..6000));
        assert!(whole.is_full() && whole.rows.len() < 1000);
        for parts in [2, 7, 100] {
            let mut merged = Sample::default();
            for part in 0..parts {
                let part = sample_of(&mut (0..6000).rev().filter(|row| row % parts == part));
                merged.merge(postcard::from_bytes(&postcard::to_stdvec(&part).unwrap()).unwrap());
            }
            assert_eq!(merged, whole);
        }
    }
}
