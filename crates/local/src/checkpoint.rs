//! The work folder in `.MODEL.resume`, which holds what an interrupted job needs in order to resume.
//!
//! ```text
//! normalizers-E[-N]   for every finished epoch: the files that the model will link to
//! checkpoint/         a model's folder with the class blocks of one epoch, and the job's progress
//! ```
//!
//! Files are synced only after a long stretch of training, since syncing would slow short epochs.
//! Every file is checked before a job resumes, so at worst a power cut makes the job start again.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use rayon::prelude::*;
use rotamax_algorithm::{
    ClassBlock, Config, Normalizer, RECIPE, Schedule, pack_normalizers, program_with_recipe,
};
use rotamax_base::{Digest, Error, Result, guard::WorkFolder};
use rotamax_model::{
    Division, Durability, Folder, ModelWriter, NormalizerReader, NormalizerWriter, SavedBlocks,
};
use serde::{Deserialize, Serialize};

use crate::{
    EpochReport, at,
    engine::{each, map},
};

const RESUME: &str = "resume";
const CHECKPOINT: &str = "checkpoint";
const NORMALIZERS: &str = "normalizers-";

/// A checkpoint that saves at least this much work is synced before the one that it replaces is
/// removed.
const SECONDS_WORTH_SYNCING: f64 = 60.0;

/// Each thread packs about this many example blocks' normalizers before they are written.
const PACKED_PER_THREAD: usize = 4;

/// What identifies a job. A checkpoint is used only by a job with the same identity.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub data_hash: Digest,
    pub config: Config,
    /// The hash of the schedule.
    pub schedule: Digest,
    /// For a warm start whose columns have names, a hash that covers them, and `same_indices`. They
    /// decide which of the parent's weights it takes, but the data's hash does not cover them.
    pub names: Option<(Digest, bool)>,
    /// The hash of the label map, which decides whose weights a merged class starts from.
    pub label_map: Option<Digest>,
    pub keep_epochs: Option<String>,
    /// Whether the job runs the reference, which must never resume from the trainer's weights.
    pub reference: bool,
}

/// What a checkpoint holds besides its class blocks.
#[derive(Serialize, Deserialize)]
struct Progress {
    identity: Identity,
    epochs: Vec<EpochReport>,
    /// The hash of the held-out rows that the epochs' figures are from.
    held_out: Option<Digest>,
    /// The hash of each file of normalizers, epoch after epoch.
    normalizers: Vec<Digest>,
    /// Whether this checkpoint was synced. Once one has been, each that replaces it must be too.
    is_synced: bool,
}

/// The folder in which a job keeps its normalizers and its last checkpoint. The folder is locked
/// while this value exists.
pub(crate) struct Checkpoint<'a> {
    work: WorkFolder,
    schedule: &'a Schedule,
    division: Division,
    /// The progress so far. Its `epochs` are those that are saved, but later epochs' normalizers
    /// may have been written too.
    progress: Progress,
}

impl<'a> Checkpoint<'a> {
    /// Fails if a checkpoint could not be kept for the model that will be at `model`, or if that
    /// would delete the checkpoint of a release with another recipe.
    pub fn check_place(model: &Path) -> Result<()> {
        WorkFolder::check_beside(model, RESUME)?;
        let outer = WorkFolder::outer_beside(model, RESUME);
        let runs = fs::read_dir(&outer).into_iter().flatten().flatten().map(|entry| entry.path());
        let mut saved = runs.chain([outer.clone()]).filter_map(|run| recipe_and_epoch(&run));
        let Some((recipe, epoch)) = saved.find(|&(recipe, _)| recipe != RECIPE) else {
            return Ok(());
        };
        Err(Error::bad_input(format!(
            "an interrupted job has saved epoch {epoch} here with recipe {recipe}, and this release \
             has recipe {RECIPE}. To finish that job, run its command again with {}. To start \
             afresh, remove this folder",
            program_with_recipe(recipe)
        ))
        .at(outer.display()))
    }

    /// Opens the checkpoint of the model that will be at `model`. Also returns the epochs that an
    /// earlier run of this job saved, if there was one.
    pub fn open(
        model: &Path,
        schedule: &'a Schedule,
        identity: Identity,
        held_out: Option<Digest>,
    ) -> Result<(Self, Vec<EpochReport>)> {
        let work = WorkFolder::beside(model, RESUME, is_ours)?;
        let (epochs, normalizers, is_synced) = Default::default();
        let division = Division::of(&identity.config, schedule);
        let progress = Progress { identity, epochs, held_out, normalizers, is_synced };
        let mut checkpoint = Self { work, schedule, division, progress };
        if checkpoint.work.path().join(CHECKPOINT).exists() {
            match checkpoint.load().map_err(|error| checkpoint.explain(error)) {
                Ok(progress) => checkpoint.progress = progress,
                Err(why) => tracing::warn!("an interrupted job is not resumed: {why}"),
            }
        }
        let removed = checkpoint.remove_unsaved().map_err(at(checkpoint.work.path()));
        removed.map_err(|error| checkpoint.explain(error))?;
        let epochs = checkpoint.progress.epochs.clone();
        Ok((checkpoint, epochs))
    }

    fn load(&self) -> Result<Progress> {
        let saved = self.blocks()?;
        let mut progress: Progress =
            serde_json::from_slice(&saved.progress()?).map_err(Error::damaged)?;
        if progress.identity != self.progress.identity {
            return Err(Error::bad_input("it had different data or options"));
        }
        if let Some(all) = &progress.identity.keep_epochs {
            progress.epochs.iter().try_for_each(|epoch| check_kept(Path::new(all), epoch))?;
        }
        if progress.held_out != self.progress.held_out {
            progress.held_out = self.progress.held_out;
            progress.epochs.iter_mut().for_each(|epoch| epoch.validation = None);
        }
        saved.verify()?;
        let paths = Vec::from_iter(self.paths_up_to(progress.epochs.len()));
        if paths.len() != progress.normalizers.len() {
            return Err(Error::damaged("it has other files of normalizers"));
        }
        let check =
            |(path, &digest): (&PathBuf, _)| NormalizerReader::check_file(path, digest).map(drop);
        paths.par_iter().zip(&progress.normalizers).try_for_each(check).map(|()| progress)
    }

    /// Makes an error from any of these methods fit to show.
    pub fn explain(&self, error: Error) -> Error {
        self.work.explain(error)
    }

    /// Opens the class blocks of the saved epoch.
    pub fn blocks(&self) -> Result<SavedBlocks> {
        SavedBlocks::open(&self.work.path().join(CHECKPOINT))
    }

    /// Opens the normalizers that a finished epoch ended with.
    pub fn normalizers(&self, epoch: u32) -> Result<NormalizerReader> {
        NormalizerReader::open(&self.normalizer_files(epoch), self.division)
    }

    /// Returns the path and the hash of each of a finished epoch's files of normalizers.
    pub fn normalizer_files(&self, epoch: u32) -> Vec<(PathBuf, Digest)> {
        let first = (epoch - 1) * self.division.normalizer_files();
        let digests = self.progress.normalizers[first as usize..].iter().copied();
        self.paths_of(epoch).zip(digests).collect()
    }

    /// Writes the normalizers that an epoch has ended with. Call it for each epoch in turn.
    pub fn write_normalizers(&mut self, state: &EpochState) -> Result<()> {
        let epoch = self.progress.normalizers.len() as u32 / self.division.normalizer_files() + 1;
        let mut file = NormalizerWriter::create(self.paths_of(epoch).collect(), self.division)?;
        let pack = |&block: &u32| Ok(pack_normalizers(&(state.normalizers)(block)?));
        let all = Vec::from_iter(0..self.schedule.layout().shape.example_blocks);
        for blocks in all.chunks(PACKED_PER_THREAD * state.workers) {
            map(state.workers, blocks, pack)?.iter().try_for_each(|packed| file.push(packed))?;
        }
        self.progress.normalizers.extend(file.finish()?);
        Ok(())
    }

    /// Makes the last of `epochs`, whose normalizers have been written, the one to resume from.
    pub fn save(&mut self, epochs: &[EpochReport], state: &EpochState) -> Result<()> {
        let seconds: f64 = epochs[self.progress.epochs.len()..].iter().map(|it| it.seconds).sum();
        let is_synced = self.progress.is_synced || seconds >= SECONDS_WORTH_SYNCING;
        if is_synced {
            let sync = |path: PathBuf| File::open(&path)?.sync_all();
            let paths = Vec::from_iter(self.paths_up_to(epochs.len()));
            paths.into_par_iter().try_for_each(sync).map_err(at(self.work.path()))?;
        }
        let Progress { identity, held_out, normalizers, .. } = &self.progress;
        let (identity, held_out, normalizers) = (identity.clone(), *held_out, normalizers.clone());
        let progress =
            Progress { identity, epochs: epochs.to_vec(), held_out, normalizers, is_synced };
        let durability = if is_synced { Durability::Synced } else { Durability::Unsynced };
        let writer = ModelWriter::checkpoint(
            (&self.work.path().join(CHECKPOINT), durability),
            &progress.identity.config,
            self.schedule,
            progress.identity.data_hash,
            &serde_json::to_vec(&progress).expect("its keys are strings"),
        )?;
        state.write_blocks(&writer)?;
        writer.commit(&Vec::from_iter(epochs.iter().map(|epoch| epoch.loss)))?;
        self.progress = progress;
        Ok(())
    }

    /// Removes the folder, because the job is done. With no saved epoch to keep, `drop` removes
    /// everything.
    pub fn discard(mut self) {
        self.progress.epochs.clear();
    }

    fn remove_unsaved(&self) -> io::Result<()> {
        let saved_epoch = self.progress.epochs.len();
        let mut needed = Vec::from_iter(self.paths_up_to(saved_epoch));
        needed.extend((saved_epoch > 0).then(|| self.work.path().join(CHECKPOINT)));
        needed.sort();
        self.work
            .remove_all_but(|path| needed.binary_search_by(|it| it.as_path().cmp(path)).is_ok())
    }

    /// Returns the paths of one epoch's files of normalizers.
    fn paths_of(&self, epoch: u32) -> impl Iterator<Item = PathBuf> {
        (0..self.division.normalizer_files()).map(move |number| match number {
            0 => self.work.path().join(format!("{NORMALIZERS}{epoch}")),
            _ => self.work.path().join(format!("{NORMALIZERS}{epoch}-{number}")),
        })
    }

    fn paths_up_to(&self, epochs: usize) -> impl Iterator<Item = PathBuf> {
        (1..=epochs as u32).flat_map(|epoch| self.paths_of(epoch))
    }
}

impl Drop for Checkpoint<'_> {
    /// Leaves either a complete checkpoint or nothing. If that fails, the next run cleans up.
    fn drop(&mut self) {
        if !self.progress.epochs.is_empty() {
            self.work.keep();
            let _ = self.remove_unsaved();
        }
    }
}

/// Returns the recipe and the last epoch of the checkpoint in a work folder, whichever release wrote it.
fn recipe_and_epoch(work: &Path) -> Option<(u32, usize)> {
    let json = fs::read(work.join(CHECKPOINT).join("progress.json")).ok()?;
    let progress: serde_json::Value = serde_json::from_slice(&json).ok()?;
    let recipe = u32::deserialize(&progress["identity"]["config"]["recipe"]).ok()?;
    Some((recipe, progress["epochs"].as_array()?.len()))
}

/// Whether a checkpoint's folder may have an entry with this name.
fn is_ours(name: &str) -> bool {
    let are_numbers = |it: &str| it.splitn(2, '-').all(|it| it.parse::<u32>().is_ok());
    name.strip_prefix(NORMALIZERS).is_some_and(are_numbers)
        || [CHECKPOINT, ".checkpoint.partial"].contains(&name)
}

/// Returns where `--keep-epochs` keeps an epoch's model.
pub(crate) fn kept_path(all: &Path, epoch: u32) -> PathBuf {
    all.join(format!("epoch-{epoch}"))
}

/// Fails unless the model that was kept for this epoch is still there.
fn check_kept(all: &Path, epoch: &EpochReport) -> Result<()> {
    let path = kept_path(all, epoch.epoch);
    match Some(Folder::open(&path)?.manifest().provenance.fingerprint) == epoch.fingerprint {
        true => Ok(()),
        false => Err(Error::bad_input("it is now another job's model").at(path.display())),
    }
}

/// A view of the model at the end of an epoch, whether the engine or the reference holds it.
pub(crate) struct EpochState<'a> {
    /// The epoch's mean training loss.
    pub loss: f64,
    /// Returns a class block by its index.
    pub block: &'a (dyn Fn(u32) -> Result<Arc<ClassBlock>> + Sync),
    /// Returns an example block's normalizers by its index.
    pub normalizers: &'a (dyn Fn(u32) -> Result<Vec<Normalizer>> + Sync),
    /// The size of all class blocks together.
    pub model_bytes: u64,
    /// How many threads may each hold a class block at the same time.
    pub workers: usize,
}

impl EpochState<'_> {
    /// Gives every class block to `writer`.
    pub fn write_blocks(&self, writer: &ModelWriter) -> Result<()> {
        let runs = writer.runs_of_blocks();
        each(self.workers, runs.len(), |_, run| {
            runs[run]
                .clone()
                .try_for_each(|index| writer.write_block(&*(self.block)(index)?).map(drop))
        })
    }
}
