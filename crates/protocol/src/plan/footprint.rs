//! What a job takes of a node's memory.

use std::ops::Range;

use rotamax_algorithm::{Layout, Normalizer, Tally};

/// What a node keeps for the process itself, unless it is very small or very large.
const PROCESS_BYTES: u64 = 32 << 20;

/// A ring has two batches open at most: one finishing and one starting.
pub(crate) const OPEN_BATCHES: usize = 2;

/// One class block being worked on, and one arriving.
pub(crate) const MIN_BUFFERS: u32 = 2;

/// The program, its threads' stacks, its connections, the pieces that they are moving, and a
/// leader's state. A larger node is given larger jobs, which leave more in its heap.
pub fn process_bytes(memory_bytes: u64) -> u64 {
    (memory_bytes / 8 * 3).clamp(24 << 20, PROCESS_BYTES).max(memory_bytes / 24)
}

/// All that a node's tasks and queries may hold together.
pub fn task_budget_bytes(memory_bytes: u64) -> u64 {
    memory_bytes.saturating_sub(process_bytes(memory_bytes))
}

/// A seat leaves this much, so that queries, repairs and other jobs' ingest go on beside it.
pub fn side_bytes(memory_bytes: u64) -> u64 {
    (memory_bytes / 16).max(8 << 20)
}

pub fn seat_budget_bytes(memory_bytes: u64) -> u64 {
    task_budget_bytes(memory_bytes).saturating_sub(side_bytes(memory_bytes))
}

/// A node with this much memory has a seat budget of at least `seat_bytes`.
pub(crate) fn memory_for_seat(seat_bytes: u64) -> u64 {
    let small = (seat_bytes + PROCESS_BYTES + (8 << 20)) / 15 * 16;
    small.max(seat_bytes + seat_bytes / 8)
}

#[derive(Clone, Debug)]
pub struct Footprint {
    pub layout: Layout,
    /// The memory for example blocks `0..i`, with their normalizers and tallies.
    before: Vec<u64>,
    largest_block_bytes: u64,
}

impl Footprint {
    /// Before the example blocks have been made.
    pub fn estimated(layout: Layout) -> Self {
        let count = layout.shape.example_blocks;
        let mean = layout.shape.data_bytes().div_ceil(count.into());
        Self::measured(layout, (0..count).map(|_| mean))
    }

    pub fn measured(layout: Layout, example_block_bytes: impl Iterator<Item = u64>) -> Self {
        let rows = layout.shape.rows.div_ceil(layout.shape.example_blocks.into());
        let mut before = vec![0];
        for bytes in example_block_bytes {
            before.push(before[before.len() - 1] + bytes + Self::state_bytes(rows));
        }
        Self::of(layout, before)
    }

    fn of(layout: Layout, before: Vec<u64>) -> Self {
        let largest = before.windows(2).map(|pair| pair[1] - pair[0]).max();
        Self { layout, before, largest_block_bytes: largest.unwrap_or(0) }
    }

    /// As if the example blocks were all of one size, which admission had to assume. A slice may
    /// then run over into the memory that is kept beside its seat, so it is `None` if they are so
    /// uneven that it could take more than half of that.
    pub(crate) fn evened(&self) -> Option<Self> {
        let mean = self.all_slices_bytes() / u64::from(self.example_blocks());
        let before: Vec<u64> = (0..self.before.len() as u64).map(|blocks| blocks * mean).collect();
        let is_close = |(even, real): (&u64, &u64)| even.abs_diff(*real) <= side_bytes(0) / 4;
        before.iter().zip(&self.before).all(is_close).then(|| Self::of(self.layout, before))
    }

    /// The normalizers and tallies of this many rows.
    pub fn state_bytes(rows: u64) -> u64 {
        rows * (size_of::<Normalizer>() + OPEN_BATCHES * size_of::<Tally>()) as u64
    }

    pub fn example_blocks(&self) -> u32 {
        self.layout.shape.example_blocks
    }

    pub fn slice_bytes(&self, slice: &Range<u32>) -> u64 {
        self.before[slice.end as usize] - self.before[slice.start as usize]
    }

    pub fn all_slices_bytes(&self) -> u64 {
        self.slice_bytes(&(0..self.example_blocks()))
    }

    /// A seat's buffers, and the schedule's tables of classes.
    pub fn overhead_bytes(&self, buffers: u32) -> u64 {
        Self::overhead_bytes_of(&self.layout, buffers)
    }

    pub fn overhead_bytes_of(layout: &Layout, buffers: u32) -> u64 {
        u64::from(buffers) * layout.block_buffer_bytes + u64::from(layout.shape.classes) * 64
    }

    /// The end of the longest slice from `start` that fits in `bytes`.
    pub(crate) fn slice_end(&self, start: u32, bytes: u64) -> u32 {
        let limit = self.before[start as usize].saturating_add(bytes);
        self.before.partition_point(|&before| before <= limit) as u32 - 1
    }

    /// How many nodes with these memories, taken in order, make the shortest ring.
    pub fn ring_length(&self, memories: impl Iterator<Item = u64>) -> Option<usize> {
        let (mut end, mut members, least) = (0, 0, self.least_seat_bytes());
        for memory in memories.filter(|&memory| seat_budget_bytes(memory) >= least) {
            let room = seat_budget_bytes(memory).saturating_sub(self.overhead_bytes(MIN_BUFFERS));
            let next = self.slice_end(end, room);
            members += usize::from(next > end);
            end = next;
            if end == self.example_blocks() {
                return Some(members);
            }
        }
        None
    }

    /// How many nodes make a ring, whichever are picked from those with these ascending memories.
    /// Uneven example blocks may fit in one order and not in another, so it tries the one that
    /// placement falls back on: largest first.
    pub(crate) fn length_from_any_of(&self, memories: &[u64]) -> Option<usize> {
        let is_too_small = |&memory: &u64| seat_budget_bytes(memory) < self.least_seat_bytes();
        let usable = &memories[memories.partition_point(is_too_small)..];
        let too_few =
            |&count: &usize| self.ring_length(usable[..count].iter().rev().copied()).is_none();
        let counts: Vec<usize> = (1..=usable.len()).collect();
        counts.get(counts.partition_point(too_few)).copied()
    }

    /// The least memory with which a node can hold any one example block.
    pub fn least_seat_bytes(&self) -> u64 {
        self.largest_block_bytes + self.overhead_bytes(MIN_BUFFERS)
    }
}
