//! Columns that are out of scale with the rest, and how a lap learns their weights.
//!
//! One step serves all features, so example blocks hold `x′ = (x − centre) · factor` for such a
//! column. That is only a change of variables, and it lasts for a lap:
//!
//! ```text
//! in a lap       w′ = w / factor        c′ = c + Σ w · centre        the penalty is on w′ · factor
//! ```
//!
//! Between laps a class block is in the data's own units, so nothing that reads one need know.

use rotamax_kernel::{exp, ln, mix};
use serde::{Deserialize, Serialize};

use crate::{ClassBlock, Shape, class_block::Parts};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub feature: u32,
    /// Zero unless nearly every row has the column.
    pub centre: f32,
    /// A power of two up to 1, so that weights change units exactly.
    pub factor: f32,
}

impl Column {
    pub fn is_sound(&self, shape: Shape) -> bool {
        self.feature < shape.features
            && self.centre.is_finite()
            && self.factor > 0.0
            && self.factor <= 1.0
    }

    /// What an example block holds in place of `value`.
    pub fn rescale(&self, value: f32) -> f32 {
        let exact = (f64::from(value) - f64::from(self.centre)) * f64::from(self.factor);
        (exact as f32).clamp(f32::MIN, f32::MAX)
    }
}

/// From the data's units to the example blocks'.
pub(crate) fn enter_lap(columns: &[Column], block: &mut ClassBlock) {
    move_intercepts(columns, block, 1.0);
    for column in columns {
        block.row_mut(column.feature).iter_mut().for_each(|weight| *weight /= column.factor);
    }
}

/// Undoes [`enter_lap`].
pub(crate) fn leave_lap(columns: &[Column], block: &mut ClassBlock) {
    for column in columns {
        block.row_mut(column.feature).iter_mut().for_each(|weight| *weight *= column.factor);
    }
    move_intercepts(columns, block, -1.0);
}

fn move_intercepts(columns: &[Column], block: &mut ClassBlock, sign: f64) {
    let centred = || columns.iter().filter(|column| column.centre != 0.0);
    if centred().next().is_none() {
        return;
    }
    // A block that has come from the store or from a peer may hold its weights as integer counts.
    block.floats_mut();
    let mut sums: Vec<f64> = block.intercepts().iter().map(|&c| c.into()).collect();
    for column in centred() {
        for (sum, &weight) in sums.iter_mut().zip(block.row(column.feature)) {
            *sum += sign * f64::from(weight) * f64::from(column.centre);
        }
    }
    block.intercepts_mut().iter_mut().zip(sums).for_each(|(c, sum)| *c = sum as f32);
}

/// A tile has just multiplied every weight by `decay`, through the block's L2 factor. A rescaled
/// column owed only `decay` to the power `factor²`, so it is given the rest back.
pub(crate) fn refund_penalty(columns: &[Column], block: &mut ClassBlock, decay: f64, key: u64) {
    let (width, spacing, log_decay) = (block.width(), block.header.spacing, ln(decay));
    let Parts { weights, form, .. } = block.parts_mut();
    for column in columns.iter().filter(|column| column.factor < 1.0) {
        let owed = f64::from(column.factor) * f64::from(column.factor);
        let refund = exp((owed - 1.0) * log_decay) as f32;
        let first = column.feature as usize * width;
        let key = mix(key).wrapping_add(column.feature.into());
        form.rescale_row(weights, first..first + width, refund, spacing, key);
    }
}
