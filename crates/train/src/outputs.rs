//! What becomes of each epoch: models, a checkpoint, validation, and a line in the report.

use std::{path::PathBuf, time::Instant};

use parking_lot::Mutex;
use rayon::prelude::*;
use rotamax_algorithm::{ClassBlock, Config, Normalizer, Schedule, fingerprint};
use rotamax_base::{Digest, Result};
use rotamax_data::Dataset;
use rotamax_model::{ModelWriter, squared_norm};

use crate::{
    EpochReport, Options,
    checkpoint::{Checkpoint, Identity},
    engine::LapEnd,
    validation::Validation,
};

/// Weights up to this size are checkpointed after every epoch, however short.
const CHEAP_CHECKPOINT_BYTES: u64 = 64 << 20;

/// About a second of one thread's work, in rows times class blocks. For larger weights, a
/// checkpoint that saved less than this would cost more than it could save.
const WORK_WORTH_SAVING: u64 = 10_000_000;

pub(crate) struct Outputs<'a> {
    schedule: &'a Schedule,
    config: &'a Config,
    data: &'a Dataset,
    options: &'a Options,
    pub validation: Option<Validation>,
    /// Present if any model is to be saved.
    pub checkpoint: Option<Checkpoint<'a>>,
    pub epochs: Vec<EpochReport>,
    current: Current,
}

/// The epoch that is being run.
struct Current {
    started: Instant,
    writers: Vec<ModelWriter>,
    digests: Mutex<Vec<Digest>>,
    squared_norms: Mutex<Vec<f64>>,
}

impl<'a> Outputs<'a> {
    /// Picks up after the last epoch that an earlier run of this job saved.
    pub fn open(
        schedule: &'a Schedule,
        config: &'a Config,
        data: &'a Dataset,
        options: &'a Options,
    ) -> Result<Self> {
        let read = || Validation::read(&options.validation, options.read.format, data.catalogue());
        let validation = (!options.validation.is_empty()).then(read).transpose()?;
        let keep_epochs = options.keep_epochs.as_ref().map(|path| path.display().to_string());
        let identity = Identity {
            data_hash: data.hash(),
            config: config.clone(),
            keep_epochs,
            reference: options.reference,
        };
        let class_blocks = schedule.layout().class_blocks;
        let (checkpoint, epochs) = match options.home() {
            Some(model) => {
                let (checkpoint, epochs) = Checkpoint::open(model, data, identity, class_blocks)?;
                (Some(checkpoint), epochs)
            }
            None => (None, Vec::new()),
        };
        let current = Current {
            started: Instant::now(),
            writers: Vec::new(),
            digests: Mutex::new(vec![Digest::default(); class_blocks as usize]),
            squared_norms: Mutex::new(vec![0.0; class_blocks as usize]),
        };
        Ok(Self { schedule, config, data, options, validation, checkpoint, epochs, current })
    }

    /// The number of the epoch that is being run, or is next.
    pub fn epoch(&self) -> u32 {
        self.epochs.len() as u32 + 1
    }

    pub fn begin_epoch(&mut self) -> Result<()> {
        let name = format!("epoch-{}", self.epoch());
        let kept = self.options.keep_epochs.as_ref().map(|folder| folder.join(name));
        let out = self.options.out.clone().filter(|_| self.is_last());
        let (catalogue, data_hash) = (self.data.catalogue(), self.data.hash());
        let create = |path: &PathBuf| ModelWriter::create(path, self.config, catalogue, data_hash);
        self.current.writers = kept.iter().chain(&out).map(create).collect::<Result<_>>()?;
        self.current.started = Instant::now();
        Ok(())
    }

    /// Ends the epoch, once every class block has been shown to [`LapEnd`].
    pub fn end_epoch(
        &mut self,
        loss: f64,
        normalizers: &dyn Fn(u32) -> Result<Vec<Normalizer>>,
    ) -> Result<&EpochReport> {
        let (epoch, is_checkpointed) = (self.epoch(), self.is_checkpointed());
        if let Some(checkpoint) = &self.checkpoint {
            checkpoint.write_normalizers(epoch, normalizers)?;
        }
        let penalty =
            self.current.squared_norms.lock().iter().sum::<f64>() * self.schedule.penalty() / 2.0;
        let validation = self.validation.as_ref().map(|rows| rows.finish(penalty)).transpose()?;
        let fingerprint = self.is_hashed().then(|| fingerprint(&self.current.digests.lock()));
        for writer in std::mem::take(&mut self.current.writers) {
            self.commit(writer, loss)?;
        }
        let seconds = self.current.started.elapsed().as_secs_f64();
        self.epochs.push(EpochReport { epoch, seconds, loss, fingerprint, validation });
        if let Some(checkpoint) = self.checkpoint.as_mut().filter(|_| is_checkpointed) {
            checkpoint.save(&self.epochs)?;
        }
        Ok(self.epochs.last().expect("it was just pushed"))
    }

    pub fn finish(self) -> Vec<EpochReport> {
        if let Some(checkpoint) = self.checkpoint {
            checkpoint.discard();
        }
        self.epochs
    }

    fn commit(&self, writer: ModelWriter, loss: f64) -> Result<()> {
        let history = self.checkpoint.as_ref().expect("a job that saves models has a checkpoint");
        (1..=self.epoch()).into_par_iter().try_for_each(|epoch| {
            let mut file = writer.normalizers(epoch)?;
            history.read_normalizers(epoch, |_, normalizers| file.push(normalizers))?;
            file.finish()
        })?;
        let losses: Vec<_> = self.epochs.iter().map(|epoch| epoch.loss).chain([loss]).collect();
        writer.commit(&losses).map(drop)
    }

    fn is_last(&self) -> bool {
        self.epoch() == self.schedule.epochs()
    }

    fn is_hashed(&self) -> bool {
        self.is_last() || self.options.keep_epochs.is_some()
    }

    fn is_checkpointed(&self) -> bool {
        let layout = self.schedule.layout();
        let class_blocks = u64::from(layout.class_blocks);
        let work = layout.shape.rows * class_blocks.div_ceil(rayon::current_num_threads() as u64);
        let is_due = layout.block_buffer_bytes * class_blocks <= CHEAP_CHECKPOINT_BYTES
            || u64::from(self.epoch()) % WORK_WORTH_SAVING.div_ceil(work) == 0;
        is_due && !self.is_last() && !self.options.reference
    }
}

impl LapEnd for Outputs<'_> {
    fn unpacked(&self, block: &ClassBlock) -> Result<()> {
        let index = block.index() as usize;
        let mut digest = None;
        for writer in &self.current.writers {
            digest = Some(writer.write_block(block)?);
        }
        if self.is_hashed() {
            let digest = digest.unwrap_or_else(|| block.digest());
            self.current.digests.lock()[index] = digest;
        }
        if let Some(validation) = &self.validation {
            validation.score(block);
            let squared_norm = squared_norm(block);
            self.current.squared_norms.lock()[index] = squared_norm;
        }
        Ok(())
    }

    fn packed(&self, class_block: u32, bytes: &[u8]) -> Result<()> {
        let checkpoint = self.checkpoint.as_ref().filter(|_| self.is_checkpointed());
        checkpoint.map_or(Ok(()), |saved| saved.write_block(self.epoch(), class_block, bytes))
    }
}
