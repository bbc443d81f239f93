//! Reads and writes one row of weights without a branch, in the format that the parent module defines.
//!
//! Each function works out the result for every kind of row, and then selects the right one.

use std::{arch::x86_64::*, hint::select_unpredictable as select, sync::LazyLock};

use bytemuck::{must_cast, pod_read_unaligned};
use rotamax_kernel::{LANES, WeightRow};

use super::{LARGEST_LISTED_WEIGHT, MASKED, MOST_LISTED, RUNS, TWO_BYTE_WEIGHTS};

/// Reading or writing a row may touch this many bytes, however short the row is.
const WINDOW_BYTES: usize = 80;

/// In the five bytes that a LEB128 number may have, the bits of its value and those that say that
/// another byte follows.
const VALUE_BITS: u64 = 0x7f_7f7f_7f7f;
const MORE_BITS: u64 = 0x80_8080_8080;

/// Proof that the processor has the instructions that this module uses.
#[derive(Clone, Copy)]
pub(super) struct Avx512(());

impl Avx512 {
    #[inline(always)]
    pub fn detect() -> Option<Self> {
        static IS_AVAILABLE: LazyLock<bool> = LazyLock::new(|| {
            is_x86_feature_detected!("avx512bw")
                && is_x86_feature_detected!("avx512vbmi2")
                && is_x86_feature_detected!("avx512bitalg")
                && is_x86_feature_detected!("bmi1")
                && is_x86_feature_detected!("bmi2")
                && is_x86_feature_detected!("lzcnt")
                && is_x86_feature_detected!("popcnt")
        });
        IS_AVAILABLE.then_some(Self(()))
    }

    /// Reads the row at the start of `bytes`, and returns its first number and its length. The
    /// length is `usize::MAX` if the number does not end.
    #[inline(always)]
    pub fn read_row(self, bytes: &[u8; WINDOW_BYTES], row: &mut WeightRow) -> (u64, usize) {
        // SAFETY: only `detect` makes `self`, and it found the instructions.
        unsafe { read_row(bytes, row) }
    }

    /// Appends a row to `out`. `skipped` is its first number, without its kind.
    #[inline(always)]
    pub fn write_row(self, skipped: u64, row: &WeightRow, out: &mut Vec<u8>) {
        // SAFETY: as above.
        unsafe { write_row(skipped, row, out) }
    }
}

/// The vector whose lanes are `value(lane)`.
#[inline(always)]
fn by_lane(value: impl Fn(u32) -> u32) -> __m512i {
    must_cast::<[u16; LANES], _>(std::array::from_fn(|lane| value(lane as u32) as u16))
}

/// A mask of all lanes or of none.
#[inline(always)]
fn all_if(condition: bool) -> u32 {
    u32::from(condition).wrapping_neg()
}

#[target_feature(enable = "avx512bw,avx512vbmi2,avx512bitalg,bmi1,bmi2,lzcnt,popcnt")]
fn read_row(bytes: &[u8; WINDOW_BYTES], row: &mut WeightRow) -> (u64, usize) {
    let start: u64 = pod_read_unaligned(&bytes[..8]);
    let last_bytes = !start & MORE_BITS;
    if last_bytes == 0 {
        return (0, usize::MAX);
    }
    let number = _pext_u64(start & (last_bytes ^ (last_bytes - 1)), VALUE_BITS);
    let (number_bytes, kind) = (last_bytes.trailing_zeros() as usize / 8 + 1, start % 8);
    let (body, is_listed) = (&bytes[number_bytes..], kind < MASKED);

    // As a row with a mask. Each lane takes the weight of the last bit of the mask up to its own.
    let mask: u32 = pod_read_unaligned(&body[..4]);
    let weights = _mm512_mask_mov_epi16(
        _mm512_cvtepi8_epi16(pod_read_unaligned(&body[4..36])),
        all_if(kind & TWO_BYTE_WEIGHTS != 0),
        pod_read_unaligned(&body[4..68]),
    );
    let bits_up_to_lane = |half: u32| {
        let up_to_lane = by_lane(|lane| u32::MAX >> (31 - lane) >> half);
        _mm512_popcnt_epi16(_mm512_and_si512(_mm512_set1_epi16((mask >> half) as i16), up_to_lane))
    };
    let counts = _mm512_add_epi16(bits_up_to_lane(0), bits_up_to_lane(16));
    let places = _mm512_sub_epi16(counts, _mm512_set1_epi16(1));
    let filled = (mask | mask.wrapping_neg() & all_if(kind >= RUNS)) & all_if(!is_listed);
    let mut result = _mm512_maskz_permutexvar_epi16(filled, places, weights);

    // As a list of entries.
    let entries = kind as u32 & all_if(is_listed);
    for place in 0..MOST_LISTED {
        let entry: i16 = pod_read_unaligned(&body[2 * place as usize..][..2]);
        let lane = u32::from(place < entries) << (entry & 31);
        result = _mm512_mask_set1_epi16(result, lane, entry >> 5);
    }
    *row = must_cast(result);

    let masked_bytes = 4 + (u64::from(mask.count_ones()) << (kind & TWO_BYTE_WEIGHTS));
    (number, number_bytes + select(is_listed, 2 * kind, masked_bytes) as usize)
}

#[target_feature(enable = "avx512bw,avx512vbmi2,avx512bitalg,bmi1,bmi2,lzcnt,popcnt")]
fn write_row(skipped: u64, row: &WeightRow, out: &mut Vec<u8>) {
    let weights: __m512i = must_cast(*row);
    let before = _mm512_maskz_permutexvar_epi16(!1, by_lane(|lane| lane.max(1) - 1), weights);
    let nonzero = _mm512_test_epi16_mask(weights, weights);
    let run_starts = _mm512_cmpneq_epi16_mask(weights, before);
    let any_over = |limit: i16| {
        _mm512_cmpgt_epu16_mask(_mm512_abs_epi16(weights), _mm512_set1_epi16(limit)) != 0
    };
    let is_listed = (nonzero.count_ones() <= MOST_LISTED) & !any_over(LARGEST_LISTED_WEIGHT);
    let use_runs = (run_starts.count_ones() < nonzero.count_ones()) & !is_listed;
    let is_wide = any_over(i8::MAX.into()) | is_listed;
    let mask = select(use_runs, run_starts, nonzero);

    let entries = _mm512_or_si512(_mm512_slli_epi16::<5>(weights), by_lane(|lane| lane));
    let wide = _mm512_mask_mov_epi16(weights, all_if(is_listed), entries);
    let wide = _mm512_maskz_compress_epi16(mask, wide);
    let narrow = _mm512_zextsi256_si512(_mm512_cvtepi16_epi8(wide));
    let body = _mm512_mask_mov_epi16(narrow, all_if(is_wide), wide);

    let masked_kind = select(use_runs, RUNS, MASKED) + u64::from(is_wide) * TWO_BYTE_WEIGHTS;
    let number = skipped + select(is_listed, mask.count_ones().into(), masked_kind);
    let spread = _pdep_u64(number, VALUE_BITS);
    let more_bytes = (spread | 1).ilog2() as usize / 8;
    let number = spread | MORE_BITS & ((1 << (8 * more_bytes)) - 1);
    let body_start = more_bytes + 1 + select(is_listed, 0, 4);
    let length = body_start + ((mask.count_ones() as usize) << usize::from(is_wide));

    out.reserve(WINDOW_BYTES);
    // SAFETY: the number has at most 5 bytes, so all three writes are within the reserved window.
    // They leave no gap, and `length` does not reach past the last.
    unsafe {
        let start = out.as_mut_ptr().add(out.len());
        start.cast::<u64>().write_unaligned(number);
        start.add(more_bytes + 1).cast::<u32>().write_unaligned(mask);
        start.add(body_start).cast::<__m512i>().write_unaligned(body);
        out.set_len(out.len() + length);
    }
}
