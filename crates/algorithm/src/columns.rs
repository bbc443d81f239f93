//! Columns that are out of scale with the rest.
//!
//! One step size serves all features, so example blocks hold `x′ = (x − centre) · factor` for such
//! a column, and training learns `w′` and `c′`. That is only a change of variables. The model has:
//!
//! ```text
//! w = w′ · factor        c = c′ − Σ w · centre        and the penalty is on w, not on w′
//! ```

use rotamax_kernel::{WeightTable, exp, mix};
use serde::{Deserialize, Serialize};

/// A column of the data, which is to say a feature, that example blocks hold centred and rescaled.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    /// The feature's number.
    pub feature: u32,
    /// The value that is subtracted first. It is zero unless nearly every row has the column.
    pub centre: f32,
    /// The factor that is applied next. It is a power of two of at most 1, so that converting
    /// weights is exact.
    pub factor: f32,
}

impl Column {
    /// Whether the column could belong to a data set with this many features.
    pub fn is_sound(&self, features: u32) -> bool {
        self.feature < features
            && self.centre.is_finite()
            && self.factor > 0.0
            && self.factor <= 1.0
    }

    /// The L2 penalty multiplies all weights by `exp(log_decay)`, but a rescaled column should
    /// shrink only by that to the power `factor²`. Returns the factor that undoes the excess.
    pub(crate) fn refund(&self, log_decay: f64) -> f64 {
        exp((f64::from(self.factor) * f64::from(self.factor) - 1.0) * log_decay)
    }

    /// What an example block holds in place of `value`.
    pub fn rescale(&self, value: f32) -> f32 {
        let exact = (f64::from(value) - f64::from(self.centre)) * f64::from(self.factor);
        (exact as f32).clamp(f32::MIN, f32::MAX)
    }
}

/// Applies each rescaled column's [`Column::refund`] to its weights. Call it when a tile is about
/// to multiply the weights' unit by `exp(log_decay)`. `key` seeds the rounding.
pub(crate) fn refund_penalty(
    columns: &[Column],
    weights: &mut WeightTable,
    log_decay: f64,
    key: u64,
) {
    for column in columns.iter().filter(|column| column.factor < 1.0) {
        let Some(row) = weights.row_mut(column.feature) else { continue };
        let refund = column.refund(log_decay);
        let dither = (mix(mix(key) ^ u64::from(column.feature)) >> 40) as f64 / f64::from(1 << 24);
        row.0 = row.0.map(|weight| (f64::from(weight) * refund + dither).floor() as i16);
    }
}
