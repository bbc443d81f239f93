//! Decides whether a job's rows travel [coded](rotamax_ingest::Scatterer::coding_rows).
//!
//! A run must have the same bytes whenever it is made, so that follows only from the reading's plan and its data.

use rotamax_algorithm::Shape;
use rotamax_planner::{CHUNK_MEMORY_FACTOR, IngestScale, SPREADS_OF_EXCESS, assembling_bytes};
use rotamax_wire::{NumberedData, ReadingPlan};

/// If the rows are to be coded, returns the memory that assembling the largest block then takes.
///
/// That is never more than the plan has found on every node, so coding gets no job refused. Nor are small
/// jobs coded, because fetching the table would take them longer than it saves.
pub(super) fn memory_if_coded(
    scale: IngestScale,
    plan: &ReadingPlan,
    data: &NumberedData,
) -> Option<u64> {
    let (shape, nodes) = (data.shape, u64::from(plan.cutting.nodes));
    let excess = Shape { rows: 0, nonzeros: SPREADS_OF_EXCESS * data.row_spread, ..shape };
    let all_bytes = shape.data_bytes_with(2);
    let block_bytes = all_bytes / u64::from(shape.example_blocks) + excess.data_bytes_with(2);
    let block_bytes = block_bytes.min(all_bytes);
    let bytes = assembling_bytes(data.row_stats.bytes, block_bytes) + data.term_table_memory_bytes;
    (data.has_short_values
        && shape.nonzeros > 0
        && nodes > 1
        && shape.data_bytes() / nodes >= scale.least_coded_bytes
        && bytes <= CHUNK_MEMORY_FACTOR * plan.chunk_bytes)
        .then_some(bytes)
}
