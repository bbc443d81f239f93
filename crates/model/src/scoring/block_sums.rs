//! The sum of `e^score` over each class block, which is a block's part of the softmax's denominator.
//!
//! Nearly all scores lie within the range of an `f32`'s exponent. So the *quick* sum subtracts no
//! maximum, and needs no pass to find one. A block whose quick sum is not in [`TRUSTED`] is summed
//! again, as a [`BlockScores`].

use std::{f32::consts::LOG2_E, ops::Range};

use rotamax_kernel::{LANES, ROUNDER};

/// Scores are clamped to this, so that no row, however large, gives a NaN or an infinity.
const MAX_SCORE: f32 = 1e30;

/// The score of the lanes after a block's last class.
pub(super) const NO_SCORE: f32 = -2.0 * MAX_SCORE;

/// [`quick_exp`] clamps its argument to this range.
const EXPONENTS: Range<f32> = -86.0..80.0;

/// The clamping has changed a quick sum in this range by less than its rounding.
pub(super) const TRUSTED: Range<f32> = 1e-28..1e34;

/// A block whose quick sum is too small to be trusted has no score above this.
pub(super) const HIGHEST_FAINT_SCORE: f32 = -64.0;

/// `e^x = 2^n · e^r` with `|r| ≤ ln 2 / 2`, to a relative error of 3e-6. The polynomial is the best
/// one of its degree that gives exactly 1 at 0. NaN counts as the lowest argument.
#[inline(always)]
pub(super) fn quick_exp(x: f32) -> f32 {
    let x = if x > EXPONENTS.start { x } else { EXPONENTS.start };
    let x = if x < EXPONENTS.end { x } else { EXPONENTS.end };
    let rounded = x.mul_add(LOG2_E, ROUNDER);
    let r = (rounded - ROUNDER).mul_add(-std::f32::consts::LN_2, x);
    let high = 0.041_513_857_f32.mul_add(r, 0.167_874_75).mul_add(r, 0.500_030_16);
    let series = high.mul_add(r, 0.999_966_86).mul_add(r, 1.0);
    f32::from_bits(series.to_bits().wrapping_add(rounded.to_bits() << 23))
}

/// Blocks are summed this many at a time.
pub(super) const RUN: usize = 16;

/// Returns the quick sum of each of up to [`RUN`] blocks of scores, and then zeros. Exponentials read
/// no memory, so `meanwhile` is called for each block, to do work that does.
///
/// The upper half of a block is added to its lower half, and then neighbours are added until one
/// number is left. Each of those rounds covers all the blocks, so it fills vectors of any width.
#[inline(always)]
pub(super) fn quick_sums(run: &[[f32; LANES]], mut meanwhile: impl FnMut()) -> [f32; RUN] {
    const HALF: usize = LANES / 2;
    let mut halves = [[0.0; HALF]; RUN];
    for (half, block) in halves.iter_mut().zip(run) {
        let mut new = [0.0; HALF];
        for lane in 0..HALF {
            new[lane] = quick_exp(block[lane]) + quick_exp(block[lane + HALF]);
        }
        *half = new;
        // Without this, the compiler puts several blocks in one vector, and has to gather them.
        std::hint::black_box(());
        meanwhile();
    }
    let eights = add_neighbours::<{ 8 * RUN }>(halves.as_flattened());
    add_neighbours(&add_neighbours::<{ 2 * RUN }>(&add_neighbours::<{ 4 * RUN }>(&eights)))
}

#[inline(always)]
fn add_neighbours<const PAIRS: usize>(terms: &[f32]) -> [f32; PAIRS] {
    let mut sums = [0.0; PAIRS];
    // Hiding where the terms came from keeps the compiler from merging the rounds, which is slower.
    for (sum, [even, odd]) in
        sums.iter_mut().zip(std::hint::black_box(terms)[..2 * PAIRS].as_chunks().0)
    {
        *sum = even + odd;
    }
    sums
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
        let mut terms = [0.0; LANES];
        for (term, score) in terms.iter_mut().zip(&self.scores) {
            *term = f64::from(quick_exp(score - self.largest));
        }
        (reduce(terms, |a, b| a + b) - 1.0) as f32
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
    fn quick_exp_is_close_wherever_its_sums_are_trusted() {
        for x in (-86_000..80_000).map(|it| it as f32 / 1000.0) {
            let error = f64::from(quick_exp(x)) / f64::from(x).exp() - 1.0;
            assert!(error.abs() < 3.3e-6, "{x}: {error}");
        }
        assert!(quick_exp(f32::INFINITY) > TRUSTED.end);
        assert!(LANES as f32 * quick_exp(f32::NAN) < TRUSTED.start * f32::EPSILON);
        assert!(quick_exp(HIGHEST_FAINT_SCORE) > TRUSTED.start);
    }
}
