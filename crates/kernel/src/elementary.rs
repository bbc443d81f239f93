//! Our own `exp` and `ln`. The platform's functions differ between machines in their last bits, so
//! they would give different models.

use std::f64::consts::{LN_2, LOG2_E, SQRT_2};

/// e^x, to a relative error under 1e-13. Arguments beyond ±700 count as ±700.
pub fn exp(x: f64) -> f64 {
    let x = x.clamp(-700.0, 700.0);
    let twos = (x * LOG2_E + 0.5_f64.copysign(x)) as i64;
    let r = x - twos as f64 * LN_2;
    let series = (1..=12).rev().fold(1.0, |sum, n| 1.0 + sum * (r * (1.0 / f64::from(n))));
    series * f64::from_bits(((twos + 1023) as u64) << 52)
}

/// The kernel's e^x, to a relative error under 4e-6. It is zero from −40 down.
#[inline(always)]
pub fn fast_exp(x: f32) -> f32 {
    crate::simd::Vector::exp(x)
}

/// The natural logarithm of a positive normal number, to a relative error under 1e-6.
#[inline(always)]
pub(crate) fn fast_ln(x: f32) -> f32 {
    // Write x as m · 2^n with m between √½ and √2.
    let twos = (x.to_bits() as i32 - std::f32::consts::FRAC_1_SQRT_2.to_bits() as i32) >> 23;
    let m = f32::from_bits((x.to_bits() as i32 - (twos << 23)) as u32);
    let z = (m - 1.0) / (m + 1.0);
    let square = z * z;
    let series = 2.0 + square * (2.0 / 3.0 + square * (2.0 / 5.0 + square * (2.0 / 7.0)));
    twos as f32 * std::f32::consts::LN_2 + z * series
}

/// The natural logarithm, to about 1e-15. Arguments below the least normal number count as it.
pub fn ln(x: f64) -> f64 {
    let bits = x.max(f64::MIN_POSITIVE).to_bits();
    let twos = (bits >> 52) as i64 - 1023;
    let m = f64::from_bits(bits & ((1 << 52) - 1) | 1023 << 52);
    let (m, twos) = if m > SQRT_2 { (m / 2.0, twos + 1) } else { (m, twos) };
    // ln m = 2·atanh z = 2·(z + z³/3 + z⁵/5 + …)
    let z = (m - 1.0) / (m + 1.0);
    let series = (0..10).rev().fold(0.0, |sum, n| sum * (z * z) + 1.0 / f64::from(2 * n + 1));
    twos as f64 * LN_2 + 2.0 * z * series
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn they_agree_with_the_platform() {
        for x in (-69_000..69_000).map(|i| f64::from(i) / 100.0) {
            assert!((exp(x) / x.exp() - 1.0).abs() < 1e-13, "exp({x})");
            assert!((ln(x.exp()) - x).abs() < 1e-15 * x.abs().max(1.0), "ln(exp({x}))");
        }
        for x in (1..8000).map(|i| (i as f32 / 100.0 - 40.0).exp()) {
            assert!((fast_ln(x) - x.ln()).abs() <= 1e-6 * x.ln().abs(), "fast_ln({x})");
        }
        assert_eq!((exp(0.0), ln(1.0)), (1.0, 0.0));
    }
}
