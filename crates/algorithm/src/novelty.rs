//! How much of a warm start's data is new to its parent model. The step and the epochs follow from
//! that, so that a few new rows change few answers, and changed data is learnt in full.
//! `journal/warm-starts.md` has the measurements.

use std::{collections::BTreeSet, ops::Range};

use serde::{Deserialize, Serialize};

use crate::{DataStats, DropReason, label_shift};

/// A [`RowSketch`] has this many sums. The estimate for one class then has a standard error of 58%,
/// and that for 100 classes of 6%.
pub const SKETCH_SUMS: usize = 6;

/// A job gets a cold start's step and epochs once a sixth of its rows have been replaced.
pub(crate) const FULL_EFFORT_NOVELTY: f64 = 1.0 / 6.0;

/// A class's own step rises to a cold start's over this range of its novelty. Under it lie the many
/// small classes that have gained a row or two.
pub(crate) const CHANGED_CLASS: Range<f32> = 0.1..0.4;

/// A chain of warm starts is trained in full once it would fall this far behind its data.
pub(crate) const ALLOWED_LEFT_OVER: f64 = 0.04;

/// A parent is worth keeping for rows that the data lacks only if they are over this share of its own.
const FEW_ABSENT_ROWS: f64 = 0.1;

/// Classes of fewer different sizes than this may have kept them by chance or by design.
const FEWEST_TELLING_SIZES: usize = 20;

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
    /// Why the job does better without its parent, if it does.
    pub(crate) reason_to_drop: Option<DropReason>,
    /// If the rows are added, the [`crate::Config::weight_power`] with which the parent learnt its own.
    pub(crate) weight_power: Option<f64>,
    /// Likewise, the parent's [`crate::Tried::doubts`].
    pub(crate) doubts: Vec<f32>,
    /// Likewise, the vector columns whose weights may be mostly noise, which no held-out row has shown the parent.
    pub(crate) noisy_vectors: Vec<usize>,
    /// If the rows are added and [share their features](label_shift::rows_share_features), their [`label_shift::share_lacking`].
    pub(crate) lacking: f64,
}

impl Novelty {
    /// The novelty of a cold start, and of a warm start about whose parent too little is known.
    pub const ALL: Self = Self {
        of_all_rows: 1.0,
        left_over: 0.0,
        by_class: Vec::new(),
        reason_to_drop: None,
        weight_power: None,
        doubts: Vec::new(),
        noisy_vectors: Vec::new(),
        lacking: 0.0,
    };

    /// The share of a cold start's step and epochs that the job needs. For a few percent of new rows it is
    /// their share, and from about a tenth it rises faster.
    pub(crate) fn effort(&self) -> f64 {
        let share = (self.of_all_rows / FULL_EFFORT_NOVELTY).min(1.0);
        share * share.max(1.0 / 3.0)
    }

    /// The novelty of rows that are added to a parent's.
    pub(crate) fn of_added_rows(stats: &DataStats) -> Self {
        let share = |own: u64, all: u64| own as f64 / (2 * all - own).max(1) as f64;
        let of_class = |class: usize| share(stats.classes[class].rows, stats.all_rows_of(class));
        let of_all_rows = share(stats.shape.rows, stats.all_rows());
        if label_shift::rows_share_features(stats) {
            // A class's own step would move it into the place of the classes that the rows lack.
            return Self { of_all_rows, lacking: label_shift::share_lacking(stats), ..Self::ALL };
        }
        let by_class = (0..stats.classes.len()).map(|it| of_class(it) as f32).collect();
        Self { of_all_rows, by_class, ..Self::ALL }
    }

    /// Whether the job would keep a parent that may have seen none of its rows.
    pub fn keeps_parent_of_other_rows(&self, stats: &DataStats) -> bool {
        self.reason_to_drop.is_none() && (self.effort() == 1.0 || !stats.earlier_rows.is_empty())
    }

    /// Whether the parent's weights for this vector column must help on new rows, if those have its own encoder.
    pub fn trusts_vector(&self, column: usize) -> bool {
        !self.noisy_vectors.contains(&column)
    }

    /// Has the job start afresh.
    pub fn drop_parent(&mut self, reason: DropReason) {
        self.reason_to_drop = Some(reason);
    }
}

/// How a warm start's rows differ from its parent's.
#[derive(Clone, Debug, PartialEq)]
pub struct RowChanges {
    /// An entry for each of the parent's classes.
    pub classes: Vec<ClassChange>,
    /// The share of the parent's rows that are [`crate::RowFate::Relabelled`].
    pub relabelled: f64,
    /// The share that are [`crate::RowFate::Gone`].
    pub gone: f64,
    /// Whether some of them have been lost, however few, or else whether that cannot be ruled out.
    pub loss: Option<DropReason>,
    /// How new it is, from 0 to 1, that rows lack a column such as a year, or that they have it.
    pub of_absences: f64,
    /// Whether a number column is cut so differently that the parent's weights do not suit its bins.
    pub has_other_bins: bool,
}

impl RowChanges {
    /// Whether the parent has learnt many rows that the data with these `stats` lacks in any form, and not
    /// over twice as many that it has in another.
    pub(crate) fn parent_knows_more(&self, stats: &DataStats) -> bool {
        let absent = self.gone.min(self.replaced_share(stats));
        absent > FEW_ABSENT_ROWS.max((self.gone + self.relabelled) / 3.0)
    }

    /// Estimates the share of the parent's rows that were replaced by others, and not just edited, or returns
    /// 1 if it cannot. Editing changes no class's size. Replacing a row adds 1 to the variance of two.
    fn replaced_share(&self, stats: &DataStats) -> f64 {
        let sizes = self.classes.iter().map(|it| {
            let rows = it.child_class.map_or(0, |class| stats.classes[class as usize].rows);
            (it.parent_rows as f64, rows as f64)
        });
        if BTreeSet::from_iter(self.classes.iter().map(|it| it.parent_rows)).len()
            < FEWEST_TELLING_SIZES
        {
            return 1.0;
        }
        let (old, new) = sizes.clone().fold((0.0, 0.0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        let growth = (new / old).max(1.0);
        // Rows that were dealt class by class leave many sizes different, but only by their rounding.
        let changed = sizes.clone().filter(|(old, new)| old != new).count();
        let are_rounded = sizes.clone().all(|(old, new)| (new / growth - old).abs().round() <= 1.0);
        if are_rounded && 4 * changed >= self.classes.len() {
            return 1.0;
        }
        // No class counts for more than two standard deviations, because it may have been split or merged.
        let of_class = |(old, new): (f64, f64)| {
            let change = new / growth - old;
            (growth * change * change / (old + new)).min(4.0)
        };
        sizes.map(of_class).sum::<f64>() / self.classes.len() as f64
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
