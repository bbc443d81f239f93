//! Things in the training data that are allowed but are probably mistakes.

use serde::{Deserialize, Serialize};

use crate::{RawRow, Summary, message::excerpt};

/// A cluster keeps the warnings of every job, so there are few.
const MOST_ROWS_NAMED: usize = 2;
/// A tiny example has few rows in each class whatever its labels are.
const FEWEST_ROWS_TO_JUDGE: u64 = 20;

/// A row that is probably junk if no other row has its label.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Suspect {
    /// The row's file and line.
    place: String,
    may_be_header: bool,
}

impl Suspect {
    /// `None` for an ordinary row.
    pub fn of(row: &RawRow, place: impl FnOnce() -> String) -> Option<Self> {
        let may_be_header = row.may_be_header;
        (may_be_header || row.keys.is_empty()).then(|| Self { place: place(), may_be_header })
    }

    pub fn memory_bytes(&self) -> usize {
        self.place.len() + 128
    }
}

impl Summary {
    /// A few sentences for the user, each about one probable mistake. The summary must cover the
    /// whole data set. [`crate::locate_warning`] corrects the line numbers of files that were cut.
    pub fn warnings(&self) -> Vec<String> {
        let describe = |(label, Suspect { place, may_be_header }): (&String, &Suspect)| {
            let label = excerpt(label.as_bytes());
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
                "{} more rows are like those",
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
        warnings
    }
}
