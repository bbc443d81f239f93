//! Warns about things in the training data that are allowed but are probably mistakes.

use rotamax_base::Result;
use serde::{Deserialize, Serialize};

use crate::{
    BadRows, RawRow, ReadOptions, Summary,
    read::place::Place,
    support::message::{NOT_UTF8, excerpt},
};

/// At most this many suspect rows are named, because a cluster keeps the warnings of every job.
const MOST_ROWS_NAMED: usize = 2;
/// With fewer rows than this there is no warning about too many labels, because a tiny example has
/// few rows in each class whatever its labels are.
const FEWEST_ROWS_TO_JUDGE: u64 = 20;

/// What a user should be told about the rows of a data set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadReport {
    /// A few sentences, each about one probable mistake.
    pub warnings: Vec<String>,
    /// The rows that could not be read.
    pub bad_rows: BadRows,
    /// If features of text were chosen from the data, the flags that would give the same ones.
    pub chosen_features: Option<String>,
}

impl ReadReport {
    /// The warnings and the bad rows, as lines for a user.
    pub fn lines(&self) -> impl Iterator<Item = String> {
        self.bad_rows.lines().chain(self.warnings.iter().cloned())
    }
}

/// A row that is probably junk if no other row has its label.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Suspect {
    place: Place,
    may_be_header: bool,
}

impl Suspect {
    /// Returns `None` if the row is an ordinary one.
    pub fn of(row: &RawRow, place: impl FnOnce() -> Place) -> Option<Self> {
        let may_be_header = row.may_be_header;
        (may_be_header || row.keys.is_empty()).then(|| Self { place: place(), may_be_header })
    }

    pub fn memory_bytes(&self) -> usize {
        self.place.file.len() + 128
    }
}

impl Summary {
    /// Fails if there are more bad rows than the options allow.
    pub fn check_bad_rows(&self, options: &ReadOptions) -> Result<()> {
        self.bad_rows.check(options.bad_row_limit(), &self.lines)
    }

    /// What the user should be told. The summary must cover the whole data set.
    pub fn report(&self) -> ReadReport {
        ReadReport {
            warnings: self.warnings(),
            bad_rows: self.bad_rows.report(&self.lines),
            chosen_features: None,
        }
    }

    fn warnings(&self) -> Vec<String> {
        let describe = |(label, Suspect { place, may_be_header }): (&String, &Suspect)| {
            let (label, place) = (excerpt(label.as_bytes()), self.lines.locate(place));
            let advice = match may_be_header {
                true => {
                    "if the line is a header, name its columns with --label-column and --text-column"
                }
                false => "its row has no features, so the line may be junk",
            };
            format!("{place}: the label {label} occurs only here and became a class; {advice}")
        };
        let mut warnings = Vec::from_iter(self.suspects.iter().take(MOST_ROWS_NAMED).map(describe));
        if self.suspects.len() > MOST_ROWS_NAMED {
            warnings.push(format!(
                "{} more rows also have a label that occurs nowhere else",
                self.suspects.len() - MOST_ROWS_NAMED
            ));
        }
        let (rows, classes) = (self.rows(), self.labels.len() as u64);
        if rows >= FEWEST_ROWS_TO_JUDGE && classes > rows - rows / 5 {
            let example = self.labels.keys().next().unwrap_or_default();
            warnings.push(format!(
                "the {rows} rows have {classes} different labels, such as {}, so the label may be \
                 an identifier and not a class; in a table, choose it with --label-column",
                excerpt(example.as_bytes())
            ));
        }
        if let count @ 1.. = self.rows_not_utf8 {
            warnings
                .push(format!("in {count} of the {rows} rows, a text or a category {NOT_UTF8}"));
        }
        warnings
    }
}
