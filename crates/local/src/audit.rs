//! Checks that a model is what its data and configuration give, by training part of it again.
//!
//! Given every epoch's normalizers, a class block does not depend on any other. So one block can
//! be recomputed alone, for its share of the job's arithmetic.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use rotamax_algorithm::{InheritedColumns, Kernel, Schedule};
use rotamax_base::{Digest, Error, ErrorKind, Result};
use rotamax_ingest::Dataset;
use rotamax_kernel::hash_words;
use rotamax_model::{BlockEntry, BlockSummary, Folder, Manifest, StoredBlock};
use rotamax_sources::{DataSource, Format, ReadOptions};
use serde::Serialize;

use crate::{
    Event, Machine, Progress, Source,
    budget::Budget,
    engine::Engine,
    parent::{ClosedParent, Parent, initial_block, make_schedule},
};

/// Which class blocks to recompute.
#[derive(Clone, Debug)]
pub enum Sample {
    /// Every class block, which lets the normalizers be checked too.
    All,
    /// A random draw. It catches a forgery only if whoever made the model could not know the seed.
    Random {
        /// How many class blocks to draw.
        blocks: u32,
        /// The seed of the draw.
        seed: u64,
    },
    /// The class blocks with these indexes.
    These(Vec<u32>),
}

/// What an [`audit`] checks, and what it needs besides the model and the data.
#[derive(Clone, Debug)]
pub struct AuditOptions {
    /// The class blocks to recompute.
    pub sample: Sample,
    /// The format of the data's files. The other reading options are taken from the model.
    pub format: Format,
    /// The version at which to read a Delta table. By default it is the one in the model's manifest.
    pub table_version: Option<u64>,
    /// See [`ReadOptions::label_names`].
    pub label_names: Option<String>,
    /// How much of this machine to use.
    pub machine: Machine,
    /// The folder of the parent model, if the model was a warm start.
    pub warm_start: Option<PathBuf>,
}

/// What an audit checked and found correct. An audit that finds a difference returns an
/// [`ErrorKind::AuditFailed`] error instead.
#[derive(Clone, Debug, Serialize)]
pub struct AuditReport {
    /// The fingerprint of the model.
    pub fingerprint: Digest,
    /// The hash of the data, which is the one that the model names.
    pub data_hash: Digest,
    /// The last epoch that the model was trained for.
    pub epoch: u32,
    /// How many class blocks the model has.
    pub class_blocks: u32,
    /// The indexes of the class blocks that were recomputed.
    pub checked_blocks: Vec<u32>,
    /// Whether the normalizers were recomputed too. Otherwise the saved ones were trusted.
    pub normalizers_checked: bool,
}

/// Trains some class blocks of the model in the folder `model` again on `data`, and fails unless
/// they come out exactly as they were saved.
pub fn audit(
    model: &Path,
    data: Source,
    options: &AuditOptions,
    progress: Progress,
) -> Result<AuditReport> {
    let pool = options.machine.thread_pool()?;
    pool.install(|| check(model, data, options, progress)).map_err(|error| match error.kind {
        ErrorKind::Damaged => failed(error),
        _ => error,
    })
}

fn failed(reason: impl std::fmt::Display) -> Error {
    Error::new(ErrorKind::AuditFailed, format!("the audit failed: {reason}"))
}

/// What is kept of the model while the rows are read.
struct ClosedModel {
    fingerprint: Digest,
    parent: Option<Digest>,
    adds_rows: bool,
    /// The options to read the rows with.
    read: ReadOptions,
    /// Why the version of a table that the model was trained on can no longer be read, if it cannot.
    lost_version: Option<Error>,
    checked_blocks: Vec<u32>,
    has_earlier_data: bool,
}

impl ClosedModel {
    /// Makes the checks that need no data.
    fn check(folder: Folder, source: &Source, options: &AuditOptions) -> Result<Self> {
        // This also refuses a model of an older recipe, and names the version that can audit it.
        let schedule = folder.schedule()?;
        if !folder.has_normalizers() {
            let problem = "it was saved without its normalizers, which an audit needs; export the \
                           job again without --no-normalizers";
            return Err(Error::bad_input(problem).at(folder.path().display()));
        }
        let checked_blocks = options.sample.choose(schedule.layout().class_blocks())?;
        folder.verify()?;
        folder.verify_copies_of_catalogue()?;
        let provenance = &folder.manifest().provenance;
        let mut read = ReadOptions {
            format: options.format,
            table_version: options.table_version,
            label_names: options.label_names.clone(),
            ..folder.catalogue().header().options_for_training()
        };
        read.fix_label_names()?;
        let (read, lost_version) = match source {
            Source::Files(paths) => DataSource::pinning(&provenance.sources, paths, read),
            _ => (read, None),
        };
        Ok(Self {
            fingerprint: provenance.fingerprint,
            parent: provenance.config.parent,
            adds_rows: provenance.config.adds_rows(),
            read,
            lost_version,
            checked_blocks,
            has_earlier_data: folder.catalogue().header().has_earlier_blocks,
        })
    }
}

fn check(
    model: &Path,
    source: Source,
    options: &AuditOptions,
    progress: Progress,
) -> Result<AuditReport> {
    let budget = Budget::new(options.machine.memory_bytes)?;
    // Ingest may take all the memory, so the model is closed meanwhile.
    let folder = open(model, &budget, None)?;
    // A store's live model may change meanwhile, and the folder of its copy does not.
    let model = &folder.path().to_owned();
    let closed = ClosedModel::check(folder, &source, options)?;
    let has_earlier_data = closed.has_earlier_data;
    check_against_data((model, closed), source, (options, budget), progress).map_err(|error| {
        match error.kind {
            ErrorKind::AuditFailed if has_earlier_data => cannot_check().at(model.display()),
            _ => error,
        }
    })
}

/// A difference shows nothing about a model whose data this build cannot make again.
fn cannot_check() -> Error {
    Error::bad_input(
        "it was trained on data that an earlier release had stored on a cluster, and this build \
         makes other data of these files, so it cannot check the model; train on the files again \
         to get a model that can be audited",
    )
}

fn open(model: &Path, budget: &Budget, data: Option<&Dataset>) -> Result<Folder> {
    let bytes = Folder::opening_bytes(model)?;
    budget.spare_beside(data, bytes).map_err(|it| it.at("to open the model"))?;
    Folder::open(model)
}

fn check_against_data(
    (model, closed): (&Path, ClosedModel),
    source: Source,
    (options, budget): (&AuditOptions, Budget),
    progress: Progress,
) -> Result<AuditReport> {
    let ClosedModel {
        fingerprint,
        parent: named_parent,
        adds_rows,
        read,
        lost_version,
        checked_blocks,
        ..
    } = closed;
    let scratch = std::env::temp_dir();
    let parent = ClosedParent::check(options.warm_start.as_deref(), named_parent, &budget)?;
    let parent = parent.filter(|_| named_parent.is_some());
    let (mut data, _) = source.ingest(
        (&read, [None, parent.as_ref().filter(|_| adds_rows)]),
        Default::default(),
        &budget,
        &scratch,
        progress,
    )?;

    let folder = open(model, &budget, Some(&data))?;
    let (manifest, provenance) = (folder.manifest(), &folder.manifest().provenance);
    if provenance.fingerprint != fingerprint {
        let problem = "it was replaced by another model during the audit; run the audit again";
        return Err(Error::bad_input(problem).at(model.display()));
    }
    let stored_schedule = folder.schedule()?;
    let budget =
        budget.holding((folder.catalogue().memory_bytes() + stored_schedule.memory_bytes()) as u64);
    check_data(&folder, &data).map_err(|error| {
        lost_version.map_or(error, |cause| {
            cause.at("the model cannot be checked, as the table has changed, and the version that it was trained on cannot be read")
        })
    })?;
    // Rows that were read for training, and so are shared, have their names already.
    if let Some(data) = Arc::get_mut(&mut data).filter(|_| parent.is_some()) {
        data.name_as(folder.catalogue());
    }
    let parent =
        parent.map(|it| Parent::new(it.open(&budget, Some(&data))?, &data, &budget)).transpose()?;
    let parent = parent.as_ref();
    let (schedule, inherited, _) = make_schedule(&provenance.config, (&data, &budget), parent)?;
    let schedule = Arc::new(schedule);
    check_catalogue(&folder, &data, &inherited)?;
    check_schedule(manifest, &stored_schedule, &schedule)?;
    check_saved_blocks(&folder)?;

    let layout = schedule.layout();
    let parent_memory = parent.map(Parent::memory).unwrap_or_default();
    let plan = budget.plan(&data, &schedule, parent_memory, 0)?;
    let kernel = options.machine.kernel.unwrap_or_else(Kernel::fastest);
    let mut engine = Engine::new(&schedule, &data, (plan, kernel), &scratch)?;
    engine.start(&checked_blocks, &|index| initial_block(&schedule, parent, index))?;

    progress(Event::Started { layout, epochs: provenance.epoch, resumed_epoch: 0 })?;
    let normalizers_checked = train_again(&folder, &mut engine, &checked_blocks, progress)?;
    Ok(AuditReport {
        fingerprint: provenance.fingerprint,
        data_hash: data.hash(),
        epoch: provenance.epoch,
        class_blocks: layout.class_blocks(),
        checked_blocks,
        normalizers_checked,
    })
}

/// Trains `class_blocks` for all the model's epochs, and compares them with the saved ones. Returns
/// whether the normalizers were checked too, which takes every class block.
fn train_again(
    folder: &Folder,
    engine: &mut Engine,
    class_blocks: &[u32],
    progress: Progress,
) -> Result<bool> {
    let manifest = folder.manifest();
    let is_whole = class_blocks.len() == manifest.class_blocks.len();
    for epoch in 1..=manifest.provenance.epoch {
        engine.run_laps(epoch, class_blocks, progress)?;
        if epoch == manifest.provenance.epoch {
            compare_blocks(folder, engine, class_blocks)?;
        }
        match is_whole {
            true => check_normalizers(folder, engine, epoch)?,
            false => engine.adopt_normalizers(&folder.normalizers(epoch)?)?,
        }
    }
    Ok(is_whole)
}

impl Sample {
    fn choose(&self, class_blocks: u32) -> Result<Vec<u32>> {
        let mut chosen = Vec::from_iter(0..class_blocks);
        match self {
            Self::All => {}
            &Self::Random { blocks, seed } => {
                chosen.sort_by_key(|&block| hash_words(&[seed, block.into()]));
                chosen.truncate(blocks as usize);
            }
            Self::These(blocks) => chosen.clone_from(blocks),
        }
        chosen.sort_unstable();
        chosen.dedup();
        match chosen.last() {
            None => Err(Error::bad_input("an audit needs at least one class block")),
            Some(&last) if last >= class_blocks => Err(Error::bad_input(format!(
                "there is no class block {last}; the model has {class_blocks}, numbered from 0"
            ))),
            _ => Ok(chosen),
        }
    }
}

fn check_data(folder: &Folder, data: &Dataset) -> Result<()> {
    let (manifest, provenance) = (folder.manifest(), &folder.manifest().provenance);
    if data.hash() != provenance.data_hash {
        let of_table = |source: &DataSource| {
            Some(format!(
                "; the model has version {} of the table {}",
                source.table_version?, source.address
            ))
        };
        let tables = String::from_iter(provenance.sources.iter().filter_map(of_table));
        return Err(failed(format!(
            "the model was trained on data {} ({} rows), and this is data {} ({} rows){tables}",
            provenance.data_hash.short(),
            manifest.shape.rows,
            data.hash().short(),
            data.catalogue().shape().rows,
        )));
    }
    // The same rows in another format have no names for their columns.
    let [saved, found] = [folder.catalogue(), data.catalogue()];
    if saved.has_index_names()
        && found.has_index_names()
        && saved.index_names().ne(found.index_names())
    {
        return Err(failed("the names of the model's columns are not the data's"));
    }
    Ok(())
}

/// Fails unless the model's catalogue is the data's, with the columns and limits that it has `inherited`.
fn check_catalogue(folder: &Folder, data: &Dataset, inherited: &InheritedColumns) -> Result<()> {
    let expected = data.catalogue().for_job(&folder.manifest().provenance.config, inherited);
    if folder.catalogue().digest() != expected.digest() {
        return Err(failed("the model's labels and features are not the data's"));
    }
    if folder.catalogue().stats().limits != expected.stats().limits {
        return Err(failed("the limits of the model's columns are not those that the data gives"));
    }
    if folder.catalogue().stats().seen_spreads != expected.stats().seen_spreads {
        return Err(failed(
            "the spreads that the model records for its columns are not the data's",
        ));
    }
    Ok(())
}

/// Fails unless the stored schedule is the one that the data and the options give.
fn check_schedule(manifest: &Manifest, stored: &Schedule, schedule: &Schedule) -> Result<()> {
    let provenance = &manifest.provenance;
    let follows = stored == schedule
        && manifest.class_blocks.len() == schedule.layout().class_blocks() as usize
        && (manifest.block_width, manifest.penalty)
            == (schedule.layout().block_width, schedule.penalty())
        && (1..=schedule.epochs()).contains(&provenance.epoch)
        && manifest.losses.len() == provenance.epoch as usize;
    if follows {
        Ok(())
    } else {
        Err(failed("the manifest does not follow from its configuration"))
    }
}

/// Reads every class block, which checks it against the fingerprint, and fails unless the manifest's
/// figures for it are true. A list of checksums can be rewritten to suit a changed file.
fn check_saved_blocks(folder: &Folder) -> Result<()> {
    (0..).zip(&folder.manifest().class_blocks).try_for_each(|(index, entry)| {
        let BlockEntry { stored_rows: rows, nonzeros, squared_norm, .. } = *entry;
        let found = BlockSummary::of(&folder.block(index)?)?;
        if found != (BlockSummary { rows, nonzeros, squared_norm }) {
            return Err(Error::damaged(format!(
                "the manifest's figures for class block {index} are wrong"
            )));
        }
        Ok(())
    })
}

fn check_normalizers(folder: &Folder, engine: &mut Engine, epoch: u32) -> Result<()> {
    let (loss, saved) = (engine.finish_epoch(epoch)?, folder.normalizers(epoch)?);
    engine.each(folder.manifest().shape.example_blocks as usize, |index| {
        let index = index as u32;
        let recomputed = engine.normalizers(index)?;
        if saved.read(index, recomputed.len())? != recomputed {
            return Err(failed(format!(
                "epoch {epoch}'s normalizers are not what the data and the configuration give"
            )));
        }
        Ok(())
    })?;
    if loss != folder.manifest().losses[epoch as usize - 1] {
        return Err(failed(format!("epoch {epoch}'s loss was {loss}, not what the manifest says")));
    }
    Ok(())
}

/// Fails unless the recomputed blocks are, byte for byte, those from which the folder answers.
fn compare_blocks(folder: &Folder, engine: &Engine, class_blocks: &[u32]) -> Result<()> {
    let mut wrong = Vec::new();
    for &index in class_blocks {
        match folder.block(index)? {
            StoredBlock::Sparse(saved) if saved.as_bytes() == engine.block(index)?.as_bytes() => {}
            _ => wrong.push(index),
        }
    }
    wrong.first().map_or(Ok(()), |first| {
        Err(failed(format!(
            "class block {first} is not what the data, the configuration and the saved \
             normalizers give ({} of the checked blocks differ)",
            wrong.len()
        )))
    })
}
