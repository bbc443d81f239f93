//! Spells out the decimals that are too wide for an `i128`, as BigQuery's are.

use super::meaning::MOST_NARROW_DIGITS;

/// No decimal of 76 digits takes more bytes.
pub(super) const MOST_BYTES: usize = 32;

/// Spells `digits / 10^places`. `digits` is big-endian, in two's complement.
///
/// A fraction that a narrow decimal could hold keeps its last zeros, so that both give one label. A longer
/// one loses them, because it would otherwise not be known for a number.
pub(super) fn spell(digits: &[u8], places: usize) -> Vec<u8> {
    let (is_negative, mut magnitude) =
        (digits.first().is_some_and(|&it| it >= 0x80), digits.to_vec());
    if is_negative {
        let mut carries = true;
        for byte in magnitude.iter_mut().rev() {
            (*byte, carries) = (!*byte).overflowing_add(carries.into());
        }
    }
    let (mut backwards, mut place) = (Vec::new(), 0);
    while place <= places || magnitude.iter().any(|&byte| byte != 0) {
        let mut remainder = 0;
        for byte in &mut magnitude {
            let dividend = remainder << 8 | u16::from(*byte);
            (*byte, remainder) = ((dividend / 10) as u8, dividend % 10);
        }
        backwards.extend((place == places).then_some(b'.'));
        backwards.push(b'0' + remainder as u8);
        place += 1;
    }
    let zeros = backwards.iter().take_while(|&&it| it == b'0').count();
    if zeros == places {
        backwards.drain(..=places);
    } else if place > MOST_NARROW_DIGITS as usize {
        backwards.drain(..zeros);
    }
    backwards.extend(is_negative.then_some(b'-'));
    backwards.reverse();
    backwards
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_decimal_keeps_every_digit() {
        for (digits, places, text) in [
            (0, 3, "0"),
            (12_500, 3, "12.500"),
            (5 * 10_i128.pow(37), 38, "0.5"),
            (-5, 3, "-0.005"),
            (-25_600, 1, "-2560"),
            (7, 0, "7"),
        ] {
            assert_eq!(spell(&i128::to_be_bytes(digits), places), text.as_bytes());
        }
        let two_to_the_128th = [&[1][..], &[0; 16]].concat();
        assert_eq!(spell(&two_to_the_128th, 38), b"3.40282366920938463463374607431768211456");
    }
}
