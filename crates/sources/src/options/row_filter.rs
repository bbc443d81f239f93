//! The options that leave some of a table's rows out.

use std::{collections::BTreeSet, fmt, str::FromStr};

use rotamax_algorithm::NewRows;
use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{LabelMap, ReadOptions};
use crate::RowId;
use crate::standard_label;

/// It keeps a split apart from the other hashes by which rows are held out. Models rely on it, so it never changes.
const SPLIT_SEED: u64 = u64::from_le_bytes(*b"testrows");

/// Keeps the rows of one value in `one_in` of a column for testing. Its text is `COLUMN:N`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct TestSplit {
    /// The column's name.
    pub column: String,
    one_in: u64,
}

impl TestSplit {
    /// Whether the rows with this value, in its standard spelling, are test rows. A missing value's never are.
    pub fn has(&self, value: &str) -> bool {
        !value.is_empty()
            && xxh3_64_with_seed(value.as_bytes(), SPLIT_SEED).is_multiple_of(self.one_in)
    }

    /// Whether a model whose training had this split has seen none of the test rows.
    fn is_unseen_after(&self, training: Option<&Self>) -> bool {
        training.is_some_and(|it| {
            it.column.eq_ignore_ascii_case(&self.column) && self.one_in.is_multiple_of(it.one_in)
        })
    }
}

impl FromStr for TestSplit {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.rsplit_once(':').map(|(column, count)| (column, count.parse())) {
            Some((column, Ok(one_in @ 2..))) if !column.is_empty() => {
                Ok(Self { column: column.to_owned(), one_in })
            }
            _ => Err(Error::bad_input(format!(
                "a test split is a column and a number from 2 up, such as seller:50, and not `{text}`"
            ))),
        }
    }
}

impl TryFrom<String> for TestSplit {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<TestSplit> for String {
    fn from(split: TestSplit) -> Self {
        split.to_string()
    }
}

impl fmt::Display for TestSplit {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}:{}", self.column, self.one_in)
    }
}

/// How a cell becomes the value that a [`TestSplit`] hashes. A model is judged only on rows that it has not learnt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SplitRule {
    /// That of 0.12.0 and before, to which `NaN` was a value, and a large float had more digits in Parquet than in CSV.
    #[default]
    Earlier,
    /// [`RowId::value`]. Every training has this rule.
    Present,
    /// A test row must be one by both rules, as for a warm start from an earlier model, or a comparison with one.
    Both,
}

impl SplitRule {
    /// The rule for rows that neither of two models has learnt.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        if self == other { self } else { Self::Both }
    }

    /// Whether the row with this cell is a test row.
    pub(crate) fn chooses(self, split: &TestSplit, cell: &RowId) -> bool {
        let earlier = || standard_label(&String::from_utf8_lossy(&cell.to_bytes()));
        (self == Self::Earlier || split.has(&cell.value(|_| false)))
            && (self == Self::Present || split.has(&earlier()))
    }
}

/// Which of the labelled rows a model is judged on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TestRows {
    /// The labels whose rows are left out, besides those that the model's training left out.
    pub skip_labels: Vec<String>,
    /// If it is set, only its rows are read.
    pub split: Option<TestSplit>,
    /// It takes the place of a model's own rule if two models are compared.
    pub split_rule: Option<SplitRule>,
    /// Whether the user has said that no model has seen the rows, so that they need no split. Only the client uses it.
    #[serde(skip)]
    pub are_unseen: bool,
}

/// Reads the `--test-split` of a command that judges models.
impl FromStr for TestRows {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let split = (text != "none").then(|| text.parse()).transpose()?;
        Ok(Self { are_unseen: split.is_none(), split, ..Self::default() })
    }
}

/// Returns each skipped label that `map` gives a name which is not skipped too, with that name.
fn renamed<'a>(
    skipped: &'a [String],
    map: &'a LabelMap,
) -> impl Iterator<Item = (&'a str, &'a str)> {
    let renames = skipped.iter().filter_map(|it| Some((&**it, map.new_name(&standard_label(it))?)));
    renames.filter(|(_, new)| !skipped.iter().any(|it| standard_label(it) == *new))
}

/// Returns the new names of skipped labels: first those of labels that were only renamed, and then those of labels
/// that were merged into one of the `classes` of some models.
fn new_names(skipped: &[String], map: &LabelMap, classes: &[&[String]]) -> [Vec<String>; 2] {
    let is_class = |name: &String| {
        let mut classes = classes.iter().copied().flatten();
        classes.any(|it| map.apply(it) == name && !skipped.contains(it))
    };
    let names = BTreeSet::from_iter(renamed(skipped, map).map(|it| it.1.to_owned()));
    let (merged, renamed) = names.into_iter().partition(is_class);
    [renamed, merged]
}

impl TestRows {
    /// Also leaves out the rows that have the new name of a skipped label, unless that was merged into one of the
    /// `classes` of the models that are judged. Their training has skipped the labels `of_training`.
    pub fn follow(&mut self, map: &LabelMap, of_training: &[String], classes: &[&[String]]) {
        let [renamed, _] = new_names(&[&self.skip_labels, of_training].concat(), map, classes);
        self.skip_labels.extend(renamed);
    }

    /// Fails if a model whose training had this split may have learnt the rows of the one that is asked for.
    pub fn check(&self, of_training: Option<&TestSplit>, model: &str) -> Result<()> {
        match self.split.as_ref().filter(|it| !it.is_unseen_after(of_training)) {
            None => Ok(()),
            Some(split) => Err(Error::bad_input(format!(
                "{model} was not trained with --test-split {split}, so it may have learnt those rows, and \
                 they cannot judge it; give rows that no model has seen, with --test-split none"
            ))),
        }
    }

    /// Like [`Self::check`], but also fails if the model's training had a split and the user has named none. The rows
    /// may then be its training table or a separate file, and only the user knows which.
    pub fn check_chosen(&self, of_training: Option<&TestSplit>, model: &str) -> Result<()> {
        match of_training.filter(|_| self.split.is_none() && !self.are_unseen) {
            None => self.check(of_training, model),
            Some(split) => Err(Error::bad_input(format!(
                "{model} was trained with --test-split {split}, and has learnt its table's other rows; \
                 give that option here too, or --test-split none if no model has seen these rows"
            ))),
        }
    }
}

impl ReadOptions {
    /// Each skipped label to which the label map gives a name that is neither skipped nor known to be a class, with
    /// that name. The map may only rename the label, or may merge it into a class.
    pub fn doubtful_skips(&self) -> impl Iterator<Item = (&str, &str)> {
        let renames = renamed(&self.skip_labels, &self.label_map);
        renames.filter(|(_, new)| !self.mark_classes.iter().any(|it| it == new))
    }

    /// Settles the [`Self::doubtful_skips`] by the `classes` of an earlier model.
    pub fn follow_skipped_labels(&mut self, classes: &[String]) {
        let [mut renamed, mut merged] = new_names(&self.skip_labels, &self.label_map, &[classes]);
        for names in [&mut renamed, &mut merged] {
            names.retain(|it| !self.mark_classes.contains(it));
        }
        self.skip_labels.extend(renamed);
        self.mark_classes.extend(merged);
    }

    /// Fails if some rows, of which `is_label` knows the labels, have the name of one of the [`Self::doubtful_skips`].
    pub fn check_skipped_labels(&self, is_label: impl Fn(&str) -> bool) -> Result<()> {
        self.doubtful_skips().find(|it| is_label(it.1)).map_or(Ok(()), |(old, new)| {
            Err(Error::bad_input(format!(
                "`{old}` is skipped, the label map renames it to `{new}`, and some rows have that label. If \
                 that is only its new name, give --skip-label '{new}' too. If `{new}` is a class, take \
                 `{old}` out of --skip-label, or out of the map"
            )))
        })
    }

    /// Like [`Self::inheriting`], but fails if the `parent` may have learnt the rows that are kept for testing, or if
    /// the child would lose the rows of the parent's [`Self::label_names`].
    pub fn for_child_of(&self, parent: &Self, new_rows: Option<NewRows>) -> Result<Self> {
        if parent.had_label_names && self.label_names.is_none() && new_rows != Some(NewRows::Add) {
            return Err(Error::bad_input(
                "the --warm-start model was trained with --label-names, and without them this job would \
                 lose the classes that have only a name; give the file again, or train once without \
                 --warm-start",
            ));
        }
        match self.test_split.as_ref().filter(|it| !it.is_unseen_after(parent.test_split.as_ref()))
        {
            None => Ok(self.inheriting(parent)),
            Some(split) => Err(Error::bad_input(format!(
                "the --warm-start model was not trained with --test-split {split}, so it would pass on \
                 what it has learnt of the test rows; train once without --warm-start"
            ))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_split_has_its_share_of_the_values_and_a_smaller_one_is_within_it() {
        let [half, tenth] = ["a:b:2", "a:b:10"].map(|it| it.parse::<TestSplit>().unwrap());
        let values =
            Vec::from_iter((0..10_000).map(|it| it.to_string()).filter(|it| tenth.has(it)));
        assert!((900..1100).contains(&values.len()) && values.iter().all(|it| half.has(it)));
        assert!(tenth.is_unseen_after(Some(&half)) && !half.is_unseen_after(Some(&tenth)));
        assert!(!half.is_unseen_after(None) && !half.has(""));
        assert!(["a", "a:1", ":5", "a:x"].iter().all(|it| it.parse::<TestSplit>().is_err()));
    }
}
