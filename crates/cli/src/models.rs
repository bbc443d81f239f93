//! Finds the model that a MODEL argument names.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
};

use rotamax_base::{ByteSize, Error, ErrorKind, Result, address::is_address};
use rotamax_client::{Blocking, FoundModel, ModelName, unreadable_archive};
use rotamax_features::QueryOptions;
use rotamax_model::{CompactModel, LocalModel, Scorer, default_memory};
use rotamax_sources::{Format, TestRows};

use crate::Global;

/// The options of every command that scores rows.
#[derive(clap::Args)]
#[command(next_help_heading = "Scoring")]
pub struct ScoreArgs {
    /// The data's format: auto, libsvm, csv, multiline-csv, spark-csv, decimal-comma-csv, tsv,
    /// quoted-tsv, spark-tsv, decimal-point-csv, fasttext, jsonl or parquet
    #[arg(long, default_value = "auto")]
    pub format: Format,
    /// Read a Delta or Iceberg table at this version [default: its newest]
    #[arg(long, value_name = "N")]
    table_version: Option<u64>,
    /// Tolerate up to N rows that cannot be read. `predict` gives each an empty answer, and other
    /// commands leave them out [default: what the model was trained with]
    #[arg(long, value_name = "N")]
    pub max_bad_rows: Option<u64>,
    /// Threads for scoring [default: one for each core]
    #[arg(long, value_name = "T")]
    threads: Option<usize>,
    /// The most memory to use for a model's folder. Weights that do not fit are streamed from disk
    /// [default: most of what is free]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
}

impl ScoreArgs {
    /// Returns the options for reading the rows.
    pub fn reading(&self) -> QueryOptions {
        QueryOptions {
            format: self.format,
            table_version: self.table_version,
            max_bad_rows: self.max_bad_rows,
            test_rows: TestRows::default(),
        }
    }

    /// Runs `work` on the named models, which share the threads and the memory.
    pub fn with_models<const N: usize, T: Send, W>(
        &self,
        names: [&str; N],
        global: &Global,
        work: W,
    ) -> Result<T>
    where
        W: FnOnce([&dyn Scorer; N]) -> Result<T> + Send,
    {
        let attempt = |work: &mut Option<W>| {
            let found = names.iter().map(|name| global.find_model(name.as_ref()));
            let found = found.collect::<Result<Vec<_>>>()?.try_into().ok();
            self.with_places(found.expect("each name has a place"), global, |models| {
                work.take().expect("it has not begun")(models)
            })
        };
        let mut work = Some(work);
        match attempt(&mut work) {
            // A job may expire after it was found and before it is opened. Its model is then in the archive.
            Err(error) if error.kind == ErrorKind::NotFound && work.is_some() => attempt(&mut work),
            result => result,
        }
    }

    /// Like [`Self::with_models`], for models that have been found already.
    pub fn with_places<const N: usize, T: Send>(
        &self,
        found: [Place; N],
        global: &Global,
        work: impl FnOnce([&dyn Scorer; N]) -> Result<T> + Send,
    ) -> Result<T> {
        let mut folders = 0;
        for model in &found {
            folders += match model {
                Place::Path(path) => u64::from(!CompactModel::is_at(path)?),
                Place::Archived(_) => 1,
                Place::Cluster(..) => 0,
            };
        }
        if self.memory.is_some() && folders == 0 {
            return Err(Error::bad_input(
                "--memory applies only to a model's folder, not to a compact file or a job",
            ));
        }
        if let Some(memory) = self.memory {
            // The models' budgets leave nothing over for the allocator, or for code that is not used.
            rotamax_base::keep_freed_mappings(0);
            rotamax_server::resident_code::limit(memory.0);
        }
        let memory = match self.memory {
            None if folders <= 1 => None,
            memory => Some(ByteSize(memory.unwrap_or_else(default_memory).0 / folders)),
        };
        let threads = rayon::ThreadPoolBuilder::new().num_threads(self.threads.unwrap_or(0));
        threads.build().map_err(Error::no_capacity)?.install(|| {
            let models = found.iter().map(|model| model.open(memory, global));
            let models = models.collect::<Result<Vec<_>>>()?;
            work(std::array::from_fn(|i| &*models[i] as &dyn Scorer))
        })
    }
}

/// Where the model of a MODEL argument is.
pub enum Place {
    Cluster(Box<Blocking>, ModelName),
    /// A folder or a compact file.
    Path(PathBuf),
    /// A folder that was found in a cluster's archive. If it has gone since, the input is not at fault.
    Archived(PathBuf),
}

impl Place {
    /// Opens the model. `memory` applies only to a folder.
    pub fn open(
        &self,
        memory: Option<ByteSize>,
        global: &Global,
    ) -> Result<Box<dyn Scorer + Send + Sync>> {
        let folder = |path| LocalModel::open(path, memory).inspect(|it| it.folder().hold_weights());
        Ok(match self {
            Self::Path(path) if CompactModel::is_at(path)? => Box::new(CompactModel::open(path)?),
            Self::Path(path) => Box::new(folder(path)?),
            Self::Archived(path) => Box::new(folder(path).map_err(unreadable_archive)?),
            Self::Cluster(cluster, job) => {
                let model = cluster.open_model(*job)?;
                say_which_epoch(*job, model.provenance().epoch, global);
                Box::new(model)
            }
        })
    }
}

/// Tells the user which epoch was opened, if they named only the job.
pub fn say_which_epoch(job: ModelName, epoch: u32, global: &Global) {
    if job.epoch.is_none() && !global.json {
        let answering = ModelName { epoch: Some(epoch), ..job };
        let _ = writeln!(io::stderr(), "answering from {answering}");
    }
}

impl Global {
    /// Finds the model that a MODEL argument names.
    pub fn find_model(&self, model: &Path) -> Result<Place> {
        if !self.names_job(model) {
            return Ok(Place::Path(model.to_owned()));
        }
        let cluster = self.connect()?.for_one_command();
        Ok(match find_model(&cluster, model)? {
            FoundModel::Job(job) => Place::Cluster(Box::new(cluster), job),
            FoundModel::Folder { path, .. } => {
                if !self.json {
                    let _ = writeln!(io::stderr(), "answering from {}", path.display());
                }
                Place::Archived(path)
            }
        })
    }

    /// Whether a MODEL argument is a cluster's job and not a path. With a cluster, `7` and `7@2` are
    /// jobs, and a folder of that name is `./7`. Any other word is a job's name if no such path exists.
    pub fn names_job(&self, model: &Path) -> bool {
        let is_number = model.to_str().is_some_and(|text| text.parse::<ModelName>().is_ok());
        match self.cluster {
            _ if is_address(model) => false,
            Some(_) => {
                is_number || !(model.exists() || model.is_absolute() || model.starts_with("."))
            }
            None => is_number && !model.exists(),
        }
    }
}

/// Finds the job's model for an argument that [`Global::names_job`] accepts. The argument may also
/// be a misspelt path, so the error mentions both.
pub fn find_model(cluster: &Blocking, model: &Path) -> Result<FoundModel> {
    cluster.find_model(&model.to_string_lossy()).map_err(|error| match error.kind {
        ErrorKind::NotFound => {
            Error::bad_input(format!("there is no such file or folder, and {error}"))
                .at(model.display())
        }
        _ => error,
    })
}
