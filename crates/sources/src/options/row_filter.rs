//! The options that leave some of a table's rows out.

use std::{fmt, str::FromStr};

use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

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

    /// Whether all the test rows of `other` are among these.
    fn covers(&self, other: &Self) -> bool {
        self.column.eq_ignore_ascii_case(&other.column) && other.one_in.is_multiple_of(self.one_in)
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

/// Which of the labelled rows a model is judged on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TestRows {
    /// The labels whose rows are left out, besides those that the model's training left out.
    pub skip_labels: Vec<String>,
    /// If it is set, only its rows are read.
    pub split: Option<TestSplit>,
}

impl TestRows {
    /// A warning, if these may include rows that were trained on by a model whose training had this split.
    pub fn doubt(&self, of_training: Option<&TestSplit>) -> Option<String> {
        match (&self.split, of_training) {
            (None, None) => None,
            (Some(ours), Some(theirs)) if theirs.covers(ours) => None,
            (None, Some(theirs)) => Some(format!(
                "it was trained with --test-split {theirs}; if the rows are those of its training, give \
                 that option here too, or the figures are too good"
            )),
            (Some(ours), _) => Some(format!(
                "it was not trained with --test-split {ours}, so it may have learnt these rows, and the \
                 figures may be too good"
            )),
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
        assert!(half.covers(&tenth) && !tenth.covers(&half) && !half.has(""));
        assert!(["a", "a:1", ":5", "a:x"].iter().all(|it| it.parse::<TestSplit>().is_err()));
    }
}
