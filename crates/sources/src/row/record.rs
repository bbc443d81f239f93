//! The binary form of a row before its features have numbers. Chunks and files of rows both hold
//! such records end to end.
//!
//! ```text
//! count: u32 | weight: f32 | tag length: u16 | coding: u8 | 0: u8 | tag | keys | values
//! ```
//!
//! Everything is little-endian and unaligned. The tag is the row's label in a file of rows, and its
//! group, if it has one, in a chunk.

use rotamax_algorithm::{RowCoding, RowKey};
use rotamax_base::{Error, Result};

/// The bytes of a record before its tag.
pub const HEADER_BYTES: usize = 12;

/// One record, whose keys and values have not been unpacked yet.
#[derive(Clone, Copy)]
pub struct Record<'a> {
    /// The row's label, or whatever stands for it.
    pub tag: &'a [u8],
    /// The row's sample weight.
    pub weight: f32,
    /// The number of non-zeros.
    pub count: usize,
    coding: RowCoding,
    nonzeros: &'a [u8],
}

/// Appends a record to `out`.
pub fn write<K: RowKey>(out: &mut Vec<u8>, tag: &[u8], weight: f32, keys: &[K], values: &[f32]) {
    let [c0, c1, c2, c3] = u32::try_from(keys.len()).expect("rows are bounded").to_le_bytes();
    let [w0, w1, w2, w3] = weight.to_le_bytes();
    let [t0, t1] = u16::try_from(tag.len()).expect("labels are bounded").to_le_bytes();
    out.extend_from_slice(&[c0, c1, c2, c3, w0, w1, w2, w3, t0, t1, 0, 0]);
    let header_end = out.len();
    out.extend_from_slice(tag);
    let coding = RowCoding::write(keys, values, out);
    out[header_end - 2] = coding.to_byte();
}

/// Returns the length of the rest of the record that has this header.
#[inline]
pub fn body_bytes(header: &[u8; HEADER_BYTES]) -> Result<usize> {
    let (count, tag_bytes, coding) = read_header(header)?;
    Ok(tag_bytes + coding.stored_bytes(count))
}

#[inline]
fn read_header(header: &[u8; HEADER_BYTES]) -> Result<(usize, usize, RowCoding)> {
    let [c0, c1, c2, c3, _, _, _, _, t0, t1, coding, _] = *header;
    let coding = RowCoding::from_byte(coding).ok_or_else(damaged)?;
    Ok((u32::from_le_bytes([c0, c1, c2, c3]) as usize, u16::from_le_bytes([t0, t1]).into(), coding))
}

/// The error for bytes that are not a whole record.
pub fn damaged() -> Error {
    Error::damaged("the parsed rows are damaged")
}

impl<'a> Record<'a> {
    /// Takes the first record off the front of `bytes`.
    #[inline]
    pub fn take(bytes: &mut &'a [u8]) -> Result<Self> {
        let (header, body) = bytes.split_first_chunk().ok_or_else(damaged)?;
        let (count, tag_bytes, coding) = read_header(header)?;
        let length = tag_bytes + coding.stored_bytes(count);
        let (body, rest) = body.split_at_checked(length).ok_or_else(damaged)?;
        *bytes = rest;
        let (tag, nonzeros) = body.split_at(tag_bytes);
        let weight = bytemuck::pod_read_unaligned(&header[4..8]);
        Ok(Self { tag, weight, count, coding, nonzeros })
    }

    /// Overwrites `keys` and `values` with those of the record.
    #[inline]
    pub fn unpack<K: RowKey>(&self, keys: &mut Vec<K>, values: &mut Vec<f32>) {
        self.coding.read(self.count, self.nonzeros, keys, values);
    }
}
