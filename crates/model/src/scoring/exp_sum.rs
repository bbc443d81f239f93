//! A sum of exponentials whose bits do not depend on the order of its terms.
//!
//! Scores have no bound, so one fixed point will not do, and rescaling by a running maximum rounds
//! differently in each order. Instead the scores are cut into bands of 32, and each term is added
//! exactly to its own band's integer. Only the highest band and the one below it are kept: a
//! lower one is dropped whenever it comes, and each of its terms is under e^−32 of the total.

use std::sync::LazyLock;

use rotamax_kernel::{exp, ln};
use serde::{Deserialize, Serialize};

const BAND: f64 = 32.0;

/// The integer for a term at the lower end (the *foot*) of its band. A term at the upper end takes
/// 83 bits of the 128.
const ONE: f64 = (1 << 30) as f64;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct ExpSum {
    /// The foot of the highest band: a multiple of [`BAND`].
    foot: f64,
    /// The sum of the terms in the highest band.
    highest: u128,
    /// The sum of the terms in the band below it.
    below: u128,
}

impl ExpSum {
    pub const EMPTY: Self = Self { foot: f64::MIN, highest: 0, below: 0 };

    /// Returns a sum of the single term `factor · e^score`.
    #[inline(always)]
    pub fn term(score: f32, factor: f64) -> Self {
        let score = f64::from(score);
        let foot = (score / BAND).floor() * BAND;
        let highest = (factor * exp_in_band(score - foot) * ONE) as u128;
        Self { foot, highest, below: 0 }
    }

    #[inline(always)]
    pub fn add(&mut self, mut other: Self) {
        if other.foot > self.foot {
            std::mem::swap(self, &mut other);
        }
        if other.foot == self.foot {
            self.highest = self.highest.saturating_add(other.highest);
            self.below = self.below.saturating_add(other.below);
        } else if self.foot - other.foot == BAND {
            self.below = self.below.saturating_add(other.highest);
        }
    }

    /// Returns `ln(e^score / sum)`.
    pub fn log_share(&self, score: f32) -> f64 {
        let sum = (self.highest as f64 + self.below as f64 * exp(-BAND)) / ONE;
        (f64::from(score) - self.foot - ln(sum)).min(0.0)
    }
}

/// `e^x` for `x` from 0 to [`BAND`], to a relative error under 1e-9. It is taken once for each class
/// block and query, and is several times faster than [`exp`].
#[inline(always)]
fn exp_in_band(x: f64) -> f64 {
    const STEPS_PER_UNIT: usize = 8;
    static STEPS: LazyLock<[f64; BAND as usize * STEPS_PER_UNIT + 1]> =
        LazyLock::new(|| std::array::from_fn(|step| exp(step as f64 / STEPS_PER_UNIT as f64)));
    let step = (x * STEPS_PER_UNIT as f64 + 0.5) as u32;
    let r = x - f64::from(step) / STEPS_PER_UNIT as f64;
    // The Taylor series of e^r to r⁵, grouped so that its three parts are worked out side by side.
    let (square, high) = (r * r, 1.0 / 24.0 + r * (1.0 / 120.0));
    STEPS[step as usize] * ((1.0 + r) + square * ((0.5 + r * (1.0 / 6.0)) + square * high))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn total(scores: &[f32]) -> ExpSum {
        let mut sum = ExpSum::EMPTY;
        scores.iter().for_each(|&score| sum.add(ExpSum::term(score, 1.0)));
        sum
    }

    fn scores() -> impl Strategy<Value = Vec<f32>> {
        let score = prop_oneof![50 => -100.0..100_f32, 1 => -1e30..1e30_f32, 5 => Just(32.0)];
        prop::collection::vec(score, 1..40)
    }

    proptest! {
        #[test]
        fn order_and_grouping_change_no_bit(
            (scores, shuffled) in scores().prop_flat_map(|s| (Just(s.clone()), Just(s).prop_shuffle())),
            cut: prop::sample::Index,
        ) {
            let (left, right) = shuffled.split_at(cut.index(shuffled.len()));
            let mut merged = total(left);
            merged.add(total(right));
            prop_assert_eq!(merged, total(&scores));
        }

        #[test]
        fn shares_add_up_to_one(scores in scores()) {
            let sum = total(&scores);
            let shares: f64 = scores.iter().map(|&score| sum.log_share(score).exp()).sum();
            prop_assert!((shares - 1.0).abs() < 1e-7, "{shares}");
        }
    }
}
