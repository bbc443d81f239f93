//! Leaves out the rows that `--skip-label` and `--test-split` say, in every format.

use crate::{RawRow, ReadOptions, TestSplit, standard_label};

/// Which rows one reader leaves out.
pub(super) struct RowFilter {
    /// Each as it was given, and in its standard spelling.
    skipped_labels: Vec<String>,
    /// The split, and the place of its column among a row's ids.
    split: Option<(TestSplit, usize)>,
    /// Whether a mark such as `NaN` is a value like any other in the split's column.
    splits_marks: bool,
    is_training: bool,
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
            splits_marks: !is_training
                && !options.has_learnt_marks
                && !test_rows.is_some_and(|it| it.leaves_out_marks),
            is_training,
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
        split.has(&row.ids.remove(*place).value(|_| self.splits_marks)) == self.is_training
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{RowId, TestRows};

    #[test]
    fn only_models_that_never_learnt_the_rows_with_marks_are_judged_on_them() {
        let is_test_row = |model: &ReadOptions, leaves_out_marks| {
            let test_rows = Some(TestRows { leaves_out_marks, .."seller:50".parse().unwrap() });
            let mut row = RawRow { ids: vec![RowId::Text("NaN".into())], ..RawRow::default() };
            !RowFilter::new(&ReadOptions { test_rows, ..model.clone() }, false).splits_off(&mut row)
        };
        let of_earlier_release = serde_json::from_str(r#"{"test_split": "seller:50"}"#).unwrap();
        assert!(is_test_row(&of_earlier_release, false));
        assert!(!is_test_row(&of_earlier_release, true));
        assert!(!is_test_row(&of_earlier_release.for_model(true), false));
    }
}
