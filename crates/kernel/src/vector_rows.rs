//! The vectors of an example block in the form that a tile reads: a byte for each number, and an
//! index of the rows by their true class.

use bytemuck::{Pod, Zeroable, cast_slice};

use crate::{
    LANES, ROUNDER, prefetch,
    simd::bytes::{NARROW_BIAS, NARROW_QUADS, Quad},
};

/// The number of arrays that an example block has for its vectors.
pub(crate) const VECTOR_ARRAYS: usize = 7;

/// How many quads a row of this many numbers takes. Zeros fill it up to what a product handles at
/// once.
pub(crate) fn quads_of(length: usize) -> usize {
    length.div_ceil(4).next_multiple_of(NARROW_QUADS)
}

/// Rounds finite values to multiples of a unit, which it returns. Their magnitudes are under `bias`, and
/// they are written with that added.
#[inline(always)]
pub(crate) fn round_to_bytes(values: &[f32], bytes: &mut [u8], bias: u8) -> f32 {
    // The bits of magnitudes are in the same order as the magnitudes.
    let largest = values.iter().fold(0, |most, value| most.max(value.abs().to_bits() as i32));
    let unit = (f32::from_bits(largest as u32) / f32::from(bias - 1)).max(1e-15);
    let per_unit = 1.0 / unit;
    for (byte, value) in bytes.iter_mut().zip(values) {
        *byte = ((value * per_unit + ROUNDER).to_bits() as u8).wrapping_add(bias);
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
    /// The row's numbers are multiples of this. It is zero if the row has no vector.
    pub unit: f32,
    /// `‖x‖²`.
    pub squared_norm: f32,
}

impl VectorHead {
    /// Whether the row has a vector. Tiles pass over a row that has none.
    #[inline(always)]
    pub fn is_present(&self) -> bool {
        self.unit > 0.0
    }
}

/// Where one column's numbers and normalizers are, among those of all columns.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct ColumnPlace {
    first_quad: u32,
    quads_of_a_row: u32,
    first_normalizer: u32,
}

/// Which of one class block's classes have rows with a vector. With millions of classes, few do.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
struct PresentClasses {
    lanes: u32,
    /// The place of the first of them in [`VectorRows::class_starts`].
    first: u32,
}

impl PresentClasses {
    /// The place in [`VectorRows::class_starts`] of the present class at this position.
    #[inline(always)]
    fn place_of(self, position: usize) -> usize {
        (self.first + (self.lanes & ((1 << (position % LANES)) - 1)).count_ones()) as usize
    }
}

/// A view of one column's vectors in an [`crate::Examples`].
#[derive(Clone, Copy)]
pub(crate) struct VectorRows<'a> {
    pub heads: &'a [VectorHead],
    quads_of_a_row: usize,
    quads: &'a [Quad],
    /// The rows that have a vector, grouped by the position of their true class.
    rows_by_class: &'a [u16],
    /// One for each class block.
    present_classes: &'a [PresentClasses],
    /// Where the rows of each present class start in `rows_by_class`, and where the last one's end. The
    /// other columns' are here too.
    class_starts: &'a [u32],
    /// Where the column's normalizers start among the example block's.
    pub first_normalizer: usize,
}

impl<'a> VectorRows<'a> {
    /// Finds a column in the [`VectorRowsBuilder::arrays`].
    #[inline(always)]
    pub fn new(arrays: [&'a [u8]; VECTOR_ARRAYS], column: usize) -> Self {
        let [places, _, heads, quads, rows_by_class, present_classes, class_starts] = arrays;
        let places: &[ColumnPlace] = cast_slice(places);
        let own =
            |all: &'a [u8]| &all[all.len() / places.len() * column..][..all.len() / places.len()];
        Self {
            heads: cast_slice(own(heads)),
            quads_of_a_row: places[column].quads_of_a_row as usize,
            quads: &cast_slice(quads)[places[column].first_quad as usize..],
            rows_by_class: cast_slice(own(rows_by_class)),
            present_classes: cast_slice(own(present_classes)),
            class_starts: cast_slice(class_starts),
            first_normalizer: places[column].first_normalizer as usize,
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
        prefetch(self.quads.as_ptr().wrapping_add(row * self.quads_of_a_row), 1);
    }

    /// Lists in `present` those of the `positions` whose classes have rows with a vector, and
    /// prefetches what [`Self::rows_of_class`] reads for them.
    #[inline(always)]
    pub fn find_present<'b>(&self, positions: &[u32], present: &'b mut [u32]) -> &'b [u32] {
        let mut count = 0;
        for &position in positions {
            present[count] = position;
            let lanes = self.present_classes[position as usize / LANES].lanes;
            count += (lanes >> (position as usize % LANES) & 1) as usize;
        }
        present[..count].iter().for_each(|&it| prefetch(&self.class_starts[self.place_of(it)], 1));
        &present[..count]
    }

    #[inline(always)]
    fn place_of(&self, position: u32) -> usize {
        self.present_classes[position as usize / LANES].place_of(position as usize)
    }

    /// The rows that have a vector, and whose true class is at this position. There must be some.
    #[inline(always)]
    pub fn rows_of_class(&self, position: u32) -> &'a [u16] {
        let starts = &self.class_starts[self.place_of(position)..];
        &self.rows_by_class[starts[0] as usize..starts[1] as usize]
    }
}

/// One of the rows on which the calibration and the blend are fitted.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct BlendRow {
    /// The row's number in its example block.
    pub row: u16,
    /// How many sparse features it has, as far as that fits. With a `gap`, only these first ones are scored.
    pub nonzeros: u16,
    /// How many rows it counts as.
    pub weight: f32,
    /// If it is to be scored without some text, the number of the losses that it counts towards, from 1. A whole row has 0.
    pub gap: u32,
    /// The share of an [excess](crate::BlendTile::excesses) that its scores then lose.
    pub share_taken_back: f32,
    /// With a `gap`, the factor on its remaining values. Otherwise that on its sparse scores, for the cells that it lacks in a table.
    pub factor: f32,
}

impl BlendRow {
    /// The `row` with this number and this many `nonzeros`, to be scored as it is.
    pub fn whole(row: u16, nonzeros: usize, weight: f32) -> Self {
        let nonzeros = nonzeros.min(u16::MAX.into()) as u16;
        Self { row, nonzeros, weight, gap: 0, share_taken_back: 0.0, factor: 1.0 }
    }
}

/// Collects the vectors of an [`crate::Examples`]: every row of one column, and then those of the
/// next. The default has no columns, and is for a job without vectors.
#[derive(Default)]
pub struct VectorRowsBuilder {
    rows: usize,
    places: Vec<ColumnPlace>,
    heads: Vec<VectorHead>,
    quads: Vec<Quad>,
    rows_by_class: Vec<u16>,
    present_classes: Vec<PresentClasses>,
    class_starts: Vec<u32>,
    blend_rows: Vec<BlendRow>,
    /// How many normalizers the example block has beyond one for each row.
    pub(crate) further_normalizers: usize,
}

impl VectorRowsBuilder {
    /// Makes a builder for this many `rows`, in columns of these `lengths`. The example block will have
    /// this many `normalizers`, and these [`crate::Examples::blend_rows`].
    pub fn new(
        lengths: &[usize],
        rows: usize,
        normalizers: usize,
        blend_rows: Vec<BlendRow>,
    ) -> Self {
        Self {
            rows,
            heads: Vec::with_capacity(rows * lengths.len()),
            quads: Vec::with_capacity(lengths.iter().map(|&it| rows * quads_of(it)).sum()),
            blend_rows,
            further_normalizers: normalizers - rows,
            ..Self::default()
        }
    }

    /// An upper bound on the memory that an example block takes for vector `columns` that have `length`
    /// numbers together.
    pub fn max_bytes((length, columns): (u32, u32), class_blocks: u32, rows: u64) -> u64 {
        let quads = quads_of(length as usize) + (columns as usize - 1) * quads_of(1);
        let of_a_column = rows * (size_of::<VectorHead>() as u64 + 2)
            + u64::from(class_blocks) * size_of::<PresentClasses>() as u64
            + 4 * (rows.min(u64::from(class_blocks) * LANES as u64) + 1)
            + size_of::<ColumnPlace>() as u64;
        rows * 4 * quads as u64 + u64::from(columns) * of_a_column
    }

    /// Starts a column of vectors of this `length`, whose rows' normalizers start at `first_normalizer`.
    pub fn start_column(&mut self, length: usize, first_normalizer: usize) {
        let [first_quad, quads_of_a_row, first_normalizer] =
            [self.quads.len(), quads_of(length), first_normalizer].map(|it| it as u32);
        self.places.push(ColumnPlace { first_quad, quads_of_a_row, first_normalizer });
    }

    /// Adds the next row's finite `values`, which are zeros unless its vector `is_present`.
    #[inline(always)]
    pub(crate) fn push(&mut self, is_present: bool, values: &[f32]) {
        let (start, place) = (self.quads.len(), self.places.last().expect("a column was started"));
        self.quads.resize(start + place.quads_of_a_row as usize, [NARROW_BIAS; 4]);
        let bytes = self.quads[start..].as_flattened_mut();
        let unit = if is_present { round_to_bytes(values, bytes, NARROW_BIAS) } else { 0.0 };
        let mut squares = 0_u32;
        for &byte in &*bytes {
            let number = i32::from(byte.wrapping_sub(NARROW_BIAS) as i8);
            squares = squares.wrapping_add(number.wrapping_mul(number) as u32);
        }
        let squared_norm = squares as f32 * unit * unit;
        self.heads.push(VectorHead { target: [0; 2], unit, squared_norm });
    }

    /// Builds each column's index, given the bits of each row's target and its class's position.
    pub(crate) fn index(
        &mut self,
        targets: impl DoubleEndedIterator<Item = ([u32; 2], usize)> + ExactSizeIterator + Clone,
        class_blocks: u32,
    ) {
        assert_eq!(self.heads.len(), targets.len() * self.places.len(), "a row lacks a column");
        self.present_classes = vec![Default::default(); class_blocks as usize * self.places.len()];
        self.rows_by_class = vec![0; self.heads.len()];
        for (column, present) in self.present_classes.chunks_mut(class_blocks as usize).enumerate()
        {
            let heads = &mut self.heads[column * self.rows..];
            for (head, (target, position)) in heads.iter_mut().zip(targets.clone()) {
                head.target = target;
                present[position / LANES].lanes |=
                    u32::from(head.is_present()) << (position % LANES);
            }
            let starts = &mut self.class_starts;
            let (first_place, mut end) = (starts.len(), starts.len() as u32);
            for classes in &mut *present {
                (classes.first, end) = (end, end + classes.lanes.count_ones());
            }
            starts.resize(end as usize + 1, 0);
            let with_vectors =
                targets.clone().enumerate().filter(|&(row, _)| heads[row].is_present());
            let places = with_vectors.map(|(row, (_, at))| (row, present[at / LANES].place_of(at)));
            places.clone().for_each(|(_, place)| starts[place] += 1);
            (first_place + 1..starts.len()).for_each(|place| starts[place] += starts[place - 1]);
            for (row, place) in places.rev() {
                starts[place] -= 1;
                self.rows_by_class[column * self.rows + starts[place] as usize] = row as u16;
            }
        }
    }

    pub(crate) fn arrays(&self) -> [&[u8]; VECTOR_ARRAYS] {
        [
            cast_slice(&self.places),
            cast_slice(&self.blend_rows),
            cast_slice(&self.heads),
            cast_slice(&self.quads),
            cast_slice(&self.rows_by_class),
            cast_slice(&self.present_classes),
            cast_slice(&self.class_starts),
        ]
    }
}
