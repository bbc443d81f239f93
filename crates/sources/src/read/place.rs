//! Says where a row is in its file, for a message to the user.
//!
//! A parser that starts in the middle of a file does not know how many lines come before its
//! piece. So a [`Place`] may count from the start of its piece until those lines have been counted.

use std::{cmp::Ordering, collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

use crate::compare_names;

/// A row's position in its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Position {
    /// A line, counted from 1 at the first line that starts at or after the byte `from_byte`.
    Line {
        /// Where the piece of the file starts.
        from_byte: u64,
        /// The line's number in that piece.
        line: u64,
    },
    /// A row of a file that has no lines, counted from 1, or a row of a matrix, counted from 0.
    Row(u64),
}

/// A row's file and its position there. Places are ordered as their rows are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// The name of the file, which is empty for a matrix in memory.
    pub file: String,
    /// The line or row in that file.
    pub position: Position,
}

impl Ord for Place {
    fn cmp(&self, other: &Self) -> Ordering {
        compare_names(&self.file, &other.file).then(self.position.cmp(&other.position))
    }
}

impl PartialOrd for Place {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let file = &self.file;
        match self.position {
            Position::Line { from_byte: 0, line } => write!(f, "{file}:{line}"),
            Position::Line { from_byte, line } => {
                write!(f, "{file}, line {line} after byte {from_byte}")
            }
            Position::Row(row) if file.is_empty() => write!(f, "row {row}"),
            Position::Row(row) => write!(f, "{file}, row {row}"),
        }
    }
}

/// How many lines each piece of some files has, by the file's name and the piece's first byte.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineCounts(BTreeMap<String, BTreeMap<u64, u64>>);

impl LineCounts {
    /// Records a piece's lines, given the place just after its last one.
    pub fn add(&mut self, end: Place) {
        if let Position::Line { from_byte, line } = end.position {
            self.0.entry(end.file).or_default().insert(from_byte, line - 1);
        }
    }

    /// Adds the counts of other pieces. The order of merging does not change the result.
    pub fn merge(&mut self, other: Self) {
        for (file, pieces) in other.0 {
            self.0.entry(file).or_default().extend(pieces);
        }
    }

    /// Returns the same place, counted from the start of its file. All earlier pieces of the file
    /// must have been added.
    pub fn locate(&self, place: &Place) -> Place {
        let Position::Line { from_byte, line } = place.position else { return place.clone() };
        let earlier = self.0.get(&place.file).into_iter().flat_map(|it| it.range(..from_byte));
        let line = earlier.fold(line, |sum, (_, &lines)| sum.saturating_add(lines));
        Place { file: place.file.clone(), position: Position::Line { from_byte: 0, line } }
    }

    /// The approximate memory that the counts take.
    pub fn memory_bytes(&self) -> usize {
        self.0.iter().map(|(file, pieces)| file.len() + 256 + 32 * pieces.len()).sum()
    }
}
