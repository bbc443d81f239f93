//! The options of [`train`](crate::train), the events that it reports while it runs, and its
//! result.

use std::{
    num::NonZero,
    path::{Path, PathBuf},
};

use rotamax_algorithm::{Findings, Kernel, Layout};
use rotamax_base::{Digest, Error, ErrorKind, Result, address::is_address};
use rotamax_ingest::{Bounds, Step};
use rotamax_model::{Metrics, ModelWriter};
use rotamax_sources::ReadOptions;
use serde::{Deserialize, Serialize};

/// How much of this machine to use. None of it changes the model.
#[derive(Clone, Copy, Debug, Default)]
pub struct Machine {
    /// How many threads to use. The default is one for each core.
    pub threads: Option<NonZero<usize>>,
    /// The memory budget of the whole process. What does not fit streams from disk. The default is
    /// most of the free memory.
    pub memory_bytes: Option<u64>,
    /// The instruction set for the hot loops. The default is the fastest that the processor has.
    pub kernel: Option<Kernel>,
}

impl Machine {
    pub(crate) fn thread_pool(&self) -> Result<rayon::ThreadPool> {
        let cores = || std::thread::available_parallelism().ok();
        let threads = self.threads.or_else(cores).map_or(1, NonZero::get);
        let stopped = rotamax_base::interruption::Interruption::of_this_thread();
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads);
        let pool = pool.start_handler(move |_| stopped.adopt_this_thread()).build();
        pool.map_err(|error| Error::new(ErrorKind::Io, error).at("starting threads"))
    }
}

/// All that a job on this machine takes besides its rows and its [`rotamax_algorithm::Config`].
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// How the rows are read and turned into features.
    pub read: ReadOptions,
    /// The declared size of the data. The job is refused if that would not fit in memory, and fails
    /// if its data exceeds it.
    pub bounds: Bounds,
    /// How much of this machine to use.
    pub machine: Machine,
    /// Where the model goes. Without it none is saved, and the job cannot be resumed.
    pub out: Option<PathBuf>,
    /// A folder to hold every epoch's model, as `epoch-1`, `epoch-2` and so on.
    pub keep_epochs: Option<PathBuf>,
    /// Files of held-out rows, which are evaluated after each epoch.
    pub validation: Vec<PathBuf>,
    /// The model to start from. Its fingerprint becomes the configuration's `parent`.
    pub warm_start: Option<PathBuf>,
    /// Whether to run [`rotamax_algorithm::reference`] instead of the parallel trainer.
    // Off by default. `--reference` in crates/cli/src/commands/train.rs says what it gains, why it
    // is off and when to turn it on, and names the journal entry.
    pub reference: bool,
}

impl Options {
    /// Returns the same options with their folders resolved. Fails if the model could not be saved
    /// there, which is better found before training than after it.
    pub(crate) fn checked(&self) -> Result<Self> {
        self.out.as_deref().map_or(Ok(()), ModelWriter::check_destination)?;
        match self.keep_epochs.as_ref().map(|kept| kept.join("epoch-1")) {
            Some(first) if is_address(&first) => ModelWriter::check_destination(&first)?,
            Some(first) => rotamax_model::check_output_place(&first)?,
            None => {}
        }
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

    /// Returns the folder that the checkpoint and the scratch files go beside, if any model is
    /// saved.
    pub(crate) fn home(&self) -> Option<PathBuf> {
        self.out.as_deref().or(self.keep_epochs.as_deref()).map(ModelWriter::local_stand_in)
    }
}

/// A step in a job's progress, which is given to a [`Progress`] callback.
#[derive(Clone, Copy, Debug)]
pub enum Event<'a> {
    /// This share of a step of ingest is done.
    Ingest(Step, f64),
    /// The data has been read, and training is about to start.
    Started {
        /// The size of the data, and how it is cut into blocks.
        layout: &'a Layout,
        /// The number of the last epoch.
        epochs: u32,
        /// The last epoch that an earlier run saved, or 0. Training starts with the next.
        resumed_epoch: u32,
    },
    /// Some more of an epoch's tiles are done. It is reported after every few tiles.
    Tiles {
        /// The epoch that is being run.
        epoch: u32,
        /// The share of its tiles that is done, from 0 to 1.
        share: f64,
    },
    /// An epoch has ended.
    Epoch(&'a EpochReport),
}

/// A callback that is told of a job's progress, from any thread. If it returns an error, the job
/// stops and returns that error.
pub type Progress<'a> = &'a (dyn Fn(Event) -> Result<()> + Sync);

/// The figures of one finished epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EpochReport {
    /// The epoch's number, from 1.
    pub epoch: u32,
    /// The wall time that it took, including validation and saving its model.
    pub seconds: f64,
    /// The mean log-loss on the training rows, each scored just before it was learnt from.
    #[serde(deserialize_with = "rotamax_base::json_number::one")]
    pub loss: f64,
    /// The model's fingerprint, for the last epoch and for those that were kept.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fingerprint: Option<Digest>,
    /// The figures on the held-out rows, if there are any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub validation: Option<Metrics>,
}

/// The result of a job that has finished.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The number of the last epoch.
    pub committed_epoch: u32,
    /// The fingerprint of the final model.
    pub fingerprint: Digest,
    /// The hash of the training rows.
    pub data_hash: Digest,
    /// The number of training rows.
    pub rows: u64,
    /// The number of features that the model has.
    pub features: u32,
    /// The number of classes.
    pub classes: u32,
    /// The number of class blocks that the classes were cut into.
    pub class_blocks: u32,
    /// The `C` that was used, which by default follows from the data.
    #[serde(rename = "C")]
    pub c: f64,
    /// The epochs up to this one were run by an earlier, interrupted call.
    pub resumed_epoch: u32,
    /// The wall time that reading the data took.
    pub ingest_seconds: f64,
    /// Descriptions of things in the data that look like mistakes.
    pub warnings: Vec<String>,
    /// If features of text were chosen from the data, the flags that would give the same ones.
    pub chosen_features: Option<String>,
    /// What the job has chosen on held-out rows.
    pub findings: Findings,
    /// The dialects in which the files were read, unless the rows were a matrix.
    pub dialect: Option<String>,
    /// The rows that could not be read.
    #[serde(flatten)]
    pub bad_rows: rotamax_sources::BadRows,
    /// The figures of every epoch, including those of an earlier, interrupted call.
    pub epochs: Vec<EpochReport>,
}
