//! The example blocks that a node has in memory, and the order in which it gives them up.

use std::{collections::BTreeMap, ops::Deref, sync::Arc};

use rotamax_algorithm::Examples;
use rotamax_base::{Buffer, Digest};

use super::MemoryPermit;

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

/// Whatever someone else has a handle on is never evicted.
#[derive(Default)]
pub(super) struct BlockCache {
    blocks: BTreeMap<CachedBlockKey, Arc<CachedBlock>>,
    originals: BTreeMap<Digest, Arc<Original>>,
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

    /// Like [`Self::evict_one`], but evicts nothing while a slice is using any of the blocks.
    pub fn evict_one_if_idle(&mut self) -> bool {
        self.blocks.values().all(is_idle) && self.evict_one()
    }

    /// Evicts what is least likely to be missed, and returns whether there was anything to evict.
    /// The present job's blocks go last, because it can train on from those.
    pub fn evict_one(&mut self) -> bool {
        self.evict_one_of_an_earlier_job()
            || self.originals.extract_if(.., |_, it| is_idle(it)).next().is_some()
            || self.blocks.extract_if(.., |_, it| is_idle(it)).next().is_some()
    }

    /// Evicts a block of another schedule than the present one, with its original unless the present
    /// job has that block too. Returns whether there was one.
    pub fn evict_one_of_an_earlier_job(&mut self) -> bool {
        let schedule = self.present_schedule;
        let is_earlier = |key: &CachedBlockKey, it: &mut _| key.schedule != schedule && is_idle(it);
        let Some((key, _)) = self.blocks.extract_if(.., is_earlier).next() else { return false };
        if !self.blocks.contains_key(&CachedBlockKey { schedule, ..key }) {
            self.originals.remove(&key.example_block);
        }
        true
    }
}
