//! The sum of `e^score` over each class block, which is a block's part of the softmax's denominator.
//!
//! Nearly all scores lie within the range of an `f32`'s exponent. So the *quick* sum subtracts no
//! maximum, and needs no pass to find one. A block whose quick sum cannot be trusted is summed
//! again, as a [`BlockScores`].

use std::f32::consts::{LN_2, LOG2_E};

use bytemuck::{cast, cast_slice};
use pulp::Simd;
use rotamax_kernel::{LANES, ROUNDER};

/// Scores are clamped to this, so that no row, however large, gives a NaN or an infinity.
const MAX_SCORE: f32 = 1e30;

/// The score of the lanes after a block's last class.
pub(super) const NO_SCORE: f32 = -2.0 * MAX_SCORE;

/// A lower score counts as this in a quick sum.
const LEAST_SCORE: f32 = -86.0;

/// A block that has a higher score than this has no meaningful quick sum.
pub(super) const HIGHEST_SCORE: f32 = 76.0;

/// [`LEAST_SCORE`] has changed a quick sum of this size by less than its rounding.
pub(super) const LEAST_TRUSTED_SUM: f32 = 1e-28;

/// A block whose quick sum is too small to be trusted has no score above this.
pub(super) const HIGHEST_FAINT_SCORE: f32 = -64.0;

/// The best polynomial of its degree for `e^r` with `|r| ≤ ln 2 / 2`, of those that give 1 at 0. Its
/// relative error is 3e-6. The highest power comes first.
const SERIES: [f32; 5] = [0.041_513_857, 0.167_874_75, 0.500_030_16, 0.999_966_86, 1.0];

/// Returns a score's *octave*: the integer `n` for which `2^n` is nearest to `e^score`, plus a constant.
#[inline(always)]
pub(super) fn octave(score: f32) -> u32 {
    scaled_exp(pulp::Scalar::new(), score).1
}

/// Returns `e^x = 2^n · e^r` divided by the series' first coefficient, which saves a multiplication, and
/// the [`octave`]. NaN counts as the least score.
#[inline(always)]
fn scaled_exp<S: Simd>(simd: S, x: S::f32s) -> (S::f32s, S::u32s) {
    let (least, rounder) = (simd.splat_f32s(LEAST_SCORE), simd.splat_f32s(ROUNDER));
    let x = match cfg!(target_arch = "x86_64") {
        true => simd.max_f32s(x, least),
        // Here a maximum would keep a NaN.
        false => simd.select_f32s(simd.greater_than_f32s(x, least), x, least),
    };
    let rounded = simd.mul_add_f32s(x, simd.splat_f32s(LOG2_E), rounder);
    let r = simd.mul_add_f32s(simd.sub_f32s(rounded, rounder), simd.splat_f32s(-LN_2), x);
    let mut series = simd.add_f32s(r, simd.splat_f32s(SERIES[1] / SERIES[0]));
    for coefficient in &SERIES[2..] {
        series = simd.mul_add_f32s(series, r, simd.splat_f32s(coefficient / SERIES[0]));
    }
    let power = simd.wrapping_dyn_shl_u32s(cast(rounded), simd.splat_u32s(23));
    (cast(simd.add_u32s(cast(series), power)), cast(rounded))
}

/// Blocks are summed this many at a time.
pub(super) const RUN: usize = 16;

/// The quick sums of a run of blocks.
pub(super) struct RunSums {
    /// The sum of each block, and then zeros.
    pub sums: [f32; RUN],
    /// The highest [`octave`] of any score.
    pub peak: u32,
}

/// Sums up to [`RUN`] blocks. Exponentials read little memory, so `meanwhile` is called with the place of
/// each block, to do work that does.
#[inline(always)]
pub(super) fn quick_sums<S: Simd>(
    simd: S,
    adder: RowAdder,
    run: &[[f32; LANES]],
    mut meanwhile: impl FnMut(usize),
) -> RunSums {
    let (mut eights, mut peaks) = ([[0.0; 8]; RUN], simd.splat_u32s(0));
    for (place, (eight, block)) in eights.iter_mut().zip(run).enumerate() {
        let (mut half, (low, high)) = ([0.0; LANES / 2], block.split_at(LANES / 2));
        let pairs = S::as_simd_f32s(low).0.iter().zip(S::as_simd_f32s(high).0);
        for (sum, (&low, &high)) in S::as_mut_simd_f32s(&mut half).0.iter_mut().zip(pairs) {
            let (low, high) = (scaled_exp(simd, low), scaled_exp(simd, high));
            *sum = simd.add_f32s(low.0, high.0);
            peaks = simd.max_u32s(peaks, simd.max_u32s(low.1, high.1));
        }
        for lane in 0..8 {
            eight[lane] = half[lane] + half[lane + 8];
        }
        meanwhile(place);
    }
    let mut sums = [0.0; RUN];
    for (sums, rows) in sums.as_chunks_mut().0.iter_mut().zip(eights.as_chunks().0) {
        *sums = adder.add(rows);
    }
    for sum in &mut sums {
        *sum *= SERIES[0];
    }
    RunSums { sums, peak: cast_slice(&[peaks]).iter().copied().fold(0, u32::max) }
}

/// Adds up each of eight rows of eight numbers. The compiler does not find the shuffles for that.
#[derive(Clone, Copy)]
pub(super) struct RowAdder {
    #[cfg(target_arch = "x86_64")]
    avx: Option<pulp::x86::V3>,
}

impl RowAdder {
    #[inline(always)]
    pub fn new<S: Simd>() -> Self {
        Self {
            #[cfg(target_arch = "x86_64")]
            avx: (S::F32_LANES >= 8).then(|| pulp::x86::V3::try_new().expect("`S` includes it")),
        }
    }

    #[inline(always)]
    fn add(self, rows: &[[f32; 8]; 8]) -> [f32; 8] {
        #[cfg(target_arch = "x86_64")]
        if let Some(pulp::x86::V3 { avx, .. }) = self.avx {
            macro_rules! join {
                ($pick:ident, $first:literal, $second:literal, $a:expr, $b:expr) => {{
                    let (a, b) = ($a, $b);
                    avx._mm256_add_ps(avx.$pick::<$first>(a, b), avx.$pick::<$second>(a, b))
                }};
                ($a:expr, $b:expr) => {
                    join!(_mm256_shuffle_ps, 0x88, 0xdd, $a, $b)
                };
            }
            let [a, b, c, d, e, f, g, h]: [std::arch::x86_64::__m256; 8] = bytemuck::cast(*rows);
            let (low, high) = (join!(join!(a, b), join!(c, d)), join!(join!(e, f), join!(g, h)));
            return bytemuck::cast(join!(_mm256_permute2f128_ps, 0x20, 0x31, low, high));
        }
        rows.map(|[a, b, c, d, e, f, g, h]| ((a + b) + (c + d)) + ((e + f) + (g + h)))
    }
}

/// Makes a raw sum into a class's score, which is finite and is never −0.
#[inline(always)]
pub(super) fn finished(score: f32) -> f32 {
    let floored = if score > -MAX_SCORE { score } else { -MAX_SCORE };
    (if floored < MAX_SCORE { floored } else { MAX_SCORE }) + 0.0
}

/// The finished scores of one block.
pub(super) struct BlockScores {
    pub scores: [f32; LANES],
    pub largest: f32,
}

impl BlockScores {
    /// Finishes the raw sums of a block that has this many classes.
    #[inline(always)]
    pub fn new(raw: &[f32; LANES], classes: usize) -> Self {
        let mut scores = *raw;
        for (lane, score) in (0_u32..).zip(&mut scores) {
            *score = if lane < classes as u32 { finished(*score) } else { NO_SCORE };
        }
        Self { scores, largest: reduce(scores, |a, b| if a > b { a } else { b }) }
    }

    /// Returns `Σ e^(score − largest) − 1`. Unlike a quick sum, it keeps the small terms beside the 1,
    /// which decide the odds of a class that is nearly certain.
    #[inline(always)]
    pub fn rest(&self) -> f32 {
        let (mut terms, one_by_one) = ([0.0; LANES], pulp::Scalar::new());
        for (term, score) in terms.iter_mut().zip(&self.scores) {
            *term = f64::from(scaled_exp(one_by_one, score - self.largest).0);
        }
        (reduce(terms, |a, b| a + b) / f64::from(scaled_exp(one_by_one, 0.0).0) - 1.0) as f32
    }
}

/// Joins the upper half of the lanes to the lower half, until one is left.
#[inline(always)]
fn reduce<T: Copy>(mut lanes: [T; LANES], join: impl Fn(T, T) -> T) -> T {
    for half in [16, 8, 4, 2, 1] {
        for lane in 0..half {
            lanes[lane] = join(lanes[lane], lanes[lane + half]);
        }
    }
    lanes[0]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exponentials_are_close_wherever_their_sums_are_trusted() {
        let scaled_exp = |x: f32| scaled_exp(pulp::Scalar::new(), x).0;
        let quick_exp = |x: f32| scaled_exp(x) * SERIES[0];
        for x in (-86_000..=76_000).map(|it| it as f32 / 1000.0) {
            let error = f64::from(quick_exp(x)) / f64::from(x).exp() - 1.0;
            assert!(error.abs() < 3.3e-6, "{x}: {error}");
        }
        assert!((LANES as f32 * scaled_exp(HIGHEST_SCORE)).is_finite());
        assert!(LANES as f32 * quick_exp(f32::NAN) < LEAST_TRUSTED_SUM * f32::EPSILON);
        assert!(quick_exp(HIGHEST_FAINT_SCORE) > LEAST_TRUSTED_SUM);
    }
}
