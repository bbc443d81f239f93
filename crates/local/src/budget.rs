//! Decides what stays in memory and how many laps run at once.

use std::{ops::Range, path::Path};

use rotamax_algorithm::{Config, Layout, Normalizer, Normalizers, PartialSum, Schedule};
use rotamax_base::{ByteSize, Error, Result};
use rotamax_ingest::{Bounds, Dataset, Spill};
use rotamax_model::default_memory;

/// The memory for the program's code, its stacks, and what the allocator keeps back.
const PROCESS_BYTES: u64 = 20 << 20;
/// The allocator may keep one byte of freed memory for every this many bytes of the budget.
const BYTES_PER_BYTE_OF_SLACK: u64 = 128;

/// The least memory in which ingest can work.
const MIN_INGEST_BYTES: u64 = 12 << 20;

/// The memory for one row's normalizer and its partial sum of mass.
const ROW_STATE_BYTES: u64 = (size_of::<Normalizer>() + size_of::<PartialSum>()) as u64;

/// The memory that the whole process may use.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Budget {
    bytes: u64,
    /// What the caller keeps in memory beside everything that the budget is asked about.
    held_bytes: u64,
}

/// What a warm start's parent takes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ParentMemory {
    /// The memory that it keeps in use throughout training.
    pub held_bytes: u64,
    /// The memory that turning one of its class blocks into one of the new job's takes.
    pub block_bytes: u64,
}

/// How training uses the memory.
#[derive(Clone, Debug)]
pub(crate) struct Plan {
    /// How many threads run laps.
    pub workers: usize,
    /// How many split laps may be combined at the same time.
    pub combiners: usize,
    /// The runs of example blocks that take turns in memory. Usually there is one.
    pub slices: Vec<Range<u32>>,
    /// Whether the rows' normalizers and partial sums are kept in memory, and not in a scratch
    /// file.
    pub rows_resident: bool,
    /// The memory for class blocks between their laps. The blocks that do not fit wait on disk.
    pub resident_weight_bytes: u64,
}

impl Budget {
    /// Makes a budget of `memory_bytes`, or of most of the free memory, and sets the allocator's
    /// limits to suit it.
    pub fn new(memory_bytes: Option<u64>) -> Result<Self> {
        let budget =
            Self { bytes: memory_bytes.unwrap_or_else(|| default_memory().0), held_bytes: 0 };
        rotamax_sources::transfers::fit_into(budget.bytes);
        match memory_bytes {
            Some(bytes) => rotamax_base::limit_allocator_slack(bytes / BYTES_PER_BYTE_OF_SLACK),
            None => rotamax_base::keep_freed_mappings(budget.bytes / BYTES_PER_BYTE_OF_SLACK),
        }
        budget.spare(PROCESS_BYTES + MIN_INGEST_BYTES).map(|_| budget)
    }

    /// Returns the budget for the time in which the caller keeps `bytes` more in memory.
    pub fn holding(self, bytes: u64) -> Self {
        Self { held_bytes: self.held_bytes + bytes, ..self }
    }

    /// Refuses a job whose declared bounds leave no room for the catalogue and one class block.
    pub fn check_bounds(&self, bounds: &Bounds, config: &Config) -> Result<()> {
        bounds.validate()?;
        let shape = bounds.least_shape();
        let catalogue_bytes = 20 * u64::from(shape.features) + 128 * u64::from(shape.classes);
        // The layout grows with the classes, so it is made only if their catalogue fits.
        let spare = self.spare(PROCESS_BYTES + catalogue_bytes).and_then(|_| {
            let block_bytes = Layout::estimate(config, shape).runner_bytes();
            self.spare(PROCESS_BYTES + catalogue_bytes + block_bytes)
        });
        spare.map(drop).map_err(|error| error.at("going by the declared bounds"))
    }

    /// Returns ingest's share of the memory, and has it put the rest of the data in `folder`.
    pub fn spill(&self, folder: &Path) -> Spill {
        let memory_bytes = self.bytes.saturating_sub(self.held_bytes + PROCESS_BYTES);
        Spill { folder: folder.to_owned(), memory_bytes, resident_bytes: memory_bytes / 4 }
    }

    /// Returns the memory that is free once ingest has ended.
    pub fn room_beside(&self, data: &Dataset) -> u64 {
        self.bytes.saturating_sub(self.held_bytes + Self::base_bytes(data))
    }

    /// Returns what is left after `bytes`, and after the `data` if that has been read. Fails if they
    /// do not fit.
    pub fn spare_beside(&self, data: Option<&Dataset>, bytes: u64) -> Result<u64> {
        self.spare(data.map_or(PROCESS_BYTES, Self::base_bytes) + bytes)
    }

    /// Divides the memory that is left after ingest. `held_bytes` is whatever else the caller keeps
    /// in memory during training.
    pub fn plan(
        &self,
        data: &Dataset,
        schedule: &Schedule,
        parent: ParentMemory,
        held_bytes: u64,
    ) -> Result<Plan> {
        let layout = schedule.layout();
        let (class_blocks, example_blocks) =
            (0..layout.class_blocks(), layout.shape.example_blocks);
        let rows =
            (0..example_blocks).map(|block| data.block_rows(block)).max().unwrap_or(0) as u64;
        let examples_bytes = layout.examples_bytes(rows, data.most_block_nonzeros())
            + layout.normalizers(rows) * Normalizers::ROW_BYTES as u64;
        let block_bytes = class_blocks.clone().map(|block| layout.max_transfer_bytes(block)).max();
        let worker_bytes = layout.runner_bytes()
            + block_bytes.unwrap_or(0)
            + (Self::streamed_bytes(data) + examples_bytes / 4).max(parent.block_bytes)
            + 2 * layout.normalizers(rows) * ROW_STATE_BYTES;
        let split = class_blocks.filter(|&block| layout.block(block).parts > 1);
        let combiner_bytes = split.map(|block| layout.combine_bytes(block)).max().unwrap_or(0);
        let held_bytes = held_bytes + schedule.memory_bytes() as u64 + parent.held_bytes;

        let least_bytes = held_bytes + worker_bytes + combiner_bytes + examples_bytes;
        let mut spare = self.spare(Self::base_bytes(data) + least_bytes)?;
        // A quarter is left unused, since the allocator does not return all that ingest freed.
        spare -= spare / 4;
        // Takes memory for up to `wanted` things of `bytes` each, but no more than the spare memory
        // divided by `divisor`. Returns how many it took.
        let mut take = |bytes: u64, wanted: usize, divisor: u64| {
            let count = (spare / divisor / bytes.max(1)).min(wanted as u64);
            spare -= count * bytes;
            count as usize
        };
        let parts: usize = layout.blocks().iter().map(|block| block.parts as usize).sum();
        let workers = 1 + take(worker_bytes, rayon::current_num_threads().min(parts) - 1, 2);
        let rows_resident = take(layout.all_normalizers() * ROW_STATE_BYTES, 1, 2) == 1;
        // The loaded slice's partial sums are always in memory. A worker has room for the first block's.
        let sums_bytes =
            u64::from(!rows_resident) * layout.normalizers(rows) * size_of::<PartialSum>() as u64;
        let slice_blocks =
            1 + take(examples_bytes + sums_bytes, example_blocks as usize - 1, 1) as u32;
        let combiners = 1 + take(combiner_bytes, workers - 1, 2);
        let slices = u64::from(example_blocks.div_ceil(slice_blocks));
        let cut = |slice: u64| (slice * u64::from(example_blocks) / slices) as u32;
        let slices = (0..slices).map(|slice| cut(slice)..cut(slice + 1)).collect();
        Ok(Plan { workers, combiners, slices, rows_resident, resident_weight_bytes: spare })
    }

    /// Fails if the reference, which keeps all the data and all the weights in memory, would not
    /// fit.
    pub fn check_reference(&self, data: &Dataset, layout: &Layout) -> Result<()> {
        let (shape, blocks) = (layout.shape, u64::from(layout.shape.example_blocks));
        let examples_bytes = layout.examples_bytes(shape.rows / blocks, shape.nonzeros / blocks);
        let row_bytes = blocks * examples_bytes + layout.all_normalizers() * 2 * ROW_STATE_BYTES;
        let weight_bytes = layout.max_model_bytes() + layout.runner_bytes();
        let spare = self.spare(Self::base_bytes(data) + row_bytes + weight_bytes);
        spare.map(drop).map_err(|error| error.at("the reference keeps everything in memory"))
    }

    /// Returns the memory that reading one example block from disk takes, if the data is on disk.
    fn streamed_bytes(data: &Dataset) -> u64 {
        if data.resident_bytes() == 0 { data.largest_block_bytes() as u64 } else { 0 }
    }

    /// Returns the memory that is in use once ingest has ended.
    fn base_bytes(data: &Dataset) -> u64 {
        PROCESS_BYTES + data.catalogue().memory_bytes() as u64 + data.resident_bytes()
    }

    /// Returns what is left of the budget after `needed_bytes`, or fails if they do not fit.
    fn spare(&self, needed_bytes: u64) -> Result<u64> {
        let needed_bytes = self.held_bytes + needed_bytes;
        self.bytes.checked_sub(needed_bytes).ok_or_else(|| {
            Error::no_capacity(format!(
                "the job needs at least {} of memory, and has {}; give it more with --memory",
                ByteSize(needed_bytes),
                ByteSize(self.bytes),
            ))
        })
    }
}
