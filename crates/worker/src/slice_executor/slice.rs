//! Loads a run of a job's example blocks, indexes them, and holds them in memory.

use std::{
    collections::BTreeMap,
    ops::{Deref, Range},
    sync::{Arc, Mutex},
};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use rotamax_algorithm::{ExampleBlock, Examples, LapRunner, Schedule};
use rotamax_wire::{
    BlockForm, BlockRun, Failure, FencingToken, Hold, JobId, Located, Object, Pull, SaveFromMemory,
};

use super::{
    Held, SliceExecutor,
    arenas::{ArenaLoan, ArenaPool},
    buffer::BlockBuffer,
    pager::{PagedBlock, Pager, Window},
};
use crate::memory::{CachedBlock, CachedBlockKey, MemoryPermit};

/// This many example blocks are loaded at once for each thread, so that the link is busy while the threads are indexing.
const LOADS_PER_THREAD: usize = 2;

/// The run of slices that this node holds for a job.
pub(crate) struct HeldSlice {
    job: JobId,
    is_guest: bool,
    schedule: Arc<Schedule>,
    blocks: BlockRun,
    keys: Vec<CachedBlockKey>,
    /// The example blocks that stay in memory, which are the first. The pager has any others.
    cached_blocks: Vec<Arc<CachedBlock>>,
    pager: Option<Arc<Pager>>,
    /// How many rows each example block has.
    rows: Vec<usize>,
    arenas: Arc<ArenaPool>,
    buffer: Arc<BlockBuffer>,
    /// Workspaces that no stage is using. There are never more than stages that ran at once.
    idle_runners: Mutex<Vec<LapRunner>>,
    /// Covers the workspaces, the normalizers, the accumulators and the class blocks.
    permit: Mutex<MemoryPermit>,
}

impl HeldSlice {
    pub fn job(&self) -> JobId {
        self.job
    }

    /// See [`Hold::is_guest`].
    pub fn is_guest(&self) -> bool {
        self.is_guest
    }

    pub fn schedule(&self) -> &Arc<Schedule> {
        &self.schedule
    }

    pub(super) fn buffer(&self) -> &Arc<BlockBuffer> {
        &self.buffer
    }

    /// Changes the memory that it has besides the example blocks. Returns false if that is not free.
    fn set_working_bytes(&self, bytes: u64) -> bool {
        let mut permit = self.permit.lock().unwrap();
        self.idle_runners.lock().unwrap().clear();
        permit.shrink_to(bytes);
        permit.grow_to(bytes).is_ok()
    }

    /// Returns the numbers of the slice's example blocks.
    pub fn blocks(&self) -> BlockRun {
        self.blocks
    }

    /// Returns the index of an example block among those of the slice.
    pub fn place_of(&self, example_block: u32) -> usize {
        self.blocks.place_of(example_block).expect("this node holds the example block") as usize
    }

    /// The memory for one accumulator.
    pub(super) fn lend_arenas(&self) -> ArenaLoan {
        self.arenas.lend()
    }

    pub fn is_paged(&self) -> bool {
        self.pager.is_some()
    }

    /// The pager, and an example block's place among its blocks, if it has that block.
    fn paged_place(&self, example_block: u32) -> Option<(&Arc<Pager>, usize)> {
        self.pager.as_ref().zip(self.place_of(example_block).checked_sub(self.cached_blocks.len()))
    }

    /// How many example blocks from this one on are in the same [`Part`]. There is no limit unless it is paged.
    pub fn blocks_in_part(&self, example_block: u32) -> u32 {
        match self.paged_place(example_block) {
            Some((pager, place)) => (pager.window_end(place) - place) as u32,
            None if self.is_paged() => {
                (self.cached_blocks.len() - self.place_of(example_block)) as u32
            }
            None => u32::MAX,
        }
    }

    /// Cuts some of its example blocks into ranges, each of which is in one [`Part`].
    pub fn by_part(&self, mut blocks: Range<u32>) -> impl Iterator<Item = Range<u32>> {
        std::iter::from_fn(move || {
            let start = Some(blocks.start).filter(|_| !blocks.is_empty())?;
            blocks.start = blocks.end.min(start.saturating_add(self.blocks_in_part(start)));
            Some(start..blocks.start)
        })
    }

    /// Waits until the part that has this example block is in memory. Whoever has a part must not wait for another.
    pub async fn open(self: &Arc<Self>, example_block: u32) -> Result<Part, Failure> {
        let window = match self.paged_place(example_block) {
            Some((pager, place)) => Some(pager.open(place).await?),
            None => None,
        };
        Ok(Part { window, end: self.part_end(example_block), slice: self.clone() })
    }

    /// The place after the last of the part that has this example block. It names that part.
    fn part_end(&self, example_block: u32) -> usize {
        (self.place_of(example_block) + self.blocks_in_part(example_block) as usize)
            .min(self.rows.len())
    }

    /// Calls `work` with a workspace that no other stage is using.
    pub fn with_runner<T>(&self, work: impl FnOnce(&mut LapRunner) -> T) -> T {
        let idle = self.idle_runners.lock().unwrap().pop();
        let mut runner = idle.unwrap_or_else(|| LapRunner::new(self.schedule.clone()));
        let result = work(&mut runner);
        self.idle_runners.lock().unwrap().push(runner);
        result
    }
}

/// Some consecutive example blocks of a slice, which are in memory for as long as this is kept. They are
/// either all those that stay there, or one window.
pub(crate) struct Part {
    window: Option<Window>,
    end: usize,
    slice: Arc<HeldSlice>,
}

impl Part {
    /// Whether it has this example block of its slice.
    pub fn has(&self, example_block: u32) -> bool {
        self.slice.part_end(example_block) == self.end
    }

    pub fn examples(&self, example_block: u32) -> &Examples {
        match self.window.as_ref().zip(self.slice.paged_place(example_block)) {
            Some((window, (_, place))) => window.examples(place),
            None => &self.slice.cached_blocks[self.slice.place_of(example_block)].examples,
        }
    }
}

/// An example block that has been loaded.
enum Loaded {
    Resident(Arc<CachedBlock>),
    /// With its number of rows.
    Paged(PagedBlock, usize),
}

/// The bytes of an example block in memory, which a node that has no memory to spare can save without a copy.
enum IndexedBytes {
    Cached(Arc<CachedBlock>),
    Passing(Box<Examples>),
}

impl IndexedBytes {
    fn examples(&self) -> &Examples {
        match self {
            Self::Cached(cached) => &cached.examples,
            Self::Passing(examples) => examples,
        }
    }
}

impl Deref for IndexedBytes {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.examples().as_bytes()
    }
}

impl SliceExecutor {
    /// Runs [`Hold`]. Example blocks that are still cached are not loaded again.
    pub async fn hold(
        &self,
        token: FencingToken,
        hold: Hold,
    ) -> Result<Held<'_, HeldSlice>, Failure> {
        let key = |(number, block): (u32, &Located)| CachedBlockKey {
            schedule: hold.schedule.object.digest,
            number,
            example_block: block.object.digest,
        };
        let keys = Vec::from_iter(hold.slice.blocks().zip(&hold.example_blocks).map(key));
        if let Some(slice) = self.unadopted().map(|epoch| epoch.slice().clone())
            && (slice.job, &slice.keys) == (hold.job, &keys)
            && !slice.is_paged()
            && hold.paging.is_none()
            && slice.set_working_bytes(hold.working_bytes)
        {
            return Ok(self.slices.insert(token, slice));
        }
        self.drop_unadopted();
        // The cached blocks are taken first, so that making room for the others does not evict
        // them.
        let resident = hold.paging.map_or(keys.len(), |it| it.resident_blocks as usize);
        let present = keys[..resident].iter().map(|&key| self.memory.cached_block(key));
        let mut present = Vec::from_iter(present);
        present.resize(keys.len(), None);
        let bytes = self.peers.fetch(&hold.schedule).await?;
        let schedule = Arc::new(self.runtime.blocking(move || Schedule::from_bytes(&bytes)).await?);

        let loads =
            keys.clone().into_iter().zip(present).enumerate().map(|(place, (key, present))| {
                let (hold, schedule) = (&hold, &schedule);
                let load = async move {
                    match present {
                        Some(cached_block) => Ok(Loaded::Resident(cached_block)),
                        None if place < resident => {
                            self.load_block(hold, schedule, key).await.map(Loaded::Resident)
                        }
                        None => self.spool_block(token, hold, schedule, key).await,
                    }
                };
                load.map_ok(move |loaded| (place, loaded))
            });
        // While they are being indexed, the fetched blocks use the working memory, which is idle.
        let largest = hold.example_blocks.iter().map(|block| block.object.bytes).max().unwrap_or(1);
        let load_bytes = (3 * largest).max(schedule.layout().indexing_bytes(largest));
        let at_once = (hold.working_bytes / load_bytes) as usize;
        let at_once = at_once.clamp(1, LOADS_PER_THREAD * self.threads as usize + 1);
        let permit = self.memory.permit(hold.working_bytes).await?;
        // The blocks that are on other nodes' disks lie together. Mixed with the rest, they arrive while those are indexed.
        let mut loads = Vec::from_iter((0..).zip(loads));
        loads.sort_by_cached_key(|&(place, _)| token.serial.wrapping_add(place).reverse_bits());
        let loads = Vec::from_iter(loads.into_iter().map(|(_, load)| load));
        let loads = stream::iter(loads).buffer_unordered(at_once);
        let loaded: Result<BTreeMap<_, Loaded>, _> = loads.try_collect().await;
        if self.store.has_originals() {
            let (store, cached) = (self.store.clone(), self.memory.cached_example_blocks());
            self.runtime.blocking(move || store.settle_originals(|it| cached.contains(it))).await;
        }
        let (mut cached_blocks, mut paged, mut rows) = (Vec::new(), Vec::new(), Vec::new());
        for loaded in loaded?.into_values() {
            match loaded {
                Loaded::Resident(block) => {
                    rows.push(block.examples.rows());
                    cached_blocks.push(block);
                }
                Loaded::Paged(block, count) => {
                    rows.push(count);
                    paged.push(block);
                }
            }
        }
        let pager = hold.paging.map(|it| {
            let parts = (self.runtime.clone(), self.peers.clone());
            Arc::new(Pager::new(parts, schedule.clone(), paged, it.window_blocks as usize))
        });

        if !hold.is_guest {
            let run = hold.slice.prefix(resident as u32);
            *self.last_slice.lock().unwrap() = run.map(|it| (hold.schedule.object.digest, it));
        }
        let slice = HeldSlice {
            job: hold.job,
            is_guest: hold.is_guest,
            schedule,
            blocks: hold.slice,
            keys,
            arenas: ArenaPool::new(rows.clone()),
            buffer: Arc::default(),
            cached_blocks,
            pager,
            rows,
            idle_runners: Mutex::default(),
            permit: Mutex::new(permit),
        };
        Ok(self.slices.insert(token, Arc::new(slice)))
    }

    /// Indexes an example block that is not to stay in memory, and writes it to this node's disk if it may.
    async fn spool_block(
        &self,
        token: FencingToken,
        hold: &Hold,
        schedule: &Arc<Schedule>,
        key: CachedBlockKey,
    ) -> Result<Loaded, Failure> {
        let bytes = Arc::new(match self.memory.cached_block(key) {
            Some(cached) => IndexedBytes::Cached(cached),
            None => IndexedBytes::Passing(self.index_block(hold, schedule, key).await?.0.into()),
        });
        let (number, rows) = (key.number, bytes.examples().rows());
        let spooled = match &hold.spool {
            Some(to) => self.peers.save(bytes, to, token).await.ok(),
            None => None,
        };
        let place = hold.slice.place_of(number).expect("it is one of the hold's");
        let (stored, is_indexed) =
            (hold.example_blocks[place as usize].clone(), hold.stand_ins.contains(&number));
        Ok(Loaded::Paged(PagedBlock { number, stored, is_indexed, spooled }, rows))
    }

    /// Returns an example block, and its stored form if that is where it came from.
    async fn index_block(
        &self,
        hold: &Hold,
        schedule: &Arc<Schedule>,
        key: CachedBlockKey,
    ) -> Result<(Examples, Option<ExampleBlock>), Failure> {
        let index = key.number;
        let place = hold.slice.place_of(index).expect("it is one of the hold's");
        let (from, schedule) = (&hold.example_blocks[place as usize], schedule.clone());
        let (runtime, counters) = (self.runtime.clone(), self.counters.clone());
        let indexed = move |block: ExampleBlock| {
            let examples = counters.time_work(&*runtime, || schedule.index(index, &block));
            examples.map(|examples| (examples, Some(block)))
        };
        Ok(match self.memory.take_built(from.object.digest) {
            Some(block) => self.cores.run(move || indexed(block)).await?,
            None => match self.peers.fetch(from).await {
                Ok(stored) if hold.stand_ins.contains(&index) => {
                    (Examples::from_buffer(stored)?, None)
                }
                Ok(stored) => {
                    self.cores.run(move || indexed(ExampleBlock::from_buffer(stored)?)).await?
                }
                Err(failure) => (self.copy_from_memory(hold, key).await.ok_or(failure)?, None),
            },
        })
    }

    async fn load_block(
        &self,
        hold: &Hold,
        schedule: &Arc<Schedule>,
        key: CachedBlockKey,
    ) -> Result<Arc<CachedBlock>, Failure> {
        let (examples, stored) = self.index_block(hold, schedule, key).await?;
        let stored = match stored {
            Some(block) if hold.is_irreplaceable => {
                let store = self.store.clone();
                let keep = move || {
                    store.keep_original(key.example_block, block.as_bytes());
                    block
                };
                Some(self.runtime.blocking(keep).await)
            }
            other => other,
        };
        let permit = self.memory.permit(examples.memory_bytes() as u64).await?;
        let cached_block = self.memory.keep(key, examples, permit);
        if let Some(block) = stored {
            self.memory.keep_original(key.example_block, block.into_buffer());
        }
        Ok(cached_block)
    }

    /// Runs [`SaveFromMemory`].
    pub async fn save_from_memory(
        &self,
        token: FencingToken,
        SaveFromMemory { form, to }: SaveFromMemory,
    ) -> Result<Option<Object>, Failure> {
        let example_block = match form {
            BlockForm::Original(example_block) => example_block,
            BlockForm::Indexed { schedule, number, loaded_from } => {
                let key = |example_block| CachedBlockKey { schedule, number, example_block };
                let cached =
                    loaded_from.into_iter().find_map(|it| self.memory.cached_block(key(it)));
                let Some(cached) = cached else { return Ok(None) };
                return self
                    .peers
                    .save(Arc::new(IndexedBytes::Cached(cached)), &to, token)
                    .await
                    .map(Some);
            }
        };
        if let Some(original) = self.memory.original(example_block.digest) {
            return self.peers.save(original, &to, token).await.map(Some);
        }
        if !self.store.has_originals() {
            return Ok(None);
        }
        let (store, _permit) = (self.store.clone(), self.memory.permit(example_block.bytes).await?);
        match self.runtime.blocking(move || store.read_original(example_block.digest)).await {
            Some(original) => self.peers.save(Arc::new(original), &to, token).await.map(Some),
            None => Ok(None),
        }
    }

    /// Copies an example block from another slice replica's memory. This is the last resort, for
    /// when no stored copy can be read.
    async fn copy_from_memory(&self, hold: &Hold, key: CachedBlockKey) -> Option<Examples> {
        let CachedBlockKey { schedule, number, example_block } = key;
        for (peer, _) in hold.in_memory_of.iter().filter(|(_, held)| held.contains(number)) {
            let what = Pull::Examples { schedule, number, example_block };
            if let Ok(mut found) = self.peers.pull(peer, what).await
                && let Ok(examples) = Examples::from_buffer(found.pop()?)
            {
                return Some(examples);
            }
        }
        None
    }
}
