//! A finished chunk, and how its bytes are read.

use bytemuck::{Pod, Zeroable, cast_slice};
use rotamax_algorithm::varint;
use rotamax_base::Result;
use rotamax_features::take_name;
use rotamax_sources::record;

use super::term_list::BucketReader;
use crate::copies::HashedRow;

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
    /// How many entries that list has.
    pub entries: u64,
}

impl Chunk {
    /// The most that its terms' names take which are longer than `short_bytes`.
    pub fn long_name_bytes(&self, short_bytes: u64, buckets: u32) -> u64 {
        let mut long_bytes = 0;
        let visited = BucketReader::visit_terms(&self.term_list, buckets, |term| {
            long_bytes += Some(term.page_bytes() - 1).filter(|&it| it > short_bytes).unwrap_or(0);
        });
        visited.expect("it has just been made");
        long_bytes
    }
}

/// The end of a chunk's bytes, which gives the size of each part.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Footer {
    pub rows: u64,
    pub occurrences: u64,
    /// The entries of the term list that stand for rows.
    pub row_entries: u64,
    pub terms: u64,
    pub name_bytes: u64,
}

impl Footer {
    /// The bytes of one occurrence, or of one local number.
    pub fn width(self) -> usize {
        (2 * self.terms.clamp(1 << 8, 1 << 30) - 1).ilog2() as usize / 8 + 1
    }
}

/// Appends numbers of `width` bytes, which is at least 2. The low two bytes of all the numbers come
/// first, and then each further byte of all, so that the loops compile to vector code.
pub(super) fn pack(numbers: &[u32], width: usize, out: &mut Vec<u8>) {
    out.extend(numbers.iter().flat_map(|&number| (number as u16).to_le_bytes()));
    for byte in 2..width {
        out.extend(numbers.iter().map(|number| (number >> (8 * byte)) as u8));
    }
}

/// Undoes [`pack`].
#[inline(always)]
fn unpack(bytes: &[u8], width: usize) -> Vec<u32> {
    let count = bytes.len() / width;
    let (low, high) = bytes.split_at(2 * count);
    let low = low.as_chunks().0.iter().map(|&it| u32::from(u16::from_le_bytes(it)));
    let mut planes = high.chunks(count.max(1));
    let mut numbers = match planes.next() {
        Some(third) => Vec::from_iter(low.zip(third).map(|(low, &it)| low | u32::from(it) << 16)),
        None => Vec::from_iter(low),
    };
    for (byte, plane) in (3..).zip(planes) {
        numbers
            .iter_mut()
            .zip(plane)
            .for_each(|(number, &it)| *number |= u32::from(it) << (8 * byte));
    }
    numbers
}

/// Reads a chunk's [`bytes`](Chunk::bytes).
pub(crate) struct ChunkReader<'a> {
    pub records: &'a [u8],
    occurrences: &'a [u8],
    width: usize,
    /// Each row's [`rotamax_algorithm::ClassStats::label_key`].
    pub label_keys: &'a [[u8; 8]],
    /// The rows' hashes, in the order of their entries in the term list.
    pub hashed_rows: &'a [HashedRow],
    /// For each of those entries, how many equal rows it stands for.
    pub copies: &'a [u8],
    /// The number of distinct terms.
    pub terms: usize,
    local_numbers: &'a [u8],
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
            hashed_rows: cast_slice(take_last(footer.rows, size_of::<HashedRow>())?),
            label_keys: take_last(footer.rows, 8)?.as_chunks().0,
            copies: take_last(footer.row_entries, 1)?,
            local_numbers: take_last(footer.terms, footer.width())?,
            occurrences: take_last(footer.occurrences, footer.width())?,
            width: footer.width(),
            records: bytes,
            terms: footer.terms as usize,
        })
    }

    /// The local number of each term of the chunk's term list.
    #[inline(always)]
    pub fn local_numbers(&self) -> Vec<u32> {
        unpack(self.local_numbers, self.width)
    }

    /// The terms of all the rows of text. Each is twice its local number, plus 1 if its row has had the
    /// term before.
    #[inline(always)]
    pub fn occurrences(&self) -> Vec<u32> {
        unpack(self.occurrences, self.width)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_every_width_come_back() {
        for width in 2..=4 {
            let (numbers, mut bytes) =
                ([0, 0x1234_5678, u32::MAX].map(|it| it >> (32 - 8 * width)), vec![]);
            pack(&numbers, width, &mut bytes);
            assert_eq!((bytes.len(), unpack(&bytes, width)), (3 * width, numbers.to_vec()));
        }
    }
}
