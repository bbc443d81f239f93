//! Finds out whether rows recur by themselves, as orders of known products do, or have been repeated, as by
//! a join. New rows will be like old ones only in the first case. See `journal/repeated-rows.md`.

use rotamax_algorithm::{Recurrence, Shape};
use rotamax_kernel::mix;
use rotamax_sources::RawRow;
use serde::{Deserialize, Serialize};

use crate::{copies::CopyCounts, rows_hash::RowHash};

/// Rows of up to this many values are easily equal by chance.
const SHORT_ROW: f32 = 4.0;

/// The counts of far longer rows are believed only this much.
const LEAST_BELIEF: f32 = 1.0 / 6.0;

/// How often some of the distinct rows occur, and some of their subjects. It does not depend on their order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecurrenceSample {
    rows: CountedHashes,
    subjects: CountedHashes,
}

impl RecurrenceSample {
    /// The most that [`Self::memory_bytes`] can be.
    pub const FULL_BYTES: usize = 2 * CountedHashes::MOST * size_of::<(u64, u32)>();

    #[inline]
    pub fn offer(&mut self, row: &RawRow, hash: RowHash) {
        self.rows.add(hash.features, 1);
        if let Some(subject) = subject_of(row) {
            self.subjects.add(subject, 1);
        }
    }

    /// Adds the sample of other rows.
    pub fn merge(&mut self, other: Self) {
        other.rows.0.into_iter().for_each(|(hash, count)| self.rows.add(hash, count));
        other.subjects.0.into_iter().for_each(|(hash, count)| self.subjects.add(hash, count));
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.rows.0[..]) + size_of_val(&self.subjects.0[..])
    }

    /// `copies` covers all rows, so it shows repetition that is too slight for a sample. But it takes
    /// rows with another label or weight for different ones.
    pub fn recurrence(&self, copies: &CopyCounts, shape: Shape) -> Recurrence {
        if !copies.may_be_by_chance() {
            return Recurrence::default();
        }
        let subjects = if self.subjects.0.is_empty() { &self.rows } else { &self.subjects };
        let [of_rows, of_subjects] = [&self.rows, subjects].map(|it| it.recurring_share(shape));
        Recurrence { of_rows, of_subjects }
    }
}

/// A hash of the row's texts and vectors, or else of its categories. A text of one term is like a category.
#[inline]
fn subject_of(row: &RawRow) -> Option<u64> {
    let terms = row.text.as_ref()?;
    let keys = row.keys.iter().zip(&terms.places);
    let of_texts = keys.filter(|(_, place)| terms.lengths[usize::from(place.group)] > 1);
    let of_vectors = row.vectors.iter().filter(|(vector, _)| !vector.is_empty());
    let hashes = of_texts.map(|(&key, _)| key).chain(of_vectors.map(|(_, hash)| hash));
    let categories = row.keys[..row.keys.len() - terms.numbers.len()].iter().copied();
    hashes.reduce(u64::wrapping_add).or_else(|| categories.reduce(u64::wrapping_add)).map(mix)
}

/// The lowest hashes in ascending order, each with how often it has occurred. A hash that is among the
/// lowest of all rows is so in every part of them, and so its count is whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct CountedHashes(Vec<(u64, u32)>);

impl CountedHashes {
    const MOST: usize = 1024;

    #[inline]
    fn add(&mut self, hash: u64, count: u32) {
        if self.0.get(Self::MOST - 1).is_some_and(|last| last.0 < hash) {
            return;
        }
        match self.0.binary_search_by_key(&hash, |it| it.0) {
            Ok(place) => self.0[place].1 = self.0[place].1.saturating_add(count),
            Err(place) => {
                self.0.truncate(Self::MOST - 1);
                self.0.insert(place, (hash, count));
            }
        }
    }

    /// A join can give the very counts that chance does. So does oversampling with replacement, and so they are
    /// believed only in part. With more features than distinct rows, a model can be sure of those and unsure
    /// of others, and half suits both. With fewer it cannot, and all but short rows err towards doubt.
    fn recurring_share(&self, shape: Shape) -> f32 {
        let reach = self.0.get(Self::MOST - 1).map_or(u64::MAX, |last| last.0);
        let distinct = self.0.len() as f64 * (u64::MAX as f64 / reach as f64);
        let share = CopyCounts::from_iter(self.0.iter().map(|it| it.1)).recurring_share();
        if f64::from(shape.sparse_features()) > distinct {
            return share / 2.0;
        }
        let length = shape.nonzeros as f32 / shape.rows as f32 + shape.vector_features as f32;
        share * (SHORT_ROW * SHORT_ROW / (length * length)).clamp(LEAST_BELIEF, 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample(kinds: impl Iterator<Item = u64>) -> RecurrenceSample {
        let mut sample = RecurrenceSample::default();
        for (number, kind) in kinds.enumerate() {
            let row = RawRow::from_pairs(&number.to_string(), [(kind, 1.0)]).unwrap();
            let row = RawRow { weight: number as f32, ..row };
            sample.offer(&row, RowHash::of(&row));
        }
        sample
    }

    #[test]
    fn neither_order_nor_cuts_nor_labels_nor_weights_change_the_sample() {
        let kind = |row| mix(row) % 5000;
        let mut merged = sample((7000..20_000).rev().map(kind));
        merged.merge(sample((0..7000).map(kind)));
        assert_eq!(merged, sample((0..20_000).map(kind)));
    }

    #[test]
    fn only_rows_that_may_have_been_drawn_recur() {
        let share = |kind: fn(u64) -> u64, features| {
            sample((0..30_000).map(kind))
                .recurrence(&CopyCounts::default(), Shape::new(30_000, 30_000, features, 2))
                .of_rows
        };
        assert_eq!(share(|row| mix(row) % 1500, 100), 1.0);
        assert_eq!(share(|row| mix(row) % 1500, 5000), 0.5);
        assert_eq!(share(|row| mix(row / 2) % 700, 100), 1.0, "two exports of the same draws");
        assert_eq!(share(|row| row, 100), 0.0);
        assert_eq!(share(|row| row / 10, 100), 0.0);
        assert_eq!(share(|row| 2 * row / 7, 100), 0.0, "three or four of each");
    }
}
