//! Scores a model's folder on this machine, on the threads of the current rayon pool.
//!
//! Weights that fit in the memory budget are read once. Otherwise they pass through memory for
//! each batch, a group of class blocks at a time, and the batches are as large as they can be.

use std::{ops::Range, path::Path, sync::OnceLock};

use rayon::prelude::*;
use rotamax_base::{ByteSize, Error, Result};
use rotamax_data::Catalogue;

use crate::{Folder, Partial, Provenance, Query, Scorer, Shard, fill_scores, score};

const DEFAULT_MEMORY_BYTES: u64 = 2 << 30;

/// For the program itself, its threads and its readers.
const OVERHEAD_BYTES: u64 = 24 << 20;

const SMALL_BATCH_BYTES: u64 = 8 << 20;

pub struct LocalModel {
    folder: Folder,
    /// Class blocks that fit in memory together.
    groups: Vec<Range<u32>>,
    batch_bytes: u64,
    resident: OnceLock<Vec<Shard>>,
}

impl LocalModel {
    /// `memory` is for the whole process. By default it is 2 GiB, or the least that will do.
    pub fn open(path: &Path, memory: Option<ByteSize>) -> Result<Self> {
        let folder = Folder::open(path)?;
        let layout = folder.manifest().layout();
        let blocks = folder.manifest().class_blocks.iter();
        let sizes: Vec<_> = blocks.map(|b| Shard::memory_bytes(&layout, b.stored_rows)).collect();
        let (total, largest) = (sizes.iter().sum(), sizes.iter().copied().max().unwrap_or(0));

        let fixed = OVERHEAD_BYTES + folder.catalogue().memory_bytes() as u64;
        let least = fixed + largest + SMALL_BATCH_BYTES;
        let memory = memory.unwrap_or(ByteSize(DEFAULT_MEMORY_BYTES.max(least)));
        if memory.0 < least {
            let least = ByteSize(least.next_multiple_of(1 << 20));
            let problem = format!("scoring it takes {least} of memory, and {memory} is allowed");
            return Err(Error::no_room(problem).at(path.display()));
        }
        let spare = memory.0 - fixed;
        let batch_bytes = match spare - SMALL_BATCH_BYTES >= total {
            true => SMALL_BATCH_BYTES,
            false => (spare / 2).clamp(SMALL_BATCH_BYTES, spare - largest),
        };
        let groups = group(&sizes, spare - batch_bytes);
        Ok(Self { folder, groups, batch_bytes, resident: OnceLock::new() })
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

    fn batch_bytes(&self) -> usize {
        self.batch_bytes as usize
    }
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
