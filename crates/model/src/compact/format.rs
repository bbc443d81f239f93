//! The layout of a compact file, which its writer and its reader share.
//!
//! Classes are stored in the order of the source's class blocks, which keeps similar classes
//! together. A class's place in that order is its **position**.

use std::{
    io::{self, Write},
    ops::Range,
};

use bytemuck::{Pod, Zeroable, cast_slice};
use rayon::prelude::*;
use rotamax_algorithm::GapRule;
use serde::{Deserialize, Serialize};
use zstd::bulk::Compressor;

use crate::Provenance;

pub(super) const MAGIC: [u8; 8] = *b"ROTAMAXC";
/// The version that this build writes. It also reads the earlier ones. Versions 2 to 6 differ only in
/// the version of their catalogue, and before 6 in having no wide lists.
pub(super) const VERSION: u32 = 11;

/// An entry of a sparse list is a `u16`. Its low bits are a signed weight, and the others are the
/// step from the previous position. If the weight is zero, the step is in units of [`LONG_STEP`].
pub(super) const ENTRY_BYTES: usize = 2;
const WEIGHT_BITS: u32 = 6;
pub(super) const LARGEST_SPARSE_WEIGHT: i8 = (1 << (WEIGHT_BITS - 1)) - 1;
pub(super) const LONG_STEP: u32 = 1 << (u16::BITS - WEIGHT_BITS);

/// The vocabulary is compressed in pieces of this size, so that several threads can expand it.
const FRAME_BYTES: usize = 1 << 20;
const ZSTD_LEVEL: i32 = 12;
/// Compressing a frame takes many times its size in memory. So beyond four frames at once, there is one for
/// each this many features.
const FEATURES_PER_COMPRESSOR: usize = 500_000;

/// Where the header has the checksum.
pub(super) const CHECKSUM_BYTES: Range<usize> = 8..40;
pub(super) const CHECKSUM_CHUNK_BYTES: usize = 1 << 20;
const SECTION_ALIGNMENT: usize = 64;

/// The first bytes of the file.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Header {
    pub magic: [u8; 8],
    pub checksum: [u8; 32],
    pub version: u32,
    pub classes: u32,
    pub features: u64,
    pub description_bytes: u64,
    pub vocabulary_bytes: u64,
    pub list_bytes: u64,
}

/// What the file says about itself, as JSON.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Description {
    pub source: Provenance,
    /// `‖W‖²` of the source.
    #[serde(deserialize_with = "rotamax_base::json_number::one")]
    pub squared_norm: f64,
    /// `λ` of the source.
    #[serde(deserialize_with = "rotamax_base::json_number::one")]
    pub penalty: f64,
    /// The source's odds compression. See [`rotamax_algorithm::Calibration`].
    #[serde(default)]
    pub odds_compression: f32,
    /// The source's rules for rows that lack a part.
    #[serde(default)]
    pub gaps: Vec<GapRule>,
    pub source_weights: u64,
    pub kept_weights: u64,
    pub prune: f64,
}

/// The byte range of each part of the file.
#[derive(Clone, Debug)]
pub(super) struct Sections {
    pub description: Range<usize>,
    /// A [`Vocabulary`]. In version 1 it is only the catalogue.
    pub vocabulary: Range<usize>,
    /// The class at each position, as a `u32`.
    pub classes: Range<usize>,
    /// An `f32` for each position.
    pub intercepts: Range<usize>,
    /// In version 1 this and `lengths` hold what a [`Vocabulary`] has. Later they are empty.
    pub units: Range<usize>,
    pub lengths: Range<usize>,
    /// Each feature's list of weights, in turn. A list that has a byte for every class is *dense*,
    /// and simply gives the weight at each position. A shorter one is *sparse*, and consists of
    /// entries. One with an `i16` for every class is *wide*. The file ends with this section.
    pub lists: Range<usize>,
}

impl Header {
    /// Works out where the sections are. Returns `None` if their sizes overflow, which only a
    /// damaged header can make them do.
    pub fn sections(&self) -> Option<Sections> {
        let mut end = size_of::<Self>();
        let mut next = |bytes: u64| {
            let start = end.checked_next_multiple_of(SECTION_ALIGNMENT)?;
            end = start.checked_add(bytes.try_into().ok()?)?;
            Some(start..end)
        };
        let per_class = 4 * u64::from(self.classes);
        let per_feature = if self.version == 1 { self.features.checked_mul(4)? } else { 0 };
        Some(Sections {
            description: next(self.description_bytes)?,
            vocabulary: next(self.vocabulary_bytes)?,
            classes: next(per_class)?,
            intercepts: next(per_class)?,
            units: next(per_feature)?,
            lengths: next(per_feature)?,
            lists: next(self.list_bytes)?,
        })
    }
}

/// Encodes an entry with this step, which must be under [`LONG_STEP`], and this weight.
pub(super) fn entry(step: u32, weight: i8) -> [u8; ENTRY_BYTES] {
    ((step as u16) << WEIGHT_BITS | (weight as u16) & ((1 << WEIGHT_BITS) - 1)).to_le_bytes()
}

/// Decodes an entry into how far it moves the position, and its weight.
#[inline(always)]
pub(super) fn read_entry(entry: [u8; ENTRY_BYTES]) -> (usize, i8) {
    let step = usize::from(u16::from_le_bytes(entry) >> WEIGHT_BITS);
    let weight = ((entry[0] << (8 - WEIGHT_BITS)) as i8) >> (8 - WEIGHT_BITS);
    (if weight == 0 { step * LONG_STEP as usize } else { step }, weight)
}

/// All that the file has for each feature but its weights. With millions of rare terms it would be
/// most of the file, so it is stored compressed.
pub(super) struct Vocabulary {
    pub numbers: FeatureNumbers,
    /// The stored form of the catalogue.
    pub catalogue: Vec<u8>,
}

impl Vocabulary {
    /// Reads what a [`VocabularyWriter`] wrote. Returns `None` if the bytes are damaged.
    pub fn expand(mut bytes: &[u8], features: usize) -> Option<Self> {
        let mut frames = Vec::new();
        while !bytes.is_empty() {
            let length = zstd::zstd_safe::find_frame_compressed_size(bytes).ok()?;
            frames.push(bytes.split_off(..length)?);
        }
        let number_bytes = features.checked_mul(8)?;
        let numbers = expand_frames(frames.get(..number_bytes.div_ceil(FRAME_BYTES))?)
            .and_then(|plain| plain.get(..number_bytes).map(FeatureNumbers::new))?;
        let mut catalogue = expand_frames(&frames[number_bytes / FRAME_BYTES..])?;
        catalogue.drain(..catalogue.len().min(number_bytes % FRAME_BYTES));
        Some(Self { numbers, catalogue })
    }
}

fn expand_frames(frames: &[&[u8]]) -> Option<Vec<u8>> {
    let mut plain = vec![0; frames.len() * FRAME_BYTES];
    let expand = |(frame, piece): (&&[u8], _)| zstd::bulk::decompress_to_buffer(frame, piece).ok();
    let pieces = frames.par_iter().zip(plain.par_chunks_mut(FRAME_BYTES));
    let plain_bytes = pieces.map(expand).sum::<Option<usize>>()?;
    plain.truncate(plain_bytes);
    Some(plain)
}

/// Returns the first bytes of all the four-byte numbers in `table`, then all their second bytes and so
/// on. They compress better in that order.
pub(super) fn by_byte(table: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..4).map(|byte| table.iter().copied().skip(byte).step_by(4).collect())
}

/// The features' units and then the lengths of their lists, each [`by_byte`].
pub(super) struct FeatureNumbers {
    features: usize,
    /// Those bytes in pages. A page of zeros is empty, as most are.
    pages: Vec<Box<[u8]>>,
}

impl FeatureNumbers {
    const PAGE_BYTES: usize = 1 << 16;

    pub fn new(bytes: &[u8]) -> Self {
        let is_zero = |page: &[u8]| page.iter().fold(0, |all, byte| all | byte) == 0;
        let keep = |page: &[u8]| if is_zero(page) { Box::default() } else { page.into() };
        Self {
            features: bytes.len() / 8,
            pages: bytes.chunks(Self::PAGE_BYTES).map(keep).collect(),
        }
    }

    pub fn features(&self) -> usize {
        self.features
    }

    /// Returns a feature's *unit*: the weight that a stored 1 stands for.
    #[inline]
    pub fn unit(&self, feature: usize) -> f32 {
        f32::from_bits(self.number(feature))
    }

    /// Returns the size of a feature's list in bytes.
    #[inline]
    pub fn length(&self, feature: usize) -> usize {
        self.number(4 * self.features + feature) as usize
    }

    #[inline(always)]
    fn number(&self, first: usize) -> u32 {
        (0..4).fold(0, |number, byte| {
            let at = first + byte * self.features;
            let stored = self.pages[at / Self::PAGE_BYTES].get(at % Self::PAGE_BYTES);
            number | u32::from(*stored.unwrap_or(&0)) << (8 * byte)
        })
    }
}

/// Writes a [`Vocabulary`] as Zstandard frames, with only a few of them in memory.
pub(super) struct VocabularyWriter<W> {
    out: W,
    plain: Vec<u8>,
    /// Each has many megabytes, which every thread's heap would retain if each frame had a new one.
    compressors: Vec<Compressor<'static>>,
    written_bytes: u64,
}

impl<W: Write> VocabularyWriter<W> {
    /// Begins with the units and the lengths.
    pub fn new(out: W, units: &[f32], lengths: &[u32]) -> io::Result<Self> {
        let compressor = |_| Compressor::new(ZSTD_LEVEL).expect("the level is valid");
        let count =
            (units.len() / FEATURES_PER_COMPRESSOR).min(rayon::current_num_threads()).max(4);
        let compressors = (0..count).map(compressor).collect();
        let mut writer = Self { out, plain: Vec::new(), compressors, written_bytes: 0 };
        for numbers in [cast_slice::<_, u8>(units), cast_slice(lengths)] {
            by_byte(numbers).try_for_each(|bytes| writer.push(&bytes))?;
        }
        Ok(writer)
    }

    /// Adds the next bytes of the catalogue.
    pub fn push(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        let most_bytes = self.compressors.len() * FRAME_BYTES;
        while !bytes.is_empty() {
            let (now, later) = bytes.split_at(bytes.len().min(most_bytes - self.plain.len()));
            self.plain.extend_from_slice(now);
            bytes = later;
            if self.plain.len() == most_bytes {
                self.write_frames()?;
            }
        }
        Ok(())
    }

    /// Writes the last frames, and returns the size of them all.
    pub fn finish(mut self) -> io::Result<u64> {
        self.write_frames().map(|()| self.written_bytes)
    }

    fn write_frames(&mut self) -> io::Result<()> {
        let pieces = self.plain.par_chunks(FRAME_BYTES).zip(&mut self.compressors[..]);
        let frames = pieces.map(|(piece, compressor)| compressor.compress(piece));
        for frame in frames.collect::<io::Result<Vec<_>>>()? {
            self.out.write_all(&frame)?;
            self.written_bytes += frame.len() as u64;
        }
        self.plain.clear();
        Ok(())
    }
}
