//! The rows that every trial is judged on. They are read once and kept in memory.

use std::path::PathBuf;

use rotamax_base::Result;
use rotamax_data::{Catalogue, Format, RowReader};
use rotamax_model::LabelledRows;

/// If rows have this many copies on average, most future rows will be ones that the model was
/// trained on. The held-out rows never are, so their figures are too low.
const MANY_COPIES: f64 = 4.0;

/// Where the held-out rows are.
pub enum HeldOutSource {
    /// Every row of these files.
    Files(Vec<PathBuf>, Format),
    /// The rows of the training files that training left out.
    PartOf(Vec<PathBuf>, Format),
}

impl HeldOutSource {
    /// Reads the rows, and numbers their features by the catalogue that a grid's trials share.
    pub fn read(&self, catalogue: &Catalogue) -> Result<LabelledRows> {
        let (Self::Files(paths, format) | Self::PartOf(paths, format)) = self;
        let reader = RowReader::open(paths, catalogue)?.with_options(*format);
        if let Self::Files(..) = self {
            return LabelledRows::read(reader);
        }
        let rows = LabelledRows::read(reader.only_held_out())?;
        if let copies @ MANY_COPIES.. = rows.mean_copies() {
            tracing::warn!(
                "each held-out row has the same features as {:.0} others on average, and such rows \
                 are held out together, so the figures may be far too low; give --validation",
                copies - 1.0
            );
        }
        Ok(rows)
    }
}
