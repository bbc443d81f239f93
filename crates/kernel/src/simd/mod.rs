//! The vector operations that a tile needs, and their portable definition.
//!
//! A vector has one lane for each class of a class block, whatever the width of the processor's
//! registers. Every implementation must give the same bits as [`Portable`], except for NaNs.
//!
//! Hot code is generic over [`Simd`], and is wrapped in a [`Routine`]. A [`Kernel`] runs the
//! version of it that was compiled for the processor's instruction set.

pub(crate) mod bytes;
mod dispatch;
#[cfg(target_arch = "x86_64")]
mod shuffles;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::array::from_fn;

use bytemuck::{Pod, Zeroable};

pub use self::dispatch::Kernel;

/// A computation that is compiled once for each instruction set, and is run by
/// [`Kernel::dispatch`]. `run` must be `#[inline(always)]`, or it is compiled without those
/// instructions.
pub(crate) trait Routine {
    type Output;
    fn run<S: Simd>(self) -> Self::Output;
}

/// The most classes that a class block can hold.
pub const LANES: usize = 32;

/// Adding this to a small number rounds it to an integer, which lands in the low bits.
pub const ROUNDER: f32 = (3 << 22) as f32;

/// `exp` is exactly zero from here down, which keeps slow subnormal numbers out of the kernel.
const MIN_EXPONENT: f32 = -40.0;

/// `exp` stops growing here, so that a sum over a class block is finite.
const MAX_EXPONENT: f32 = 60.0;

/// [`Simd::drop_zeros`] handles this many bytes at a time, which share one 64-bit mask.
pub(crate) const GROUP_BYTES: usize = 64;

/// One feature's weight for each class of a block, as multiples of the block's unit. It is exactly
/// one cache line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct WeightRow(pub [i16; LANES]);

impl WeightRow {
    /// The largest weight and the negated smallest, neither less than zero.
    #[inline(always)]
    pub fn peaks(&self) -> [i16; 2] {
        #[cfg(target_arch = "x86_64")]
        return x86::peaks(&self.0);
        #[cfg(not(target_arch = "x86_64"))]
        self.0.iter().fold([0, 0], |[up, down], &x| [x.max(up), x.saturating_neg().max(down)])
    }

    /// The largest magnitude of any weight.
    #[inline(always)]
    pub fn magnitude(&self) -> i16 {
        let [up, down] = self.peaks();
        up.max(down)
    }

    /// A mask of the lanes that differ from the lane before, or from zero for the first lane. Each
    /// of them starts a *run* of equal weights.
    #[inline(always)]
    pub fn run_starts(&self) -> u32 {
        let mut differences = [0; LANES];
        differences[1..].copy_from_slice(&self.0[..LANES - 1]);
        differences.iter_mut().zip(&self.0).for_each(|(before, weight)| *before ^= weight);
        nonzero_lanes(&differences)
    }

    /// The row with zeros in place of the weights whose magnitude is under `least`.
    #[inline(always)]
    #[must_use]
    pub fn without_small(mut self, least: i16) -> Self {
        for weight in &mut self.0 {
            *weight = if *weight >= least || *weight <= -least { *weight } else { 0 };
        }
        self
    }
}

/// Each row's terms are padded with zeros to a multiple of this. Fewer different lengths mean fewer
/// mispredicted branches.
pub(crate) const GROUP: usize = 4;

/// The terms of one dot product, in groups of [`GROUP`].
pub(crate) struct Groups<'a> {
    pub slots: &'a [[u32; GROUP]],
    pub values: &'a [[i16; GROUP]],
    /// The slots of as many later terms, whose weights are prefetched meanwhile.
    pub ahead: &'a [[u32; GROUP]],
}

/// Prefetches the rows of weights in these slots.
#[inline(always)]
pub(crate) fn prefetch_rows(rows: &[WeightRow], slots: &[u32]) {
    slots.iter().for_each(|&slot| prefetch(rows.as_ptr().wrapping_add(slot as usize), 1));
}

/// Operations that treat each lane separately. A single `f32` has them too.
pub(crate) trait Vector: Copy {
    fn splat(value: f32) -> Self;
    fn add(self, other: Self) -> Self;
    fn mul(self, other: Self) -> Self;
    /// `self · factor + term`, rounded once.
    fn mul_add(self, factor: Self, term: Self) -> Self;
    /// The smaller of the two, or `other` if either is NaN.
    fn min(self, other: Self) -> Self;
    /// `self · 2^n`, where `rounded` is `n + ROUNDER`.
    fn times_two_to(self, rounded: Self) -> Self;
    /// `self` in the lanes where `a > b`, and zero in the others.
    fn keep_where_above(self, a: Self, b: Self) -> Self;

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

/// A vector of [`LANES`] numbers.
pub(crate) trait Simd: Vector + bytes::Bytes {
    /// A vector of half as many numbers.
    type Half: Vector;

    fn half_from_array(values: &[f32; LANES / 2]) -> Self::Half;
    fn half_to_array(half: Self::Half) -> [f32; LANES / 2];
    fn from_array(values: &[f32; LANES]) -> Self;
    fn to_array(self) -> [f32; LANES];
    /// The sum over the terms of `rows[slot] · value`. The sum must fit in an `i32`, in which it is
    /// made exactly.
    fn weighted_sum(rows: &[WeightRow], groups: Groups) -> Self;
    /// Rounds each lane to the nearest integer, ties to even, and adds it to `row`. A weight of
    /// zero stays zero unless the integer's magnitude is over `gate`. All steps saturate.
    fn add_rounded_to(self, row: &mut WeightRow, gate: i16);
    /// Adds the upper half of the lanes to the lower half, until one lane is left.
    fn sum(self) -> f32;
    /// Each lane's sum over its group of 4, as `(a + b) + (c + d)`, and over its group of 8.
    fn group_sums(self) -> [Self; 2];
    /// The largest lane. There must be no NaN.
    fn largest(self) -> f32;
    /// A mask with a bit for each of `values` that is greater than `limit`.
    fn lanes_above(values: &[i16; LANES], limit: i16) -> u32;

    /// A mask with a bit for each of `values` that equals `wanted`.
    #[inline(always)]
    fn lanes_equal(values: &[u32; 8], wanted: u32) -> u32 {
        (0..8).fold(0, |mask, lane| mask | u32::from(values[lane] == wanted) << lane)
    }

    /// Writes the entry of `table` at each of `places` to `found`. The places must fill whole vectors, and
    /// all be within the table.
    #[inline(always)]
    fn gather(table: &[u32], places: &[u32], found: &mut [u32]) {
        for (places, found) in places.as_chunks::<16>().0.iter().zip(found.as_chunks_mut::<16>().0)
        {
            for lane in 0..16 {
                found[lane] = table[places[lane] as usize];
            }
        }
    }

    /// For each of `limits`, how many of the `ascending` numbers are no greater.
    #[inline(always)]
    fn count_up_to(ascending: &[i16; LANES], limits: &[i16; LANES]) -> [i16; LANES] {
        let mut counts = [0; LANES];
        for &number in ascending {
            for lane in 0..LANES {
                counts[lane] += i16::from(number <= limits[lane]);
            }
        }
        counts
    }

    /// Writes `first + lane` for each lane in `mask` to the start of `list`, and may overwrite the
    /// rest.
    #[inline(always)]
    fn list_lanes(mut mask: u32, first: u16, list: &mut [u16; LANES]) {
        // Writing four at a time, needed or not, makes the number of rounds easy to predict.
        for four in list.as_chunks_mut::<4>().0 {
            for entry in four {
                *entry = first.wrapping_add(mask.trailing_zeros() as u16);
                mask &= mask.wrapping_sub(1);
            }
            if mask == 0 {
                break;
            }
        }
    }

    /// The [`WeightRow::peaks`] of each row: first all their largest weights, and then the others.
    #[inline(always)]
    fn peaks_of_rows(rows: &[WeightRow; 8]) -> [[i16; 8]; 2] {
        let peaks = rows.each_ref().map(WeightRow::peaks);
        [peaks.map(|it| it[0]), peaks.map(|it| it[1])]
    }

    /// Returns the [`WeightRow::run_starts`], and writes the weight of each run to the start of
    /// `weights`. The rest of it may be overwritten.
    #[inline(always)]
    fn find_runs(row: &WeightRow, weights: &mut [i16; LANES]) -> u32 {
        let starts = row.run_starts();
        weights.iter_mut().zip(set_bits(starts)).for_each(|(weight, lane)| *weight = row.0[lane]);
        starts
    }

    /// Undoes [`Self::find_runs`].
    #[inline(always)]
    fn fill_runs(starts: u32, weights: &[i16; LANES]) -> WeightRow {
        // Each run is written to the end of the row, and the next run overwrites it.
        let mut padded = [0; 2 * LANES];
        for (lane, &weight) in set_bits(starts).zip(weights) {
            padded[lane..lane + LANES].fill(weight);
        }
        WeightRow(*padded.first_chunk().expect("it is longer"))
    }

    /// Returns a mask of the bytes that are not zero. They are written to the start of `kept`, and
    /// the rest of it may be overwritten.
    #[inline(always)]
    fn drop_zeros(bytes: &[u8; GROUP_BYTES], kept: &mut [u8; GROUP_BYTES]) -> u64 {
        let [low, high]: [[i16; LANES]; 2] = bytemuck::must_cast(bytes.map(i16::from));
        let nonzero = u64::from(nonzero_lanes(&low)) | u64::from(nonzero_lanes(&high)) << LANES;
        kept.iter_mut().zip(set_bits(nonzero)).for_each(|(kept, place)| *kept = bytes[place]);
        nonzero
    }

    /// Undoes [`Self::drop_zeros`]. `kept` may go on beyond the bytes that are needed.
    #[inline(always)]
    fn restore_zeros(nonzero: u64, kept: &[u8]) -> [u8; GROUP_BYTES] {
        let mut bytes = [0; GROUP_BYTES];
        set_bits(nonzero).zip(kept).for_each(|(place, &byte)| bytes[place] = byte);
        bytes
    }
}

/// A vector with 1 in the lanes before `lane`, and 0 in the others.
#[inline(always)]
pub(crate) fn ones_before<S: Simd>(lane: usize) -> S {
    static ONES_THEN_ZEROS: [[f32; LANES]; 2] = [[1.0; LANES], [0.0; LANES]];
    S::from_array(ONES_THEN_ZEROS.as_flattened()[LANES - lane..].first_chunk().expect("it has 32"))
}

/// A vector with 1 in this lane, and 0 in the others.
#[inline(always)]
pub(crate) fn one_at<S: Simd>(lane: usize) -> S {
    ones_before::<S>(lane).mul_add(S::splat(-1.0), ones_before(lane + 1))
}

impl Vector for f32 {
    #[inline(always)]
    fn splat(value: f32) -> Self {
        value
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
    fn times_two_to(self, rounded: Self) -> Self {
        f32::from_bits(self.to_bits().wrapping_add(rounded.to_bits() << 23))
    }
    #[inline(always)]
    fn keep_where_above(self, a: Self, b: Self) -> Self {
        if a > b { self } else { 0.0 }
    }
}

/// A method that applies the operation of the same name to each element of an array in turn.
///
/// It uses a loop, because a closure would be compiled without its caller's instruction set.
macro_rules! element_by_element {
    ($($name:ident($($other:ident),*)),*) => {$(
        #[inline(always)]
        fn $name(mut self, $($other: Self),*) -> Self {
            for i in 0..N {
                self[i] = Vector::$name(self[i], $($other[i]),*);
            }
            self
        }
    )*};
}

/// Several registers side by side are a wider vector.
impl<V: Vector, const N: usize> Vector for [V; N] {
    #[inline(always)]
    fn splat(value: f32) -> Self {
        [V::splat(value); N]
    }

    element_by_element!(
        add(other),
        mul(other),
        mul_add(factor, term),
        min(other),
        times_two_to(rounded),
        keep_where_above(a, b)
    );
}

/// The kernel that runs on any processor, and the definition that the others are tested against.
pub(crate) type Portable = [f32; LANES];

impl Simd for Portable {
    type Half = [f32; LANES / 2];

    fn half_from_array(values: &[f32; LANES / 2]) -> Self::Half {
        *values
    }

    fn half_to_array(half: Self::Half) -> [f32; LANES / 2] {
        half
    }

    fn from_array(values: &[f32; LANES]) -> Self {
        *values
    }

    fn to_array(self) -> [f32; LANES] {
        self
    }

    fn weighted_sum(rows: &[WeightRow], Groups { slots, values, .. }: Groups) -> Self {
        let mut sums = [0_i32; LANES];
        for (&slot, &value) in slots.as_flattened().iter().zip(values.as_flattened()) {
            for (sum, weight) in sums.iter_mut().zip(rows[slot as usize].0) {
                *sum = sum.wrapping_add(i32::from(weight) * i32::from(value));
            }
        }
        sums.map(|sum| sum as f32)
    }

    fn add_rounded_to(self, row: &mut WeightRow, gate: i16) {
        for (weight, change) in row.0.iter_mut().zip(self) {
            // x86 turns whatever does not fit in an `i32` into the least `i32`.
            let fits = change.abs() < 2_147_483_648.0;
            let change = if fits { change.round_ties_even() as i16 } else { i16::MIN };
            if *weight != 0 || change.wrapping_abs() > gate {
                *weight = weight.saturating_add(change);
            }
        }
    }

    fn sum(mut self) -> f32 {
        for half in [16, 8, 4, 2, 1] {
            self = from_fn(|lane| if lane < half { self[lane] + self[lane + half] } else { 0.0 });
        }
        self[0]
    }

    fn group_sums(self) -> [Self; 2] {
        let with_partner = |x: Self, distance: usize| from_fn(|lane| x[lane] + x[lane ^ distance]);
        let fours = with_partner(with_partner(self, 1), 2);
        [fours, with_partner(fours, 4)]
    }

    fn largest(self) -> f32 {
        self.into_iter().fold(f32::MIN, f32::max)
    }

    fn lanes_above(values: &[i16; LANES], limit: i16) -> u32 {
        (0..LANES).fold(0, |mask, lane| mask | u32::from(values[lane] > limit) << lane)
    }
}

/// A mask with a bit for each of `values` that is not zero.
#[inline(always)]
pub fn nonzero_lanes(values: &[i16; LANES]) -> u32 {
    #[cfg(target_arch = "x86_64")]
    return x86::nonzero_lanes(values);
    #[cfg(not(target_arch = "x86_64"))]
    (0..LANES).fold(0, |mask, lane| mask | u32::from(values[lane] != 0) << lane)
}

/// Transposes four rows of eight bytes.
#[inline(always)]
pub(crate) fn interleave(rows: [[u8; 8]; 4]) -> [[u8; 4]; 8] {
    #[cfg(target_arch = "x86_64")]
    return x86::interleave(rows);
    #[cfg(not(target_arch = "x86_64"))]
    from_fn(|place| rows.map(|row| row[place]))
}

/// The positions of the bits that are set in `mask`, lowest first.
#[inline(always)]
pub fn set_bits(mask: impl Into<u64>) -> impl Iterator<Item = usize> {
    let mut mask = mask.into();
    std::iter::from_fn(move || {
        let position = (mask != 0).then(|| mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        position
    })
}

/// Writes the positions of the bits that are set in word `number` of a bitmap to the start of
/// `positions`, and returns how many there are. Up to 32 entries are overwritten. Unlike a loop
/// over [`set_bits`], it has no branch that the processor could mispredict.
#[inline(always)]
pub(crate) fn list_set_bits<S: Simd>(word: u32, number: usize, positions: &mut [u16]) -> usize {
    let positions = positions.first_chunk_mut().expect("there is room for a word");
    S::list_lanes(word, (number * LANES) as u16, positions);
    word.count_ones() as usize
}

/// Does [`list_set_bits`] for each of `words`, which are numbered from `first`. It is fast if most are zero.
#[inline(always)]
pub(crate) fn list_all_set_bits<S: Simd>(
    words: &[u32],
    first: usize,
    positions: &mut [u16],
) -> usize {
    let mut count = 0;
    for (first, words) in (first..).step_by(64).zip(words.chunks(64)) {
        let mut zeros = 0;
        for (eighth, words) in words.as_chunks().0.iter().enumerate() {
            zeros |= u64::from(S::lanes_equal(words, 0)) << (8 * eighth);
        }
        for word in set_bits(!zeros & u64::MAX >> (64 - words.len())) {
            count += list_set_bits::<S>(words[word], first + word, &mut positions[count..]);
        }
    }
    count
}

/// Asks for the `count` elements from `first` on to be brought into the cache.
#[inline(always)]
pub fn prefetch<T>(first: *const T, count: usize) {
    const CACHE_LINE_BYTES: usize = 64;
    for offset in (0..count * size_of::<T>()).step_by(CACHE_LINE_BYTES) {
        let _line = first.cast::<i8>().wrapping_add(offset);
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a prefetch is a hint, which reads nothing and cannot fault.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T0>(_line);
        }
    }
}
