//! The short forms in which an example block's normalizers are stored, and its partial sums are
//! sent.
//!
//! Both are lossless. `journal/normalizers.md` has the measurements behind them.

use bytemuck::{cast_slice, pod_read_unaligned};
use rotamax_base::{Error, Result};

use crate::{Normalizer, PartialSum, Summing};

/// Stands for a normalizer that has no code, and is stored in full.
const ESCAPE: u16 = u16::MAX;
const CODE_BYTES: usize = size_of::<u16>();
const FULL_BYTES: usize = size_of::<Normalizer>();

/// Partial sums are sent in groups of this many, which have 64 words of 16 bits.
const SUMS_IN_A_GROUP: usize = 16;

/// Returns the stored form of one example block's normalizers. It has at most 8 bytes for each.
///
/// Those that only make room for the blend's sums are blank. They are left out, and the form then ends with
/// their number and a zero, which gives it an odd length.
pub fn pack_normalizers(normalizers: &[Normalizer]) -> Vec<u8> {
    let blanks = normalizers.iter().rev().take_while(|&&it| it == Normalizer::holding(0.0)).count();
    let mut bytes = pack_without_blanks(&normalizers[..normalizers.len() - blanks]);
    if blanks > 0 {
        bytes.extend((blanks as u32).to_le_bytes().into_iter().chain([0]));
    }
    bytes
}

/// Reads what [`pack_normalizers`] wrote for an example block that has this `count` of normalizers.
pub fn unpack_normalizers(bytes: &[u8], count: usize) -> Result<Vec<Normalizer>> {
    let (bytes, blanks) = match bytes.split_last_chunk() {
        Some((rest, &[a, b, c, d, 0])) if bytes.len() % 2 == 1 => {
            (rest, u32::from_le_bytes([a, b, c, d]))
        }
        _ => (bytes, 0),
    };
    let mut normalizers = unpack_without_blanks(bytes, count.saturating_sub(blanks as usize))?;
    normalizers.resize(count, Normalizer::holding(0.0));
    Ok(normalizers)
}

/// The usual form is each row's [`Normalizer::code`] or `u16::MAX`, followed by the escaped
/// normalizers in full. If that would save nothing, all are written in full. The length tells
/// which.
fn pack_without_blanks(normalizers: &[Normalizer]) -> Vec<u8> {
    let codes = Vec::from_iter(normalizers.iter().map(|it| it.code().unwrap_or(ESCAPE)));
    let escaped = normalizers.iter().zip(&codes).filter(|&(_, &code)| code == ESCAPE);
    let escaped = Vec::from_iter(escaped.map(|(&normalizer, _)| normalizer));
    if size_of_val(&*codes) + size_of_val(&*escaped) >= size_of_val(normalizers) {
        return cast_slice(normalizers).to_vec();
    }
    [cast_slice(&codes), cast_slice::<_, u8>(&escaped)].concat()
}

fn unpack_without_blanks(bytes: &[u8], rows: usize) -> Result<Vec<Normalizer>> {
    if bytes.len() == rows * FULL_BYTES {
        return Ok(bytes.chunks_exact(FULL_BYTES).map(pod_read_unaligned).collect());
    }
    let damaged = || {
        Error::damaged(format!(
            "the stored normalizers have the wrong length for a block of {rows} rows"
        ))
    };
    let (codes, escaped) = bytes.split_at_checked(rows * CODE_BYTES).ok_or_else(damaged)?;
    let codes = codes.as_chunks().0.iter().map(|&code| u16::from_le_bytes(code));
    if codes.clone().filter(|&code| code == ESCAPE).count() * FULL_BYTES != escaped.len() {
        return Err(damaged());
    }
    let mut normalizers = Vec::from_iter(codes.clone().map(Normalizer::from_code));
    let places = codes.enumerate().filter(|&(_, code)| code == ESCAPE);
    for (full, (row, _)) in escaped.chunks_exact(FULL_BYTES).zip(places) {
        normalizers[row] = pod_read_unaligned(full);
    }
    Ok(normalizers)
}

/// Appends one example block's partial sums to `out`, in at most 9 bytes for each and 8 more.
///
/// One slice replica's partial sums are mostly zeros: its share of a row's mass is small, and most
/// rows' true classes are scored elsewhere. So each group of partial sums is written as a `u64`
/// with a bit for each 16-bit word that is not zero, and then those words.
pub fn pack_partial_sums(partial_sums: &[PartialSum], out: &mut Vec<u8>) {
    for group in partial_sums.chunks(SUMS_IN_A_GROUP) {
        let (mut mask, mut kept, mut count) = (0_u64, [0_u16; 64], 0);
        for (place, &word) in cast_slice::<_, u16>(group).iter().enumerate() {
            // A branch here could not be predicted.
            kept[count % 64] = word;
            count += usize::from(word != 0);
            mask |= u64::from(word != 0) << place;
        }
        out.extend_from_slice(&mask.to_le_bytes());
        out.extend_from_slice(cast_slice(&kept[..count]));
    }
}

/// Adds the partial sums that [`pack_partial_sums`] wrote to `total`, which must have the same
/// number of rows.
pub fn add_packed_partial_sums(
    total: &mut [PartialSum],
    mut bytes: &[u8],
    summing: Summing,
) -> Result<()> {
    let damaged = || {
        Error::damaged(
            "the partial sums that a slice replica sent have the wrong length for the slice",
        )
    };
    for group in total.chunks_mut(SUMS_IN_A_GROUP) {
        let (mask, rest) = bytes.split_first_chunk().ok_or_else(damaged)?;
        let (mut mask, kept) = (u64::from_le_bytes(*mask), rest);
        let kept_bytes = 2 * mask.count_ones() as usize;
        bytes = kept.get(kept_bytes..).ok_or_else(damaged)?;
        let mut part = [PartialSum::default(); SUMS_IN_A_GROUP];
        let words: &mut [u16] = bytemuck::cast_slice_mut(&mut part);
        for &word in kept[..kept_bytes].as_chunks().0 {
            words[mask.trailing_zeros() as usize % 64] = u16::from_le_bytes(word);
            mask &= mask - 1;
        }
        PartialSum::add_all(group, &part[..group.len()], summing);
    }
    if bytes.is_empty() { Ok(()) } else { Err(damaged()) }
}

#[cfg(test)]
mod tests {
    use rotamax_kernel::mix;

    use super::*;

    #[test]
    fn rounded_normalizers_take_two_bytes_and_any_others_come_back_too() {
        let fine = |row: u16| Normalizer::new(f32::from(row) * 0.0613 - 15.0, 0.3);
        for (unrounded, bytes) in [(0, 2000), (10, 2080), (749, 7992), (750, 8000), (1000, 8000)] {
            let round = |row| if row < unrounded { fine(row) } else { fine(row).rounded() };
            let normalizers = Vec::from_iter((0..1000).map(round));
            let packed = pack_normalizers(&normalizers);
            assert_eq!(packed.len(), bytes);
            assert_eq!(unpack_normalizers(&packed, 1000).unwrap(), normalizers);
            assert!(unpack_normalizers(&packed[1..], 1000).is_err());
            for (row, normalizer) in (0..).zip(normalizers) {
                assert!((normalizer.log_total() - fine(row).log_total()).abs() < 0.063);
            }
        }
        let blanks = [vec![fine(1)], vec![Normalizer::holding(0.0); 999]].concat();
        assert_eq!(pack_normalizers(&blanks).len(), 13);
        assert_eq!(unpack_normalizers(&pack_normalizers(&blanks), 1000).unwrap(), blanks);
        let huge = Normalizer::new(300.01, 0.3);
        assert_eq!((huge.rounded(), huge.code()), (huge, None));
    }

    #[test]
    fn packed_partial_sums_add_up_as_plain_ones_do() {
        let masks = [0, 0xffff, 0xffff_0000_ffff, u64::MAX];
        for (rows, mask) in [0, 1, 16, 1001].into_iter().flat_map(|n| masks.map(|it| (n, it))) {
            let partial_sum = |seed: u64| bytemuck::cast::<u64, PartialSum>(mix(seed) & mask);
            let [mut total, part] =
                [0, 5000].map(|at| Vec::from_iter((at..at + rows).map(partial_sum)));
            let (mut expected, mut packed) = (total.clone(), Vec::new());
            PartialSum::add_all(&mut expected, &part, Summing::Fixed);
            pack_partial_sums(&part, &mut packed);
            add_packed_partial_sums(&mut total, &packed, Summing::Fixed).unwrap();
            assert_eq!(total, expected);
            assert!(packed.len() as u64 <= rows * u64::from(mask.count_ones() / 8 + 1) + 8);
            packed.push(0);
            assert!(add_packed_partial_sums(&mut total, &packed, Summing::Fixed).is_err());
        }
    }
}
