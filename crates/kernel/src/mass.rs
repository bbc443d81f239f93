//! Normalizers and mass, which are what an example carries from one epoch to the next.
//!
//! `Z` is the sum of `exp(score)` over all classes. `R`, the *rest*, is `Z` without the true
//! class's term. An example's *mass* in a class block is the sum of `exp(score)` over the block's
//! wrong classes, divided by the last epoch's `Z`. The masses from all class blocks add up to give
//! the next `R`.

use bytemuck::{Pod, Zeroable};

use crate::{
    Kernel, Target,
    elementary::fast_ln,
    fast_exp, ln, prefetch,
    simd::{Routine, Simd},
};

/// The fixed-point representation of a mass of 1. It lets the next `R` range from 2^-17 to 2^15
/// times this epoch's `Z`.
const MASS_ONE: f32 = (1 << 17) as f32;

/// Scores are clamped to this magnitude, so that no input can make a normalizer infinite.
const MAX_SCORE: f32 = 1e6;

/// Marks a [`Mass`] that is added to [`PartialSum::scores`].
const SCORE: u32 = 1 << 31;

/// A held-out row's scores, log-odds and entropy are 16-bit fixed-point numbers, in which this
/// stands for 1.
const SHORT_ONE: f32 = 256.0;

/// A normalizer's 16-bit code has `ln Z` in its upper 9 bits, from this value up, and `ln Z − ln R`
/// in the lower 7. Both are in steps of 1 / [`CODE_STEPS`].
const LEAST_CODED_LOG_TOTAL: f32 = -16.0;
const CODE_STEPS: f32 = 8.0;
const GAP_BITS: u32 = 7;
const LARGEST_GAP: u16 = (1 << GAP_BITS) - 1;

/// One example's softmax denominator, which is held still for an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Normalizer {
    /// `ln Z`, as the bits of an `f32`.
    log_total: u32,
    /// For most rows, `ln R` as the bits of an `f32`. For a held-out row, its true class's log-odds
    /// in the lower half, and the entropy of its predicted probabilities in the upper half.
    rest: u32,
}

impl Normalizer {
    /// The normalizer of a row whose `ln Z` is this and whose true class has this probability.
    pub fn new(log_total: f32, true_class: f64, target: Target) -> Self {
        match target.is_held_out() {
            true => Self::held_out(
                log_total,
                ln(true_class / (1.0 - true_class).max(1e-12)) as f32,
                0.0,
            ),
            false => {
                Self::ordinary(log_total, log_total + ln((1.0 - true_class).max(1e-12)) as f32)
            }
        }
    }

    #[inline(always)]
    fn ordinary(log_total: f32, log_rest: f32) -> Self {
        Self { log_total: log_total.to_bits(), rest: log_rest.to_bits() }
    }

    fn held_out(log_total: f32, log_odds: f32, entropy: f32) -> Self {
        let short = |x: f32| u32::from((x * SHORT_ONE + 0.5).floor() as i16 as u16);
        Self {
            log_total: log_total.to_bits(),
            rest: short(entropy.max(0.0)) << 16 | short(log_odds),
        }
    }

    /// The nearest normalizer that has a [`code`](Self::code), or this one if its `ln Z` is out of
    /// the codes' range. It is not for held-out rows.
    #[inline]
    pub fn rounded(self) -> Self {
        self.nearest_code().map_or(self, Self::from_code)
    }

    /// Returns the two bytes that stand for exactly this normalizer, if there are any. A code is
    /// never `u16::MAX`.
    #[inline]
    pub fn code(self) -> Option<u16> {
        self.nearest_code().filter(|&code| Self::from_code(code) == self)
    }

    /// Undoes [`Self::code`].
    #[inline(always)]
    pub fn from_code(code: u16) -> Self {
        let log_total = f32::from(code >> GAP_BITS) / CODE_STEPS + LEAST_CODED_LOG_TOTAL;
        Self::ordinary(log_total, log_total - f32::from(code & LARGEST_GAP) / CODE_STEPS)
    }

    #[inline(always)]
    fn nearest_code(self) -> Option<u16> {
        let steps = |log: f32| (log - LEAST_CODED_LOG_TOTAL) * CODE_STEPS + 0.5;
        let total = steps(self.log_total());
        if !(0.0..f32::from(u16::MAX >> GAP_BITS)).contains(&total) {
            return None;
        }
        // At the largest gap the true class's gradient is about 1e-7, so a larger one changes
        // nothing.
        let gap = (f32::from(total as u16) + 1.0 - steps(f32::from_bits(self.rest))) as u16;
        Some((total as u16) << GAP_BITS | gap.min(LARGEST_GAP))
    }

    /// Returns `ln Z`, the logarithm of the softmax denominator.
    #[inline(always)]
    pub fn log_total(self) -> f32 {
        f32::from_bits(self.log_total)
    }

    /// Returns `ln R`. `margin` is the margin of the row's true class.
    #[inline(always)]
    pub(crate) fn log_rest(self, target: Target, margin: f32) -> f32 {
        if !target.is_held_out() {
            return f32::from_bits(self.rest);
        }
        self.log_total() - softplus(self.log_odds_and_entropy()[0] - margin)
    }

    /// Returns the true class's log-odds and the entropy of the prediction. The row must be held
    /// out.
    pub(crate) fn log_odds_and_entropy(self) -> [f32; 2] {
        [self.rest & 0xffff, self.rest >> 16].map(|short| f32::from(short as i16) / SHORT_ONE)
    }

    /// Returns each row's next normalizer and its log-loss. `totals` must include every class
    /// block. The results for held-out rows mean nothing: use [`Self::next_held_out`] for those.
    ///
    /// A row's margin is taken off the true class's score in the normalizer, but not in the loss.
    /// Screening makes the measured `R` noisy, so a share `memory` of the next `R` is the old one.
    /// The loss comes from the new measurement alone.
    pub fn next_all(
        old: &[Self],
        totals: &[PartialSum],
        margins: &[f32],
        memory: f32,
    ) -> (Vec<Self>, Vec<f32>) {
        Kernel::fastest().dispatch(NextNormalizers { old, totals, margins, memory })
    }

    /// Returns the next normalizer and the log-loss of one row. See [`Self::next_all`].
    #[inline(always)]
    fn next(self, total: PartialSum, margin: f32, memory: f32) -> (Self, f32) {
        let (old_log_total, mass) = (self.log_total(), total.mass());
        let true_score = f32::from_bits(total.scores);
        let loss = softplus(old_log_total + fast_ln(mass) - true_score);
        let old_mass = fast_exp(f32::from_bits(self.rest) - old_log_total);
        let log_rest = old_log_total + fast_ln(mass + memory * (old_mass - mass));
        let log_total = log_rest + softplus(true_score - log_rest - margin);
        (Self::ordinary(log_total, log_rest), loss)
    }

    /// Returns a held-out row's next normalizer and its log-loss. The old `R` has no part in it,
    /// and the margin applies only to `Z`.
    pub fn next_held_out(self, total: PartialSum, margin: f32) -> (Self, f32) {
        let old_log_total = self.log_total();
        let log_rest = old_log_total + fast_ln(total.mass());
        let short = |bits: u32| f32::from(bits as i16) / SHORT_ONE;
        let true_score = old_log_total + short(total.scores);
        let loss = softplus(log_rest - true_score);
        let log_total = true_score + loss;
        // The entropy is `ln Z − Σ p·s`. The tiles measured scores and `p` against the old `Z`.
        let growth = log_total - old_log_total;
        let mean_score =
            short(total.scores >> 16) * fast_exp(-growth) + short(total.scores) * fast_exp(-loss);
        (
            Self::held_out(
                log_rest + softplus(true_score - log_rest - margin),
                true_score - log_rest,
                growth - mean_score,
            ),
            loss,
        )
    }
}

/// The loop of [`Normalizer::next_all`]. It has no branch, so the compiler turns it into vector
/// instructions. Those round as the scalar ones do, so they change no bit.
struct NextNormalizers<'a> {
    old: &'a [Normalizer],
    totals: &'a [PartialSum],
    margins: &'a [f32],
    memory: f32,
}

impl Routine for NextNormalizers<'_> {
    type Output = (Vec<Normalizer>, Vec<f32>);

    #[inline(always)]
    fn run<S: Simd>(self) -> Self::Output {
        let Self { old, totals, margins, memory } = self;
        let (mut next, mut losses) = (vec![Normalizer::zeroed(); old.len()], vec![0.0; old.len()]);
        let rows = old.iter().zip(totals).zip(margins).zip(next.iter_mut().zip(&mut losses));
        for (((old, &total), &margin), (next, loss)) in rows {
            (*next, *loss) = old.next(total, margin, memory);
        }
        (next, losses)
    }
}

/// `ln(1 + e^x)`.
#[inline(always)]
fn softplus(x: f32) -> f32 {
    x.max(0.0) + fast_ln(1.0 + fast_exp(-x.abs()))
}

/// One measurement that a tile made of one row: either a mass or a score. [`PartialSum::add_mass`]
/// adds it to the row's total.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mass {
    /// The row's number in its example block, and the flag [`SCORE`].
    row: u32,
    /// The mass in fixed point or, if [`SCORE`] is set, the value to add to [`PartialSum::scores`].
    bits: u32,
}

impl Mass {
    /// Records the mass of a block's wrong classes, rounded at random to a multiple of
    /// 2^`coarse_bits` units. `dither` is uniform in [0, 1), so that many masses that are each
    /// under one unit still add up to the right total.
    #[inline(always)]
    pub(crate) fn of_wrong_classes(row: usize, mass: f32, dither: f32, coarse_bits: u32) -> Self {
        let units = mass.mul_add(MASS_ONE / (1 << coarse_bits) as f32, dither) as u32;
        Self { row: row as u32, bits: units.saturating_mul(1 << coarse_bits) }
    }

    /// Whether adding it would change nothing.
    #[inline(always)]
    pub(crate) fn is_zero(self) -> bool {
        self.bits == 0
    }

    /// Records the score of the row's true class.
    #[inline(always)]
    pub(crate) fn of_true_class(row: usize, score: f32) -> Self {
        let score = if score.is_nan() { 0.0 } else { score.clamp(-MAX_SCORE, MAX_SCORE) };
        Self { row: row as u32 | SCORE, bits: score.to_bits() }
    }

    /// Records the scores of a held-out row, relative to the last epoch's `ln Z`. `weighted_scores`
    /// is the sum of `s · exp(s)` over the block's wrong classes. `true_score` is zero unless the
    /// block has the true class.
    #[inline(always)]
    pub(crate) fn of_held_out(
        row: usize,
        true_score: f32,
        weighted_scores: f32,
        dither: f32,
    ) -> Self {
        let short = |x: f32| u32::from(x.mul_add(SHORT_ONE, dither).floor() as i16 as u16);
        let true_score = if true_score == 0.0 { 0 } else { short(true_score) };
        Self { row: row as u32 | SCORE, bits: short(weighted_scores) << 16 | true_score }
    }
}

/// The sum of the measurements that some class blocks made of one example. The default is the empty
/// sum.
///
/// The sums are of integers, so any order and any grouping gives the same bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct PartialSum {
    mass: u32,
    /// For most rows, the bits of the true class's score, to which other blocks add zero. For a
    /// held-out row, two 16-bit sums: see [`Mass::of_held_out`].
    scores: u32,
}

impl PartialSum {
    /// Returns the sum of the masses, which is at least one unit so that it has a logarithm.
    #[inline(always)]
    fn mass(self) -> f32 {
        self.mass.max(1) as f32 / MASS_ONE
    }

    /// Adds what one tile found to the sums of that tile's example block.
    pub fn add_mass(total: &mut [Self], found: &[Mass]) {
        /// The sums of this many entries are prefetched together.
        const AT_ONCE: usize = 64;
        for found in found.chunks(AT_ONCE) {
            for Mass { row, .. } in found {
                prefetch(total.as_ptr().wrapping_add((row & !SCORE) as usize), 1);
            }
            for &Mass { row, bits } in found {
                let is_score = row & SCORE != 0;
                let (mass, scores) = if is_score { (0, bits) } else { (bits, 0) };
                total[(row & !SCORE) as usize].add(Self { mass, scores });
            }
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
        self.scores = self.scores.wrapping_add(other.scores);
    }
}
