//! Runs an epoch's laps side by side, on the threads of the current rayon pool.
//!
//! The example blocks are cut into slices that fit in memory, and usually one slice holds them all.
//! Otherwise the engine does what a cluster does, one slice after another: it loads a slice, takes
//! every lap that has reached that slice through it, and goes on to the next.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use rayon::prelude::*;
use rotamax_algorithm::{
    ClassBlock, Combiner, Examples, Kernel, LapPart, LapRunner, LossSum, MassList, Normalizer,
    Normalizers, PartialSum, Schedule, Work,
};
use rotamax_base::Result;
use rotamax_ingest::{Dataset, SpillStore};
use rotamax_model::NormalizerReader;

use crate::{
    Event, Progress,
    budget::Plan,
    indexed_blocks::IndexedBlocks,
    store::{Slot, Store},
    table::Table,
};

/// Progress is reported at the end of a lap, and after this many tiles within one.
const TILES_BETWEEN_REPORTS: u64 = 32;

/// Makes a class block of epoch 0.
pub(crate) type InitialBlock<'a> = &'a (dyn Fn(u32) -> Result<ClassBlock> + Sync);

/// The state of training on this machine: the class blocks, and each row's normalizer and partial
/// sum.
///
/// Fill it with [`Self::start`], or from a checkpoint. Then each epoch is a call of
/// [`Self::run_laps`] followed by one of [`Self::finish_epoch`].
pub(crate) struct Engine<'a> {
    schedule: &'a Arc<Schedule>,
    data: &'a Dataset,
    plan: Plan,
    store: Store,
    /// The normalizers that the last epoch ended with.
    normalizers: Table<Normalizer>,
    /// The mass that this epoch's tiles have added up so far.
    partial_sums: Table<PartialSum>,
    /// The number of the slice that is in memory, and its example blocks.
    loaded: Option<(usize, Vec<Examples>)>,
    /// The example blocks that have been indexed, if several slices take turns in memory.
    indexed: Option<IndexedBlocks>,
    /// A lap runner and a list for its mass, for each worker thread.
    runners: Vec<Mutex<(LapRunner, MassList)>>,
    /// A lock for each split lap that the plan lets be combined at the same time.
    combiner_permits: Vec<Mutex<()>>,
}

/// One part of a lap, and how far it has come.
struct Task {
    lap: LapPart,
    /// The example block of its next tile, or `None` once it has run them all.
    next: Option<u32>,
    has_started: bool,
}

/// What the workers share while they take laps through one slice.
struct Pass<'a> {
    examples: &'a [Examples],
    normalizers: Vec<Normalizers>,
    /// For each class block, how many parts of its lap are not finished.
    parts_left: &'a [AtomicUsize],
    /// Is called with the number of tiles that have been run since the last call.
    report: &'a (dyn Fn(u64) -> Result<()> + Sync),
}

impl<'a> Engine<'a> {
    /// Makes an engine without class blocks or normalizers. What does not fit in memory goes to
    /// unnamed files in `scratch`.
    pub fn new(
        schedule: &'a Arc<Schedule>,
        data: &'a Dataset,
        (plan, kernel): (Plan, Kernel),
        scratch: &Path,
    ) -> Result<Self> {
        let spill = || SpillStore::new(if plan.rows_resident { u64::MAX } else { 0 }, scratch);
        let runner =
            |_| (LapRunner::new(schedule.clone()).with_kernel(kernel), MassList::default());
        Ok(Self {
            schedule,
            data,
            store: Store::new(schedule.layout(), plan.resident_weight_bytes, scratch),
            normalizers: Table::new(data, schedule.layout(), spill())?,
            partial_sums: Table::new(data, schedule.layout(), spill())?,
            loaded: None,
            indexed: (plan.slices.len() > 1)
                .then(|| IndexedBlocks::new(schedule.layout().shape.example_blocks, scratch)),
            runners: (0..plan.workers).map(runner).map(Mutex::new).collect(),
            combiner_permits: (0..plan.combiners).map(|_| Mutex::default()).collect(),
            plan,
        })
    }

    /// Sets these class blocks, and all normalizers, to their state at epoch 0.
    pub fn start(&mut self, class_blocks: &[u32], initial: InitialBlock) -> Result<()> {
        self.each(class_blocks.len(), |i| self.set_block(initial(class_blocks[i])?))?;
        self.each_example_block(|engine, examples| {
            engine.set_normalizers(examples.index(), &engine.schedule.initial_normalizers(examples))
        })
    }

    /// Returns a class block as the last epoch left it.
    pub fn block(&self, class_block: u32) -> Result<Arc<ClassBlock>> {
        self.store.get(Slot::Finished { class_block })
    }

    /// Returns the size of all class blocks together. Call it between epochs.
    pub fn model_bytes(&self) -> u64 {
        self.store.bytes()
    }

    pub fn set_block(&self, block: ClassBlock) -> Result<()> {
        self.store.put(Slot::Finished { class_block: block.index() }, block)
    }

    /// Returns an example block's normalizers as the last epoch left them.
    pub fn normalizers(&self, example_block: u32) -> Result<Vec<Normalizer>> {
        self.normalizers.read(example_block)
    }

    /// Replaces all normalizers by those in an epoch's file.
    pub fn adopt_normalizers(&self, saved: &NormalizerReader) -> Result<()> {
        self.each(self.schedule.layout().shape.example_blocks as usize, |index| {
            let index = index as u32;
            let count = self.schedule.layout().normalizers(self.data.block_rows(index) as u64);
            self.set_normalizers(index, &saved.read(index, count as usize)?)
        })
    }

    fn set_normalizers(&self, example_block: u32, values: &[Normalizer]) -> Result<()> {
        self.normalizers.write(example_block, values)
    }

    /// Runs one lap of each of these class blocks.
    pub fn run_laps(&mut self, epoch: u32, class_blocks: &[u32], progress: Progress) -> Result<()> {
        let layout = self.schedule.layout();
        let task = |class_block, part| {
            let next = layout.tiles(class_block, part).next();
            Task { lap: LapPart { epoch, class_block, part }, next, has_started: false }
        };
        let parts_of =
            |&block: &u32| (0..layout.block(block).parts).map(move |part| task(block, part));
        let mut tasks = Vec::from_iter(class_blocks.iter().flat_map(parts_of));
        // The longest go first, so that no thread is left with a long one at the end.
        tasks.sort_by_key(|task| {
            let block = layout.block(task.lap.class_block);
            std::cmp::Reverse(block.own_rows / u64::from(block.parts))
        });
        let tasks = Vec::from_iter(tasks.into_iter().map(Mutex::new));
        let parts_left = Vec::from_iter(layout.blocks().iter().map(|b| (b.parts as usize).into()));

        let tiles = class_blocks.len() as f64 * f64::from(layout.shape.example_blocks);
        let tiles_done = AtomicU64::new(0);
        let report = |count: u64| {
            let share = (tiles_done.fetch_add(count, Relaxed) + count) as f64 / tiles;
            progress(Event::Tiles { epoch, share })
        };

        // A lap that starts in the middle of the data ends there, so it can take two rounds.
        let (mut slice, mut work) = (self.loaded_slice().unwrap_or(0), Work::default());
        while tasks.iter().any(|task| task.lock().next.is_some()) {
            let range = self.plan.slices[slice].clone();
            let is_here =
                |task: &&Mutex<Task>| task.lock().next.is_some_and(|i| range.contains(&i));
            let here = Vec::from_iter(tasks.iter().filter(is_here));
            if !here.is_empty() {
                self.load(slice)?;
                let pass = || self.run_pass(&here, &parts_left, &report);
                work += self.partial_sums.with_loaded(range, pass)?;
            }
            slice = (slice + 1) % self.plan.slices.len();
        }
        tracing::debug!(epoch, ?work);
        Ok(())
    }

    /// Computes the next normalizers and returns the mean loss. Call it once every class block has
    /// made its lap.
    pub fn finish_epoch(&mut self, epoch: u32) -> Result<f64> {
        let loss = Mutex::new(LossSum::default());
        self.each_example_block(|engine, examples| {
            let old = engine.normalizers(examples.index())?;
            let (next, sum) = engine.partial_sums.update(examples.index(), |total| {
                let next = engine.schedule.next_normalizers(epoch, examples, &old, total);
                total.fill(PartialSum::default());
                next
            })?;
            loss.lock().add(sum);
            engine.set_normalizers(examples.index(), &next)
        })?;
        Ok(self.schedule.mean_loss(loss.into_inner()))
    }

    /// Calls `work` with each number below `count`, on no more threads than the plan has room for.
    pub fn each(&self, count: usize, work: impl Fn(usize) -> Result<()> + Sync) -> Result<()> {
        each(self.plan.workers, count, |_, number| work(number))
    }

    fn each_example_block(
        &mut self,
        work: impl Fn(&Self, &Examples) -> Result<()> + Sync,
    ) -> Result<()> {
        let (first, count) = (self.loaded_slice().unwrap_or(0), self.plan.slices.len());
        for slice in (first..count).chain(0..first) {
            self.load(slice)?;
            self.each(self.examples().len(), |i| work(self, &self.examples()[i]))?;
        }
        Ok(())
    }

    fn load(&mut self, slice: usize) -> Result<()> {
        if self.loaded_slice() == Some(slice) {
            return Ok(());
        }
        // There is room for only one slice, so the old one must go first.
        self.loaded = None;
        let indexes = Vec::from_iter(self.plan.slices[slice].clone());
        let index = |&index: &u32| {
            let make = || self.schedule.index(index, &*self.data.block(index)?);
            self.indexed.as_ref().map_or_else(make, |indexed| indexed.read_or_make(index, make))
        };
        self.loaded = Some((slice, map(self.plan.workers, &indexes, index)?));
        Ok(())
    }

    fn loaded_slice(&self) -> Option<usize> {
        self.loaded.as_ref().map(|&(slice, _)| slice)
    }

    fn examples(&self) -> &[Examples] {
        &self.loaded.as_ref().expect("a slice is loaded").1
    }

    /// Takes each of `tasks` through the slice that is loaded.
    fn run_pass(
        &self,
        tasks: &[&Mutex<Task>],
        parts_left: &[AtomicUsize],
        report: &(dyn Fn(u64) -> Result<()> + Sync),
    ) -> Result<Work> {
        let examples = self.examples();
        let arena = Normalizers::arena_for(examples.iter().map(Examples::rows));
        let prepare =
            |rows: &Examples| Ok(Normalizers::new(rows, &self.normalizers(rows.index())?, &arena));
        let normalizers = map(self.plan.workers, examples, prepare)?;
        let (pass, total) = (Pass { examples, normalizers, parts_left, report }, Mutex::default());
        each(self.plan.workers, tasks.len(), |worker, task| {
            let work = self.run_task(worker, &mut tasks[task].lock(), &pass)?;
            *total.lock() += work;
            Ok(())
        })?;
        Ok(total.into_inner())
    }

    /// Runs the tiles of one lap that are in the loaded slice, and then stores the class block.
    fn run_task(&self, worker: usize, task: &mut Task, pass: &Pass) -> Result<Work> {
        let (runner, mass) = &mut *self.runners[worker].lock();
        let LapPart { class_block, part, .. } = task.lap;
        let own_slot = Slot::InProgress { class_block, part };
        match std::mem::replace(&mut task.has_started, true) {
            true => runner.open(task.lap, &*self.store.take(own_slot)?)?,
            false => runner.open(task.lap, &*self.block(class_block)?)?,
        }

        let (first, mut work, mut unreported) = (pass.examples[0].index(), Work::default(), 0);
        let summing = self.schedule.summing(task.lap.epoch);
        let place = |index: u32| index.wrapping_sub(first) as usize;
        while let Some(examples) =
            runner.next_example_block().and_then(|i| pass.examples.get(place(i)))
        {
            mass.clear();
            work += runner.run_tile(examples, &pass.normalizers[place(examples.index())], mass);
            for (index, found) in mass.tiles() {
                self.partial_sums
                    .update(index, |total| PartialSum::add_mass(total, found, summing))?;
            }
            unreported += 1;
            if unreported == TILES_BETWEEN_REPORTS {
                (pass.report)(std::mem::take(&mut unreported))?;
            }
        }
        (pass.report)(unreported)?;

        task.next = runner.next_example_block();
        let block = runner.close();
        if block.is_finished() {
            self.set_block(block)?;
            return Ok(work);
        }
        self.store.put(own_slot, block)?;
        let parts_left = &pass.parts_left[class_block as usize];
        if task.next.is_none() && parts_left.fetch_sub(1, Relaxed) == 1 {
            let _permit = self.combiner_permits[worker % self.combiner_permits.len()].lock();
            self.combine(class_block)?;
        }
        Ok(work)
    }

    /// Combines the finished parts of a split lap into the next class block.
    fn combine(&self, class_block: u32) -> Result<()> {
        let mut combiner = Combiner::new(&**self.schedule, &*self.block(class_block)?)?;
        for part in 0..self.schedule.layout().block(class_block).parts {
            combiner.add(&*self.store.take(Slot::InProgress { class_block, part })?)?;
        }
        self.set_block(combiner.finish()?)
    }
}

/// Calls `work` with a worker's number and each number below `count`, in about that order, on
/// `workers` threads. It stops at the first error.
pub(crate) fn each(
    workers: usize,
    count: usize,
    work: impl Fn(usize, usize) -> Result<()> + Sync,
) -> Result<()> {
    let (next, has_failed) = (AtomicUsize::new(0), AtomicBool::new(false));
    (0..workers.min(count)).into_par_iter().with_max_len(1).try_for_each(|worker| {
        let numbers = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        let mut numbers = numbers.take_while(|&number| number < count && !has_failed.load(Relaxed));
        numbers.try_for_each(|n| work(worker, n)).inspect_err(|_| has_failed.store(true, Relaxed))
    })
}

/// Returns the result of `work` for each of `items`, in order, using `workers` threads.
pub(crate) fn map<T: Sync, R: Send>(
    workers: usize,
    items: &[T],
    work: impl Fn(&T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let results = Vec::from_iter(items.iter().map(|_| Mutex::new(None)));
    each(workers, items.len(), |_, i| {
        work(&items[i]).map(|result| *results[i].lock() = Some(result))
    })?;
    Ok(results.into_iter().map(|result| result.into_inner().expect("none failed")).collect())
}
