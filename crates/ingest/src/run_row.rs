//! The form that a row has in a [run](crate::Run), in which it crosses the network.
//!
//! ```text
//! place: u32 | the row as an example block stores it
//! place: u32 | the same without its non-zeros | non-zeros: varint | bytes: varint | coded terms
//! ```
//!
//! The second is a *coded row*, from which a [`crate::TermTable`] works out the non-zeros. A row of 38
//! words and a vector of 64 numbers takes about half as many bytes in that way.
//!
//! The low 24 bits of the place sort the row within its example block. The next seven are the same for the
//! whole block, and show if another block's section has strayed in. The top bit marks a coded row.

use rotamax_algorithm::{Row, varint};

const SORTED_BITS: u32 = 24;
const IS_CODED: u32 = 1 << 31;

/// One row of a run. Rows are ordered by their places, and then by their bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RunRow<'a> {
    place: u32,
    /// All that follows the place.
    pub bytes: &'a [u8],
}

/// What a [`RunRow`] holds.
pub(crate) struct RowParts<'a> {
    /// If the row is coded, this has no non-zeros.
    pub row: Row<'a>,
    pub nonzeros: usize,
    pub coded_terms: &'a [u8],
}

impl<'a> RunRow<'a> {
    /// Appends a row's place. Its stored form must follow, and [its terms](Self::write_terms) if it `is_coded`.
    #[inline(always)]
    pub fn write_place(out: &mut Vec<u8>, shuffle_key: u64, example_block: u32, is_coded: bool) {
        let place = (example_block << SORTED_BITS) | (shuffle_key as u32 % (1 << SORTED_BITS));
        let place = if is_coded { place | IS_CODED } else { place & !IS_CODED };
        out.extend_from_slice(&place.to_le_bytes());
    }

    /// Ends a coded row.
    #[inline(always)]
    pub fn write_terms(out: &mut Vec<u8>, nonzeros: usize, coded_terms: &[u8]) {
        varint::write(out, nonzeros as u64);
        varint::write(out, coded_terms.len() as u64);
        out.extend_from_slice(coded_terms);
    }

    /// Takes a row off the front of a section, or returns `None` if none starts there.
    #[inline(always)]
    pub fn take(section: &mut &'a [u8]) -> Option<(Self, RowParts<'a>)> {
        let (place, start) = section.split_first_chunk()?;
        let place = u32::from_le_bytes(*place);
        *section = start;
        let parts = RowParts::take(section, place & IS_CODED != 0)?;
        Some((Self { place, bytes: &start[..start.len() - section.len()] }, parts))
    }

    #[inline(always)]
    pub fn parts(self) -> RowParts<'a> {
        RowParts::take(&mut { self.bytes }, self.is_coded()).expect("it has been read before")
    }

    #[inline(always)]
    pub fn is_coded(self) -> bool {
        self.place & IS_CODED != 0
    }

    /// The number by which the row is sorted. Rows that get the same are sorted by their stored bytes.
    #[inline(always)]
    pub fn sort_key(self) -> u32 {
        self.place % (1 << SORTED_BITS)
    }

    /// Whether two rows may belong to the same example block.
    #[inline(always)]
    pub fn is_of_same_block(self, other: Self) -> bool {
        ((self.place ^ other.place) & !IS_CODED) >> SORTED_BITS == 0
    }
}

impl<'a> RowParts<'a> {
    #[inline(always)]
    fn take(bytes: &mut &'a [u8], is_coded: bool) -> Option<Self> {
        let row = Row::take(bytes)?;
        if !is_coded {
            return Some(Self { row, nonzeros: row.count(), coded_terms: &[] });
        }
        let [nonzeros, length] = [varint::take(bytes)? as usize, varint::take(bytes)? as usize];
        let coded_terms = bytes.split_off(..length)?;
        // No term is coded in less than a bit.
        (row.count() == 0 && nonzeros <= 8 * length).then_some(Self { row, nonzeros, coded_terms })
    }
}
