//! What a job takes of a node's memory.

use std::{ops::RangeInclusive, sync::Arc};

use rotamax_algorithm::{Layout, Normalizer, PartialSum};
use rotamax_base::ByteSize;
use rotamax_wire::{BlockRun, Paging};

use crate::threads::further_stack_bytes;

/// What a node keeps for the process itself, unless it is very small or very large.
const PROCESS_BYTES: u64 = 32 << 20;

/// A slice replica has two epochs open at most: the next one, and an old one that is being run
/// again. Each has a row's normalizer, two bytes that follow from it, and its partial sum. A merge
/// writes one more.
const STATE_ROW_BYTES: u64 =
    (2 * (size_of::<Normalizer>() + 2 + size_of::<PartialSum>()) + size_of::<Normalizer>()) as u64;

/// The smallest buffer holds two class blocks of the largest size. If few can be nearly that large, it holds
/// one, or else this many of the usual size.
const USUAL_BLOCKS_PER_BUFFER: u64 = 16;

/// Example blocks have at most this many times their `row_spread` more non-zeros than their share,
/// which is eight standard deviations.
pub const SPREADS_OF_EXCESS: u64 = 4;
/// With no more `row_spread` than this, the excess fits in the memory that is kept beside a slice.
pub const HARMLESS_ROW_SPREAD: u64 = 1 << 14;

/// A paged slice keeps from the first to the second of these many sixteenths of its example blocks in memory,
/// and one more block.
const SIXTEENTHS_IN_MEMORY: RangeInclusive<u64> = 0..=15;
/// One in this many of those is in its window. A smaller window means more stages, and a larger one more reading.
const BLOCKS_PER_WINDOW_BLOCK: u32 = 3;
/// It has room for this many more: one that rounding may take, and one to index a block again.
const SPARE_PAGED_BLOCKS: u64 = 2;
/// Paged slices leave one part in this many of the memory for class blocks, which gather to share each read.
const MEMORY_PER_CONVOY_BYTE: u64 = 10;

/// The program, its threads' stacks, its connections, the pieces that they are moving, and a
/// little [`Metadata`](crate::Metadata). A larger node is given larger jobs, which leave more in its heap.
pub fn process_bytes(memory_bytes: u64) -> u64 {
    bytes_with_few_threads(memory_bytes) + further_stack_bytes(memory_bytes)
}

fn bytes_with_few_threads(memory_bytes: u64) -> u64 {
    (memory_bytes / 8 * 3).clamp(24 << 20, PROCESS_BYTES).max(memory_bytes / 24)
}

/// The part of [`process_bytes`] that the allocator may keep after it has been freed.
pub fn allocator_slack_bytes(memory_bytes: u64) -> u64 {
    bytes_with_few_threads(memory_bytes).saturating_sub(PROCESS_BYTES) / 3 * 2
}

/// All that a node's tasks and queries may hold together.
pub fn task_budget_bytes(memory_bytes: u64) -> u64 {
    memory_bytes.saturating_sub(process_bytes(memory_bytes))
}

/// A node with this much memory has a task budget of at least `task_bytes`.
pub fn memory_for_task(task_bytes: u64) -> ByteSize {
    let least_bytes = least_memory_bytes(|it| task_budget_bytes(it) >= task_bytes);
    rounded_up(least_bytes.max(task_bytes + PROCESS_BYTES))
}

/// Advice is printed to a tenth of its unit, and must not be rounded to less than is needed.
pub(crate) fn rounded_up(bytes: u64) -> ByteSize {
    let unit = 1_u64 << (bytes.max(1).ilog2() / 10 * 10);
    ByteSize(bytes.saturating_mul(10).div_ceil(unit).saturating_mul(unit).div_ceil(10))
}

/// A replica of a slice leaves this much, so that queries, repairs and other jobs' ingest go on
/// beside it.
pub fn side_bytes(memory_bytes: u64) -> u64 {
    (memory_bytes / 16).max(8 << 20)
}

/// The most that the rows and answers of one query to such a node should take. A node reads all its share of
/// the model for each query, so large ones are cheaper.
pub fn query_batch_bytes(memory_bytes: u64) -> u64 {
    (side_bytes(memory_bytes) / 12).clamp(2 << 20, 32 << 20)
}

/// The most that a node gives to holding a slice and running its stages.
pub fn slice_budget_bytes(memory_bytes: u64) -> u64 {
    task_budget_bytes(memory_bytes).saturating_sub(side_bytes(memory_bytes))
}

/// The most memory for which [`slice_budget_bytes`] is no more than `budget_bytes`.
pub fn memory_for_slices(budget_bytes: u64) -> u64 {
    least_memory_bytes(|memory_bytes| slice_budget_bytes(memory_bytes) > budget_bytes) - 1
}

pub(crate) fn least_memory_bytes(is_enough: impl Fn(u64) -> bool) -> u64 {
    let (mut least, mut enough) = (0_u64, 1 << 50);
    while least < enough {
        let middle = least.midpoint(enough);
        (least, enough) = if is_enough(middle) { (least, middle) } else { (middle + 1, enough) };
    }
    enough
}

/// How a replica divides the memory that its slice leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SliceBudget {
    /// How many threads may run stages at once. Each needs a workspace.
    pub threads: u32,
    /// How many batches keep it busy. Those that have no thread arrive or leave in the meantime.
    pub window: u32,
    /// For class blocks that are arriving, being worked on, or waiting for their next stage.
    pub buffer_bytes: u64,
    /// The buffer has room to combine any split lap. One replica of each job must have.
    pub can_combine: bool,
    /// All but the example blocks themselves.
    pub working_bytes: u64,
    /// With the example blocks.
    pub memory_bytes: u64,
    /// Present if only some of the example blocks are in memory at once.
    pub paging: Option<Paging>,
}

/// What a job takes of the memory of the nodes that hold its slices.
#[derive(Clone, Debug)]
pub struct Footprint {
    layout: Arc<Layout>,
    /// The memory for example blocks `0..i`, with their normalizers and partial sums.
    before: Vec<u64>,
    largest_block_bytes: u64,
    /// For stages and for combining a split lap, and for stages alone.
    least_buffer_bytes: u64,
    lean_buffer_bytes: u64,
    usual_block_bytes: u64,
    runner_bytes: u64,
    /// How much larger than it seems any slice may turn out to be.
    margin_bytes: u64,
    /// The most that a solved model adds to the schedule.
    solution_bytes: u64,
    /// If it is [paged](Self::paged_for): how many sixteenths of a slice are in memory, and the size of
    /// the largest example block without its normalizers and partial sums.
    paged: Option<(u64, u64)>,
}

impl Footprint {
    /// For example blocks that are all of one size, which must be assumed until they are made.
    pub fn estimated(layout: Arc<Layout>) -> Self {
        let count = layout.shape.example_blocks as usize;
        Self::measured(layout, &vec![1; count])
    }

    /// For example blocks whose stored sizes are in these proportions.
    pub fn measured(layout: Arc<Layout>, stored_bytes: &[u64]) -> Self {
        let (shape, count) = (layout.shape, u64::from(layout.shape.example_blocks));
        let rows = shape.rows.div_ceil(count);
        let mean_bytes = layout.examples_bytes(rows, shape.nonzeros.div_ceil(count))
            + layout.normalizers(rows) * STATE_ROW_BYTES;
        let all_stored: u64 = stored_bytes.iter().sum();
        let (mut before, mut stored) = (vec![0], 0);
        for bytes in stored_bytes {
            stored += u128::from(*bytes);
            before.push((stored * u128::from(mean_bytes * count) / u128::from(all_stored)) as u64);
        }
        Self::new(layout, before)
    }

    /// For example blocks that have these numbers of rows and of non-zeros.
    pub fn of_blocks(layout: Arc<Layout>, sizes: &[(u64, u64)]) -> Self {
        let (mut before, mut bytes) = (vec![0], 0);
        for &(rows, nonzeros) in sizes {
            bytes +=
                layout.examples_bytes(rows, nonzeros) + layout.normalizers(rows) * STATE_ROW_BYTES;
            before.push(bytes);
        }
        Self::new(layout, before)
    }

    /// Allows for the most uneven example blocks that rows with this spread can be dealt into. Nodes
    /// that hold the result are sure to hold the real ones.
    #[must_use]
    pub fn at_worst(self, row_spread: u64) -> Self {
        const SOME_NONZEROS: u64 = 1 << 10;
        let (shape, count) = (self.layout.shape, u64::from(self.example_blocks()));
        let bytes_with =
            |more| self.layout.examples_bytes(shape.rows / count, shape.nonzeros / count + more);
        let each_bytes = (bytes_with(SOME_NONZEROS) - bytes_with(0)).div_ceil(SOME_NONZEROS);
        let excess =
            if row_spread > HARMLESS_ROW_SPREAD { SPREADS_OF_EXCESS * row_spread } else { 0 };
        Self { margin_bytes: (excess * each_bytes).min(self.all_slices_bytes()), ..self }
    }

    fn new(layout: Arc<Layout>, before: Vec<u64>) -> Self {
        let blocks = || 0..layout.class_blocks();
        let largest = layout.largest_transfer_bytes();
        let split = blocks().filter(|&block| layout.block(block).parts > 1);
        let combining = split.map(|block| layout.combine_bytes(block)).max().unwrap_or(0);
        let usual_block_bytes = layout.max_model_bytes() / u64::from(layout.class_blocks());
        let lean_buffer_bytes =
            (USUAL_BLOCKS_PER_BUFFER * usual_block_bytes).clamp(largest, 2 * largest);
        Self {
            largest_block_bytes: before.windows(2).map(|it| it[1] - it[0]).max().unwrap_or(0),
            least_buffer_bytes: combining.max(lean_buffer_bytes),
            lean_buffer_bytes,
            usual_block_bytes,
            // A stage learns that its output has no room only when it has made it.
            runner_bytes: layout.runner_bytes() + if layout.exact { 0 } else { largest },
            margin_bytes: 0,
            solution_bytes: 0,
            paged: None,
            before,
            layout,
        }
    }

    /// As if the example blocks were all of one size, which admission had to assume. A slice may
    /// then run over into the memory that is kept beside it, so this is `None` if they are so
    /// uneven that it could take more than half of that.
    pub fn evened(&self) -> Option<Self> {
        let even = Self { margin_bytes: self.margin_bytes, ..Self::estimated(self.layout.clone()) };
        let is_close = |(even, real): (&u64, &u64)| even.abs_diff(*real) <= side_bytes(0) / 4;
        even.before.iter().zip(&self.before).all(is_close).then_some(even)
    }

    /// The footprint with which nodes of these memories hold the data by reading as little of it from disk as
    /// they can, if they can at all. Every row's normalizers and partial sums stay in memory.
    pub fn paged_for(&self, memories: &[u64]) -> Option<Self> {
        let count = u64::from(self.example_blocks());
        let state_bytes = self.block_state_bytes();
        let block_bytes = self.largest_block_bytes.saturating_sub(state_bytes);
        let overhead_bytes = self.least_overhead_bytes() + SPARE_PAGED_BLOCKS * block_bytes;
        let each_bytes = |sixteenths: u64| state_bytes + (sixteenths * block_bytes).div_ceil(16);
        let fits = |&sixteenths: &u64| {
            let rooms =
                memories.iter().map(|&it| slice_budget_bytes(it).saturating_sub(overhead_bytes));
            let blocks =
                rooms.map(|it| (it - it / MEMORY_PER_CONVOY_BYTE) / each_bytes(sixteenths));
            blocks.sum::<u64>() >= count
        };
        let sixteenths = SIXTEENTHS_IN_MEMORY.rev().find(fits)?;
        Some(Self {
            before: (0..=count).map(|blocks| blocks * each_bytes(sixteenths)).collect(),
            largest_block_bytes: each_bytes(sixteenths),
            paged: Some((sixteenths, block_bytes)),
            layout: self.layout.clone(),
            ..*self
        })
    }

    /// The memory for one example block's normalizers and partial sums.
    fn block_state_bytes(&self) -> u64 {
        let rows = self.layout.shape.rows.div_ceil(self.example_blocks().into());
        self.layout.normalizers(rows) * STATE_ROW_BYTES
    }

    /// What every replica needs besides its slice, its workspaces and its buffer.
    fn fixed_bytes(&self) -> u64 {
        self.schedule_bytes() + self.paged.map_or(0, |(_, bytes)| SPARE_PAGED_BLOCKS * bytes)
    }

    /// How a slice is paged, if it is, and the memory that its window takes.
    fn paging(&self, slice: BlockRun) -> (Option<Paging>, u64) {
        let Some((sixteenths, block_bytes)) = self.paged else { return (None, 0) };
        let in_memory = (u64::from(slice.count()) * sixteenths / 16) as u32 + 1;
        let window_blocks = (in_memory / BLOCKS_PER_WINDOW_BLOCK).max(1);
        let paging = Paging { resident_blocks: in_memory - window_blocks, window_blocks };
        match in_memory < slice.count() {
            true => (Some(paging), u64::from(window_blocks) * block_bytes),
            false => (None, 0),
        }
    }

    /// The job's class blocks and laps.
    pub fn layout(&self) -> &Arc<Layout> {
        &self.layout
    }

    /// How many example blocks there are.
    pub fn example_blocks(&self) -> u32 {
        self.layout.shape.example_blocks
    }

    /// The memory for these example blocks, with their normalizers and partial sums.
    pub fn slice_bytes(&self, run: BlockRun) -> u64 {
        run.ranges().map(|it| self.before[it.end as usize] - self.before[it.start as usize]).sum()
    }

    /// The memory for one copy of all the data.
    pub fn all_slices_bytes(&self) -> u64 {
        self.before[self.example_blocks() as usize]
    }

    /// What a replica needs beside its slice to run one stage at a time.
    pub fn least_overhead_bytes(&self) -> u64 {
        self.fixed_bytes() + self.runner_bytes + self.least_buffer_bytes + self.margin_bytes
    }

    /// What it needs if it leaves the combining of split laps to other replicas.
    pub(crate) fn lean_overhead_bytes(&self) -> u64 {
        self.fixed_bytes() + self.runner_bytes + self.lean_buffer_bytes
    }

    /// What it needs to keep all its threads and its link busy.
    pub(crate) fn ample_overhead_bytes(&self, threads: u32) -> u64 {
        let runners = u64::from(threads) * self.runner_bytes;
        self.fixed_bytes() + runners + self.ample_buffer_bytes(threads)
    }

    pub(crate) fn ample_buffer_bytes(&self, threads: u32) -> u64 {
        self.least_buffer_bytes + 2 * u64::from(window(threads)) * self.usual_block_bytes
    }

    pub(crate) fn usual_block_bytes(&self) -> u64 {
        self.usual_block_bytes
    }

    /// The footprint of a job whose schedule may hold a solved model of this size.
    #[must_use]
    pub fn with_solution(self, solution_bytes: u64) -> Self {
        Self { solution_bytes, ..self }
    }

    /// The schedule's tables of classes, and its solved model.
    pub(crate) fn schedule_bytes(&self) -> u64 {
        512 + u64::from(self.layout.shape.classes) * 64
            + self.layout.vector_recipe_bytes()
            + self.layout.text_gaps_bytes()
            + self.solution_bytes
    }

    /// How a node would hold this slice, or `None` if it is too small to.
    pub fn slice_budget(
        &self,
        slice: BlockRun,
        memory_bytes: u64,
        threads: u32,
    ) -> Option<SliceBudget> {
        let (budget, slice_bytes) = (slice_budget_bytes(memory_bytes), self.slice_bytes(slice));
        let spare = budget.checked_sub(slice_bytes + self.lean_overhead_bytes())?;
        let combining_bytes = self.least_buffer_bytes - self.lean_buffer_bytes;
        let can_combine = spare >= combining_bytes;
        let for_threads = if can_combine { spare - combining_bytes } else { spare };
        let more_threads = for_threads / (self.runner_bytes + self.usual_block_bytes).max(1);
        let used_threads = u64::from(threads).min(1 + more_threads);
        let available = self.lean_buffer_bytes + spare - (used_threads - 1) * self.runner_bytes;
        // The rest is left for other jobs' ingest.
        let buffer_bytes = available.min((4 * self.ample_buffer_bytes(threads)).max(budget / 4));
        let overhead = self.fixed_bytes() + used_threads * self.runner_bytes + buffer_bytes;
        let (paging, window_bytes) = self.paging(slice);
        let used_threads = used_threads as u32;
        Some(SliceBudget {
            threads: used_threads,
            window: window(used_threads),
            buffer_bytes,
            can_combine,
            working_bytes: overhead - self.paged.map_or(0, |it| it.1)
                + window_bytes
                + u64::from(slice.count()) * self.block_state_bytes(),
            memory_bytes: overhead + slice_bytes,
            paging,
        })
    }

    /// The end of the longest slice from `start` that fits in `bytes`.
    pub(crate) fn slice_end(&self, start: u32, bytes: u64) -> u32 {
        let limit = self.before[start as usize].saturating_add(bytes);
        self.before.partition_point(|&before| before <= limit) as u32 - 1
    }

    /// How many nodes with these memories, taken in order, can hold one copy of the data.
    pub fn slice_count(&self, memories: impl Iterator<Item = u64>) -> Option<usize> {
        let (mut end, mut members, least) = (0, 0, self.least_slice_budget_bytes());
        for memory in memories.filter(|&memory| slice_budget_bytes(memory) >= least) {
            end = self.slice_end(end, slice_budget_bytes(memory) - self.least_overhead_bytes());
            members += 1;
            if end == self.example_blocks() {
                return Some(members);
            }
        }
        None
    }

    /// Whether nodes with this memory and these threads can hold two copies of the data, and keep all their
    /// threads busy. Only then can a lap go round a slow node, and pass every other node by.
    pub fn fits_twice(&self, nodes: impl Iterator<Item = (u64, u32)>) -> bool {
        let room = |(memory_bytes, threads)| {
            let overhead_bytes = self.ample_overhead_bytes(threads) + self.largest_block_bytes;
            slice_budget_bytes(memory_bytes)
                .saturating_sub(overhead_bytes)
                .min(self.all_slices_bytes())
        };
        nodes.map(room).sum::<u64>() >= 2 * self.all_slices_bytes()
    }

    /// How many nodes can hold the data, whichever are picked from those with these ascending
    /// memories. Uneven example blocks may fit in one order and not in another, so it tries the one
    /// that placement falls back on: largest first.
    pub fn length_from_any_of(&self, memories: &[u64]) -> Option<usize> {
        let is_too_small =
            |&memory: &u64| slice_budget_bytes(memory) < self.least_slice_budget_bytes();
        let usable = &memories[memories.partition_point(is_too_small)..];
        let too_few =
            |&count: &usize| self.slice_count(usable[..count].iter().rev().copied()).is_none();
        let counts: Vec<usize> = (1..=usable.len()).collect();
        counts.get(counts.partition_point(too_few)).copied()
    }

    /// The least memory with which a node can hold any one example block.
    pub fn least_slice_budget_bytes(&self) -> u64 {
        self.largest_block_bytes + self.least_overhead_bytes()
    }
}

/// A stage for each thread, one whose input is on its way for each, and one that is being handed on.
fn window(threads: u32) -> u32 {
    2 * threads + 1
}
