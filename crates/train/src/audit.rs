//! Checks that a model is what its data and configuration give, by training part of it again.
//!
//! Given every epoch's normalizers, a class block does not depend on any other. So one block can
//! be recomputed alone, for its share of the job's arithmetic.

use std::path::{Path, PathBuf};

use bytemuck::cast_slice;
use parking_lot::Mutex;
use rotamax_algorithm::{ClassBlock, Kernel, Schedule};
use rotamax_base::{Digest, Error, ErrorKind, Result};
use rotamax_data::{Dataset, Format, ReadOptions};
use rotamax_kernel::hash_words;
use rotamax_model::{Folder, Manifest};
use serde::Serialize;

use crate::{
    Event, Machine, Progress, Source,
    budget::Budget,
    engine::{Engine, LapEnd},
    parent::{Parent, open_parent},
};

/// Which class blocks to recompute.
#[derive(Clone, Debug)]
pub enum Sample {
    /// And with them, the normalizers.
    All,
    /// The draw protects only if whoever made the model could not know the seed.
    Random {
        blocks: u32,
        seed: u64,
    },
    These(Vec<u32>),
}

#[derive(Clone, Debug)]
pub struct AuditOptions {
    pub sample: Sample,
    /// Of the data's files. The other read options are the model's.
    pub format: Format,
    pub machine: Machine,
    /// The parent, if the model was a warm start.
    pub warm_start: Option<PathBuf>,
}

/// What was checked, and found right. Anything wrong is an [`ErrorKind::AuditFailed`] instead.
#[derive(Clone, Debug, Serialize)]
pub struct AuditReport {
    pub fingerprint: Digest,
    pub data_hash: Digest,
    pub epoch: u32,
    pub class_blocks: u32,
    pub checked_blocks: Vec<u32>,
    pub normalizers_checked: bool,
}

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

fn check(
    model: &Path,
    source: Source,
    options: &AuditOptions,
    progress: Progress,
) -> Result<AuditReport> {
    let folder = Folder::open(model)?;
    let (manifest, provenance) = (folder.manifest(), &folder.manifest().provenance);
    let checked_blocks = options.sample.choose(manifest.layout().class_blocks)?;
    let parent = open_parent(options.warm_start.as_deref(), provenance.config.parent)?;
    let parent = parent.filter(|_| provenance.config.parent.is_some());
    folder.verify()?;

    let (budget, scratch) = (Budget::new(options.machine.memory_bytes)?, std::env::temp_dir());
    let read = ReadOptions { format: options.format, ..folder.catalogue().options().clone() };
    let data = source.ingest(&read, Default::default(), &budget, &scratch, progress)?;
    let schedule = Schedule::new(&provenance.config, data.catalogue().stats())?
        .with_kernel(options.machine.kernel.unwrap_or_else(Kernel::fastest));
    check_inputs(&folder, &data, &schedule)?;

    let layout = schedule.layout();
    let parent = parent.map(|folder| Parent::new(folder, data.catalogue())).transpose()?;
    // A stored block is read beside its buffer.
    let held_bytes = folder.catalogue().memory_bytes() as u64 + 2 * layout.block_buffer_bytes;
    let plan = budget.plan(&data, &layout, parent.as_ref(), held_bytes)?;
    let engine = Engine::new(&schedule, &data, parent.as_ref(), plan, &scratch)?;
    check_stored_blocks(&folder, &engine, &checked_blocks)?;

    progress(Event::Started { layout, epochs: provenance.epoch, resumed_epoch: 0 })?;
    let normalizers_checked = train_again(&folder, &data, &engine, &checked_blocks, progress)?;
    Ok(AuditReport {
        fingerprint: provenance.fingerprint,
        data_hash: data.hash(),
        epoch: provenance.epoch,
        class_blocks: layout.class_blocks,
        checked_blocks,
        normalizers_checked,
    })
}

/// Returns whether the normalizers were checked too, which takes every class block. Otherwise the
/// saved ones are taken on trust.
fn train_again(
    folder: &Folder,
    data: &Dataset,
    engine: &Engine,
    class_blocks: &[u32],
    progress: Progress,
) -> Result<bool> {
    let manifest = folder.manifest();
    let is_whole = class_blocks.len() == manifest.class_blocks.len();
    for epoch in 1..=manifest.provenance.epoch {
        let comparison = Comparison { manifest, epoch, wrong: Mutex::default() };
        engine.run_laps(epoch, class_blocks, &comparison, progress)?;
        comparison.finish()?;
        match is_whole {
            true => check_normalizers(folder, engine, epoch)?,
            false => adopt_normalizers(folder, data, engine, epoch)?,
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

fn check_inputs(folder: &Folder, data: &Dataset, schedule: &Schedule) -> Result<()> {
    let (manifest, provenance) = (folder.manifest(), &folder.manifest().provenance);
    if data.hash() != provenance.data_hash {
        return Err(failed(format!(
            "the model was trained on data {} ({} rows), and this is data {} ({} rows)",
            provenance.data_hash.short(),
            manifest.shape.rows,
            data.hash().short(),
            data.catalogue().shape().rows,
        )));
    }
    if folder.catalogue().digest() != data.catalogue().digest() {
        return Err(failed("the model's labels and features are not the data's"));
    }
    let follows = manifest.layout() == schedule.layout()
        && (1..=schedule.epochs()).contains(&provenance.epoch)
        && manifest.losses.len() == provenance.epoch as usize;
    if follows {
        Ok(())
    } else {
        Err(failed("the manifest does not follow from its configuration"))
    }
}

/// A checksum list can be rewritten to suit a changed file, so the weights are hashed afresh.
fn check_stored_blocks(folder: &Folder, engine: &Engine, class_blocks: &[u32]) -> Result<()> {
    class_blocks.iter().try_for_each(|&index| {
        engine.with_buffer(|buffer| {
            let block = folder.class_block(index, buffer)?;
            if block.digest() != folder.manifest().class_blocks[index as usize].digest {
                return Err(failed(format!(
                    "class block {index} is not the one that the manifest names"
                )));
            }
            Ok(block.into_buffer())
        })
    })
}

fn check_normalizers(folder: &Folder, engine: &Engine, epoch: u32) -> Result<()> {
    let (loss, saved) = (engine.finish_epoch()?, folder.normalizers(epoch)?);
    engine.each(folder.manifest().shape.example_blocks, |index| {
        let (saved, recomputed) = (saved.read(index)?, engine.normalizers.read(index)?);
        if cast_slice::<_, u8>(&saved) != cast_slice::<_, u8>(&recomputed) {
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

fn adopt_normalizers(folder: &Folder, data: &Dataset, engine: &Engine, epoch: u32) -> Result<()> {
    let saved = folder.normalizers(epoch)?;
    engine.each(folder.manifest().shape.example_blocks, |index| {
        let normalizers = saved.read(index)?;
        if normalizers.len() != data.block_rows(index) {
            return Err(failed(format!("epoch {epoch}'s normalizers are for other rows")));
        }
        engine.normalizers.write(index, &normalizers)
    })
}

/// Holds recomputed blocks against the manifest, if this is the model's epoch.
struct Comparison<'a> {
    manifest: &'a Manifest,
    epoch: u32,
    wrong: Mutex<Vec<u32>>,
}

impl LapEnd for Comparison<'_> {
    fn unpacked(&self, block: &ClassBlock) -> Result<()> {
        let named = self.manifest.class_blocks[block.index() as usize].digest;
        if self.epoch == self.manifest.provenance.epoch && block.digest() != named {
            self.wrong.lock().push(block.index());
        }
        Ok(())
    }
}

impl Comparison<'_> {
    fn finish(self) -> Result<()> {
        let wrong = self.wrong.into_inner();
        wrong.iter().min().map_or(Ok(()), |first| {
            Err(failed(format!(
                "class block {first} is not what the data, the configuration and the saved \
                 normalizers give ({} of the checked blocks differ)",
                wrong.len()
            )))
        })
    }
}
