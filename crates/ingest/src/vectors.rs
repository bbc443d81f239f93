//! Takes vector columns through ingest. See journal/vector-columns.md.
//!
//! A summary has a [`VectorSummary`] of each column, which gives its length and its basis. Until
//! those are known nothing can be rounded, so a chunk holds each row's numbers as they were read,
//! after its record. Scattering then applies the bases, and rounds the numbers to bytes.

use std::collections::BTreeMap;

use bytemuck::cast_slice;
use rotamax_algorithm::{VectorBasis, varint};
use rotamax_base::Result;
use rotamax_sources::{Place, Vectors, record};
use serde::{Deserialize, Serialize};

use crate::vector_norms::best_basis;

/// A column's sample has this many vectors, unless they would have more than [`SAMPLE_NUMBERS`].
const SAMPLE_VECTORS: usize = 1024;
const SAMPLE_NUMBERS: usize = 1 << 18;
/// The memory for an entry of one of a summary's maps, beside its numbers or its file's name.
const ENTRY_BYTES: usize = 96;

/// What some rows have in one vector column. It does not depend on their order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VectorSummary {
    /// For each length, how many rows have a vector of it, and where the first of those is.
    lengths: BTreeMap<u32, (u64, Place)>,
    /// The bits of the distinct vectors that have the lowest hashes, by hash. Each has 32 bits of its
    /// label's key, or the lowest of those if it has several labels.
    sample: BTreeMap<u64, (Vec<[u8; 4]>, u32)>,
    sampled_numbers: usize,
}

impl VectorSummary {
    /// Adds one row's vector, which is not missing.
    #[inline]
    pub fn add(
        &mut self,
        (vector, hash): (&[f32], u64),
        label: u32,
        place: impl FnOnce() -> Place,
    ) {
        self.lengths.entry(vector.len() as u32).or_insert_with(|| (0, place())).0 += 1;
        let is_full = is_enough(self.sample.len(), self.sampled_numbers);
        if !is_full || self.sample.last_key_value().is_some_and(|(&last, _)| hash <= last) {
            self.offer(hash, (cast_slice(vector).to_vec(), label));
        }
    }

    /// Adds the summary of other rows. A vector that is left out of a partial sample would be left
    /// out of the whole sample too.
    pub fn merge(&mut self, other: Self) {
        for (length, (rows, place)) in other.lengths {
            let (all_rows, first) = self.lengths.entry(length).or_insert((0, place.clone()));
            (*all_rows, *first) = (all_rows.saturating_add(rows), place.min(first.clone()));
        }
        other.sample.into_iter().for_each(|(hash, vector)| self.offer(hash, vector));
    }

    fn offer(&mut self, hash: u64, (vector, label): (Vec<[u8; 4]>, u32)) {
        let (_, kept) = self.sample.entry(hash).or_insert_with(|| {
            self.sampled_numbers += vector.len();
            (vector, label)
        });
        *kept = label.min(*kept);
        while let Some((_, (last, _))) = self.sample.last_key_value()
            && is_enough(self.sample.len() - 1, self.sampled_numbers.saturating_sub(last.len()))
        {
            self.sampled_numbers = self.sampled_numbers.saturating_sub(last.len());
            self.sample.pop_last();
        }
    }

    /// The column's length, which is the one that most rows have, and of equally common ones the
    /// longest. It is 0 if every vector is missing.
    pub fn length(&self) -> u32 {
        self.lengths.iter().max_by_key(|(_, (rows, _))| rows).map_or(0, |(&length, _)| length)
    }

    /// How many rows have a vector of the column's length.
    pub fn rows(&self) -> u64 {
        self.lengths.get(&self.length()).map_or(0, |&(rows, _)| rows)
    }

    /// About how many of those vectors are different. The more there are, the lower are the sample's hashes.
    pub fn distinct(&self) -> u64 {
        let (sampled, last) = (self.sample.len() as u64, self.sample.keys().next_back());
        match last.filter(|_| is_enough(self.sample.len(), self.sampled_numbers)) {
            Some(&last) => {
                self.rows().min((sampled as f64 * (u64::MAX as f64 / last as f64)) as u64)
            }
            None => sampled,
        }
    }

    /// The place and the length of the first vector that does not have the column's length.
    pub fn first_of_other_length(&self) -> Option<(&Place, u32)> {
        let usual = self.length();
        let others = self.lengths.iter().filter(|&(&length, _)| length != usual);
        others.map(|(&length, (_, place))| (place, length)).min()
    }

    /// Fits the column's basis. Returns `None` unless there are vectors, and all have one length.
    pub fn basis(&self) -> Option<VectorBasis> {
        let (length, vectors) = (self.length() as usize, self.sample.values().map(|it| &it.0));
        let numbers = Vec::from_iter(vectors.clone().flatten().map(|&it| f32::from_le_bytes(it)));
        let labels = Vec::from_iter(self.sample.values().map(|it| it.1));
        (length > 0 && !numbers.is_empty() && vectors.clone().all(|it| it.len() == length))
            .then(|| best_basis(length, numbers, &labels))
    }

    /// About how many rows have a vector that [is unusual](VectorBasis::is_unusual), going by the sample.
    pub fn unusual_rows(&self, basis: &VectorBasis) -> u64 {
        let numbers =
            |vector: &Vec<[u8; 4]>| Vec::from_iter(vector.iter().map(|&it| f32::from_le_bytes(it)));
        let unusual =
            self.sample.values().filter(|(vector, _)| basis.is_unusual(&numbers(vector))).count();
        self.rows().saturating_mul(unusual as u64) / self.sample.len().max(1) as u64
    }

    /// The approximate memory that the summary takes.
    pub fn memory_bytes(&self) -> usize {
        let names: usize = self.lengths.values().map(|(_, place)| place.file.len()).sum();
        names + ENTRY_BYTES * (self.lengths.len() + self.sample.len()) + 4 * self.sampled_numbers
    }

    /// The memory that the summary takes once its sample is full.
    pub fn full_bytes(&self) -> usize {
        let length = self.length().max(1) as usize;
        SAMPLE_VECTORS.min(SAMPLE_NUMBERS.div_ceil(length)) * (ENTRY_BYTES + 4 * length)
    }

    /// About the most that the summaries of all columns grow by when a row has these vectors.
    #[inline]
    pub fn most_growth_bytes(vectors: &Vectors) -> usize {
        2 * ENTRY_BYTES * vectors.iter().len() + size_of_val(vectors.numbers())
    }
}

fn is_enough(vectors: usize, numbers: usize) -> bool {
    vectors >= SAMPLE_VECTORS || numbers >= SAMPLE_NUMBERS
}

/// The most bytes that [`write`] appends.
#[inline]
pub(crate) fn most_stored_bytes(vectors: &Vectors) -> usize {
    5 + size_of_val(vectors.numbers())
}

/// Appends a row's vectors to its chunk, if the data has vector columns: a bit for each column
/// whose vector is not missing, and then the numbers.
#[inline]
pub(crate) fn write(vectors: &Vectors, out: &mut Vec<u8>) {
    if vectors.iter().len() > 0 {
        let present =
            || vectors.iter().enumerate().filter(|(_, it)| !VectorBasis::is_missing(it.0));
        varint::write(out, present().map(|(column, _)| 1 << column).sum());
        present().for_each(|(_, (vector, _))| out.extend_from_slice(cast_slice(vector)));
    }
}

/// One row's vectors, as its chunk has them.
#[derive(Clone, Copy, Default)]
pub(crate) struct StoredVectors<'a> {
    /// See [`rotamax_algorithm::RowVector::present`].
    pub present: u32,
    numbers: &'a [[u8; 4]],
}

impl<'a> StoredVectors<'a> {
    /// Takes what [`write`] wrote off the front of `bytes`.
    #[inline]
    pub fn take(bytes: &mut &'a [u8], bases: &[VectorBasis]) -> Result<Self> {
        if bases.is_empty() {
            return Ok(Self::default());
        }
        let present = varint::take(bytes).ok_or_else(record::damaged)? as u32;
        let lengths = bases
            .iter()
            .enumerate()
            .map(|(it, basis)| (present >> it & 1) as usize * basis.length());
        let numbers = bytes.split_off(..4 * lengths.sum::<usize>()).ok_or_else(record::damaged)?;
        Ok(Self { present, numbers: numbers.as_chunks().0 })
    }

    /// Overwrites `values` with the vectors in the units of their bases. A missing vector is zeros,
    /// unless all are missing, and then there are no values.
    #[inline]
    pub fn apply(mut self, bases: &[VectorBasis], values: &mut Vec<f32>) {
        values.clear();
        for (column, basis) in bases.iter().enumerate().filter(|_| self.present != 0) {
            if self.present >> column & 1 == 0 {
                values.resize(values.len() + basis.width(), 0.0);
            } else {
                let numbers = self.numbers.split_off(..basis.length()).expect("they were counted");
                values.extend(numbers.iter().map(|&bytes| f32::from_le_bytes(bytes)));
                basis.apply(values);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rotamax_sources::Position;

    use super::*;

    #[test]
    fn the_order_of_the_rows_does_not_decide_the_label_of_the_last_sampled_vector() {
        let summary_of = |labels: [u32; 2]| {
            let mut summary = VectorSummary::default();
            for (label, hash) in labels.into_iter().flat_map(|it| (0..9000).map(move |at| (it, at)))
            {
                let place = || Place { file: String::new(), position: Position::Row(hash) };
                summary.add((&[hash as f32], hash), label, place);
            }
            summary
        };
        assert!(summary_of([1, 2]).sample.len() < 9000);
        assert!(summary_of([1, 2]) == summary_of([2, 1]));
    }
}
