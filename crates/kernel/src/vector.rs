//! The few operations that the kernel needs, on one class at a time or on many.
//!
//! Every implementation must give the same bits in each lane, NaNs apart.

/// Adding this to a small number rounds it to an integer, which lands in the low bits.
pub(crate) const ROUNDER: f32 = (3 << 22) as f32;

/// `exp` is exactly zero from here down, which keeps subnormal numbers out of the kernel.
const MIN_EXPONENT: f32 = -40.0;

/// `exp` stops growing here, so that a sum over a class block is finite.
const MAX_EXPONENT: f32 = 60.0;

pub(crate) trait Vector: Copy {
    const LANES: usize;

    fn splat(value: f32) -> Self;
    fn load(from: &[f32]) -> Self;
    fn store(self, to: &mut [f32]);
    fn load_counts(from: &[i16]) -> Self;
    /// Every lane must be a whole number that fits.
    fn store_counts(self, to: &mut [i16]);
    fn abs(self) -> Self;
    fn add(self, other: Self) -> Self;
    fn mul(self, other: Self) -> Self;
    /// `self · factor + term`, rounded once.
    fn mul_add(self, factor: Self, term: Self) -> Self;
    /// `other` if either is NaN.
    fn min(self, other: Self) -> Self;
    /// `other` if either is NaN.
    fn max(self, other: Self) -> Self;
    /// `self · 2^n`, where `rounded` is `n + ROUNDER`.
    fn times_two_to(self, rounded: Self) -> Self;
    /// `self` in the lanes where `a > b`, and zero in the others.
    fn keep_where_above(self, a: Self, b: Self) -> Self;
    fn any_above(self, limit: Self) -> bool;
    /// Adds the upper half of the lanes to the lower half, until one is left.
    fn sum_lanes(self) -> f32;
    fn max_lane(self) -> f32;

    /// e^x = 2^n · e^r with |r| ≤ ln 2 / 2, to a relative error under 4e-6. NaN gives zero.
    #[inline(always)]
    fn exp(self) -> Self {
        let x = self.min(Self::splat(MAX_EXPONENT));
        let rounded = x.mul_add(Self::splat(std::f32::consts::LOG2_E), Self::splat(ROUNDER));
        let n = rounded.add(Self::splat(-ROUNDER));
        let r = n.mul_add(Self::splat(-std::f32::consts::LN_2), x);
        let mut series = Self::splat(1.0 / 120.0);
        for coefficient in [1.0 / 24.0, 1.0 / 6.0, 0.5, 1.0, 1.0] {
            series = series.mul_add(r, Self::splat(coefficient));
        }
        series.times_two_to(rounded).keep_where_above(self, Self::splat(MIN_EXPONENT))
    }
}

/// The portable kernel, and the definition that the others are held to.
impl Vector for f32 {
    const LANES: usize = 1;

    #[inline(always)]
    fn splat(value: f32) -> Self {
        value
    }
    #[inline(always)]
    fn load(from: &[f32]) -> Self {
        from[0]
    }
    #[inline(always)]
    fn store(self, to: &mut [f32]) {
        to[0] = self;
    }
    #[inline(always)]
    fn load_counts(from: &[i16]) -> Self {
        from[0].into()
    }
    #[inline(always)]
    fn store_counts(self, to: &mut [i16]) {
        to[0] = self as i16;
    }
    #[inline(always)]
    fn abs(self) -> Self {
        f32::abs(self)
    }
    #[inline(always)]
    fn add(self, other: Self) -> Self {
        self + other
    }
    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        self * other
    }
    #[inline(always)]
    fn mul_add(self, factor: Self, term: Self) -> Self {
        f32::mul_add(self, factor, term)
    }
    #[inline(always)]
    fn min(self, other: Self) -> Self {
        if self < other { self } else { other }
    }
    #[inline(always)]
    fn max(self, other: Self) -> Self {
        if self > other { self } else { other }
    }
    #[inline(always)]
    fn times_two_to(self, rounded: Self) -> Self {
        f32::from_bits(self.to_bits().wrapping_add(rounded.to_bits() << 23))
    }
    #[inline(always)]
    fn keep_where_above(self, a: Self, b: Self) -> Self {
        if a > b { self } else { 0.0 }
    }
    #[inline(always)]
    fn any_above(self, limit: Self) -> bool {
        self > limit
    }
    #[inline(always)]
    fn sum_lanes(self) -> f32 {
        self
    }
    #[inline(always)]
    fn max_lane(self) -> f32 {
        self
    }
}
