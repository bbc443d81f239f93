//! What a screened job of few epochs does to stand its large step. `journal/epochs.md` has the gain
//! of each rule.

use rotamax_kernel::{exp, ln};

use crate::Shape;

/// The number of epochs that the default recipe was tuned for.
pub(crate) const USUAL_EPOCHS: f64 = 10.0;

/// How short a job is. It rises from 0 at [`USUAL_EPOCHS`] to 1 at half as many.
#[derive(Clone, Copy)]
pub(crate) struct Brevity(f64);

impl Brevity {
    pub const NONE: Self = Self(0.0);

    pub fn of(epochs: u32) -> Self {
        Self((USUAL_EPOCHS / f64::from(epochs) - 1.0).clamp(0.0, 1.0))
    }

    pub fn times(self, share: f64) -> Self {
        Self(self.0 * share)
    }

    /// The factor on the step of a class with this many rows. A small class gets few updates, and a
    /// large one suffers from their noise.
    pub fn step_factor(self, class_rows: f32, shape: Shape) -> f32 {
        let mean_rows = shape.rows as f64 / f64::from(shape.classes);
        let log_factor = (0.2 * ln(mean_rows / f64::from(class_rows))).clamp(ln(0.85), ln(2.5));
        exp(self.0 * log_factor) as f32
    }

    /// The share of its full strength with which each rule applies.
    pub fn share(self) -> f32 {
        self.0 as f32
    }
}
