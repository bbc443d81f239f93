//! Objects with a section for each of a run of example blocks: normalizers, and ingest's runs.
//! They begin with the offset of each section and of the end, as little-endian `u64`, so that a
//! reader can fetch just the sections that it needs.

use std::ops::Range;

use bytemuck::cast_slice;
use rotamax_base::{Buffer, Error, Result};
use rotamax_protocol::{Failure, Located, Span};

use crate::Node;

pub(crate) const OFFSET_BYTES: usize = size_of::<u64>();

/// Where the offsets of these sections are, and of their end.
pub(crate) fn index_range(sections: Range<u32>) -> Range<u64> {
    u64::from(sections.start) * OFFSET_BYTES as u64
        ..(u64::from(sections.end) + 1) * OFFSET_BYTES as u64
}

/// An object whose sections, all zeros, start at these offsets from the first. The last is their end.
fn zeroed(starts: &[usize]) -> Buffer {
    let index_bytes = starts.len() * OFFSET_BYTES;
    let mut object = Buffer::zeroed(index_bytes + starts[starts.len() - 1] - starts[0]);
    let index: &mut [u64] = bytemuck::cast_slice_mut(&mut object[..index_bytes]);
    index
        .iter_mut()
        .zip(starts)
        .for_each(|(offset, start)| *offset = (index_bytes + start - starts[0]) as u64);
    object
}

/// All the sections, end to end.
fn body_mut(object: &mut Buffer) -> &mut [u8] {
    let first: u64 = bytemuck::pod_read_unaligned(&object[..OFFSET_BYTES]);
    &mut object[first as usize..]
}

/// An object that has these sections.
pub(crate) fn joined(sections: Vec<Vec<u8>>) -> Buffer {
    let mut starts = vec![0];
    sections.iter().for_each(|section| starts.push(starts[starts.len() - 1] + section.len()));
    let mut object = zeroed(&starts);
    for (section, start) in sections.into_iter().zip(starts) {
        body_mut(&mut object)[start..][..section.len()].copy_from_slice(&section);
    }
    object
}

/// Some consecutive sections that have been read from an object.
pub(crate) struct Sections {
    /// Where each one starts in the object, and where the last one ends.
    offsets: Vec<u64>,
    /// The object's bytes from `first_byte` on.
    bytes: Buffer,
    first_byte: u64,
}

impl Sections {
    /// The section at this place among those that were read.
    pub fn get(&self, place: usize) -> Result<&[u8]> {
        let offset = |place: usize| self.offsets.get(place)?.checked_sub(self.first_byte);
        let section = || self.bytes.get(offset(place)? as usize..offset(place + 1)? as usize);
        section().ok_or_else(garbled)
    }
}

fn garbled() -> Error {
    Error::damaged("an object's sections are not where its index says")
}

impl Node {
    /// Reads a span's sections for these example blocks. A whole span takes only one call.
    pub(crate) async fn read_sections(
        &self,
        span: &Span<Located>,
        blocks: Range<u32>,
    ) -> Result<Sections, Failure> {
        let read = |range: Range<u64>| {
            let into = Buffer::zeroed((range.end - range.start) as usize);
            self.read_part(&span.object, range, into)
        };
        let index = index_range(blocks.start - span.blocks.start..blocks.end - span.blocks.start);
        let object_bytes = span.object.object.bytes;
        if blocks == span.blocks {
            let bytes = read(0..object_bytes).await?;
            let index = bytes.get(..index.end as usize).ok_or_else(garbled)?;
            return Ok(Sections { offsets: cast_slice(index).to_vec(), bytes, first_byte: 0 });
        }
        let offsets: Vec<u64> = cast_slice(&read(index).await?).to_vec();
        let (first_byte, end) = (offsets[0], offsets[blocks.len()]);
        if first_byte > end || end > object_bytes {
            return Err(garbled().into());
        }
        Ok(Sections { offsets, bytes: read(first_byte..end).await?, first_byte })
    }
}
