//! Sections of term lists that a node has fetched before they are counted.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use rotamax_base::{Buffer, Digest};

/// The same sections of some term lists, which one node has sent.
pub(super) struct FetchedLists {
    buckets: Range<u32>,
    /// How many of those buckets no shard has been given yet.
    uncounted: AtomicU32,
    bytes: Buffer,
    /// For each list, where its sections start in `bytes`, and where the last one ends.
    offsets: BTreeMap<Digest, Vec<u64>>,
}

impl FetchedLists {
    pub fn new(buckets: Range<u32>, bytes: Buffer, offsets: BTreeMap<Digest, Vec<u64>>) -> Self {
        Self { uncounted: AtomicU32::new(buckets.len() as u32), buckets, bytes, offsets }
    }

    /// The hashes of its lists.
    pub fn lists(&self) -> impl Iterator<Item = Digest> {
        self.offsets.keys().copied()
    }

    /// Whether it has these `buckets`. If so, they count as given to a shard.
    pub fn give(&self, buckets: &Range<u32>) -> bool {
        let has_them = self.buckets.start <= buckets.start && buckets.end <= self.buckets.end;
        let given = if has_them { buckets.len() as u32 } else { 0 };
        self.uncounted.store(self.uncounted.load(Relaxed).saturating_sub(given), Relaxed);
        has_them
    }

    /// Whether some of its buckets have not been given to a shard.
    pub fn is_wanted(&self) -> bool {
        self.uncounted.load(Relaxed) > 0
    }

    /// The sections of one of its lists, for `buckets` that it has.
    pub fn sections(&self, list: Digest, buckets: Range<u32>) -> Vec<&[u8]> {
        let offsets = &self.offsets[&list][(buckets.start - self.buckets.start) as usize..];
        let section = |&[start, end]: &[u64; 2]| &self.bytes[start as usize..end as usize];
        offsets.array_windows().take(buckets.len()).map(section).collect()
    }
}
