//! The memory of ingest's steps, from the sizes of their inputs.
//!
//! The leader gives these sums what it has measured, and `rotamax plan` gives them what is usual.

use rotamax_algorithm::{RowSample, RowSetSketch, RowSketch, Sampler, Shape};
use rotamax_ingest::{LABEL_BYTES, numbering_memory_bytes};
use rotamax_wire::{Measured, ShuffleSizes};

/// The sizes from which ingest takes the paths that only large clusters and large jobs gain by.
#[derive(Clone, Copy, Debug)]
pub struct IngestScale {
    /// A step calls up to this many nodes, even if it wants little from each.
    pub most_peers: usize,
    /// Term lists and runs are fetched while others are being made if each node has this much for each other.
    pub least_fetched_bytes: u64,
    /// Rows travel without their values if each node has this much of the data.
    pub least_coded_bytes: u64,
    /// The first holder then relays them to the next, if they take at most this share of what it builds.
    pub most_relayed_share: f64,
    /// Example blocks are indexed as they arrive if each node has this much of the data.
    pub least_preloaded_bytes: u64,
    /// They are then also assembled on each node that keeps them, if the nodes have this many threads. With
    /// fewer, the cores bind before the links do.
    pub least_mirroring_threads: u32,
    /// Several nodes put the classes in order if each of their threads then has this many.
    pub least_branch_classes: u32,
    /// A slice is merged while laps are still running on others if its normalizers have this size.
    pub least_early_merged_bytes: u64,
}

impl IngestScale {
    /// That of real nodes.
    pub const REAL: Self = Self {
        most_peers: 64,
        least_fetched_bytes: 96 << 10,
        least_coded_bytes: 16 << 20,
        most_relayed_share: 0.9,
        least_preloaded_bytes: 32 << 20,
        least_mirroring_threads: 4,
        least_branch_classes: 8192,
        least_early_merged_bytes: 32 << 20,
    };
    /// With this the simulator's tiny clusters and jobs take those paths too.
    pub const MINIATURE: Self = Self {
        most_peers: 1,
        least_fetched_bytes: 0,
        least_coded_bytes: 0,
        most_relayed_share: f64::INFINITY,
        least_preloaded_bytes: 0,
        least_mirroring_threads: 1,
        least_branch_classes: 1,
        least_early_merged_bytes: 0,
    };
}

/// Decoded, the statistics of the classes take up to this many times their stored size.
pub const STATS_MEMORY_FACTOR: u64 = 4;

/// What a label takes in a summary, beside its name, with the place at which the name ends.
const SUMMARY_LABEL_BYTES: u64 = LABEL_BYTES + 8;
/// What a class's sketch takes in the catalogue's header.
const SKETCH_BYTES: u64 = size_of::<RowSketch>() as u64;
/// What a class usually takes in the statistics. The catalogue's header has a copy of those.
const STATS_CLASS_BYTES: u64 = 19;
/// The length of a label, unless an earlier job has shown it. A number or a short code has about this.
const USUAL_NAME_BYTES: u64 = 7;

/// The usual size of the sections from which one example block is assembled.
pub fn usual_section_bytes(shape: Shape) -> u64 {
    shape.data_bytes() / u64::from(shape.example_blocks) * 9 / 8
}

/// The memory to assemble an example block or a page from sections of this size. `stats_bytes` leaves
/// out the classes.
pub fn assembling_bytes(stats_bytes: u64, section_bytes: u64) -> u64 {
    STATS_MEMORY_FACTOR * stats_bytes + 3 * section_bytes
}

/// What a catalogue's header takes to show a warm start which rows are gone.
fn row_record_bytes(shape: Shape) -> u64 {
    RowSample::bytes_for(shape.rows) + RowSetSketch::bytes_for(shape.rows)
}

/// The memory to number the features of data whose labels have about this length.
pub(crate) fn numbering_bytes(shape: Shape, name_bytes: u64) -> u64 {
    let labels = u64::from(shape.classes);
    numbering_memory_bytes(
        labels,
        labels * (SUMMARY_LABEL_BYTES + name_bytes) + row_record_bytes(shape),
    )
}

/// The mean length of the labels, going by the size of the catalogue's header.
pub(crate) fn name_bytes(shape: Shape, measured: Measured) -> u64 {
    (measured.header_bytes.saturating_sub(row_record_bytes(shape)) / u64::from(shape.classes))
        .saturating_sub(2 * STATS_CLASS_BYTES + SKETCH_BYTES)
}

/// Adds what admission will measure of data of this shape to the sizes that are `known`.
pub(crate) fn with_usual_sizes(shape: Shape, known: Measured) -> Measured {
    let (classes, mut measured) = (u64::from(shape.classes), known);
    let stats_bytes = STATS_CLASS_BYTES * classes;
    if known.header_bytes == 0 {
        measured = known.with_catalogue(
            stats_bytes + (USUAL_NAME_BYTES + SKETCH_BYTES) * classes + row_record_bytes(shape),
            0,
            stats_bytes,
        );
    }
    let assembling_bytes = assembling_bytes(0, usual_section_bytes(shape));
    // Chunks are cut to suit the nodes, so scattering them never takes more than numbering does.
    let shuffle = ShuffleSizes {
        assembling_bytes,
        most_assembling_bytes: assembling_bytes,
        ordering_bytes: Sampler::most_order_memory_bytes(shape),
        ..ShuffleSizes::default()
    };
    Measured { shuffle, ..measured }
}
