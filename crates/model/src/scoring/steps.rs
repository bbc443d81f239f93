//! Rough scores in 16 bits, of which a vector holds twice as many, and which need no conversion from the
//! stored multiples. Their unit is the *step*, and 256 steps double `e^score`.

use std::{f32::consts::LOG2_E, marker::PhantomData};

use bytemuck::cast;
use pulp::Simd;
use rotamax_kernel::ROUNDER;

use super::groups::{GROUP, dense_place};

pub(super) const STEPS_PER_DOUBLING: u16 = 256;
const STEPS_PER_UNIT: f32 = STEPS_PER_DOUBLING as f32 * LOG2_E;

/// For `f` from 0 to 1, `2^f` is within 0.3% of `1 + f − SAG / 256 · (1 − (2f − 1)²)`.
const SAG: u16 = 22;
/// The steps of a score of zero. With the sag added, the high byte is an `f32`'s exponent field.
const ZERO: u16 = 127 * STEPS_PER_DOUBLING - SAG;
/// The mean ratio of [`Arithmetic::exponentials`] to the true ones.
const MEAN_RATIO: f32 = 0.999_82;

/// The scores that steps can hold, and whose exponentials can be added up.
pub(super) const RANGE: [f32; 2] = [-70.0, 76.0];
/// These steps are too far under that range to count in a sum.
pub(super) const NOTHING: u16 = 2 * STEPS_PER_DOUBLING;

pub(super) const VECTOR: usize = 16;
pub(super) type Vector = [u16; VECTOR];

/// The steps of some consecutive columns.
#[derive(Clone, Copy, Debug, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, align(64))]
pub(super) struct Strip(pub [Vector; 8]);

/// The columns in a strip.
pub(super) const STRIP: usize = size_of::<Strip>() / size_of::<u16>();

/// Returns the nearest steps to a score.
#[inline(always)]
pub(super) fn steps_of(score: f32) -> u16 {
    (score * STEPS_PER_UNIT + (f32::from(ZERO) + 0.5)) as u16
}

/// Writes the nearest steps to each of the `scores`, and returns a range that has them all. If that is not within
/// [`RANGE`], the steps mean nothing.
#[inline(always)]
pub(super) fn write_steps(scores: &[f32], steps: &mut [u16]) -> [f32; 2] {
    let (low, high, mut least, mut greatest) = (RANGE[0] - 1.0, RANGE[1] + 1.0, u16::MAX, 0);
    for (steps, &score) in steps.iter_mut().zip(scores) {
        let score = if score > low { score } else { low };
        let score = if score < high { score } else { high };
        *steps = (score * STEPS_PER_UNIT + (ROUNDER + f32::from(ZERO))).to_bits() as u16;
        (least, greatest) = (least.min(*steps), greatest.max(*steps));
    }
    [least - 1, greatest + 1].map(|it| (f32::from(it) - f32::from(ZERO)) / STEPS_PER_UNIT)
}

/// Returns about the steps of `ln sum`.
#[inline(always)]
pub(super) fn steps_of_sum(sum: f32) -> u16 {
    (sum.to_bits() >> 15) as u16
}

/// Returns the steps that 128 multiples add, if they fit. Its rounding moves a product by up to half a step.
#[inline(always)]
pub(super) fn factor_in_steps(factor: f32) -> Option<i16> {
    ((factor * (128.0 * STEPS_PER_UNIT)).round_ties_even() as i32).try_into().ok()
}

/// The operations on steps, for which the compiler does not find the instructions. Each has the same bits
/// with AVX2 as without.
#[derive(Clone, Copy)]
pub(super) struct Arithmetic<S> {
    simd: PhantomData<S>,
    #[cfg(target_arch = "x86_64")]
    avx: Option<pulp::x86::V3>,
}

impl<S: Simd> Arithmetic<S> {
    pub fn new(_: S) -> Self {
        Self {
            simd: PhantomData,
            #[cfg(target_arch = "x86_64")]
            avx: pulp::x86::V3::try_new(),
        }
    }

    /// The type decides this, so that the compiler leaves out the other path.
    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    fn avx(self) -> Option<pulp::x86::V3> {
        (S::F32_LANES >= 8).then(|| self.avx.expect("`S` includes it"))
    }

    /// Adds each multiple times a [`factor_in_steps`], to the nearest step.
    #[inline(always)]
    pub fn add_group(self, steps: &mut [u16; GROUP], multiples: [i8; GROUP], factor: i16) {
        #[cfg(target_arch = "x86_64")]
        if let Some(pulp::x86::V3 { sse2, ssse3, .. }) = self.avx() {
            let high = sse2._mm_unpacklo_epi8(cast([0_u8; 16]), cast([multiples, [0; GROUP]]));
            let products = ssse3._mm_mulhrs_epi16(high, sse2._mm_set1_epi16(factor));
            return *steps = cast(sse2._mm_add_epi16(cast(*steps), products));
        }
        for lane in 0..GROUP {
            let product = (i32::from(multiples[lane]) * i32::from(factor) + 64) >> 7;
            steps[lane] = steps[lane].wrapping_add(product as u16);
        }
    }

    /// The same for a strip of a dense list.
    #[inline(always)]
    pub fn add_strip(self, strip: &mut Strip, multiples: &[i8; STRIP], factor: i16) {
        #[cfg(target_arch = "x86_64")]
        if let Some(pulp::x86::V3 { avx, avx2, .. }) = self.avx() {
            let (zero, factor) = (avx._mm256_setzero_si256(), avx._mm256_set1_epi16(factor));
            for ([a, b], &both) in
                strip.0.as_chunks_mut().0.iter_mut().zip(multiples.as_chunks::<32>().0)
            {
                let first =
                    avx2._mm256_mulhrs_epi16(avx2._mm256_unpacklo_epi8(zero, cast(both)), factor);
                let second =
                    avx2._mm256_mulhrs_epi16(avx2._mm256_unpackhi_epi8(zero, cast(both)), factor);
                *a = cast(avx2._mm256_add_epi16(cast(*a), first));
                *b = cast(avx2._mm256_add_epi16(cast(*b), second));
            }
            return;
        }
        for (group, steps) in strip.0.as_flattened_mut().as_chunks_mut().0.iter_mut().enumerate() {
            self.add_group(steps, multiples.as_chunks().0[dense_place(group)], factor);
        }
    }

    /// Returns the upper half of each `e^score` as an `f32`, to within 0.7%.
    #[inline(always)]
    fn exponentials(self, mut steps: Vector) -> Vector {
        // This leaves `256·f − 128` in the low byte. Its square is multiplied by `4 · SAG = 8 · 11`.
        const CENTRE: u16 = SAG + 128;
        #[cfg(target_arch = "x86_64")]
        if let Some(pulp::x86::V3 { avx2, .. }) = self.avx() {
            let centred = avx2._mm256_add_epi16(cast(steps), cast([CENTRE; VECTOR]));
            let lift = avx2._mm256_mulhi_epi16(
                avx2._mm256_maddubs_epi16(cast([8_u16; VECTOR]), centred),
                avx2._mm256_maddubs_epi16(cast([11_u16; VECTOR]), centred),
            );
            return cast(avx2._mm256_avg_epu16(cast(steps), lift));
        }
        for steps in &mut steps {
            let centred = i32::from(steps.wrapping_add(CENTRE) as i8);
            let lift = (centred * centred * i32::from(4 * SAG)) >> 16;
            *steps = ((i32::from(*steps) + lift + 1) >> 1) as u16;
        }
        steps
    }

    /// Returns what a strip adds to [`Totals`].
    #[inline(always)]
    pub fn totals(self, strip: &Strip) -> Totals {
        let mut all = [Totals::default(); 8];
        for (totals, &steps) in all.iter_mut().zip(&strip.0) {
            let pairs: [u32; VECTOR / 2] = cast(self.exponentials(steps));
            *totals = Totals { sums: self.add_halves(pairs), peaks: steps };
        }
        for half in [4, 2, 1] {
            for place in 0..half {
                all[place] = self.join(all[2 * place], all[2 * place + 1]);
            }
        }
        all[0]
    }

    #[inline(always)]
    fn add_halves(self, pairs: [u32; VECTOR / 2]) -> [f32; VECTOR / 2] {
        const UPPER: u32 = 0xffff << 16;
        #[cfg(target_arch = "x86_64")]
        if let Some(pulp::x86::V3 { avx, avx2, .. }) = self.avx() {
            let lower = avx2._mm256_slli_epi32::<16>(cast(pairs));
            let upper = avx2._mm256_and_si256(cast(pairs), cast([UPPER; 8]));
            return cast(avx._mm256_add_ps(cast(lower), cast(upper)));
        }
        pairs.map(|pair| f32::from_bits(pair << 16) + f32::from_bits(pair & UPPER))
    }

    /// Returns the totals of the columns of both.
    #[inline(always)]
    pub fn join(self, a: Totals, b: Totals) -> Totals {
        #[cfg(target_arch = "x86_64")]
        if let Some(pulp::x86::V3 { avx, avx2, .. }) = self.avx() {
            return Totals {
                sums: cast(avx._mm256_add_ps(cast(a.sums), cast(b.sums))),
                peaks: cast(avx2._mm256_max_epu16(cast(a.peaks), cast(b.peaks))),
            };
        }
        Totals {
            sums: std::array::from_fn(|lane| a.sums[lane] + b.sums[lane]),
            peaks: std::array::from_fn(|lane| a.peaks[lane].max(b.peaks[lane])),
        }
    }
}

/// The sum of the exponentials of some columns, and their highest steps, lane by lane.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub(super) struct Totals {
    sums: [f32; VECTOR / 2],
    pub peaks: Vector,
}

impl Totals {
    #[inline(always)]
    pub fn sum(&self) -> f32 {
        self.sums.iter().sum::<f32>() / MEAN_RATIO
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exponentials_are_close_and_right_on_average() {
        let error = |steps: u16| {
            let totals = Arithmetic::new(pulp::Scalar::new()).totals(&Strip([[steps; _]; _]));
            let doublings = (f64::from(steps) - f64::from(ZERO)) / f64::from(STEPS_PER_DOUBLING);
            f64::from(totals.sum()) / STRIP as f64 / doublings.exp2() - 1.0
        };
        let errors = Vec::from_iter((steps_of(RANGE[0])..=steps_of(RANGE[1])).map(error));
        assert!(errors.iter().all(|error| error.abs() < 0.007));
        assert!(errors.iter().sum::<f64>().abs() < 1e-5 * errors.len() as f64);
    }
}
