//! What an example carries from one epoch to the next.
//!
//! `Z` is the sum of `exp(score)` over all classes, and `R`, the rest, is `Z` less the true class's
//! term. An example's *mass* in a class block is the wrong classes' `exp(score)` over last epoch's
//! `Z`. The masses from all class blocks add up to the next `R`.

use bytemuck::{Pod, Zeroable};

use crate::{exp, ln};

/// A mass of 1 in fixed point. So the next `R` can be from 2^-17 to 2^15 times this epoch's `Z`.
const MASS_ONE: f32 = (1 << 17) as f32;

/// Scores are held to this, so that no input can make a normalizer infinite.
const MAX_SCORE: f32 = 1e6;

/// Marks a [`Mass`] that holds the true class's score.
const TRUE_SCORE: u32 = 1 << 31;

/// One example's softmax denominator, which is held still for an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Normalizer {
    /// `ln Z`.
    pub log_total: f32,
    /// `ln R`.
    pub log_rest: f32,
}

impl Normalizer {
    /// The normalizer for `Z = 1` and a true class of this probability.
    pub fn from_probability(true_class: f64) -> Self {
        Self { log_total: 0.0, log_rest: ln((1.0 - true_class).max(1e-12)) as f32 }
    }

    /// The next normalizer and the example's log-loss, once every class block is in `total`.
    ///
    /// `margin` is taken off the true class's score in the normalizer, but not in the loss.
    #[inline]
    pub fn next(self, total: Tally, margin: f32) -> (Self, f64) {
        let mass = f64::from(total.mass.max(1)) / f64::from(MASS_ONE);
        let log_rest = f64::from(self.log_total) + ln(mass);
        let lead = f64::from(f32::from_bits(total.true_score_bits)) - log_rest;
        let log_total = log_rest + softplus(lead - f64::from(margin));
        (Self { log_total: log_total as f32, log_rest: log_rest as f32 }, softplus(-lead))
    }
}

/// `ln(1 + e^x)`.
#[inline]
fn softplus(x: f64) -> f64 {
    x.max(0.0) + ln(1.0 + exp(-x.abs()))
}

/// One thing that a tile found out about one of its rows: a mass, or the true class's score.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mass {
    /// The row's number in its example block, and the flag [`TRUE_SCORE`].
    row: u32,
    bits: u32,
}

impl Mass {
    /// `dither` is uniform in [0, 1), so that many masses under one unit still add up.
    #[inline(always)]
    pub(crate) fn of_wrong_classes(row: usize, mass: f32, dither: f32) -> Self {
        Self { row: row as u32, bits: mass.mul_add(MASS_ONE, dither) as u32 }
    }

    #[inline(always)]
    pub(crate) fn of_true_class(row: usize, score: f32) -> Self {
        let score = if score.is_nan() { 0.0 } else { score.clamp(-MAX_SCORE, MAX_SCORE) };
        Self { row: row as u32 | TRUE_SCORE, bits: score.to_bits() }
    }
}

/// The sum of what some class blocks found out about one example. All zero bits is the empty sum.
///
/// The sums are of integers, so any order and any grouping gives the same bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Tally {
    mass: u32,
    /// Zero from every class block but the true class's.
    true_score_bits: u32,
}

impl Tally {
    /// Adds what one tile found to the sums of that tile's example block.
    pub fn add_mass(total: &mut [Self], found: &[Mass]) {
        for &Mass { row, bits } in found {
            let is_score = row & TRUE_SCORE != 0;
            let (mass, true_score_bits) = if is_score { (0, bits) } else { (bits, 0) };
            total[(row & !TRUE_SCORE) as usize].add(Self { mass, true_score_bits });
        }
    }

    /// Adds `part` to `total`, example by example.
    pub fn add_all(total: &mut [Self], part: &[Self]) {
        assert_eq!(total.len(), part.len(), "sums for different example blocks");
        total.iter_mut().zip(part).for_each(|(total, &part)| total.add(part));
    }

    #[inline(always)]
    fn add(&mut self, other: Self) {
        self.mass = self.mass.saturating_add(other.mass);
        self.true_score_bits = self.true_score_bits.wrapping_add(other.true_score_bits);
    }
}
