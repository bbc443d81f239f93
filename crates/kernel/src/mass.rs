//! Normalizers and mass, which are what an example carries from one epoch to the next.
//!
//! `Z` is the sum of `exp(score)` over all classes. `R`, the *rest*, is `Z` without the true
//! class's term. An example's *mass* in a class block is the sum of `exp(score)` over the block's
//! wrong classes, divided by the last epoch's `Z`. The masses from all class blocks add up to give
//! the next `R`.

use bytemuck::{Pod, Zeroable};

use crate::{
    Kernel,
    elementary::fast_ln,
    fast_exp,
    floating_sum::FloatingSum,
    ln, prefetch,
    simd::{Routine, Simd},
};

/// The fixed-point representation of a mass of 1. It lets the next `R` range from 2^-17 to 2^15
/// times this epoch's `Z`.
const MASS_ONE: f32 = (1 << 17) as f32;

/// The codes from this one up stand for masses that are too large for the fixed point. They count
/// the mass's logarithm, with [`LOG_MASS_ONE`] for 1. A sum of such masses is the largest of them,
/// which also depends on no order. They occur only where a tile that learns nothing has
/// [`Summing::Fixed`], as it does in the audit of an early warm start.
const OUT_OF_RANGE: u32 = u32::MAX << 20;
const LOG_MASS_ONE: f32 = 256.0;

/// The upper half of those codes stand for masses that are too small. They count the logarithm down
/// from `u32::MAX`. A sum of nothing but such masses is the largest of them, and any other sum leaves
/// them out.
const TOO_SMALL: u32 = u32::MAX << 19;

/// If a row's mass is under this in all class blocks together, the fixed point measures it poorly.
pub(crate) const SMALL_TOTAL_MASS: f32 = 8.0 / MASS_ONE;

/// The code at which a sum in fixed point saturates. It counts as 2^15.
const SATURATED: u32 = OUT_OF_RANGE - 1;

/// The least mass that the fixed point cannot hold.
pub(crate) const MASS_LIMIT: f32 = OUT_OF_RANGE as f32 / MASS_ONE;

/// See [`Mass::of_wide_range`].
const MAGNIFICATION: f32 = (1 << 22) as f32;

/// Scores are clamped to this magnitude, so that no input can make a normalizer infinite.
const MAX_SCORE: f32 = 1e6;

/// Marks a [`Mass`] that is added to [`PartialSum::scores`].
const SCORE: u32 = 1 << 31;

/// See [`Mass::of_highest_score`]. It is the middle of the range of [`Mass::too_large`].
const SCORE_ORIGIN: f32 = 1024.0;

/// A magnified sum of fewer units than this is mostly the noise of its rounding.
const FEWEST_TELLING_UNITS: u32 = 256;

/// Where [`Drift`] is measured, the lowest this many bits of [`PartialSum::scores`] hold it, and the
/// others hold the true class's score less the old `ln Z`. Both are signed, and in fixed point.
const DRIFT_BITS: u32 = 12;
const DRIFT_ONE: f32 = 64.0;
const TRUE_SCORE_ONE: f32 = 4096.0;
const LARGEST_DRIFT: f32 = 24.0;
const LARGEST_TRUE_SCORE: f32 = 127.0;

/// The bits that a [`PartialSum`] has left for the true class's score, beside a [`FloatingSum`]. They
/// are the highest bits of an `f32`.
const SHORT_SCORE_BITS: u32 = 64 - FloatingSum::BITS;

/// How an epoch records a row's masses and adds them up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Summing {
    /// In fixed point, which is fast, and is accurate if the old `Z` is about right.
    Fixed,
    /// At any scale, for an epoch that has only a guess for `Z`. It may measure no [`Drift`].
    Floating,
}

/// A row's *drift* is the mean of `w·x` over all the classes.
///
/// Adding one vector to the weights of every class changes no probability, so only the penalty
/// prefers a drift of zero. Normalizers that are held still keep it from acting, and noise then
/// moves the weights further with every epoch. So each row's next normalizer is lowered by a share
/// of its drift, and the scores of all the classes follow it.
#[derive(Clone, Copy, Debug)]
pub struct Drift {
    /// The inverse of the number of classes.
    pub per_class: f32,
    /// The share of a row's drift that its next normalizer takes back.
    pub share_taken_back: f32,
}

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
    /// `ln R`, as the bits of an `f32`.
    rest: u32,
}

impl Normalizer {
    /// The normalizer of a row whose `ln Z` is this and whose true class has this probability.
    pub fn new(log_total: f32, true_class: f64) -> Self {
        Self::ordinary(log_total, log_total + ln((1.0 - true_class).max(1e-12)) as f32)
    }

    #[inline(always)]
    fn ordinary(log_total: f32, log_rest: f32) -> Self {
        Self { log_total: log_total.to_bits(), rest: log_rest.to_bits() }
    }

    /// A normalizer that only carries a number to the next epoch, as its [`Self::log_total`].
    pub fn holding(number: f32) -> Self {
        Self::ordinary(number, number)
    }

    /// The nearest normalizer that has a [`code`](Self::code), or this one if its `ln Z` is out of
    /// the codes' range.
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

    /// Returns `ln R`.
    #[inline(always)]
    pub(crate) fn log_rest(self) -> f32 {
        f32::from_bits(self.rest)
    }

    /// Returns each row's next normalizer and its log-loss. `totals` must include every class
    /// block.
    ///
    /// A row's margin is taken off the true class's score in the normalizer, but not in the loss.
    /// Screening makes the measured `R` noisy, so a share `memory` of the next `R` is the old one.
    /// The loss comes from the new measurement alone. `drift` must be what the tiles were given.
    pub fn next_all(
        old: &[Self],
        totals: &[PartialSum],
        margins: &[f32],
        memory: f32,
        drift: Option<Drift>,
    ) -> (Vec<Self>, Vec<f32>) {
        Kernel::fastest().dispatch(NextNormalizers { old, totals, margins, memory, drift })
    }

    /// What [`Self::next_all`] returns, for an epoch with [`Summing::Floating`].
    pub fn all_measured(
        old: &[Self],
        totals: &[PartialSum],
        margins: &[f32],
    ) -> (Vec<Self>, Vec<f32>) {
        let measure = |((old, total), margin): ((&Self, &PartialSum), &f32)| {
            let (mass, score_bits) = total.floating_parts();
            let true_score = f32::from_bits(score_bits << (32 - SHORT_SCORE_BITS));
            let log_rest = old.log_total() + mass.log().unwrap_or(-MAX_SCORE);
            let own = true_score - margin;
            let log_total = own.max(log_rest) + softplus(-(own - log_rest).abs());
            (Self::ordinary(log_total, log_rest), softplus(log_rest - true_score))
        };
        old.iter().zip(totals).zip(margins).map(measure).unzip()
    }

    /// Returns the next normalizer and the log-loss of one row. See [`Self::next_all`].
    #[inline(always)]
    fn next(
        self,
        total: PartialSum,
        margin: f32,
        memory: f32,
        drift: Option<Drift>,
    ) -> (Self, f32) {
        let old_log_total = self.log_total();
        let (true_score, shift) = match drift {
            None => (f32::from_bits(total.scores), 0.0),
            Some(rule) => {
                let (true_score, drift) = total.true_score_and_drift();
                (old_log_total + true_score, rule.share_taken_back * drift.clamp(-1.0, 1.0))
            }
        };
        let loss = softplus(old_log_total + total.log_mass(0.0, 0.0) - true_score);
        let old_mass = fast_exp(f32::from_bits(self.rest) - old_log_total);
        let log_rest = old_log_total + total.log_mass(memory, old_mass);
        let log_total = log_rest + softplus(true_score - log_rest - margin);
        (Self::ordinary(log_total - shift, log_rest - shift), loss)
    }
}

/// The loop of [`Normalizer::next_all`]. It has no branch, so the compiler turns it into vector
/// instructions. Those round as the scalar ones do, so they change no bit.
struct NextNormalizers<'a> {
    old: &'a [Normalizer],
    totals: &'a [PartialSum],
    margins: &'a [f32],
    memory: f32,
    drift: Option<Drift>,
}

impl Routine for NextNormalizers<'_> {
    type Output = (Vec<Normalizer>, Vec<f32>);

    #[inline(always)]
    fn run<S: Simd>(self) -> Self::Output {
        let Self { old, totals, margins, memory, drift } = self;
        let (mut next, mut losses) = (vec![Normalizer::zeroed(); old.len()], vec![0.0; old.len()]);
        let rows = old.iter().zip(totals).zip(margins).zip(next.iter_mut().zip(&mut losses));
        for (((old, &total), &margin), (next, loss)) in rows {
            (*next, *loss) = old.next(total, margin, memory, drift);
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
    /// With [`Summing::Floating`] a mass is given by its logarithm, as an `f32`.
    bits: u32,
}

impl Mass {
    /// Records the mass of a block's wrong classes, rounded at random to a multiple of
    /// 2^`coarse_bits` units. `dither` is uniform in [0, 1), so that many masses that are each
    /// under one unit still add up to the right total.
    #[inline(always)]
    pub(crate) fn of_wrong_classes(row: usize, mass: f32, dither: f32, coarse_bits: u32) -> Self {
        let units = mass.mul_add(MASS_ONE / (1 << coarse_bits) as f32, dither) as u32;
        Self { row: row as u32, bits: units.saturating_mul(1 << coarse_bits).min(SATURATED) }
    }

    /// Records a mass whose total may be far under 1. It is summed a second time, magnified, in the
    /// place of the scores. See [`PartialSum::log_of_wide_mass`].
    #[inline(always)]
    pub(crate) fn of_wide_range(row: usize, mass: f32, dither: f32) -> [Self; 2] {
        [(row, mass), (row | SCORE as usize, mass * MAGNIFICATION)]
            .map(|(row, mass)| Self::of_wrong_classes(row, mass, dither, 0))
    }

    /// Rounds as [`Self::of_wrong_classes`] does, in a way that compiles to vector code, for
    /// [`Self::of_units`]. `coarse_bits` must be 9 or more.
    #[inline(always)]
    pub(crate) fn coarse_units(mass: f32, dither: f32, coarse_bits: u32) -> u32 {
        /// Adding this to a smaller whole number puts that in the low bits.
        const SHIFT: f32 = (1 << 23) as f32;
        let units = mass.mul_add(MASS_ONE / (1 << coarse_bits) as f32, dither).floor();
        let units = crate::simd::Vector::min(units, (SATURATED >> coarse_bits) as f32);
        (units + SHIFT).to_bits() << coarse_bits
    }

    /// Records the mass of a block's wrong classes, given in fixed point.
    #[inline(always)]
    pub(crate) fn of_units(row: usize, units: u32) -> Self {
        Self { row: row as u32, bits: units }
    }

    /// Records the mass of a block's wrong classes for [`Summing::Floating`].
    #[inline(always)]
    pub(crate) fn of_log(row: usize, log_mass: f32) -> Self {
        let log_mass = if log_mass.is_nan() { 0.0 } else { log_mass.clamp(-MAX_SCORE, MAX_SCORE) };
        Self { row: row as u32, bits: log_mass.to_bits() }
    }

    /// Records the logarithm of a mass of [`MASS_LIMIT`] or more.
    #[inline(always)]
    pub(crate) fn too_large(row: usize, log_mass: f32) -> Self {
        let steps = log_mass.mul_add(LOG_MASS_ONE, 0.5) as u32;
        Self { row: row as u32, bits: OUT_OF_RANGE.saturating_add(steps).min(TOO_SMALL - 1) }
    }

    /// Records the logarithm of a mass that is too small for the fixed point.
    #[inline(always)]
    pub(crate) fn too_small(row: usize, log_mass: f32) -> Self {
        let steps = log_mass.mul_add(-LOG_MASS_ONE, 0.5) as u32;
        Self { row: row as u32, bits: (u32::MAX - steps).max(TOO_SMALL) }
    }

    /// Records a block's part of a row's [`Drift`], where `sum` is `Σ w·x` over its `classes`
    /// classes. `true_score` is relative to the last epoch's `ln Z`, and is zero unless the block has
    /// the true class.
    #[inline(always)]
    pub(crate) fn of_drift(
        row: usize,
        (sum, classes): (f32, usize),
        drift: Drift,
        true_score: f32,
        dither: f32,
    ) -> Self {
        let limit = LARGEST_DRIFT * classes as f32;
        let part = sum.clamp(-limit, limit).mul_add(drift.per_class * DRIFT_ONE, dither).floor();
        let score = true_score.clamp(-LARGEST_TRUE_SCORE, LARGEST_TRUE_SCORE) * TRUE_SCORE_ONE;
        let bits = ((score.round() as i32) << DRIFT_BITS).wrapping_add(part as i32);
        Self { row: row as u32 | SCORE, bits: bits as u32 }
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

    /// Records a score, of which a sum keeps the highest. See [`PartialSum::highest_score`].
    #[inline(always)]
    pub(crate) fn of_highest_score(row: usize, score: f32) -> Self {
        Self::too_large(row, score + SCORE_ORIGIN)
    }
}

/// The sum of the measurements that some class blocks made of one example. The default is the empty
/// sum.
///
/// The sums are of integers, so any order and any grouping gives the same bits. With
/// [`Summing::Floating`], the two fields together hold a [`FloatingSum`] and the true class's score.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct PartialSum {
    mass: u32,
    /// The bits of the true class's score, to which other blocks add zero.
    /// See also [`DRIFT_BITS`].
    scores: u32,
}

impl PartialSum {
    /// Returns the logarithm of the sum of the masses, of which a share `memory` is replaced by
    /// `old_mass`. The sum counts as at least one unit, so that it has a logarithm.
    #[inline(always)]
    pub(crate) fn log_mass(self, memory: f32, old_mass: f32) -> f32 {
        let units = if self.mass == SATURATED { u32::MAX } else { self.mass.max(1) };
        let mass = units as f32 / MASS_ONE;
        let in_range = fast_ln(mass + memory * (old_mass - mass));
        let too_large = self.mass.saturating_sub(OUT_OF_RANGE) as f32;
        let steps =
            if self.mass < TOO_SMALL { too_large } else { -((u32::MAX - self.mass) as f32) };
        if self.mass < OUT_OF_RANGE { in_range } else { steps / LOG_MASS_ONE }
    }

    /// The logarithm of the sum of what [`Mass::of_wide_range`] recorded, unless it is too small to tell.
    /// The magnified sum is used if it cannot have wrapped round.
    pub(crate) fn log_of_wide_mass(self) -> Option<f32> {
        if self.mass as f32 >= (1_u32 << 31) as f32 / MAGNIFICATION {
            return Some(self.log_mass(0.0, 0.0));
        }
        (self.scores >= FEWEST_TELLING_UNITS)
            .then(|| fast_ln(self.scores as f32 / MASS_ONE / MAGNIFICATION))
    }

    /// The highest of what [`Mass::of_highest_score`] recorded.
    pub(crate) fn highest_score(self) -> f32 {
        self.log_mass(0.0, 0.0) - SCORE_ORIGIN
    }

    /// Returns what [`Mass::of_true_class`] recorded.
    pub(crate) fn true_score(self) -> f32 {
        f32::from_bits(self.scores)
    }

    /// Returns the sums of what [`Mass::of_drift`] recorded.
    #[inline(always)]
    fn true_score_and_drift(self) -> (f32, f32) {
        let drift = (self.scores << (32 - DRIFT_BITS)) as i32 >> (32 - DRIFT_BITS);
        let true_score = (self.scores as i32).wrapping_sub(drift) >> DRIFT_BITS;
        (true_score as f32 / TRUE_SCORE_ONE, drift as f32 / DRIFT_ONE)
    }

    /// Adds what one tile found to the sums of that tile's example block.
    pub fn add_mass(total: &mut [Self], found: &[Mass], summing: Summing) {
        /// The sums of this many entries are prefetched together.
        const AT_ONCE: usize = 64;
        for found in found.chunks(AT_ONCE) {
            for Mass { row, .. } in found {
                prefetch(total.as_ptr().wrapping_add((row & !SCORE) as usize), 1);
            }
            for &Mass { row, bits } in found {
                let is_score = row & SCORE != 0;
                let part = match (summing, is_score) {
                    (Summing::Fixed, _) => {
                        let scores = std::hint::select_unpredictable(is_score, bits, 0);
                        Self { mass: bits ^ scores, scores }
                    }
                    (Summing::Floating, true) => {
                        let rounded = ((bits >> (31 - SHORT_SCORE_BITS)) + 1) >> 1;
                        Self::floating(FloatingSum::default(), rounded)
                    }
                    (Summing::Floating, false) => {
                        Self::floating(FloatingSum::of_log(f32::from_bits(bits)), 0)
                    }
                };
                total[(row & !SCORE) as usize].add(part, summing);
            }
        }
    }

    /// Adds `part` to `total`, example by example.
    pub fn add_all(total: &mut [Self], part: &[Self], summing: Summing) {
        assert_eq!(total.len(), part.len(), "sums for different example blocks");
        total.iter_mut().zip(part).for_each(|(total, &part)| total.add(part, summing));
    }

    fn floating(mass: FloatingSum, score_bits: u32) -> Self {
        bytemuck::cast(mass.0 << SHORT_SCORE_BITS | u64::from(score_bits))
    }

    /// Undoes [`Self::floating`].
    fn floating_parts(self) -> (FloatingSum, u32) {
        let bits: u64 = bytemuck::cast(self);
        (FloatingSum(bits >> SHORT_SCORE_BITS), bits as u32 % (1 << SHORT_SCORE_BITS))
    }

    #[inline(always)]
    fn add(&mut self, other: Self, summing: Summing) {
        if summing == Summing::Floating {
            let (ours, theirs) = (self.floating_parts(), other.floating_parts());
            // Only one block has the true class.
            return *self = Self::floating(ours.0.add(theirs.0), ours.1 | theirs.1);
        }
        let [ours, theirs] = [self.mass, other.mass].map(|it| if it < TOO_SMALL { it } else { 0 });
        let sum = ours.saturating_add(theirs).min(SATURATED).max(ours).max(theirs);
        self.mass = if sum > 0 { sum } else { self.mass.max(other.mass) };
        self.scores = self.scores.wrapping_add(other.scores);
    }
}
