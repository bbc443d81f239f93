//! What an example carries from one epoch to the next.
//!
//! `Z` is the sum of `exp(score)` over all classes, and `R`, the rest, is `Z` less the true class.

use bytemuck::{Pod, Zeroable};

use crate::{exp, ln};

/// A mass equal to last epoch's `R`, in fixed point. `R` can move 2^14 up or 2^18 down an epoch.
const MASS_ONE: f32 = (1 << 18) as f32;

/// Scores are held to this, so that no input can make a normalizer infinite.
const MAX_SCORE: f32 = 1e6;

/// Keeps products with the share clear of subnormal numbers, which are slow.
const MIN_REST_SHARE: f64 = 1e-12;

/// One example's softmax denominator, held still for an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Normalizer {
    /// `ln R`.
    pub log_rest: f32,
    /// `R / Z`. With it, one `exp` for each class gives both its mass and its gradient.
    pub rest_share: f32,
}

impl Normalizer {
    /// For `Z = 1` and a true class of this probability.
    pub fn from_probability(true_class: f64) -> Self {
        let rest = (1.0 - true_class).max(MIN_REST_SHARE);
        Self { log_rest: ln(rest) as f32, rest_share: rest as f32 }
    }

    /// The normalizer and the example's log-loss, once every class block is in `total`.
    pub fn next(self, total: Tally) -> (Self, f64) {
        let mass = f64::from(total.mass.max(1)) / f64::from(MASS_ONE);
        let log_rest = f64::from(self.log_rest) + ln(mass);
        let margin = f64::from(f32::from_bits(total.true_score_bits)) - log_rest;
        let rest_share = (1.0 / (1.0 + exp(margin))).max(MIN_REST_SHARE);
        let loss = (-margin).max(0.0) + ln(1.0 + exp(-margin.abs()));
        (Self { log_rest: log_rest as f32, rest_share: rest_share as f32 }, loss)
    }
}

/// What some class blocks have found out about one example. All zero bits is the empty tally.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Tally {
    /// The wrong classes' `exp(score) / R`.
    mass: u32,
    /// Zero from every class block but the true class's.
    true_score_bits: u32,
}

impl Tally {
    /// `dither` is uniform in [0, 1), so that many masses under one unit still add up.
    #[inline(always)]
    pub(crate) fn of_mass(mass: f32, dither: f32) -> Self {
        Self { mass: mass.mul_add(MASS_ONE, dither) as u32, true_score_bits: 0 }
    }

    #[inline(always)]
    pub(crate) fn with_true_score(self, score: f32) -> Self {
        let score = if score.is_nan() { 0.0 } else { score.clamp(-MAX_SCORE, MAX_SCORE) };
        Self { true_score_bits: score.to_bits(), ..self }
    }

    /// Adds `part` to `total`, example by example. Any order and grouping gives the same bits.
    pub fn add_all(total: &mut [Self], part: &[Self]) {
        assert_eq!(total.len(), part.len(), "tallies of different example blocks");
        for (total, part) in total.iter_mut().zip(part) {
            total.mass = total.mass.saturating_add(part.mass);
            total.true_score_bits = total.true_score_bits.wrapping_add(part.true_score_bits);
        }
    }
}
