//! The rows that every trial is judged on. They are read once and kept in memory.

use std::path::PathBuf;

use rotamax_base::Result;
use rotamax_data::{Catalogue, Format, RowReader};
use rotamax_model::LabelledRows;

/// Where the held-out rows are.
pub enum HeldOutSource {
    /// Every row of these files.
    Files(Vec<PathBuf>, Format),
    /// The rows of the training files that training left out.
    PartOf(Vec<PathBuf>, Format),
}

impl HeldOutSource {
    /// The rows, numbered by the catalogue that some trials share.
    pub fn read(&self, catalogue: &Catalogue) -> Result<LabelledRows> {
        let (Self::Files(paths, format) | Self::PartOf(paths, format)) = self;
        let reader = RowReader::open(paths, catalogue)?.with_options(*format);
        LabelledRows::read(match self {
            Self::Files(..) => reader,
            Self::PartOf(..) => reader.only_held_out(),
        })
    }
}
