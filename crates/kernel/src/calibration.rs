//! Calibration, which adjusts a model's probabilities so that they match how often its answers are
//! right.
//!
//! Training subtracts a *margin* from the true class's score. That makes a model overconfident or
//! underconfident, by an amount that depends on the data. Also, on real data even the most
//! confident answers are wrong far more often than a softmax predicts. Two numbers correct for
//! this:
//!
//! - All scores are divided by the *temperature*. See [`Calibration::intercept_shift`] for the
//!   intercepts.
//! - If the best class then has log-odds `z > 0`, they become `ln(1 + c·z) / c`, where `c` is the
//!   *odds compression*. The other classes share what it gives up, in proportion.
//!
//! To fit them, some rows are *held out*: they are scored as usual, but change no weights until
//! late in the job. A held-out row's normalizer has its true class's log-odds and the entropy of
//! its predicted probabilities. Every lap meets every normalizer, so all class blocks arrive at the
//! same two numbers without hearing from each other. `journal/calibration.md` has the measurements.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

use crate::{Normalizer, exp, ln};

/// The fixed-point representation of a weighted loss or entropy of 1.
const ONE: f64 = 256.0;

/// A row is *sure* if its predicted probabilities have at most this entropy. The odds compression
/// is fitted on the sure rows, and the temperature on the others.
const SURE_ENTROPY: f32 = 0.1;

/// See [`HeldOutSums::temperature`].
const TEMPERATURE_EXPONENT: f64 = 0.6;

/// Sure rows whose answer is right are counted in a histogram, whose bins are centred on these
/// log-odds.
const LOG_ODDS: [f32; 4] = [4.75, 6.5, 9.0, 13.0];

/// The usual entropy of the classes other than the best one, among themselves.
const ENTROPY_OF_THE_REST: f64 = 2.0;

/// In the fit of the temperature, the prior counts as much as this many unsure rows.
const PRIOR_ROWS: f64 = 16.0;
/// In the fit of the odds compression, the prior counts as much as this many wrong answers.
const PRIOR_MISTAKES: f64 = 2.0;

/// Log-odds beyond this are compressed no further, because a softmax's sum is not precise enough.
const LARGEST_LOG_ODDS: f64 = 15.0;

/// The two numbers that turn training's scores into a model's probabilities.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Calibration {
    /// The number that all scores are divided by.
    pub temperature: f32,
    /// The `c` in `ln(1 + c·z) / c`, which replaces the best class's log-odds `z`. Zero leaves the
    /// softmax as it is.
    pub odds_compression: f32,
}

impl Calibration {
    /// Leaves the scores and the softmax as they are.
    pub const NONE: Self = Self { temperature: 1.0, odds_compression: 0.0 };

    /// Returns the amount to add to a class's intercept after it has been divided by the
    /// temperature. `relative_size` is the class's prior probability, divided by the probability
    /// below which a class counts as small.
    ///
    /// The temperature corrects the evidence of a row's features. Dividing the log prior by it too
    /// would overrate small classes, so that is undone for them. Undoing it for all classes would
    /// favour the largest, and cost the others much of their recall.
    pub fn intercept_shift(self, relative_size: f64) -> f64 {
        (1.0 - 1.0 / f64::from(self.temperature)) * ln(relative_size.min(1.0))
    }
}

/// Returns the amount by which odds compression lowers the score of the best class, if the softmax
/// gives that class these log-odds.
pub fn lowering_of_best_score(log_odds: f64, odds_compression: f32) -> f64 {
    let (z, c) = (log_odds.min(LARGEST_LOG_ODDS), f64::from(odds_compression));
    if z > 0.0 && c > 0.0 { z - ln(1.0 + c * z) / c } else { 0.0 }
}

/// The statistics of some held-out rows, from which a [`Calibration`] is fitted. They are sums of
/// integers, so the order of the rows does not matter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct HeldOutSums {
    /// The weighted log-loss of the unsure rows, in fixed point.
    loss: u32,
    /// The weighted entropy of the unsure rows, in fixed point.
    entropy: u32,
    unsure_rows: u16,
    sure_and_wrong: u16,
    /// The number of sure rows that are right, for each bin of [`LOG_ODDS`].
    sure_and_right: [u16; LOG_ODDS.len()],
}

impl HeldOutSums {
    /// Adds one held-out row, whose log-odds and entropy are in its normalizer.
    pub(crate) fn add_row(&mut self, normalizer: Normalizer, weight: f32) {
        let [log_odds, entropy] = normalizer.log_odds_and_entropy();
        let (mut row, count) = (Self::default(), u16::from(weight > 0.0));
        if entropy > SURE_ENTROPY {
            let weighted = |x: f64| (x * f64::from(weight) * ONE + 0.5) as u32;
            row.loss = weighted(ln(1.0 + exp(-f64::from(log_odds))));
            (row.entropy, row.unsure_rows) = (weighted(entropy.into()), count);
        } else if log_odds < 0.0 {
            row.sure_and_wrong = count;
        } else {
            let is_nearer_the_next = |pair: &&[f32]| pair[0] + pair[1] < 2.0 * log_odds;
            let nearest = LOG_ODDS.windows(2).filter(is_nearer_the_next).count();
            row.sure_and_right[nearest] = count;
        }
        self.add(&row);
    }

    /// Adds the sums of some other rows.
    pub fn add(&mut self, other: &Self) {
        self.loss = self.loss.saturating_add(other.loss);
        self.entropy = self.entropy.saturating_add(other.entropy);
        self.unsure_rows = self.unsure_rows.saturating_add(other.unsure_rows);
        self.sure_and_wrong = self.sure_and_wrong.saturating_add(other.sure_and_wrong);
        for (count, other) in self.sure_and_right.iter_mut().zip(other.sure_and_right) {
            *count = count.saturating_add(other);
        }
    }

    /// Fits the calibration of a model with this many classes. With few rows it stays close to
    /// `prior`.
    pub fn fit(&self, prior: Calibration, classes: u32) -> Calibration {
        let temperature = self.temperature(prior.temperature.into());
        let odds_compression = self.odds_compression(prior.odds_compression, temperature, classes);
        Calibration { temperature: temperature as f32, odds_compression }
    }

    /// Fits the temperature. The derivative of the log-loss `L` with respect to the scale of the
    /// scores is `L − H`, where `H` is the entropy, and the best temperature is close to
    /// `(L / H)^0.6`. Sure rows are left out, because their few huge losses would dominate the
    /// ratio. The odds compression deals with those.
    fn temperature(&self, prior: f64) -> f64 {
        // Adding 1 to both sums keeps the ratio stable on data that is predicted almost perfectly.
        let fitted = TEMPERATURE_EXPONENT
            * ln((f64::from(self.loss) + ONE) / (f64::from(self.entropy) + ONE));
        let share = f64::from(self.unsure_rows) / (f64::from(self.unsure_rows) + PRIOR_ROWS);
        exp(share * fitted + (1.0 - share) * ln(prior)).clamp(0.5, 3.0)
    }

    /// Finds by bisection the compression at which the model expects its sure rows to make as many
    /// mistakes as they did.
    fn odds_compression(&self, prior: f32, temperature: f64, classes: u32) -> f32 {
        let rest = ENTROPY_OF_THE_REST.min(ln(f64::from(classes - 1)));
        // For each right answer with log-odds `z`, a calibrated model gives `exp(−z)` wrong ones.
        let expected_mistakes = |compression: f32| {
            let of_bin = |(&log_odds, rows): (&f32, u16)| {
                let z = f64::from(log_odds) / temperature - (1.0 - 1.0 / temperature) * rest;
                f64::from(rows) * exp(lowering_of_best_score(z, compression) - z)
            };
            LOG_ODDS.iter().zip(self.sure_and_right).map(of_bin).sum::<f64>()
        };
        let by_prior = expected_mistakes(prior);
        if by_prior == 0.0 {
            return prior;
        }
        let mistakes = f64::from(self.sure_and_wrong);
        let wanted = by_prior * (mistakes + PRIOR_MISTAKES) / (by_prior + PRIOR_MISTAKES);
        let (mut low, mut high) = (0.0, 4.0);
        for _ in 0..10 {
            let middle = (low + high) / 2.0;
            *(if expected_mistakes(middle) < wanted { &mut low } else { &mut high }) = middle;
        }
        high
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PRIOR: Calibration = Calibration { temperature: 1.3, odds_compression: 0.4 };

    #[test]
    fn no_rows_give_the_prior() {
        let fitted = HeldOutSums::default().fit(PRIOR, 100);
        assert!((fitted.temperature - 1.3).abs() < 1e-6 && fitted.odds_compression == 0.4);
    }

    #[test]
    fn sure_rows_get_the_odds_with_which_they_are_right() {
        for wrong in [20_u16, 100, 600] {
            // Equal loss and entropy give a temperature of 1.
            let sums = HeldOutSums {
                loss: 1 << 20,
                entropy: 1 << 20,
                unsure_rows: 4000,
                sure_and_wrong: wrong,
                sure_and_right: [0, 0, 6000, 0],
            };
            let z = f64::from(LOG_ODDS[2]);
            let odds = exp(z - lowering_of_best_score(z, sums.fit(PRIOR, 100).odds_compression));
            let ratio = odds * f64::from(wrong) / 6000.0;
            assert!((0.88..1.12).contains(&ratio), "{wrong} wrong answers gave odds of {odds}");
        }
    }
}
