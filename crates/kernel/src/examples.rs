//! An example block in the form that a tile reads.

use bytemuck::{Pod, Zeroable, bytes_of, cast_slice, cast_slice_mut};
use rotamax_base::{Buffer, Error, Result};
use serde::{Deserialize, Serialize};

use crate::{
    Kernel, LANES, MAX_ROWS,
    index::{Entries, Entry, IndexArrays, InvertedIndex},
    prefetch,
    simd::{ROUNDER, Routine, Simd},
    vector_rows::{ColumnPlace, VECTOR_ARRAYS, VectorRows, VectorRowsBuilder},
};

/// In training, a value is a signed integer of at most this many bits, times a unit that each row
/// has. Data with millions of features gets fewer bits: see [`NonzeroFormat::choose`].
pub(crate) const VALUE_BITS: u32 = 12;

/// How a non-zero is held in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NonzeroFormat {
    /// One 32-bit word: the feature number in the low bits, and the value above it.
    Packed {
        /// How many bits the feature number takes.
        feature_bits: u32,
    },
    /// A row has all its feature numbers, in 32 bits each, and then all its values, in 16.
    Wide,
}

impl NonzeroFormat {
    /// The packed format if it leaves `least_value_bits` for the value, and otherwise the wide one.
    pub fn choose(features: u32, least_value_bits: u32) -> Self {
        let feature_bits = (32 - features.saturating_sub(1).leading_zeros()).max(8);
        if feature_bits + least_value_bits <= 32 {
            Self::Packed { feature_bits }
        } else {
            Self::Wide
        }
    }

    fn value_bits(self) -> u32 {
        match self {
            Self::Packed { feature_bits } => VALUE_BITS.min(32 - feature_bits),
            Self::Wide => VALUE_BITS,
        }
    }

    /// The most 32-bit words that `rows` rows can take, if they have `nonzeros` non-zeros in total.
    fn words(self, rows: u64, nonzeros: u64) -> u64 {
        if self == Self::Wide { nonzeros + (nonzeros + rows) / 2 } else { nonzeros }
    }
}

/// A row's true class, and how the row is trained.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Target {
    /// The true class's block times [`LANES`], plus its lane. The bit [`Self::HELD_OUT`] is set for
    /// a held-out row.
    position: u32,
    /// The sample weight times the class's weight.
    pub weight: f32,
}

impl Target {
    const HELD_OUT: u32 = 1 << 31;

    /// Makes a row's target. `position` is the true class's block times [`LANES`], plus its lane.
    pub fn new(position: u32, weight: f32, is_held_out: bool) -> Self {
        assert!(position < Self::HELD_OUT);
        Self { position: position | if is_held_out { Self::HELD_OUT } else { 0 }, weight }
    }

    /// The true class's block.
    #[inline(always)]
    pub fn class_block(self) -> u32 {
        (self.position & !Self::HELD_OUT) / LANES as u32
    }

    /// The true class's lane in its block.
    #[inline(always)]
    pub fn lane(self) -> usize {
        self.position as usize % LANES
    }

    /// Whether the row is held out of training, to fit the [`crate::Calibration`].
    #[inline(always)]
    pub fn is_held_out(self) -> bool {
        self.position & Self::HELD_OUT != 0
    }
}

/// Non-zeros are unpacked this many at a time.
pub(crate) const UNPACKED_AT_ONCE: usize = 16;

/// This many zeros follow a block's last non-zero, so that any row can be read in whole chunks.
const PADDING_WORDS: usize = UNPACKED_AT_ONCE - 1;

/// One row's non-zeros.
#[derive(Clone, Copy)]
pub(crate) struct Nonzeros<'a> {
    pub format: NonzeroFormat,
    pub words: &'a [u32],
    /// Starts with `words`, and goes on for at least [`PADDING_WORDS`] more.
    padded: &'a [u32],
}

impl<'a> Nonzeros<'a> {
    #[inline(always)]
    fn of_row(format: NonzeroFormat, heads: &[RowHead], words: &'a [u32], row: usize) -> Self {
        let (start, end) = (heads[row].start as usize, heads[row + 1].start as usize);
        Self { format, words: &words[start..end], padded: &words[start..] }
    }

    #[inline(always)]
    pub fn len(self) -> usize {
        if self.format == NonzeroFormat::Wide { self.words.len() * 2 / 3 } else { self.words.len() }
    }

    /// Writes the features and the values to the start of two lists. Each list needs room for
    /// [`UNPACKED_AT_ONCE`] entries beyond the row's length.
    #[inline(always)]
    pub fn unpack(self, features: &mut [u32], values: &mut [i16]) {
        for start in (0..self.len()).step_by(UNPACKED_AT_ONCE) {
            let (some_features, some_values) = self.chunk(start);
            features[start..][..UNPACKED_AT_ONCE].copy_from_slice(&some_features);
            values[start..][..UNPACKED_AT_ONCE].copy_from_slice(&some_values);
        }
    }

    /// The features and the values from `start` on, which may run on into the next row. Whole chunks
    /// compile to short vector code.
    #[inline(always)]
    fn chunk(self, start: usize) -> ([u32; UNPACKED_AT_ONCE], [i16; UNPACKED_AT_ONCE]) {
        let words: [u32; UNPACKED_AT_ONCE] =
            *self.padded[start..].first_chunk().expect("it is padded");
        let (mut features, mut values) = (words, [0; UNPACKED_AT_ONCE]);
        if let NonzeroFormat::Packed { feature_bits } = self.format {
            for i in 0..UNPACKED_AT_ONCE {
                features[i] &= (1 << feature_bits) - 1;
                values[i] = (words[i] as i32 >> feature_bits) as i16;
            }
        } else {
            values = *self.wide_values()[start..].first_chunk().expect("it is padded");
        }
        (features, values)
    }

    #[inline(always)]
    fn wide_values(self) -> &'a [i16] {
        cast_slice(&self.padded[self.len()..])
    }

    /// Prefetches what [`Self::unpack`] reads, unless the row is very long.
    #[inline(always)]
    fn prefetch(self) {
        const LINE_WORDS: usize = 16;
        let unpacked = self.len().clamp(1, 256).next_multiple_of(UNPACKED_AT_ONCE);
        let last = match self.format {
            NonzeroFormat::Packed { .. } => unpacked - 1,
            NonzeroFormat::Wide => (self.len().min(256) + unpacked / 2).max(unpacked) - 1,
        };
        // Most rows lie in up to three cache lines, and for them the loop's length is predictable.
        let first = self.words.as_ptr();
        for word in [0, last / 2, last] {
            prefetch(first.wrapping_add(word), 1);
        }
        if last > 2 * LINE_WORDS {
            prefetch(first.wrapping_add(LINE_WORDS), last - LINE_WORDS);
        }
    }
}

/// Everything about one row except its non-zeros.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct RowHead {
    /// Where the row's non-zeros start. They end where the next row's start.
    start: u32,
    pub target: Target,
    value_unit: HalfFloat,
    squared_norm: HalfFloat,
}

impl RowHead {
    /// The row's stored values are multiples of this.
    #[inline(always)]
    pub fn value_unit(&self) -> f32 {
        self.value_unit.value()
    }

    /// `‖x‖²`, rounded up by less than 1%.
    #[inline(always)]
    pub fn squared_norm(&self) -> f32 {
        self.squared_norm.value()
    }
}

/// The upper half of an `f32` that is not negative.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
struct HalfFloat(u16);

impl HalfFloat {
    fn at_least(value: f32) -> Self {
        Self(value.to_bits().div_ceil(1 << 16) as u16)
    }

    #[inline(always)]
    fn value(self) -> f32 {
        f32::from_bits(u32::from(self.0) << 16)
    }
}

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
        let mut buffer = Buffer::zeroed(end);
        buffer[..size_of::<Header>()].copy_from_slice(bytes_of(&header));
        for ([start, end], array) in header.arrays.into_iter().zip(arrays) {
            buffer[start as usize..end as usize].copy_from_slice(array);
        }
        Self { buffer }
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
        match buffer.get(..size_of::<Header>()).map(bytemuck::from_bytes).is_some_and(is_sound) {
            true => Ok(Self { buffer }),
            false => Err(Error::damaged("an example block is damaged")),
        }
    }

    /// The memory that the example block takes.
    pub fn memory_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// The whole buffer, to send to another node of the same build. It is not meant to be stored.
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
        self.header().number
    }

    /// The number of normalizers, and of partial sums, that the example block has. That is its number
    /// of rows, unless the job [blends](crate::Blend) several parts. Then each part has one for each row,
    /// and those of the blend follow.
    pub fn rows(&self) -> usize {
        self.header().normalizers as usize
    }

    /// Where the normalizers of the blend start, in a job with vectors.
    pub fn first_blend_normalizer(&self) -> usize {
        self.vectors(self.vector_columns() - 1).first_normalizer + self.view().len()
    }

    /// The rows on which the [`crate::Blend`] is fitted.
    pub fn blend_rows(&self) -> &[u16] {
        self.array(ARRAYS - VECTOR_ARRAYS + 1)
    }

    /// For each row, whether it has a vector in this column.
    pub fn have_vectors(&self, column: usize) -> impl Iterator<Item = bool> {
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
        let Header { feature_bits, typical_value, .. } = *self.header();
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
    fn header(&self) -> &Header {
        bytemuck::from_bytes(&self.buffer[..size_of::<Header>()])
    }

    #[inline(always)]
    fn array<T: Pod>(&self, number: usize) -> &[T] {
        let [start, end] = self.header().arrays[number];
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

/// Makes an [`Examples`], one row at a time.
pub struct ExamplesBuilder {
    format: NonzeroFormat,
    heads: Vec<RowHead>,
    words: Vec<u32>,
    /// The root mean square of each row's values.
    sizes: Vec<f32>,
    nonzeros: usize,
    has_negative_values: bool,
    vectors: VectorRowsBuilder,
}

impl ExamplesBuilder {
    /// Makes a builder with room for `rows` rows that have `nonzeros` non-zeros in total.
    pub fn new(format: NonzeroFormat, rows: usize, nonzeros: usize) -> Self {
        assert!(rows <= MAX_ROWS && nonzeros < 1 << 30);
        Self {
            format,
            heads: Vec::with_capacity(rows + 1),
            words: Vec::with_capacity(
                format.words(rows as u64, nonzeros as u64) as usize + PADDING_WORDS,
            ),
            sizes: Vec::with_capacity(rows),
            nonzeros: 0,
            has_negative_values: false,
            vectors: VectorRowsBuilder::default(),
        }
    }

    /// Gives the block the vectors of all its rows.
    pub fn set_vectors(&mut self, vectors: VectorRowsBuilder) {
        self.vectors = vectors;
    }

    /// Adds a row. Its values must be finite.
    #[inline]
    pub fn push(&mut self, target: Target, squared_norm: f32, features: &[u32], values: &[f32]) {
        assert_eq!(features.len(), values.len());
        let start = self.words.len() as u32;
        // The bits of finite magnitudes are in the same order as the magnitudes.
        let largest = values.iter().map(|value| value.abs().to_bits()).max().unwrap_or(0);
        let steps = ((1 << (self.format.value_bits() - 1)) - 1) as f32;
        let value_unit = HalfFloat::at_least((f32::from_bits(largest) / steps).max(1e-36));
        let per_unit = 1.0 / value_unit.value();
        // After this addition, the low bits hold the nearest integer.
        let rounded =
            |value: &f32| (value * per_unit + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits());
        if let NonzeroFormat::Packed { feature_bits } = self.format {
            let pack = |(feature, value)| rounded(value) << feature_bits | feature;
            self.words.extend(features.iter().zip(values).map(pack));
        } else {
            self.words.extend_from_slice(features);
            let first = self.words.len();
            self.words.resize(first + values.len().div_ceil(2), 0);
            let halves: &mut [i16] = cast_slice_mut(&mut self.words[first..]);
            halves.iter_mut().zip(values).for_each(|(half, value)| *half = rounded(value) as i16);
        }
        self.nonzeros += features.len();
        self.has_negative_values |= values.iter().fold(false, |any, &value| any | (value < 0.0));
        self.sizes.push((squared_norm / values.len().max(1) as f32).sqrt().clamp(1e-30, 1e30));
        let squared_norm = HalfFloat::at_least(squared_norm);
        self.heads.push(RowHead { start, target, value_unit, squared_norm });
    }

    /// Builds the indexes and returns the example block, whose number is `number`. The inverted
    /// indexes cover only the first `hinted_features` features.
    pub fn finish(mut self, number: u32, class_blocks: u32, hinted_features: u32) -> Examples {
        let (rows_by_block, block_starts) = group_by_class_block(&self.heads, class_blocks);
        let targets = self.heads.iter().map(|&RowHead { target, .. }| {
            let position = target.class_block() as usize * LANES + target.lane();
            (bytemuck::must_cast(target), position)
        });
        self.vectors.index(targets, class_blocks);
        let vectors = self.vectors.arrays();
        self.heads.push(RowHead { start: self.words.len() as u32, ..RowHead::default() });
        self.words.extend([0; PADDING_WORDS]);
        let typical_value = median_of_nonempty(&self.sizes);
        let relative_size =
            |size: &f32| (32.0 * size / typical_value + 0.5).clamp(1.0, 255.0) as u8;
        let relative_sizes = Vec::from_iter(self.sizes.iter().map(relative_size));
        let [mut positive, mut negative] =
            [(1.0, true), (-1.0, self.has_negative_values)].map(|(sign, occurs)| {
                let entries = OfOneSign { rows: &self, sign, features: hinted_features };
                if hinted_features > 0 && occurs {
                    Kernel::fastest().dispatch(entries)
                } else {
                    IndexArrays::default()
                }
            });
        IndexArrays::keep_within_bound([&mut positive, &mut negative], self.nonzeros as u64);
        let feature_bits = match self.format {
            NonzeroFormat::Packed { feature_bits } => feature_bits,
            NonzeroFormat::Wide => 0,
        };
        let normalizers = (self.sizes.len() + self.vectors.further_normalizers) as u32;
        let header =
            Header { number, feature_bits, typical_value, normalizers, ..Header::zeroed() };
        Examples::assemble(
            header,
            [
                cast_slice(&self.heads),
                cast_slice(&rows_by_block),
                cast_slice(&block_starts),
                cast_slice(&positive.directory),
                cast_slice(&positive.lists),
                cast_slice(&negative.directory),
                cast_slice(&negative.lists),
                // The buffer's end does not fill a huge page, so it has the bytes that are read
                // least.
                cast_slice(&self.words),
                &relative_sizes,
                vectors[0],
                vectors[1],
                vectors[2],
                vectors[3],
                vectors[4],
                vectors[5],
            ],
        )
    }
}

fn median_of_nonempty(sizes: &[f32]) -> f32 {
    let mut sizes: Vec<f32> = sizes.iter().copied().filter(|&size| size > 1e-30).collect();
    let middle = sizes.len() / 2;
    if sizes.is_empty() { 1.0 } else { *sizes.select_nth_unstable_by(middle, f32::total_cmp).1 }
}

/// Sorts the rows by the class block of their true class. Returns the row numbers, and where each
/// class block's rows start among them.
fn group_by_class_block(heads: &[RowHead], class_blocks: u32) -> (Vec<u16>, Vec<u32>) {
    let mut starts = vec![0_u32; class_blocks as usize + 1];
    heads.iter().for_each(|head| starts[head.target.class_block() as usize] += 1);
    (1..starts.len()).for_each(|block| starts[block] += starts[block - 1]);
    let mut rows = vec![0; heads.len()];
    for (row, head) in heads.iter().enumerate().rev() {
        let start = &mut starts[head.target.class_block() as usize];
        *start -= 1;
        rows[*start as usize] = row as u16;
    }
    (rows, starts)
}

/// The non-zeros of one sign, from which one inverted index is built.
struct OfOneSign<'a> {
    rows: &'a ExamplesBuilder,
    sign: f32,
    /// Features with this number or a higher one are left out.
    features: u32,
}

impl Routine for OfOneSign<'_> {
    type Output = IndexArrays;

    #[inline(always)]
    fn run<S: Simd>(self) -> IndexArrays {
        IndexArrays::new(self.features, &self)
    }
}

impl Entries for OfOneSign<'_> {
    #[inline(always)]
    fn for_each_batch(&self, mut visit: impl FnMut(&[Entry])) {
        let ExamplesBuilder { format, heads, words, sizes, .. } = self.rows;
        for (row, size) in sizes.iter().enumerate() {
            let factor = self.sign * heads[row].value_unit() / size;
            let nonzeros = Nonzeros::of_row(*format, heads, words, row);
            for start in (0..nonzeros.len()).step_by(UNPACKED_AT_ONCE) {
                let (features, values) = nonzeros.chunk(start);
                let mut batch = [Entry::default(); UNPACKED_AT_ONCE];
                for i in 0..UNPACKED_AT_ONCE {
                    let value = f32::from(values[i]) * factor;
                    batch[i] = Entry::new(row as u16, features[i], value, self.features);
                }
                visit(&batch[..UNPACKED_AT_ONCE.min(nonzeros.len() - start)]);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_of_any_length_are_read_back_in_both_formats() {
        for format in [NonzeroFormat::Packed { feature_bits: 20 }, NonzeroFormat::Wide] {
            // The largest value is 2,047, so the unit is 1.
            let row = |length: u32| -> (Vec<u32>, Vec<i16>) {
                (0..length).map(|i| (length + 9001 * i, 2047 - 100 * i as i16)).unzip()
            };
            let lengths = Vec::from_iter((0..40).chain([1]));
            let mut builder = ExamplesBuilder::new(format, lengths.len(), 0);
            for (features, values) in lengths.iter().map(|&length| row(length)) {
                let values = Vec::from_iter(values.into_iter().map(f32::from));
                builder.push(Target::default(), 1.0, &features, &values);
            }
            let block = builder.finish(0, 1, 0);
            for (number, &length) in lengths.iter().enumerate() {
                let (nonzeros, count) = (block.view().nonzeros(number), length as usize);
                let (mut features, mut values) = ([0; 64], [0; 64]);
                nonzeros.unpack(&mut features, &mut values);
                assert_eq!((features[..count].to_vec(), values[..count].to_vec()), row(length));
            }
        }
    }
}
