//! The node's memory budget. Code that allocates anything large takes a memory permit first.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use rotamax_algorithm::Examples;
use rotamax_base::{ByteSize, Digest, Error, Result};
use rotamax_data::{Holding, MemoryLimit};
use rotamax_planner::{memory_for_task, slice_budget_bytes, task_budget_bytes};
use rotamax_wire::Failure;
use tokio::sync::Notify;

/// An example block in memory. It outlives its slice until the memory is needed, so that a node
/// need not load it again after a change of leader, a lost connection or a new cut of the data.
pub(crate) struct CachedBlock {
    pub examples: Examples,
    _permit: MemoryPermit,
}

/// Names a cached block. The digest of its bytes is not enough, because an example block is indexed
/// differently for each schedule and each number, and two example blocks of one data set can have
/// the same bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CachedBlockKey {
    pub schedule: Digest,
    pub number: u32,
    pub example_block: Digest,
}

/// Hands out memory permits within the node's budget. It also keeps the cached blocks, because it
/// evicts those that no slice is using when a permit needs their memory.
pub(crate) struct Memory {
    budget_bytes: u64,
    /// Unused cached blocks are evicted above this much, so that a node is seldom quite full.
    comfortable_bytes: u64,
    reserved_bytes: Mutex<u64>,
    freed: Notify,
    cached_blocks: Mutex<BTreeMap<CachedBlockKey, Arc<CachedBlock>>>,
}

/// A share of the memory budget, which is given back when this is dropped.
pub(crate) struct MemoryPermit {
    memory: Arc<Memory>,
    bytes: u64,
}

impl Memory {
    pub fn new(memory_bytes: u64) -> Self {
        Self {
            budget_bytes: task_budget_bytes(memory_bytes),
            comfortable_bytes: slice_budget_bytes(memory_bytes),
            reserved_bytes: Mutex::new(0),
            freed: Notify::new(),
            cached_blocks: Mutex::default(),
        }
    }

    /// Waits until this much memory is free, and fails if it never can be. A small permit may be
    /// given before a large one that has waited longer, so that queries are not held up.
    pub async fn permit(self: &Arc<Self>, bytes: u64) -> Result<MemoryPermit, Failure> {
        if bytes > self.budget_bytes {
            return Err(self.shortage(bytes));
        }
        loop {
            let freed = self.freed.notified();
            if self.take(bytes) {
                return Ok(MemoryPermit { memory: self.clone(), bytes });
            }
            freed.await;
        }
    }

    fn take(&self, bytes: u64) -> bool {
        let is_crowded = || *self.reserved_bytes.lock().unwrap() + bytes > self.comfortable_bytes;
        while is_crowded() && self.evict_one() {}
        let mut reserved = self.reserved_bytes.lock().unwrap();
        let fits = *reserved + bytes <= self.budget_bytes;
        if fits {
            *reserved += bytes;
        }
        fits
    }

    fn evict_one(&self) -> bool {
        let mut cached_blocks = self.cached_blocks.lock().unwrap();
        cached_blocks
            .extract_if(.., |_, cached_block| Arc::strong_count(cached_block) == 1)
            .next()
            .is_some()
    }

    /// Returns whether a step that needs this much can ever run on this node.
    pub fn can_hold(&self, bytes: u64) -> bool {
        bytes <= self.budget_bytes
    }

    /// Returns the failure of a step that needs this much. It says how much memory a node must
    /// have.
    pub fn shortage(&self, bytes: u64) -> Failure {
        let (need, budget) = (ByteSize(bytes), ByteSize(self.budget_bytes));
        let error = Error::no_capacity(format!(
            "one step needs {need} of memory, and a node has {budget} for all its work. That step \
             would fit with --memory {}",
            memory_for_task(bytes)
        ));
        Failure { memory_bytes: Some(bytes), ..error.into() }
    }

    pub fn cached_block(&self, key: CachedBlockKey) -> Option<Arc<CachedBlock>> {
        self.cached_blocks.lock().unwrap().get(&key).cloned()
    }

    /// Adds an example block to the cache. It is not evicted while the returned handle exists.
    pub fn keep(
        &self,
        key: CachedBlockKey,
        examples: Examples,
        permit: MemoryPermit,
    ) -> Arc<CachedBlock> {
        let cached_block = Arc::new(CachedBlock { examples, _permit: permit });
        self.cached_blocks.lock().unwrap().insert(key, cached_block.clone());
        cached_block
    }
}

impl MemoryPermit {
    /// Enlarges the permit, for work that learns its size as it goes. It fails if the memory is not
    /// free now, because two tasks that waited could each be waiting for the other's memory.
    pub fn grow_to(&mut self, bytes: u64) -> Result<(), Failure> {
        if bytes > self.bytes {
            if !self.memory.take(bytes - self.bytes) {
                return Err(self.memory.shortage(bytes));
            }
            self.bytes = bytes;
        }
        Ok(())
    }
}

impl Drop for MemoryPermit {
    fn drop(&mut self) {
        *self.memory.reserved_bytes.lock().unwrap() -= self.bytes;
        self.memory.freed.notify_waiters();
    }
}

/// One of the things that a step of ingest needs memory for. Most steps use only `Fixed`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    /// What the step holds from its start to its end.
    Fixed,
    /// The piece that the step is reading, if that is in memory.
    Piece,
    /// Something that the step's reader or parser has asked for.
    Reader(Holding),
    /// What the step scores the rows with.
    Work,
}

/// One permit for all the needs of a step, which learns their sizes as it goes. It is shared with
/// the threads that work for the step, so the memory stays taken until they have finished, even if
/// the step is stopped first.
pub(crate) struct GrowingPermit(Mutex<Needs>);

struct Needs {
    permit: MemoryPermit,
    /// The size of each [`Need`].
    bytes: BTreeMap<Need, u64>,
    /// The last failure to grow. A reader's errors cannot carry the size that it wanted.
    shortage: Option<Failure>,
}

impl GrowingPermit {
    /// Sizes are read from the user's files, so they are limited to this before they are added up.
    const MOST_BYTES: u64 = 1 << 40;

    /// Starts with every need at zero.
    pub fn new(permit: MemoryPermit) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Needs { permit, bytes: BTreeMap::new(), shortage: None })))
    }

    /// Returns the size that a need was last given, even if there was no room for it.
    pub fn get(&self, need: Need) -> u64 {
        self.0.lock().unwrap().bytes.get(&need).copied().unwrap_or(0)
    }

    /// Changes the size of one need. It fails if the permit cannot grow to hold them all.
    pub fn set(&self, need: Need, bytes: u64) -> Result<()> {
        let needs = &mut *self.0.lock().unwrap();
        needs.bytes.insert(need, bytes.min(Self::MOST_BYTES));
        let grown = needs.permit.grow_to(needs.bytes.values().sum());
        grown.map_err(|failure| needs.shortage.insert(failure).error.clone())
    }

    /// Forgets what a reader has asked for, once it has been dropped. The permit keeps its size.
    pub fn forget_reader(&self) {
        self.0.lock().unwrap().bytes.retain(|need, _| !matches!(need, Need::Reader(_)));
    }

    /// Returns the lack of memory that made [`set`](Self::set) fail, if it has failed.
    pub fn take_shortage(&self) -> Option<Failure> {
        self.0.lock().unwrap().shortage.take()
    }
}

impl MemoryLimit for GrowingPermit {
    fn grow_to(&self, holding: Holding, bytes: u64) -> Result<()> {
        let need = Need::Reader(holding);
        self.set(need, bytes.max(self.get(need)))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::testing::tiny_job;

    #[test]
    fn a_permit_evicts_only_the_cached_blocks_that_no_slice_is_using() {
        let (memory, (schedule, block)) = (Arc::new(Memory::new(256 << 20)), tiny_job());
        let third = memory.budget_bytes / 3;
        let permit = |bytes| memory.permit(bytes).now_or_never().map(Result::unwrap);
        let key = |number| CachedBlockKey {
            schedule: Digest::of(&[]),
            number,
            example_block: Digest::of(&[]),
        };
        let keep = |number| {
            memory.keep(key(number), schedule.index(0, &block).unwrap(), permit(third).unwrap())
        };
        let (_used, _) = (keep(0), keep(1));
        let taken = permit(2 * third).unwrap();
        assert_eq!([0, 1].map(|it| memory.cached_block(key(it)).is_some()), [true, false]);
        assert!(permit(third).is_none());
        drop(taken);
        assert!(permit(third).is_some());
    }
}
