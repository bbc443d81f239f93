//! What a caller gives to [`train`](crate::train), hears while it runs, and gets back.

use std::{
    num::NonZero,
    path::{Path, PathBuf},
};

use rotamax_algorithm::{Kernel, Layout};
use rotamax_base::{Digest, Error, ErrorKind, Result};
use rotamax_data::{Bounds, ReadOptions, Step};
use rotamax_model::{Metrics, ModelWriter};
use serde::{Deserialize, Serialize};

/// How much of this machine to use. None of it changes the bits.
#[derive(Clone, Copy, Debug, Default)]
pub struct Machine {
    /// By default, one for each core.
    pub threads: Option<NonZero<usize>>,
    /// For the whole process. What does not fit streams from disk. By default, most of what is free.
    pub memory_bytes: Option<u64>,
    /// By default, the fastest.
    pub kernel: Option<Kernel>,
}

impl Machine {
    pub(crate) fn thread_pool(&self) -> Result<rayon::ThreadPool> {
        let cores = || std::thread::available_parallelism().ok();
        let threads = self.threads.or_else(cores).map_or(1, NonZero::get);
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build();
        pool.map_err(|error| Error::new(ErrorKind::Io, error).at("starting threads"))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Options {
    pub read: ReadOptions,
    /// The job is refused if these would not fit in memory, and fails if its data passes them.
    pub bounds: Bounds,
    pub machine: Machine,
    /// Where the model goes. Without it none is saved, and the job cannot be resumed.
    pub out: Option<PathBuf>,
    /// A folder to hold every epoch's model, as `epoch-1`, `epoch-2` and so on.
    pub keep_epochs: Option<PathBuf>,
    /// Held-out rows, to be evaluated after each epoch.
    pub validation: Vec<PathBuf>,
    /// The model to start from. Its fingerprint becomes the configuration's `parent`.
    pub warm_start: Option<PathBuf>,
    /// Run [`rotamax_algorithm::reference`] instead of the trainer.
    pub reference: bool,
}

impl Options {
    /// The same options with their folders resolved. The model is saved last, so whatever would
    /// stop that must be found now.
    pub(crate) fn checked(&self) -> Result<Self> {
        self.out.as_deref().map_or(Ok(()), ModelWriter::check_destination)?;
        let resolve =
            |path: &Option<PathBuf>| path.as_deref().map(ModelWriter::resolve).transpose();
        let (out, keep_epochs) = (resolve(&self.out)?, resolve(&self.keep_epochs)?);
        if let (Some(out), Some(kept)) = (&out, &keep_epochs) {
            let within = out.strip_prefix(kept).ok().and_then(Path::to_str);
            if kept.starts_with(out) || within.is_some_and(|name| name.starts_with("epoch-")) {
                return Err(Error::bad_input(
                    "--out and --keep-epochs would write over each other; give each its own folder",
                ));
            }
        }
        Ok(Self { out, keep_epochs, ..self.clone() })
    }

    /// The folder that the checkpoint and the scratch files go beside, if anything is saved.
    pub(crate) fn home(&self) -> Option<&Path> {
        self.out.as_deref().or(self.keep_epochs.as_deref())
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Event<'a> {
    /// This share of a step of ingest is done.
    Ingest(Step, f64),
    /// The epochs after `resumed_epoch` are about to be run.
    Started {
        layout: &'a Layout,
        epochs: u32,
        resumed_epoch: u32,
    },
    /// This share of an epoch's tiles is done. It comes after every few tiles.
    Tiles {
        epoch: u32,
        share: f64,
    },
    Epoch(&'a EpochReport),
}

/// Called from any thread. An error from it stops the job, which returns that error.
pub type Progress<'a> = &'a (dyn Fn(Event) -> Result<()> + Sync);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EpochReport {
    pub epoch: u32,
    pub seconds: f64,
    /// The mean log-loss on the training rows, each scored just before it was learnt from.
    pub loss: f64,
    /// Present for the last epoch, and for those that were kept.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fingerprint: Option<Digest>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub validation: Option<Metrics>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub committed_epoch: u32,
    pub fingerprint: Digest,
    pub data_hash: Digest,
    pub rows: u64,
    pub features: u32,
    pub classes: u32,
    pub class_blocks: u32,
    /// The `C` that was used, which by default follows from the data.
    #[serde(rename = "C")]
    pub c: f64,
    /// The epochs up to this one were run by an earlier, interrupted call.
    pub resumed_epoch: u32,
    pub ingest_seconds: f64,
    /// What looks like a mistake in the data.
    pub warnings: Vec<String>,
    /// If features of text were chosen from the data, the flags that would give the same ones.
    pub chosen_features: Option<String>,
    /// The rows that could not be read.
    #[serde(flatten)]
    pub bad_rows: rotamax_data::BadRows,
    pub epochs: Vec<EpochReport>,
}
