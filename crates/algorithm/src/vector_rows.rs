//! Turns the vectors of a stored example block into the form that a job's tiles read.

use rotamax_kernel::{BlendRow, VectorRowsBuilder};

use crate::{ExampleBlock, Layout, Row, RowVector, vector_recipe::VectorRecipe};

/// A matrix's rows are made dense this many numbers at a time.
const NUMBERS_AT_A_TIME: usize = 1 << 19;

/// Whitens the vectors of all the rows of a `block`, if the job has any. For a matrix, `read` gives a row's non-zeros as a
/// sparse tile would see them.
pub(crate) fn whiten(
    recipes: &[VectorRecipe],
    layout: &Layout,
    (block, blend_rows): (&ExampleBlock, Vec<BlendRow>),
    read: impl Fn(Row, &mut Vec<u32>, &mut Vec<f32>),
) -> VectorRowsBuilder {
    let lengths = Vec::from_iter(recipes.iter().map(|recipe| recipe.whitener.length()));
    let normalizers = layout.normalizers(block.rows() as u64) as usize;
    let mut out = VectorRowsBuilder::new(&lengths, block.rows(), normalizers, blend_rows);
    let Some((recipe, &length)) = recipes.first().zip(lengths.first()) else { return out };
    let Some(basis) = &recipe.matrix else {
        let mut start = 0;
        for (column, (recipe, length)) in recipes.iter().zip(lengths).enumerate() {
            let part = column + usize::from(layout.blends_sparse_part());
            out.start_column(length, part * block.rows());
            let vectors = block.iter().map(|row| match row.vector {
                Some(it) if it.present >> column & 1 == 1 => (true, it.unit, &it.steps[start..]),
                _ => (false, 0.0, &[][..]),
            });
            recipe.whitener.whiten_into(vectors, &mut out);
            start += length;
        }
        return out;
    };
    out.start_column(length, 0);
    let (mut features, mut values, mut dense, mut steps) = Default::default();
    let mut rows = block.iter().peekable();
    while rows.peek().is_some() {
        let (mut units, mut numbers) = (Vec::new(), Vec::new());
        for row in rows.by_ref().take(NUMBERS_AT_A_TIME / length) {
            read(row, &mut features, &mut values);
            basis.apply_to_nonzeros(&features, &values, &mut dense);
            units.push(RowVector::round(1, &dense, &mut steps).unit);
            numbers.extend_from_slice(&steps);
        }
        let vectors = units.into_iter().zip(numbers.chunks(length));
        recipe.whitener.whiten_into(vectors.map(|(unit, steps)| (true, unit, steps)), &mut out);
    }
    out
}

/// Whether a stored `vector` is one of vector columns that have these `lengths`.
pub(crate) fn fits(vector: RowVector, lengths: &[u32]) -> bool {
    vector.steps.len() == lengths.iter().sum::<u32>() as usize
        && u64::from(vector.present) >> lengths.len() == 0
}

/// Appends a row's `vector` to its non-zeros. The columns have these `lengths`, and their features
/// start at `first`.
pub(crate) fn unpack(
    vector: RowVector,
    (lengths, mut first): (&[u32], u32),
    features: &mut Vec<u32>,
    values: &mut Vec<f32>,
) {
    let mut before = 0;
    for (column, &length) in lengths.iter().enumerate() {
        if vector.present >> column & 1 == 1 {
            features.extend(first..=first + length);
            values.extend(vector.values().skip(before).take(length as usize).chain([1.0]));
        }
        (first, before) = (first + length + 1, before + length as usize);
    }
}
