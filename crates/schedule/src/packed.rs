//! A class block as it is stored and sent: without its rows of zeros.
//!
//! ```text
//! header | intercepts | directory: an entry for every 32 features | the rows that are not zero
//! ```
//!
//! The unpacked block has the same front and all its rows, so either becomes the other in place.

use std::ops::Range;

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut, pod_read_unaligned};
use rotamax_base::{Buffer, Error, Result};
use rotamax_math::MAX_WIDTH;

use crate::{ClassBlock, class_block::is_zero};

pub(crate) const MAGIC: [u8; 4] = *b"rmw1";
const HEADER_BYTES: usize = size_of::<Header>();
const ENTRY_FEATURES: usize = u32::BITS as usize;

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Header {
    pub magic: [u8; 4],
    pub index: u32,
    pub width: u32,
    pub classes: u32,
    pub features: u32,
    pub stored_rows: u32,
    /// The L2 factor: the true weights are the stored ones times this. It is 1 between laps.
    pub scale: f64,
}

impl Header {
    pub fn regions(&self) -> Regions {
        Regions::new(self.features, self.width)
    }

    pub fn class_range(&self) -> Range<u32> {
        self.index * self.width..self.index * self.width + self.classes
    }
}

/// Which of 32 features have a stored row, and how many rows are stored before them.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Entry {
    rows_before: u32,
    present: u32,
}

/// Byte offsets in a block.
#[derive(Clone, Copy)]
pub(crate) struct Regions {
    row_bytes: usize,
    entries: usize,
    pub rows: usize,
}

impl Regions {
    pub fn new(features: u32, width: u32) -> Self {
        let row_bytes = width as usize * size_of::<f32>();
        let entries = (features as usize).div_ceil(ENTRY_FEATURES);
        // Processors fetch cache lines in aligned pairs, so a row should not straddle two pairs.
        let rows = (HEADER_BYTES + row_bytes + entries * size_of::<Entry>()).next_multiple_of(128);
        Self { row_bytes, entries, rows }
    }

    pub fn intercepts(&self) -> Range<usize> {
        HEADER_BYTES..HEADER_BYTES + self.row_bytes
    }

    fn directory(&self) -> Range<usize> {
        self.intercepts().end..self.intercepts().end + self.entries * size_of::<Entry>()
    }

    pub fn end(&self, rows: u32) -> usize {
        self.rows + rows as usize * self.row_bytes
    }
}

fn damaged() -> Error {
    Error::damaged("these bytes are not a class block")
}

/// The front of a packed block, which says where to read the rest without unpacking it.
#[derive(Clone, Copy, Debug)]
pub struct PackedHeader(Header);

impl PackedHeader {
    pub const BYTES: usize = HEADER_BYTES;

    /// Reads the first [`Self::BYTES`] bytes.
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        let header: Header = pod_read_unaligned(bytes.get(..HEADER_BYTES).ok_or_else(damaged)?);
        let sound = header.magic == MAGIC
            && header.width.is_power_of_two()
            && header.width as usize <= MAX_WIDTH
            && (1..=header.width).contains(&header.classes)
            && header.index < u32::MAX / header.width
            && header.stored_rows <= header.features
            && header.scale > 0.0
            && header.scale <= 1.0;
        if sound { Ok(Self(header)) } else { Err(damaged()) }
    }

    pub fn index(&self) -> u32 {
        self.0.index
    }

    pub fn classes(&self) -> Range<u32> {
        self.0.class_range()
    }

    pub fn features(&self) -> u32 {
        self.0.features
    }

    pub fn packed_bytes(&self) -> usize {
        self.0.regions().end(self.0.stored_rows)
    }

    pub fn unpacked_bytes(&self) -> usize {
        self.0.regions().end(self.0.features)
    }

    /// How many `f32`s a stored row has. The last class block may use fewer.
    pub fn width(&self) -> usize {
        self.0.width as usize
    }

    /// Where all the stored rows are.
    pub fn rows_range(&self) -> Range<usize> {
        self.0.regions().rows..self.packed_bytes()
    }

    /// Where the intercepts are: an `f32` for each class.
    pub fn intercepts_range(&self) -> Range<usize> {
        HEADER_BYTES..HEADER_BYTES + self.0.classes as usize * size_of::<f32>()
    }

    /// Where the bytes are that [`Self::row_range`] needs for this feature.
    pub fn entry_range(&self, feature: u32) -> Range<usize> {
        assert!(feature < self.0.features, "there is no feature {feature}");
        let entry = feature as usize / ENTRY_FEATURES;
        let start = self.0.regions().directory().start + entry * size_of::<Entry>();
        start..start + size_of::<Entry>()
    }

    /// Where a feature's weights are, an `f32` for each class, or `None` if they are all zero.
    pub fn row_range(&self, feature: u32, entry: &[u8]) -> Result<Option<Range<usize>>> {
        let entry: Entry = bytemuck::try_pod_read_unaligned(entry).map_err(|_| damaged())?;
        let bit = 1 << (feature as usize % ENTRY_FEATURES);
        if entry.present & bit == 0 {
            return Ok(None);
        }
        let row = entry.rows_before.saturating_add((entry.present & (bit - 1)).count_ones());
        if row >= self.0.stored_rows {
            return Err(damaged());
        }
        let start = self.0.regions().end(row);
        Ok(Some(start..start + self.0.classes as usize * size_of::<f32>()))
    }
}

impl ClassBlock {
    /// Squeezes out the rows of zeros, in place. The buffer keeps its capacity.
    pub fn pack(self) -> Buffer {
        let Self { mut header, mut buffer } = self;
        let (regions, width) = (header.regions(), header.width as usize);
        let (directory, rows) = split(&mut buffer, regions);
        let mut stored = 0;
        for (entry, first) in directory.iter_mut().zip((0..).step_by(ENTRY_FEATURES)) {
            let group = rows[first * width..].chunks_exact(width).take(ENTRY_FEATURES);
            let present = group.rev().fold(0, |bits, row| bits << 1 | u32::from(!is_zero(row)));
            *entry = Entry { rows_before: stored as u32, present };
            for run in runs(present) {
                if stored != first + run.start {
                    let from = (first + run.start) * width..(first + run.end) * width;
                    rows.copy_within(from, stored * width);
                }
                stored += run.len();
            }
        }
        header.stored_rows = stored as u32;
        buffer[..HEADER_BYTES].copy_from_slice(bytemuck::bytes_of(&header));
        buffer.set_len(regions.end(header.stored_rows));
        buffer
    }

    /// Undoes [`Self::pack`], in place. The buffer needs a capacity of
    /// [`Layout::block_buffer_bytes`](crate::Layout::block_buffer_bytes).
    pub fn unpack(mut buffer: Buffer) -> Result<Self> {
        let packed = PackedHeader::parse(&buffer)?;
        let (header, regions) = (packed.0, packed.0.regions());
        if buffer.len() != packed.packed_bytes()
            || !is_sound(cast_slice(&buffer[regions.directory()]), &header)
        {
            return Err(damaged());
        }
        if buffer.capacity() < packed.unpacked_bytes() {
            return Err(Error::damaged("a class block is too large for its buffer"));
        }
        buffer.set_len(packed.unpacked_bytes());
        let (directory, rows) = split(&mut buffer, regions);
        spread(directory, rows, header.width as usize);
        Ok(Self { header, buffer })
    }

    /// Unpacks a copy, in a buffer of its own.
    pub fn from_packed(bytes: &[u8]) -> Result<Self> {
        let header = PackedHeader::parse(bytes)?;
        if bytes.len() != header.packed_bytes() {
            return Err(damaged());
        }
        let mut buffer = Buffer::zeroed(header.unpacked_bytes());
        buffer.set_len(bytes.len());
        buffer.copy_from_slice(bytes);
        Self::unpack(buffer)
    }
}

fn split(buffer: &mut [u8], regions: Regions) -> (&mut [Entry], &mut [f32]) {
    let (front, rows) = buffer.split_at_mut(regions.rows);
    (cast_slice_mut(&mut front[regions.directory()]), cast_slice_mut(rows))
}

fn is_sound(directory: &[Entry], header: &Header) -> bool {
    let stored = directory.iter().try_fold(0, |stored: u32, entry| {
        stored.checked_add(entry.present.count_ones()).filter(|_| entry.rows_before == stored)
    });
    let unused_bits = directory.len() * ENTRY_FEATURES - header.features as usize;
    stored == Some(header.stored_rows)
        && directory.last().is_none_or(|last| last.present.leading_zeros() as usize >= unused_bits)
}

/// Moves each stored row to its feature's place, last first, and zeroes the rows between.
fn spread(directory: &[Entry], rows: &mut [f32], width: usize) {
    let mut settled_from = rows.len();
    for (group, entry) in directory.iter().enumerate().rev() {
        let mut stored = (entry.rows_before + entry.present.count_ones()) as usize;
        for run in runs(entry.present.reverse_bits()) {
            let first = (group + 1) * ENTRY_FEATURES - run.end;
            stored -= run.len();
            if stored != first {
                rows.copy_within(stored * width..(stored + run.len()) * width, first * width);
            }
            rows[(first + run.len()) * width..settled_from].fill(0.0);
            settled_from = first * width;
        }
    }
    rows[..settled_from].fill(0.0);
}

/// The runs of set bits, lowest first.
fn runs(bits: u32) -> impl Iterator<Item = Range<usize>> {
    let mut bits = u64::from(bits);
    std::iter::from_fn(move || {
        if bits == 0 {
            return None;
        }
        let start = bits.trailing_zeros();
        let end = start + (bits >> start).trailing_ones();
        bits = bits >> end << end;
        Some(start as usize..end as usize)
    })
}
