//! Makes score tables, from class blocks or from weights that are arranged by feature already.

use std::ops::Range;

use rotamax_algorithm::{FeatureWeights, GapRule, LANES};
use rotamax_base::Result;

use super::{
    Columns, ScoreTable, TableSize, Weights,
    entries::Entries,
    estimate::width_of,
    groups::{GROUP, Group, write_list},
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
    /// Adds the classes of a block, and returns their first column. `count_before` says how many of the table's
    /// features come before one of the model's.
    pub(super) fn add_classes(
        &mut self,
        block: &impl Weights,
        count_before: impl Fn(u32) -> u32,
    ) -> usize {
        self.first_vector_feature = count_before(block.first_vector_feature());
        let renumbered = |&rule: &GapRule| GapRule { end: count_before(rule.end), ..rule };
        self.columns.gaps = block.gaps().iter().map(renumbered).collect();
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
        let first = self.add_classes(block, |feature| feature);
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
    /// Sets aside addresses for this many bytes of lists. Memory that is moved as it grows loses its huge pages.
    pub fn reserve(&mut self, bytes: usize) {
        self.lists.reserve(bytes);
    }

    /// Adds one feature's weights for the columns from `first` on.
    #[inline(always)]
    pub fn add_row(&mut self, first: usize, row: FeatureWeights, is_of_vector: bool) {
        if is_of_vector {
            return self.vector_rows.push(Unplaced::new(first, row));
        }
        if row.feature != self.feature {
            self.end_list();
            self.feature = row.feature;
        }
        self.entries.push(row.feature, first, row.multiples, row.unit);
    }

    /// Adds all of one feature's weights, to a table whose first column is at the position `start`.
    pub fn add_groups(
        &mut self,
        feature: u32,
        unit: f32,
        groups: &[Group],
        start: usize,
        is_of_vector: bool,
    ) {
        let position = |group: &Group| group.0 as usize * GROUP;
        for block in groups.chunk_by(|a, b| position(a) / LANES == position(b) / LANES) {
            let mut multiples = [0; LANES];
            for group in block {
                multiples[position(group) % LANES..][..GROUP]
                    .copy_from_slice(&group.1.map(i16::from));
            }
            let row = FeatureWeights { feature, multiples: &multiples, unit };
            self.add_row(position(&block[0]) / LANES * LANES - start, row, is_of_vector);
        }
    }

    /// The same, for a table of these `positions` that will be made by [`Self::finish_to_estimate`].
    pub fn add_groups_to_estimate(
        &mut self,
        feature: u32,
        unit: f32,
        groups: &[Group],
        positions: Range<usize>,
    ) {
        let (first, width) = ((positions.start / GROUP) as u32, width_of(positions.len()));
        self.lists.push(feature, |bytes| write_list(unit, groups, first, width, bytes));
    }

    #[inline(always)]
    fn end_list(&mut self) {
        self.lists.push(self.feature, |bytes| self.entries.move_to(bytes));
    }

    /// Takes the weights of later features. It must itself have had rows only in this way.
    pub fn append(&mut self, later: &mut Self) {
        later.end_list();
        self.lists.append(&mut later.lists);
        self.vector_rows.append(&mut later.vector_rows);
    }

    /// Makes a table of what has been [appended](Self::append).
    pub fn finish(self, columns: Columns, features: u32) -> Result<ScoreTable> {
        Ok(ScoreTable::assemble(columns, self.lists.finish(features)?, &self.vector_rows))
    }

    /// Like [`Self::finish`], for a table that [estimates](super::estimate).
    pub fn finish_to_estimate(self, columns: Columns, features: u32) -> Result<ScoreTable> {
        self.finish(columns, features).map(ScoreTable::estimating)
    }
}
