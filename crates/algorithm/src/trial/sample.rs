//! The rows on which trials are run. They are the first of the shuffled data, and so a draw by their hashes.

use std::sync::Arc;

use rotamax_base::{Error, Result};

use crate::{
    ClassOrder, Config, DataStats, ExampleBlock, Row, Schedule, Shape, schedule::class_weights,
};

/// This many numbers of a vector take the time and the memory of one non-zero.
const NUMBERS_IN_A_CELL: u64 = 8;

/// How many *cells* some of the `rows` of data with this shape have on average. A cell is one non-zero.
pub(super) fn cells(rows: u64, shape: Shape) -> u64 {
    let nonzeros = u128::from(rows) * u128::from(shape.nonzeros) / u128::from(shape.rows.max(1));
    nonzeros as u64 + rows * u64::from(shape.vector_features) / NUMBERS_IN_A_CELL
}

/// A bound on a sample.
#[derive(Clone, Copy, Debug)]
pub(super) struct SampleSize {
    pub rows: u64,
    pub cells: u64,
}

impl SampleSize {
    /// The same bound, with no more rows than data of this shape can be expected to fill it with.
    pub fn within(self, shape: Shape) -> Self {
        let rows = self.rows.min(shape.rows);
        Self { rows: rows.min((rows * self.cells / cells(rows, shape).max(1)).max(1)), ..self }
    }
}

/// One row of a sample.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SampledRow<'a> {
    pub row: Row<'a>,
    /// The row's sample weight, times its label's. It is positive.
    pub weight: f64,
    /// A random number that it shares with the rows which must be held out together with it.
    pub draw: u64,
}

/// Some of a data set's rows, with what is known of them all.
pub(crate) struct Sample<'a> {
    pub stats: &'a DataStats,
    pub order: &'a ClassOrder,
    /// For each class, the factor that the options put on its rows' weights.
    pub label_weights: Vec<f64>,
    /// Each example block, with the draws of its rows.
    blocks: Vec<(&'a ExampleBlock, Vec<u64>)>,
}

impl<'a> Sample<'a> {
    /// Takes the data's first example `blocks`. See [`Schedule::draws`] for `by_group`.
    pub fn new(
        config: &Config,
        (stats, order): (&'a DataStats, &'a ClassOrder),
        (blocks, by_group): (&'a [Arc<ExampleBlock>], bool),
    ) -> Result<Self> {
        let is_foreign = |block: &Arc<ExampleBlock>| {
            block.features() != stats.shape.features
                || block.iter().any(|row| row.class >= stats.shape.classes)
        };
        if blocks.iter().any(is_foreign) {
            return Err(Error::damaged("an example block belongs to another data set"));
        }
        let mut schedule = Schedule::new(config, stats, order, &[])?;
        // A job that holds out no rows does not look for groups.
        schedule.recipe.hold_out.share = 1.0;
        let blocks =
            (0..).zip(blocks).map(|(index, it)| (&**it, schedule.draws(index, it, by_group)));
        let (label_weights, _) = class_weights(config, stats)?;
        Ok(Self { stats, order, label_weights, blocks: blocks.collect() })
    }

    /// All the rows that have any weight.
    pub fn rows(&self) -> impl Iterator<Item = SampledRow<'a>> + Clone {
        let rows = self.blocks.iter().flat_map(|(block, draws)| block.iter().zip(draws));
        let sampled = |(row, &draw): (Row<'a>, _)| {
            let weight = f64::from(row.weight) * self.label_weights[row.class as usize];
            SampledRow { row, weight, draw }
        };
        rows.map(sampled).filter(|it| it.weight > 0.0)
    }

    /// As many of the first rows as are within `size`.
    pub(super) fn first_rows(&self, size: SampleSize) -> Vec<SampledRow<'a>> {
        let of_vectors = u64::from(self.stats.shape.vector_features) / NUMBERS_IN_A_CELL;
        let mut cells = 0;
        let fits = |it: &SampledRow| {
            cells += it.row.count() as u64 + of_vectors;
            cells <= size.cells
        };
        self.rows().take(size.rows as usize).take_while(fits).collect()
    }
}
