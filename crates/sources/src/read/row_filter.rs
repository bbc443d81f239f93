//! Leaves out the rows that `--skip-label` and `--test-split` say, in every format.

use crate::{RawRow, ReadOptions, TestSplit, row::cell::respell_label, standard_label};

/// Which rows one reader leaves out.
pub(super) struct RowFilter {
    /// Each as it was given, and in its standard spelling.
    skipped_labels: Vec<String>,
    /// The split, and the place of its column among a row's ids.
    split: Option<(TestSplit, usize)>,
    is_training: bool,
    uncomposed_text: bool,
}

impl RowFilter {
    /// Rows that are only to be answered are all kept.
    pub fn new(options: &ReadOptions, is_training: bool) -> Self {
        let test_rows = options.test_rows.as_ref();
        let own = options.skip_labels.iter().filter(|_| is_training || test_rows.is_some());
        let labels = own.chain(test_rows.into_iter().flat_map(|it| &it.skip_labels));
        Self {
            skipped_labels: labels.flat_map(|it| [it.clone(), standard_label(it)]).collect(),
            split: options.split_for(is_training).map(|it| (it.clone(), options.id_columns.len())),
            is_training,
            uncomposed_text: options.uncomposed_text,
        }
    }

    #[inline]
    pub fn skips(&self, label: &str) -> bool {
        self.skipped_labels.iter().any(|it| it == label)
    }

    /// Takes the split's cell from the row's ids, and returns whether the row is on the other side.
    #[inline]
    pub fn splits_off(&self, row: &mut RawRow) -> bool {
        let Some((split, place)) = self.split.as_ref().filter(|it| it.1 < row.ids.len()) else {
            return false;
        };
        let value = standard_label(&String::from_utf8_lossy(&row.ids.remove(*place).to_bytes()));
        split.has(&value) == self.is_training
    }

    /// Whether a row that could not be read to its end was not wanted anyway. Its label shows that its
    /// cells are in their columns.
    pub fn excuses(&self, row: &mut RawRow) -> bool {
        respell_label(&mut row.label, self.uncomposed_text);
        !row.label.is_empty() && (self.skips(&row.label) || self.splits_off(row))
    }
}
