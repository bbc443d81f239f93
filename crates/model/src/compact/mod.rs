//! The compact model: one small file for serving. `docs/model-format.md` describes its bytes.
//!
//! Training stores weights by class block. A query wants them by feature, so that it reads only the
//! lists of its own features. The file holds those lists, without the smallest weights, at one or
//! two bytes for each weight.

mod format;
mod reader;
mod scoring;
mod writer;

use rotamax_base::Digest;
use serde::Serialize;

pub use self::{
    reader::CompactModel,
    writer::{DEFAULT_PRUNE, compact},
};

/// What distinguishes a compact file from its source model, and from other files made from it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Compaction {
    /// The checksum of the whole file.
    pub checksum: Digest,
    /// The size of the file.
    pub bytes: u64,
    /// How many weights the source has that are not zero.
    pub source_weights: u64,
    /// How many of those the file keeps.
    pub kept_weights: u64,
    /// The largest share of the source's squared weights that could be dropped.
    pub prune: f64,
}
