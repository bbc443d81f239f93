//! Warns about things in the training data that are allowed but are probably mistakes.

use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::{Summary, suspects::Suspect};
use rotamax_sources::{
    BadRows, Format, LineShape, NOT_UTF8, Place, ReadOptions, excerpt, is_nan_label,
    is_number_label, one_too_many,
};

/// At most this many suspect rows are named, because a cluster keeps the warnings of every job.
const MOST_ROWS_NAMED: usize = 2;
/// With fewer rows than this there is no warning about too many labels, because a tiny example has
/// few rows in each class whatever its labels are.
const FEWEST_ROWS_TO_JUDGE: u64 = 20;
/// A first line stands out if the chance that any file starts with such a row is under this.
const UNLIKELY: f64 = 0.01;
/// A line of phrases must also have a shape that under this share of the rows have.
const UNUSUAL_SHARE: f64 = 0.05;
/// Fewer rows than this show neither.
const FEWEST_ROWS_TO_STAND_OUT_FROM: u64 = 8;
/// A model of `multiline-csv` trusts a value of this many lines, even if its own rows had none.
const FEWEST_TRUSTED_LINES: u64 = 8;

/// What a user should be told about the rows of a data set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadReport {
    /// A few sentences, each about one probable mistake.
    pub warnings: Vec<String>,
    /// The rows that could not be read.
    pub bad_rows: BadRows,
    /// If features of text were chosen from the data, the flags that would give the same ones.
    pub chosen_features: Option<String>,
    /// The lists of the Parquet files, if any has some.
    pub lists: Option<rotamax_sources::Lists>,
    /// Whether any file was read as a table, and so had columns.
    pub has_tables: bool,
}

impl ReadReport {
    /// The warnings and the bad rows, as lines for a user.
    pub fn lines(&self) -> impl Iterator<Item = String> {
        self.bad_rows.lines().chain(self.warnings.iter().cloned())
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
        let is_label = |label: &str| self.labels.get(label).is_some();
        let values = self.doubtful_values.0.iter();
        let problems = values.filter_map(|(lines, place)| Some((lines.problem(is_label)?, place)));
        if let Some((problem, place)) = problems.min_by_key(|&(_, place)| place) {
            return Err(problem.at(self.lines.locate(place)));
        }
        let Some(Suspect { place, rows, .. }) =
            (options.format == Format::Auto).then(|| self.likely_header()).flatten()
        else {
            return Ok(());
        };
        let reason = match rows {
            1 => "this line reads like names".to_owned(),
            _ => format!("{rows} files start with this line"),
        };
        Err(Error::bad_input(format!(
            "{reason}, and no other row has its label, so it looks like a header; name its columns \
             with --label-column and --text-column, or insist that it is a row with --format tsv"
        ))
        .at(self.lines.locate(place)))
    }

    /// The data's [`ReadOptions::trusted_lines`]. It allows for values like those that the user has
    /// vouched for, but not for a stray quote that takes in far more lines.
    pub(crate) fn trusted_lines(&self, options: &ReadOptions) -> u64 {
        if options.format != Format::MultilineCsv {
            return 0;
        }
        let longest = self.doubtful_values.0.first().map_or(0, |(value, _)| value.lines as u64);
        (2 * longest).max(FEWEST_TRUSTED_LINES)
    }

    /// Finds a first line of labelled text that several files share, or that stands out from the
    /// other rows. Where many rows are a rare label and one word, such a line is one more of them.
    fn likely_header(&self) -> Option<&Suspect> {
        let first_lines = || self.suspects.iter().filter(|it| it.1.shape != LineShape::Other);
        first_lines().next()?;
        // The headers of several files must not make each other seem usual.
        let lone_rows: u64 = first_lines().map(|(_, suspect)| suspect.rows).sum();
        let others = self.rows().saturating_sub(lone_rows);
        let share = |rows: u64| rows.saturating_sub(lone_rows) as f64 / others as f64;
        let lone = share(self.labels.iter().filter(|(_, total)| total.rows == 1).count() as u64);
        let is_word = |label: &&str| !is_number_label(label);
        let are_numbers = self.labels.keys().filter(is_word).count() == first_lines().count();
        let is_unlikely =
            |alike: f64| self.first_lines_like_headers as f64 * lone * alike < UNLIKELY;
        let short = share(self.rows_like_names.saturating_add(self.rows_like_phrases));
        let stands_out = |shape| match shape {
            LineShape::Names => is_unlikely(share(self.rows_like_names)),
            _ => is_unlikely(short) && short < UNUSUAL_SHARE,
        };
        let is_header = |it: &&Suspect| match it.rows {
            1 => others >= FEWEST_ROWS_TO_STAND_OUT_FROM && (are_numbers || stands_out(it.shape)),
            rows => self.rows() >= FEWEST_ROWS_TO_JUDGE && rows < self.rows() / 2,
        };
        first_lines().map(|(_, suspect)| suspect).filter(is_header).min()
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
            lists: self.lists,
            has_tables: self.has_tables,
            warnings: self.warnings(),
            bad_rows: self.bad_rows.report(&self.lines),
            chosen_features: None,
        }
    }

    fn warnings(&self) -> Vec<String> {
        let describe = |(label, suspect): (&String, &Suspect)| {
            let Suspect { place, shape, rows, .. } = suspect;
            let copies = if *rows > 1 { " and at the start of other files" } else { "" };
            let (label, place) = (excerpt(label.as_bytes()), self.lines.locate(place));
            let advice = match *shape == LineShape::Names || *rows > 1 {
                true => {
                    "if the line is a header, name its columns with --label-column and --text-column"
                }
                false => "its row has no features, so the line may be junk",
            };
            format!(
                "{place}: the label {label} occurs only here{copies} and became a class; {advice}"
            )
        };
        let is_odd = |it: &Suspect| it.shape == LineShape::Names || it.rows > 1 || !it.has_features;
        let suspects = || self.suspects.iter().filter(|(_, suspect)| is_odd(suspect));
        let mut warnings = Vec::from_iter(suspects().take(MOST_ROWS_NAMED).map(describe));
        if suspects().count() > MOST_ROWS_NAMED {
            warnings.push(format!(
                "{} more rows also have a label that occurs nowhere else",
                suspects().count() - MOST_ROWS_NAMED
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
