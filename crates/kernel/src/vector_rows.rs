//! The vectors of an example block in the form that a tile reads: a byte for each number, and an
//! index of the rows by their true class.

use bytemuck::{Pod, Zeroable, cast_slice};

use crate::{
    LANES, ROUNDER, prefetch,
    simd::bytes::{BIAS, Quad, ROWS_AT_ONCE},
};

/// The number of arrays in a [`VectorRows`].
pub(crate) const VECTOR_ARRAYS: usize = 5;

/// How many quads a row of this many numbers takes. Zeros fill it up to what an update handles at
/// once.
pub(crate) fn quads_of(length: usize) -> usize {
    length.next_multiple_of(ROWS_AT_ONCE) / 4
}

/// Rounds finite values to multiples of a unit, which it returns, and writes them plus [`BIAS`].
#[inline(always)]
pub(crate) fn round_to_bytes(values: &[f32], bytes: &mut [u8]) -> f32 {
    // The bits of magnitudes are in the same order as the magnitudes.
    let largest = values.iter().fold(0, |most, value| most.max(value.abs().to_bits() as i32));
    let unit = (f32::from_bits(largest as u32) / f32::from(i8::MAX)).max(1e-15);
    let per_unit = 1.0 / unit;
    for (byte, value) in bytes.iter_mut().zip(values) {
        *byte = (value * per_unit + ROUNDER).to_bits() as u8 ^ BIAS;
    }
    unit
}

/// Everything about one row's vector except its numbers. It repeats the row's target, so that a tile
/// reads one cache line less.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct VectorHead {
    /// The bits of the row's [`crate::Target`].
    pub target: [u32; 2],
    /// The row's numbers are multiples of this.
    pub unit: f32,
    /// `‖x‖²`.
    pub squared_norm: f32,
    /// A bit for each vector column that the row has. Tiles pass over a row that has none.
    pub present: u32,
}

/// A view of the vectors in an [`crate::Examples`].
#[derive(Clone, Copy)]
pub(crate) struct VectorRows<'a> {
    pub heads: &'a [VectorHead],
    quads_of_a_row: usize,
    quads: &'a [Quad],
    /// The rows that have a vector, grouped by the position of their true class.
    rows_by_class: &'a [u16],
    /// Where each position's rows start in `rows_by_class`, and where the last one's end.
    class_starts: &'a [u32],
    /// The held-out rows on which the [`crate::Blend`] is fitted.
    pub blend_rows: &'a [u16],
}

impl<'a> VectorRows<'a> {
    /// Undoes [`VectorRowsBuilder::arrays`].
    #[inline(always)]
    pub fn new(arrays: [&'a [u8]; VECTOR_ARRAYS]) -> Self {
        let (heads, quads): (&[VectorHead], &[Quad]) =
            (cast_slice(arrays[0]), cast_slice(arrays[1]));
        Self {
            heads,
            quads_of_a_row: quads.len() / heads.len().max(1),
            quads,
            rows_by_class: cast_slice(arrays[2]),
            class_starts: cast_slice(arrays[3]),
            blend_rows: cast_slice(arrays[4]),
        }
    }

    /// A row's numbers, followed by those of the later rows.
    #[inline(always)]
    pub fn numbers(&self, row: u16) -> &'a [Quad] {
        &self.quads[usize::from(row) * self.quads_of_a_row..]
    }

    /// Prefetches a row's head, and the first cache line of its numbers.
    #[inline(always)]
    pub fn prefetch(&self, row: u16) {
        let row = usize::from(row);
        prefetch(self.heads.as_ptr().wrapping_add(row), 1);
        prefetch(self.heads.as_ptr().wrapping_add(row + 1), 1);
        prefetch(self.quads.as_ptr().wrapping_add(row * self.quads_of_a_row), 1);
    }

    #[inline(always)]
    pub fn prefetch_class(&self, position: u32) {
        prefetch(self.class_starts.as_ptr().wrapping_add(position as usize), 1);
    }

    /// The rows that have a vector, and whose true class is at this position.
    #[inline(always)]
    pub fn rows_of_class(&self, position: u32) -> &'a [u16] {
        let starts = &self.class_starts[position as usize..];
        &self.rows_by_class[starts[0] as usize..starts[1] as usize]
    }
}

/// Collects the vectors of an [`crate::Examples`], one row at a time. The default has no rows, and
/// is for a job without vectors.
#[derive(Default)]
pub struct VectorRowsBuilder {
    quads_of_a_row: usize,
    heads: Vec<VectorHead>,
    quads: Vec<Quad>,
    rows_by_class: Vec<u16>,
    class_starts: Vec<u32>,
    blend_rows: Vec<u16>,
    most_blend_rows: usize,
    /// How many normalizers the example block has beyond one for each row.
    pub(crate) further_normalizers: usize,
}

impl VectorRowsBuilder {
    /// Makes a builder for `rows` vectors of `length` numbers. The example block will have this many
    /// `normalizers`, and its first `most_blend_rows` held-out rows will be used for the blend.
    pub fn new(length: usize, rows: usize, normalizers: usize, most_blend_rows: usize) -> Self {
        Self {
            quads_of_a_row: quads_of(length),
            heads: Vec::with_capacity(rows),
            quads: Vec::with_capacity(rows * quads_of(length)),
            most_blend_rows,
            further_normalizers: normalizers - rows,
            ..Self::default()
        }
    }

    /// An upper bound on the memory that the vectors of an example block take.
    pub fn max_bytes(length: u32, class_blocks: u32, rows: u64) -> u64 {
        let row_bytes = 4 * quads_of(length as usize) + size_of::<VectorHead>() + 4;
        rows * row_bytes as u64 + 4 * (u64::from(class_blocks) * LANES as u64 + 1)
    }

    /// Adds the next row's finite `values`. `present` has a bit for each of its vector columns.
    #[inline(always)]
    pub(crate) fn push(&mut self, present: u32, values: &[f32]) {
        let start = self.quads.len();
        self.quads.resize(start + self.quads_of_a_row, [BIAS; 4]);
        let bytes = self.quads[start..].as_flattened_mut();
        let unit = round_to_bytes(values, bytes);
        let mut squares = 0_u32;
        for &byte in &*bytes {
            let number = i32::from((byte ^ BIAS) as i8);
            squares = squares.wrapping_add(number.wrapping_mul(number) as u32);
        }
        let squared_norm = squares as f32 * unit * unit;
        self.heads.push(VectorHead { target: [0; 2], unit, squared_norm, present });
    }

    /// Builds the index. `targets` has, for each row, the bits of its target, the position of its
    /// true class, and whether it is held out.
    pub(crate) fn index(
        &mut self,
        targets: impl DoubleEndedIterator<Item = ([u32; 2], usize, bool)> + ExactSizeIterator + Clone,
        class_blocks: u32,
    ) {
        if self.quads_of_a_row == 0 {
            return;
        }
        assert_eq!(self.heads.len(), targets.len(), "every row needs a vector, if only of zeros");
        let mut starts = vec![0; class_blocks as usize * LANES + 1];
        for (row, (target, position, is_held_out)) in targets.clone().enumerate() {
            self.heads[row].target = target;
            starts[position] += u32::from(self.heads[row].present != 0);
            if is_held_out && self.blend_rows.len() < self.most_blend_rows {
                self.blend_rows.push(row as u16);
            }
        }
        (1..starts.len()).for_each(|position| starts[position] += starts[position - 1]);
        self.rows_by_class = vec![0; starts[starts.len() - 1] as usize];
        for (row, (_, position, _)) in targets.enumerate().rev() {
            if self.heads[row].present != 0 {
                starts[position] -= 1;
                self.rows_by_class[starts[position] as usize] = row as u16;
            }
        }
        self.class_starts = starts;
    }

    pub(crate) fn arrays(&self) -> [&[u8]; VECTOR_ARRAYS] {
        [
            cast_slice(&self.heads),
            cast_slice(&self.quads),
            cast_slice(&self.rows_by_class),
            cast_slice(&self.class_starts),
            cast_slice(&self.blend_rows),
        ]
    }
}
