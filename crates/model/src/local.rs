//! Scores a model's folder on this machine, on the threads of the current rayon pool.
//!
//! Weights that fit in the memory budget are read once. Otherwise each batch reads those of its own
//! features, a few score tables at a time, and the batches are as large as they can be.

use std::{ops::Range, path::Path};

use rayon::prelude::*;
use rotamax_base::{ByteSize, Error, Result};
use rotamax_features::Catalogue;
use rotamax_kernel::{fast_exp, ln, lowering_of_best_score};

use crate::{
    BlockWeights, Blocks, Folder, Partial, Provenance, Query, ScoreTable, Scorer, StoredBlock,
    TableBuilder, TableSize,
    resident::{Resident, features_of},
    scorer::USUAL_BATCH_BYTES,
    scoring::FeatureSet,
    threads::{ample_batch_bytes, rows_per_task, score_tables},
};

/// The memory for the program itself, its threads and its readers.
const OVERHEAD_BYTES: u64 = 24 << 20;

/// The most score tables that are built at once.
const MAX_BUILDERS: u64 = 64;

/// The least memory that a batch of rows gets.
const SMALL_BATCH_BYTES: u64 = USUAL_BATCH_BYTES as u64;

/// A saved model that is scored on this machine.
pub struct LocalModel {
    folder: Folder,
    /// The class blocks of each score table.
    tables: Vec<Range<usize>>,
    /// How many tables may be made at once.
    builders: usize,
    batch_bytes: u64,
    /// It is absent if the score tables do not all fit in memory.
    resident: Option<Resident>,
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
        let tables = TableSize::group(folder.manifest().table_sizes(), fits);
        let total = tables.iter().map(|(_, size)| size.table_bytes(features)).sum();
        let builder_bytes = |(run, size): &(Range<usize>, TableSize)| {
            let block_bytes = blocks[run.clone()].iter().map(|block| block.bytes).max();
            size.table_bytes(features) + size.building_bytes() + block_bytes.unwrap_or(0)
        };
        let builder_bytes = tables.iter().map(builder_bytes).max().unwrap_or(0).max(1);
        let builders =
            (allowed / 4 / builder_bytes).clamp(1, MAX_BUILDERS.min(tables.len() as u64));
        let fixed = held + FeatureSet::memory_bytes(features) + builders * builder_bytes;
        let (all_fit, batch_bytes) =
            plan(total, fixed, memory).map_err(|e| e.at(path.display()))?;
        Ok(Self {
            tables: tables.into_iter().map(|(run, _)| run).collect(),
            folder,
            builders: builders as usize,
            batch_bytes,
            resident: all_fit.then(Resident::default),
        })
    }

    /// Returns how many bytes of weights every batch reads from disk, or `None` if they stay in
    /// memory.
    pub fn streamed_bytes(&self) -> Option<u64> {
        let blocks = self.folder.manifest().class_blocks.iter();
        self.resident.is_none().then(|| blocks.map(|block| block.bytes).sum())
    }

    /// Returns the folder that the model is read from.
    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    /// Whether the weights are in memory, as they are after the first few rows if they fit.
    pub fn is_loaded(&self) -> bool {
        self.resident.as_ref().is_some_and(Resident::is_loaded)
    }

    /// Writes every class's score for each query into `table`, row by row.
    pub fn fill_scores(&self, queries: &[Query], table: &mut [f32]) -> Result<()> {
        self.fill_scores_and_compression(queries, table).map(drop)
    }

    /// Like [`Self::fill_scores`], but lowers each row's best score so that the row's softmax gives
    /// the model's probabilities. See [`rotamax_algorithm::Calibration`].
    pub fn fill_logits(&self, queries: &[Query], table: &mut [f32]) -> Result<()> {
        let compressions = self.fill_scores_and_compression(queries, table)?;
        let rows = table.par_chunks_mut(self.catalogue().labels().len());
        rows.zip(compressions).for_each(|(scores, compression)| {
            let best = (0..scores.len()).max_by(|&a, &b| scores[a].total_cmp(&scores[b]));
            let best = best.expect("a model has classes");
            let others = scores[..best].iter().chain(&scores[best + 1..]);
            let rest: f64 = others.map(|&score| f64::from(fast_exp(score - scores[best]))).sum();
            scores[best] -= lowering_of_best_score(-ln(rest.max(1e-300)), compression) as f32;
        });
        Ok(())
    }

    /// Does the work of [`Self::fill_scores`], and returns each query's odds compression.
    fn fill_scores_and_compression(
        &self,
        queries: &[Query],
        table: &mut [f32],
    ) -> Result<Vec<f32>> {
        let mut compressions = Vec::new();
        let (classes, rows) = (self.catalogue().labels().len(), rows_per_task(queries));
        assert_eq!(table.len(), queries.len() * classes);
        self.each_group(queries, |tables| {
            let tasks = queries.par_chunks(rows).zip(table.par_chunks_mut(rows * classes));
            tasks.for_each(|(queries, table)| {
                tables.iter().for_each(|weights| weights.fill_scores(queries, classes, table));
            });
            if let Some(first) = tables.first() {
                compressions = queries.iter().map(|query| first.odds_compression(query)).collect();
            }
        })?;
        Ok(compressions)
    }

    /// Reads every class block from the disk in turn, and shows it to `visit`.
    pub fn read_blocks(&self, mut visit: impl FnMut(&StoredBlock) -> Result<()>) -> Result<()> {
        let mut blocks = 0..self.folder.manifest().class_blocks.len() as u32;
        blocks.try_for_each(|block| visit(&self.folder.block(block)?))
    }

    /// Shows `visit` score tables that cover each class once, and have at least these queries' features.
    fn each_group(&self, queries: &[Query], mut visit: impl FnMut(&[ScoreTable])) -> Result<()> {
        if let Some(resident) = self.resident.as_ref().filter(|it| it.is_worth_loading(queries)) {
            return resident.get(|| self.read(&self.tables, |_| true)).map(visit);
        }
        let wanted = features_of(queries, self.catalogue().shape().features);
        self.tables.chunks(self.builders.min(rayon::current_num_threads())).try_for_each(|runs| {
            self.read(runs, |feature| wanted.rank(feature).is_some()).map(|tables| visit(&tables))
        })
    }

    /// Makes a table of each run of blocks, with the features that are `wanted`.
    fn read(
        &self,
        runs: &[Range<usize>],
        wanted: impl Fn(u32) -> bool + Sync,
    ) -> Result<Vec<ScoreTable>> {
        let build = |runs: &[Range<usize>]| {
            let mut builder = TableBuilder::default();
            Vec::from_iter(runs.iter().map(|run| {
                for block in run.clone() {
                    builder.add_block(&self.folder.block(block as u32)?, &wanted)?;
                }
                builder.finish(self.catalogue().shape().features)
            }))
        };
        let builders = self.builders.min(rayon::current_num_threads());
        // Collected in two steps so that of several damaged blocks it is the first that is named.
        let tables: Vec<_> =
            runs.par_chunks(runs.len().div_ceil(builders)).flat_map_iter(build).collect();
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
        self.each_group(queries, |tables| score_tables(tables, queries, &mut partials))?;
        Ok(partials)
    }

    fn squared_norm(&self) -> Result<f64> {
        Ok(self.folder.manifest().class_blocks.iter().map(|block| block.squared_norm).sum())
    }

    fn penalty(&self) -> f64 {
        self.folder.manifest().penalty
    }

    fn blocks(&self, _: &Path) -> Result<Blocks<'_>> {
        let count = self.folder.manifest().class_blocks.len();
        Ok(Blocks::new(count, |block, room| BlockWeights::of(&self.folder.block(block)?, room)))
    }

    fn load_weights(&self) -> Result<()> {
        self.resident
            .iter()
            .try_for_each(|it| it.get(|| self.read(&self.tables, |_| true)).map(drop))
    }

    fn batch_bytes(&self) -> usize {
        let useful_bytes = self.resident.as_ref().map_or(usize::MAX, |_| ample_batch_bytes());
        useful_bytes.min(self.batch_bytes as usize)
    }
}

/// Returns whether score tables of this `total` size fit in `memory`, less the `fixed` bytes, and
/// how many bytes a batch of rows may have.
fn plan(total: u64, fixed: u64, memory: Option<ByteSize>) -> Result<(bool, u64)> {
    let least = fixed + SMALL_BATCH_BYTES;
    let memory = memory.unwrap_or_else(|| ByteSize(default_memory().0.max(least)));
    rotamax_sources::transfers::fit_into(memory.0);
    if memory.0 < least {
        let least = ByteSize(least.next_multiple_of(1 << 20));
        let problem = format!("scoring it takes {least} of memory, and {memory} is allowed");
        return Err(Error::no_capacity(problem));
    }
    let spare = memory.0 - fixed;
    Ok(match spare - SMALL_BATCH_BYTES >= total {
        true => (true, SMALL_BATCH_BYTES.max((spare - total) / 4)),
        false => (false, SMALL_BATCH_BYTES.max(spare / 3 * 2)),
    })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn by_default_a_model_stays_in_memory_if_the_machine_has_room() {
        assert!(plan(default_memory().0 / 2, OVERHEAD_BYTES, None).unwrap().0);
        assert!(!plan(default_memory().0 * 5, OVERHEAD_BYTES, None).unwrap().0);
    }
}
