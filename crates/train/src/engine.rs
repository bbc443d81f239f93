//! Runs an epoch's laps side by side, on the threads of the current rayon pool.

use std::{
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use rayon::prelude::*;
use rotamax_algorithm::{ClassBlock, LossSum, Normalizer, Schedule, Tally};
use rotamax_base::{Buffer, Result};
use rotamax_data::Dataset;

use crate::{
    Event, Progress,
    budget::Plan,
    lap_queue::{LapQueue, Turn},
    parent::{Parent, initial_block},
    store::Store,
    table::Table,
};

/// A thread asks the queue again after this share of a lap.
const TURNS_IN_A_LAP: u32 = 12;

/// Told of each class block as its lap ends.
pub(crate) trait LapEnd: Sync {
    fn unpacked(&self, block: &ClassBlock) -> Result<()>;
    /// Not called in the last epoch, whose blocks are not packed.
    fn packed(&self, _class_block: u32, _bytes: &[u8]) -> Result<()> {
        Ok(())
    }
}

pub(crate) struct Engine<'a> {
    schedule: &'a Schedule,
    data: &'a Dataset,
    parent: Option<&'a Parent>,
    plan: Plan,
    pub store: Store,
    /// Those that the last epoch ended with.
    pub normalizers: Table<Normalizer>,
    tallies: Table<Tally>,
    spare_buffers: Mutex<Vec<Buffer>>,
}

struct Lap {
    block: ClassBlock,
    tiles_done: u32,
}

impl<'a> Engine<'a> {
    /// Starts at epoch 0. What does not fit in memory goes to nameless files in `scratch`.
    pub fn new(
        schedule: &'a Schedule,
        data: &'a Dataset,
        parent: Option<&'a Parent>,
        plan: Plan,
        scratch: &Path,
    ) -> Result<Self> {
        let spill = (!plan.rows_resident).then_some(scratch);
        let engine = Self {
            schedule,
            data,
            parent,
            plan,
            store: Store::new(&schedule.layout(), plan.resident_weight_bytes, scratch),
            normalizers: Table::new(data, spill)?,
            tallies: Table::new(data, spill)?,
            spare_buffers: Mutex::default(),
        };
        engine.each_example_block(|index| {
            engine.normalizers.write(index, &schedule.initial_normalizers(&*data.block(index)?))
        })?;
        Ok(engine)
    }

    /// Runs one lap of each of these class blocks.
    pub fn run_laps(
        &self,
        epoch: u32,
        class_blocks: &[u32],
        lap_end: &dyn LapEnd,
        progress: Progress,
    ) -> Result<()> {
        let spare_laps = self.plan.open_laps - self.plan.workers;
        let queue = Mutex::new(LapQueue::new(class_blocks, spare_laps));
        let tiles = class_blocks.len() as f64 * f64::from(self.example_blocks());
        let (tiles_done, failure) = (AtomicU64::new(0), Mutex::new(Ok(())));
        let after_tile = || {
            failure.lock().clone()?;
            progress(Event::Tiles {
                epoch,
                share: (tiles_done.fetch_add(1, Relaxed) + 1) as f64 / tiles,
            })
        };
        self.each_worker(|_| {
            self.work(epoch, &queue, lap_end, &after_tile).inspect_err(|error| {
                *failure.lock() = Err(error.clone());
            })
        })
    }

    /// Once every class block has made its lap, moves the normalizers on and returns the mean loss.
    pub fn finish_epoch(&self) -> Result<f64> {
        let loss = Mutex::new(LossSum::default());
        self.each_example_block(|index| {
            let (examples, old) = (self.data.block(index)?, self.normalizers.read(index)?);
            let (next, part) = self.tallies.update(index, |total| {
                let next = self.schedule.next_normalizers(&examples, &old, total);
                total.fill(Tally::default());
                next
            })?;
            loss.lock().add(part);
            self.normalizers.write(index, &next)
        })?;
        Ok(self.schedule.mean_loss(loss.into_inner()))
    }

    /// Lends a buffer with room for any class block.
    pub fn with_buffer(&self, borrower: impl FnOnce(Buffer) -> Result<Buffer>) -> Result<()> {
        let buffer = borrower(self.take_buffer())?;
        self.spare_buffers.lock().push(buffer);
        Ok(())
    }

    /// Calls `work` with each number below `count`, on no more threads than the plan has room for.
    pub fn each(&self, count: u32, work: impl Fn(u32) -> Result<()> + Sync) -> Result<()> {
        self.each_worker(|first| {
            (first as u32..count).step_by(self.plan.workers).try_for_each(&work)
        })
    }

    fn each_example_block(&self, work: impl Fn(u32) -> Result<()> + Sync) -> Result<()> {
        self.each(self.example_blocks(), work)
    }

    fn each_worker(&self, work: impl Fn(usize) -> Result<()> + Sync) -> Result<()> {
        (0..self.plan.workers).into_par_iter().with_max_len(1).try_for_each(&work)
    }

    fn example_blocks(&self) -> u32 {
        self.schedule.layout().shape.example_blocks
    }

    fn work(
        &self,
        epoch: u32,
        queue: &Mutex<LapQueue<Lap>>,
        lap_end: &dyn LapEnd,
        after_tile: &dyn Fn() -> Result<()>,
    ) -> Result<()> {
        let mut unfinished = None;
        loop {
            let turn = queue.lock().next(unfinished.take());
            let mut lap = match turn {
                Some(Turn::Open(class_block)) => self.open_lap(epoch, class_block)?,
                Some(Turn::Continue(lap)) => lap,
                None => return Ok(()),
            };
            let rest = self.schedule.layout().lap(lap.block.index()).skip(lap.tiles_done as usize);
            for example_block in rest.take(self.example_blocks().div_ceil(TURNS_IN_A_LAP) as usize)
            {
                self.run_tile(epoch, &mut lap.block, example_block)?;
                lap.tiles_done += 1;
                after_tile()?;
            }
            if lap.tiles_done < self.example_blocks() {
                unfinished = Some(lap);
            } else {
                self.close_lap(epoch, lap.block, lap_end)?;
            }
        }
    }

    fn open_lap(&self, epoch: u32, class_block: u32) -> Result<Lap> {
        let block = match epoch {
            1 => initial_block(self.schedule, self.parent, class_block, self.take_buffer())?,
            _ => self.store.get(class_block, self.take_buffer())?,
        };
        Ok(Lap { block, tiles_done: 0 })
    }

    fn run_tile(&self, epoch: u32, block: &mut ClassBlock, index: u32) -> Result<()> {
        let (examples, normalizers) = (self.data.block(index)?, self.normalizers.read(index)?);
        let mut found = vec![Tally::default(); examples.rows()];
        self.schedule.run_tile(epoch, block, index, &examples, &normalizers, &mut found);
        self.tallies.update(index, |total| Tally::add_all(total, &found))
    }

    fn close_lap(&self, epoch: u32, mut block: ClassBlock, lap_end: &dyn LapEnd) -> Result<()> {
        self.schedule.finish_lap(epoch, &mut block);
        lap_end.unpacked(&block)?;
        let buffer = if epoch < self.schedule.epochs() {
            let (class_block, packed) = (block.index(), block.pack());
            self.store.put(class_block, &packed)?;
            lap_end.packed(class_block, &packed)?;
            packed
        } else {
            block.into_buffer()
        };
        self.spare_buffers.lock().push(buffer);
        Ok(())
    }

    fn take_buffer(&self) -> Buffer {
        let spare = self.spare_buffers.lock().pop();
        spare.unwrap_or_else(|| Buffer::zeroed(self.schedule.layout().block_buffer_bytes as usize))
    }
}
