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

/// Eight bytes from `at`, padded with spaces.
#[inline(always)]
fn load(line: &[u8], at: usize) -> u64 {
    if let Some(bytes) = line.get(at..at + 8) {
        return u64::from_le_bytes(bytes.try_into().expect("eight bytes"));
    }
    let tail = line.get(at..).unwrap_or_default();
    tail.iter().rev().fold(0x2020_2020_2020_2020, |word, &byte| word << 8 | u64::from(byte))
}

/// The number that up to eight digits from `at` spell, and how many there are.
#[inline(always)]
fn eight_digits(line: &[u8], at: usize) -> (u64, usize) {
    let word = load(line, at) ^ 0x3030_3030_3030_3030;
    // A digit is now below 10. Carries reach only the bytes after the first that is not.
    let others = (word | word.wrapping_add(0x7676_7676_7676_7676)) & 0x8080_8080_8080_8080;
    let count = others.trailing_zeros() / 8;
    let digits = word.unbounded_shl(64 - 8 * count);
    let pairs = (digits.wrapping_mul(10 << 8 | 1) >> 8) & 0x00ff_00ff_00ff_00ff;
    let fours = (pairs.wrapping_mul(100 << 16 | 1) >> 16) & 0x0000_ffff_0000_ffff;
    (fours.wrapping_mul(10_000 << 32 | 1) >> 32, count as usize)
}

/// The same for any number of digits. Past 19 the number is wrong.
#[inline(always)]
fn digits(line: &[u8], at: usize) -> (u64, usize) {
    let (mut number, mut count) = eight_digits(line, at);
    let mut last = count;
    while last == 8 {
        let more;
        (more, last) = eight_digits(line, at + count);
        number = number.wrapping_mul(POWERS_OF_TEN[last]).wrapping_add(more);
        count += last;
    }
    (number, count)
}

/// Reads a plain `12:0.5` at `at`, and gives the position after the space that ends it.
/// `None` means only that [`any_pair`] must decide.
#[inline(always)]
pub fn plain_pair(line: &[u8], at: usize) -> Option<(u64, f32, usize)> {
    let (index, count) = digits(line, at);
    let mut at = at + count;
    if !(1..=19).contains(&count) || line.get(at) != Some(&b':') {
        return None;
    }
    let negative = line.get(at + 1) == Some(&b'-');
    at += 1 + usize::from(negative);
    let (whole, whole_count) = match line.get(at..at + 2) {
        Some(b"0.") => (0, 1),
        _ => digits(line, at),
    };
    at += whole_count;
    let (mut fraction, mut places) = (0, 0);
    if line.get(at) == Some(&b'.') {
        (fraction, places) = digits(line, at + 1);
        at += 1 + places;
    }
    if !(1..=19).contains(&(whole_count + places)) || line.get(at).is_some_and(|&b| b != b' ') {
        return None;
    }
    let value = scaled(whole * POWERS_OF_TEN[places] + fraction, places)?;
    Some((index, if negative { -value } else { value }, at + 1))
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

    fn check(word: &str) -> bool {
        let Some((index, value, end)) = plain_pair(word.as_bytes(), 0) else { return false };
        let (slow_index, slow) = any_pair(&word.as_bytes()[..end - 1]).expect("a pair");
        assert_eq!((index, value.to_bits()), (slow_index, slow.to_bits()), "{word}");
        true
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn plain_pairs_are_read_quickly(word in "[0-9]{1,12}:-?[0-9]{1,3}(\\.[0-9]{0,12})?( 1:1)?") {
            prop_assert!(check(&word));
        }

        #[test]
        fn the_quick_way_never_disagrees(word in "[0-9]{0,22}:[-+]?[0-9]{0,22}[.e: é]?[0-9]{0,22}") {
            check(&word);
        }

        #[test]
        fn nor_does_it_halfway_between_two_floats(low in 0.001_f32..9.0, places in 15_usize..19) {
            check(&format!("1:{:.places$}", f64::from(low).midpoint(low.next_up().into())));
        }
    }
}
