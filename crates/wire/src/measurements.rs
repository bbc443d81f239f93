//! What has been measured of a job. The leader records it, and the planner calculates with it.

use serde::{Deserialize, Serialize};

/// What one epoch of a job has to do, wherever it runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Workload {
    /// The total time of its tiles, on threads of the cluster's usual speed.
    #[serde(deserialize_with = "rotamax_base::json_number::one")]
    pub core_seconds: f64,
    /// The total size of its class blocks, in the form in which they travel between stages.
    #[serde(deserialize_with = "rotamax_base::json_number::one")]
    pub model_bytes: f64,
}

/// Ingest combines this many summaries at a time.
pub const SUMMARY_FAN_IN: usize = 6;

/// Sizes that do not follow from a data set's shape, and are known once its files have been parsed.
/// A job's disk is reserved by its shape, unless these show that it needs more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measured {
    /// The size of the catalogue and the data set's statistics together.
    pub catalogue_bytes: u64,
    /// The size of every chunk and every summary, including the summaries that merge others.
    pub parsed_bytes: u64,
    /// How many chunks there are.
    pub chunks: u64,
    /// The size of the term shards' counts and ranks. They are kept until ingest ends.
    pub rank_bytes: u64,
    /// The size of the catalogue's header and the statistics. Every node stores about this much
    /// during ingest.
    pub header_bytes: u64,
    /// The size of the largest chunk.
    pub largest_chunk_bytes: u64,
    /// How many columns are rescaled.
    pub scaled_columns: u32,
}

impl Measured {
    /// Works out what follows from the sizes of the parsed chunks and of the pieces' summaries. The
    /// other fields are left at 0.
    pub fn new(catalogue_bytes: u64, chunk_bytes: &[u64], summary_bytes: &[u64]) -> Self {
        let above = |&width: &usize| (width > 1).then(|| width.div_ceil(SUMMARY_FAN_IN));
        let levels = std::iter::successors(Some(summary_bytes.len()), above).count() as u64;
        Self {
            catalogue_bytes,
            parsed_bytes: chunk_bytes.iter().sum::<u64>()
                + levels * summary_bytes.iter().sum::<u64>(),
            chunks: chunk_bytes.len() as u64,
            largest_chunk_bytes: chunk_bytes.iter().copied().max().unwrap_or(0),
            ..Self::default()
        }
    }
}
