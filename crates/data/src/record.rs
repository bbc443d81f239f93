//! The bytes of one row between the steps of ingest. Chunks and runs are records end to end.
//!
//! ```text
//! count: u32 | weight: f32 | tag length: u16 | key width: u8 | one value: u8 | tag | keys | values
//! ```
//!
//! Everything is little-endian and unaligned. The tag is whatever the step needs to carry.

use rotamax_base::{Error, Result};

pub const HEADER_BYTES: usize = 12;
const PREFETCHED_LINES: usize = 6;

#[derive(Clone, Copy)]
pub struct Record<'a> {
    pub tag: &'a [u8],
    pub weight: f32,
    pub count: usize,
    key_bytes: usize,
    keys: &'a [u8],
    values: &'a [u8],
}

/// A key as wide as its reader wants it.
pub trait Key: Copy + Default + Into<u64> + std::ops::BitOr<Output = Self> {
    fn narrowed(key: u64) -> Self;
}

impl Key for u64 {
    fn narrowed(key: u64) -> Self {
        key
    }
}

impl Key for u32 {
    fn narrowed(key: u64) -> Self {
        key as u32
    }
}

pub fn write<K: Key>(out: &mut Vec<u8>, tag: &[u8], weight: f32, keys: &[K], values: &[f32]) {
    assert_eq!(keys.len(), values.len());
    let key_bytes = match keys.iter().fold(K::default(), |bits, &key| bits | key).into() {
        0..=0xffff => 2,
        0x1_0000..=0xffff_ffff => 4,
        _ => 8,
    };
    let one_value = values.len() > 1 && values.iter().all(|&value| value == values[0]);
    out.extend(u32::try_from(keys.len()).expect("rows are bounded").to_le_bytes());
    out.extend(weight.to_le_bytes());
    out.extend(u16::try_from(tag.len()).expect("labels are bounded").to_le_bytes());
    out.extend([key_bytes, one_value.into()]);
    out.extend_from_slice(tag);
    match key_bytes {
        2 => out.extend(keys.iter().flat_map(|&key| (key.into() as u16).to_le_bytes())),
        4 => out.extend(keys.iter().flat_map(|&key| (key.into() as u32).to_le_bytes())),
        _ => out.extend(keys.iter().flat_map(|&key| key.into().to_le_bytes())),
    }
    let stored = if one_value { &values[..1] } else { values };
    out.extend(stored.iter().flat_map(|value| value.to_le_bytes()));
}

/// The lengths of a record's tag, keys and values.
#[inline]
pub fn lengths(header: &[u8; HEADER_BYTES]) -> Result<[usize; 3]> {
    let [c0, c1, c2, c3, _, _, _, _, t0, t1, key_bytes, one_value] = *header;
    let count = u32::from_le_bytes([c0, c1, c2, c3]) as usize;
    if !matches!((key_bytes, one_value), (2 | 4 | 8, 0 | 1)) {
        return Err(damaged());
    }
    let values = if one_value == 1 { 1 } else { count };
    Ok([u16::from_le_bytes([t0, t1]).into(), count * usize::from(key_bytes), values * 4])
}

pub fn damaged() -> Error {
    Error::damaged("the parsed rows are damaged")
}

impl<'a> Record<'a> {
    /// Takes the first record off the front of `bytes`.
    #[inline]
    pub fn take(bytes: &mut &'a [u8]) -> Result<Self> {
        let (header, body) = bytes.split_first_chunk().ok_or_else(damaged)?;
        let [tag, keys, values] = lengths(header)?;
        let (body, rest) = body.split_at_checked(tag + keys + values).ok_or_else(damaged)?;
        *bytes = rest;
        let [c0, c1, c2, c3, w0, w1, w2, w3, _, _, key_bytes, _] = *header;
        Ok(Self {
            tag: &body[..tag],
            weight: f32::from_le_bytes([w0, w1, w2, w3]),
            count: u32::from_le_bytes([c0, c1, c2, c3]) as usize,
            key_bytes: key_bytes.into(),
            keys: &body[tag..tag + keys],
            values: &body[tag + keys..],
        })
    }

    /// Replaces what `keys` and `values` hold.
    pub fn unpack<K: Key>(&self, keys: &mut Vec<K>, values: &mut Vec<f32>) {
        keys.clear();
        match self.key_bytes {
            2 => keys.extend(each(self.keys).map(|b| K::narrowed(u16::from_le_bytes(b).into()))),
            4 => keys.extend(each(self.keys).map(|b| K::narrowed(u32::from_le_bytes(b).into()))),
            _ => keys.extend(each(self.keys).map(|b| K::narrowed(u64::from_le_bytes(b)))),
        }
        values.clear();
        values.extend(each(self.values).map(f32::from_le_bytes));
        if let [only] = values[..] {
            values.resize(self.count, only);
        }
    }
}

/// Asks for the start of `bytes`. Records are found by following lengths or a shuffle, so without
/// this every one is a wait for memory.
#[inline]
pub fn prefetch(bytes: &[u8]) {
    #[cfg(target_arch = "x86_64")]
    for line in bytes.chunks(64).take(PREFETCHED_LINES) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: a prefetch is only a hint, and every x86-64 has SSE.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(line.as_ptr().cast()) };
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = (bytes, PREFETCHED_LINES);
}

fn each<const N: usize>(bytes: &[u8]) -> impl Iterator<Item = [u8; N]> {
    bytes.as_chunks().0.iter().copied()
}
