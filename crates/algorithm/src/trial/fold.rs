//! Divides a sample into rows to learn from and rows to hold out, and runs an ordinary job on the first.

use std::{rc::Rc, sync::Arc};

use rotamax_base::Result;
use rotamax_kernel::{mix, scale_hash};

use super::sample::{Sample, SampledRow, cells};
use crate::{
    ClassBlock, ClassStats, Config, DataStats, ExampleBlockBuilder, Kernel, Schedule, Shape,
    reference,
    starved_classes::{DrawnRow, StarvedClasses},
};

/// A fold holds out one in this many rows, and no two folds hold out the same.
const FOLDS: u64 = 5;

/// There are as many folds as hold out the worth of this many rows of even weights.
const WANTED_HELD_OUT_ROWS: f64 = 1500.0;

/// There is only one fold, or else all have at most this many cells together.
const MOST_CELLS_OF_FOLDS: u64 = 1 << 21;

/// One way to divide some rows of a sample.
#[derive(Clone, Copy)]
pub(crate) struct Fold<'a> {
    pub sample: &'a Sample<'a>,
    rows: &'a [SampledRow<'a>],
    number: u64,
    /// No held-out row counts for more than this sample weight, so that a few cannot decide a trial.
    heaviest: f64,
}

impl<'a> Fold<'a> {
    /// The folds of these `rows` of a `sample`. There are none if no row that is held out would stand for a query.
    pub fn all(sample: &'a Sample<'a>, rows: &'a [SampledRow<'a>]) -> Vec<Self> {
        // The histogram has the least weight of each bucket, which is an eighth wide.
        let heaviest = sample.stats.sample_weights().heaviest_usual().map_or(1.0, |it| 1.125 * it);
        let first = Self { sample, rows, number: 0, heaviest };
        let weights = rows.iter().map(|row| first.weight_in_judging(row));
        let (sum, squares): (f64, f64) = (weights.clone().sum(), weights.map(|it| it * it).sum());
        let wanted = (FOLDS as f64 * WANTED_HELD_OUT_ROWS * squares / (sum * sum)).ceil() as u64;
        let most = MOST_CELLS_OF_FOLDS / cells(rows.len() as u64, sample.stats.shape).max(1);
        let folds = (0..FOLDS).map(|number| Self { number, ..first });
        let folds = folds.filter(|it| it.held_out().next().is_some());
        folds.take(wanted.min(most).max(1) as usize).collect()
    }

    /// The same way to divide other `rows`.
    pub fn of_rows(self, rows: &'a [SampledRow<'a>]) -> Self {
        Self { rows, ..self }
    }

    /// Whether a row is kept from the model.
    pub fn holds_out(self, row: &SampledRow) -> bool {
        scale_hash(mix(!row.draw), FOLDS) == self.number
    }

    /// The rows to learn from.
    pub fn learnt(self) -> impl Iterator<Item = &'a SampledRow<'a>> + Clone {
        self.rows.iter().filter(move |row| !self.holds_out(row))
    }

    /// The classes whose held-out rows are not judged on.
    pub fn starved_classes(self) -> StarvedClasses {
        let drawn = |it: &SampledRow| DrawnRow::new(it.row.class, self.holds_out(it), it.draw);
        StarvedClasses::of_all(self.rows.iter().map(drawn).collect())
    }

    /// The rows to judge on.
    pub fn held_out(self) -> impl Iterator<Item = &'a SampledRow<'a>> + Clone {
        let starved = Rc::new(self.starved_classes());
        self.rows.iter().filter(move |it| self.holds_out(it) && starved.lets_count(it.row.class))
    }

    /// How much a held-out row counts.
    pub fn weight_in_judging(self, row: &SampledRow) -> f64 {
        row.weight * (self.heaviest / f64::from(row.row.weight)).min(1.0)
    }

    /// Returns the model that a job with these options gives on the rows to learn from.
    pub fn train(self, config: &Config) -> Result<Vec<ClassBlock>> {
        self.train_on(self.sample.stats, config)
    }

    /// Does the same as if all the data had these `stats`.
    pub fn train_on(self, stats: &DataStats, config: &Config) -> Result<Vec<ClassBlock>> {
        let stats = self.stats(stats.clone());
        let order = self.sample.order.for_nonzeros(stats.shape.nonzeros);
        let schedule = Arc::new(Schedule::new(config, &stats, &order, &[])?);
        let (shape, mut rows) = (stats.shape, self.learnt());
        let (mut features, mut values) = (Vec::new(), Vec::new());
        let rows_before =
            |block: u32| shape.rows * u64::from(block) / u64::from(shape.example_blocks);
        let index = |index: u32| {
            let mut block = ExampleBlockBuilder::new(shape.features);
            let count = rows_before(index + 1) - rows_before(index);
            for SampledRow { row, .. } in rows.by_ref().take(count as usize) {
                row.copy_to(&mut features, &mut values);
                block.push_with_vector(row.class, row.weight, &features, &values, row.vector);
            }
            schedule.index(index, &block.finish())
        };
        let examples = (0..shape.example_blocks).map(index).collect::<Result<Vec<_>>>()?;
        let blocks = (0..schedule.layout().class_blocks()).map(|it| schedule.initial_block(it));
        Ok(reference(&schedule, Kernel::fastest(), &examples, blocks.collect(), |_| Ok(()))?.blocks)
    }

    /// The statistics of the rows to learn from. Their features, their scales and the weight that counts as one
    /// copy remain those of all the data.
    fn stats(self, mut stats: DataStats) -> DataStats {
        let (all, rows) = (stats.shape, self.learnt().count() as u64);
        let part_of =
            |count: u64| (u128::from(count) * u128::from(rows) / u128::from(all.rows)) as u64;
        stats.shape = Shape::new(rows, part_of(all.nonzeros), all.sparse_features(), all.classes)
            .with_vectors(all.vector_features, all.vectors);
        stats.classes.iter_mut().for_each(|it| *it = ClassStats { rows: 0, weight: 0.0, ..*it });
        for SampledRow { row, .. } in self.learnt() {
            let class = &mut stats.classes[row.class as usize];
            (class.rows, class.weight) = (class.rows + 1, class.weight + f64::from(row.weight));
        }
        // No rule expects a class without rows.
        stats.classes.iter_mut().for_each(|it| it.rows = it.rows.max(1));
        let halvings = (all.rows / rows).ilog2() as usize;
        stats.frequency_steps.drain(..halvings.min(stats.frequency_steps.len().saturating_sub(1)));
        stats.tried.has_trial_of_gaps = true;
        stats.blank_rows.count = part_of(stats.blank_rows.count);
        let copies = &mut stats.copies;
        (copies.repeats, copies.fewest_repeats) =
            (copies.repeats >> halvings, copies.fewest_repeats >> halvings);
        copies.distinct_rows = copies.distinct_rows.min(rows);
        for [with_vector, distinct] in &mut copies.vectors {
            *with_vector = part_of(*with_vector).max(1);
            *distinct = (*distinct).min(*with_vector);
        }
        stats
    }
}
