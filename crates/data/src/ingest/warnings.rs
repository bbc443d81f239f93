//! Warns about things in the training data that are allowed but are probably mistakes.

use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::{
    BadRows, Format, RawRow, ReadOptions, Summary,
    read::{bad_rows::one_too_many, place::Place},
    row::cell::{is_nan_label, is_number_label},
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

/// A row that is probably junk if no other row has its label, or the same first line of several
/// files.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Suspect {
    place: Place,
    may_be_header: bool,
    content_hash: u64,
    /// The number of rows that it stands for.
    pub rows: u64,
}

impl Suspect {
    /// Returns `None` if the row is an ordinary one.
    pub fn of(row: &RawRow, place: impl FnOnce() -> Place) -> Option<Self> {
        let may_be_header = row.may_be_header;
        (may_be_header || row.keys.is_empty()).then(|| Self {
            place: place(),
            may_be_header,
            content_hash: row.content_hash(),
            rows: 1,
        })
    }

    /// Joins two suspects that have the same label, unless they clear each other.
    pub fn and(self, other: Self) -> Option<Self> {
        let is_same_header =
            self.may_be_header && other.may_be_header && self.content_hash == other.content_hash;
        let rows = self.rows.saturating_add(other.rows);
        is_same_header.then(|| Self { rows, ..self.min(other) })
    }

    pub fn memory_bytes(&self) -> usize {
        self.place.file.len() + 128
    }
}

impl Summary {
    /// Fails if there are more bad rows than the options allow, or rows that only the whole data
    /// set shows to be bad. The summary must cover all of it.
    pub fn check_bad_rows(&self, options: &ReadOptions) -> Result<()> {
        let limit = options.bad_row_limit();
        self.bad_rows.check(limit, &self.lines)?;
        if let Some(place) = self.missing_label().filter(|_| limit == 0) {
            let reason = "the row has no label, because `nan` among numbers is a missing value";
            return Err(one_too_many(reason, limit).at(self.lines.locate(place)));
        }
        let is_judged = options.format == Format::Auto && self.rows() >= FEWEST_ROWS_TO_JUDGE;
        let is_header = |it: &&Suspect| is_judged && it.rows > 1 && it.rows < self.rows() / 2;
        match self.suspects.values().find(is_header) {
            None => Ok(()),
            Some(Suspect { place, rows, .. }) => Err(Error::bad_input(format!(
                "{rows} files start with this line, and no other row has its label, so it looks \
                 like a header; name its columns with --label-column and --text-column, or insist \
                 that it is a row with --format tsv"
            ))
            .at(self.lines.locate(place))),
        }
    }

    /// Whether the labels, apart from `nan`, are all numbers. Among those `nan` is a missing value.
    /// Among words it may be a class, such as the language code of Min Nan.
    pub(crate) fn has_number_labels(&self) -> bool {
        let mut others = self.labels.keys().filter(|label| !is_nan_label(label)).peekable();
        others.peek().is_some() && others.all(is_number_label)
    }

    /// The first row whose label `nan` was taken for a class, although it is a missing value.
    pub(crate) fn missing_label(&self) -> Option<&Place> {
        self.first_nan_label.as_ref().filter(|_| self.has_number_labels())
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
        let describe = |(label, suspect): (&String, &Suspect)| {
            let Suspect { place, may_be_header, rows, .. } = suspect;
            let copies = if *rows > 1 { " and at the start of other files" } else { "" };
            let (label, place) = (excerpt(label.as_bytes()), self.lines.locate(place));
            let advice = match may_be_header {
                true => {
                    "if the line is a header, name its columns with --label-column and --text-column"
                }
                false => "its row has no features, so the line may be junk",
            };
            format!(
                "{place}: the label {label} occurs only here{copies} and became a class; {advice}"
            )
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
        if let Some(place) = &self.first_nan_label {
            warnings.push(format!(
                "{}: the label `nan` became a class, because other labels are words too; if it \
                 stands for a missing label, leave those rows out",
                self.lines.locate(place)
            ));
        }
        if let Some(place) = &self.first_hiding_rows {
            warnings.push(format!(
                "{}: a quote opens in this row and takes in lines that look like rows of their \
                 own, which happens in {} of the {rows} rows; if that is a mistake, write a quote \
                 inside quotes as \"\"",
                self.lines.locate(place),
                self.rows_hiding_rows
            ));
        }
        if let count @ 1.. = self.rows_not_utf8 {
            warnings
                .push(format!("in {count} of the {rows} rows, a text or a category {NOT_UTF8}"));
        }
        warnings
    }
}
