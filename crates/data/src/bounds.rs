//! The upper bounds that a user may declare for a data set, and the search for the first row that
//! passes one of them.
//!
//! Parsing does not look at the bounds, so they cost good data nothing. They are compared with the
//! summary of all the rows, and the rows are searched only if that comparison fails.

use foldhash::{HashMap, HashSet};
use rotamax_algorithm::Shape;
use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::{
    Parser, ReadOptions, Summary,
    catalogue::min_count,
    summary::{LabelKey, label_key},
};

/// What `--rows`, `--features` and `--classes` declare. The default declares nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    /// The most rows that the data may have.
    pub rows: Option<u64>,
    /// The most features that it may keep. If its features are numbered, also the highest index.
    pub features: Option<u32>,
    /// The most distinct labels that it may have.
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

    /// Whether the rows that `summary` covers pass any of the bounds.
    pub fn are_passed_by(&self, summary: &Summary, options: &ReadOptions) -> bool {
        let min_count = min_count(options, summary.text_rows > 0);
        let passes_features = |bound: u32| {
            let highest = summary.features.last().filter(|_| summary.text_rows == 0);
            let kept = summary.features.iter().filter(|&&(_, rows)| rows >= min_count);
            highest.is_some_and(|&(key, _)| key > bound.into()) || kept.count() > bound as usize
        };
        self.rows.is_some_and(|bound| summary.rows() > bound)
            || self.classes.is_some_and(|bound| summary.labels.len() > bound as usize)
            || self.features.is_some_and(passes_features)
    }

    /// Reads on until a row passes a bound, and returns an error that names that row's file and
    /// line. `before` is the summary of all the rows that come before the parser's.
    pub fn find_excess(
        &self,
        before: Summary,
        parser: &mut Parser,
        options: &ReadOptions,
    ) -> Error {
        let mut search = ExcessSearch::after(*self, before, options);
        let searched =
            parser.check_rows(|row| search.add(row.label.as_bytes(), &row.keys, row.is_text()));
        searched.err().unwrap_or_else(|| Error::bad_input("a file changed while it was being read"))
    }
}

/// Counts rows, labels and features in row order, until one of the counts passes its bound.
pub(crate) struct ExcessSearch<'a> {
    bounds: Bounds,
    options: &'a ReadOptions,
    rows: u64,
    labels: HashSet<LabelKey>,
    rows_by_feature: HashMap<u64, u64>,
    kept_features: u64,
}

impl<'a> ExcessSearch<'a> {
    pub fn after(bounds: Bounds, before: Summary, options: &'a ReadOptions) -> Self {
        let min_count = min_count(options, before.text_rows > 0);
        let kept = before.features.iter().filter(|&&(_, rows)| rows >= min_count);
        Self {
            bounds,
            options,
            rows: before.rows(),
            labels: before.labels.keys().map(|label| label_key(label.as_bytes())).collect(),
            kept_features: kept.count() as u64,
            rows_by_feature: before.features.into_iter().collect(),
        }
    }

    /// Counts the next row. The error says which bound it passes, but not where the row is.
    pub fn add(&mut self, label: &[u8], keys: &[u64], is_text: bool) -> Result<()> {
        let excess = |what: String, option: &str, bound: u64| {
            Err(Error::bad_input(format!(
                "{what}, but --{option} {bound} was declared; raise it, or leave it out"
            )))
        };
        self.rows += 1;
        if let Some(bound) = self.bounds.rows.filter(|&bound| self.rows > bound) {
            return excess(format!("this is row {} of the data", self.rows), "rows", bound);
        }
        self.labels.insert(label_key(label));
        let classes = self.labels.len();
        if let Some(bound) = self.bounds.classes.filter(|&bound| classes > bound as usize) {
            let label = String::from_utf8_lossy(label);
            let what = format!("the label `{}` makes {classes} classes", label.escape_debug());
            return excess(what, "classes", bound.into());
        }
        let Some(bound) = self.bounds.features.map(u64::from) else { return Ok(()) };
        let min_count = min_count(self.options, is_text);
        for &key in keys {
            if !is_text && key > bound {
                return excess(format!("this row has the index {key}"), "features", bound);
            }
            let rows = self.rows_by_feature.entry(key).or_default();
            *rows += 1;
            self.kept_features += u64::from(*rows == min_count.max(1));
        }
        if self.kept_features > bound {
            let what = format!("this row makes {} features", self.kept_features);
            return excess(what, "features", bound);
        }
        Ok(())
    }
}
