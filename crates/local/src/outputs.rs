//! Saves, validates and reports each epoch as it ends.

use std::{
    borrow::Cow,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use rotamax_algorithm::{Config, InheritedColumns, Schedule, fingerprint};
use rotamax_base::{Digest, Result, guard};
use rotamax_features::Catalogue;
use rotamax_ingest::Dataset;
use rotamax_model::ModelWriter;

use crate::{
    EpochReport, Options,
    checkpoint::{Checkpoint, EpochState, Identity, kept_path},
    engine::{each, map},
    validation::Validation,
};

/// A checkpoint that takes no longer than this is made after every epoch.
const CHEAP_CHECKPOINT: Duration = Duration::from_millis(2);
/// A slower checkpoint is made only after training has taken this many times as long as it will.
const WORK_FOR_EACH_CHECKPOINT: u32 = 50;

/// A guess at how fast a checkpoint is written, in bytes a second.
const CHECKPOINT_SPEED: f64 = 1e9;

/// Everything that a job writes or reports, and the epochs that it has finished.
pub(crate) struct Outputs<'a> {
    schedule: &'a Schedule,
    config: &'a Config,
    data: &'a Dataset,
    /// The model's catalogue.
    catalogue: Cow<'a, Catalogue>,
    options: &'a Options,
    pub validation: Option<Validation>,
    /// The checkpoint, which exists if any model is to be saved.
    pub checkpoint: Option<Checkpoint<'a>>,
    pub epochs: Vec<EpochReport>,
    epoch_started: Instant,
    last_checkpoint: Instant,
    /// The folder of the last epoch that this run has kept.
    last_kept: Option<PathBuf>,
}

impl<'a> Outputs<'a> {
    /// Reads the held-out rows and opens the checkpoint. If an earlier run of this job saved some
    /// epochs, they count as finished. `room_bytes` is the memory that the rows may take.
    pub fn open(
        schedule: &'a Schedule,
        config: &'a Config,
        (data, inherited): (&'a Dataset, &InheritedColumns),
        options: &'a Options,
        room_bytes: u64,
    ) -> Result<Self> {
        if let (Some(all), Some(parent)) = (&options.keep_epochs, &options.warm_start) {
            // A job that had replaced its parent could be neither resumed nor audited.
            let check = |epoch| guard::check_not_input(&kept_path(all, epoch), &[parent]);
            (1..=schedule.epochs()).try_for_each(check).map_err(|it| it.at("--keep-epochs"))?;
        }
        let catalogue = data.catalogue().for_job(config, inherited);
        let read = || Validation::read(&options.validation, &options.read, &catalogue, room_bytes);
        let validation = (!options.validation.is_empty()).then(read).transpose()?;
        let held_out = validation.as_ref().map(Validation::digest);
        let keep_epochs = options.keep_epochs.as_ref().map(|path| path.display().to_string());
        let identity = Identity {
            data_hash: data.hash(),
            config: config.clone(),
            schedule: Digest::of(&schedule.to_bytes()),
            names: (config.parent.is_some() && catalogue.has_index_names()).then(|| {
                (catalogue.header().prediction_digest(), catalogue.options().same_indices)
            }),
            label_map: catalogue.options().label_map.digest(),
            keep_epochs,
            reference: options.reference,
        };
        let (checkpoint, epochs) = match options.home() {
            Some(model) => {
                let (checkpoint, epochs) = Checkpoint::open(&model, schedule, identity, held_out)?;
                (Some(checkpoint), epochs)
            }
            None => (None, Vec::new()),
        };
        let (epoch_started, last_checkpoint) = (Instant::now(), Instant::now());
        Ok(Self {
            schedule,
            config,
            data,
            catalogue,
            options,
            validation,
            checkpoint,
            epochs,
            epoch_started,
            last_checkpoint,
            last_kept: None,
        })
    }

    /// Returns the number of the epoch that is being run, or is next.
    pub fn epoch(&self) -> u32 {
        self.epochs.len() as u32 + 1
    }

    /// Starts the clock of the first epoch. Each later one starts when the one before has ended.
    pub fn start_clock(&mut self) {
        self.epoch_started = Instant::now();
    }

    /// Saves and reports whatever is wanted of the epoch that has just ended.
    pub fn end_epoch(&mut self, state: &EpochState) -> Result<&EpochReport> {
        let (epoch, class_blocks) = (self.epoch(), self.schedule.layout().class_blocks());
        let is_last = epoch == self.schedule.epochs();
        if let Some(checkpoint) = &mut self.checkpoint {
            checkpoint.write_normalizers(state).map_err(|error| checkpoint.explain(error))?;
        }
        let evaluate = |rows: &Validation| rows.evaluate(self.schedule, state);
        let validation = self.validation.as_ref().map(evaluate).transpose()?;

        let mut model_name = None;
        if let Some(all) = &self.options.keep_epochs {
            let path = kept_path(all, epoch);
            model_name = Some(self.save_model(&path, self.last_kept.as_deref(), state)?);
            self.last_kept = Some(path);
        }
        if let Some(path) = self.options.out.as_ref().filter(|_| is_last) {
            model_name = Some(self.save_model(path, None, state)?);
        }
        if is_last && model_name.is_none() {
            let digest = |&index: &u32| Ok((state.block)(index)?.digest());
            let digests = map(state.workers, &Vec::from_iter(0..class_blocks), digest)?;
            model_name = Some(fingerprint(Some(self.catalogue.prediction_digest()), &digests));
        }

        let seconds = self.epoch_started.elapsed().as_secs_f64();
        self.epochs.push(EpochReport {
            epoch,
            seconds,
            loss: state.loss,
            fingerprint: model_name,
            validation,
        });
        self.epoch_started = Instant::now();
        let cost = Duration::from_secs_f64(state.model_bytes as f64 / CHECKPOINT_SPEED);
        let is_due = cost <= CHEAP_CHECKPOINT
            || self.last_checkpoint.elapsed() >= cost * WORK_FOR_EACH_CHECKPOINT;
        if let Some(checkpoint) = &mut self.checkpoint
            && is_due
            && !is_last
            && !self.options.reference
        {
            checkpoint.save(&self.epochs, state).map_err(|error| checkpoint.explain(error))?;
            self.last_checkpoint = Instant::now();
        }
        Ok(self.epochs.last().expect("it was just pushed"))
    }

    pub fn finish(self) -> Vec<EpochReport> {
        if let Some(checkpoint) = self.checkpoint {
            checkpoint.discard();
        }
        self.epochs
    }

    /// Saves the model at `path`, and returns its fingerprint. Normalizers that the earlier model
    /// `sibling` has too are shared with it by hard links.
    fn save_model(
        &self,
        path: &Path,
        sibling: Option<&Path>,
        state: &EpochState,
    ) -> Result<Digest> {
        let history = self.checkpoint.as_ref().expect("a job that saves models has a checkpoint");
        let epochs = self.epoch() as usize;
        let write_the_rest = |writer: &ModelWriter| {
            state.write_blocks(writer)?;
            each(state.workers, epochs, |_, number| {
                let epoch = number as u32 + 1;
                writer.link_normalizers(epoch, history.normalizer_files(epoch), sibling)
            })
        };
        let (model, data_hash) = ((self.schedule, &*self.catalogue), self.data.hash());
        let writer =
            ModelWriter::create_while(path, self.config, model, data_hash, write_the_rest)?
                .with_sources(&self.data.report().sources);
        let losses = Vec::from_iter(self.epochs.iter().map(|epoch| epoch.loss).chain([state.loss]));
        Ok(writer.commit(&losses)?.provenance.fingerprint)
    }
}
