//! Weights are kept on a grid: each is a whole multiple of one power of two, the spacing.
//!
//! Most weights are then zero or a few spacings, so a class block packs without loss into a
//! fraction of its bytes. A change `Δ` becomes `round(Δ + d) − round(d)`, where the dither `d` is
//! uniform modulo the spacing, so that on average it is still `Δ`.

use crate::{
    MAX_WIDTH,
    lanes::Lanes,
    mix,
    vector::{ROUNDER, Vector},
};

/// The dither moves by these irrational shares of a spacing from one lane, and from one feature,
/// to the next. Neighbours' rounding errors then tend to cancel.
const LANE_STRIDE: f32 = 0.754_877_7;
const FEATURE_STRIDE: f32 = 0.381_966;

const LANE_OFFSETS: [f32; MAX_WIDTH] = {
    let (mut offsets, mut lane) = ([0.0; MAX_WIDTH], 0);
    while lane < MAX_WIDTH {
        offsets[lane] = lane as f32 * LANE_STRIDE % 1.0;
        lane += 1;
    }
    offsets
};

/// Rounds one update's changes, feature after feature.
pub(crate) struct Rounding<V, const N: usize> {
    dither: Lanes<V, N>,
    spacing: f32,
}

impl<V: Vector, const N: usize> Rounding<V, N> {
    #[inline(always)]
    pub fn new(spacing: f32, key: u64) -> Self {
        let dither = Lanes::load(&LANE_OFFSETS).add(Lanes::splat(uniform(key)));
        Self { dither: dither.mul(Lanes::splat(spacing)), spacing }
    }

    /// `factor · value`, rounded to the grid.
    #[inline(always)]
    pub fn product(&mut self, factor: Lanes<V, N>, value: f32) -> Lanes<V, N> {
        let rounder = Lanes::splat(ROUNDER * self.spacing);
        let with = factor.mul_add(Lanes::splat(value), self.dither).add(rounder);
        let without = self.dither.add(rounder);
        self.dither = self.dither.add(Lanes::splat(FEATURE_STRIDE * self.spacing));
        without.mul_add(Lanes::splat(-1.0), with)
    }
}

/// Multiplies one feature's weights by `scale`, and rounds them to the grid. Zeros stay +0.
#[inline(always)]
pub fn rescale(weights: &mut [f32], scale: f32, spacing: f32, key: u64) {
    let (rounder, draw) = (ROUNDER * spacing, uniform(key));
    for (weight, offset) in weights.iter_mut().zip(&LANE_OFFSETS) {
        let dither = (offset + draw) * spacing;
        *weight = (*weight * scale + dither + rounder) - (dither + rounder);
    }
}

#[inline(always)]
fn uniform(key: u64) -> f32 {
    (mix(key) >> 40) as i32 as f32 / (1 << 24) as f32
}
