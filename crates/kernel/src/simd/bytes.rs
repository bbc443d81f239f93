//! Products of matrices of bytes, and their portable definition. They are sums of integers, so every
//! instruction set gives the same bits.

use std::array::from_fn;

use bytemuck::{Pod, Zeroable};

use super::{LANES, Portable};

/// A product handles this many rows of its left matrix at once.
pub(crate) const ROWS_AT_ONCE: usize = 8;

/// The left matrix's numbers are stored with this added, because VNNI needs one side unsigned.
pub(crate) const BIAS: u8 = 128;

/// In a *narrow* product, the left numbers' magnitudes are under this, which is also their bias, and
/// the right ones' are at most the second. AVX2 can then add up [`NARROW_QUADS`] quads in 16 bits.
pub(crate) const NARROW_BIAS: u8 = 32;
pub(crate) const NARROW_LARGEST: i8 = 63;
pub(crate) const NARROW_QUADS: usize = 4;

/// Four consecutive numbers of a row of the left matrix, each from −127 to 127 plus [`BIAS`].
pub(crate) type Quad = [u8; 4];

/// Four consecutive numbers of each lane of the right matrix, each from −127 to 127.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct LaneQuads(pub [[i8; 4]; LANES]);

/// The operations on bytes of a vector of [`LANES`] numbers.
pub(crate) trait Bytes: Sized {
    /// The dot product of each row of `left` with each lane of `right`. A row's quads lie `STRIDE`
    /// apart. `offsets` must be [`Self::offsets`] of `right`. `meanwhile` may be called with a row's
    /// number and a quad's, once for each 16 quads, so that prefetches can be spread over the arithmetic.
    fn products<const STRIDE: usize>(
        left: [&[Quad]; ROWS_AT_ONCE],
        right: &[LaneQuads],
        offsets: &[i32; LANES],
        meanwhile: impl Fn(usize, usize),
    ) -> [Self; ROWS_AT_ONCE];

    /// The same for narrow numbers, in a multiple of [`NARROW_QUADS`] quads, with their
    /// [`Self::narrow_offsets`].
    #[inline(always)]
    fn narrow_products<const STRIDE: usize>(
        left: [&[Quad]; ROWS_AT_ONCE],
        right: &[LaneQuads],
        offsets: &[i32; LANES],
        meanwhile: impl Fn(usize, usize),
    ) -> [Self; ROWS_AT_ONCE] {
        Self::products::<STRIDE>(left, right, offsets, meanwhile)
    }

    /// For each lane, the amount that takes the [`NARROW_BIAS`] out of its products again.
    #[inline(always)]
    fn narrow_offsets(right: &[LaneQuads]) -> [i32; LANES] {
        let mut offsets = Self::offsets(right);
        for offset in &mut offsets {
            *offset >>= (BIAS / NARROW_BIAS).ilog2();
        }
        offsets
    }

    /// For each lane, the amount that takes the [`BIAS`] out of its products again.
    #[inline(always)]
    fn offsets(right: &[LaneQuads]) -> [i32; LANES] {
        let mut offsets = [0; LANES];
        for quads in right {
            let words: &[i32; LANES] = bytemuck::must_cast_ref(quads);
            for (offset, &w) in offsets.iter_mut().zip(words) {
                let sum = (w << 24 >> 24) + (w << 16 >> 24) + (w << 8 >> 24) + (w >> 24);
                *offset = i32::wrapping_sub(*offset, sum * i32::from(BIAS));
            }
        }
        offsets
    }

    /// Packs four vectors of integers from −127 to 127, each given plus [`super::ROUNDER`].
    fn pack(rounded: [Self; 4]) -> LaneQuads;

    /// The larger of the two magnitudes in each lane. There must be no NaN.
    fn larger_magnitude(self, other: Self) -> Self;
}

impl Bytes for Portable {
    fn products<const STRIDE: usize>(
        left: [&[Quad]; ROWS_AT_ONCE],
        right: &[LaneQuads],
        offsets: &[i32; LANES],
        _: impl Fn(usize, usize),
    ) -> [Self; ROWS_AT_ONCE] {
        left.map(|row| {
            let mut sums = *offsets;
            for (quad, LaneQuads(lanes)) in row.iter().step_by(STRIDE).zip(right) {
                for (sum, lane) in sums.iter_mut().zip(lanes) {
                    let products =
                        quad.iter().zip(lane).map(|(&a, &b)| i32::from(a) * i32::from(b));
                    *sum = products.fold(*sum, i32::wrapping_add);
                }
            }
            sums.map(|sum| sum as f32)
        })
    }

    fn pack(rounded: [Self; 4]) -> LaneQuads {
        LaneQuads(from_fn(|lane| from_fn(|i| rounded[i][lane].to_bits() as i8)))
    }

    fn larger_magnitude(self, other: Self) -> Self {
        from_fn(|lane| self[lane].abs().max(other[lane].abs()))
    }
}

#[cfg(test)]
mod tests {
    use super::{
        super::{Kernel, Routine, Simd},
        *,
    };

    /// Narrow products in which all left numbers are equal, and so are all right ones.
    struct OfEqualNumbers(i8, i8);

    impl Routine for OfEqualNumbers {
        type Output = [f32; LANES];

        #[inline(always)]
        fn run<S: Simd>(self) -> Self::Output {
            let left = [[NARROW_BIAS.wrapping_add_signed(self.0); 4]; 12];
            let right = [LaneQuads([[self.1; 4]; LANES]); 12];
            S::narrow_products::<1>(
                [&left; ROWS_AT_ONCE],
                &right,
                &S::narrow_offsets(&right),
                |_, _| (),
            )[7]
            .to_array()
        }
    }

    #[test]
    fn the_largest_narrow_numbers_do_not_overflow() {
        let most = NARROW_BIAS as i8 - 1;
        for kernel in Kernel::available() {
            for (left, right) in [(most, NARROW_LARGEST), (most, -NARROW_LARGEST), (-most, 5)] {
                let wanted = 48.0 * f32::from(left) * f32::from(right);
                assert_eq!(kernel.dispatch(OfEqualNumbers(left, right)), [wanted; LANES]);
            }
        }
    }
}
