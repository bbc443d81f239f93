//! Objects with a section for each of a run of example blocks: normalizers, and ingest's runs.
//! They begin with the offset of each section and of the end, as little-endian `u64`, so that a
//! reader can fetch just the sections that it needs.

use std::ops::Range;

use rotamax_algorithm::Normalizer;
use rotamax_base::Buffer;
use rotamax_protocol::{Failure, Located, Span};

use crate::{Node, slice::HeldSlice};

pub(crate) const OFFSET_BYTES: usize = size_of::<u64>();

/// Where the offsets of these sections are, and of their end.
pub(crate) fn index_range(sections: Range<u32>) -> Range<u64> {
    u64::from(sections.start) * OFFSET_BYTES as u64
        ..(u64::from(sections.end) + 1) * OFFSET_BYTES as u64
}

/// An object whose sections, all zeros, start at these offsets from the first. The last is their end.
pub(crate) fn zeroed(starts: &[usize]) -> Buffer {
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
pub(crate) fn body_mut(object: &mut Buffer) -> &mut [u8] {
    let first: u64 = bytemuck::pod_read_unaligned(&object[..OFFSET_BYTES]);
    &mut object[first as usize..]
}

impl Node {
    /// The normalizers that a span has for the slice, by example block, and the first block's number.
    pub(crate) async fn read_normalizers(
        &self,
        span: &Span<Located>,
        slice: &HeldSlice,
    ) -> Result<(u32, Vec<Vec<Normalizer>>), Failure> {
        let Range { start, end } = slice.blocks();
        let blocks = span.blocks.start.max(start)..span.blocks.end.min(end);
        let bytes_of = |block| slice.examples(block).rows() * size_of::<Normalizer>();
        let bytes: usize = blocks.clone().map(bytes_of).sum();
        let first = if blocks.start == span.blocks.start {
            index_range(0..span.blocks.len() as u32).end
        } else {
            let offset = index_range(blocks.start - span.blocks.start..0).start;
            let range = offset..offset + OFFSET_BYTES as u64;
            let entry = self.read_part(&span.object, range, Buffer::zeroed(OFFSET_BYTES)).await?;
            bytemuck::pod_read_unaligned(&entry)
        };
        let body = self
            .read_part(&span.object, first..first + bytes as u64, Buffer::zeroed(bytes))
            .await?;
        let mut rest = &body[..];
        let section = |block| {
            let section = rest.split_off(..bytes_of(block)).expect("the lengths add up");
            bytemuck::cast_slice(section).to_vec()
        };
        Ok((blocks.start, blocks.map(section).collect()))
    }
}
