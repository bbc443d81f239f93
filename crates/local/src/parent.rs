//! The model that a warm start begins from.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use rotamax_algorithm::NewRows;
use rotamax_algorithm::{
    ClassBlock, Config, DataStats, DataTraits, ExampleBlock, Findings, InheritedColumns, Novelty,
    ParentBlock, Schedule, TrialPlan, Trials,
};
use rotamax_base::{Digest, Error, Result};
use rotamax_features::FeatureMatcher;
use rotamax_ingest::Dataset;
use rotamax_model::{BlockEntry, EncoderCheck, Folder, Inheritance};
use rotamax_sources::ReadOptions;

use crate::budget::{Budget, ParentMemory};

/// What is kept of a parent model while the rows are read. Ingest may take all the memory, so the
/// model is opened again afterwards.
pub(crate) struct ClosedParent {
    /// A store of models has been resolved to the folder of its live model.
    path: PathBuf,
    fingerprint: Digest,
    options: ReadOptions,
    opening_bytes: u64,
}

/// A warm start's parent model, with its classes and features matched to the new job's.
pub(crate) struct Parent {
    folder: Folder,
    inheritance: Inheritance,
    /// How many of its class blocks there is memory to read at a time.
    blocks_at_once: usize,
    /// A block inherits rows for at most this many features, which are those of the new job.
    child_features: u32,
}

fn for_the_parent(error: Error) -> Error {
    error.at("to open the model of --warm-start")
}

impl ClosedParent {
    /// Checks the parent, if there is one. It must be the one that the configuration has `named`.
    pub fn check(
        path: Option<&Path>,
        named: Option<Digest>,
        budget: &Budget,
    ) -> Result<Option<Self>> {
        let kept = path.zip(named).map(|(path, named)| rotamax_model::kept_in_store(path, named));
        let kept = kept.transpose()?.flatten();
        let path = kept.as_deref().or(path);
        let opening_bytes = path.map_or(Ok(0), Folder::opening_bytes)?;
        budget.spare_beside(None, opening_bytes).map_err(for_the_parent)?;
        Ok(open_parent(path, named)?.map(|folder| Self {
            path: folder.path().to_owned(),
            fingerprint: folder.manifest().provenance.fingerprint,
            options: folder.catalogue().header().options_for_training(),
            opening_bytes,
        }))
    }

    pub fn fingerprint(&self) -> Digest {
        self.fingerprint
    }

    /// See [`rotamax_features::CatalogueHeader::options_for_child`]. It opens the model only if its labels matter.
    pub fn options_for_child(
        &self,
        given: &ReadOptions,
        new_rows: Option<NewRows>,
        budget: &Budget,
    ) -> Result<ReadOptions> {
        let options = given.for_child_of(&self.options, new_rows)?;
        if options.doubtful_skips().next().is_none() {
            return Ok(options);
        }
        self.open(budget, None)?.catalogue().header().options_for_child(given, new_rows)
    }

    /// Opens it, if it fits beside the data.
    pub fn open(&self, budget: &Budget, data: Option<&Dataset>) -> Result<Folder> {
        budget.spare_beside(data, self.opening_bytes).map_err(for_the_parent)?;
        Ok(open_parent(Some(&self.path), Some(self.fingerprint))?.expect("it has a path"))
    }
}

/// Opens the parent, and checks it against the one that the configuration names, if any.
fn open_parent(path: Option<&Path>, named: Option<Digest>) -> Result<Option<Folder>> {
    let folder = path.map(Folder::open).transpose()?;
    let found = folder.as_ref().map(|folder| folder.manifest().provenance.fingerprint);
    match (named, found) {
        (Some(named), None) => Err(Error::bad_input(format!(
            "the job starts from model {}; give that model's folder with --warm-start",
            named.short()
        ))),
        (Some(named), Some(found)) if named != found => Err(Error::bad_input(format!(
            "the job starts from model {}, but --warm-start gives model {}; if the folder was \
             replaced meanwhile, start again from a copy that stays as it is",
            named.short(),
            found.short()
        ))),
        _ => Ok(folder),
    }
}

impl Parent {
    /// Matches the parent to the data, if that fits in the budget.
    pub fn new(folder: Folder, data: &Dataset, budget: &Budget) -> Result<Self> {
        let (child, parent) = (data.catalogue(), folder.catalogue());
        let spare = |bytes| {
            let bytes = parent.memory_bytes() as u64 + bytes;
            budget.spare_beside(Some(data), bytes).map_err(for_the_parent)
        };
        let blocks = folder.manifest().class_blocks.iter();
        let block_bytes = blocks.map(|block| block.bytes).max().unwrap_or(0).max(1);
        let reading_bytes = Inheritance::most_memory_bytes(parent.shape()) + block_bytes;
        spare(
            FeatureMatcher::most_memory_bytes(child.shape(), parent.shape(), 1).max(reading_bytes),
        )?;
        let blocks_at_once = 1 + (spare(reading_bytes)? / 2 / block_bytes) as usize;
        let inheritance =
            Inheritance::new(child, parent).map_err(|error| error.at(folder.path().display()))?;
        Ok(Self { folder, inheritance, blocks_at_once, child_features: child.shape().features })
    }

    fn novelty(
        &self,
        config: &Config,
        (stats, sample): (&DataStats, &[Arc<ExampleBlock>]),
        blocks: &[ParentBlock],
    ) -> Result<Novelty> {
        let provenance = &self.folder.manifest().provenance;
        // No earlier schedule has anything that a child uses.
        let is_of_use = provenance.config.recipe >= 9;
        let schedule = if is_of_use { self.folder.schedule_for_child()? } else { Vec::new() };
        let mut novelty =
            self.inheritance.novelty((config, stats), (&schedule, provenance.epoch))?;
        if let Some(mut check) = EncoderCheck::new((stats, sample), &self.inheritance, &novelty) {
            for (index, block) in (0..).zip(blocks) {
                if check.needs(block) {
                    check.add(&self.inheritance, &self.folder.block(index)?)?;
                }
            }
            check.finish(config, &mut novelty)?;
        }
        Ok(novelty)
    }

    /// Returns what it takes during training.
    pub fn memory(&self) -> ParentMemory {
        let held_bytes = self.folder.catalogue().memory_bytes() + self.inheritance.memory_bytes();
        let bytes = |block: &BlockEntry| {
            block.bytes + Inheritance::working_bytes(block.stored_rows.min(self.child_features))
        };
        let block_bytes = self.folder.manifest().class_blocks.iter().map(bytes).max().unwrap_or(0);
        ParentMemory { held_bytes: held_bytes as u64, block_bytes }
    }
}

/// Runs the trials of a job on this data, and makes its schedule, with a warm start from `parent` if there is
/// one. It also returns the columns that the job inherits.
pub(crate) fn make_schedule(
    config: &Config,
    (data, budget): (&Dataset, &Budget),
    parent: Option<&Parent>,
) -> Result<(Schedule, InheritedColumns, Findings)> {
    let stats = data.catalogue().stats();
    Schedule::check(config, stats)?;
    let plan = TrialPlan::new(config, stats.shape, DataTraits::of(stats));
    let parent_bytes = parent.map_or(0, |it| it.memory().held_bytes);
    budget.spare_beside(Some(data), parent_bytes + plan.memory_bytes())?;
    parent.map_or(Ok(()), |it| it.inheritance.check_new_rows(config, stats))?;
    let sample = (0..plan.example_blocks()).map(|it| Ok(plan.keep(it, data.block(it)?)));
    let sample = sample.collect::<Result<Vec<_>>>()?;
    let mut trials = Trials::run(config, (stats, data.class_order()), &sample)?;
    if let Some(schedule) = trials.solved.take() {
        return Ok((schedule, InheritedColumns::default(), trials.findings));
    }
    let (config, stats) = (&trials.config, &*trials.stats(stats));
    let blocks = parent.map(|it| it.folder.parent_blocks(&it.inheritance, it.blocks_at_once));
    let blocks = blocks.transpose()?.unwrap_or_default();
    let novelty =
        parent.map_or(Ok(Novelty::ALL), |it| it.novelty(config, (stats, &sample), &blocks))?;
    trials.findings.dropped_parent =
        Schedule::reason_to_drop((config, stats, data.class_order()), &blocks, &novelty);
    let mut schedule =
        Schedule::with_novelty(config, stats, data.class_order(), &blocks, &novelty)?;
    let parent = parent.filter(|_| config.has_limits());
    let inherited = parent.map(|it| it.inheritance.columns(&schedule, stats)).unwrap_or_default();
    schedule.inherit_columns(&inherited, stats);
    Ok((schedule, inherited, trials.findings))
}

/// Makes a class block of epoch 0, with the parent's weights if it has them.
pub(crate) fn initial_block(
    schedule: &Schedule,
    parent: Option<&Parent>,
    class_block: u32,
) -> Result<ClassBlock> {
    match parent.zip(schedule.parent_block(class_block)) {
        Some((Parent { folder, inheritance, .. }, source)) => {
            inheritance.inherit(schedule, class_block, &folder.block(source)?)
        }
        None => Ok(schedule.initial_block(class_block)),
    }
}
