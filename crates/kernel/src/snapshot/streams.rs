//! The streams of a snapshot, each of which has one kind of byte.
//!
//! A snapshot is a series of *segments*, each with some whole chunks. A segment has every stream in turn, after
//! its length in 32 bits. A stream whose length has the flag [`CODED`] is a Zstandard frame.

use zstd::{
    bulk::{Compressor, Decompressor},
    zstd_safe::CParameter,
};

/// A segment ends with the chunk that takes its streams past this size, so they stay in the second cache.
const SEGMENT_BYTES: usize = 64 << 10;
/// A shorter stream does not repay its table of codes.
const LEAST_CODED_BYTES: usize = 4 << 10;
const CODED: u32 = 1 << 31;

/// Whether a snapshot is made for the processor's sake or for the link's. Either is restored in the same way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SnapshotCoding {
    /// Only the zero bytes are left out.
    #[default]
    Quick,
    /// The commoner of the other bytes also get shorter codes (Huffman's).
    Small,
}

/// Something for each stream.
#[derive(Default)]
pub(super) struct Streams<T> {
    /// The lowest byte of each step.
    pub steps: T,
    /// Where the zeros were in `run_starts`, `weights` and `upper_masks`.
    pub masks: T,
    /// Where they were in `upper_bytes`.
    pub upper_masks: T,
    pub upper_bytes: T,
    pub run_starts: T,
    /// The lowest byte of each weight.
    pub weights: T,
}

const STREAMS: usize = 6;
/// Only so many of the last streams gain enough by being coded.
const CODED_STREAMS: usize = 2;

impl<T> Streams<T> {
    fn all(&mut self) -> [&mut T; STREAMS] {
        let Self { steps, masks, upper_masks, upper_bytes, run_starts, weights } = self;
        [steps, masks, upper_masks, upper_bytes, run_starts, weights]
    }
}

/// The most bytes that the lengths add to streams of this size in all.
pub(super) fn most_header_bytes(bytes: u64) -> u64 {
    bytes.div_ceil(SEGMENT_BYTES as u64) * (STREAMS * size_of::<u32>()) as u64
}

/// Gathers the streams of one segment after another.
pub(super) struct Encoder {
    pub streams: Streams<Vec<u8>>,
    coding: SnapshotCoding,
    compressor: Option<Compressor<'static>>,
    coded: Vec<u8>,
}

impl Encoder {
    pub fn new(coding: SnapshotCoding) -> Self {
        Self { streams: Streams::default(), coding, compressor: None, coded: Vec::new() }
    }

    /// Appends the segment to `out`, if it ends with the chunk that has just been written.
    pub fn end_chunk(&mut self, is_last: bool, out: &mut Vec<u8>) {
        let streams = self.streams.all();
        if !is_last && streams.iter().map(|it| it.len()).sum::<usize>() < SEGMENT_BYTES {
            return;
        }
        for (number, stream) in streams.into_iter().enumerate() {
            let is_coded = self.coding == SnapshotCoding::Small
                && number >= STREAMS - CODED_STREAMS
                && stream.len() >= LEAST_CODED_BYTES
                && {
                    self.coded.clear();
                    self.coded.reserve(stream.len());
                    let compressor = self.compressor.get_or_insert_with(huffman_coder);
                    let length = compressor.compress_to_buffer(stream, &mut self.coded);
                    length.is_ok_and(|length| length < stream.len())
                };
            let (bytes, flag) = if is_coded { (&self.coded, CODED) } else { (&*stream, 0) };
            out.extend((bytes.len() as u32 | flag).to_le_bytes());
            out.extend_from_slice(bytes);
            stream.clear();
        }
    }
}

/// These streams have few repeats, so the search for them is made as brief as the library allows.
fn huffman_coder() -> Compressor<'static> {
    let mut compressor = Compressor::new(1).expect("the level exists");
    for parameter in [CParameter::HashLog(6), CParameter::MinMatch(7)] {
        compressor.set_parameter(parameter).expect("it is within its bounds");
    }
    compressor
}

/// Reads one segment after another.
#[derive(Default)]
pub(super) struct Decoder {
    decompressor: Option<Decompressor<'static>>,
    decoded: Streams<Vec<u8>>,
}

impl Decoder {
    /// Takes a segment from the start of `bytes`. Returns `None` if it is damaged.
    pub fn next_segment<'a, 'b: 'a>(
        &'a mut self,
        bytes: &mut &'b [u8],
    ) -> Option<Streams<&'a [u8]>> {
        let mut streams = Streams::<&[u8]>::default();
        for (stream, decoded) in streams.all().into_iter().zip(self.decoded.all()) {
            let length = u32::from_le_bytes(*bytes.split_off(..size_of::<u32>())?.first_chunk()?);
            *stream = bytes.split_off(..(length & !CODED) as usize)?;
            if length & CODED != 0 {
                decoded.clear();
                decoded.reserve(SEGMENT_BYTES + SEGMENT_BYTES / 4);
                let decompressor = self.decompressor.get_or_insert_default();
                decompressor.decompress_to_buffer(stream, decoded).ok()?;
                *stream = decoded;
            }
        }
        Some(streams)
    }
}
