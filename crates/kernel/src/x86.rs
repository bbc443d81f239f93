//! AVX2 and AVX-512 vectors.
//!
//! Their methods are sound only on a processor that has the instructions. So the types are private,
//! and are used only by the two entry points, which require those instructions.

use std::arch::x86_64::*;

use crate::{FeatureNumber, Tile, tile::run_at_width, vector::Vector};

#[target_feature(enable = "avx2,fma")]
pub(crate) fn run_avx2<F: FeatureNumber>(tile: Tile<F>) {
    match tile.intercepts.len() {
        8 => run_at_width::<Avx2, 1, F>(tile),
        16 => run_at_width::<Avx2, 2, F>(tile),
        32 => run_at_width::<Avx2, 4, F>(tile),
        64 => run_at_width::<Avx2, 8, F>(tile),
        _ => crate::kernel::run_portable(tile),
    }
}

#[target_feature(enable = "avx512f,avx2,fma")]
pub(crate) fn run_avx512<F: FeatureNumber>(tile: Tile<F>) {
    match tile.intercepts.len() {
        16 => run_at_width::<Avx512, 1, F>(tile),
        32 => run_at_width::<Avx512, 2, F>(tile),
        64 => run_at_width::<Avx512, 4, F>(tile),
        _ => run_avx2(tile),
    }
}

/// Makes each method inline, with the unsafe block that its intrinsics need.
macro_rules! intrinsics {
    ($(fn $name:ident($($parameters:tt)*) $(-> $result:ty)? $body:block)*) => {$(
        #[inline(always)]
        fn $name($($parameters)*) $(-> $result)? {
            // SAFETY: the processor has the instructions (see the top of this file), and each load
            // or store goes through a slice that has just been cut to the vector's length.
            unsafe { $body }
        }
    )*};
}

#[derive(Clone, Copy)]
struct Avx2(__m256);

impl Vector for Avx2 {
    const LANES: usize = 8;

    intrinsics! {
        fn splat(value: f32) -> Self { Self(_mm256_set1_ps(value)) }
        fn load(from: &[f32]) -> Self { Self(_mm256_loadu_ps(from[..8].as_ptr())) }
        fn store(self, to: &mut [f32]) { _mm256_storeu_ps(to[..8].as_mut_ptr(), self.0) }
        fn load_counts(from: &[i16]) -> Self {
            let counts = _mm_loadu_si128(from[..8].as_ptr().cast());
            Self(_mm256_cvtepi32_ps(_mm256_cvtepi16_epi32(counts)))
        }
        fn store_counts(self, to: &mut [i16]) {
            let whole = _mm256_cvtps_epi32(self.0);
            let halves = (_mm256_castsi256_si128(whole), _mm256_extracti128_si256::<1>(whole));
            _mm_storeu_si128(to[..8].as_mut_ptr().cast(), _mm_packs_epi32(halves.0, halves.1))
        }
        fn abs(self) -> Self { Self(_mm256_andnot_ps(_mm256_set1_ps(-0.0), self.0)) }
        fn add(self, other: Self) -> Self { Self(_mm256_add_ps(self.0, other.0)) }
        fn mul(self, other: Self) -> Self { Self(_mm256_mul_ps(self.0, other.0)) }
        fn min(self, other: Self) -> Self { Self(_mm256_min_ps(self.0, other.0)) }
        fn max(self, other: Self) -> Self { Self(_mm256_max_ps(self.0, other.0)) }
        fn mul_add(self, factor: Self, term: Self) -> Self {
            Self(_mm256_fmadd_ps(self.0, factor.0, term.0))
        }
        fn times_two_to(self, rounded: Self) -> Self {
            let exponent = _mm256_slli_epi32::<23>(_mm256_castps_si256(rounded.0));
            Self(_mm256_castsi256_ps(_mm256_add_epi32(_mm256_castps_si256(self.0), exponent)))
        }
        fn keep_where_above(self, a: Self, b: Self) -> Self {
            Self(_mm256_and_ps(self.0, _mm256_cmp_ps::<_CMP_GT_OQ>(a.0, b.0)))
        }
        fn any_above(self, limit: Self) -> bool {
            _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_GT_OQ>(self.0, limit.0)) != 0
        }
        fn sum_lanes(self) -> f32 {
            let v = _mm_add_ps(_mm256_castps256_ps128(self.0), _mm256_extractf128_ps::<1>(self.0));
            let v = _mm_add_ps(v, _mm_movehl_ps(v, v));
            _mm_cvtss_f32(_mm_add_ss(v, _mm_movehdup_ps(v)))
        }
        fn max_lane(self) -> f32 {
            let v = _mm_max_ps(_mm256_castps256_ps128(self.0), _mm256_extractf128_ps::<1>(self.0));
            let v = _mm_max_ps(v, _mm_movehl_ps(v, v));
            _mm_cvtss_f32(_mm_max_ss(v, _mm_movehdup_ps(v)))
        }
    }
}

#[derive(Clone, Copy)]
struct Avx512(__m512);

impl Avx512 {
    intrinsics! {
        fn halves(self) -> (Avx2, Avx2) {
            let upper = _mm256_castpd_ps(_mm512_extractf64x4_pd::<1>(_mm512_castps_pd(self.0)));
            (Avx2(_mm512_castps512_ps256(self.0)), Avx2(upper))
        }
    }
}

impl Vector for Avx512 {
    const LANES: usize = 16;

    intrinsics! {
        fn splat(value: f32) -> Self { Self(_mm512_set1_ps(value)) }
        fn load(from: &[f32]) -> Self { Self(_mm512_loadu_ps(from[..16].as_ptr())) }
        fn store(self, to: &mut [f32]) { _mm512_storeu_ps(to[..16].as_mut_ptr(), self.0) }
        fn load_counts(from: &[i16]) -> Self {
            let counts = _mm256_loadu_si256(from[..16].as_ptr().cast());
            Self(_mm512_cvtepi32_ps(_mm512_cvtepi16_epi32(counts)))
        }
        fn store_counts(self, to: &mut [i16]) {
            let counts = _mm512_cvtepi32_epi16(_mm512_cvtps_epi32(self.0));
            _mm256_storeu_si256(to[..16].as_mut_ptr().cast(), counts)
        }
        fn abs(self) -> Self { Self(_mm512_abs_ps(self.0)) }
        fn add(self, other: Self) -> Self { Self(_mm512_add_ps(self.0, other.0)) }
        fn mul(self, other: Self) -> Self { Self(_mm512_mul_ps(self.0, other.0)) }
        fn min(self, other: Self) -> Self { Self(_mm512_min_ps(self.0, other.0)) }
        fn max(self, other: Self) -> Self { Self(_mm512_max_ps(self.0, other.0)) }
        fn mul_add(self, factor: Self, term: Self) -> Self {
            Self(_mm512_fmadd_ps(self.0, factor.0, term.0))
        }
        fn times_two_to(self, rounded: Self) -> Self {
            let exponent = _mm512_slli_epi32::<23>(_mm512_castps_si512(rounded.0));
            Self(_mm512_castsi512_ps(_mm512_add_epi32(_mm512_castps_si512(self.0), exponent)))
        }
        fn keep_where_above(self, a: Self, b: Self) -> Self {
            Self(_mm512_maskz_mov_ps(_mm512_cmp_ps_mask::<_CMP_GT_OQ>(a.0, b.0), self.0))
        }
        fn any_above(self, limit: Self) -> bool {
            _mm512_cmp_ps_mask::<_CMP_GT_OQ>(self.0, limit.0) != 0
        }
    }

    #[inline(always)]
    fn sum_lanes(self) -> f32 {
        let (lower, upper) = self.halves();
        lower.add(upper).sum_lanes()
    }

    #[inline(always)]
    fn max_lane(self) -> f32 {
        let (lower, upper) = self.halves();
        lower.max(upper).max_lane()
    }
}
