//! This node's calls to other nodes: reading objects from their disks, saving objects to them, and
//! pulling from their memory. An object that is read from or saved to this node itself goes
//! straight to the store.
//!
//! Small objects are moved in batches. A sparse class block often takes only tens of kilobytes, and
//! an epoch has thousands. Moved one by one, each would cost a request, several changes of thread
//! and two fsyncs, which together take several times as long as its arithmetic.
//! `journal/small-objects.md` has the measurements.

mod read;
mod save;
mod sections;
mod slow_peers;
mod suspected;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use rotamax_base::{Error, ErrorKind};
use rotamax_runtime::{Dialer, Network, PIECE_BYTES, Runtime};
use rotamax_wire::{
    Failure, FencingToken, NodeName, NodeSpec, Peer,
    limits::{MAX_BATCH_BYTES, MAX_BATCH_OBJECTS},
    versions::PROTOCOL,
};

pub(crate) use self::sections::FoundSections;
use self::{slow_peers::SlowPeers, suspected::SuspectedPeers};
use crate::{host::Shared, metrics::Counters, store::ObjectStore};

/// How many batches one task reads or writes at once.
const BATCHES_AT_ONCE: usize = 6;

/// Reads and saves objects wherever they are, and tries another node when one fails.
///
/// Use `fetch` or `fetch_many` for whole objects, `read_part` for a part of one, and `save` or
/// `save_many` to store them. A [`Failure`] names the peer or the object that was at fault, so that
/// the leader can avoid it.
pub(crate) struct PeerClient {
    spec: Arc<NodeSpec>,
    runtime: Arc<dyn Runtime>,
    counters: Arc<Counters>,
    store: Arc<ObjectStore>,
    dialer: Dialer,
    suspected: SuspectedPeers,
    slow: SlowPeers,
}

impl PeerClient {
    pub fn new(shared: &Shared, network: Arc<dyn Network>, store: &Arc<ObjectStore>) -> Arc<Self> {
        let Shared { spec, runtime, timeouts, counters, .. } = shared;
        // In the shuffle, each of a node's tasks calls the same hundred peers or so. A handshake
        // costs as much as moving a megabyte, so the connections to all of them stay open.
        let idle_connections = (spec.memory_bytes >> 20).clamp(32, 1024) as usize;
        let dialer =
            || Dialer::new(network.clone(), runtime.clone(), PROTOCOL, timeouts.failure_timeout);
        Arc::new(Self {
            spec: spec.clone(),
            runtime: runtime.clone(),
            counters: counters.clone(),
            store: store.clone(),
            dialer: dialer().keeping_idle(idle_connections),
            slow: SlowPeers::new(dialer(), runtime.clone(), timeouts.failure_timeout),
            suspected: SuspectedPeers::new(runtime.clone(), timeouts.failure_timeout),
        })
    }

    /// Returns the pool of connections, for calls that do not move objects.
    pub fn dialer(&self) -> &Dialer {
        &self.dialer
    }

    /// Returns how many peers one task may call at once, when it wants a little from each of very
    /// many. Such calls are mostly waiting, but each connection has buffers.
    pub fn calls_at_once(&self) -> usize {
        (self.spec.memory_bytes / (32 << 20)).clamp(8, 32) as usize
    }

    /// Fails every transfer with a peer that the leader suspects, until the peer is back.
    pub fn note_suspected(&self, peer: NodeName) {
        // When the peer is back, TCP may take seconds to revive an old connection to it.
        self.dialer.close_idle_to(&peer);
        self.suspected.insert(peer);
    }

    /// Allows transfers with a peer that the leader has heard from again.
    pub fn note_back(&self, peer: &NodeName) {
        self.suspected.remove(peer);
    }

    /// Forgets the suspected peers, because a new session is not told when those of an earlier one
    /// are back.
    pub fn begin_session(&self) {
        self.suspected.clear();
        // If the last session ended in a partition, TCP may take seconds to revive these.
        self.dialer.close_idle();
    }

    /// Returns whether the leader suspects this peer now.
    pub fn is_suspected(&self, peer: &Peer) -> bool {
        self.suspected.contains(&peer.name)
    }

    /// Runs a transfer with `peer`, and fails it as soon as the leader suspects that peer.
    pub fn unless_suspected<T, E: From<Error>>(
        &self,
        peer: &Peer,
        transfer: impl Future<Output = Result<T, E>>,
    ) -> impl Future<Output = Result<T, E>> {
        self.suspected.guard(&peer.name, transfer)
    }

    pub fn is_this_node(&self, peer: &Peer) -> bool {
        peer.name == self.spec.peer.name
    }

    /// A batch is held in memory beside its objects, so a node with little memory makes small ones.
    fn batch_bytes(&self) -> u64 {
        (self.spec.memory_bytes / 1024).clamp(PIECE_BYTES as u64 / 2, MAX_BATCH_BYTES)
    }
}

/// Turns the error of a call into a task's failure, which names the peer if it did not answer.
pub(crate) fn blame(peer: &Peer, error: Error) -> Failure {
    let is_unreachable = error.kind == ErrorKind::Unavailable;
    let error = fault_of_a_machine(error);
    Failure { peer: is_unreachable.then(|| peer.name.clone()), ..error.at(&peer.name).into() }
}

/// Bytes that a disk or a link has changed say nothing about the job that was moving them. So this
/// gives their error a kind that the leader waits out, and does not count against the job.
pub(crate) fn fault_of_a_machine(error: Error) -> Error {
    match error.kind {
        ErrorKind::Damaged => Error::unavailable(error),
        _ => error,
    }
}

/// Rotates the items by an amount that differs widely between consecutive fencing tokens. Tasks
/// that read from the same storage nodes would otherwise all queue at the first, and then at the
/// second.
pub(crate) fn staggered<T>(items: impl IntoIterator<Item = T>, token: FencingToken) -> Vec<T> {
    const GOLDEN_FRACTION: u64 = 0x9E37_79B9_7F4A_7C15;
    let mut items: Vec<T> = items.into_iter().collect();
    let fraction = token.serial.wrapping_mul(GOLDEN_FRACTION) >> 32;
    let first = (fraction * items.len() as u64) >> 32;
    items.rotate_left(first as usize);
    items
}

/// Cuts items into batches of at most `most_bytes`. A larger item is a batch by itself.
fn batches<T>(mut items: &[T], most_bytes: u64, bytes_of: impl Fn(&T) -> u64) -> Vec<&[T]> {
    let mut batches = Vec::new();
    while !items.is_empty() {
        let mut total = 0;
        let fits = |item: &&T| {
            total += bytes_of(item);
            total <= most_bytes
        };
        let count = items.iter().take(MAX_BATCH_OBJECTS).take_while(fits).count().max(1);
        batches.push(items.split_off(..count).expect("there are that many"));
    }
    batches
}
