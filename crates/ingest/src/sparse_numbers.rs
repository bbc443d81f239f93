//! A short form for a list of numbers, of which many are zero and the others of much the same size. The shards'
//! replies are such lists.
//!
//! It has the list's length and the width of its largest number. Then comes a bit for each number, which says
//! whether it is not zero, and then those that are not, each in that many bits.

use rotamax_algorithm::varint;

/// Appends the short form of `numbers`, and leaves them in no useful state.
pub(crate) fn write(numbers: &mut [u32], out: &mut Vec<u8>) {
    varint::write(out, numbers.len() as u64);
    let width = (u32::BITS - numbers.iter().fold(0, |all, it| all | it).leading_zeros()) as usize;
    out.push(width as u8);
    if width == 0 {
        return;
    }
    let bits = |eight: &[u32]| eight.iter().rfold(0, |bits, &it| 2 * bits + u8::from(it != 0));
    let (eights, rest) = numbers.as_chunks::<8>();
    out.extend(eights.iter().map(|it| bits(it)).chain((!rest.is_empty()).then(|| bits(rest))));
    let mut count = 0;
    for place in 0..numbers.len() {
        let number = numbers[place];
        numbers[count] = number;
        count += usize::from(number != 0);
    }
    let (start, bytes) = (out.len(), (count * width).div_ceil(8));
    out.resize(start + bytes + 8, 0);
    let (packed, mut end, mut pending, mut pending_bits) = (&mut out[start..], 0, 0_u64, 0);
    for &number in &numbers[..count] {
        (pending, pending_bits) =
            (pending | u64::from(number) << pending_bits, pending_bits + width);
        packed[end..end + 8].copy_from_slice(&pending.to_le_bytes());
        (end, pending) = (end + pending_bits / 8, pending >> (pending_bits & !7));
        pending_bits %= 8;
    }
    out.truncate(start + bytes);
}

/// A list that [`write`] has written.
#[derive(Clone, Copy)]
pub(crate) struct SparseNumbers<'a> {
    /// How many numbers there are, with the zeros.
    pub count: usize,
    width: usize,
    present: &'a [u8],
    packed: &'a [u8],
}

impl<'a> SparseNumbers<'a> {
    /// Takes a list off the front of `bytes`.
    pub fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let count = varint::take(bytes)? as usize;
        let width = Some(usize::from(*bytes.split_off_first()?)).filter(|&it| it <= 32)?;
        let present = bytes.split_off(..if width == 0 { 0 } else { count.div_ceil(8) })?;
        let nonzeros: usize = present.iter().map(|it| it.count_ones() as usize).sum();
        let packed = bytes.split_off(..(nonzeros * width).div_ceil(8))?;
        Some(Self { count, width, present, packed })
    }

    /// Calls `visit` with the place and the value of each number that is not zero, in order.
    #[inline(always)]
    pub fn try_for_each<E>(
        self,
        mut visit: impl FnMut(usize, u32) -> Result<(), E>,
    ) -> Result<(), E> {
        let (mask, mut bit) = (((1_u64 << self.width) - 1) as u32, 0);
        for first in (0..self.present.len()).step_by(8) {
            let mut present = word_at(self.present, first);
            while present != 0 {
                let number = (word_at(self.packed, bit / 8) >> (bit % 8)) as u32 & mask;
                visit(8 * first + present.trailing_zeros() as usize, number)?;
                (present, bit) = (present & (present - 1), bit + self.width);
            }
        }
        Ok(())
    }
}

/// The eight bytes from `start` on, with zeros after the last.
#[inline(always)]
fn word_at(bytes: &[u8], start: usize) -> u64 {
    match bytes[start..].first_chunk() {
        Some(&eight) => u64::from_le_bytes(eight),
        None => bytes[start..].iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_list_is_read_back(
            numbers in prop::collection::vec(prop_oneof![Just(0), any::<u32>()], 0..300),
            shift in 0..=32_u32,
        ) {
            let numbers = Vec::from_iter(numbers.iter().map(|it| it.unbounded_shr(shift)));
            let mut bytes = Vec::new();
            write(&mut numbers.clone(), &mut bytes);
            bytes.push(7);
            let mut rest = &bytes[..];
            let list = SparseNumbers::take(&mut rest).unwrap();
            let mut read = vec![0; list.count];
            list.try_for_each(|place, number| read.get_mut(place).map(|it| *it = number).ok_or(())).unwrap();
            prop_assert_eq!((read, rest), (numbers, &[7][..]));
        }
    }
}
