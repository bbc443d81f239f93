//! Bounds a job's lists of blocks, which must fit in messages and in the leader's memory.
//!
//! This is the first check of any job's size, and it is only arithmetic. The other checks lay the
//! job out, which takes memory for every block, and the size may be one that a client has made up.

use rotamax_algorithm::{Config, Layout, Shape};
use rotamax_base::{ByteSize, Error, Result};
use rotamax_wire::{
    NodeSpec,
    limits::{MAX_MESSAGE_BYTES, MAX_STORAGE_NODES},
};

use crate::Metadata;

/// The sizes in a message of an object without its storage nodes, and of an epoch's description.
const SENT_OBJECT_BYTES: u64 = 38;
const SENT_EPOCH_BYTES: u64 = 96;
/// Any node has the memory to lay out a job with this many blocks.
const HARMLESS_BLOCKS: u64 = 1 << 16;
/// In a node's memory, data takes at least one part in this many of its [`Shape::data_bytes`].
const MOST_PACKING: u64 = 4;

/// Refuses a job whose longest lists would be too long on these nodes. One message lists a model's
/// class blocks with its epochs, and another the example blocks that one node holds.
/// `submission_bytes` is the size of the job's options and of its list of files.
pub fn check_messages<'a>(
    config: &Config,
    shape: Shape,
    parent_blocks: usize,
    submission_bytes: usize,
    nodes: impl Iterator<Item = &'a NodeSpec>,
) -> Result<()> {
    let nodes = Vec::from_iter(nodes);
    let peers = nodes.iter().map(|node| node.peer.name.len() + node.peer.address.len() + 4);
    // A node's place in the list of nodes takes a byte for every seven bits.
    let place_bytes = u64::from(nodes.len().max(1).ilog2() / 7 + 1);
    let class_blocks =
        parent_blocks as u64 + u64::from(Layout::most_class_blocks(config, shape, 0));
    let blocks = class_blocks.max(most_held_blocks(shape, &nodes));
    let bytes = blocks * (SENT_OBJECT_BYTES + MAX_STORAGE_NODES as u64 * place_bytes)
        + u64::from(config.last_epoch()) * SENT_EPOCH_BYTES
        + (peers.sum::<usize>() + submission_bytes) as u64;
    if bytes > MAX_MESSAGE_BYTES as u64 {
        return Err(Error::no_capacity(format!(
            "the job cannot fit: listing its {blocks} blocks and its epochs takes {}, and a message \
             may have {}. It would fit with fewer epochs, rows or classes, or with a larger block_width",
            ByteSize(bytes),
            ByteSize(MAX_MESSAGE_BYTES as u64)
        )));
    }
    let blocks = class_blocks + u64::from(shape.example_blocks);
    let lists = (blocks > HARMLESS_BLOCKS).then(|| Metadata::of_objects(blocks, 2));
    lists.and_then(|it| it.excess(Metadata::default(), &nodes)).map_or(Ok(()), |why| {
        Err(Error::no_capacity(format!(
            "the job cannot fit: {why}. That is the least, for its {blocks} blocks alone"
        )))
    })
}

/// The most example blocks that one node has the memory for, or else its share of them.
fn most_held_blocks(shape: Shape, nodes: &[&NodeSpec]) -> u64 {
    let blocks = u64::from(shape.example_blocks);
    let block_bytes = (shape.data_bytes() / blocks.max(1) / MOST_PACKING).max(1);
    let memory_bytes = nodes.iter().map(|node| node.memory_bytes).max().unwrap_or(0);
    (memory_bytes / block_bytes).clamp(blocks / nodes.len().max(1) as u64, blocks)
}
