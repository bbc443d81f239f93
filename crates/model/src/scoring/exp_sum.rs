//! A sum of exponentials whose bits do not depend on the order of its terms.
//!
//! Scores have no bound, so one fixed point will not do, and rescaling by a running maximum rounds
//! differently in each order. Instead the terms are sorted into *bands* of 16 powers of two, and each
//! is added exactly to its own band's integer. Only the four highest bands are kept: a lower one is
//! dropped whenever it comes, and each of its terms is under 2^−43 of the total.

use std::f64::consts::{LN_2, LOG2_E};

use rotamax_kernel::exp;
use serde::{Deserialize, Serialize};

const BAND_BITS: u32 = 16;
const KEPT_BANDS: usize = 4;
pub(super) const TERMS_AT_ONCE: usize = 8;
const FRACTION_BITS: u32 = f32::MANTISSA_DIGITS - 1;

/// The integer for a term at the lower end of its band.
const ONE: f64 = (1 << FRACTION_BITS) as f64;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct ExpSum {
    /// The number of the highest band, which starts at `2^(16·band)`. It is a whole number.
    #[serde(with = "short_number")]
    band: f64,
    /// The sum of the terms in that band, and in each of those below it.
    sums: [u64; KEPT_BANDS],
}

/// Sends an `f64` as an integer with its bytes reversed, in which a small whole number is short.
mod short_number {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(number: &f64, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_u64(number.to_bits().swap_bytes())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<f64, D::Error> {
        u64::deserialize(from).map(|bits| f64::from_bits(bits.swap_bytes()))
    }
}

/// Returns the exponent of the positive normal number that has these bits.
fn exponent(bits: u32) -> i32 {
    (bits >> FRACTION_BITS) as i32 - (f32::MAX_EXP - 1)
}

/// Returns the place of `e^score` among the bands.
fn in_bands(score: f32) -> f64 {
    f64::from(score) * (LOG2_E / f64::from(BAND_BITS))
}

/// Returns how many times larger a term is than one that lies `bands` below it.
fn growth(bands: f64) -> f64 {
    exp(bands * (LN_2 * f64::from(BAND_BITS)))
}

impl ExpSum {
    pub const EMPTY: Self = Self { band: f64::MIN, sums: [0; KEPT_BANDS] };

    /// Returns a sum of the single term `factor · e^score`, for a factor from 1 to 32.
    pub fn term(score: f32, factor: f64) -> Self {
        let band = in_bands(score).floor();
        Self { band, sums: [(factor * growth(in_bands(score) - band) * ONE) as u64, 0, 0, 0] }
    }

    /// Returns the sum of some terms, each of which is zero or a positive normal number.
    #[inline(always)]
    pub fn of(terms: &[[f32; TERMS_AT_ONCE]]) -> Self {
        let mut largest = 0;
        for term in terms.as_flattened() {
            largest = largest.max(term.to_bits());
        }
        if largest == 0 {
            return Self::EMPTY;
        }
        let highest = exponent(largest).div_euclid(BAND_BITS as i32);
        let two_to = |power: i32| f64::from_bits(((power + 1023) as u64) << 52);
        let foot = |depth: usize| (highest - depth as i32) * BAND_BITS as i32;
        // A band's terms span 40 bits, so an `f64` adds thousands of them exactly.
        let mut lanes = [[0.0; TERMS_AT_ONCE]; KEPT_BANDS];
        for terms in terms {
            // This keeps the compiler from putting several rounds of the loop in one vector.
            std::hint::black_box(());
            for (depth, lanes) in lanes.iter_mut().enumerate() {
                let (low, high) = (two_to(foot(depth)), two_to(foot(depth) + BAND_BITS as i32));
                for (lane, &term) in lanes.iter_mut().zip(terms) {
                    let term = f64::from(term);
                    *lane += if (term >= low) & (term < high) { term } else { 0.0 };
                }
            }
        }
        let mut sums = [0; KEPT_BANDS];
        for (depth, sum) in sums.iter_mut().enumerate() {
            *sum = (std::hint::black_box(lanes[depth]).iter().sum::<f64>()
                * two_to(-foot(depth))
                * ONE) as i64 as u64;
        }
        Self { band: highest.into(), sums }
    }

    /// Returns the sum of one positive normal number.
    pub fn of_one(term: f32) -> Self {
        let (exponent, width) = (exponent(term.to_bits()), BAND_BITS as i32);
        let digits = u64::from(term.to_bits() % ONE as u32 + ONE as u32);
        Self {
            band: exponent.div_euclid(width).into(),
            sums: [digits << exponent.rem_euclid(width), 0, 0, 0],
        }
    }

    #[inline(always)]
    pub fn add(&mut self, mut other: Self) {
        if other.band > self.band {
            std::mem::swap(self, &mut other);
        }
        let depth = (self.band - other.band) as usize;
        for (sum, other) in self.sums.iter_mut().skip(depth).zip(other.sums) {
            *sum = sum.saturating_add(other);
        }
    }

    /// Whether a [`term`](Self::term) with this score, or a lower one, would be dropped.
    #[inline(always)]
    pub fn ignores(&self, score: f32) -> bool {
        self.band - in_bands(score).floor() >= KEPT_BANDS as f64
    }

    /// Returns the sum divided by `e^score`.
    pub fn relative_to(&self, score: f32) -> f64 {
        let lower = |below: f64, &sum: &u64| sum as f64 + below / f64::from(1 << BAND_BITS);
        self.sums.iter().rfold(0.0, lower) / ONE * growth(self.band - in_bands(score))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Whole scores of a moderate size are added as numbers, all at once, and the others one by one.
    fn total(scores: &[f32]) -> ExpSum {
        let is_plain = |score: &&f32| score.abs() < 80.0 && score.fract() == 0.0;
        let (plain, others): (Vec<f32>, Vec<f32>) = scores.iter().partition(is_plain);
        let mut sum = ExpSum::of(&Vec::from_iter(
            plain.iter().map(|it| [0.0, it.exp(), 0.0, 0.0, 0.0, 0.0, 0.0, 0.0]),
        ));
        others.iter().for_each(|&score| sum.add(ExpSum::term(score, 1.0)));
        sum
    }

    fn scores() -> impl Strategy<Value = Vec<f32>> {
        let whole = (-100..100_i8).prop_map(f32::from);
        let score = prop_oneof![25 => -100.0..100_f32, 25 => whole, 1 => -1e30..1e30_f32];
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
        fn it_is_the_sum(scores in scores()) {
            let largest = scores.iter().copied().fold(f32::MIN, f32::max);
            let terms = scores.iter().map(|&score| (f64::from(score) - f64::from(largest)).exp());
            let ratio = total(&scores).relative_to(largest) / terms.sum::<f64>();
            prop_assert!((ratio - 1.0).abs() < 2e-7, "{ratio}");
        }
    }
}
