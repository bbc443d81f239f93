//! Admission, placement and cost, as pure functions of a job's shape and the nodes' sizes.
//! The leader and `rotamax plan` call the same functions, so they agree.

#![warn(missing_docs)]

mod admission;
mod chunks;
mod cost;
mod disk;
mod footprint;
mod homes;
mod ingest;
mod lack;
mod lanes;
mod messages;
mod metadata;
mod needs;
mod placement;
mod problem;
mod scoring;
mod steps;
mod threads;

pub use admission::{Taken, Verdict, admit, admit_to_disks};
pub use chunks::{CHUNK_MEMORY_FACTOR, expected_sizes, fitting_chunk_bytes, small_chunk_bytes};
pub use cost::{
    batch_seconds, estimated_workload, hop_core_seconds, lap_cost, measured_workload,
    plausible_workloads, rescaled_workload,
};
pub use disk::{Reservation, capacity_bytes};
pub use footprint::{
    Footprint, HARMLESS_ROW_SPREAD, SPREADS_OF_EXCESS, SliceBudget, allocator_slack_bytes,
    memory_for_slices, memory_for_task, process_bytes, query_batch_bytes, side_bytes,
    slice_budget_bytes, task_budget_bytes,
};
pub use homes::AtHome;
pub use ingest::{IngestScale, STATS_MEMORY_FACTOR, assembling_bytes, usual_section_bytes};
pub use lanes::in_lanes;
pub use messages::check_messages;
pub use metadata::{
    MAX_MERGES_PER_REPLICA, Metadata, Overhead, SHORT_LIST_BLOCKS, ample_copies, list_bytes,
    most_copies, overfull_bytes, overhead_bytes, room_bytes,
};
pub use needs::{Concessions, Needs};
pub use placement::Placement;
pub use problem::{Candidate, Problem, Throughput};
pub use scoring::{FETCHED_MODEL_BYTES, SCORING_READER_BYTES, ScoringNeeds};
pub use steps::{PAGES_AT_ONCE, StepMemory, VALIDATION_GROUP_BYTES, VALIDATION_TABLE_BYTES};
pub use threads::{PLANNED_STACK_BYTES, Threads};
