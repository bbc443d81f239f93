//! Leaves out the rows that `--skip-label` and `--test-split` say, in every format.

use crate::{RawRow, ReadOptions, SplitRule, TestSplit, standard_label};

/// Which rows one reader leaves out.
pub(super) struct RowFilter {
    /// Each as it was given, and in its standard spelling.
    skipped_labels: Vec<String>,
    /// The split, and the place of its column among a row's ids.
    split: Option<(TestSplit, usize)>,
    rule: SplitRule,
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
            rule: match is_training {
                true => SplitRule::Present,
                false => test_rows.and_then(|it| it.split_rule).unwrap_or(options.split_rule),
            },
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
        self.rule.chooses(split, &row.ids.remove(*place)) == self.is_training
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{RowId, TestRows};

    #[test]
    fn no_model_is_judged_on_a_row_that_it_or_its_parent_has_learnt() {
        let cells = (0..500).map(|it| format!("{it},0")).chain(["NaN".into()]);
        let test_rows = |model: &ReadOptions, split_rule| {
            let test_rows = Some(TestRows { split_rule, .."seller:5".parse().unwrap() });
            let filter = RowFilter::new(&ReadOptions { test_rows, ..model.clone() }, false);
            let row =
                |cell: &str| RawRow { ids: vec![RowId::Text(cell.into())], ..RawRow::default() };
            BTreeSet::from_iter(cells.clone().filter(|cell| !filter.splits_off(&mut row(cell))))
        };
        let earlier: ReadOptions = serde_json::from_str(r#"{"test_split": "seller:5"}"#).unwrap();
        let as_written = cells.clone().filter(|it| earlier.test_split.as_ref().unwrap().has(it));
        let (then, now) = (test_rows(&earlier, None), test_rows(&earlier.for_model(true), None));
        assert!(then == as_written.collect() && then.contains("NaN") && !now.contains("NaN"));
        let child = ReadOptions::default().inheriting(&earlier).for_model(true);
        let grandchild = ReadOptions::default().inheriting(&child).for_model(true);
        let compared = test_rows(&earlier, Some(earlier.split_rule.and(SplitRule::Present)));
        for found in [test_rows(&child, None), test_rows(&grandchild, None), compared] {
            assert!(!found.is_empty() && found == &then & &now && found != now);
        }
    }
}
