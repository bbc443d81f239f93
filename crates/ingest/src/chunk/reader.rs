//! A finished chunk, and how its bytes are read.

use bytemuck::{Pod, Zeroable, cast_slice};
use rotamax_algorithm::varint;
use rotamax_base::Result;
use rotamax_features::take_name;
use rotamax_sources::record;

use super::{dictionary::IS_ROWS, term_list::ListedTerm};
use crate::{copies::HashedRow, sections::section};

/// Some consecutive rows that have been parsed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Chunk {
    /// The number of rows in the chunk.
    pub rows: u64,
    /// The rows and the names of their terms, for [`crate::Scatterer`].
    pub bytes: Vec<u8>,
    /// What `bytes` would take with every value and every name written out. It sets the
    /// [memory for scattering](crate::Scatterer::memory_bytes).
    pub unpacked_bytes: u64,
    /// How many rows have each term, for [`crate::count_terms`]. It has one section for each
    /// bucket.
    pub term_list: Vec<u8>,
}

impl Chunk {
    /// The most that its terms' names take which are longer than `short_bytes`.
    pub fn long_name_bytes(&self, short_bytes: u64, buckets: u32) -> u64 {
        let terms_in = |bucket| section(&self.term_list, bucket).and_then(ListedTerm::all_in);
        let terms = (0..buckets).flat_map(|it| terms_in(it).expect("it has just been made").0);
        terms.map(|term| term.page_bytes() - 1).filter(|&bytes| bytes > short_bytes).sum()
    }
}

/// The end of a chunk's bytes, which gives the size of each part.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Footer {
    pub rows: u64,
    pub occurrences: u64,
    /// The entries of the term list.
    pub entries: u64,
    pub terms: u64,
    pub name_bytes: u64,
}

impl Footer {
    /// The bytes of one occurrence.
    fn width(self) -> usize {
        (2 * self.terms.clamp(1, 1 << 30) - 1).ilog2() as usize / 8 + 1
    }

    /// The bytes of all the occurrences, with their padding.
    pub fn occurrence_bytes(self) -> u64 {
        let padding = if self.occurrences == 0 { 0 } else { Occurrences::AHEAD as u64 + 4 };
        self.occurrences.saturating_add(padding).saturating_mul(self.width() as u64)
    }
}

/// The occurrences of a chunk from some point on. Each takes as few bytes as the chunk's number of
/// terms allows.
#[derive(Clone, Copy)]
pub(crate) struct Occurrences<'a> {
    bytes: &'a [u8],
    width: usize,
}

impl Occurrences<'_> {
    /// This many can be read beyond the last, in order to prefetch what they refer to.
    pub const AHEAD: usize = 48;

    pub(super) fn write(occurrences: &[u32], footer: Footer, out: &mut Vec<u8>) {
        let (start, width) = (out.len(), footer.width());
        out.resize(start + footer.occurrence_bytes() as usize, 0);
        let out = &mut out[start..];
        for (place, occurrence) in occurrences.iter().enumerate() {
            out[place * width..][..4].copy_from_slice(&occurrence.to_le_bytes());
        }
    }

    /// Returns the occurrences from here on, and passes over `count` of them.
    #[inline(always)]
    pub fn take(&mut self, count: usize) -> Result<Self> {
        let rest = self.bytes.get(count.saturating_mul(self.width)..);
        let rest = rest.filter(|rest| rest.len() >= (Self::AHEAD + 4) * self.width);
        Ok(std::mem::replace(self, Self { bytes: rest.ok_or_else(record::damaged)?, ..*self }))
    }

    /// The local number of the term at this place, and whether its row has had the term before.
    #[inline(always)]
    pub fn get(self, place: usize) -> (usize, bool) {
        let start = place * self.width;
        let word =
            u32::from_le_bytes(self.bytes[start..start + 4].try_into().expect("it has four"));
        ((word & u32::MAX >> (32 - 8 * self.width)) as usize / 2, word & 1 == 1)
    }
}

/// What an entry of a chunk's term list stands for.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Entry {
    /// The term with this local number.
    Term(usize),
    /// This many equal rows, which are the next of the [`ChunkReader::hashed_rows`].
    Rows(usize),
}

/// Reads a chunk's [`bytes`](Chunk::bytes).
pub(crate) struct ChunkReader<'a> {
    pub records: &'a [u8],
    pub occurrences: Occurrences<'a>,
    /// Each row's [`rotamax_algorithm::ClassStats::label_key`].
    pub label_keys: &'a [[u8; 8]],
    /// The rows' hashes, in the order of their entries in the term list.
    pub hashed_rows: &'a [HashedRow],
    /// The number of distinct terms.
    pub terms: usize,
    pub occurrence_count: usize,
    local_numbers: &'a [[u8; 4]],
    names: &'a [u8],
}

impl<'a> ChunkReader<'a> {
    pub fn new(mut bytes: &'a [u8]) -> Result<Self> {
        let mut take_last = |count: u64, size: usize| -> Result<&[u8]> {
            let start = bytes.len().checked_sub(size.saturating_mul(count as usize));
            Ok(bytes.split_off(start.ok_or_else(record::damaged)?..).expect("it is within them"))
        };
        let footer: Footer = bytemuck::pod_read_unaligned(take_last(1, size_of::<Footer>())?);
        Ok(Self {
            names: take_last(footer.name_bytes, 1)?,
            local_numbers: take_last(footer.entries, 4)?.as_chunks().0,
            hashed_rows: cast_slice(take_last(footer.rows, size_of::<HashedRow>())?),
            label_keys: take_last(footer.rows, 8)?.as_chunks().0,
            occurrences: Occurrences {
                bytes: take_last(footer.occurrence_bytes(), 1)?,
                width: footer.width(),
            },
            records: bytes,
            terms: footer.terms.min(footer.entries) as usize,
            occurrence_count: footer.occurrences as usize,
        })
    }

    /// What each entry of the chunk's term list stands for.
    pub fn entries(&self) -> impl ExactSizeIterator<Item = Entry> + use<'a> {
        self.local_numbers.iter().map(|&bytes| match u32::from_le_bytes(bytes) {
            term @ ..IS_ROWS => Entry::Term(term as usize),
            rows => Entry::Rows((rows - IS_ROWS) as usize),
        })
    }

    /// Finds where each stored name starts.
    pub fn names(&self) -> Result<ChunkNames<'a>> {
        let (mut starts, mut term, mut rest) = (vec![u32::MAX; self.terms], 0_usize, self.names);
        while !rest.is_empty() {
            term =
                term.saturating_add(varint::take(&mut rest).ok_or_else(record::damaged)? as usize);
            *starts.get_mut(term).ok_or_else(record::damaged)? =
                (self.names.len() - rest.len()) as u32;
            take_name(&mut rest)?;
        }
        Ok(ChunkNames { starts, names: self.names })
    }
}

/// The stored names of a chunk's terms.
pub(crate) struct ChunkNames<'a> {
    starts: Vec<u32>,
    names: &'a [u8],
}

impl<'a> ChunkNames<'a> {
    /// The name of the term with this local number, which must not be a run of words.
    #[inline]
    pub fn get(&self, term: usize) -> Result<&'a [u8]> {
        let stored = self.starts.get(term).and_then(|&start| self.names.get(start as usize..));
        take_name(&mut stored.ok_or_else(record::damaged)?)
    }
}
