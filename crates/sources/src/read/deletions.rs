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

/// The same within a table. A vector has the number of `rows` that it deletes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum DeletionRecord {
    /// The log itself has the vector, as this Z85 text.
    Inline { text: String, rows: u64 },
    /// A vector of this many `bytes`, in the file at `path` within the table's folder.
    Vector { path: String, offset: u64, bytes: u32, rows: u64 },
    /// Parquet files that list rows, among which are those of the file with the address `data_file`.
    Positions { paths: Vec<String>, data_file: String },
}

impl DeletionRecord {
    pub fn text_bytes(&self) -> usize {
        match self {
            Self::Inline { text, .. } | Self::Vector { path: text, .. } => 80 + text.len(),
            Self::Positions { paths, data_file } => {
                80 + data_file.len() + paths.iter().map(|it| 24 + it.len()).sum::<usize>()
            }
        }
    }

    /// The paths of its files within the table's folder.
    pub fn paths(&self) -> &[String] {
        match self {
            Self::Inline { .. } => &[],
            Self::Vector { path, .. } => std::slice::from_ref(path),
            Self::Positions { paths, .. } => paths,
        }
    }
}

impl Deletions {
    pub fn text_bytes(&self) -> usize {
        self.table.len() + self.record.text_bytes()
    }
}
