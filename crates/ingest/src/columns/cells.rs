//! The sample of rows, arranged by column and without the rows that are huge as a whole.
//!
//! Such a row, perhaps written in other units, says nothing about which columns are large. It would
//! make those that it happens to have look large, and they would be scaled down in every row.

use crate::sample::Sample;

/// A row is huge if all but this share of its values are over [`HUGE_RATIO`] times what is typical
/// of their columns.
const EXCEPTED_SHARE: f64 = 0.1;
const HUGE_RATIO: f32 = 4.0;
/// If more than this share of the rows are huge, they are a kind of row and no outliers.
const MOST_HUGE_SHARE: f64 = 0.25;
/// A column with fewer values than this is taken to have the typical value of the whole sample.
const LEAST_TYPICAL_VALUES: usize = 5;

/// One non-zero of the sample.
#[derive(Clone, Copy)]
pub(crate) struct Cell {
    index: u64,
    pub value: f32,
    /// The row's place in [`SampleColumns::labels`].
    pub row: u32,
}

/// The non-zeros of the sample's ordinary rows.
pub(crate) struct SampleColumns {
    /// They are in order of index, then of value, and then of row.
    cells: Vec<Cell>,
    labels: Vec<Option<u32>>,
}

impl SampleColumns {
    pub fn new(sample: &Sample) -> Self {
        let nonzeros = sample.rows.keys().map(|row| row.nonzeros().count()).sum();
        let mut cells = Vec::with_capacity(nonzeros);
        for (row, sampled) in (0..).zip(sample.rows.keys()) {
            cells.extend(sampled.nonzeros().map(|(index, value)| Cell { index, value, row }));
        }
        cells.sort_unstable_by(|a, b| {
            a.index.cmp(&b.index).then(a.value.total_cmp(&b.value)).then(a.row.cmp(&b.row))
        });
        let is_huge = huge_rows(&cells, sample.rows.len());
        cells.retain(|cell| !is_huge[cell.row as usize]);
        let labels = sample.rows.values().zip(is_huge).map(|(&it, huge)| (!huge).then_some(it));
        Self { cells, labels: labels.collect() }
    }

    /// The non-zeros that have this index, in ascending order.
    pub fn of(&self, index: u64) -> &[Cell] {
        let rest = &self.cells[self.cells.partition_point(|cell| cell.index < index)..];
        &rest[..rest.partition_point(|cell| cell.index == index)]
    }

    /// The label of each row of the sample, or `None` for a row that is left out.
    pub fn labels(&self) -> &[Option<u32>] {
        &self.labels
    }
}

/// Says of each of the `rows` whether it is huge. `cells` must be in order of index.
fn huge_rows(cells: &[Cell], rows: usize) -> Vec<bool> {
    let typical_of = |cells: &[Cell]| {
        let mut sizes = Vec::from_iter(cells.iter().map(|cell| cell.value.abs()));
        *sizes.select_nth_unstable_by((cells.len() - 1) / 2, f32::total_cmp).1
    };
    let typical_of_all = typical_of(cells);
    // For each row, the number of its values and of those that are not large.
    let mut counts = vec![(0_u32, 0_u32); rows];
    for column in cells.chunk_by(|a, b| a.index == b.index) {
        let is_known = column.len() >= LEAST_TYPICAL_VALUES;
        let typical = if is_known { typical_of(column) } else { typical_of_all };
        for cell in column {
            let (all, ordinary) = &mut counts[cell.row as usize];
            *all += 1;
            *ordinary += u32::from(cell.value.abs() <= HUGE_RATIO * typical);
        }
    }
    // A row's only value may as well belong to a large column.
    let is_huge = |&(all, ordinary): &(u32, u32)| {
        all > 1 && f64::from(ordinary) <= EXCEPTED_SHARE * f64::from(all)
    };
    let are_outliers =
        counts.iter().filter(|it| is_huge(it)).count() as f64 <= MOST_HUGE_SHARE * rows as f64;
    counts.iter().map(|counts| are_outliers && is_huge(counts)).collect()
}
