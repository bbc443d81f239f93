//! The node's memory budget. Code that allocates anything large takes a memory permit first.

mod block_cache;
mod evictable;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex, OnceLock, Weak},
};

use rotamax_algorithm::{ExampleBlock, Examples};
use rotamax_base::{Buffer, ByteSize, Digest, Error, JobScope, Result, job_memory};
use rotamax_planner::{
    list_bytes, memory_for_task, overhead_bytes, side_bytes, slice_budget_bytes, task_budget_bytes,
};
use rotamax_sources::{Holding, MemoryLimit, ReadAhead};
use rotamax_wire::Failure;
use tokio::sync::Notify;

use self::block_cache::BlockCache;
pub(crate) use self::{
    block_cache::{BuiltBlock, CachedBlock, CachedBlockKey, Original},
    evictable::{Evictable, Permitted},
};

/// Holds memory that it can give back by writing to the disk.
pub(crate) trait Spiller: Send + Sync {
    /// Gives back one permit, and may block. Returns false if it has none.
    fn spill_one(&self) -> bool;

    /// Gives back permits on another thread, for as long as that `is_wanted`.
    fn spill_while(self: Arc<Self>, is_wanted: Box<dyn Fn() -> bool + Send>);
}

/// Hands out memory permits within the node's budget. It also keeps the cached blocks, because it
/// evicts those that no slice is using when a permit needs their memory.
pub(crate) struct Memory {
    memory_bytes: u64,
    used: Mutex<Used>,
    freed: Notify,
    cached_blocks: Mutex<BlockCache>,
    spiller: OnceLock<Weak<dyn Spiller>>,
    /// Work that waits for a new leader to adopt it. It holds permits, and is dropped if a task needs them.
    unadopted: Mutex<Option<Box<dyn Send>>>,
    /// What has been fetched from buckets. It is the first to be evicted.
    fetched: OnceLock<ReadAhead>,
}

#[derive(Default)]
struct Used {
    permit_bytes: u64,
    /// What the metadata takes from the tasks while this node leads.
    leader_bytes: u64,
    /// What the lists of this node's copies and files take, including the part that is not the tasks'.
    list_bytes: u64,
    /// What the processes take that write to the archive for this node.
    writer_bytes: u64,
    /// The part of `permit_bytes` that is in [abandoned](GrowingPermit::abandon) permits.
    abandoned_bytes: u64,
    /// How many calls of [`Memory::permit`] are waiting.
    waiting: usize,
}

impl Used {
    fn overhead_bytes(&self) -> u64 {
        self.leader_bytes.max(overhead_bytes(self.list_bytes))
    }
}

/// Counts in [`Used::waiting`] for as long as it exists.
struct Waiting<'a>(&'a Memory);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.used.lock().unwrap().waiting -= 1;
    }
}

/// A share of the memory budget, which is given back when this is dropped.
pub(crate) struct MemoryPermit {
    memory: Arc<Memory>,
    bytes: u64,
    /// The job that it was taken for, which may be blamed if it takes more.
    job: Option<u64>,
    is_abandoned: bool,
}

impl Memory {
    pub fn new(memory_bytes: u64) -> Self {
        let (used, freed, cached_blocks, spiller, unadopted, fetched) = Default::default();
        Self { memory_bytes, used, freed, cached_blocks, spiller, unadopted, fetched }
    }

    /// Returns the spare memory in which this node's readers, of which it has up to `threads`, fetch objects ahead.
    pub fn read_ahead(self: &Arc<Self>, threads: u32) -> &ReadAhead {
        self.fetched.get_or_init(|| {
            let (memory, useful_bytes) =
                (Arc::downgrade(self), u64::from(threads) * ReadAhead::READER_BYTES);
            ReadAhead::within(
                useful_bytes.min(self.memory_bytes / 8),
                threads as usize,
                move |bytes| {
                    let memory = memory.upgrade()?;
                    let cache = || memory.cached_blocks.lock().unwrap();
                    while !memory.has_to_spare(bytes)
                        && !memory.is_wanted()
                        && cache().evict_one_if_idle()
                    {}
                    // It may outlive its job's steps, so no job is charged for it.
                    let permit = memory.has_to_spare(bytes).then(|| memory.try_permit(bytes))??;
                    Some(Box::new(permit))
                },
            )
        })
    }

    fn evict_one_fetched(&self) -> bool {
        self.fetched.get().is_some_and(ReadAhead::give_back)
    }

    /// Names the holder of the [spillable permits](Self::spillable_permit). Until then none is given.
    pub fn set_spiller(&self, spiller: Weak<dyn Spiller>) {
        self.spiller.get_or_init(|| spiller);
    }

    fn spiller(&self) -> Option<Arc<dyn Spiller>> {
        self.spiller.get()?.upgrade()
    }

    /// Takes memory that nothing else wants now. The permit must go to the [`Spiller`].
    pub fn spillable_permit(self: &Arc<Self>, bytes: u64) -> Option<MemoryPermit> {
        self.spiller()?;
        loop {
            match self.cache_permit(bytes) {
                None if self.cached_blocks.lock().unwrap().evict_one_value() => {}
                permit => return permit,
            }
        }
    }

    /// Likewise, for an [evictable](Self::evictable) value. It does not displace another.
    pub fn cache_permit(self: &Arc<Self>, bytes: u64) -> Option<MemoryPermit> {
        let cache = || self.cached_blocks.lock().unwrap();
        while !self.has_to_spare(bytes) && !self.is_wanted() && cache().evict_one_if_idle() {}
        self.spare_permit(bytes)
    }

    /// Keeps a value for as long as the result exists, unless its memory is wanted sooner.
    pub fn evictable<T: Send + Sync + 'static>(
        &self,
        value: T,
        permit: MemoryPermit,
    ) -> Arc<Evictable<T>> {
        let evictable = Arc::new(Evictable::new(value, permit));
        self.cached_blocks.lock().unwrap().add_evictable(Arc::downgrade(&evictable) as _);
        evictable
    }

    /// Whether nothing else wants this much memory now. A margin saves most tasks that start or grow from
    /// waiting until it is given back.
    pub fn has_to_spare(&self, bytes: u64) -> bool {
        const AMPLE_MARGIN_BYTES: u64 = 512 << 20;
        let budget_bytes = task_budget_bytes(self.memory_bytes);
        let margin_bytes = AMPLE_MARGIN_BYTES.clamp(budget_bytes / 32, budget_bytes / 8);
        !self.is_wanted() && !self.is_crowded_by(bytes + margin_bytes)
    }

    /// Like [`has_to_spare`](Self::has_to_spare), for example blocks that the node is to train on. They displace
    /// the stored bytes of others, which only save time after a double failure.
    pub fn make_room_for_blocks(&self, bytes: u64) -> bool {
        let evict = || self.cached_blocks.lock().unwrap().evict_one_original();
        while !self.has_to_spare(bytes) && !self.is_wanted() && evict() {}
        self.has_to_spare(bytes)
    }

    /// Takes spare memory for such a block.
    pub fn block_permit(self: &Arc<Self>, bytes: u64) -> Option<MemoryPermit> {
        self.make_room_for_blocks(bytes);
        self.spare_permit(bytes)
    }

    pub fn is_half_empty(&self) -> bool {
        !self.is_crowded_by(self.memory_bytes / 2)
    }

    /// Takes such memory, for something that can be evicted or spilled.
    pub fn spare_permit(self: &Arc<Self>, bytes: u64) -> Option<MemoryPermit> {
        while !self.has_to_spare(bytes) && self.fetched.get().is_some_and(ReadAhead::free_unclaimed)
        {
        }
        (self.has_to_spare(bytes) && self.take(bytes, self.budget_bytes()))
            .then(|| self.permit_for_taken(bytes))
    }

    /// Evicts cached blocks at once, and spills in the background, until `bytes` more do not crowd
    /// the node.
    fn make_room_for(self: &Arc<Self>, bytes: u64) {
        if !self.evict_for(bytes)
            && let Some(spiller) = self.spiller()
        {
            let memory = self.clone();
            spiller.spill_while(Box::new(move || memory.is_crowded_by(bytes)));
        }
    }

    /// The most that the permits may have, if metadata takes `overhead_bytes`. Some memory is always
    /// left for queries.
    fn budget_beside(&self, overhead_bytes: u64) -> u64 {
        let least = side_bytes(self.memory_bytes).min(task_budget_bytes(self.memory_bytes));
        task_budget_bytes(self.memory_bytes.saturating_sub(overhead_bytes)).max(least)
    }

    /// The budget for the work that the leader has planned. It has allowed for the list of copies.
    fn budget_bytes(&self) -> u64 {
        self.budget_beside(self.used.lock().unwrap().leader_bytes)
    }

    /// Sets what the leader on this node takes from its tasks, and evicts cached blocks to make room.
    /// Returns whether the permits have left that room.
    pub fn set_leader_bytes(self: &Arc<Self>, bytes: u64) -> bool {
        // What the leader has freed is still resident, and tasks cannot use it where it is.
        if bytes < self.used.lock().unwrap().leader_bytes {
            rotamax_base::trim_heap();
        }
        if std::mem::replace(&mut self.used.lock().unwrap().leader_bytes, bytes) != bytes {
            job_memory::set_metadata_bytes(self.overhead_bytes());
            self.freed.notify_waiters();
        }
        if bytes > 0 {
            self.make_room_for(0);
        }
        let budget_bytes = self.budget_bytes();
        match bytes {
            0 => self.used.lock().unwrap().permit_bytes <= budget_bytes,
            _ => self.take(0, budget_bytes),
        }
    }

    /// Sets how many copies this node has and what its lists of jobs' files take, and evicts cached blocks to
    /// make room for those lists.
    pub fn set_lists(self: &Arc<Self>, copies: usize, listing_bytes: u64) {
        let bytes = overhead_bytes(list_bytes(copies) + listing_bytes);
        self.used.lock().unwrap().list_bytes = list_bytes(copies) + listing_bytes;
        job_memory::set_metadata_bytes(self.overhead_bytes());
        if bytes > 0 {
            self.make_room_for(0);
        }
    }

    /// Sets what the archive's writers take, and evicts or spills all that can be to make room for them.
    pub fn set_writer_bytes(self: &Arc<Self>, bytes: u64) {
        let mut used = self.used.lock().unwrap();
        used.writer_bytes = bytes;
        self.lend_unreserved(&used);
        drop(used);
        if bytes > 0 {
            self.make_room_for(0);
        }
    }

    /// Returns the memory that is set aside for that list.
    pub fn list_bytes(&self) -> u64 {
        self.used.lock().unwrap().list_bytes
    }

    /// Waits until this much memory is free, and fails if it never can be. A small permit may be
    /// given before a large one that has waited longer, so that queries are not held up.
    pub async fn permit(self: &Arc<Self>, bytes: u64) -> Result<MemoryPermit, Failure> {
        self.used.lock().unwrap().waiting += 1;
        let _waiting = Waiting(self);
        self.permit_patiently(bytes).await
    }

    /// Returns the memory that threads hold whose steps have been released.
    pub fn abandoned_bytes(&self) -> u64 {
        self.used.lock().unwrap().abandoned_bytes
    }

    /// Returns whether anyone is waiting for a permit, and not patiently.
    pub fn is_wanted(&self) -> bool {
        self.used.lock().unwrap().waiting > 0
    }

    /// Like [`permit`](Self::permit), but no slow client's query gives way to it.
    pub async fn permit_patiently(self: &Arc<Self>, bytes: u64) -> Result<MemoryPermit, Failure> {
        loop {
            let freed = self.freed.notified();
            if !self.can_hold(bytes) {
                return Err(self.shortage(bytes));
            }
            if self.take(bytes, self.budget_bytes()) {
                return Ok(self.permit_for_taken(bytes));
            }
            // The spilling ends with this wait, because the permit is then asked for again.
            let waiting = Arc::new(());
            if let Some(spiller) = self.spiller() {
                let waiting = Arc::downgrade(&waiting);
                spiller.spill_while(Box::new(move || waiting.strong_count() > 0));
            }
            freed.await;
        }
    }

    /// The permit of the current job for memory that has just been [taken](Self::take).
    fn permit_for_taken(self: &Arc<Self>, bytes: u64) -> MemoryPermit {
        let job = JobScope::current().job();
        let mut permit = MemoryPermit { memory: self.clone(), bytes: 0, job, is_abandoned: false };
        permit.set_bytes(bytes);
        permit
    }

    /// Takes this much memory if it is free now, for work that belongs to no job.
    pub fn try_permit(self: &Arc<Self>, bytes: u64) -> Option<MemoryPermit> {
        let mut permit =
            MemoryPermit { memory: self.clone(), bytes: 0, job: None, is_abandoned: false };
        permit.grow_to(bytes).ok().map(|()| permit)
    }

    /// Keeps `work` until a permit needs its memory, or until this is called again. Returns whether
    /// it has dropped other work.
    pub fn set_unadopted(&self, work: Option<Box<dyn Send>>) -> bool {
        let before = std::mem::replace(&mut *self.unadopted.lock().unwrap(), work);
        before.is_some()
    }

    fn take(&self, bytes: u64, budget_bytes: u64) -> bool {
        self.take_if_free(bytes, budget_bytes)
            || (self.set_unadopted(None) && self.take_if_free(bytes, budget_bytes))
    }

    fn take_if_free(&self, bytes: u64, budget_bytes: u64) -> bool {
        self.evict_for(bytes);
        let mut used = self.used.lock().unwrap();
        let fits = used.permit_bytes + bytes <= budget_bytes;
        if fits {
            used.permit_bytes += bytes;
            self.lend_unreserved(&used);
        }
        fits
    }

    /// Lets the allocator keep freed pages in the memory that no permit has. It gives them back before a permit
    /// that needs them is granted.
    fn lend_unreserved(&self, used: &Used) {
        let unreserved = self.comfortable_bytes(used).saturating_sub(used.permit_bytes);
        rotamax_base::lend_unreserved_memory(unreserved);
    }

    /// The node is nearly full if its permits have more than this.
    fn comfortable_bytes(&self, used: &Used) -> u64 {
        slice_budget_bytes(self.memory_bytes.saturating_sub(used.overhead_bytes()))
            .saturating_sub(used.writer_bytes)
    }

    fn overhead_bytes(&self) -> u64 {
        self.used.lock().unwrap().overhead_bytes()
    }

    /// Whether `bytes` more would leave the node nearly full.
    fn is_crowded_by(&self, bytes: u64) -> bool {
        let used = self.used.lock().unwrap();
        used.permit_bytes + bytes > self.comfortable_bytes(&used)
    }

    /// Evicts from the cache until `bytes` more leave the node short of quite full. Returns whether they do.
    fn evict_for(&self, bytes: u64) -> bool {
        while self.is_crowded_by(bytes) && self.evict_one_fetched() {}
        while self.is_crowded_by(bytes) && self.cached_blocks.lock().unwrap().evict_one() {}
        !self.is_crowded_by(bytes)
    }

    /// Returns whether a step that needs this much can ever run on this node.
    pub fn can_hold(&self, bytes: u64) -> bool {
        bytes <= self.budget_bytes()
    }

    /// Returns the failure of a step that needs this much. It says how much memory a node must
    /// have.
    pub fn shortage(&self, bytes: u64) -> Failure {
        let (need, budget) = (ByteSize(bytes), ByteSize(self.budget_bytes()));
        let error = Error::no_capacity(format!(
            "one step needs {need} of memory, and a node has {budget} for all its work. That step \
             would fit with --memory {}",
            memory_for_task(bytes + self.overhead_bytes())
        ));
        Failure { memory_bytes: Some(bytes), ..error.into() }
    }

    pub fn cached_block(&self, key: CachedBlockKey) -> Option<Arc<CachedBlock>> {
        self.cached_blocks.lock().unwrap().block(key)
    }

    /// The hashes of the example blocks that are in the cache, for any schedule.
    pub fn cached_example_blocks(&self) -> BTreeSet<Digest> {
        self.cached_blocks.lock().unwrap().example_blocks().collect()
    }

    /// Adds an example block to the cache. It is not evicted while the returned handle exists.
    pub fn keep(
        &self,
        key: CachedBlockKey,
        examples: Examples,
        permit: MemoryPermit,
    ) -> Arc<CachedBlock> {
        self.cached_blocks.lock().unwrap().insert(key, examples, permit)
    }

    /// Keeps the stored bytes of a block that has just been [kept](Self::keep), if there is memory
    /// that nothing else of this job uses.
    pub fn keep_original(self: &Arc<Self>, digest: Digest, stored: Buffer) {
        let (bytes, cache) = (stored.len() as u64, || self.cached_blocks.lock().unwrap());
        while self.is_crowded_by(bytes) && self.evict_one_fetched() {}
        while self.is_crowded_by(bytes) && cache().evict_one_that_no_slice_needs() {}
        if !self.is_crowded_by(bytes) && self.take(bytes, self.budget_bytes()) {
            cache().insert_original(digest, stored, self.permit_for_taken(bytes));
        }
    }

    /// Keeps a block that has just been saved, until it is [taken](Self::take_built) or evicted.
    pub fn keep_built(&self, digest: Digest, built: BuiltBlock) {
        self.cached_blocks.lock().unwrap().insert_built(digest, built);
    }

    /// Takes such a block out of the cache. The caller must have a permit for it.
    pub fn take_built(&self, digest: Digest) -> Option<ExampleBlock> {
        self.cached_blocks.lock().unwrap().take_built(digest)
    }

    /// The stored bytes of the example block with this hash, if they have been kept.
    pub fn original(&self, digest: Digest) -> Option<Arc<Original>> {
        self.cached_blocks.lock().unwrap().original(digest)
    }
}

impl MemoryPermit {
    /// Enlarges the permit, for work that learns its size as it goes. It fails if the memory is not
    /// free now, because two tasks that waited could each be waiting for the other's memory.
    pub fn grow_to(&mut self, bytes: u64) -> Result<(), Failure> {
        if bytes > self.bytes {
            let budget_bytes = self.memory.budget_beside(self.memory.overhead_bytes());
            while !self.memory.take(bytes - self.bytes, budget_bytes) {
                let spiller = self.memory.spiller().filter(|_| bytes <= budget_bytes);
                if !spiller.is_some_and(|it| it.spill_one()) {
                    return Err(self.memory.shortage(bytes));
                }
            }
            self.set_bytes(bytes);
        }
        Ok(())
    }

    /// Gives back all but this much.
    pub fn shrink_to(&mut self, bytes: u64) {
        let bytes = bytes.min(self.bytes);
        let mut used = self.memory.used.lock().unwrap();
        used.permit_bytes -= self.bytes - bytes;
        self.memory.lend_unreserved(&used);
        drop(used);
        self.set_bytes(bytes);
        self.memory.freed.notify_waiters();
    }

    fn set_bytes(&mut self, bytes: u64) {
        let old_bytes = std::mem::replace(&mut self.bytes, bytes);
        if self.is_abandoned {
            let used = &mut *self.memory.used.lock().unwrap();
            used.abandoned_bytes = used.abandoned_bytes - old_bytes + bytes;
        }
        self.job.into_iter().for_each(|job| job_memory::resize_permit(job, old_bytes, bytes));
    }
}

impl Drop for MemoryPermit {
    fn drop(&mut self) {
        self.shrink_to(0);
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
    /// A value that steps share, until the step [hands its memory over](GrowingPermit::hand_over).
    Shared,
    /// The threads that were started for the step: their stacks, and a reading thread's buffer.
    Thread,
}

/// One permit for all the needs of a step, which learns their sizes as it goes. It is shared with
/// the threads that work for the step, so the memory stays taken until they have finished, even if
/// the step is stopped first.
pub(crate) struct GrowingPermit(Mutex<Needs>);

struct Needs {
    permit: MemoryPermit,
    /// The size of each [`Need`].
    bytes: BTreeMap<Need, u64>,
    /// The last size for which there was no room. It does not count against the other needs.
    refused: Option<(Need, u64)>,
    /// The last failure to grow. A reader's errors cannot carry the size that it wanted.
    shortage: Option<Failure>,
}

impl GrowingPermit {
    /// Sizes are read from the user's files, so they are limited to this before they are added up.
    const MOST_BYTES: u64 = 1 << 40;

    /// Starts with every need at zero.
    pub fn new(permit: MemoryPermit) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Needs {
            permit,
            bytes: BTreeMap::new(),
            refused: None,
            shortage: None,
        })))
    }

    /// Returns the size that a need has, or the one that it was last refused.
    pub fn get(&self, need: Need) -> u64 {
        let needs = self.0.lock().unwrap();
        let refused = needs.refused.filter(|it| it.0 == need).map_or(0, |it| it.1);
        needs.bytes.get(&need).map_or(refused, |&bytes| bytes.max(refused))
    }

    /// Changes the size of one need. It fails, and changes nothing, if the permit cannot grow to hold
    /// them all.
    pub fn set(&self, need: Need, bytes: u64) -> Result<()> {
        self.change(need, |_| bytes)
    }

    fn change(&self, need: Need, new_bytes: impl FnOnce(u64) -> u64) -> Result<()> {
        let needs = &mut *self.0.lock().unwrap();
        let old_bytes = needs.bytes.get(&need).copied().unwrap_or(0);
        let bytes = new_bytes(old_bytes).min(Self::MOST_BYTES);
        let all_bytes = needs.bytes.values().sum::<u64>() - old_bytes + bytes;
        if let Err(failure) = needs.permit.grow_to(all_bytes) {
            needs.refused = Some((need, bytes));
            return Err(needs.shortage.insert(failure).error.clone());
        }
        needs.bytes.insert(need, bytes);
        Ok(())
    }

    /// Ends a need, and returns its part of the permit as a permit of its own.
    pub fn hand_over(&self, need: Need) -> MemoryPermit {
        let Needs { permit, bytes, .. } = &mut *self.0.lock().unwrap();
        let bytes = bytes.remove(&need).unwrap_or(0);
        permit.set_bytes(permit.bytes - bytes);
        permit.memory.permit_for_taken(bytes)
    }

    /// Gives back whatever the step was granted and has not asked for.
    pub fn shrink_to_needs(&self) {
        let needs = &mut *self.0.lock().unwrap();
        needs.permit.shrink_to(needs.bytes.values().sum());
    }

    /// Gives back all but `thread_bytes`, once all that the step had but a stuck thread is gone.
    pub fn keep_only_thread(&self, thread_bytes: u64) {
        let needs = &mut *self.0.lock().unwrap();
        needs.bytes = BTreeMap::from([(Need::Thread, thread_bytes)]);
        needs.permit.shrink_to(thread_bytes);
    }

    /// Notes that only a thread which cannot be stopped has this permit from now on.
    pub fn abandon(&self) {
        self.shrink_to_needs();
        let permit = &mut self.0.lock().unwrap().permit;
        if !std::mem::replace(&mut permit.is_abandoned, true) {
            permit.memory.used.lock().unwrap().abandoned_bytes += permit.bytes;
        }
    }

    /// Returns the size of the permit, which may be more than the step has asked for.
    pub fn bytes(&self) -> u64 {
        self.0.lock().unwrap().permit.bytes
    }

    /// Makes the permit at least this large again, and returns whether the memory was free.
    pub fn restore(&self, bytes: u64) -> bool {
        self.0.lock().unwrap().permit.grow_to(bytes).is_ok()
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
        self.change(Need::Reader(holding), |held_bytes| bytes.max(held_bytes))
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
        let third = memory.budget_bytes() / 3;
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

    #[test]
    fn stored_bytes_displace_only_an_earlier_jobs_blocks_and_give_way_to_any_permit() {
        let (memory, (schedule, block)) = (Arc::new(Memory::new(64 << 20)), tiny_job());
        let permit = |bytes| memory.permit(bytes).now_or_never().unwrap().unwrap();
        let [earlier, idle, used] = [(0, 0), (1, 1), (1, 2)].map(|(job, number)| CachedBlockKey {
            schedule: Digest::of(&[job]),
            number,
            example_block: Digest::of(&number.to_le_bytes()),
        });
        let keep = |key| memory.keep(key, schedule.index(0, &block).unwrap(), permit(9 << 20));
        drop((keep(earlier), keep(idle)));
        let _slice = keep(used);
        for key in [used, idle] {
            memory.keep_original(key.example_block, Buffer::zeroed(9 << 20));
        }
        let blocks = || [earlier, idle, used].map(|key| memory.cached_block(key).is_some());
        let originals = || [idle, used].map(|key| memory.original(key.example_block).is_some());
        assert_eq!((blocks(), originals()), ([false, true, true], [false, true]));
        let _work = permit(9 << 20);
        assert_eq!((blocks(), originals()), ([false, true, true], [false, false]));
    }

    #[test]
    fn a_block_to_train_on_displaces_stored_bytes_and_a_shared_value_is_counted_once() {
        let memory = Arc::new(Memory::new(256 << 20));
        let (digest, most) = (Digest::of(&[]), memory.budget_bytes() * 2 / 3);
        memory.keep_original(digest, Buffer::zeroed(most as usize));
        assert!(memory.spare_permit(most).is_none() && memory.original(digest).is_some());
        assert!(memory.block_permit(most).is_some() && memory.original(digest).is_none());

        let step = || GrowingPermit::new(memory.permit(most / 2).now_or_never().unwrap().unwrap());
        let steps = [step(), step()];
        let [value, duplicate] = steps.each_ref().map(|step| {
            step.set(Need::Shared, most / 2 - 100).unwrap();
            step.hand_over(Need::Shared)
        });
        drop(duplicate);
        assert_eq!(memory.used.lock().unwrap().permit_bytes, value.bytes + 200);
    }

    #[test]
    fn a_node_that_leads_evicts_its_slice_and_gives_its_tasks_less() {
        let (memory, (schedule, block)) = (Arc::new(Memory::new(64 << 20)), tiny_job());
        let permit = |bytes| memory.permit(bytes).now_or_never().unwrap();
        let digest = Digest::of(&[]);
        let key = CachedBlockKey { schedule: digest, number: 0, example_block: digest };
        let slice = memory.keep(key, schedule.index(0, &block).unwrap(), permit(30 << 20).unwrap());
        assert!(!memory.set_leader_bytes(20 << 20), "the slice is in use");
        drop(slice);
        assert!(memory.set_leader_bytes(20 << 20) && memory.cached_block(key).is_none());
        assert!(permit(30 << 20).is_err());
        memory.set_leader_bytes(0);
        assert!(permit(30 << 20).is_ok());
    }

    #[test]
    fn caches_make_room_for_the_archives_writer_and_tasks_do_not_wait_for_it() {
        let (memory, digest) = (Arc::new(Memory::new(96 << 20)), Digest::of(&[]));
        let keep = || memory.keep_original(digest, Buffer::zeroed(50 << 20));
        keep();
        assert!(memory.original(digest).is_some());
        memory.set_writer_bytes(12 << 20);
        keep();
        assert!(memory.original(digest).is_none());
        assert!(memory.permit(memory.budget_bytes()).now_or_never().is_some_and(|it| it.is_ok()));
        memory.set_writer_bytes(0);
        keep();
        assert!(memory.original(digest).is_some());
    }

    #[test]
    fn a_long_list_of_copies_keeps_a_permit_from_growing() {
        let memory = Arc::new(Memory::new(64 << 20));
        let mut permit = memory.permit(0).now_or_never().unwrap().unwrap();
        memory.set_lists(50_000, 0);
        permit.grow_to(30 << 20).unwrap_err();
        memory.set_lists(0, 0);
        permit.grow_to(30 << 20).unwrap();
    }
}
