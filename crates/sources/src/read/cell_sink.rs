//! Where a reader puts the cells of a row. It is all that a reader knows about features.

use rotamax_base::Result;

use crate::{Cell, RawRow, ReadOptions};

/// Makes the sink for the rows that are read with some options.
pub type NewSink = fn(&ReadOptions) -> Box<dyn CellSink>;

/// Takes the cells of one row after another. For each row, a reader calls [`begin`](Self::begin),
/// then [`add`](Self::add) for each of the [`crate::FeatureColumns`], and then
/// [`finish`](Self::finish).
pub trait CellSink: Send {
    /// Starts on a row that has no features yet.
    fn begin(&mut self, row: &mut RawRow);

    /// Takes one cell. `input` is its column's place among the [`crate::FeatureColumns`].
    fn add(&mut self, input: usize, cell: Cell, row: &mut RawRow) -> Result<()>;

    /// Like [`add`](Self::add), for a vector column's list of numbers. An empty one is missing.
    fn add_vector(&mut self, input: usize, vector: &[f32], row: &mut RawRow) -> Result<()>;

    /// Completes the row's keys and values.
    fn finish(&mut self, row: &mut RawRow) -> Result<()>;

    /// Takes a whole row that is one text.
    fn fill_with_text(&mut self, text: &[u8], row: &mut RawRow) -> Result<()> {
        self.begin(row);
        self.add(0, Cell::Text(text), row)?;
        self.finish(row)
    }
}
