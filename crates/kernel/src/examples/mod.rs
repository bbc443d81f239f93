//! An example block in the form that a tile reads.

mod builder;
mod head;
mod nonzeros;

use bytemuck::{Pod, Zeroable, bytes_of, cast_slice};
use rotamax_base::{Buffer, Error, Result};

pub(crate) use self::nonzeros::{Nonzeros, UNPACKED_AT_ONCE, VALUE_BITS};
pub use self::{builder::ExamplesBuilder, head::Target, nonzeros::NonzeroFormat};
use self::{head::RowHead, nonzeros::PADDING_WORDS};
use crate::{
    BlendRow,
    index::{IndexArrays, InvertedIndex},
    prefetch,
    vector_rows::{ColumnPlace, VECTOR_ARRAYS, VectorRows},
};

/// The number of arrays in an [`Examples`]: the five of [`Rows`], two for each inverted index,
/// and then those of the vectors.
const ARRAYS: usize = 9 + VECTOR_ARRAYS;

/// The start of the buffer of an [`Examples`].
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
struct Header {
    number: u32,
    /// The `feature_bits` of the packed format, or zero for [`NonzeroFormat::Wide`].
    feature_bits: u32,
    typical_value: f32,
    normalizers: u32,
    /// Where each array starts and ends in the buffer.
    arrays: [[u64; 2]; ARRAYS],
}

/// An example block in the form that one job's tiles read: its rows, and the indexes that screening
/// needs.
///
/// Everything is in one buffer, so that huge pages can back it. Tiles read it at random, and with
/// small pages they would spend much of their time on translating addresses.
#[derive(Clone, Debug)]
pub struct Examples {
    buffer: Buffer,
    /// A copy of the buffer's start. Those of all example blocks share a few sets of the cache, because
    /// each is at the start of a huge page.
    header: Header,
}

impl Examples {
    /// Copies the header and the arrays into one buffer, each array starting on a cache line.
    fn assemble(mut header: Header, arrays: [&[u8]; ARRAYS]) -> Self {
        let mut end = size_of::<Header>();
        for (range, array) in header.arrays.iter_mut().zip(arrays) {
            let start = end.next_multiple_of(64);
            end = start + array.len();
            *range = [start as u64, end as u64];
        }
        let mut buffer = Buffer::with_any_contents(end);
        buffer[..size_of::<Header>()].copy_from_slice(bytes_of(&header));
        let mut written = size_of::<Header>();
        for ([start, end], array) in header.arrays.into_iter().zip(arrays) {
            buffer[written..start as usize].fill(0);
            written = end as usize;
            buffer[start as usize..written].copy_from_slice(array);
        }
        Self { buffer, header }
    }

    /// Takes back, without a copy, the bytes that [`Self::as_bytes`] gave in the same build. Only
    /// the header is checked. Damage within the arrays can give wrong numbers or a panic, but
    /// nothing unsafe.
    pub fn from_buffer(buffer: Buffer) -> Result<Self> {
        let is_inside = |&[start, end]: &[u64; 2]| {
            start % 64 == 0 && start <= end && end <= buffer.len() as u64
        };
        let is_sound =
            |header: &Header| header.feature_bits < 31 && header.arrays.iter().all(is_inside);
        match buffer.get(..size_of::<Header>()).map(bytemuck::pod_read_unaligned).filter(is_sound) {
            Some(header) => Ok(Self { buffer, header }),
            None => Err(Error::damaged("an example block is damaged")),
        }
    }

    /// The memory that the example block takes.
    pub fn memory_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// The whole buffer, for a node of the same release. No other release can read it.
    pub fn as_bytes(&self) -> &[u8] {
        &self.buffer
    }

    /// An upper bound on the memory that an example block of this size takes.
    pub fn max_bytes(
        format: NonzeroFormat,
        (hinted_features, class_blocks): (u32, u32),
        (rows, nonzeros): (u64, u64),
    ) -> u64 {
        (size_of::<Header>() + 64 * ARRAYS + 4 * PADDING_WORDS) as u64
            + (rows + 1) * (size_of::<RowHead>() as u64 + 3)
            + 4 * format.words(rows, nonzeros)
            + (u64::from(class_blocks) + 1) * 4
            + if hinted_features > 0 {
                IndexArrays::max_bytes(hinted_features, nonzeros)
            } else {
                0
            }
    }

    /// The number of the example block.
    pub fn index(&self) -> u32 {
        self.header.number
    }

    /// The number of normalizers, and of partial sums, that the example block has. Each of the
    /// model's [parts](crate::Blend) has one for each row, and those of the blend follow.
    pub fn rows(&self) -> usize {
        self.header.normalizers as usize
    }

    /// Where the normalizers of the blend start.
    pub fn first_blend_normalizer(&self) -> usize {
        let last = self.vector_columns().checked_sub(1);
        last.map_or(0, |column| self.vectors(column).first_normalizer) + self.view().len()
    }

    /// The rows on which the calibration and the [`crate::Blend`] are fitted.
    pub fn blend_rows(&self) -> &[BlendRow] {
        self.array(ARRAYS - VECTOR_ARRAYS + 1)
    }

    /// For each row, whether it has a vector in this column.
    pub fn have_vectors(&self, column: usize) -> impl Iterator<Item = bool> + Clone {
        self.vectors(column).heads.iter().map(|head| head.is_present())
    }

    pub(crate) fn vector_columns(&self) -> usize {
        self.array::<ColumnPlace>(ARRAYS - VECTOR_ARRAYS).len()
    }

    #[inline(always)]
    pub(crate) fn vectors(&self, column: usize) -> VectorRows<'_> {
        VectorRows::new(std::array::from_fn(|i| self.array(ARRAYS - VECTOR_ARRAYS + i)), column)
    }

    /// Each row's target.
    pub fn targets(&self) -> impl ExactSizeIterator<Item = Target> {
        let rows = self.view();
        rows.heads[..rows.len()].iter().map(|head| head.target)
    }

    /// Finds the arrays in the buffer. A tile does this once.
    #[inline(always)]
    pub(crate) fn view(&self) -> Rows<'_> {
        let Header { feature_bits, typical_value, .. } = self.header;
        let index = |first: usize| InvertedIndex {
            directory: self.array(first),
            lists: self.array(first + 1),
        };
        Rows {
            format: if feature_bits == 0 {
                NonzeroFormat::Wide
            } else {
                NonzeroFormat::Packed { feature_bits }
            },
            typical_value,
            heads: self.array(0),
            rows_by_block: self.array(1),
            block_starts: self.array(2),
            indexes: [index(3), index(5)],
            words: self.array(7),
            relative_sizes: self.array(8),
        }
    }

    #[inline(always)]
    fn array<T: Pod>(&self, number: usize) -> &[T] {
        let [start, end] = self.header.arrays[number];
        cast_slice(&self.buffer[start as usize..end as usize])
    }
}

/// A view of the arrays in an [`Examples`].
#[derive(Clone, Copy)]
pub(crate) struct Rows<'a> {
    format: NonzeroFormat,
    /// The median, over the rows, of the root mean square of a row's values.
    pub typical_value: f32,
    /// There is a head for each row, and one more that marks the end of the last row.
    heads: &'a [RowHead],
    words: &'a [u32],
    /// The root mean square of each row's values, in 32nds of `typical_value`.
    pub relative_sizes: &'a [u8],
    /// All rows, grouped by the class block of their true class.
    rows_by_block: &'a [u16],
    /// Where each class block's rows start in `rows_by_block`, and where the last one's end.
    block_starts: &'a [u32],
    /// The indexes of the positive values and of the negative ones. Both are empty without
    /// screening.
    pub indexes: [InvertedIndex<'a>; 2],
}

impl<'a> Rows<'a> {
    #[inline(always)]
    pub(crate) fn len(&self) -> usize {
        self.heads.len() - 1
    }

    #[inline(always)]
    pub(crate) fn head(&self, row: usize) -> &'a RowHead {
        &self.heads[row]
    }

    #[inline(always)]
    pub(crate) fn nonzeros(&self, row: usize) -> Nonzeros<'a> {
        Nonzeros::of_row(self.format, self.heads, self.words, row)
    }

    #[inline(always)]
    pub(crate) fn prefetch_head(&self, row: usize) {
        prefetch(self.heads.as_ptr().wrapping_add(row), 1);
        prefetch(self.heads.as_ptr().wrapping_add(row + 1), 1);
    }

    #[inline(always)]
    pub(crate) fn prefetch_first_nonzero(&self, row: usize) {
        prefetch(self.words.as_ptr().wrapping_add(self.heads[row].start as usize), 1);
    }

    #[inline(always)]
    pub(crate) fn prefetch_nonzeros(&self, row: usize) {
        self.nonzeros(row).prefetch();
    }

    /// Prefetches what [`Self::own_rows`] reads first.
    #[inline(always)]
    pub(crate) fn prefetch_own_rows(&self, class_block: u32) {
        prefetch(self.block_starts.as_ptr().wrapping_add(class_block as usize), 1);
    }

    /// The rows whose true class is in this class block.
    #[inline(always)]
    pub(crate) fn own_rows(&self, class_block: u32) -> &'a [u16] {
        let starts = &self.block_starts[class_block as usize..];
        &self.rows_by_block[starts[0] as usize..starts[1] as usize]
    }

    /// The number of class blocks that the job has.
    #[inline(always)]
    pub fn class_blocks(&self) -> usize {
        self.block_starts.len() - 1
    }
}
