//! Packs and unpacks the rows of a snapshot on processors that have AVX2 but not AVX-512.
//!
//! AVX-512 has one instruction that keeps the lanes which a mask selects, and one that puts them back. Here
//! each byte of the mask chooses a shuffle of eight lanes from a table, so that there is no branch either.

use std::arch::x86_64::*;

use bytemuck::must_cast;

use super::{GROUP_BYTES, LANES, WeightRow};

/// For each byte of a mask, the indexes of a shuffle.
type Shuffles = [[u8; 16]; 256];

/// A shuffle gives zero for this index.
const NONE: u8 = 0x80;

/// What a shuffle does with the lanes that its mask selects.
#[derive(Clone, Copy)]
enum Move {
    /// Moves them to the front.
    Gather,
    /// Undoes `Gather`, and leaves zero in the other lanes.
    Scatter,
    /// Undoes `Gather`, and repeats each lane up to the next that is selected.
    Spread,
}

static GATHER_BYTES: Shuffles = shuffles(Move::Gather, 1);
static SCATTER_BYTES: Shuffles = shuffles(Move::Scatter, 1);
static GATHER_WEIGHTS: Shuffles = shuffles(Move::Gather, 2);
static SPREAD_WEIGHTS: Shuffles = shuffles(Move::Spread, 2);

const fn shuffles(how: Move, lane_bytes: usize) -> Shuffles {
    let (mut all, mut entry) = ([[NONE; 16]; 256], 0);
    while entry < 256 * 8 * lane_bytes {
        let (mask, lane, byte) =
            (entry / lane_bytes / 8, entry / lane_bytes % 8, entry % lane_bytes);
        let selected_so_far = (mask % (2 << lane)).count_ones() as usize;
        if mask >> lane & 1 == 1 || (matches!(how, Move::Spread) && selected_so_far > 0) {
            let (packed, plain) =
                ((selected_so_far - 1) * lane_bytes + byte, lane * lane_bytes + byte);
            match how {
                Move::Gather => all[mask][packed] = plain as u8,
                Move::Scatter | Move::Spread => all[mask][plain] = packed as u8,
            }
        }
        entry += 1;
    }
    all
}

#[inline]
#[target_feature(enable = "avx2,popcnt")]
fn shuffle_bytes(bytes: [u8; 8], indexes: [u8; 16]) -> [u8; 8] {
    let bytes = _mm_cvtsi64_si128(i64::from_le_bytes(bytes));
    _mm_cvtsi128_si64(_mm_shuffle_epi8(bytes, must_cast(indexes))).to_le_bytes()
}

/// Implements [`super::Simd::find_runs`].
#[inline]
#[target_feature(enable = "avx2,popcnt")]
pub(super) fn find_runs(row: &WeightRow, weights: &mut [i16; LANES]) -> u32 {
    let (starts, mut runs) = (row.run_starts(), 0);
    for (&lanes, mask) in row.0.as_chunks::<8>().0.iter().zip(starts.to_le_bytes()) {
        let kept = _mm_shuffle_epi8(must_cast(lanes), must_cast(GATHER_WEIGHTS[usize::from(mask)]));
        *weights[runs..].first_chunk_mut::<8>().expect("it has room") = must_cast(kept);
        runs += mask.count_ones() as usize;
    }
    starts
}

/// Implements [`super::Simd::peaks_of_rows`]. Each step joins two vectors, and halves each row's candidates.
#[inline]
#[target_feature(enable = "avx2,popcnt")]
pub(super) fn peaks_of_rows(rows: &[WeightRow; 8]) -> [[i16; 8]; 2] {
    macro_rules! extreme {
        ($pick:ident, $pick_of_half:ident) => {{
            let row = |number: usize| {
                let [low, high]: [__m256i; 2] = must_cast(rows[number]);
                $pick(low, high)
            };
            let two = |a, b| $pick(_mm256_unpacklo_epi16(a, b), _mm256_unpackhi_epi16(a, b));
            let four = |a, b| $pick(_mm256_unpacklo_epi32(a, b), _mm256_unpackhi_epi32(a, b));
            let first = four(two(row(0), row(1)), two(row(2), row(3)));
            let last = four(two(row(4), row(5)), two(row(6), row(7)));
            let all = $pick(_mm256_unpacklo_epi64(first, last), _mm256_unpackhi_epi64(first, last));
            let all =
                $pick_of_half(_mm256_castsi256_si128(all), _mm256_extracti128_si256::<1>(all));
            $pick_of_half(all, _mm_setzero_si128())
        }};
    }
    let least = extreme!(_mm256_min_epi16, _mm_min_epi16);
    must_cast([
        extreme!(_mm256_max_epi16, _mm_max_epi16),
        _mm_subs_epi16(_mm_setzero_si128(), least),
    ])
}

/// Implements [`super::Simd::list_lanes`].
#[inline]
#[target_feature(enable = "avx2,popcnt")]
pub(super) fn list_lanes(mask: u32, first: u16, list: &mut [u16; LANES]) {
    let mut lanes =
        _mm_add_epi16(_mm_set1_epi16(first as i16), _mm_setr_epi16(0, 1, 2, 3, 4, 5, 6, 7));
    let mut count = 0;
    for mask in mask.to_le_bytes() {
        let kept = _mm_shuffle_epi8(lanes, must_cast(GATHER_WEIGHTS[usize::from(mask)]));
        *list[count..].first_chunk_mut::<8>().expect("it has room") = must_cast(kept);
        count += mask.count_ones() as usize;
        lanes = _mm_add_epi16(lanes, _mm_set1_epi16(8));
    }
}

/// Implements [`super::Simd::fill_runs`].
#[inline]
#[target_feature(enable = "avx2,popcnt")]
pub(super) fn fill_runs(starts: u32, weights: &[i16; LANES]) -> WeightRow {
    let (mut row, mut runs) = ([_mm_setzero_si128(); LANES / 8], 0);
    let mut last_weight = _mm_setzero_si128();
    for (lanes, mask) in row.iter_mut().zip(starts.to_le_bytes()) {
        let indexes = must_cast(SPREAD_WEIGHTS[usize::from(mask)]);
        let next = must_cast(*weights[runs..].first_chunk::<8>().expect("there are enough"));
        // The lanes before the first start go on with the run before them.
        *lanes = _mm_blendv_epi8(_mm_shuffle_epi8(next, indexes), last_weight, indexes);
        last_weight = _mm_shuffle_epi8(*lanes, _mm_set1_epi16(0x0f0e));
        runs += mask.count_ones() as usize;
    }
    WeightRow(must_cast(row))
}

/// Implements [`super::Simd::drop_zeros`].
#[inline]
#[target_feature(enable = "avx2,popcnt")]
pub(super) fn drop_zeros(bytes: &[u8; GROUP_BYTES], kept: &mut [u8; GROUP_BYTES]) -> u64 {
    let [low, high]: [__m256i; 2] = must_cast(*bytes);
    let zeros = |half| _mm256_movemask_epi8(_mm256_cmpeq_epi8(half, _mm256_setzero_si256())) as u32;
    let (nonzero, mut count) = (!(u64::from(zeros(low)) | u64::from(zeros(high)) << 32), 0);
    for (&bytes, mask) in bytes.as_chunks().0.iter().zip(nonzero.to_le_bytes()) {
        *kept[count..].first_chunk_mut().expect("it has room") =
            shuffle_bytes(bytes, GATHER_BYTES[usize::from(mask)]);
        count += mask.count_ones() as usize;
    }
    nonzero
}

/// Implements [`super::Simd::restore_zeros`].
#[inline]
#[target_feature(enable = "avx2,popcnt")]
pub(super) fn restore_zeros(nonzero: u64, kept: &[u8]) -> [u8; GROUP_BYTES] {
    let (mut padded, mut group, mut count) = ([0; GROUP_BYTES], [0; GROUP_BYTES], 0);
    let kept = kept.first_chunk().unwrap_or_else(|| {
        padded[..kept.len()].copy_from_slice(kept);
        &padded
    });
    for (bytes, mask) in group.as_chunks_mut().0.iter_mut().zip(nonzero.to_le_bytes()) {
        let next = *kept[count..].first_chunk().expect("there are enough");
        *bytes = shuffle_bytes(next, SCATTER_BYTES[usize::from(mask)]);
        count += mask.count_ones() as usize;
    }
    group
}
