//! How much of a warm start's data is new to its parent model. The step and the epochs follow from
//! that, so that a few new rows change few answers, and changed data is learnt in full.
//! `journal/warm-starts.md` has the measurements.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A [`RowSketch`] has this many sums. The estimate for one class then has a standard error of 58%,
/// and that for 100 classes of 6%.
pub const SKETCH_SUMS: usize = 6;

/// A job gets a cold start's step and epochs once a sixth of its rows have been replaced.
const FULL_EFFORT_NOVELTY: f64 = 1.0 / 6.0;

/// A class's own step rises to a cold start's over this range of its novelty. Under it lie the many
/// small classes that have gained a row or two.
pub(crate) const CHANGED_CLASS: Range<f32> = 0.1..0.4;

/// A chain of warm starts takes larger steps once it has fallen this far behind its data.
const ALLOWED_LEFT_OVER: f64 = 0.05;

/// A few numbers from which to estimate in how many rows two sets differ.
///
/// Each row adds 1 or −1 to each sum, by one bit of its hash. The rows that two sets share cancel in
/// the difference of their sums, and each other row adds 1 to its variance. See Alon, Matias and
/// Szegedy, "The space complexity of approximating the frequency moments", 1996.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowSketch(pub [i32; SKETCH_SUMS]);

impl RowSketch {
    /// What a row with this hash adds to each sum.
    #[inline]
    pub fn signs(row_hash: u64) -> [i8; SKETCH_SUMS] {
        std::array::from_fn(|sum| (row_hash >> (8 * sum)) as i8 >> 7 | 1)
    }

    /// Adds the sketch of other rows.
    pub fn add(&mut self, other: Self) {
        self.0 = std::array::from_fn(|sum| self.0[sum].wrapping_add(other.0[sum]));
    }

    /// Estimates how many rows are in only one of the two sets. If one set has `n` more copies of a row,
    /// they count as `n²` rows.
    pub fn differing_rows(self, other: Self) -> f64 {
        self.distances(other).map(f64::from).map(|it| it * it).sum::<f64>() / SKETCH_SUMS as f64
    }

    /// At least this many rows are in only one of the two sets, because a row moves each sum by 1.
    pub fn least_differing_rows(self, other: Self) -> u64 {
        self.distances(other).fold(0, u32::max).into()
    }

    fn distances(self, other: Self) -> impl Iterator<Item = u32> {
        self.0.into_iter().zip(other.0).map(|(a, b)| a.wrapping_sub(b).unsigned_abs())
    }
}

/// The share of the rows, of a parent's data and a child's together, that only one of the two has.
/// Adding 2% more rows gives about 0.01, and changing every row gives 1.
#[derive(Clone, Debug, PartialEq)]
pub struct Novelty {
    pub(crate) of_all_rows: f64,
    /// What is left of the novelty of earlier warm starts in a chain, which their small steps have not learnt.
    pub(crate) left_over: f64,
    /// The first share for each of the child's classes. It is empty if all is new.
    pub(crate) by_class: Vec<f32>,
}

impl Novelty {
    /// The novelty of a cold start, and of a warm start about whose parent too little is known.
    pub const ALL: Self = Self { of_all_rows: 1.0, left_over: 0.0, by_class: Vec::new() };

    /// The share of a cold start's step and epochs that the job needs. For a few percent of new rows it is
    /// their share, and from about a tenth it rises faster.
    pub(crate) fn effort(&self) -> f64 {
        let novelty = self.of_all_rows + (self.left_over - ALLOWED_LEFT_OVER).max(0.0);
        let share = (novelty / FULL_EFFORT_NOVELTY).min(1.0);
        share * share.max(1.0 / 3.0)
    }
}

/// How one class of a warm start's data differs from that class in its parent's.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ClassChange {
    /// The class's number in the new data, if that has it.
    pub child_class: Option<u32>,
    /// How many rows the parent's data had in the class.
    pub parent_rows: u64,
    /// About how many rows only one of the two data sets has.
    pub differing_rows: f64,
    /// Whether more rows differ than the class has grown by, which proves that some were relabelled,
    /// edited or removed. A few such rows can hide among many new ones.
    pub has_lost_rows: bool,
}

#[cfg(test)]
mod tests {
    use rotamax_kernel::mix;

    use super::*;

    #[test]
    fn sketches_show_how_many_rows_differ_however_many_are_shared() {
        let sketch = |rows: std::ops::Range<u64>| {
            let mut sum = RowSketch::default();
            rows.for_each(|row| sum.add(RowSketch(RowSketch::signs(mix(row)).map(i32::from))));
            sum
        };
        for moved in [0, 10, 5000] {
            let of_class = |class: u64| {
                let first = class << 32;
                let window = |start| sketch(start..start + 5000);
                window(first).differing_rows(window(first + moved))
            };
            let (found, wanted) = ((0..200).map(of_class).sum::<f64>() / 200.0, 2.0 * moved as f64);
            assert!((found - wanted).abs() <= 0.15 * wanted, "{found} against {wanted}");
        }
    }
}
