//! Judges a job whose rows the nodes could not count, by the largest size that its data can have.
//!
//! The refusal advises both the memory and the disk for that size, so that the job is not refused twice.

use rotamax_algorithm::Shape;
use rotamax_base::{ByteSize, Error};
use rotamax_planner::{
    Needs, Verdict, admit_to_disks, fitting_chunk_bytes, memory_for_task, small_chunk_bytes,
    task_budget_bytes,
};
use rotamax_wire::{Measured, NodeSpec};

use super::{Jobs, capacity::Ledger, limits};
use crate::{cluster::Cluster, ingest::LargestSize, job::Job};

const CANNOT_FIT: &str = "the job cannot fit";
const NO_DISK: &str = "The disks have no space even to count the labels and features of its files";
const NO_MEMORY: &str = "no node has the memory to count its rows";
const AT_MOST: &str = "these figures are the most that it could need";

/// The verdict on such a job. Unless it lacked the memory to be counted, only its disk can refuse it.
pub(super) fn verdict(jobs: &Jobs, cluster: &Cluster, job: &Job, size: &LargestSize) -> Verdict {
    let refuse = |message| Verdict::Never(Error::no_capacity(message));
    let counting = size.too_large.as_ref().map(|step| {
        // Chunks are larger on a larger node. A step that could not look through its rows has not
        // counted any chunk, and those take up to half of a node.
        let chunk_bytes = if size.is_whole { step.bytes / 8 } else { step.bytes };
        let bytes = step.bytes + chunk_bytes + cluster.members.overhead().leader_bytes;
        (&step.why, memory_for_task(bytes))
    });
    if !size.is_whole || limits::check_shape(cluster, job, size.shape).is_err() {
        return refuse(match counting {
            Some((why, memory)) => format!(
                "{CANNOT_FIT}: {NO_MEMORY}: {why}. Give the nodes at least --memory {memory} each to \
                 read its files. What training needs is unknown until they have been read, and may be more: \
                 `rotamax plan` works that out from the data's size"
            ),
            None => format!("{CANNOT_FIT}. {NO_DISK}. `rotamax plan` says how much disk it needs"),
        });
    }
    let nodes = Vec::from_iter(cluster.members.iter().map(|member| &member.spec));
    let taken = Ledger::new(jobs, cluster, &nodes).taken_beside(job, nodes.len());
    let cases = |measured| neediest_cases(job, size.shape, measured);
    let memories = cases(size.measured).map(|needs| needs.lacking_memory(&nodes, taken));
    let memories = memories.into_iter().flatten().chain(counting.map(|(_, memory)| memory));
    let memory = memories.max_by_key(|memory| memory.0);

    let raised = Vec::from_iter(nodes.iter().map(|&node| with_memory(node, memory)));
    let raised = Vec::from_iter(&raised);
    let measured = match memory {
        Some(_) => with_chunks_of(&raised, size),
        None => size.measured,
    };
    let needs = cases(measured).into_iter().max_by_key(|it| it.reservation(&raised).bytes());
    let on_disks = admit_to_disks(&needs.expect("there are two"), &raised, taken);
    let on_each = |memory| format!("would fit with --memory {memory} on each node");
    match (counting.zip(memory), on_disks) {
        (Some(((why, counting_memory), memory)), on_disks) => {
            let disk = match on_disks {
                Verdict::Never(error) => {
                    let why = error.message.trim_start_matches(CANNOT_FIT);
                    format!(". It may lack disk too{why}")
                }
                _ => String::new(),
            };
            refuse(format!(
                "{CANNOT_FIT}: {NO_MEMORY}: {why}. It {}{disk}. Its exact size is not known, so \
                 {AT_MOST}. Nodes of {counting_memory} can count its rows",
                on_each(memory)
            ))
        }
        (None, Verdict::Never(error)) => {
            let memory = memory.map(|it| format!(". It may lack memory too, and {}", on_each(it)));
            refuse(format!("{error}{}. {NO_DISK}, so {AT_MOST}", memory.unwrap_or_default()))
        }
        (None, verdict) => verdict,
    }
}

/// The job's needs if its data has this shape, and if it has so few features that its rows are dense.
/// Its model may then be larger, because no weight is dropped.
fn neediest_cases(job: &Job, shape: Shape, measured: Measured) -> [Needs; 2] {
    let dense_features = (4 * (shape.nonzeros / shape.rows)).clamp(1, shape.features.into());
    [shape, Shape { features: dense_features as u32, ..shape }].map(|shape| {
        let needs = job.needs_with(shape, measured);
        Needs { footprint: needs.footprint.clone().at_worst(measured.shuffle.row_spread), ..needs }
    })
}

fn with_memory(node: &NodeSpec, memory: Option<ByteSize>) -> NodeSpec {
    NodeSpec { memory_bytes: node.memory_bytes.max(memory.map_or(0, |it| it.0)), ..node.clone() }
}

/// The data's sizes if these nodes cut it into chunks.
fn with_chunks_of(nodes: &[&NodeSpec], size: &LargestSize) -> Measured {
    let limit_bytes = |node: &&NodeSpec| {
        let memory_bytes = node.memory_bytes;
        fitting_chunk_bytes(node, task_budget_bytes(memory_bytes))
            .max(small_chunk_bytes(memory_bytes))
    };
    let Measured { parsed_bytes, summary_bytes, largest_chunk_bytes, .. } = size.measured;
    // A row's entries in the term list take less than the row.
    let bytes = nodes.iter().map(limit_bytes).min().unwrap_or(0) + 2 * size.row_bytes;
    let largest_chunk_bytes = bytes.min(parsed_bytes - summary_bytes).max(largest_chunk_bytes);
    Measured { largest_chunk_bytes, ..size.measured }
}
