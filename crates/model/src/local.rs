//! Scores a model's folder on this machine, on the threads of the current rayon pool.
//!
//! Weights that fit in the memory budget are read once. Otherwise they pass through memory for
//! each batch, a group of class blocks at a time, and the batches are as large as they can be.

use std::{ops::Range, path::Path, sync::OnceLock};

use rayon::prelude::*;
use rotamax_base::{ByteSize, Error, Result};
use rotamax_data::Catalogue;

use crate::{BlockWeights, Folder, Partial, Provenance, Query, Scorer, Shard, fill_scores, score};

/// For the program itself, its threads and its readers.
const OVERHEAD_BYTES: u64 = 24 << 20;

const SMALL_BATCH_BYTES: u64 = 8 << 20;

pub struct LocalModel {
    folder: Folder,
    /// Class blocks that fit in memory together.
    groups: Vec<Range<u32>>,
    weight_bytes: u64,
    batch_bytes: u64,
    resident: OnceLock<Vec<Shard>>,
}

impl LocalModel {
    /// `memory` is for the whole process. By default it is [`default_memory`], or the least that
    /// will do if that is more.
    pub fn open(path: &Path, memory: Option<ByteSize>) -> Result<Self> {
        let folder = Folder::open(path)?;
        let layout = folder.manifest().layout();
        let blocks = folder.manifest().class_blocks.iter();
        let sizes: Vec<_> = blocks.map(|b| Shard::memory_bytes(&layout, b.stored_rows)).collect();
        let fixed = OVERHEAD_BYTES + folder.catalogue().memory_bytes() as u64;
        let (groups, batch_bytes) =
            plan(&sizes, fixed, memory).map_err(|e| e.at(path.display()))?;
        Ok(Self {
            folder,
            groups,
            weight_bytes: sizes.iter().sum(),
            batch_bytes,
            resident: OnceLock::new(),
        })
    }

    /// How many bytes of weights every batch reads from disk. `None` if they stay in memory.
    pub fn streamed_bytes(&self) -> Option<u64> {
        (self.groups.len() > 1).then_some(self.weight_bytes)
    }

    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    /// Writes every class's score for each query into `table`, row by row.
    pub fn fill_scores(&self, queries: &[Query], table: &mut [f32]) -> Result<()> {
        let (classes, rows) = (self.catalogue().labels().len(), rows_per_task(queries));
        assert_eq!(table.len(), queries.len() * classes);
        self.each_group(|shards| {
            let tasks = queries.par_chunks(rows).zip(table.par_chunks_mut(rows * classes));
            tasks.for_each(|(queries, table)| {
                shards.iter().for_each(|shard| fill_scores(shard, queries, classes, table));
            });
        })
    }

    /// Shows `visit` every class block once, in order.
    pub fn each_group(&self, mut visit: impl FnMut(&[Shard])) -> Result<()> {
        let [all] = &self.groups[..] else {
            return self.groups.iter().try_for_each(|blocks| self.read(blocks).map(|s| visit(&s)));
        };
        visit(match self.resident.get() {
            Some(shards) => shards,
            None => self.read(all).map(|shards| self.resident.get_or_init(|| shards))?,
        });
        Ok(())
    }

    fn read(&self, blocks: &Range<u32>) -> Result<Vec<Shard>> {
        // Collected in two steps so that of several damaged files it is the first that is named.
        let shards: Vec<_> = blocks.clone().into_par_iter().map(|b| self.folder.shard(b)).collect();
        shards.into_iter().collect()
    }
}

impl Scorer for LocalModel {
    fn provenance(&self) -> &Provenance {
        &self.folder.manifest().provenance
    }

    fn catalogue(&self) -> &Catalogue {
        self.folder.catalogue()
    }

    fn score(&self, queries: &[Query], top: u32) -> Result<Vec<Partial>> {
        let (mut partials, rows) = (vec![Partial::new(top); queries.len()], rows_per_task(queries));
        self.each_group(|shards| {
            let tasks = queries.par_chunks(rows).zip(partials.par_chunks_mut(rows));
            tasks.for_each(|(queries, partials)| {
                shards.iter().for_each(|shard| score(shard, queries, partials));
            });
        })?;
        Ok(partials)
    }

    fn squared_norm(&self) -> Result<f64> {
        Ok(self.folder.manifest().class_blocks.iter().map(|block| block.squared_norm).sum())
    }

    fn each_block(&self, visit: &mut dyn FnMut(&BlockWeights) -> Result<()>) -> Result<()> {
        let mut blocks = 0..self.folder.manifest().class_blocks.len() as u32;
        blocks.try_for_each(|block| visit(&BlockWeights::of_shard(&self.folder.shard(block)?)))
    }

    fn batch_bytes(&self) -> usize {
        self.batch_bytes as usize
    }
}

/// Divides `memory`, less the `fixed` bytes, between class blocks of these `sizes` and a batch of
/// rows. Returns the groups of blocks that are in memory together, and the bytes of a batch.
fn plan(sizes: &[u64], fixed: u64, memory: Option<ByteSize>) -> Result<(Vec<Range<u32>>, u64)> {
    let (total, largest) = (sizes.iter().sum(), sizes.iter().copied().max().unwrap_or(0));

    let least = fixed + largest + SMALL_BATCH_BYTES;
    let memory = memory.unwrap_or_else(|| ByteSize(default_memory().0.max(least)));
    if memory.0 < least {
        let least = ByteSize(least.next_multiple_of(1 << 20));
        let problem = format!("scoring it takes {least} of memory, and {memory} is allowed");
        return Err(Error::no_room(problem));
    }
    let spare = memory.0 - fixed;
    let batch_bytes = match spare - SMALL_BATCH_BYTES >= total {
        true => SMALL_BATCH_BYTES,
        false => (spare / 2).clamp(SMALL_BATCH_BYTES, spare - largest),
    };
    Ok((group(sizes, spare - batch_bytes), batch_bytes))
}

/// Three quarters of the machine's free memory, or of the limit of the container that this runs in.
pub fn default_memory() -> ByteSize {
    let mut system = sysinfo::System::new();
    system.refresh_memory();
    let limit = system.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory);
    ByteSize(system.available_memory().min(limit) / 4 * 3)
}

/// Many rows to a task find a block's common features in the cache; two tasks to a thread even out.
fn rows_per_task(queries: &[Query]) -> usize {
    queries.len().div_ceil(2 * rayon::current_num_threads()).clamp(1, 2048)
}

/// Cuts the blocks into runs of at most `limit` bytes.
fn group(sizes: &[u64], limit: u64) -> Vec<Range<u32>> {
    let (mut groups, mut start, mut used) = (Vec::new(), 0, 0);
    for (block, size) in (0..).zip(sizes) {
        if used + size > limit {
            groups.push(start..block);
            (start, used) = (block, 0);
        }
        used += size;
    }
    groups.push(start..sizes.len() as u32);
    groups
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn by_default_a_model_stays_in_memory_if_the_machine_has_room() {
        let sizes = [default_memory().0 / 200; 100];
        assert_eq!(plan(&sizes, OVERHEAD_BYTES, None).unwrap().0.len(), 1);
        let sizes = [default_memory().0 / 20; 100];
        assert!(plan(&sizes, OVERHEAD_BYTES, None).unwrap().0.len() > 1);
    }
}
