//! A sum of masses of any size, which like a sum of integers depends on no order.
//!
//! A *level* has a unit that is 2^11 times that of the level below. Each mass is rounded to the unit
//! of every level, and each level has the sum of those integers. Only two levels are kept: the lowest
//! at which the sum fits, and the next. Above those, every mass has been rounded to zero. So when a
//! larger mass raises the level, the sum at the new level is known, and no sum is ever rounded.

use std::f64::consts::LN_2;

use crate::{exp, hash::uniform_pair, ln};

const LEVEL_BITS: u32 = 9;
const COARSE_BITS: u32 = 11;
const FINE_BITS: u32 = 2 * COARSE_BITS;

/// The logarithm of the ratio between the units of two levels.
const LEVEL_STEP: f64 = COARSE_BITS as f64 * LN_2;
/// The level whose unit is 1.
const MIDDLE_LEVEL: f64 = (1 << (LEVEL_BITS - 1)) as f64;

/// Masses are rounded at random, so that many small ones add up. But one under this share of a unit
/// is always rounded down, so that it cannot raise the level far above what it needs.
const LEAST_COUNTED: f64 = 1.0 / 16.0;

/// The lowest level and the highest stand for masses beyond about e^±1900. They hold the logarithm of
/// one mass, because the largest of such masses is as good as their sum.
const LOWEST_LEVEL: u64 = 0;
const HIGHEST_LEVEL: u64 = (1 << LEVEL_BITS) - 1;
/// No single mass has one of this many levels under the highest, so that sums have room to grow.
const SPARE_LEVELS: u64 = 3;

/// The level, and then the sums at that level and at the next. The default is the empty sum.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FloatingSum(pub u64);

impl FloatingSum {
    /// The number of low bits that a sum takes.
    pub const BITS: u32 = LEVEL_BITS + FINE_BITS + COARSE_BITS;

    /// The sum of the one mass that has this logarithm, which must be finite.
    pub fn of_log(log_mass: f32) -> Self {
        let dither = f64::from(uniform_pair(log_mass.to_bits().into()).0);
        let dither = dither.clamp(LEAST_COUNTED, 1.0 - LEAST_COUNTED);
        // This is the lowest level such that two levels up the mass is rounded to zero.
        let steps = (f64::from(log_mass) - ln(1.0 - dither)) / LEVEL_STEP;
        let level = steps.floor() + MIDDLE_LEVEL - 1.0;
        let logarithm =
            |level: u64, bits: u32| Self(level << (FINE_BITS + COARSE_BITS) | u64::from(bits));
        if level <= LOWEST_LEVEL as f64 {
            return logarithm(LOWEST_LEVEL, !log_mass.to_bits());
        }
        if level >= (HIGHEST_LEVEL - SPARE_LEVELS) as f64 {
            return logarithm(HIGHEST_LEVEL, log_mass.to_bits());
        }
        let units = exp(f64::from(log_mass) - (level - MIDDLE_LEVEL) * LEVEL_STEP);
        let coarse = units / f64::from(1 << COARSE_BITS) + dither;
        Self::new(level as u64, units.round() as u64, coarse as u64)
    }

    fn new(level: u64, fine: u64, coarse: u64) -> Self {
        Self((level << FINE_BITS | fine) << COARSE_BITS | coarse)
    }

    fn parts(self) -> [u64; 3] {
        let fine = (self.0 >> COARSE_BITS) % (1 << FINE_BITS);
        [self.0 >> (FINE_BITS + COARSE_BITS), fine, self.0 % (1 << COARSE_BITS)]
    }

    pub fn add(self, other: Self) -> Self {
        let (high, low) = (self.max(other), self.min(other));
        let ([level, fine, coarse], [low_level, low_fine, low_coarse]) =
            (high.parts(), low.parts());
        let (fine, coarse) = match level - low_level {
            _ if level == HIGHEST_LEVEL || low_level == LOWEST_LEVEL => return high,
            0 => (fine + low_fine, coarse + low_coarse),
            1 => (fine + low_coarse, coarse),
            _ => return high,
        };
        match fine < 1 << FINE_BITS && coarse < 1 << COARSE_BITS {
            true => Self::new(level, fine, coarse),
            false => Self::new(level + 1, coarse, 0),
        }
    }

    /// The logarithm of the sum, or `None` if it is empty.
    pub fn log(self) -> Option<f32> {
        match self.parts() {
            [0, 0, 0] => None,
            [LOWEST_LEVEL, ..] => Some(f32::from_bits(!(self.0 as u32))),
            [HIGHEST_LEVEL, ..] => Some(f32::from_bits(self.0 as u32)),
            [level, fine, _] => {
                Some((ln(fine as f64) + (level as f64 - MIDDLE_LEVEL) * LEVEL_STEP) as f32)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{hash_words, mix};

    /// The logarithms of `count` masses, which lie within `spread` of `centre`.
    fn logs(seed: u64, count: u64, centre: f32, spread: f32) -> Vec<f32> {
        let log =
            |place| centre + spread * (2.0 * uniform_pair(hash_words(&[seed, place])).0 - 1.0);
        (0..count).map(log).collect()
    }

    fn sum(logs: &[f32]) -> FloatingSum {
        logs.iter().map(|&log| FloatingSum::of_log(log)).fold(Default::default(), FloatingSum::add)
    }

    #[test]
    fn neither_order_nor_grouping_changes_it() {
        for seed in 0..3000 {
            let centre = [0.0, -1945.0, 1925.0, 1e5][seed as usize % 4] + (mix(seed) % 16) as f32;
            let spread = [0.0, 0.5, 4.0, 20.0, 3000.0][seed as usize % 5];
            let mut logs = logs(seed, 1 << (seed % 13), centre, spread);
            let whole = sum(&logs);
            assert!(whole.0 < 1 << FloatingSum::BITS);
            logs.sort_by(f32::total_cmp);
            let groups = logs.chunks(1 + mix(seed) as usize % 300).map(sum);
            assert_eq!([sum(&logs), groups.rev().reduce(FloatingSum::add).unwrap()], [whole; 2]);
        }
    }

    #[test]
    fn it_is_close_to_the_true_sum_at_any_scale() {
        let mut mean_error = 0.0_f32;
        for seed in 0..2000 {
            let (centre, spread) =
                (1.87 * (seed as f32 - 1000.0), [0.1, 1.0, 8.0][seed as usize % 3]);
            let logs = logs(seed, 1 << (seed % 13), centre, spread);
            let masses = logs.iter().map(|&log| f64::from(log - centre).exp());
            let error = sum(&logs).log().unwrap() - centre - masses.sum::<f64>().ln() as f32;
            // Thousands of masses that are alike may each be only about one unit.
            let bound = if logs.len() <= 512 { 0.01 } else { 0.08 };
            assert!(error.abs() < bound, "{error} with seed {seed}");
            mean_error += error / 2000.0;
        }
        assert!(mean_error.abs() < 0.0005, "{mean_error}");
        assert_eq!(sum(&[]).log(), None);
        assert_eq!(sum(&[-1e6, -5000.0, -7000.0]).log(), Some(-5000.0));
        assert_eq!(sum(&[-1e6, 5000.0, 0.0, 7000.0]).log(), Some(7000.0));
    }
}
