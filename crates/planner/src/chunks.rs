//! How large ingest makes its chunks, and what it will therefore measure of data like an earlier job's.

use rotamax_algorithm::Shape;
use rotamax_wire::{Measured, NodeSpec};

use crate::{side_bytes, task_budget_bytes};

/// Scattering a chunk takes up to this many times its size, and parsing it takes less.
pub const CHUNK_MEMORY_FACTOR: u64 = 6;
/// Admission reserves a few chunks of disk on every node, which must stay a small share of it.
const CHUNKS_OF_A_DISK: u64 = 256;
const LARGEST_CHUNK_BYTES: u64 = 128 << 20;
const LARGEST_SMALL_CHUNK_BYTES: u64 = 32 << 20;

/// The size of a chunk that a node can parse and scatter while it trains another job.
pub fn small_chunk_bytes(memory_bytes: u64) -> u64 {
    (side_bytes(memory_bytes) / 4).clamp(1 << 20, LARGEST_SMALL_CHUNK_BYTES)
}

/// The size of a chunk that suits a node whose steps may take `task_bytes` of memory together.
pub fn fitting_chunk_bytes(node: &NodeSpec, task_bytes: u64) -> u64 {
    let in_memory = task_bytes / u64::from(node.threads + 1) / CHUNK_MEMORY_FACTOR;
    in_memory.min(node.disk_bytes / CHUNKS_OF_A_DISK).min(LARGEST_CHUNK_BYTES)
}

/// What admission will measure of data of this `shape` on idle nodes like `node`, if the data is like
/// that of an earlier job. The same data on the same nodes gives the same figures.
pub fn expected_sizes(shape: Shape, node: &NodeSpec, earlier: (Shape, Measured)) -> Measured {
    let (from, measured) = earlier;
    let ratio = |new: u64, old: u64| new as f64 / old.max(1) as f64;
    let scale = |bytes: u64, factor: f64| (bytes as f64 * factor).ceil() as u64;
    let of_data = ratio(shape.data_bytes(), from.data_bytes());
    let of_classes = ratio(shape.classes.into(), from.classes.into());
    let of_features = ratio(shape.features.into(), from.features.into());

    let limit_bytes = fitting_chunk_bytes(node, task_budget_bytes(node.memory_bytes))
        .max(small_chunk_bytes(node.memory_bytes));
    let of_limit = ratio(limit_bytes, measured.chunk_limit_bytes);
    let chunk_bytes = scale(measured.parsed_bytes - measured.summary_bytes, of_data);
    // A chunk may have been ended by its limit or by its file, and a single row can pass the limit.
    let most_bytes = limit_bytes.max(scale(measured.largest_chunk_bytes, of_limit.min(1.0)));
    let largest_chunk_bytes = scale(measured.largest_chunk_bytes, of_data.max(of_limit).max(1.0))
        .min(most_bytes)
        .min(chunk_bytes);
    let of_chunks = of_data / ratio(largest_chunk_bytes, measured.largest_chunk_bytes).max(1e-9);
    let of_chunks = of_chunks.max(of_data.min(1.0));
    // The samples in a summary soon stop growing, so each piece's takes about as much as before.
    let summary_bytes = scale(measured.summary_bytes, of_chunks.max(1.0) * of_classes.max(1.0));
    let header_bytes = scale(measured.header_bytes, of_classes);
    Measured {
        catalogue_bytes: header_bytes
            + scale(measured.catalogue_bytes - measured.header_bytes, of_features),
        parsed_bytes: chunk_bytes + summary_bytes,
        chunks: scale(measured.chunks, of_chunks),
        rank_bytes: scale(measured.rank_bytes, of_chunks.max(of_data)),
        header_bytes,
        largest_chunk_bytes,
        summary_bytes,
        chunk_limit_bytes: limit_bytes,
        stored_bytes: None,
        ..measured
    }
}

#[cfg(test)]
mod tests {
    use rotamax_wire::Peer;

    use super::*;

    #[test]
    fn the_same_data_is_expected_to_measure_the_same_and_more_data_more() {
        let node = NodeSpec {
            peer: Peer { name: "node".into(), address: "".into() },
            host: String::new(),
            zone: None,
            version: String::new(),
            incarnation: 0,
            pid: 0,
            threads: 1,
            memory_bytes: 4 << 30,
            disk_bytes: 1 << 40,
            only_admins_read_files: false,
        };
        let measured = Measured {
            catalogue_bytes: 900_000,
            header_bytes: 800_000,
            parsed_bytes: 9_000_000,
            summary_bytes: 1_000_000,
            chunks: 4,
            largest_chunk_bytes: 2_500_000,
            rank_bytes: 300_000,
            chunk_limit_bytes: LARGEST_CHUNK_BYTES,
            ..Measured::default()
        };
        let shape = |rows| Shape::new(rows, 40 * rows, 5000, 200);
        let expected = |rows| expected_sizes(shape(rows), &node, (shape(25_000), measured));
        assert_eq!(expected(25_000), measured);
        let larger = expected(25_000_000);
        assert!(
            larger.parsed_bytes > 8_000_000_000 * 99 / 100 && larger.summary_bytes < 100_000_000
        );
        assert_eq!(
            (larger.header_bytes, larger.largest_chunk_bytes),
            (800_000, LARGEST_CHUNK_BYTES)
        );
    }
}
