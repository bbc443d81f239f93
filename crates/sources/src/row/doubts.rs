//! What a reader suspects about a row, but cannot settle without knowing all the labels.

use rotamax_base::Error;
use serde::{Deserialize, Serialize};

/// How much a line of labelled text looks like the names of columns, from least to most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LineShape {
    /// It could hardly be a header.
    #[default]
    Other,
    /// Each field has a few words, and starts with a letter.
    Phrases,
    /// Each field is one word.
    Names,
}

/// The further lines of a quoted value, which are rows of their own if they have labels.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HiddenRows {
    /// Whether most of `labels` are numbers if the row's own label is one, and else are not. The
    /// fields are in such an order that the more suspect of two values is the greater.
    pub are_alike: bool,
    /// Whether the closing quote follows a number.
    pub has_inch_mark: bool,
    /// How many lines the value has after its first.
    pub lines: usize,
    /// What the first of the lines have in the label's column.
    pub labels: Vec<String>,
}

impl HiddenRows {
    /// Stands for lines that the user has vouched for. They have no labels, so they are never refused.
    pub fn vouched_for(lines: usize) -> Self {
        Self { are_alike: false, has_inch_mark: false, lines, labels: Vec::new() }
    }

    /// Returns the error for these lines if most of them have a label.
    pub fn problem(&self, is_label: impl Fn(&str) -> bool) -> Option<Error> {
        let known = self.labels.iter().filter(|label| is_label(label)).count();
        (2 * known > self.labels.len()).then(|| Self::refusal(self.lines))
    }

    /// The error for a quoted value with this many further lines, which look like rows.
    pub fn refusal(lines: usize) -> Error {
        let taken = match lines {
            1 => "the next line, which looks like a row".to_owned(),
            _ => format!("the next {lines} lines, which look like rows"),
        };
        Error::bad_input(format!(
            "a quote opens in this row and takes in {taken}; if that is a mistake, put the value \
             in quotes and write each quote in it as \"\", and if the lines are one value, pass \
             --format multiline-csv"
        ))
    }

    /// The memory that the labels take.
    pub fn memory_bytes(&self) -> usize {
        self.labels.iter().map(|label| label.len() + 32).sum::<usize>() + 64
    }
}
