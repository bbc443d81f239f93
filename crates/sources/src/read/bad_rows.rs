//! Rows that cannot be read, of which `--max-bad-rows` lets a few be skipped.
//!
//! Whether a row is bad depends on the file's bytes alone, and never on where the file is cut or on
//! a machine's memory. So every cluster skips the same rows.

use std::fmt;

use rotamax_base::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::read::place::{LineCounts, Place, Position};

/// At most this many bad rows are reported one by one. The others are only counted.
pub const MOST_LISTED: usize = 100;

/// Why a reader gave no row. Its error does not yet say where it happened.
#[derive(Debug)]
pub enum ReadError {
    /// One row cannot be read, and the reader can go on with the next.
    BadRow(Error),
    /// The reader cannot go on.
    Fatal(Error),
}

impl ReadError {
    /// Returns the error, for a caller that cannot skip rows.
    pub fn into_error(self) -> Error {
        let (Self::BadRow(error) | Self::Fatal(error)) = self;
        error
    }
}

impl From<Error> for ReadError {
    fn from(error: Error) -> Self {
        Self::Fatal(error)
    }
}

/// A row that was skipped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BadRow {
    /// The name of the file that the row is in.
    pub file: String,
    /// The line on which the row starts or, in Parquet, the row's number. Both count from 1.
    pub line: u64,
    /// Why the row cannot be read.
    pub reason: String,
}

impl fmt::Display for BadRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}: {}", self.file, self.line, self.reason)
    }
}

/// The rows of a data set that were skipped.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BadRows {
    /// The total number of skipped rows.
    #[serde(rename = "bad_rows")]
    pub count: u64,
    /// The first hundred of them, in order.
    #[serde(rename = "first_bad_rows")]
    pub first: Vec<BadRow>,
}

impl BadRows {
    /// Lines for a user: one for each of the first rows, and then one with the total.
    pub fn lines(&self) -> impl Iterator<Item = String> {
        let total = match self.count {
            0 => None,
            1 => Some("1 bad row was skipped".to_owned()),
            count => Some(format!("{count} bad rows were skipped")),
        };
        self.first.iter().map(BadRow::to_string).chain(total)
    }
}

/// Collects the bad rows of some pieces while they are being read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BadRowLog {
    count: u64,
    /// The place of each of the first bad rows, in order, and the reason why it is bad.
    first: Vec<(Place, String)>,
}

impl BadRowLog {
    /// A log that starts after `count` bad rows which were read elsewhere.
    pub fn after(count: u64) -> Self {
        Self { count, first: Vec::new() }
    }

    /// How many bad rows there were, whether or not they are listed.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// Counts the next bad row, unless `limit` have been counted already. The error then says what
    /// to do, but not where the row is.
    pub fn add(&mut self, place: Place, error: Error, limit: u64) -> Result<()> {
        if self.count >= limit {
            return Err(one_too_many(&error.message, limit));
        }
        self.count += 1;
        if self.first.len() < MOST_LISTED {
            self.first.push((place, error.message));
        }
        Ok(())
    }

    /// Adds the bad rows of other pieces. The order of merging does not change the result.
    pub fn merge(&mut self, other: Self) {
        self.count = self.count.saturating_add(other.count);
        self.first.extend(other.first);
        self.first.sort_unstable();
        self.first.truncate(MOST_LISTED);
    }

    /// Fails if the pieces together have more than `limit` bad rows.
    pub fn check(&self, limit: u64, lines: &LineCounts) -> Result<()> {
        let named = self.first.get(limit as usize).or(self.first.last());
        match named.filter(|_| self.count > limit) {
            Some((place, reason)) => Err(one_too_many(reason, limit).at(lines.locate(place))),
            None => Ok(()),
        }
    }

    /// Lists the bad rows for the user, with their lines counted from the start of their files.
    pub fn report(&self, lines: &LineCounts) -> BadRows {
        let describe = |(place, reason): &(Place, String)| {
            let Place { file, position } = lines.locate(place);
            let (Position::Line { line, .. } | Position::Row(line)) = position;
            BadRow { file, line, reason: reason.clone() }
        };
        BadRows { count: self.count, first: self.first.iter().map(describe).collect() }
    }

    /// The approximate memory that the log takes.
    pub fn memory_bytes(&self) -> usize {
        self.first.iter().map(|(place, reason)| place.file.len() + reason.len() + 128).sum()
    }
}

/// The error for a bad row that `limit` does not allow.
pub fn one_too_many(reason: &str, limit: u64) -> Error {
    Error::bad_input(match limit {
        0 => format!("{reason} (--max-bad-rows N skips up to N such rows)"),
        _ => format!("{reason} (there are more bad rows than --max-bad-rows {limit} allows)"),
    })
}
