//! A sample of a few classes with many rows each, for data that has too many classes to sample them all.
//!
//! Rows are dealt into example blocks at random, so those classes' rows are gathered from many blocks, of which only one
//! is whole in memory at a time.

use std::sync::Arc;

use rotamax_base::Result;

use super::sample::{Sample, SampleSize, cells};
use crate::{
    ClassOrder, Config, DataStats, ExampleBlock, ExampleBlockBuilder, Row, Schedule, Shape,
    shape::label_key,
};

/// So many classes are sampled, at even steps through their numbers.
pub(super) const CLASSES: u32 = 300;

/// No more rows than this are wanted of the mean class.
const MOST_ROWS_OF_A_CLASS: u64 = 32;

/// They are gathered from at most this many of the data's cells, which one machine reads in a few seconds.
const MOST_READ_CELLS: u64 = 1 << 28;

/// How such a sample is gathered.
#[derive(Clone, Copy, Debug)]
pub(super) struct FewClasses {
    /// The shape of all the data.
    shape: Shape,
    pub size: SampleSize,
}

impl FewClasses {
    /// The shape of all that could be gathered from data of this `shape`, if it has more classes than are sampled.
    pub fn most_of(shape: Shape) -> Option<Shape> {
        let read_rows = SampleSize { rows: shape.rows, cells: MOST_READ_CELLS }.within(shape).rows;
        let rows = (read_rows.saturating_mul(CLASSES.into()) / u64::from(shape.classes.max(1)))
            .min(MOST_ROWS_OF_A_CLASS * u64::from(CLASSES));
        (shape.classes > CLASSES)
            .then(|| Shape::new(rows, cells(rows, shape), shape.features, CLASSES))
    }

    /// A sample of this `size`, from data of this `shape`.
    pub fn new(shape: Shape, size: SampleSize) -> Self {
        Self { shape, size }
    }

    /// How many example blocks it is gathered from.
    pub fn example_blocks(self) -> u32 {
        let Shape { rows, classes, example_blocks, .. } = self.shape;
        let read_rows = u128::from(self.size.rows) * u128::from(classes) / u128::from(CLASSES);
        let blocks = (read_rows * u128::from(example_blocks)).div_ceil(rows.max(1).into());
        blocks.clamp(1, example_blocks.max(1).into()) as u32
    }

    /// The most memory that its rows take while they are gathered and tried, with the block that is being read.
    pub fn memory_bytes(self) -> u64 {
        let SampleSize { rows, cells } = self.size;
        let of_sample = Shape::new(rows, cells, self.shape.features, CLASSES).data_bytes();
        let of_a_block = self.shape.data_bytes().div_ceil(self.shape.example_blocks.max(1).into());
        4 * of_sample + 128 * rows + of_a_block / 4 * 5
    }

    /// A class's number among the sampled ones, if it is one.
    fn number_of(self, class: u32) -> Option<u32> {
        let before =
            |class: u64| (class * u64::from(CLASSES) / u64::from(self.shape.classes)) as u32;
        let number = before(class.into());
        (class < self.shape.classes && before(u64::from(class) + 1) > number).then_some(number)
    }

    /// The rows that it wants of one of its example blocks. A few large classes may have far more.
    fn rows_of(self, block: &ExampleBlock) -> impl Iterator<Item = Row<'_>> {
        let [rows, mut cells] = [self.size.rows, self.size.cells]
            .map(|it| (2 * it).div_ceil(self.example_blocks().into()));
        let own = block.iter().filter(move |row| self.number_of(row.class).is_some());
        own.take(rows as usize).take_while(move |row| {
            cells.checked_sub(row.count() as u64).inspect(|&left| cells = left).is_some()
        })
    }

    /// A block of only those rows.
    pub fn thin(self, block: &ExampleBlock) -> ExampleBlock {
        block_of(block.features(), self.rows_of(block))
    }

    /// Calls `run` with the options and the sample of the classes in the `blocks`, each of which is whole or [thinned](Self::thin).
    /// Returns `None` if no job could be trained on them.
    pub fn try_on<T>(
        self,
        config: &Config,
        (stats, order, blocks): (&DataStats, &ClassOrder, &[Arc<ExampleBlock>]),
        run: impl FnOnce(&Config, &Sample) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let classes = (0..).zip(&stats.classes).filter(|it| self.number_of(it.0).is_some());
        let classes = Vec::from_iter(classes.map(|it| *it.1));
        let mut config = config.clone();
        config.label_weights.retain(|label, _| {
            let key = label_key(label);
            classes.iter().any(|it| it.label_key == key)
        });
        // A fold takes its rows' share of all the other figures.
        let stats = DataStats {
            shape: Shape { classes: CLASSES, ..stats.shape },
            classes,
            ..stats.clone()
        };
        if Schedule::check(&config, &stats).is_err() {
            return Ok(None);
        }
        let blocks = blocks.iter().take(self.example_blocks() as usize);
        let rows = blocks.flat_map(|block| self.rows_of(block)).take(self.size.rows as usize);
        let rows = rows.map(|mut row| {
            row.class = self.number_of(row.class).expect("only such rows are taken");
            row
        });
        let (block, order) = (
            [Arc::new(block_of(stats.shape.features, rows))],
            order.of_some(|it| self.number_of(it)),
        );
        run(&config, &Sample::new(&config, (&stats, &order), (&block, true))?)
    }
}

fn block_of<'a>(features: u32, rows: impl Iterator<Item = Row<'a>>) -> ExampleBlock {
    let (mut block, mut features, mut values) =
        (ExampleBlockBuilder::new(features), vec![], vec![]);
    for row in rows {
        row.copy_to(&mut features, &mut values);
        block.push_changed(row, &features, &values);
    }
    block.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sampled_classes_are_numbered_in_order_and_little_data_is_read() {
        for (rows, classes) in [(3000, 301), (70_000, 4200), (400_000_000, 80_000)] {
            let shape = Shape::new(rows, 40 * rows, 1000, classes);
            let most = FewClasses::most_of(shape).unwrap();
            let few = FewClasses::new(shape, SampleSize { rows: most.rows, cells: most.nonzeros });
            assert!((0..classes).filter_map(|it| few.number_of(it)).eq(0..CLASSES));
            let of_a_block = shape.nonzeros / u64::from(shape.example_blocks);
            assert!(u64::from(few.example_blocks() - 1) * of_a_block <= MOST_READ_CELLS);
        }
    }
}
