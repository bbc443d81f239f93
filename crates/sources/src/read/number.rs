//! Parses the `index:value` pairs of LIBSVM.

/// The fast path for a plain pair such as `12:0.5` at `start`. Returns the index, the value, and
/// the position after the space that ends the pair. `None` means only that [`any_pair`] must
/// decide.
#[inline(always)]
pub fn plain_pair(line: &[u8], start: usize) -> Option<(u64, f32, usize)> {
    let (mut index, mut at) = (0_u64, start);
    while let Some(digit @ b'0'..=b'9') = line.get(at) {
        (index, at) = (index.wrapping_mul(10).wrapping_add((digit - b'0').into()), at + 1);
    }
    if !(1..=19).contains(&(at - start)) || line.get(at) != Some(&b':') {
        return None;
    }
    if let Some((value, length)) = short_fraction(&line[at + 1..]) {
        return Some((index, value as f32, at + length + 2));
    }
    let (value, length) = fast_float2::parse_partial::<f64, _>(&line[at + 1..]).ok()?;
    let end = at + 1 + length;
    line.get(end).is_none_or(|&byte| byte == b' ').then_some((index, value as f32, end + 1))
}

/// Parses a value such as `0.0914` that is followed by a space, and returns it with its length.
/// Both operands of the division are exact, so its result is the nearest `f64`.
#[inline(always)]
fn short_fraction(text: &[u8]) -> Option<(f64, usize)> {
    let (mut numerator, mut denominator) = (0, 1);
    for (places, &byte) in text.strip_prefix(b"0.")?.first_chunk::<9>()?.iter().enumerate() {
        if !byte.is_ascii_digit() {
            return (byte == b' ')
                .then(|| (f64::from(numerator) / f64::from(denominator), 2 + places));
        }
        (numerator, denominator) = (10 * numerator + u32::from(byte - b'0'), 10 * denominator);
    }
    None
}

/// Parses a value. It goes through `f64`, as in scikit-learn's reader, so that both give the same
/// bits.
pub fn any_value(text: &[u8]) -> Option<f32> {
    fast_float2::parse::<f64, _>(text).ok().map(|value| value as f32)
}

pub fn any_pair(word: &[u8]) -> Option<(u64, f32)> {
    let colon = memchr::memchr(b':', word)?;
    Some((str::from_utf8(&word[..colon]).ok()?.parse().ok()?, any_value(&word[colon + 1..])?))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn so_are_short_fractions(value in "0\\.[0-9]{0,10}") {
            let pair = plain_pair(format!("7:{value} 8:0.12345").as_bytes(), 0);
            prop_assert_eq!(pair, Some((7, value.parse::<f64>().unwrap() as f32, value.len() + 3)));
        }

        #[test]
        fn pairs_are_read_as_the_standard_library_reads_them(
            word in "[0-9]{0,22}:[-+]?[0-9]{0,22}[.eé]?[0-9]{0,22}"
        ) {
            let (index, value) = word.split_once(':').unwrap();
            let expected = index.parse::<u64>().ok().zip(value.parse::<f64>().ok());
            let expected = expected.map(|(index, value)| (index, value as f32));
            let quick = plain_pair(word.as_bytes(), 0).map(|(index, value, _)| (index, value));
            prop_assert_eq!(any_pair(word.as_bytes()), expected);
            prop_assert!(quick == expected || index.len() > 19);
        }
    }
}
