//! A sample of a data set's rows, which shows a warm start whether its parent has learnt rows that
//! have since been relabelled, edited or removed.
//!
//! Rows are sampled by their hashes. A row that is in one data set's sample is therefore in that of
//! any other which has it, as far as that sample reaches. No number of new rows can hide its loss.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The distinct rows that have the lowest hashes, up to [`Self::MOST_ROWS`]. It does not depend on the
/// order in which they were added.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RowSample {
    /// In ascending order. The upper half of each is from the row's hash, and the lower from its label's.
    rows: Vec<u64>,
    /// The rows that have been offered since [`Self::settle`].
    offered: Vec<u64>,
}

/// What has become of a row in later data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowFate {
    /// It is there, in the same class.
    Kept,
    /// It is there, but only in another class.
    Relabelled,
    /// It has been edited or removed.
    Gone,
}

impl RowSample {
    /// Data with no more rows than this is sampled whole. In larger data, the loss of one row in
    /// 10,000 goes unnoticed with a probability of 0.2%.
    pub const MOST_ROWS: usize = 1 << 16;
    const MOST_OFFERED: usize = Self::MOST_ROWS / 4;

    /// The most that the sample of this many rows takes, in memory or stored.
    pub fn bytes_for(rows: u64) -> u64 {
        8 * rows.min(Self::MOST_ROWS as u64)
    }

    /// Offers a row, by a hash of all but its label and by its [`crate::ClassStats::label_key`]. Call
    /// [`Self::settle`] after the last.
    #[inline]
    pub fn offer(&mut self, row_hash: u64, label_key: u64) {
        let row = with_label(row_hash, label_key as u32);
        if row <= self.reach() {
            self.offered.push(row);
            if self.offered.len() == Self::MOST_OFFERED {
                self.settle();
            }
        }
    }

    /// Takes in the rows that have been offered.
    pub fn settle(&mut self) {
        let mut rows = std::mem::take(&mut self.offered);
        rows.sort_unstable();
        self.add_sorted(&rows);
    }

    /// Adds the sample of other rows.
    pub fn merge(&mut self, other: &Self) {
        self.add_sorted(&other.rows);
    }

    fn add_sorted(&mut self, rows: &[u64]) {
        self.rows.reserve_exact(rows.len());
        self.rows.extend(rows);
        // The stable sort only has to merge the two runs.
        self.rows.sort();
        self.rows.dedup();
        self.rows.truncate(Self::MOST_ROWS);
    }

    /// About how many distinct rows have been offered. The more there are, the lower the sample's hashes.
    pub fn distinct_rows(&self) -> f64 {
        self.rows.len() as f64 * (u64::MAX as f64 / self.reach() as f64)
    }

    /// The share of the sampled rows that differ from an earlier one only in their label.
    pub fn share_with_further_label(&self) -> f64 {
        let further = self.rows.windows(2).filter(|pair| pair[0] >> 32 == pair[1] >> 32);
        further.count() as f64 / self.rows.len().max(1) as f64
    }

    /// The sample has every row up to this one.
    #[inline]
    fn reach(&self) -> u64 {
        self.rows.get(Self::MOST_ROWS - 1).copied().unwrap_or(u64::MAX)
    }

    /// Whether [`Self::fates`] tells of every row that was offered.
    pub fn can_show_any_loss_in(&self, later: &Self) -> bool {
        let is_in_reach = |&row: &u64| with_label(row, u32::MAX) <= later.reach();
        self.reach() == u64::MAX && self.rows.last().is_some_and(is_in_reach)
    }

    /// Says what has become of each sampled row that the sample of `later` data can tell of, with its label.
    /// Labels are given by the lower halves of their keys, and `renamed` says what each is called later.
    pub fn fates(
        &self,
        later: &Self,
        renamed: impl Fn(u32) -> u32,
    ) -> impl Iterator<Item = (u32, RowFate)> {
        let within_reach = |&&row: &&u64| with_label(row, u32::MAX) <= later.reach();
        self.rows.iter().take_while(within_reach).map(move |&row| {
            let first = later.rows.get(later.rows.partition_point(|&it| it >> 32 < row >> 32));
            let fate = match later.rows.binary_search(&with_label(row, renamed(row as u32))) {
                Ok(_) => RowFate::Kept,
                Err(_) if first.is_some_and(|it| it >> 32 == row >> 32) => RowFate::Relabelled,
                Err(_) => RowFate::Gone,
            };
            (row as u32, fate)
        })
    }

    /// The memory that the sample takes.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.rows[..]) + size_of_val(&self.offered[..])
    }
}

#[inline]
fn with_label(row: u64, label: u32) -> u64 {
    row >> 32 << 32 | u64::from(label)
}

/// The stored form has eight bytes for each row, which is less than most varints would take.
impl Serialize for RowSample {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        assert!(self.offered.is_empty(), "a sample is settled before it is stored");
        to.collect_seq(self.rows.iter().map(|row| row.to_le_bytes()))
    }
}

impl<'de> Deserialize<'de> for RowSample {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let rows = Vec::deserialize(from)?.into_iter().map(u64::from_le_bytes).collect();
        Ok(Self { rows, offered: Vec::new() })
    }
}

#[cfg(test)]
mod tests {
    use rotamax_kernel::mix;

    use super::*;

    fn sample(rows: impl Iterator<Item = u64>, label: impl Fn(u64) -> u64) -> RowSample {
        let mut sample = RowSample::default();
        rows.for_each(|row| sample.offer(mix(row), label(row)));
        sample.settle();
        postcard::from_bytes(&postcard::to_stdvec(&sample).unwrap()).unwrap()
    }

    #[test]
    fn neither_order_nor_cuts_nor_copies_change_it() {
        let mut merged = sample((100_000..300_000).rev(), |row| row % 7);
        merged.merge(&sample(0..150_000, |row| row % 7));
        assert_eq!(merged, sample(0..300_000, |row| row % 7));
        assert_eq!(merged.memory_bytes() as u64, RowSample::bytes_for(300_000));
    }

    #[test]
    fn new_rows_neither_look_like_lost_ones_nor_hide_them() {
        for (rows, wanted) in [(20_000, 20..21), (1_000_000, 40..90)] {
            let old = sample(0..rows, |_| 1);
            let lost = |label: fn(u64) -> u64| {
                let later = sample(0..rows / 20 * 21, label);
                old.fates(&later, |_| 2).filter(|it| it.1 != RowFate::Kept).count()
            };
            assert_eq!(lost(|_| 2), 0);
            assert!(wanted.contains(&lost(|row| if row % 1000 == 0 { 3 } else { 2 })));
        }
    }
}
