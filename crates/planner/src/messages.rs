//! Bounds a job's lists of blocks, each of which must fit in one message.
//!
//! This is the first check of any job's size, and it is only arithmetic. The other checks lay the
//! job out, which takes memory for every block, and the size may be one that a client has made up.

use rotamax_algorithm::{Config, Layout, Shape};
use rotamax_base::{ByteSize, Error, Result};
use rotamax_wire::{
    NodeSpec,
    limits::{MAX_MESSAGE_BYTES, MAX_STORAGE_NODES},
};

/// The sizes in a message of an object without its storage nodes, and of an epoch's description.
const SENT_OBJECT_BYTES: u64 = 48;
const SENT_EPOCH_BYTES: u64 = 96;

/// Refuses a job whose longest messages would be too long on these nodes. Those list a model's
/// class blocks with its epochs, or a slice's example blocks. `submission_bytes` is the size of the
/// job's options and of its list of files.
pub fn check_messages<'a>(
    config: &Config,
    shape: Shape,
    parent_blocks: usize,
    submission_bytes: usize,
    nodes: impl Iterator<Item = &'a NodeSpec>,
) -> Result<()> {
    let peer_bytes = nodes.map(|node| node.peer.name.len() + node.peer.address.len() + 2).max();
    let located_bytes = SENT_OBJECT_BYTES + (MAX_STORAGE_NODES * peer_bytes.unwrap_or(0)) as u64;
    let class_blocks = Layout::most_class_blocks(config, shape, 0);
    let blocks = parent_blocks as u64 + u64::from(class_blocks.max(shape.example_blocks));
    let bytes = blocks * located_bytes
        + u64::from(config.last_epoch()) * SENT_EPOCH_BYTES
        + submission_bytes as u64;
    if bytes <= MAX_MESSAGE_BYTES as u64 {
        return Ok(());
    }
    Err(Error::no_capacity(format!(
        "the job cannot fit: listing its {blocks} blocks and its epochs takes {}, and a message \
         may have {}. It would fit with fewer epochs, rows or classes, or with a larger block_width",
        ByteSize(bytes),
        ByteSize(MAX_MESSAGE_BYTES as u64)
    )))
}
