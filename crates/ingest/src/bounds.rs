//! The upper bounds that a user may declare for a data set, and the search for the first row that
//! exceeds one of them.
//!
//! Parsing does not look at the bounds, so they do not slow down good data. They are compared with
//! the counts of all the rows, and the rows are searched only if that comparison fails.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_algorithm::Shape;
use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::{
    Parser, Summary,
    chunk::{BucketReader, NUMBERED},
};
use rotamax_sources::{LabelHash, RawRow, ReadOptions, label_hash};

/// What `--rows`, `--features` and `--classes` declare. The default declares nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    /// The most rows that the data may have.
    pub rows: Option<u64>,
    /// The most features that the data may keep. For numbered features it also bounds the highest
    /// index.
    pub features: Option<u32>,
    /// The most distinct labels that the data may have.
    pub classes: Option<u32>,
}

impl Bounds {
    /// Whether no bound is declared.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Refuses bounds that no trainable data could keep within.
    pub fn validate(&self) -> Result<()> {
        let problem = match *self {
            Self { rows: Some(0 | 1), .. } => "--rows must be at least 2",
            Self { features: Some(0), .. } => "--features must be at least 1",
            Self { classes: Some(0 | 1), .. } => "--classes must be at least 2",
            _ => return Ok(()),
        };
        Err(Error::bad_input(problem))
    }

    /// The smallest data set that reaches every declared bound. A job is refused at once if this
    /// does not fit.
    pub fn least_shape(&self) -> Shape {
        let (features, classes) = (self.features.unwrap_or(1), self.classes.unwrap_or(2));
        let rows = self.rows.unwrap_or(classes.into());
        let classes = u64::from(classes).min(rows) as u32;
        Shape::new(rows, rows.max(features.into()), features, classes)
    }

    /// Whether the rows that `summary` covers exceed any of the bounds, if they keep
    /// `kept_features` features.
    pub(crate) fn are_exceeded_by(&self, summary: &Summary, kept_features: u64) -> bool {
        let features = kept_features.max(summary.highest_index);
        self.rows.is_some_and(|bound| summary.rows() > bound)
            || self.classes.is_some_and(|bound| summary.labels.len() > bound as usize)
            || self.features.is_some_and(|bound| features > bound.into())
    }
}

/// Finds the first row with which the data exceeds a bound, by counting in row order.
///
/// Give it one piece after another with [`skip_piece`](Self::skip_piece), which is quick because
/// the piece has been parsed. When it refuses one, read that piece again with
/// [`find_row`](Self::find_row). It holds the terms of the rows before the first excess, so its
/// memory follows the declared bound and not the size of the data.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExcessSearch {
    bounds: Bounds,
    options: ReadOptions,
    rows: u64,
    labels: BTreeSet<LabelHash>,
    /// The number of rows that have each term, by its key. It is empty unless the features have a
    /// bound.
    rows_by_term: BTreeMap<u64, u64>,
    /// How many of those terms are in enough rows to be kept.
    common_terms: u64,
}

impl ExcessSearch {
    /// A search that has seen no rows.
    pub fn new(bounds: Bounds, options: &ReadOptions) -> Self {
        let (labels, rows_by_term) = Default::default();
        Self { bounds, options: options.clone(), rows: 0, labels, rows_by_term, common_terms: 0 }
    }

    /// Counts the next piece, from its summary and the term lists of its chunks, and returns true.
    /// If a bound would be exceeded within the piece, it counts nothing and returns false.
    pub fn skip_piece(
        &mut self,
        summary: &Summary,
        term_lists: &[&[u8]],
        buckets: u32,
    ) -> Result<bool> {
        let mut rows_by_term: BTreeMap<u64, u64> = BTreeMap::new();
        let mut common_terms = self.common_terms;
        for list in term_lists.iter().filter(|_| self.bounds.features.is_some()) {
            BucketReader::visit_terms(list, buckets, |term| {
                let before = || self.rows_by_term.get(&term.key()).copied().unwrap_or(0);
                let rows = rows_by_term.entry(term.key()).or_insert_with(before);
                let least_rows = self.options.least_rows(term.group() != NUMBERED);
                common_terms += u64::from((*rows + 1..=*rows + term.rows()).contains(&least_rows));
                *rows += term.rows();
            })?;
        }
        let labels = summary.labels.keys().map(|label| label_hash(label.as_bytes()));
        let new_labels = Vec::from_iter(labels.filter(|label| !self.labels.contains(label)));
        let (rows, classes) = (self.rows + summary.rows(), self.labels.len() + new_labels.len());
        let kept = common_terms.min(self.options.most_terms(summary.text_rows > 0));
        if self.bounds.rows.is_some_and(|bound| rows > bound)
            || self.bounds.classes.is_some_and(|bound| classes > bound as usize)
            || self.bounds.are_exceeded_by(summary, kept)
        {
            return Ok(false);
        }
        (self.rows, self.common_terms) = (rows, common_terms);
        self.labels.extend(new_labels);
        self.rows_by_term.extend(rows_by_term);
        Ok(true)
    }

    /// Reads on until a row exceeds a bound, and returns an error that names its file and line.
    pub fn find_row(mut self, parser: &mut Parser) -> Error {
        let searched = parser.check_rows(|row| self.add_row(row));
        searched.err().unwrap_or_else(|| {
            Error::bad_input(
                "a file changed while it was being read; try again once it is complete",
            )
        })
    }

    /// The approximate memory that the search takes.
    pub fn memory_bytes(&self) -> u64 {
        32 * (self.labels.len() + self.rows_by_term.len()) as u64
    }

    /// Counts the next row. The error says which bound it exceeds, but not where the row is.
    fn add_row(&mut self, row: &RawRow) -> Result<()> {
        let excess = |what: String, option: &str, bound: u64| {
            Err(Error::bad_input(format!(
                "{what}, but --{option} {bound} was declared; raise it, or leave it out"
            )))
        };
        self.rows += 1;
        if let Some(bound) = self.bounds.rows.filter(|&bound| self.rows > bound) {
            return excess(format!("this is row {} of the data", self.rows), "rows", bound);
        }
        self.labels.insert(label_hash(row.label.as_bytes()));
        let classes = self.labels.len();
        if let Some(bound) = self.bounds.classes.filter(|&bound| classes > bound as usize) {
            let what = format!("the label `{}` makes {classes} classes", row.label.escape_debug());
            return excess(what, "classes", bound.into());
        }
        let Some(bound) = self.bounds.features.map(u64::from) else { return Ok(()) };
        let least_rows = self.options.least_rows(row.is_text());
        for &key in &row.keys {
            if !row.is_text() && key > bound {
                return excess(format!("this row has the index {key}"), "features", bound);
            }
            let rows = self.rows_by_term.entry(key).or_default();
            *rows += 1;
            self.common_terms += u64::from(*rows == least_rows);
        }
        match self.common_terms.min(self.options.most_terms(row.is_text())) {
            kept if kept > bound => {
                excess(format!("this row makes {kept} features"), "features", bound)
            }
            _ => Ok(()),
        }
    }
}
