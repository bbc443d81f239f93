//! Makes an example block's rows and indexes.

use bytemuck::{Zeroable, cast_slice, cast_slice_mut};

use super::{
    Examples, Header,
    head::{HalfFloat, RowHead, Target},
    nonzeros::{NonzeroFormat, Nonzeros, PADDING_WORDS, UNPACKED_AT_ONCE},
};
use crate::{
    Kernel, LANES, MAX_ROWS,
    index::{Entries, Entry, IndexArrays},
    simd::{ROUNDER, Routine, Simd},
    vector_rows::VectorRowsBuilder,
};

/// Makes an [`Examples`], one row at a time.
pub struct ExamplesBuilder {
    format: NonzeroFormat,
    heads: Vec<RowHead>,
    words: Vec<u32>,
    /// The root mean square of each row's values.
    sizes: Vec<f32>,
    nonzeros: usize,
    /// The rows that have a negative value.
    negative_rows: Vec<u16>,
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
            negative_rows: Vec::new(),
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
        if values.iter().fold(false, |any, &value| any | (value < 0.0)) {
            self.negative_rows.push(self.sizes.len() as u16);
        }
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
        let [mut positive, mut negative] = [(1.0, true), (-1.0, !self.negative_rows.is_empty())]
            .map(|(sign, occurs)| {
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
                vectors[6],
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
        let mut negative_rows = self.rows.negative_rows.iter().peekable();
        for (row, size) in sizes.iter().enumerate() {
            if self.sign < 0.0 && negative_rows.next_if(|&&it| usize::from(it) == row).is_none() {
                continue;
            }
            let factor = self.sign * heads[row].value_unit() / size;
            let nonzeros = Nonzeros::of_row(*format, heads, words, row);
            for start in (0..nonzeros.len()).step_by(UNPACKED_AT_ONCE) {
                let (features, values) = nonzeros.chunk(start);
                // A row of text may have one negative value, such as the trend of a number.
                if self.sign < 0.0 && values.iter().fold(true, |all, &value| all & (value >= 0)) {
                    continue;
                }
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
