//! Columns that are out of scale with the rest, and data whose values are all huge or tiny.
//!
//! One step size serves all features, so example blocks hold `x′ = (x − centre) · factor` for such
//! a column, and training learns `w′` and `c′`. That is only a change of variables. The model has:
//!
//! ```text
//! w = w′ · factor        c = c′ − Σ w · centre        and the penalty is on w, not on w′
//! ```
//!
//! Ingest chooses the factors, for any job. A job's penalty may call for others: see [`Units`].

use rotamax_kernel::{WeightTable, exp, mix};
use serde::{Deserialize, Serialize};

use crate::Config;

/// A column of the data, which is to say a feature, that example blocks hold centred and rescaled.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    /// The feature's number.
    pub feature: u32,
    /// The value that is subtracted first. It is zero unless nearly every row has the column.
    pub centre: f32,
    /// The factor that is applied next. It is a power of two, so that converting weights is exact.
    pub factor: f32,
}

impl Column {
    /// Whether the column could belong to a data set with this many features.
    pub fn is_sound(&self, features: u32) -> bool {
        self.feature < features
            && self.centre.is_finite()
            && self.factor > 0.0
            && self.factor.is_finite()
    }

    /// What an example block holds in place of `value`.
    pub fn rescale(&self, value: f32) -> f32 {
        let exact = (f64::from(value) - f64::from(self.centre)) * f64::from(self.factor);
        (exact as f32).clamp(f32::MIN, f32::MAX)
    }
}

/// The range to which a tiny column's values are clamped, in training and in predictions.
///
/// Such a column has large weights, so one value of an ordinary size would give a sure answer, whatever
/// else the row says. Example blocks hold the values unclamped, because the exact recipe has no limits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Limit {
    /// The feature's number.
    pub feature: u32,
    /// The least value that counts.
    pub low: f32,
    /// The greatest value that counts.
    pub high: f32,
}

impl Limit {
    /// Whether these could be the limits of a data set with this many features.
    pub fn are_sound(limits: &[Self], features: u32) -> bool {
        limits.iter().all(|limit| limit.feature < features && limit.low <= limit.high)
            && limits.is_sorted_by(|a, b| a.feature < b.feature)
    }

    /// Clamps each of a row's values whose feature has one of these `limits`.
    pub fn clamp(limits: &[Self], features: &[u32], values: &mut [f32]) {
        if limits.is_empty() {
            return;
        }
        for (feature, value) in features.iter().zip(values) {
            if let Ok(place) = limits.binary_search_by_key(feature, |limit| limit.feature) {
                *value = value.max(limits[place].low).min(limits[place].high);
            }
        }
    }

    /// The same limit in the units of the example blocks, which have these `columns`.
    pub fn rescaled(self, columns: &[Column]) -> Self {
        let place = columns.binary_search_by_key(&self.feature, |column| column.feature);
        let rescale = |value| place.map_or(value, |place| columns[place].rescale(value));
        Self { low: rescale(self.low), high: rescale(self.high), ..self }
    }
}

/// Tiny columns that would harm a model if they counted as much as the others, because they are
/// noise or have rare large values.
///
/// A `C` of the user's own already says how much a tiny column counts. A job without one *mutes*
/// these columns: it lowers their factors, so that it hardly learns from them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MutedColumns {
    /// Each column's feature, in order, with the power of two by which its factor is multiplied.
    pub ratios: Vec<(u32, f32)>,
    /// What [`crate::DataStats::typical_norm`] is then.
    pub typical_norm: f64,
    /// What [`crate::DataStats::long_norm`] is then.
    pub long_norm: f64,
}

/// A warm start lowers a muted column's factor by no more than this. That all but stops it from
/// learning, and still leaves room for the weights that the parent has given the column.
const LEAST_INHERITED_RATIO: f32 = 1.0 / 256.0;

/// Rows whose typical `‖x‖²` is beyond this, or under its inverse, are scaled as a whole. The
/// kernel's 32-bit arithmetic needs room for the squares of far longer rows, and for far smaller
/// steps.
const LARGEST_PLAIN_NORM: f64 = 1e16;

/// A model's weights are `f32`s, and those of smaller values than this would overflow.
pub(crate) const LEAST_TYPICAL_VALUE: f64 = 1e-34;

/// The units in which one job's tiles see the values of the example blocks. Saved models' schedules
/// have them, so a change to the fields needs a new recipe.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Units {
    /// The rescaled columns, with this job's factors.
    pub columns: Vec<Column>,
    /// The features whose factor is not the one in the example blocks, in order, each with the ratio
    /// of the two.
    ratios: Vec<(u32, f32)>,
    /// A power of two by which every value is multiplied. It is 1 for any ordinary data.
    pub scale: f64,
    /// Whether the penalty is on the user's weights even for a column that was scaled up. If not,
    /// such a column is penalised as if the user had scaled it.
    pub penalises_small_columns: bool,
}

impl Units {
    /// Chooses the units for rows whose typical `‖x‖²` is `norm`.
    ///
    /// The job would like the step `wanted_step`, but the penalty allows an ordinary column at most
    /// `largest_step`. A column's factor multiplies its step by `factor²`. So if the step must be
    /// cut, a column that was scaled down gets a larger factor, which gives its step back. And a
    /// column that was scaled up may need a smaller one. `muted` has the [`MutedColumns::ratios`]
    /// that apply to the job, and `unclamped` the [`crate::DataStats::unclamped_ratios`].
    pub fn new(
        config: &Config,
        (columns, unclamped): (&[Column], &[(u32, f32)]),
        muted: &[(u32, f32)],
        norm: f64,
        (wanted_step, largest_step): (f64, f64),
    ) -> Self {
        let penalises_small_columns = config.exact || config.c.is_some();
        let least_ratio = if config.parent.is_some() { LEAST_INHERITED_RATIO } else { 0.0 };
        let is_plain = (1.0 / LARGEST_PLAIN_NORM..=LARGEST_PLAIN_NORM).contains(&norm);
        let scale = if is_plain { 1.0 } else { power_of_two_below(1.0 / norm.sqrt()) };
        let step = wanted_step.min(largest_step);
        let boost = power_of_two_below((wanted_step / step).sqrt());
        let most = if penalises_small_columns { (largest_step / step).sqrt() } else { f64::MAX };
        let most =
            power_of_two_below(most.min(1.0 / LEAST_TYPICAL_VALUE / scale.max(1.0)).max(1.0));
        let adapt = |column: &Column| {
            let ratio_in = |ratios: &[(u32, f32)]| {
                let place = ratios.binary_search_by_key(&column.feature, |&(feature, _)| feature);
                place.map_or(1.0, |place| ratios[place].1)
            };
            let unclamped_ratio = if config.has_limits() { 1.0 } else { ratio_in(unclamped) };
            let ratio = ratio_in(muted).max(least_ratio).min(unclamped_ratio);
            let factor = (f64::from(column.factor * ratio) * boost).min(most) as f32;
            Column { factor, ..*column }
        };
        let adapted = Vec::from_iter(columns.iter().map(adapt));
        let changed = columns.iter().zip(&adapted).filter(|(old, new)| old != new);
        let ratios = changed.map(|(old, new)| (old.feature, new.factor / old.factor)).collect();
        Self { columns: adapted, ratios, scale, penalises_small_columns }
    }

    /// The most by which the job has raised any column's factor, or 1.
    pub fn largest_boost(&self) -> f64 {
        self.ratios.iter().fold(1.0, |largest, &(_, ratio)| largest.max(ratio.into()))
    }

    /// The memory that the lists of columns take.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.columns) + size_of_val(&*self.ratios)
    }

    /// Turns the values of a row of an example block into those that tiles see.
    pub fn convert(&self, features: &[u32], values: &mut [f32]) {
        if self.ratios.is_empty() && self.scale == 1.0 {
            return;
        }
        for (feature, value) in features.iter().zip(values) {
            let place = self.ratios.binary_search_by_key(feature, |&(feature, _)| feature);
            let factor = place.map_or(1.0, |place| f64::from(self.ratios[place].1)) * self.scale;
            *value = ((f64::from(*value) * factor) as f32).clamp(f32::MIN, f32::MAX);
        }
    }

    /// The L2 penalty multiplies all weights by `exp(log_decay)`, but a rescaled column should
    /// shrink by that to the power `factor²`. Returns the factor that makes up the difference, which
    /// is 1 for any other feature.
    #[inline]
    pub fn refund(&self, feature: u32, log_decay: f64) -> f64 {
        let place = self.columns.binary_search_by_key(&feature, |column| column.feature);
        place.map_or(1.0, |place| self.refund_of(&self.columns[place], log_decay))
    }

    fn refund_of(&self, column: &Column, log_decay: f64) -> f64 {
        let factor = f64::from(column.factor);
        let factor = if self.penalises_small_columns { factor } else { factor.min(1.0) };
        exp((factor * factor - 1.0) * log_decay)
    }

    /// Applies each rescaled column's [`Self::refund`] to its weights. Call it when a tile is about
    /// to multiply the weights' unit by `exp(log_decay)`. `key` seeds the rounding.
    pub fn refund_penalty(&self, weights: &mut WeightTable, log_decay: f64, key: u64) {
        for column in self.columns.iter().filter(|column| column.factor != 1.0) {
            let Some(row) = weights.row_mut(column.feature) else { continue };
            let refund = self.refund_of(column, log_decay);
            let dither =
                (mix(mix(key) ^ u64::from(column.feature)) >> 40) as f64 / f64::from(1 << 24);
            row.0 = row.0.map(|weight| (f64::from(weight) * refund + dither).floor() as i16);
        }
    }
}

/// The largest power of two that is at most `x`, which must be a positive normal number.
fn power_of_two_below(x: f64) -> f64 {
    f64::from_bits(x.to_bits() & 0x7ff << 52)
}
