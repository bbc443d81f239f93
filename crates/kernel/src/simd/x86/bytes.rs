//! The products of bytes for AVX2, and for AVX-512 with VNNI.

use std::arch::x86_64::*;

use bytemuck::{must_cast, must_cast_ref};

use super::{Avx2, Avx512};
use crate::simd::{
    LANES,
    bytes::{BIAS, Bytes, LaneQuads, NARROW_BIAS, NARROW_QUADS, Quad, ROWS_AT_ONCE},
};

/// Returns where each row starts. That it has this many `quads` is checked once here, and not in the
/// inner loop.
#[inline(always)]
fn starts<const STRIDE: usize>(
    left: [&[Quad]; ROWS_AT_ONCE],
    quads: usize,
) -> [*const i32; ROWS_AT_ONCE] {
    let mut starts = [std::ptr::null(); ROWS_AT_ONCE];
    for (start, row) in starts.iter_mut().zip(left) {
        assert!(row.len() + STRIDE > quads * STRIDE, "a row is shorter than the matrix is deep");
        *start = row.as_ptr().cast();
    }
    starts
}

impl Bytes for [Avx2; 4] {
    /// `vpmaddubsw` saturates at 16 bits. Two products of magnitudes up to 127 stay under that, so
    /// the left number's sign is moved to the right one.
    #[inline(always)]
    fn products<const STRIDE: usize>(
        left: [&[Quad]; ROWS_AT_ONCE],
        right: &[LaneQuads],
        _: &[i32; LANES],
        _: impl Fn(usize, usize),
    ) -> [Self; ROWS_AT_ONCE] {
        let starts = starts::<STRIDE>(left, right.len());
        // SAFETY: the processor has AVX2, and `starts` has checked the rows' lengths.
        unsafe {
            let (bias, ones) = (_mm256_set1_epi8(BIAS as i8), _mm256_set1_epi16(1));
            let mut products = [[Avx2(_mm256_setzero_ps()); 4]; ROWS_AT_ONCE];
            for pair in 0..ROWS_AT_ONCE / 2 {
                let mut sums = [[_mm256_setzero_si256(); 4]; 2];
                for (place, quads) in right.iter().enumerate() {
                    let lanes: &[__m256i; 4] = must_cast_ref(quads);
                    for row in 0..2 {
                        let quad = starts[2 * pair + row].wrapping_add(place.wrapping_mul(STRIDE));
                        let signed = _mm256_xor_si256(_mm256_set1_epi32(read(quad)), bias);
                        let magnitudes = _mm256_abs_epi8(signed);
                        for (sum, &lanes) in sums[row].iter_mut().zip(lanes) {
                            let twos =
                                _mm256_maddubs_epi16(magnitudes, _mm256_sign_epi8(lanes, signed));
                            *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(twos, ones));
                        }
                    }
                }
                for row in 0..2 {
                    for (product, &sum) in products[2 * pair + row].iter_mut().zip(&sums[row]) {
                        *product = Avx2(_mm256_cvtepi32_ps(sum));
                    }
                }
            }
            products
        }
    }

    #[inline(always)]
    fn narrow_products<const STRIDE: usize>(
        left: [&[Quad]; ROWS_AT_ONCE],
        right: &[LaneQuads],
        offsets: &[i32; LANES],
        meanwhile: impl Fn(usize, usize),
    ) -> [Self; ROWS_AT_ONCE] {
        let (starts, (groups, [])) = (starts::<STRIDE>(left, right.len()), right.as_chunks())
        else {
            panic!("a narrow product must have whole groups of quads")
        };
        // SAFETY: the processor has AVX2, and `starts` has checked the rows' lengths.
        unsafe {
            let mut products = [[Avx2(_mm256_setzero_ps()); 4]; ROWS_AT_ONCE];
            for (row, (products, mut next)) in products.iter_mut().zip(starts).enumerate() {
                let mut sums: [__m256i; 4] = must_cast(*offsets);
                for (number, group) in groups.iter().enumerate() {
                    if number % 4 == 0 {
                        meanwhile(row, number.wrapping_mul(NARROW_QUADS));
                    }
                    let mut quads = [_mm256_setzero_si256(); NARROW_QUADS];
                    for quad in &mut quads {
                        (*quad, next) = (_mm256_set1_epi32(read(next)), next.wrapping_add(STRIDE));
                    }
                    add_narrow(&mut sums, quads, group);
                }
                for (product, sum) in products.iter_mut().zip(sums) {
                    *product = Avx2(_mm256_cvtepi32_ps(sum));
                }
            }
            products
        }
    }

    intrinsics! {
        fn narrow_offsets(right: &[LaneQuads]) -> [i32; LANES] {
            let mut sums = [_mm256_setzero_si256(); 4];
            for group in right.as_chunks().0 {
                add_narrow(&mut sums, [_mm256_set1_epi8(NARROW_BIAS as i8); NARROW_QUADS], group);
            }
            for sum in &mut sums {
                *sum = _mm256_sub_epi32(_mm256_setzero_si256(), *sum);
            }
            must_cast(sums)
        }
        fn pack(rounded: [Self; 4]) -> LaneQuads {
            let mut packed = [_mm256_setzero_si256(); 4];
            for vector in rounded {
                for (packed, part) in packed.iter_mut().zip(vector) {
                    let byte = _mm256_slli_epi32::<24>(_mm256_castps_si256(part.0));
                    *packed = _mm256_or_si256(_mm256_srli_epi32::<8>(*packed), byte);
                }
            }
            must_cast(packed)
        }
        fn larger_magnitude(mut self, other: Self) -> Self {
            let sign = _mm256_set1_ps(-0.0);
            for (ours, theirs) in self.iter_mut().zip(other) {
                ours.0 = _mm256_max_ps(_mm256_andnot_ps(sign, ours.0), _mm256_andnot_ps(sign, theirs.0));
            }
            self
        }
    }
}

/// Adds the products of one row's `quads`, each of which fills a register, to the `sums` of all lanes.
///
/// # Safety
/// The processor must have AVX2.
#[inline(always)]
unsafe fn add_narrow(
    sums: &mut [__m256i; 4],
    quads: [__m256i; NARROW_QUADS],
    right: &[LaneQuads; NARROW_QUADS],
) {
    let right: &[[__m256i; 4]; NARROW_QUADS] = must_cast_ref(right);
    for (part, sum) in sums.iter_mut().enumerate() {
        // SAFETY: the caller's promise.
        unsafe {
            let mut twos = _mm256_setzero_si256();
            for (&quad, lanes) in quads.iter().zip(right) {
                twos = _mm256_add_epi16(twos, _mm256_maddubs_epi16(quad, lanes[part]));
            }
            *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(twos, _mm256_set1_epi16(1)));
        }
    }
}

/// Reads a quad, without the checks that `read_unaligned` has in a build with assertions.
///
/// # Safety
/// The four bytes must be readable.
#[inline(always)]
unsafe fn read(quad: *const i32) -> i32 {
    #[repr(C, packed)]
    struct Unaligned(i32);
    // SAFETY: the caller's promise, and the type needs no alignment.
    unsafe { (*quad.cast::<Unaligned>()).0 }
}

/// This is a function of its own so that the sparse tile is not compiled with VNNI, which would
/// lengthen the chains of its additions.
///
/// # Safety
/// The processor must have the instructions, and each row `right.len()` quads.
#[target_feature(enable = "avx512f,avx512vnni")]
unsafe fn vnni_products<const STRIDE: usize>(
    starts: &[*const i32; ROWS_AT_ONCE],
    right: &[LaneQuads],
    offsets: &[i32; LANES],
    meanwhile: impl Fn(usize, usize),
) -> [[Avx512; 2]; ROWS_AT_ONCE] {
    let mut sums = [must_cast::<_, [__m512i; 2]>(*offsets); ROWS_AT_ONCE];
    for (place, quads) in right.iter().enumerate() {
        meanwhile(place / 2 % ROWS_AT_ONCE, place & !15);
        let [low, high]: [__m512i; 2] = *must_cast_ref(quads);
        for row in 0..ROWS_AT_ONCE {
            // SAFETY: the caller's promise.
            let quad = unsafe { read(starts[row].wrapping_add(place.wrapping_mul(STRIDE))) };
            let quad = _mm512_set1_epi32(quad);
            sums[row][0] = _mm512_dpbusd_epi32(sums[row][0], quad, low);
            sums[row][1] = _mm512_dpbusd_epi32(sums[row][1], quad, high);
        }
    }
    let mut products = [[Avx512(_mm512_setzero_ps()); 2]; ROWS_AT_ONCE];
    for row in 0..ROWS_AT_ONCE {
        products[row][0] = Avx512(_mm512_cvtepi32_ps(sums[row][0]));
        products[row][1] = Avx512(_mm512_cvtepi32_ps(sums[row][1]));
    }
    products
}

#[target_feature(enable = "avx512f,avx512vnni")]
fn vnni_offsets(right: &[LaneQuads]) -> [i32; LANES] {
    let (zero, bias) = (_mm512_setzero_si512(), _mm512_set1_epi8(BIAS as i8));
    let mut offsets = [zero; 2];
    for quads in right {
        for (offset, &lanes) in offsets.iter_mut().zip(must_cast_ref::<_, [__m512i; 2]>(quads)) {
            *offset = _mm512_sub_epi32(*offset, _mm512_dpbusd_epi32(zero, bias, lanes));
        }
    }
    must_cast(offsets)
}

impl Bytes for [Avx512; 2] {
    #[inline(always)]
    fn products<const STRIDE: usize>(
        left: [&[Quad]; ROWS_AT_ONCE],
        right: &[LaneQuads],
        offsets: &[i32; LANES],
        meanwhile: impl Fn(usize, usize),
    ) -> [Self; ROWS_AT_ONCE] {
        // SAFETY: the AVX-512 kernel is offered only with VNNI, and `starts` checks the lengths.
        unsafe {
            vnni_products::<STRIDE>(&starts::<STRIDE>(left, right.len()), right, offsets, meanwhile)
        }
    }

    intrinsics! {
        fn offsets(right: &[LaneQuads]) -> [i32; LANES] { vnni_offsets(right) }
        fn pack(rounded: [Self; 4]) -> LaneQuads {
            let mut packed = [_mm512_setzero_si512(); 2];
            for vector in rounded {
                for (packed, part) in packed.iter_mut().zip(vector) {
                    *packed = _mm512_shrdi_epi32::<8>(*packed, _mm512_castps_si512(part.0));
                }
            }
            must_cast(packed)
        }
        fn larger_magnitude(mut self, other: Self) -> Self {
            for (ours, theirs) in self.iter_mut().zip(other) {
                ours.0 = _mm512_max_ps(_mm512_abs_ps(ours.0), _mm512_abs_ps(theirs.0));
            }
            self
        }
    }
}
