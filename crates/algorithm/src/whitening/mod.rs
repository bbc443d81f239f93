//! Whitens the dense columns that sparse tiles train, whatever else the rows have.
//!
//! Columns that rise and fall together hide what they do not share, and one step size cannot learn that. So tiles
//! see such columns `x` as `z`, under the same feature numbers, and learn the weights `v`:
//!
//! ```text
//! z = Uᵀ·(x − centres)        w = U·v        c = c′ − w·centres
//! ```
//!
//! That is only a change of variables. A finished class block has `w` and `c`, so a model knows nothing of it. `U` is
//! lower triangular, so each row of weights follows from those before it, in either direction.
//! `journal/dense-columns.md` has the measurements.

mod fit;
mod weights;

use serde::{Deserialize, Serialize};

pub use self::fit::DenseSample;
pub(crate) use self::weights::Fold;
use crate::columns::Units;

/// A value counts as at most this, so that no sum overflows.
const LARGEST_VALUE: f32 = 1e18;

/// The change of variables. The default changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Whitening {
    /// The whitened features, in order.
    features: Vec<u32>,
    centres: Vec<f32>,
    /// Each row of `U`, which ends at the diagonal. The entries before its start are zero.
    rows: Vec<Vec<f32>>,
    /// How much it raises a typical row's `‖x‖²`.
    pub(crate) added_norm: f64,
    /// The share of the long rows' `‖x‖²` that is due to gross outliers, which need no falling step.
    pub(crate) share_of_outliers: f64,
}

impl Whitening {
    /// The whitened features, in order. Tiles see all of them in every row.
    pub fn features(&self) -> &[u32] {
        &self.features
    }

    /// What a model's catalogue remembers, which is only the features. It cannot be applied.
    pub fn of_features(features: Vec<u32>) -> Self {
        Self { features, ..Self::default() }
    }

    /// The approximate memory that it takes.
    pub fn memory_bytes(&self) -> usize {
        self.rows.iter().map(|row| 32 + size_of_val(&row[..])).sum()
    }

    /// The whitening that also centres some `further` features, which are in order and come with their means, and
    /// that makes all its features this `factor` larger. It keeps the `added_norm`.
    pub(crate) fn raised(&self, further: &[(u32, f32)], factor: f32) -> Self {
        let mut all = Vec::from_iter(self.features.iter().copied().zip(self.centres.clone()));
        all.extend(further.iter().filter(|it| self.place_of(it.0).is_none()));
        all.sort_by_key(|it| it.0);
        let (features, centres): (Vec<_>, Vec<_>) = all.into_iter().unzip();
        let row_of = |(place, &feature): (usize, &u32)| {
            let Some(old) = self.place_of(feature) else { return vec![factor] };
            let first = old + 1 - self.rows[old].len();
            let entry = |&it: &u32| self.place_of(it).map_or(0.0, |it| self.rows[old][it - first]);
            let start = features.partition_point(|&it| it < self.features[first]);
            features[start..=place].iter().map(|it| factor * entry(it)).collect()
        };
        let rows = features.iter().enumerate().map(row_of).collect();
        Self { features, centres, rows, ..*self }
    }

    /// The same for values that a job's `units` have converted.
    pub(crate) fn in_units(&self, units: &Units) -> Self {
        let mut converted = self.clone();
        units.convert(&self.features, &mut converted.centres);
        let ratios = Vec::from_iter(self.features.iter().map(|&it| units.ratio(it)));
        for (place, row) in converted.rows.iter_mut().enumerate() {
            let own = &ratios[place + 1 - row.len()..];
            row.iter_mut().zip(own).for_each(|(entry, ratio)| *entry *= ratio / ratios[place]);
        }
        converted
    }

    #[inline]
    pub(crate) fn place_of(&self, feature: u32) -> Option<usize> {
        self.features.last().filter(|&&last| feature <= last)?;
        self.features.binary_search(&feature).ok()
    }

    /// How many non-zeros [`Self::apply`] adds to a row that has these `features`.
    pub(crate) fn lacking(&self, features: &[u32]) -> usize {
        let present = features.iter().filter(|&&it| self.place_of(it).is_some());
        self.features.len().saturating_sub(present.count())
    }

    /// Whitens one row. The whitened features end up last.
    pub(crate) fn apply(&self, features: &mut Vec<u32>, values: &mut Vec<f32>) {
        if self.features.is_empty() {
            return;
        }
        let (given, mut kept) = (features.len(), 0);
        values.extend(self.centres.iter().map(|centre| -centre));
        for i in 0..given {
            if let Some(place) = self.place_of(features[i]) {
                values[given + place] += values[i];
            } else {
                (features[kept], values[kept]) = (features[i], values[i]);
                kept += 1;
            }
        }
        features.splice(kept.., self.features.iter().copied());
        values.drain(kept..given);
        let dense = &mut values[kept..];
        for (place, row) in self.rows.iter().enumerate() {
            let value = std::mem::take(&mut dense[place]).clamp(-LARGEST_VALUE, LARGEST_VALUE);
            let sums = &mut dense[place + 1 - row.len()..];
            sums.iter_mut().zip(row).for_each(|(sum, entry)| *sum += entry * value);
        }
    }
}
