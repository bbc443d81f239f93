//! The node's memory budget. Whatever is large takes a memory permit before it is allocated.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use rotamax_algorithm::Examples;
use rotamax_base::{ByteSize, Digest, Error, Result};
use rotamax_data::MemoryLimit;
use rotamax_planner::{memory_for_task, slice_budget_bytes, task_budget_bytes};
use rotamax_wire::Failure;
use tokio::sync::Notify;

/// An example block in memory. It outlives its slice until the memory is needed, so that a node
/// need not load it again after a change of leader, a lost connection or a new cut of the data.
pub(crate) struct CachedBlock {
    pub examples: Examples,
    _permit: MemoryPermit,
}

/// An example block is indexed differently for each schedule and for each number that it has. Two
/// example blocks of one data set can have the same bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CachedBlockKey {
    pub schedule: Digest,
    pub number: u32,
    pub example_block: Digest,
}

pub(crate) struct Memory {
    budget_bytes: u64,
    /// Unused example blocks are kept only below this, so that a node is seldom quite full.
    comfortable_bytes: u64,
    reserved_bytes: Mutex<u64>,
    freed: Notify,
    cached_blocks: Mutex<BTreeMap<CachedBlockKey, Arc<CachedBlock>>>,
}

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

    /// Waits until there is room. A small permit may pass a large one, so that queries go on.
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

    /// Whether a step that needs this much can ever run here.
    pub fn can_hold(&self, bytes: u64) -> bool {
        bytes <= self.budget_bytes
    }

    /// Says that a step needs this much, and how much memory a node must have for that.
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
    /// For work that learns its size as it goes. It does not wait, because two that did could
    /// each be waiting for the other's memory.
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

/// One of the things that a step which reads rows needs memory for.
#[derive(Clone, Copy)]
pub(crate) enum Need {
    /// What it holds from its start to its end.
    Fixed,
    /// The piece that it is reading, or a decompressor's window on it.
    Piece,
    /// Parquet's footer and pages.
    Pages,
    /// The terms of one long row.
    Terms,
    /// What it makes from the rows, or scores them with.
    Work,
}

/// One permit for all the needs of a step that learns their sizes as it reads. It is shared with the
/// reader, which may run on any thread.
pub(crate) struct GrowingPermit(Mutex<Needs>);

struct Needs {
    permit: MemoryPermit,
    /// By [`Need`].
    bytes: [u64; 5],
    /// A reader's errors cannot say how much it wanted, so that is kept here.
    shortage: Option<Failure>,
}

impl GrowingPermit {
    /// Sizes are read from the user's files, so they are limited to this before they are added up.
    const MOST_BYTES: u64 = 1 << 40;

    /// Starts with no needs.
    pub fn new(permit: MemoryPermit) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Needs { permit, bytes: [0; 5], shortage: None })))
    }

    /// The size that a need was last given, even if there was no room for it.
    pub fn get(&self, need: Need) -> u64 {
        self.0.lock().unwrap().bytes[need as usize]
    }

    /// Changes the size of one need. It fails if the permit cannot grow to hold them all.
    pub fn set(&self, need: Need, bytes: u64) -> Result<()> {
        let needs = &mut *self.0.lock().unwrap();
        needs.bytes[need as usize] = bytes.min(Self::MOST_BYTES);
        let grown = needs.permit.grow_to(needs.bytes.iter().sum());
        grown.map_err(|failure| needs.shortage.insert(failure).error.clone())
    }

    /// The lack of memory that is behind the step's error, if that is what it was.
    pub fn take_shortage(&self) -> Option<Failure> {
        self.0.lock().unwrap().shortage.take()
    }
}

impl MemoryLimit for GrowingPermit {
    fn grow_to(&self, bytes: u64) -> Result<()> {
        self.set(Need::Pages, bytes.max(self.get(Need::Pages)))
    }

    fn grow_terms_to(&self, bytes: u64) -> Result<()> {
        self.set(Need::Terms, bytes.max(self.get(Need::Terms)))
    }
}
