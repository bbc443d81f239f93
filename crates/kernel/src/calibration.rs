//! Fitting the temperature: one number that all of a model's scores are divided by.
//!
//! A margin makes a model too sure or too unsure of itself, by an amount that depends on the data.
//! So a few rows are *held out*: they are scored as usual, but change no weights until the last
//! epoch. On them, the slope of the log-loss `L` in the scale of the scores is `L − H`, where `H` is
//! the entropy of the predicted probabilities. The best temperature is close to `√(L / H)`.
//!
//! A held-out row's loss and entropy are kept in its normalizer. Every lap meets every normalizer,
//! so all class blocks arrive at the same temperature without hearing from each other.

use bytemuck::{Pod, Zeroable};

use crate::{Normalizer, exp, ln};

/// A weighted loss or entropy of 1 in fixed point.
const ONE: f64 = 65_536.0;

/// The prior temperature counts as much as this many held-out rows.
const PRIOR_ROWS: f64 = 32.0;

/// Sums over some held-out rows. They are integers, so the order of the rows does not matter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Calibration {
    rows: u64,
    loss: u64,
    entropy: u64,
}

impl Calibration {
    pub(crate) fn add_row(&mut self, normalizer: Normalizer, weight: f32) {
        let weighted = |x: f32| (f64::from(x) * f64::from(weight) * ONE) as u64;
        let [loss, entropy] = normalizer.loss_and_entropy().map(weighted);
        self.add(&Self { rows: u64::from(weight > 0.0), loss, entropy });
    }

    /// Adds the sums of some other rows.
    pub fn add(&mut self, other: &Self) {
        self.rows += other.rows;
        self.loss = self.loss.saturating_add(other.loss);
        self.entropy = self.entropy.saturating_add(other.entropy);
    }

    /// The fitted temperature, from 0.5 to 2.5. With few rows it stays close to `prior`.
    pub fn temperature(&self, prior: f32) -> f32 {
        // Adding 1 to both sums keeps data that is predicted almost perfectly from a wild ratio.
        let fitted = 0.5 * ln((self.loss as f64 + ONE) / (self.entropy as f64 + ONE));
        let share = self.rows as f64 / (self.rows as f64 + PRIOR_ROWS);
        exp(share * fitted + (1.0 - share) * ln(prior.into())).clamp(0.5, 2.5) as f32
    }
}
