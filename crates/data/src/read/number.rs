//! Decimal numbers, eight digits at a time. Parsing them is most of the work of ingest.

const POWERS_OF_TEN: [u64; 20] = {
    let mut powers = [1; 20];
    let mut i = 1;
    while i < 20 {
        powers[i] = powers[i - 1] * 10;
        i += 1;
    }
    powers
};

/// The reciprocals of those, since multiplying is several times as quick as dividing.
const TENTHS: [f64; 20] = {
    let mut tenths = [1.0; 20];
    let mut i = 1;
    while i < 20 {
        tenths[i] = 1.0 / POWERS_OF_TEN[i] as f64;
        i += 1;
    }
    tenths
};

/// A plain pair ends within the first 32 bytes of a window. The rest lets loads go unchecked.
const WINDOW_BYTES: usize = 48;
type Window = [u8; WINDOW_BYTES];

/// Appends the plain pairs, like `12:0.5`, from `at` on, and returns where they stop.
/// [`any_pair`] must decide about the word there.
pub fn plain_pairs(
    line: &[u8],
    mut at: usize,
    keys: &mut Vec<u64>,
    values: &mut Vec<f32>,
) -> usize {
    let mut read = |text: &[u8], mut at: usize| {
        while let Some((index, value, length)) = text[at..].first_chunk().and_then(plain_pair) {
            keys.push(index);
            values.push(value);
            at += length;
        }
        at
    };
    at = read(line, at);
    if line.len() - at >= WINDOW_BYTES {
        return at;
    }
    let mut padded = [b' '; 2 * WINDOW_BYTES];
    padded[..line.len() - at].copy_from_slice(&line[at..]);
    at + read(&padded, 0)
}

/// The pair's length includes the space after it.
#[inline(always)]
fn plain_pair(window: &Window) -> Option<(u64, f32, usize)> {
    // All the positions come from one mask, so the next pair need not wait for this one's digits.
    let mut marks = non_digits(window) | 0xf << 32;
    let mut next_mark = || {
        let at = marks.trailing_zeros() as usize;
        marks &= marks - 1;
        at.min(32)
    };
    let colon = next_mark();
    let negative = window[colon + 1] == b'-';
    let start = if negative { next_mark() + 1 } else { colon + 1 };
    let point = next_mark();
    let end = if window[point] == b'.' { next_mark() } else { point };
    if end == 32 || window[colon] != b':' || window[end] != b' ' {
        return None;
    }
    let places = (end - point).saturating_sub(1);
    if !(1..=19).contains(&colon) || point == start || point - start + places > 19 {
        return None;
    }
    let mut mantissa = match point - start {
        1 => u64::from(window[start] - b'0'),
        count => digits(window, start, count),
    };
    if places > 0 {
        mantissa = mantissa * POWERS_OF_TEN[places] + digits(window, point + 1, places);
    }
    let value = scaled(mantissa, places)?;
    Some((digits(window, 0, colon), if negative { -value } else { value }, end + 1))
}

/// A bit for each of the first 32 bytes.
#[inline(always)]
#[cfg(target_arch = "x86_64")]
fn non_digits(window: &Window) -> u64 {
    use std::arch::x86_64::{
        _mm_add_epi8, _mm_cmpgt_epi8, _mm_loadu_si128, _mm_movemask_epi8, _mm_set1_epi8,
    };
    // SAFETY: every x86-64 has SSE2, and both loads are within the window.
    let half = |at: usize| unsafe {
        let bytes = _mm_loadu_si128(window[at..at + 16].as_ptr().cast());
        let zero_lowest = _mm_add_epi8(bytes, _mm_set1_epi8((0x80 - b'0') as i8));
        _mm_movemask_epi8(_mm_cmpgt_epi8(zero_lowest, _mm_set1_epi8(i8::MIN + 9))) as u64
    };
    half(0) | half(16) << 16
}

#[cfg(not(target_arch = "x86_64"))]
fn non_digits(window: &Window) -> u64 {
    window[..32].iter().rev().fold(0, |mask, byte| mask << 1 | u64::from(!byte.is_ascii_digit()))
}

/// The number that `count` digits from `at` spell, for a count from 1 to 19.
#[inline(always)]
fn digits(window: &Window, mut at: usize, mut count: usize) -> u64 {
    let mut number = 0;
    while count > 8 {
        number = number * 100_000_000 + up_to_eight(window, at, 8);
        (at, count) = (at + 8, count - 8);
    }
    number * POWERS_OF_TEN[count] + up_to_eight(window, at, count)
}

#[inline(always)]
fn up_to_eight(window: &Window, at: usize, count: usize) -> u64 {
    let word = u64::from_le_bytes(*window[at % 32..].first_chunk().expect("within the window"));
    let digits = (word & 0x0f0f_0f0f_0f0f_0f0f) << (64 - 8 * count);
    let pairs = (digits.wrapping_mul(10 << 8 | 1) >> 8) & 0x00ff_00ff_00ff_00ff;
    let fours = (pairs.wrapping_mul(100 << 16 | 1) >> 16) & 0x0000_ffff_0000_ffff;
    fours.wrapping_mul(10_000 << 32 | 1) >> 32
}

/// What rounding `mantissa / 10^places` to f64 and then to f32 gives, if that is cheap to be sure of.
#[inline(always)]
fn scaled(mantissa: u64, places: usize) -> Option<f32> {
    let value = i64::try_from(mantissa).ok()? as f64 * TENTHS[places];
    // Three roundings leave it a few units out in its last place, which matters only beside the
    // halfway point between two f32s.
    let from_halfway = (value.to_bits() & 0x1fff_ffff).abs_diff(0x1000_0000);
    (from_halfway > 8).then_some(value as f32)
}

/// Values go through f64, as they do in scikit-learn's reader, so both give the same bits.
pub fn any_value(text: &[u8]) -> Option<f32> {
    str::from_utf8(text).ok()?.parse::<f64>().ok().map(|value| value as f32)
}

pub fn any_pair(word: &[u8]) -> Option<(u64, f32)> {
    let colon = memchr::memchr(b':', word)?;
    Some((str::from_utf8(&word[..colon]).ok()?.parse().ok()?, any_value(&word[colon + 1..])?))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Whether all of the line was read the quick way.
    fn check(line: &str) -> bool {
        let (mut keys, mut values) = (Vec::new(), Vec::new());
        let end = plain_pairs(line.as_bytes(), 0, &mut keys, &mut values);
        for ((word, key), value) in line.split(' ').zip(keys).zip(values) {
            let (slow_key, slow_value) = any_pair(word.as_bytes()).expect("a pair");
            assert_eq!((key, value.to_bits()), (slow_key, slow_value.to_bits()), "{word}");
        }
        end >= line.len()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn plain_pairs_are_read_quickly(word in "[0-9]{1,12}:-?[0-9]{1,3}(\\.[0-9]{0,12})?( 1:1){0,20}") {
            prop_assert!(check(&word));
        }

        #[test]
        fn the_quick_way_never_disagrees(word in "[0-9]{0,22}:[-+]?[0-9]{0,22}[-.e: é]?[0-9]{0,22}") {
            check(&word);
        }

        #[test]
        fn nor_does_it_halfway_between_two_floats(low in 0.001_f32..9.0, places in 15_usize..19) {
            check(&format!("1:{:.places$}", f64::from(low).midpoint(low.next_up().into())));
        }
    }
}
