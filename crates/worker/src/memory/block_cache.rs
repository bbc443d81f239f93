//! The example blocks that a node has in memory, and the order in which it gives them up.

use std::{
    collections::BTreeMap,
    ops::Deref,
    sync::{Arc, Weak},
};

use rotamax_algorithm::{ExampleBlock, Examples};
use rotamax_base::{Buffer, Digest};

use super::{MemoryPermit, evictable::Evict};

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

/// The bytes of an example block as they are stored. A [`CachedBlock`] has rounded values, so only
/// these can replace the block's copies if they are all lost.
pub(crate) struct Original {
    bytes: Buffer,
    _permit: MemoryPermit,
}

impl Deref for Original {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

/// An example block that this node has assembled and saved, and has yet to index. Reading it back would
/// take fresh pages for the file and for the block, and would check every byte three times.
pub(crate) struct BuiltBlock {
    pub block: ExampleBlock,
    pub _permit: MemoryPermit,
}

impl Deref for BuiltBlock {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.block.as_bytes()
    }
}

/// Whatever someone else has a handle on is never evicted.
#[derive(Default)]
pub(super) struct BlockCache {
    blocks: BTreeMap<CachedBlockKey, Arc<CachedBlock>>,
    originals: BTreeMap<Digest, Arc<Original>>,
    /// Other values, which go before any block does.
    evictables: Vec<Weak<dyn Evict>>,
    built: BTreeMap<Digest, BuiltBlock>,
    /// The schedule of the block that was last added or looked for. A node trains one job at a time.
    present_schedule: Digest,
}

fn is_idle<T>(handle: &Arc<T>) -> bool {
    Arc::strong_count(handle) == 1
}

impl BlockCache {
    pub fn block(&mut self, key: CachedBlockKey) -> Option<Arc<CachedBlock>> {
        self.present_schedule = key.schedule;
        self.blocks.get(&key).cloned()
    }

    pub fn insert(
        &mut self,
        key: CachedBlockKey,
        examples: Examples,
        permit: MemoryPermit,
    ) -> Arc<CachedBlock> {
        let block = Arc::new(CachedBlock { examples, _permit: permit });
        self.present_schedule = key.schedule;
        self.blocks.insert(key, block.clone());
        block
    }

    pub fn example_blocks(&self) -> impl Iterator<Item = Digest> {
        self.blocks.keys().map(|key| key.example_block)
    }

    pub fn original(&self, digest: Digest) -> Option<Arc<Original>> {
        self.originals.get(&digest).cloned()
    }

    pub fn insert_original(&mut self, digest: Digest, bytes: Buffer, permit: MemoryPermit) {
        self.originals.insert(digest, Arc::new(Original { bytes, _permit: permit }));
    }

    pub fn add_evictable(&mut self, evictable: Weak<dyn Evict>) {
        if self.evictables.len() == self.evictables.capacity() {
            self.evictables.retain(|it| it.strong_count() > 0);
        }
        self.evictables.push(evictable);
    }

    /// Evicts one of the values that are not blocks, and returns whether there was one.
    pub fn evict_one_value(&mut self) -> bool {
        let evicted =
            self.evictables.iter().rposition(|it| it.upgrade().is_some_and(|it| it.evict()));
        evicted.map(|place| self.evictables.remove(place)).is_some()
    }

    pub fn insert_built(&mut self, digest: Digest, built: BuiltBlock) {
        self.built.insert(digest, built);
    }

    pub fn take_built(&mut self, digest: Digest) -> Option<ExampleBlock> {
        Some(self.built.remove(&digest)?.block)
    }

    /// Like [`Self::evict_one`], but evicts only blocks, and none while a slice is using any.
    pub fn evict_one_if_idle(&mut self) -> bool {
        self.blocks.values().all(is_idle) && self.evict_one_block()
    }

    /// Evicts what is least likely to be missed, and returns whether there was anything to evict.
    /// The present job's blocks go last, because it can train on from those.
    pub fn evict_one(&mut self) -> bool {
        self.evict_one_value() || self.evict_one_block()
    }

    fn evict_one_block(&mut self) -> bool {
        self.evict_one_that_no_slice_needs()
            || self.evict_one_original()
            || self.blocks.extract_if(.., |_, it| is_idle(it)).next().is_some()
    }

    pub fn evict_one_original(&mut self) -> bool {
        self.originals.extract_if(.., |_, it| is_idle(it)).next().is_some()
    }

    /// Evicts a block of an earlier job, or else one that has not been indexed. Returns whether there was one.
    pub fn evict_one_that_no_slice_needs(&mut self) -> bool {
        self.evict_one_of_an_earlier_job() || self.built.pop_first().is_some()
    }

    /// Evicts a block of another schedule than the present one, with its original unless the present
    /// job has that block too. Returns whether there was one.
    fn evict_one_of_an_earlier_job(&mut self) -> bool {
        let schedule = self.present_schedule;
        let is_earlier = |key: &CachedBlockKey, it: &mut _| key.schedule != schedule && is_idle(it);
        let Some((key, _)) = self.blocks.extract_if(.., is_earlier).next() else { return false };
        if !self.blocks.contains_key(&CachedBlockKey { schedule, ..key }) {
            self.originals.remove(&key.example_block);
        }
        true
    }
}
