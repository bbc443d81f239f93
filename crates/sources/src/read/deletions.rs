//! The rows that a table has deleted from a file without rewriting it.
//!
//! A listing only says where they are recorded, because a large table's would fit in no message. Whoever opens the
//! file opens that record too, and sends it along with any piece that another machine parses.

use serde::{Deserialize, Serialize};

/// Where the deleted rows of one file are recorded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Deletions {
    /// The table's folder, which ends in a slash.
    pub table: String,
    pub record: DeletionRecord,
}

/// The same within a table. Each form has the number of `rows` that it deletes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum DeletionRecord {
    /// The log itself has the vector, as this Z85 text.
    Inline { text: String, rows: u64 },
    /// A vector of this many `bytes`, in the file at `path` within the table's folder.
    Vector { path: String, offset: u64, bytes: u32, rows: u64 },
}

impl DeletionRecord {
    pub fn text_bytes(&self) -> usize {
        match self {
            Self::Inline { text, .. } | Self::Vector { path: text, .. } => 80 + text.len(),
        }
    }

    /// The path of its file within the table's folder.
    pub fn path(&self) -> Option<&str> {
        match self {
            Self::Inline { .. } => None,
            Self::Vector { path, .. } => Some(path),
        }
    }
}

impl Deletions {
    pub fn text_bytes(&self) -> usize {
        self.table.len() + self.record.text_bytes()
    }
}
