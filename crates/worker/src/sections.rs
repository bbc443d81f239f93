//! Objects with a section for each of a run of example blocks: mass, normalizers and ingest's runs.
//! They begin with the offset of each section and of the end, as little-endian `u64`, so that a
//! reader can fetch just the sections that it needs.

use std::ops::Range;

use rotamax_base::{Buffer, Error};
use rotamax_protocol::{Failure, Located, Span};

use crate::{Node, seat::Seat};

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

pub(crate) fn overlap(a: &Range<u32>, b: &Range<u32>) -> Range<u32> {
    a.start.max(b.start)..a.end.min(b.end)
}

impl Node {
    /// What a span has of the example blocks `within`, and where that lies among their rows.
    pub(crate) async fn read_span(
        &self,
        span: &Span<Located>,
        seat: &Seat,
        within: &Range<u32>,
    ) -> Result<(Buffer, Range<usize>), Failure> {
        let blocks = overlap(&span.blocks, within);
        let place = seat.place(&blocks, within);
        let range = index_range(blocks.start - span.blocks.start..blocks.end - span.blocks.start);
        let index = Buffer::zeroed((range.end - range.start) as usize);
        let index = self.read_part(&span.object, range, index).await?;
        let index: &[u64] = bytemuck::cast_slice(&index);
        let range = index[0]..index[index.len() - 1];
        if range.end.checked_sub(range.start) != Some(place.len() as u64) {
            return Err(Error::damaged(format!(
                "{:?} has other rows than the slice",
                span.object.object.digest
            ))
            .into());
        }
        Ok((self.read_part(&span.object, range, Buffer::zeroed(place.len())).await?, place))
    }
}
