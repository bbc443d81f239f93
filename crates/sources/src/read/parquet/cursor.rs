//! Reads the integers that Parquet's footers and pages are made of.

use rotamax_base::Error;

/// The error for bytes that end too soon.
pub fn cut_short() -> Error {
    Error::bad_input("the Parquet data is cut short or damaged")
}

/// The bytes that are still to be read. Every method returns `None` if they end too soon.
#[derive(Clone, Copy)]
pub struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    pub fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    pub fn take(&mut self, bytes: u64) -> Option<&'a [u8]> {
        self.0.split_off(..usize::try_from(bytes).ok()?)
    }

    /// Reads an unsigned integer that has seven bits in each byte.
    pub fn varint(&mut self) -> Option<u64> {
        let last = self.0.iter().take(10).position(|byte| byte & 0x80 == 0)?;
        let digits = self.take(last as u64 + 1)?;
        Some(digits.iter().rfold(0, |sum, byte| sum << 7 | u64::from(byte & 0x7f)))
    }

    /// Reads a signed integer, whose sign is the lowest bit of a varint.
    pub fn zigzag(&mut self) -> Option<i64> {
        self.varint().map(|it| (it >> 1).cast_signed() ^ -(it & 1).cast_signed())
    }
}

/// The integer at `index` among some that are packed into `width` bits each, which is at most 32.
/// Bits past the end count as zeros.
#[inline]
pub fn unpacked(packed: &[u8], width: u64, index: u64) -> u32 {
    let (first_bit, mask) = (index * width, (1 << width) - 1);
    let bytes = packed.get(first_bit as usize / 8..).unwrap_or_default();
    let word = bytes.iter().take(5).rfold(0, |word, &byte| word << 8 | u64::from(byte));
    (word >> (first_bit % 8) & mask) as u32
}
