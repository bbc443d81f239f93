//! Rows that are read as they are, but may be junk. [`crate::warnings`] judges them once all the
//! rows have been counted.

use serde::{Deserialize, Serialize};

use rotamax_sources::{HiddenRows, LineShape, Place, RawRow};

/// A summary keeps this many quoted values whose lines may be rows.
const MOST_DOUBTFUL_VALUES: usize = 32;

/// A row that is probably junk if no other row has its label, or the same first line of several
/// files.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Suspect {
    pub place: Place,
    /// The line's shape if it is the first of its file.
    pub shape: LineShape,
    pub has_features: bool,
    content_hash: u64,
    /// The number of rows that it stands for.
    pub rows: u64,
}

impl Suspect {
    /// Returns `None` if the row is an ordinary one.
    pub fn of(row: &RawRow, place: impl FnOnce() -> Place) -> Option<Self> {
        let shape = if row.is_first_line { row.shape } else { LineShape::Other };
        (shape != LineShape::Other || row.keys.is_empty()).then(|| Self {
            place: place(),
            shape,
            has_features: !row.keys.is_empty(),
            content_hash: row.content_hash(),
            rows: 1,
        })
    }

    /// Joins two suspects that have the same label, unless they clear each other.
    pub fn and(self, other: Self) -> Option<Self> {
        let is_same_header = self.shape.min(other.shape) != LineShape::Other
            && self.content_hash == other.content_hash;
        let rows = self.rows.saturating_add(other.rows);
        is_same_header.then(|| Self { rows, ..self.min(other) })
    }

    pub fn memory_bytes(&self) -> usize {
        self.place.file.len() + 128
    }
}

/// The quoted values whose lines are the likeliest to be rows, in that order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DoubtfulValues(pub Vec<(HiddenRows, Place)>);

impl DoubtfulValues {
    pub fn add(&mut self, lines: &HiddenRows, place: Place) {
        self.merge(Self(vec![(lines.clone(), place)]));
    }

    /// The order of merging does not change the result.
    pub fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
        self.0.sort_by(|a, b| b.0.cmp(&a.0).then_with(|| a.1.cmp(&b.1)));
        self.0.truncate(MOST_DOUBTFUL_VALUES);
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.iter().map(|(lines, place)| lines.memory_bytes() + place.file.len()).sum()
    }
}
