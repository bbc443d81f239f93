//! Scores a model's folder on this machine, on the threads of the current rayon pool.
//!
//! Weights that fit in the memory budget are read once. Otherwise they pass through memory for
//! each batch, a group of score tables at a time, and the batches are as large as they can be.

use std::{ops::Range, path::Path, sync::OnceLock};

use rayon::prelude::*;
use rotamax_base::{ByteSize, Error, Result};
use rotamax_features::Catalogue;
use rotamax_kernel::{fast_exp, ln, lowering_of_best_score};

use crate::{
    BlockWeights, Folder, Partial, Provenance, Query, ScoreTable, Scorer, StoredBlock, TableSize,
    threads::{rows_per_task, score_tables},
};

/// The memory for the program itself, its threads and its readers.
const OVERHEAD_BYTES: u64 = 24 << 20;

/// The most score tables that are built at once.
const MAX_BUILDERS: u64 = 64;

/// The memory for a batch of rows when the weights stay in memory, and the least that a batch gets.
const SMALL_BATCH_BYTES: u64 = 8 << 20;

/// A saved model that is scored on this machine.
pub struct LocalModel {
    folder: Folder,
    /// The class blocks of each score table.
    tables: Vec<Range<usize>>,
    /// Tables that fit in memory together.
    groups: Vec<Range<u32>>,
    /// How many tables may be made at once.
    builders: usize,
    batch_bytes: u64,
    /// The score tables once they have been read, if they all fit in memory.
    resident: OnceLock<Vec<ScoreTable>>,
}

impl LocalModel {
    /// Opens a model's folder, but reads no weights yet. `memory` is the budget of the whole
    /// process. By default it is [`default_memory`], or the least that is enough if that is more.
    pub fn open(path: &Path, memory: Option<ByteSize>) -> Result<Self> {
        let folder = Folder::open_to_score(path)?;
        let (blocks, features) =
            (&folder.manifest().class_blocks, folder.manifest().shape.features);
        let catalogue = folder.catalogue();
        let held =
            OVERHEAD_BYTES + catalogue.memory_bytes() as u64 + catalogue.query_memory_bytes();
        let allowed = memory.unwrap_or_else(default_memory).0.saturating_sub(held);

        let fits =
            |size: TableSize| size.table_bytes(features) + size.building_bytes() <= allowed / 8;
        let tables = TableSize::group(blocks.iter().map(|block| block.size()), fits);
        let sizes = Vec::from_iter(tables.iter().map(|(_, size)| size.table_bytes(features)));
        let building_bytes = |(run, size): &(Range<usize>, TableSize)| {
            size.building_bytes() + blocks[run.clone()].iter().map(|block| block.bytes).sum::<u64>()
        };
        let building_bytes = tables.iter().map(building_bytes).max().unwrap_or(0).max(1);
        let builders =
            (allowed / 8 / building_bytes).clamp(1, MAX_BUILDERS.min(sizes.len() as u64));
        let (groups, batch_bytes) = plan(&sizes, held + builders * building_bytes, memory)
            .map_err(|e| e.at(path.display()))?;
        Ok(Self {
            tables: tables.into_iter().map(|(run, _)| run).collect(),
            folder,
            groups,
            builders: builders as usize,
            batch_bytes,
            resident: OnceLock::new(),
        })
    }

    /// Returns how many bytes of weights every batch reads from disk, or `None` if they stay in
    /// memory.
    pub fn streamed_bytes(&self) -> Option<u64> {
        let blocks = self.folder.manifest().class_blocks.iter();
        (self.groups.len() > 1).then(|| blocks.map(|block| block.bytes).sum())
    }

    /// Returns the folder that the model is read from.
    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    /// Whether the weights are in memory, as they are after the first use if they fit.
    pub fn is_loaded(&self) -> bool {
        self.resident.get().is_some()
    }

    /// Writes every class's score for each query into `table`, row by row.
    pub fn fill_scores(&self, queries: &[Query], table: &mut [f32]) -> Result<()> {
        self.fill_scores_and_compression(queries, table).map(drop)
    }

    /// Like [`Self::fill_scores`], but lowers each row's best score so that the row's softmax gives
    /// the model's probabilities. See [`rotamax_algorithm::Calibration`].
    pub fn fill_logits(&self, queries: &[Query], table: &mut [f32]) -> Result<()> {
        let compression = self.fill_scores_and_compression(queries, table)?;
        table.par_chunks_mut(self.catalogue().labels().len()).for_each(|scores| {
            let best = (0..scores.len()).max_by(|&a, &b| scores[a].total_cmp(&scores[b]));
            let best = best.expect("a model has classes");
            let others = scores[..best].iter().chain(&scores[best + 1..]);
            let rest: f64 = others.map(|&score| f64::from(fast_exp(score - scores[best]))).sum();
            scores[best] -= lowering_of_best_score(-ln(rest.max(1e-300)), compression) as f32;
        });
        Ok(())
    }

    /// Does the work of [`Self::fill_scores`], and returns the model's odds compression.
    fn fill_scores_and_compression(&self, queries: &[Query], table: &mut [f32]) -> Result<f32> {
        let mut compression = 0.0;
        let (classes, rows) = (self.catalogue().labels().len(), rows_per_task(queries));
        assert_eq!(table.len(), queries.len() * classes);
        self.each_group(|tables| {
            let tasks = queries.par_chunks(rows).zip(table.par_chunks_mut(rows * classes));
            tasks.for_each(|(queries, table)| {
                tables.iter().for_each(|weights| weights.fill_scores(queries, classes, table));
            });
            compression = tables.first().map_or(compression, |it| it.odds_compression());
        })?;
        Ok(compression)
    }

    /// Reads every class block from the disk in turn, and shows it to `visit`.
    pub fn read_blocks(&self, mut visit: impl FnMut(&StoredBlock) -> Result<()>) -> Result<()> {
        let mut blocks = 0..self.folder.manifest().class_blocks.len() as u32;
        blocks.try_for_each(|block| visit(&self.folder.block(block)?))
    }

    /// Shows `visit` every score table once, in order.
    fn each_group(&self, mut visit: impl FnMut(&[ScoreTable])) -> Result<()> {
        let [all] = &self.groups[..] else {
            return self.groups.iter().try_for_each(|group| self.read(group).map(|t| visit(&t)));
        };
        visit(match self.resident.get() {
            Some(tables) => tables,
            None => self.read(all).map(|tables| self.resident.get_or_init(|| tables))?,
        });
        Ok(())
    }

    fn read(&self, group: &Range<u32>) -> Result<Vec<ScoreTable>> {
        let runs = &self.tables[group.start as usize..group.end as usize];
        let build = |run: &Range<usize>| {
            let blocks = run.clone().map(|block| self.folder.block(block as u32));
            ScoreTable::new(&blocks.collect::<Result<Vec<_>>>()?)
        };
        let shares = runs.par_chunks(runs.len().div_ceil(self.builders));
        // Collected in two steps so that of several damaged blocks it is the first that is named.
        let tables: Vec<_> = shares.flat_map_iter(|runs| runs.iter().map(build)).collect();
        tables.into_iter().collect()
    }
}

impl Scorer for LocalModel {
    fn path(&self) -> Option<&Path> {
        Some(self.folder().path())
    }

    fn provenance(&self) -> &Provenance {
        &self.folder.manifest().provenance
    }

    fn catalogue(&self) -> &Catalogue {
        self.folder.catalogue()
    }

    fn score(&self, queries: &[Query], top: u32) -> Result<Vec<Partial>> {
        let mut partials = vec![Partial::new(top); queries.len()];
        self.each_group(|tables| score_tables(tables, queries, &mut partials))?;
        Ok(partials)
    }

    fn squared_norm(&self) -> Result<f64> {
        Ok(self.folder.manifest().class_blocks.iter().map(|block| block.squared_norm).sum())
    }

    fn penalty(&self) -> f64 {
        self.folder.manifest().penalty
    }

    fn each_block(&self, visit: &mut dyn FnMut(&BlockWeights) -> Result<()>) -> Result<()> {
        self.read_blocks(|block| visit(&BlockWeights::of(block)?))
    }

    fn batch_bytes(&self) -> usize {
        self.batch_bytes as usize
    }
}

/// Divides `memory`, less the `fixed` bytes, between score tables of these `sizes` and a batch of
/// rows. Returns the groups of tables that are in memory together, and the bytes of a batch.
fn plan(sizes: &[u64], fixed: u64, memory: Option<ByteSize>) -> Result<(Vec<Range<u32>>, u64)> {
    let (total, largest) = (sizes.iter().sum(), sizes.iter().copied().max().unwrap_or(0));

    let least = fixed + largest + SMALL_BATCH_BYTES;
    let memory = memory.unwrap_or_else(|| ByteSize(default_memory().0.max(least)));
    if memory.0 < least {
        let least = ByteSize(least.next_multiple_of(1 << 20));
        let problem = format!("scoring it takes {least} of memory, and {memory} is allowed");
        return Err(Error::no_capacity(problem));
    }
    let spare = memory.0 - fixed;
    let batch_bytes = match spare - SMALL_BATCH_BYTES >= total {
        true => SMALL_BATCH_BYTES,
        false => (spare / 2).clamp(SMALL_BATCH_BYTES, spare - largest),
    };
    Ok((group(sizes, spare - batch_bytes), batch_bytes))
}

/// Returns the memory to use when the user sets no budget: three quarters of the machine's free
/// memory, or of the container's limit if that is lower.
pub fn default_memory() -> ByteSize {
    let mut system = sysinfo::System::new();
    system.refresh_memory();
    if system.total_memory() == 0 {
        return ByteSize(memory_without_proc() / 4 * 3);
    }
    let limit = system.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory);
    ByteSize(system.available_memory().min(limit) / 4 * 3)
}

/// Estimates the free memory where `/proc` is not mounted. The kernel's other figure leaves out the
/// file cache, which could be freed, so at least half of the machine's memory counts as free.
fn memory_without_proc() -> u64 {
    let system = rustix::system::sysinfo();
    let free = system.freeram.max(system.totalram / 2) * u64::from(system.mem_unit);
    let limit_in = |file| std::fs::read_to_string(file).ok()?.trim().parse().ok();
    let files = ["/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"];
    files.into_iter().filter_map(limit_in).fold(free, u64::min)
}

/// Cuts the tables into runs of at most `limit` bytes.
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
