//! Makes score tables, from class blocks or from weights that are arranged by feature already.

use rotamax_algorithm::FeatureWeights;
use rotamax_base::Result;

use super::{
    Columns, ScoreTable, TableSize, Weights,
    entries::Entries,
    lists::{Lists, SortedLists},
    matrix::Unplaced,
};

/// Makes one [`ScoreTable`] after another, in the same memory.
#[derive(Default)]
pub struct TableBuilder {
    columns: Columns,
    entries: Entries,
    first_vector_feature: u32,
    vector_rows: Vec<Unplaced>,
}

impl TableBuilder {
    /// Adds the classes of a block, and returns their first column.
    pub(super) fn add_classes(&mut self, block: &impl Weights, first_vector_feature: u32) -> usize {
        self.first_vector_feature = first_vector_feature;
        self.columns.add(block.classes(), block.intercepts(), block.calibration().odds_compression)
    }

    /// Adds one feature's weights for the columns from `first` on.
    #[inline(always)]
    pub(super) fn add_row(&mut self, first: usize, row: FeatureWeights) {
        match row.feature < self.first_vector_feature {
            true => self.entries.push(row.feature, first, row.multiples, row.unit),
            false => self.vector_rows.push(Unplaced::new(first, row)),
        }
    }

    /// Adds a block with the weights of the features that are `wanted`. It fails if the block is
    /// damaged.
    pub fn add_block(
        &mut self,
        block: &impl Weights,
        wanted: impl FnMut(u32) -> bool,
    ) -> Result<()> {
        let first = self.add_classes(block, block.first_vector_feature());
        block.each_stored_row(
            wanted,
            #[inline(always)]
            |lane, row| self.add_row(first + lane, row),
        )
    }

    /// Returns the size of what has been added.
    pub fn size(&self) -> TableSize {
        let (entries, list_bytes) = self.entries.count_and_bytes();
        let list_bytes = list_bytes + size_of_val(&*self.vector_rows) as u64;
        TableSize { blocks: self.columns.blocks() as u64, entries, list_bytes }
    }

    /// Makes a table of what has been added since the last, for a model with this many features.
    pub fn finish(&mut self, features: u32) -> Result<ScoreTable> {
        let lists = Lists::new(&mut self.entries, features)?;
        let vector_rows = std::mem::take(&mut self.vector_rows);
        Ok(ScoreTable::assemble(std::mem::take(&mut self.columns), lists, &vector_rows))
    }
}

impl ScoreTable {
    /// Copies the weights of some blocks of one model. It fails if a block is damaged.
    pub fn new<'a, W: Weights + 'a>(blocks: impl IntoIterator<Item = &'a W>) -> Result<Self> {
        let (mut builder, mut features) = (TableBuilder::default(), 0);
        for block in blocks {
            builder.add_block(block, |_| true)?;
            features = features.max(block.features());
        }
        builder.finish(features)
    }
}

/// Makes a [`ScoreTable`] from weights that come in rising order of their features, so that they need
/// no sorting.
#[derive(Default)]
pub(crate) struct SortedBuilder {
    lists: SortedLists,
    /// The last feature, and its entries so far.
    feature: u32,
    entries: Entries,
    vector_rows: Vec<Unplaced>,
}

impl SortedBuilder {
    /// Adds one feature's weights for the columns from `first` on.
    #[inline(always)]
    pub fn add_row(&mut self, first: usize, row: FeatureWeights, is_of_vector: bool) {
        if is_of_vector {
            return self.vector_rows.push(Unplaced::new(first, row));
        }
        if row.feature != self.feature {
            self.lists.push(std::mem::replace(&mut self.feature, row.feature), &mut self.entries);
        }
        self.entries.push(row.feature, first, row.multiples, row.unit);
    }

    /// Takes the weights of later features. It must itself have had rows only in this way.
    pub fn append(&mut self, later: &mut Self) {
        later.lists.push(later.feature, &mut later.entries);
        self.lists.append(&mut later.lists);
        self.vector_rows.append(&mut later.vector_rows);
    }

    /// Makes a table of what has been [appended](Self::append).
    pub fn finish(self, columns: Columns, features: u32) -> Result<ScoreTable> {
        Ok(ScoreTable::assemble(columns, self.lists.finish(features)?, &self.vector_rows))
    }
}
