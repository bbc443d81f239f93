//! The options that declare how large the training data may be.

use rotamax_ingest::Bounds;

/// `--rows`, `--features` and `--classes`.
#[derive(Clone, Copy, clap::Args)]
#[command(next_help_heading = "Declared size (a job too big is refused before its data is read)")]
pub struct BoundsArgs {
    /// The data has at most this many rows
    #[arg(long, value_name = "N")]
    rows: Option<u64>,
    /// The data has at most this many features, and no feature index above this
    #[arg(long, value_name = "D")]
    features: Option<u32>,
    /// The data has at most this many classes
    #[arg(long, value_name = "K")]
    classes: Option<u32>,
}

impl From<BoundsArgs> for Bounds {
    fn from(BoundsArgs { rows, features, classes }: BoundsArgs) -> Self {
        Self { rows, features, classes }
    }
}
