//! The copies that nodes have, and that the leader has put off listing.
//!
//! Each node keeps the numbers of its own, so they take none of the leader's memory. The leader only
//! counts them, and asks for them a few at a time.

use std::collections::BTreeMap;

use rotamax_wire::{COPIES_PER_REPORT, NodeName};

#[derive(Default)]
struct Queue {
    /// It includes those that have been asked for, and have not arrived.
    copies: usize,
    asked: usize,
    /// The disk that they take.
    bytes: u64,
}

/// The size of each node's queue of deferred copies, unless it is empty.
#[derive(Default)]
pub(crate) struct Deferred {
    queues: BTreeMap<NodeName, Queue>,
    replies: u64,
}

impl Deferred {
    /// Whether every copy of every node that is up is listed.
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// A counter that rises whenever deferred copies arrive.
    pub fn replies(&self) -> u64 {
        self.replies
    }

    /// How many copies have been asked for, and have not arrived.
    pub fn asked(&self) -> usize {
        self.queues.values().map(|queue| queue.asked).sum()
    }

    pub fn add(&mut self, node: &NodeName, copies: usize, bytes: u64) {
        let queue = self.queues.entry(node.clone()).or_default();
        (queue.copies, queue.bytes) = (queue.copies + copies, queue.bytes + bytes);
    }

    /// Returns the requests to send for up to `most` more copies. The nodes that `can_answer` take
    /// turns, and each request is for one report.
    pub fn ask(
        &mut self,
        mut most: usize,
        can_answer: impl Fn(&NodeName) -> bool,
    ) -> Vec<(NodeName, u32)> {
        let mut requests = Vec::new();
        loop {
            let before = requests.len();
            for (node, queue) in self.queues.iter_mut().filter(|(node, _)| can_answer(node)) {
                let count = (queue.copies - queue.asked).min(most).min(COPIES_PER_REPORT);
                (queue.asked, most) = (queue.asked + count, most - count);
                requests.extend((count > 0).then(|| (node.clone(), count as u32)));
            }
            if requests.len() == before {
                return requests;
            }
        }
    }

    /// Notes the reply to a request for `count` copies, of which those that still exist take `bytes`.
    /// Returns the disk that no longer belongs to deferred copies.
    pub fn note_reply(&mut self, node: &NodeName, count: usize, bytes: u64) -> u64 {
        self.replies += 1;
        let queue = self.queues.get_mut(node).expect("the node was asked");
        (queue.copies, queue.asked) = (queue.copies - count, queue.asked - count);
        if queue.copies > 0 {
            queue.bytes -= bytes;
            return bytes;
        }
        self.queues.remove(node).map_or(0, |queue| queue.bytes)
    }

    pub(super) fn forget(&mut self, node: &NodeName) {
        self.queues.remove(node);
    }
}
