//! How weights are held while tiles run: as they are, or as 16-bit counts of the grid's spacing.
//!
//! Counts halve the cache lines that a row must wait for. They stand for exactly the same numbers,
//! and are given up as soon as one might not fit, so the form never changes a bit.

use std::ops::Range;

use bytemuck::cast_slice_mut;
use multiversion::multiversion;

use crate::{
    MAX_WIDTH,
    lanes::Lanes,
    rescale,
    vector::{ROUNDER, Vector},
};

/// A little under `i16::MAX`, to leave room for the rounding of a change and of its bound.
const MAX_COUNT: f32 = 32_000.0;

/// Weights are converted in place, through a buffer of this many.
const CHUNK: usize = 1024;

/// Whether counts may be used with these values and spacings.
///
/// A row's sum is taken in counts, and only then multiplied by the spacing. That gives the bits of
/// the sum in floats unless either underflows or overflows, which these bounds rule out.
pub fn suit_counts(numbers: &[f32]) -> bool {
    let suits = |size: f32| (size == 0.0) | (1e-12..=1e12).contains(&size);
    numbers.iter().fold(true, |all, number| all & suits(number.abs()))
}

/// What a slice of weights holds at the moment.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Form {
    /// `f32`s, which the next tile may turn into counts. See [`suit_counts`].
    Fresh,
    /// `f32`s, for good.
    Floats,
    /// Counts, in the first half of the slice. No weight is larger than `peak`.
    Counts { peak: f32 },
}

impl Form {
    /// The form of counts of which none is over `largest`, if tiles can work on such.
    pub fn counts_up_to(largest: u16, spacing: f32) -> Option<Self> {
        let suits = f32::from(largest) <= MAX_COUNT && suit_counts(&[spacing]);
        suits.then_some(Self::Counts { peak: f32::from(largest) * spacing })
    }

    /// Makes `weights` `f32`s again, if they are not.
    pub fn restore(&mut self, weights: &mut [f32], spacing: f32) {
        if let Self::Counts { .. } = std::mem::replace(self, Self::Fresh) {
            widen(weights, spacing);
        }
    }

    /// [`rescale`] for one feature's row of `weights`, with the same result in every form.
    pub fn rescale_row(
        &mut self,
        weights: &mut [f32],
        row: Range<usize>,
        scale: f32,
        spacing: f32,
        key: u64,
    ) {
        if let Self::Counts { peak } = self {
            let counts: &mut [i16] = &mut cast_slice_mut(weights)[row.clone()];
            let floats = &mut [0.0; MAX_WIDTH][..counts.len()];
            floats.iter_mut().zip(&*counts).for_each(|(w, &n)| *w = f32::from(n) * spacing);
            rescale(floats, scale, spacing, key);
            *peak = floats.iter().fold(*peak, |peak, weight| peak.max(weight.abs()));
            if *peak <= MAX_COUNT * spacing {
                return counts
                    .iter_mut()
                    .zip(&*floats)
                    .for_each(|(n, w)| *n = (w / spacing) as i16);
            }
            widen(weights, spacing);
            *self = Self::Floats;
        }
        rescale(&mut weights[row], scale, spacing, key);
    }
}

/// Turns weights into counts, unless one is off the grid or too large.
#[multiversion(targets("x86_64+avx2"))]
pub(crate) fn narrow(weights: &mut [f32], spacing: f32) -> Form {
    let (per_spacing, mut counts, mut peak_bits) = (1.0 / spacing, [0_i16; CHUNK], 0);
    for start in (0..weights.len()).step_by(CHUNK) {
        let (end, mut wrong_bits) = (weights.len().min(start + CHUNK), 0);
        for (count, &weight) in counts.iter_mut().zip(&weights[start..end]) {
            let rounded = weight * per_spacing + ROUNDER;
            *count = rounded.to_bits() as i16;
            wrong_bits |= ((rounded - ROUNDER) * spacing).to_bits() ^ weight.to_bits();
            peak_bits = weight.abs().to_bits().max(peak_bits);
        }
        if wrong_bits != 0 || peak_bits > (MAX_COUNT * spacing).to_bits() {
            widen(&mut weights[..start], spacing);
            return Form::Floats;
        }
        cast_slice_mut(weights)[start..end].copy_from_slice(&counts[..end - start]);
    }
    Form::Counts { peak: f32::from_bits(peak_bits) }
}

#[multiversion(targets("x86_64+avx2"))]
fn widen(weights: &mut [f32], spacing: f32) {
    let mut counts = [0_i16; CHUNK];
    for start in (0..weights.len()).step_by(CHUNK).rev() {
        let end = weights.len().min(start + CHUNK);
        counts[..end - start].copy_from_slice(&cast_slice_mut(weights)[start..end]);
        for (weight, &count) in weights[start..end].iter_mut().zip(&counts) {
            *weight = f32::from(count) * spacing;
        }
    }
}

/// A class block's rows in one form.
pub(crate) trait Storage<V: Vector, const N: usize> {
    type Element;

    fn elements(&self) -> &[Self::Element];
    /// The weights are these times [`Self::unit`].
    fn decode(&self, row: &[Self::Element]) -> Lanes<V, N>;
    fn unit(&self) -> f32;
    /// Whether `change · x` can be added, for any `x` with this `‖x‖²`.
    fn has_room(&self, change: Lanes<V, N>, squared_norm: f32) -> bool;
    fn add(&mut self, feature: usize, change: Lanes<V, N>);
}

pub(crate) struct Floats<'a>(pub &'a mut [f32]);

impl<V: Vector, const N: usize> Storage<V, N> for Floats<'_> {
    type Element = f32;

    #[inline(always)]
    fn elements(&self) -> &[f32] {
        self.0
    }

    #[inline(always)]
    fn decode(&self, row: &[f32]) -> Lanes<V, N> {
        Lanes::load(row)
    }

    #[inline(always)]
    fn unit(&self) -> f32 {
        1.0
    }

    #[inline(always)]
    fn has_room(&self, _: Lanes<V, N>, _: f32) -> bool {
        true
    }

    #[inline(always)]
    fn add(&mut self, feature: usize, change: Lanes<V, N>) {
        let row = &mut self.0[feature * Lanes::<V, N>::WIDTH..][..Lanes::<V, N>::WIDTH];
        change.add(Lanes::load(row)).store(row);
    }
}

pub(crate) struct Counts<'a, V> {
    counts: &'a mut [i16],
    spacing: f32,
    per_spacing: f32,
    peaks: V,
}

impl<'a, V: Vector> Counts<'a, V> {
    #[inline(always)]
    pub fn new(weights: &'a mut [f32], spacing: f32, peak: f32) -> Self {
        let len = weights.len();
        let counts = &mut cast_slice_mut(weights)[..len];
        Self { counts, spacing, per_spacing: 1.0 / spacing, peaks: V::splat(peak) }
    }

    #[inline(always)]
    pub fn peak(&self) -> f32 {
        self.peaks.max_lane()
    }
}

impl<V: Vector, const N: usize> Storage<V, N> for Counts<'_, V> {
    type Element = i16;

    #[inline(always)]
    fn elements(&self) -> &[i16] {
        self.counts
    }

    #[inline(always)]
    fn decode(&self, row: &[i16]) -> Lanes<V, N> {
        Lanes::load_counts(row)
    }

    #[inline(always)]
    fn unit(&self) -> f32 {
        self.spacing
    }

    #[inline(always)]
    fn has_room(&self, change: Lanes<V, N>, squared_norm: f32) -> bool {
        let largest = change.abs().largest().max_lane() * squared_norm.sqrt();
        self.peak() + largest <= MAX_COUNT * self.spacing
    }

    #[inline(always)]
    fn add(&mut self, feature: usize, change: Lanes<V, N>) {
        let width = Lanes::<V, N>::WIDTH;
        let row = &mut self.counts[feature * width..][..width];
        let sum = Lanes::load_counts(row).mul_add(Lanes::splat(self.spacing), change);
        self.peaks = self.peaks.max(sum.abs().largest());
        sum.mul(Lanes::splat(self.per_spacing)).store_counts(row);
    }
}
