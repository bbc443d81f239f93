//! A class block as it is stored and sent.
//!
//! ```text
//! header | intercepts | directory: an entry for each group of features, and an end | the groups
//! ```
//!
//! The unpacked block has the same front and then all its rows. No group is larger packed than
//! unpacked, so either form becomes the other in place. Weights that tiles keep as counts fill
//! only half the rows' room, and are packed and unpacked by way of the other half.

use std::ops::Range;

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut, pod_read_unaligned};
use multiversion::multiversion;
use rotamax_base::{Buffer, Error, Result};
use rotamax_kernel::{Form, MAX_WIDTH};

use crate::{
    ClassBlock,
    group::{Codec, GROUP_FEATURES, MAX_GROUP_WEIGHTS, present_rows},
};

pub(crate) const MAGIC: [u8; 8] = *b"rmxblok1";
const HEADER_BYTES: usize = size_of::<Header>();
const WORD_BYTES: usize = 4;

/// The directory counts words in 32 bits.
pub(crate) const MAX_BLOCK_BYTES: u64 = u32::MAX as u64 * WORD_BYTES as u64;

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Header {
    pub magic: [u8; 8],
    pub index: u32,
    pub width: u32,
    pub classes: u32,
    pub features: u32,
    /// The size of all the groups, once they are packed.
    pub packed_words: u32,
    /// Of the grid that the weights are on. Others are stored too, at a higher cost.
    pub spacing: f32,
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

    fn codec(&self) -> Codec {
        Codec { width: self.width as usize, spacing: self.spacing }
    }
}

/// Where a group starts, and which of its features have a row. The next entry says where it ends.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Entry {
    first_word: u32,
    present: u32,
}

/// Byte offsets in a block.
#[derive(Clone, Copy)]
pub(crate) struct Regions {
    row_bytes: usize,
    entries: usize,
    pub rows: usize,
    pub unpacked_end: usize,
}

impl Regions {
    pub fn new(features: u32, width: u32) -> Self {
        let row_bytes = width as usize * size_of::<f32>();
        let entries = (features as usize).div_ceil(GROUP_FEATURES) + 1;
        // Processors fetch cache lines in aligned pairs, so a row should not straddle two pairs.
        let rows = (HEADER_BYTES + row_bytes + entries * size_of::<Entry>()).next_multiple_of(128);
        Self { row_bytes, entries, rows, unpacked_end: rows + features as usize * row_bytes }
    }

    pub fn intercepts(&self) -> Range<usize> {
        HEADER_BYTES..HEADER_BYTES + self.row_bytes
    }

    fn directory(&self) -> Range<usize> {
        self.intercepts().end..self.intercepts().end + self.entries * size_of::<Entry>()
    }

    fn word(&self, word: u32) -> usize {
        self.rows + word as usize * WORD_BYTES
    }
}

fn damaged() -> Error {
    Error::damaged("these bytes are not a class block")
}

/// The front of a packed block, which says where to read the rest without unpacking it.
///
/// Feature `f` is in group `f / GROUP_FEATURES`. To get its weights, read [`Self::entry_range`],
/// give that to [`Self::locate`], read the range that it names, and [`Self::decode`] that.
#[derive(Clone, Copy, Debug)]
pub struct PackedHeader(Header);

/// One group of features in a packed block.
#[derive(Clone, Debug)]
pub struct PackedGroup {
    /// Empty if all its weights are zero.
    pub range: Range<usize>,
    present: u32,
}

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
            && u64::from(header.packed_words)
                <= u64::from(header.features) * u64::from(header.width)
            && header.spacing.is_normal()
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

    /// How many `f32`s a decoded row has. The last class block may use fewer.
    pub fn width(&self) -> usize {
        self.0.width as usize
    }

    pub fn groups(&self) -> usize {
        self.0.regions().entries - 1
    }

    pub fn packed_bytes(&self) -> usize {
        self.0.regions().word(self.0.packed_words)
    }

    pub fn unpacked_bytes(&self) -> usize {
        self.0.regions().unpacked_end
    }

    /// Where the intercepts are: an `f32` for each class.
    pub fn intercepts_range(&self) -> Range<usize> {
        HEADER_BYTES..HEADER_BYTES + self.0.classes as usize * size_of::<f32>()
    }

    pub fn entry_range(&self, group: usize) -> Range<usize> {
        assert!(group < self.groups(), "there is no group {group}");
        let start = self.0.regions().directory().start + group * size_of::<Entry>();
        start..start + 2 * size_of::<Entry>()
    }

    #[inline]
    pub fn locate(&self, entry: &[u8]) -> Result<PackedGroup> {
        let [own, next]: [Entry; 2] =
            bytemuck::try_pod_read_unaligned(entry).map_err(|_| damaged())?;
        let most_words = own.present.count_ones() * self.0.width;
        let fits = next.first_word.checked_sub(own.first_word).is_some_and(|n| n <= most_words);
        if !fits || next.first_word > self.0.packed_words {
            return Err(damaged());
        }
        let regions = self.0.regions();
        let range = regions.word(own.first_word)..regions.word(next.first_word);
        Ok(PackedGroup { range, present: own.present })
    }

    /// Overwrites `rows`, which has [`Self::width`] numbers for each feature of the group.
    #[inline(always)]
    pub fn decode(&self, group: &PackedGroup, bytes: &[u8], rows: &mut [f32]) -> Result<()> {
        self.0.codec().decode(bytes, group.present, rows).ok_or_else(damaged)
    }
}

impl ClassBlock {
    /// Packs the block in place, without loss. The buffer keeps its capacity.
    pub fn pack(mut self) -> Buffer {
        let (codec, mut words) = (self.header.codec(), None);
        if let Form::Counts { .. } = self.form {
            let (directory, rows) = self.directory_and_rows();
            words = pack_counts(codec, directory, rows);
        }
        let packed_words = words.unwrap_or_else(|| {
            self.floats_mut();
            let (directory, rows) = self.directory_and_rows();
            pack_groups(codec, directory, cast_slice_mut(rows))
        });
        let (header, mut buffer) = (Header { packed_words, ..self.header }, self.buffer);
        buffer[..HEADER_BYTES].copy_from_slice(bytemuck::bytes_of(&header));
        buffer.set_len(header.regions().word(packed_words));
        buffer
    }

    fn directory_and_rows(&mut self) -> (&mut [Entry], &mut [u8]) {
        let regions = self.header.regions();
        let (front, rows) = self.buffer.split_at_mut(regions.rows);
        (cast_slice_mut(&mut front[regions.directory()]), rows)
    }

    /// Undoes [`Self::pack`], in place. The buffer needs a capacity of
    /// [`Layout::block_buffer_bytes`](crate::Layout::block_buffer_bytes).
    pub fn unpack(buffer: Buffer) -> Result<Self> {
        Self::unpack_as(buffer, false)
    }

    pub(crate) fn unpack_as(mut buffer: Buffer, wants_counts: bool) -> Result<Self> {
        let header = PackedHeader::parse(&buffer)?;
        if buffer.len() != header.packed_bytes() {
            return Err(damaged());
        }
        if buffer.capacity() < header.unpacked_bytes() {
            return Err(Error::damaged("a class block is too large for its buffer"));
        }
        buffer.set_len(header.unpacked_bytes());
        if wants_counts && let Some(form) = unpack_counts(&header, &mut buffer) {
            return Ok(Self { header: header.0, buffer, form });
        }
        unpack_groups(&header, &mut buffer)?;
        Ok(Self { header: header.0, buffer, form: Form::Fresh })
    }
}

/// As [`pack_groups`]. `None`, with the counts unharmed, if they would take more room packed.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl+avx512dq", "x86_64+avx2"))]
fn pack_counts(codec: Codec, directory: &mut [Entry], rows: &mut [u8]) -> Option<u32> {
    let (front, spare) = rows.split_at_mut(rows.len() / 2);
    let mut groups = cast_slice::<u8, i16>(front).chunks(GROUP_FEATURES * codec.width);
    let (mut packed, mut end) = ([0; MAX_GROUP_WEIGHTS], 0);
    for entry in directory {
        let group = groups.next().unwrap_or_default();
        let present = present_rows(group, codec.width);
        *entry = Entry { first_word: (end / WORD_BYTES) as u32, present };
        let words = codec.encode(group, present, &mut packed);
        let bytes: &[u8] = cast_slice(&packed[..words]);
        spare.get_mut(end..end + bytes.len())?.copy_from_slice(bytes);
        end += bytes.len();
    }
    front[..end].copy_from_slice(&spare[..end]);
    Some((end / WORD_BYTES) as u32)
}

/// `None`, with the block still packed, if it cannot be counts or is damaged.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl+avx512dq", "x86_64+avx2"))]
fn unpack_counts(header: &PackedHeader, block: &mut [u8]) -> Option<Form> {
    let (codec, origin) = (header.0.codec(), header.0.regions().rows);
    let (front, rows) = block.split_at_mut(origin);
    let (counts, spare) = rows.split_at_mut(rows.len() / 2);
    let packed = spare.get_mut(..header.packed_bytes() - origin)?;
    packed.copy_from_slice(&counts[..packed.len()]);
    let (mut largest, mut is_whole) = (0, true);
    let groups = cast_slice_mut::<u8, i16>(counts).chunks_mut(GROUP_FEATURES * codec.width);
    for (index, rows) in groups.enumerate() {
        is_whole &= match header.locate(&front[header.entry_range(index)]) {
            Ok(PackedGroup { range, present }) => {
                let bytes = &packed[range.start - origin..range.end - origin];
                codec.decode(bytes, present, rows).is_some()
            }
            Err(_) => false,
        };
        for count in rows {
            largest = count.unsigned_abs().max(largest);
        }
    }
    let form = Form::counts_up_to(largest, codec.spacing).filter(|_| is_whole);
    if form.is_none() {
        counts[..packed.len()].copy_from_slice(packed);
    }
    form
}

/// Returns how many words at the start of `rows` now hold the groups.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl+avx512dq", "x86_64+avx2"))]
fn pack_groups(codec: Codec, directory: &mut [Entry], rows: &mut [f32]) -> u32 {
    let (mut packed, mut end) = ([0; MAX_GROUP_WEIGHTS], 0);
    let group_weights = GROUP_FEATURES * codec.width;
    for (index, entry) in directory.iter_mut().enumerate() {
        let bound = |group: usize| rows.len().min(group * group_weights);
        let group = &rows[bound(index)..bound(index + 1)];
        *entry = Entry { first_word: end as u32, present: present_rows(group, codec.width) };
        let words = codec.encode(group, entry.present, &mut packed);
        rows[end..end + words].copy_from_slice(cast_slice(&packed[..words]));
        end += words;
    }
    end as u32
}

/// Last group first, so that none is overwritten before it has been read.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl+avx512dq", "x86_64+avx2"))]
fn unpack_groups(header: &PackedHeader, block: &mut [u8]) -> Result<()> {
    let mut packed = [0; MAX_GROUP_WEIGHTS * WORD_BYTES];
    let (regions, mut end) = (header.0.regions(), block.len());
    for index in (0..header.groups()).rev() {
        let group = header.locate(&block[header.entry_range(index)])?;
        let packed = &mut packed[..group.range.len()];
        packed.copy_from_slice(&block[group.range.clone()]);
        let start = regions.rows + index * GROUP_FEATURES * regions.row_bytes;
        header.decode(&group, packed, cast_slice_mut(&mut block[start..end]))?;
        end = start;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Config, Layout, Shape};

    proptest! {
        /// `large` weights escape. Where they are many, counts have no room to be packed in.
        #[test]
        fn counts_pack_and_unpack_as_floats_do(
            (features, log_width) in (1..200_u32, 0..7_u32),
            (small, large) in (0..4000_usize, 0..4000_usize),
            odd in prop_oneof![4 => Just(1.0_f32), 1 => Just(0.5), 1 => Just(32_500.0), 1 => Just(1e6)],
        ) {
            let config = Config { block_width: Some(1 << log_width), ..Config::default() };
            let layout = Layout::new(&config, Shape::new(10, 10, features, 64));
            let mut block = ClassBlock::zeroed(&layout, 0, Buffer::zeroed(0));
            let weights = block.floats_mut();
            for i in 0..small + large {
                let (draw, span) = (rotamax_kernel::mix(i as u64), if i < small { 260 } else { 60_000 });
                weights[(draw >> 32) as usize % weights.len()] = (draw % span) as f32 - (span / 2) as f32;
            }
            weights[0] = odd;
            let packed = block.clone().pack();

            let mut counts = ClassBlock::unpack_as(packed.clone(), true).unwrap();
            let is_short = 2 * (packed.len() - block.header.regions().rows) <= 4 * block.weights().len();
            prop_assert_eq!(matches!(counts.form, Form::Counts { .. }), odd == 1.0 && is_short);
            prop_assert_eq!(&counts.clone().pack()[..], &packed[..]);
            prop_assert_eq!(&*counts.floats_mut(), block.weights());

            if odd == 1.0 {
                let whole = Vec::from_iter(block.weights().iter().map(|&weight| weight as i16));
                cast_slice_mut(block.floats_mut())[..whole.len()].copy_from_slice(&whole);
                block.form = Form::Counts { peak: 30_000.0 };
                prop_assert_eq!(&block.pack()[..], &packed[..]);
            }
        }
    }
}
