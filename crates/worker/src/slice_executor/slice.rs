//! Loads a run of a job's example blocks, indexes them, and holds them in memory.

use std::{
    collections::BTreeMap,
    ops::Deref,
    sync::{Arc, Mutex},
};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use rotamax_algorithm::{ExampleBlock, Examples, LapRunner, Schedule};
use rotamax_wire::{
    BlockForm, BlockRun, Failure, FencingToken, Hold, JobId, Located, Object, Pull, SaveFromMemory,
};

use super::{Held, SliceExecutor, buffer::BlockBuffer};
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
    cached_blocks: Vec<Arc<CachedBlock>>,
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

    pub fn examples(&self, example_block: u32) -> &Examples {
        &self.cached_blocks[self.place_of(example_block)].examples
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

/// The bytes of an example block in memory, which a node that has no memory to spare can save without a copy.
struct IndexedBytes(Arc<CachedBlock>);

impl Deref for IndexedBytes {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.0.examples.as_bytes()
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
            && slice.set_working_bytes(hold.working_bytes)
        {
            return Ok(self.slices.insert(token, slice));
        }
        self.drop_unadopted();
        // The cached blocks are taken first, so that making room for the others does not evict
        // them.
        let present = Vec::from_iter(keys.iter().map(|&key| self.memory.cached_block(key)));
        let bytes = self.peers.fetch(&hold.schedule).await?;
        let schedule = Arc::new(self.runtime.blocking(move || Schedule::from_bytes(&bytes)).await?);

        let loads = keys.clone().into_iter().zip(present).map(|(key, present)| {
            let (hold, schedule) = (&hold, &schedule);
            let load = async move {
                match present {
                    Some(cached_block) => Ok(cached_block),
                    None => self.load_block(hold, schedule, key).await,
                }
            };
            load.map_ok(move |cached_block| (hold.slice.place_of(key.number), cached_block))
        });
        // While they are being indexed, the fetched blocks use the working memory, which is idle.
        let largest = hold.example_blocks.iter().map(|block| block.object.bytes).max().unwrap_or(1);
        let at_once = (hold.working_bytes / (3 * largest)) as usize;
        let at_once = at_once.clamp(1, LOADS_PER_THREAD * self.threads as usize + 1);
        let permit = self.memory.permit(hold.working_bytes).await?;
        // The blocks that are on other nodes' disks lie together. Mixed with the rest, they arrive while those are indexed.
        let mut loads = Vec::from_iter((0..).zip(loads));
        loads.sort_by_cached_key(|&(place, _)| token.serial.wrapping_add(place).reverse_bits());
        let loads = Vec::from_iter(loads.into_iter().map(|(_, load)| load));
        let loads = stream::iter(loads).buffer_unordered(at_once);
        let loaded: Result<BTreeMap<_, Arc<CachedBlock>>, _> = loads.try_collect().await;
        if self.store.has_originals() {
            let (store, cached) = (self.store.clone(), self.memory.cached_example_blocks());
            self.runtime.blocking(move || store.settle_originals(|it| cached.contains(it))).await;
        }
        let loaded = loaded?;

        if !hold.is_guest {
            *self.last_slice.lock().unwrap() = Some((hold.schedule.object.digest, hold.slice));
        }
        let slice = HeldSlice {
            job: hold.job,
            is_guest: hold.is_guest,
            schedule,
            blocks: hold.slice,
            keys,
            buffer: Arc::default(),
            cached_blocks: loaded.into_values().collect(),
            idle_runners: Mutex::default(),
            permit: Mutex::new(permit),
        };
        Ok(self.slices.insert(token, Arc::new(slice)))
    }

    async fn load_block(
        &self,
        hold: &Hold,
        schedule: &Arc<Schedule>,
        key: CachedBlockKey,
    ) -> Result<Arc<CachedBlock>, Failure> {
        let index = key.number;
        let place = hold.slice.place_of(index).expect("it is one of the hold's");
        let (from, schedule) = (&hold.example_blocks[place as usize], schedule.clone());
        let (runtime, counters) = (self.runtime.clone(), self.counters.clone());
        let indexed = move |block: ExampleBlock| {
            let examples = counters.time_work(&*runtime, || schedule.index(index, &block));
            examples.map(|examples| (examples, Some(block)))
        };
        let (examples, stored) = match self.memory.take_built(from.object.digest) {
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
        };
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
                return self.peers.save(Arc::new(IndexedBytes(cached)), &to, token).await.map(Some);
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
