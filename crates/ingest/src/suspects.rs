//! Rows that are read as they are, but may be junk. They are judged once all the rows have been counted.

use std::collections::BTreeMap;

use rotamax_sources::{FirstLine, Place, RawRow};
use serde::{Deserialize, Serialize};

/// A row that is probably junk if no other row has its label, or the first lines of several files.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Suspect {
    pub place: Place,
    pub first_line: Option<FirstLine>,
    /// The hash of the row, unless it stands for rows that differ.
    pub content_hash: Option<u64>,
    /// The number of rows that it stands for.
    pub rows: u64,
}

impl Suspect {
    /// Returns `None` unless the row is a first line or has no features.
    pub fn of(row: &RawRow, place: impl FnOnce() -> Place) -> Option<Self> {
        (row.first_line.is_some() || (row.keys.is_empty() && row.vectors.numbers().is_empty()))
            .then(|| Self {
                place: place(),
                first_line: row.first_line,
                content_hash: Some(row.content_hash()),
                rows: 1,
            })
    }

    /// Joins two suspects that have the same label. They clear each other unless both are first lines.
    fn and(self, other: Self) -> Option<Self> {
        Some(Self {
            first_line: Some(self.first_line?.max(other.first_line?)),
            content_hash: self.content_hash.filter(|&hash| Some(hash) == other.content_hash),
            rows: self.rows.saturating_add(other.rows),
            place: self.place.min(other.place),
        })
    }

    /// Adds it to the suspects of other rows, which are kept by label.
    pub fn add_to(self, suspects: &mut BTreeMap<String, Self>, label: String) {
        let joined = match suspects.remove(&label) {
            Some(other) => other.and(self),
            None => Some(self),
        };
        suspects.extend(joined.map(|suspect| (label, suspect)));
    }

    pub fn memory_bytes(&self) -> usize {
        self.place.file.len() + 128
    }
}

/// Where a label such as `NA` first occurs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Mark {
    /// Whether its file has nulls, as Parquet has, and so had no need of a mark.
    pub has_nulls: bool,
    pub place: Place,
}
