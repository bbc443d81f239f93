//! A sum of numbers whose bits do not depend on their order, so that a cluster's figures are one machine's.

use serde::{Deserialize, Serialize};

/// Each bin takes the terms of this many powers of two.
const BIN_BITS: i32 = 32;
/// Terms under 2 to this power count as zero.
const LEAST_EXPONENT: i32 = -64;
/// The last ends at 2^224, beyond the square of the largest loss.
const BINS: usize = 9;

/// Adds each term exactly to the integer of its *bin*, which has room for 2^42 of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ExactSum(Vec<i128>);

/// Returns what an integer of 1 stands for in a bin.
fn unit(bin: usize) -> f64 {
    let exponent = LEAST_EXPONENT + BIN_BITS * bin as i32 - (f64::MANTISSA_DIGITS as i32 - 1);
    f64::from_bits(((exponent + 1023) as u64) << 52)
}

impl ExactSum {
    pub fn add(&mut self, term: f64) {
        let exponent = (term.abs().to_bits() >> 52) as i32 - 1023;
        if let Ok(bits) = usize::try_from(exponent - LEAST_EXPONENT) {
            let bin = (bits / BIN_BITS as usize).min(BINS - 1);
            self.add_to(bin, (term / unit(bin)) as i128);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().enumerate().for_each(|(bin, &sum)| self.add_to(bin, sum));
    }

    fn add_to(&mut self, bin: usize, integer: i128) {
        self.0.resize(self.0.len().max(bin + 1), 0);
        self.0[bin] = self.0[bin].wrapping_add(integer);
    }

    pub fn value(&self) -> f64 {
        self.0.iter().enumerate().fold(0.0, |total, (bin, &sum)| total + sum as f64 * unit(bin))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn order_and_grouping_change_no_bit() {
        let terms = [0.1, 4e60, 1e-9, -0.3, 7.0, -4e60, 0.0, 1.0 / 3.0];
        let sum = |terms: &[f64]| {
            let mut sum = ExactSum::default();
            terms.iter().for_each(|&term| sum.add(term));
            sum
        };
        assert!((sum(&terms).value() - (6.8 + 1e-9 + 1.0 / 3.0)).abs() < 1e-14);
        for cut in 0..terms.len() {
            let mut later = sum(&terms[cut..]);
            later.merge(&sum(&terms[..cut]));
            assert_eq!(later.value(), sum(&terms).value());
        }
    }
}
