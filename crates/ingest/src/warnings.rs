//! Warns about things in the training data that are allowed but are probably mistakes.

use rotamax_base::Result;
use rotamax_sources::{BadRows, Clue, NOT_UTF8, ReadOptions, excerpt};
use serde::{Deserialize, Serialize};

use crate::{Summary, suspects::Suspect};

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
    /// The dialects in which the files were read, unless the rows were a matrix.
    pub dialect: Option<String>,
    /// The lists of the Parquet files, if any has some.
    pub lists: Option<rotamax_sources::Lists>,
    /// Whether any file was read as a table, and so had columns.
    pub has_tables: bool,
    /// Where the files are, if they were listed by the same process.
    pub sources: Vec<rotamax_sources::DataSource>,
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
        self.bad_rows
            .check(options.bad_row_limit(), &self.lines)
            .map_err(|it| self.evidence.explain(it))?;
        self.evidence.check(options, &self.lines)?;
        self.check_labels(options)
    }

    /// What the user should be told. The summary must cover the whole data set.
    pub fn report(&self, options: &ReadOptions) -> ReadReport {
        let dialect =
            self.dialects.iter().cloned().chain(self.evidence.traits().map(str::to_owned));
        ReadReport {
            lists: self.lists,
            has_tables: self.has_tables,
            warnings: self.warnings(options),
            bad_rows: self.bad_rows.report(&self.lines),
            chosen_features: None,
            sources: Vec::new(),
            dialect: self.dialects.first().map(|_| Vec::from_iter(dialect).join(", ")),
        }
    }

    fn warnings(&self, options: &ReadOptions) -> Vec<String> {
        let describe = |(label, suspect): (&String, &Suspect)| {
            let Suspect { place, first_line, rows, .. } = suspect;
            let copies = if *rows > 1 { " and at the start of other files" } else { "" };
            let (label, place) = (excerpt(label.as_bytes()), self.lines.locate(place));
            let advice = match first_line {
                Some(_) => {
                    "if the line is a header, name its columns with --label-column and --text-column"
                }
                None => "its row has no features, so the line may be junk",
            };
            format!(
                "{place}: the label {label} occurs only here{copies} and became a class; {advice}"
            )
        };
        let mut warnings = Vec::from_iter(self.suspects.iter().take(MOST_ROWS_NAMED).map(describe));
        if let more @ 1.. = self.suspects.len().saturating_sub(MOST_ROWS_NAMED) {
            warnings.push(format!("{more} more rows also have a label that occurs nowhere else"));
        }
        let (rows, classes) =
            (self.rows(), self.labels.iter().filter(|it| it.1.rows > 0).count() as u64);
        if rows >= FEWEST_ROWS_TO_JUDGE && classes > rows - rows / 5 {
            let example = self.labels.keys().next().unwrap_or_default();
            warnings.push(format!(
                "the {rows} rows have {classes} different labels, such as {}, so the label may be \
                 an identifier and not a class; in a table, choose it with --label-column",
                excerpt(example.as_bytes())
            ));
        }
        if let Some((label, mark)) =
            self.marks.first_key_value().filter(|_| options.missing_labels.is_empty())
        {
            warnings.push(format!(
                "{}: the label `{label}` became a class; if it stands for a missing label, pass \
                 --missing-label '{label}'",
                self.lines.locate(&mark.place)
            ));
        }
        if let Some(label) = options.skip_labels.iter().find(|it| !it.is_empty())
            && !self.evidence.has(Clue::SkippedLabel)
        {
            warnings.push(format!(
                "--skip-label has left no row out, as none has a label such as {}",
                excerpt(label.as_bytes())
            ));
        }
        warnings.extend(self.header_warning());
        if let count @ 1.. = self.rows_not_utf8 {
            warnings
                .push(format!("in {count} of the {rows} rows, a text or a category {NOT_UTF8}"));
        }
        warnings
    }
}
