//! The vector operations for AVX2 and AVX-512.
//!
//! They are sound only on a processor that has those instructions. So the types are private, and
//! are used only by the two entry points, which require the instructions.

use std::arch::x86_64::*;

use bytemuck::{must_cast, must_cast_ref};

use super::{
    GROUP_BYTES, Groups, LANES, Routine, Simd, Vector, WeightRow, prefetch_rows, shuffles,
};

#[target_feature(enable = "avx2,fma,bmi1,bmi2,popcnt")]
pub(super) fn run_avx2<R: Routine>(routine: R) -> R::Output {
    routine.run::<[Avx2; 4]>()
}

#[target_feature(enable = "avx2,fma,bmi1,bmi2,popcnt")]
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi2,avx512bitalg")]
pub(super) fn run_avx512<R: Routine>(routine: R) -> R::Output {
    routine.run::<[Avx512; 2]>()
}

/// Implements [`super::nonzero_lanes`] with SSE2, which every x86-64 processor has.
#[inline(always)]
pub(super) fn nonzero_lanes(values: &[i16; LANES]) -> u32 {
    let [a, b, c, d]: [__m128i; 4] = must_cast(*values);
    // SAFETY: SSE2 is part of x86-64. Packing saturates, so only a zero becomes a zero.
    unsafe {
        let low = _mm_movemask_epi8(_mm_cmpeq_epi8(_mm_packs_epi16(a, b), _mm_setzero_si128()));
        let high = _mm_movemask_epi8(_mm_cmpeq_epi8(_mm_packs_epi16(c, d), _mm_setzero_si128()));
        !(low as u32 | (high as u32) << 16)
    }
}

/// Implements [`WeightRow::peaks`] with SSE2. Compilers do not find these instructions by
/// themselves.
#[inline(always)]
pub(super) fn peaks(values: &[i16; LANES]) -> [i16; 2] {
    let [a, b, c, d]: &[[i16; 8]; 4] = must_cast_ref(values);
    let [a, b, c, d]: [__m128i; 4] = [must_cast(*a), must_cast(*b), must_cast(*c), must_cast(*d)];
    // SAFETY: SSE2 is part of x86-64.
    unsafe {
        let zero = _mm_setzero_si128();
        let up = _mm_max_epi16(_mm_max_epi16(a, b), _mm_max_epi16(c, d));
        let down = _mm_subs_epi16(zero, _mm_min_epi16(_mm_min_epi16(a, b), _mm_min_epi16(c, d)));
        // From here on, even lanes are candidates for the first result and odd lanes for the
        // second.
        let both = _mm_max_epi16(_mm_unpacklo_epi16(up, down), _mm_unpackhi_epi16(up, down));
        let both = _mm_max_epi16(both, _mm_srli_si128::<8>(both));
        let both = _mm_max_epi16(both, _mm_srli_si128::<4>(both));
        must_cast(_mm_cvtsi128_si32(_mm_max_epi16(both, zero)))
    }
}

/// Implements [`super::interleave`] with SSE2.
#[inline(always)]
pub(super) fn interleave(rows: [[u8; 8]; 4]) -> [[u8; 4]; 8] {
    let [a, b, c, d]: [i64; 4] = must_cast(rows);
    // SAFETY: SSE2 is part of x86-64.
    unsafe {
        let first = _mm_unpacklo_epi8(_mm_cvtsi64_si128(a), _mm_cvtsi64_si128(b));
        let second = _mm_unpacklo_epi8(_mm_cvtsi64_si128(c), _mm_cvtsi64_si128(d));
        must_cast([_mm_unpacklo_epi16(first, second), _mm_unpackhi_epi16(first, second)])
    }
}

/// Makes each method inline, with the unsafe block that its intrinsics need.
macro_rules! intrinsics {
    ($(fn $name:ident($($parameters:tt)*) $(-> $result:ty)? $body:block)*) => {$(
        #[inline(always)]
        fn $name($($parameters)*) $(-> $result)? {
            // SAFETY: the processor has the instructions (see the top of this file), and each
            // `transmute` is between arrays of plain numbers that have the same size.
            unsafe { $body }
        }
    )*};
}

mod bytes;

/// Eight lanes in one AVX2 register.
#[derive(Clone, Copy)]
#[repr(transparent)]
struct Avx2(__m256);

impl Avx2 {
    intrinsics! {
        fn add_rounded(first: Self, second: Self, weights: __m256i, gate: i16) -> __m256i {
            let packed =
                _mm256_packs_epi32(_mm256_cvtps_epi32(first.0), _mm256_cvtps_epi32(second.0));
            let change = _mm256_permute4x64_epi64::<0b11_01_10_00>(packed);
            let passes = _mm256_cmpgt_epi16(_mm256_abs_epi16(change), _mm256_set1_epi16(gate));
            let stays = _mm256_andnot_si256(passes, _mm256_cmpeq_epi16(weights, _mm256_setzero_si256()));
            _mm256_adds_epi16(weights, _mm256_andnot_si256(stays, change))
        }
        fn group_sums(self) -> [Self; 2] {
            let twos = _mm256_add_ps(self.0, _mm256_permute_ps::<0b10_11_00_01>(self.0));
            let fours = _mm256_add_ps(twos, _mm256_permute_ps::<0b01_00_11_10>(twos));
            [Self(fours), Self(_mm256_add_ps(fours, _mm256_permute2f128_ps::<1>(fours, fours)))]
        }
        fn sum(self) -> f32 {
            let v = _mm_add_ps(_mm256_castps256_ps128(self.0), _mm256_extractf128_ps::<1>(self.0));
            let v = _mm_add_ps(v, _mm_movehl_ps(v, v));
            _mm_cvtss_f32(_mm_add_ss(v, _mm_movehdup_ps(v)))
        }
        fn largest(self) -> f32 {
            let v = _mm_max_ps(_mm256_castps256_ps128(self.0), _mm256_extractf128_ps::<1>(self.0));
            let v = _mm_max_ps(v, _mm_movehl_ps(v, v));
            _mm_cvtss_f32(_mm_max_ss(v, _mm_movehdup_ps(v)))
        }
    }
}

impl Vector for Avx2 {
    intrinsics! {
        fn splat(value: f32) -> Self { Self(_mm256_set1_ps(value)) }
        fn add(self, other: Self) -> Self { Self(_mm256_add_ps(self.0, other.0)) }
        fn mul(self, other: Self) -> Self { Self(_mm256_mul_ps(self.0, other.0)) }
        fn min(self, other: Self) -> Self { Self(_mm256_min_ps(self.0, other.0)) }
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
    }
}

impl Simd for [Avx2; 4] {
    type Half = [Avx2; 2];

    intrinsics! {
        fn half_from_array(values: &[f32; LANES / 2]) -> Self::Half {
            std::mem::transmute::<[f32; LANES / 2], Self::Half>(*values)
        }
        fn half_to_array(half: Self::Half) -> [f32; LANES / 2] {
            std::mem::transmute::<Self::Half, [f32; LANES / 2]>(half)
        }
        fn find_runs(row: &WeightRow, weights: &mut [i16; LANES]) -> u32 {
            shuffles::find_runs(row, weights)
        }
        fn list_lanes(mask: u32, first: u16, list: &mut [u16; LANES]) {
            shuffles::list_lanes(mask, first, list)
        }
        fn peaks_of_rows(rows: &[WeightRow; 8]) -> [[i16; 8]; 2] { shuffles::peaks_of_rows(rows) }
        fn fill_runs(starts: u32, weights: &[i16; LANES]) -> WeightRow {
            shuffles::fill_runs(starts, weights)
        }
        fn drop_zeros(bytes: &[u8; GROUP_BYTES], kept: &mut [u8; GROUP_BYTES]) -> u64 {
            shuffles::drop_zeros(bytes, kept)
        }
        fn restore_zeros(nonzero: u64, kept: &[u8]) -> [u8; GROUP_BYTES] {
            shuffles::restore_zeros(nonzero, kept)
        }
        fn from_array(values: &[f32; LANES]) -> Self {
            std::mem::transmute::<[f32; LANES], Self>(*values)
        }
        fn to_array(self) -> [f32; LANES] { std::mem::transmute::<Self, [f32; LANES]>(self) }
        fn largest(self) -> f32 {
            let [a, b, c, d] = self;
            Avx2(_mm256_max_ps(_mm256_max_ps(a.0, b.0), _mm256_max_ps(c.0, d.0))).largest()
        }
        fn lanes_equal(values: &[u32; 8], wanted: u32) -> u32 {
            let equal = _mm256_cmpeq_epi32(must_cast(*values), _mm256_set1_epi32(wanted as i32));
            _mm256_movemask_ps(_mm256_castsi256_ps(equal)) as u32
        }
        fn lanes_above(values: &[i16; LANES], limit: i16) -> u32 {
            let ([low, high], limit): ([__m256i; 2], _) =
                (must_cast(*values), _mm256_set1_epi16(limit));
            let above =
                _mm256_packs_epi16(_mm256_cmpgt_epi16(low, limit), _mm256_cmpgt_epi16(high, limit));
            _mm256_movemask_epi8(_mm256_permute4x64_epi64::<0b11_01_10_00>(above)) as u32
        }
    }

    intrinsics! {
        fn weighted_sum(rows: &[WeightRow], groups: Groups) -> Self {
            // One instruction multiplies two rows' weights by two values and adds the products. It
            // needs the rows interleaved, which leaves the lanes out of order until the end.
            let mut sums = [[_mm256_setzero_si256(); 2]; 2];
            for ((&[a, b, c, d], values), ahead) in groups.slots.iter().zip(groups.values).zip(groups.ahead) {
                prefetch_rows(rows, ahead);
                let [of_ab, of_cd]: [i32; 2] = must_cast(*values);
                for (first, second, values) in [(a, b, of_ab), (c, d, of_cd)] {
                    let values = _mm256_set1_epi32(values);
                    let first: &[__m256i; 2] = must_cast_ref(&rows[first as usize]);
                    let second: &[__m256i; 2] = must_cast_ref(&rows[second as usize]);
                    for half in 0..2 {
                        let low = _mm256_madd_epi16(_mm256_unpacklo_epi16(first[half], second[half]), values);
                        let high = _mm256_madd_epi16(_mm256_unpackhi_epi16(first[half], second[half]), values);
                        sums[half] = [_mm256_add_epi32(sums[half][0], low), _mm256_add_epi32(sums[half][1], high)];
                    }
                }
            }
            let [[a, b], [c, d]] = sums;
            [
                Avx2(_mm256_cvtepi32_ps(_mm256_permute2x128_si256::<0x20>(a, b))),
                Avx2(_mm256_cvtepi32_ps(_mm256_permute2x128_si256::<0x31>(a, b))),
                Avx2(_mm256_cvtepi32_ps(_mm256_permute2x128_si256::<0x20>(c, d))),
                Avx2(_mm256_cvtepi32_ps(_mm256_permute2x128_si256::<0x31>(c, d))),
            ]
        }
    }

    #[inline(always)]
    fn add_rounded_to(self, row: &mut WeightRow, gate: i16) {
        let ([a, b, c, d], [low, high]): (_, [__m256i; 2]) = (self, must_cast(row.0));
        row.0 =
            must_cast([Avx2::add_rounded(a, b, low, gate), Avx2::add_rounded(c, d, high, gate)]);
    }

    #[inline(always)]
    fn sum(self) -> f32 {
        let [a, b, c, d] = self;
        a.add(c).add(b.add(d)).sum()
    }

    #[inline(always)]
    fn group_sums(self) -> [Self; 2] {
        let [a, b, c, d] = self;
        let [a, b, c, d] = [a.group_sums(), b.group_sums(), c.group_sums(), d.group_sums()];
        [[a[0], b[0], c[0], d[0]], [a[1], b[1], c[1], d[1]]]
    }
}

/// For each lane, the lower and the upper half of a mask that has that lane and all lanes before
/// it.
const UP_TO_LANE: [[u16; LANES]; 2] = {
    let (mut halves, mut lane) = ([[0; LANES]; 2], 0);
    while lane < LANES {
        let mask = u32::MAX >> (LANES - 1 - lane);
        (halves[0][lane], halves[1][lane]) = (mask as u16, (mask >> 16) as u16);
        lane += 1;
    }
    halves
};

/// Sixteen lanes in one AVX-512 register.
#[derive(Clone, Copy)]
#[repr(transparent)]
struct Avx512(__m512);

impl Avx512 {
    intrinsics! {
        fn halves(self) -> [Avx2; 2] { std::mem::transmute::<Self, [Avx2; 2]>(self) }
        fn group_sums(self) -> [Self; 2] {
            let twos = _mm512_add_ps(self.0, _mm512_permute_ps::<0b10_11_00_01>(self.0));
            let fours = _mm512_add_ps(twos, _mm512_permute_ps::<0b01_00_11_10>(twos));
            let partners = _mm512_shuffle_f32x4::<0b10_11_00_01>(fours, fours);
            [Self(fours), Self(_mm512_add_ps(fours, partners))]
        }
    }
}

impl Vector for Avx512 {
    intrinsics! {
        fn splat(value: f32) -> Self { Self(_mm512_set1_ps(value)) }
        fn add(self, other: Self) -> Self { Self(_mm512_add_ps(self.0, other.0)) }
        fn mul(self, other: Self) -> Self { Self(_mm512_mul_ps(self.0, other.0)) }
        fn min(self, other: Self) -> Self { Self(_mm512_min_ps(self.0, other.0)) }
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
    }
}

impl Simd for [Avx512; 2] {
    type Half = Avx512;

    intrinsics! {
        fn half_from_array(values: &[f32; LANES / 2]) -> Self::Half {
            std::mem::transmute::<[f32; LANES / 2], Self::Half>(*values)
        }
        fn half_to_array(half: Self::Half) -> [f32; LANES / 2] {
            std::mem::transmute::<Self::Half, [f32; LANES / 2]>(half)
        }
        fn from_array(values: &[f32; LANES]) -> Self {
            std::mem::transmute::<[f32; LANES], Self>(*values)
        }
        fn to_array(self) -> [f32; LANES] { std::mem::transmute::<Self, [f32; LANES]>(self) }
        fn add_rounded_to(self, row: &mut WeightRow, gate: i16) {
            // Packing interleaves its two inputs in groups of four lanes, so put them back.
            let packed =
                _mm512_packs_epi32(_mm512_cvtps_epi32(self[0].0), _mm512_cvtps_epi32(self[1].0));
            let in_order = _mm512_permutexvar_epi64(_mm512_setr_epi64(0, 2, 4, 6, 1, 3, 5, 7), packed);
            let weights: __m512i = must_cast(row.0);
            let moves = _mm512_test_epi16_mask(weights, weights)
                | _mm512_cmpgt_epi16_mask(_mm512_abs_epi16(in_order), _mm512_set1_epi16(gate));
            row.0 = must_cast(_mm512_mask_adds_epi16(weights, moves, weights, in_order));
        }
        fn largest(self) -> f32 {
            let [low, high] = Avx512(_mm512_max_ps(self[0].0, self[1].0)).halves();
            Avx2(_mm256_max_ps(low.0, high.0)).largest()
        }
        fn lanes_above(values: &[i16; LANES], limit: i16) -> u32 {
            _mm512_cmpgt_epi16_mask(must_cast(*values), _mm512_set1_epi16(limit))
        }
    }

    intrinsics! {
        fn lanes_equal(values: &[u32; 8], wanted: u32) -> u32 {
            _mm256_cmpeq_epi32_mask(must_cast(*values), _mm256_set1_epi32(wanted as i32)).into()
        }
        fn gather(table: &[u32], places: &[u32], found: &mut [u32]) {
            // Clamping the places keeps every read within the table.
            assert!((1..=i32::MAX as usize).contains(&table.len()));
            let last = _mm512_set1_epi32(table.len() as i32 - 1);
            for (&places, found) in places.as_chunks::<16>().0.iter().zip(found.as_chunks_mut::<16>().0) {
                *found = must_cast(_mm512_i32gather_epi32::<4>(_mm512_min_epu32(must_cast(places), last), table.as_ptr().cast()));
            }
        }
        fn count_up_to(ascending: &[i16; LANES], limits: &[i16; LANES]) -> [i16; LANES] {
            // A binary search in each lane.
            let mut counts = _mm512_setzero_si512();
            for step in [16, 8, 4, 2, 1, 1] {
                let places = _mm512_add_epi16(counts, _mm512_set1_epi16(step - 1));
                let probes = _mm512_permutexvar_epi16(places, must_cast(*ascending));
                let passed = _mm512_cmple_epi16_mask(probes, must_cast(*limits));
                counts = _mm512_mask_add_epi16(counts, passed, counts, _mm512_set1_epi16(step));
            }
            must_cast(counts)
        }
        fn list_lanes(mask: u32, first: u16, list: &mut [u16; LANES]) {
            let lanes: [u16; LANES] = std::array::from_fn(|lane| lane as u16);
            let lanes = _mm512_add_epi16(must_cast(lanes), _mm512_set1_epi16(first as i16));
            *list = must_cast(_mm512_maskz_compress_epi16(mask, lanes));
        }
        fn find_runs(row: &WeightRow, weights: &mut [i16; LANES]) -> u32 {
            let row: __m512i = must_cast(*row);
            let before = _mm512_alignr_epi8::<14>(row, _mm512_alignr_epi64::<6>(row, _mm512_setzero_si512()));
            let starts = _mm512_cmpneq_epi16_mask(row, before);
            *weights = must_cast(_mm512_maskz_compress_epi16(starts, row));
            starts
        }
        fn peaks_of_rows(rows: &[WeightRow; 8]) -> [[i16; 8]; 2] { shuffles::peaks_of_rows(rows) }
        fn fill_runs(starts: u32, weights: &[i16; LANES]) -> WeightRow {
            // Each lane counts the starts up to its own, in the lower and in the upper half of the
            // mask.
            let [low, high] = UP_TO_LANE;
            let low = _mm512_and_si512(_mm512_set1_epi16(starts as i16), must_cast(low));
            let high = _mm512_and_si512(_mm512_set1_epi16((starts >> 16) as i16), must_cast(high));
            let counts = _mm512_add_epi16(_mm512_popcnt_epi16(low), _mm512_popcnt_epi16(high));
            // A lane before the first start gets −1, which selects from the zeros.
            let runs = _mm512_sub_epi16(counts, _mm512_set1_epi16(1));
            must_cast(_mm512_permutex2var_epi16(must_cast(*weights), runs, _mm512_setzero_si512()))
        }
        fn drop_zeros(bytes: &[u8; GROUP_BYTES], kept: &mut [u8; GROUP_BYTES]) -> u64 {
            let bytes: __m512i = must_cast(*bytes);
            let nonzero = _mm512_test_epi8_mask(bytes, bytes);
            *kept = must_cast(_mm512_maskz_compress_epi8(nonzero, bytes));
            nonzero
        }
        fn restore_zeros(nonzero: u64, kept: &[u8]) -> [u8; GROUP_BYTES] {
            // A masked load stays within `kept`, but is slower.
            let kept = match kept.first_chunk::<GROUP_BYTES>() {
                Some(&whole) => must_cast(whole),
                None => _mm512_maskz_loadu_epi8(_bzhi_u64(u64::MAX, kept.len() as u32), kept.as_ptr().cast()),
            };
            must_cast(_mm512_maskz_expand_epi8(nonzero, kept))
        }
    }

    intrinsics! {
        fn weighted_sum(rows: &[WeightRow], groups: Groups) -> Self {
            // This works as the AVX2 form does.
            let (mut low, mut high) = (_mm512_setzero_si512(), _mm512_setzero_si512());
            for ((&[a, b, c, d], values), ahead) in groups.slots.iter().zip(groups.values).zip(groups.ahead) {
                prefetch_rows(rows, ahead);
                let [of_ab, of_cd]: [i32; 2] = must_cast(*values);
                for (first, second, values) in [(a, b, of_ab), (c, d, of_cd)] {
                    let values = _mm512_set1_epi32(values);
                    let first: __m512i = *must_cast_ref(&rows[first as usize]);
                    let second: __m512i = *must_cast_ref(&rows[second as usize]);
                    low = _mm512_add_epi32(low, _mm512_madd_epi16(_mm512_unpacklo_epi16(first, second), values));
                    high = _mm512_add_epi32(high, _mm512_madd_epi16(_mm512_unpackhi_epi16(first, second), values));
                }
            }
            let first = _mm512_permutex2var_epi64(low, _mm512_setr_epi64(0, 1, 8, 9, 2, 3, 10, 11), high);
            let second = _mm512_permutex2var_epi64(low, _mm512_setr_epi64(4, 5, 12, 13, 6, 7, 14, 15), high);
            [Avx512(_mm512_cvtepi32_ps(first)), Avx512(_mm512_cvtepi32_ps(second))]
        }
    }

    #[inline(always)]
    fn sum(self) -> f32 {
        let [low, high] = self[0].add(self[1]).halves();
        low.add(high).sum()
    }

    #[inline(always)]
    fn group_sums(self) -> [Self; 2] {
        let [low, high] = [self[0].group_sums(), self[1].group_sums()];
        [[low[0], high[0]], [low[1], high[1]]]
    }
}
