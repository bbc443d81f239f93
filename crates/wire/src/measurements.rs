//! What has been measured of a job. The leader records it, and the planner calculates with it.

use serde::{Deserialize, Serialize};

/// What one epoch of a job has to do, wherever it runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Workload {
    /// The time in tiles, on usual threads.
    pub core_seconds: f64,
    /// All the class blocks together, as they are between two stages.
    pub model_bytes: f64,
}

/// Ingest combines this many summaries at a time.
pub const SUMMARY_FAN_IN: usize = 6;

/// Sizes that no shape gives, and that are known once the files have been parsed. A job's disk is
/// reserved by its shape unless these show that it needs more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measured {
    /// With the stats.
    pub catalogue_bytes: u64,
    /// Every chunk, and every summary in the tree.
    pub parsed_bytes: u64,
    pub chunks: u64,
    /// The results of the shards that count the terms. They are kept until ingest ends.
    pub rank_bytes: u64,
    /// The catalogue's header and the stats. Every node has about as much during ingest.
    pub header_bytes: u64,
    pub largest_chunk_bytes: u64,
    /// How many columns are rescaled.
    pub scaled_columns: u32,
}

impl Measured {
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
