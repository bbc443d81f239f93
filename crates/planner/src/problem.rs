//! What placement is given: a job, and the nodes that it may use.

use rotamax_wire::{BlockRun, Workload};

use crate::Footprint;

/// A job that is to be placed.
pub struct Problem<'a> {
    pub(crate) footprint: &'a Footprint,
    pub(crate) workload: Workload,
    pub(crate) disk_replicas: u8,
    /// Each part of a split lap counts as one.
    pub(crate) laps: u64,
    pub(crate) longest_lap_share: f64,
    pub(crate) epochs_left: u32,
    /// How long the nodes are expected to stay as they are.
    pub(crate) steady_seconds: f64,
    pub(crate) replicas_per_slice: Option<u32>,
    pub(crate) keeps_cut: bool,
}

/// A node that a job may use.
#[derive(Clone, Debug)]
pub struct Candidate {
    /// The node's `--memory`.
    pub memory_bytes: u64,
    /// The node's `--threads`.
    pub threads: u32,
    /// The number of its machine, if other candidates may be on the same one.
    pub machine: Option<usize>,
    /// How fast it has been, or is assumed to be.
    pub throughput: Throughput,
    /// It is much slower than the rest, so placements without it are tried too.
    pub straggler: bool,
    /// The job's example blocks that it already has in memory.
    pub held: Option<BlockRun>,
    /// The longest run of those blocks that it has on its own disk.
    pub stored: Option<BlockRun>,
}

impl Candidate {
    /// The same node, as if nothing were known of its speed.
    #[must_use]
    pub fn unmeasured(&self) -> Self {
        Self { throughput: Throughput::assumed(self.threads), straggler: false, ..self.clone() }
    }
}

/// How fast a node is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Throughput {
    /// The speed of one thread, where a usual one has 1.
    pub speed: f64,
    /// In each direction.
    pub link_bytes_per_second: f64,
}

impl Throughput {
    /// Assumed until a node has been measured: usual threads, and 625 Mbit/s for each.
    pub fn assumed(threads: u32) -> Self {
        Self { speed: 1.0, link_bytes_per_second: 78e6 * f64::from(threads) }
    }

    /// The same, if this many `nodes` share one machine's link. A larger machine has a faster link, but not in proportion.
    #[must_use]
    pub fn on_machine_of(self, nodes: usize) -> Self {
        Self { link_bytes_per_second: self.link_bytes_per_second / (nodes as f64).sqrt(), ..self }
    }
}
