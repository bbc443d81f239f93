//! Decides what stays in memory and how many laps run at once.

use std::path::Path;

use rotamax_algorithm::{Config, Layout, Normalizer, Tally};
use rotamax_base::{ByteSize, Error, Result};
use rotamax_data::{Bounds, Dataset, Spill};

use crate::parent::Parent;

/// The program's code, its stacks, and what the allocator keeps back.
const PROCESS_BYTES: u64 = 20 << 20;

/// Ingest cannot do with less.
const MIN_INGEST_BYTES: u64 = 12 << 20;

const ROW_STATE_BYTES: u64 = (size_of::<Normalizer>() + size_of::<Tally>()) as u64;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Budget {
    bytes: u64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Plan {
    pub workers: usize,
    /// Laps that may be under way at once, each with its buffer. At least `workers`.
    pub open_laps: usize,
    /// Whether normalizers and tallies are in memory, and not in a scratch file.
    pub rows_resident: bool,
    /// For class blocks between their laps. The rest wait on disk.
    pub resident_weight_bytes: u64,
}

impl Budget {
    pub fn new(memory_bytes: Option<u64>) -> Result<Self> {
        if memory_bytes.is_some() {
            rotamax_base::tame_allocator();
        }
        let budget = Self { bytes: memory_bytes.unwrap_or_else(|| available_bytes() / 4 * 3) };
        budget.spare(PROCESS_BYTES + MIN_INGEST_BYTES).map(|_| budget)
    }

    /// Refuses a job whose declared bounds leave no room for the catalogue and one class block.
    pub fn check_bounds(&self, bounds: &Bounds, config: &Config) -> Result<()> {
        bounds.validate()?;
        let shape = bounds.least_shape();
        let catalogue_bytes = 20 * u64::from(shape.features) + 128 * u64::from(shape.classes);
        let block_bytes = Layout::new(config, shape).block_buffer_bytes;
        let spare = self.spare(PROCESS_BYTES + catalogue_bytes + block_bytes);
        spare.map(drop).map_err(|error| error.at("going by the declared bounds"))
    }

    pub fn spill(&self, folder: &Path) -> Spill {
        let memory_bytes = self.bytes - PROCESS_BYTES;
        Spill { folder: folder.to_owned(), memory_bytes, resident_bytes: memory_bytes / 4 }
    }

    /// `held_bytes` is whatever else the caller keeps in memory meanwhile.
    pub fn plan(
        &self,
        data: &Dataset,
        layout: &Layout,
        parent: Option<&Parent>,
        held_bytes: u64,
    ) -> Result<Plan> {
        let held_bytes = held_bytes + parent.map_or(0, Parent::held_bytes);
        let blocks = 0..layout.shape.example_blocks;
        let tile_rows = blocks.map(|block| data.block_rows(block)).max().unwrap_or(0) as u64;
        let streamed_bytes =
            if data.resident_bytes() == 0 { data.largest_block_bytes() } else { 0 };
        // Saving a class block lists its features, at four bytes each and twice that while growing.
        let worker_bytes = layout.block_buffer_bytes
            + 8 * u64::from(layout.shape.features)
            + streamed_bytes as u64
            + 2 * tile_rows * ROW_STATE_BYTES
            + parent.map_or(0, Parent::shard_bytes)
            + (1 << 20);
        let mut spare = self.spare(Self::base_bytes(data) + held_bytes + worker_bytes)?;
        // A large share is left alone, since the allocator does not return all that ingest freed.
        spare -= spare / 4;
        let mut take = |bytes: u64, wanted: usize| {
            let count = (spare / bytes.max(1)).min(wanted as u64);
            spare -= count * bytes;
            count as usize
        };
        let threads = rayon::current_num_threads().min(layout.class_blocks as usize);
        let workers = 1 + take(worker_bytes, threads - 1);
        let rows_resident = take(layout.shape.rows * ROW_STATE_BYTES, 1) == 1;
        let open_laps = workers + take(layout.block_buffer_bytes, workers - 1);
        Ok(Plan { workers, open_laps, rows_resident, resident_weight_bytes: spare })
    }

    /// The reference holds all the data and all the weights.
    pub fn check_reference(&self, data: &Dataset, layout: &Layout) -> Result<()> {
        let weight_bytes = layout.block_buffer_bytes * u64::from(layout.class_blocks);
        let row_bytes = layout.shape.data_bytes() + layout.shape.rows * ROW_STATE_BYTES;
        let held_bytes = PROCESS_BYTES + data.catalogue().memory_bytes() as u64;
        let spare = self.spare(held_bytes + row_bytes + weight_bytes);
        spare.map(drop).map_err(|error| error.at("the reference keeps everything in memory"))
    }

    /// What is in use once ingest has ended.
    fn base_bytes(data: &Dataset) -> u64 {
        PROCESS_BYTES + data.catalogue().memory_bytes() as u64 + data.resident_bytes()
    }

    fn spare(&self, needed_bytes: u64) -> Result<u64> {
        self.bytes.checked_sub(needed_bytes).ok_or_else(|| {
            Error::no_room(format!(
                "the job needs at least {} of memory, and has {}; give it more with --memory, or \
                 narrow its class blocks with --block-width",
                ByteSize(needed_bytes),
                ByteSize(self.bytes),
            ))
        })
    }
}

/// What the machine has free, or the limit of the container that this runs in.
fn available_bytes() -> u64 {
    let mut system = sysinfo::System::new();
    system.refresh_memory();
    let limit = system.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory);
    system.available_memory().min(limit)
}
