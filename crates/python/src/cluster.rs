//! A connection to a cluster.

use std::{
    fs::File,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use pyo3::prelude::*;
use rotamax_base::{Error, Result};
use rotamax_client::{Blocking, Data, Input, ModelName, NewJob, Until, outcome};
use rotamax_local::Source;
use rotamax_model::ParentFolder;
use rotamax_sources::{CsrRows, Format, RawRow, ReadOptions};
use rotamax_wire::{JobId, JobState, JobView};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use crate::{
    data::TrainingData,
    exception,
    fork::ProcessLocal,
    from_json,
    model::{Home, Model},
    scoring::{Found, ScoringCall},
    task::{Task, carry_on},
    to_json,
    train::parse_options,
};

/// A matrix is sent in parts of about this many non-zeros, so that many nodes share the reading.
const PART_NONZEROS: usize = 1 << 20;
const MOST_PARTS: usize = 2000;

/// How long Ctrl-C may have to wait while a job that was half submitted is deleted.
const CANCEL_LIMIT: Duration = Duration::from_secs(3);

/// The native half of `rotamax.Client`. Its methods return the leader's views as JSON.
#[pyclass(frozen, module = "rotamax._native")]
pub struct Cluster(ProcessLocal<Blocking>);

/// The job that holds a key, a parent, and the job whose data is taken.
type FoundInputs = (Option<JobId>, Option<Found>, Option<JobId>);

/// The options of `rotamax submit` that are not keys of a job file.
#[derive(Deserialize)]
struct Submission {
    user: Option<String>,
    key: Option<String>,
    priority: String,
    name: Option<String>,
    shared: bool,
    local_parts: Option<u32>,
    data_of: Option<JobId>,
    parent: Option<(JobId, Option<u32>)>,
    replicas_per_slice: Option<u32>,
    replicas: u8,
    keep_epochs: bool,
    max_model_size: Option<String>,
    validation: Vec<PathBuf>,
    /// Whether the package wrote the held-out file itself, from rows in memory.
    wrote_validation: bool,
    parent_folder: Option<PathBuf>,
}

impl Submission {
    /// Builds the job. `options` is the JSON of the job's other keywords.
    fn job(&self, options: &str, source: Source, cluster: &Blocking) -> Result<NewJob> {
        let pins_recipe =
            from_json::<serde_json::Value>(options)?.get(rotamax_wire::PINNED_RECIPE).is_some();
        let (config, options, bounds) = parse_options(options)?;
        let user = self.user.as_deref().unwrap_or(cluster.user());
        let max_model_size =
            self.max_model_size.as_deref().map(str::parse::<rotamax_base::ByteSize>);
        let mut job = NewJob {
            key: self.key.as_ref().map(|key| NewJob::key_of(user, key)),
            priority: self.priority.parse()?,
            name: self.name.clone(),
            parent: self.parent.map(|(job, epoch)| ModelName { job, epoch }),
            parent_folder: self.parent_folder.as_deref().map(ParentFolder::open).transpose()?,
            replicas_per_slice: self.replicas_per_slice,
            replicas: self.replicas,
            keep_epochs: self.keep_epochs,
            max_model_bytes: max_model_size.transpose()?.map(|size| size.0),
            options,
            pins_recipe,
            bounds,
            ..NewJob::new(user, config)
        };
        cluster.run(cluster.inherit_options(&mut job))?;
        if !self.validation.is_empty() {
            let data = if let Source::Files(paths) = source { paths } else { &[] };
            job.validation = Input::list_held_out(&self.validation, data, &mut job.options)?;
        }
        // The user's format is that of their own files.
        if self.wrote_validation {
            job.validation_format = Some(Format::Auto);
        }
        Ok(job)
    }

    /// Returns where the nodes find the data, or `None` if it is to be streamed to them.
    fn place(&self, source: Source) -> Option<rotamax_wire::Source> {
        let Source::Files(paths) = source else { return None };
        let paths = paths.iter().map(|path| path.to_string_lossy().into_owned()).collect();
        match (self.data_of, self.local_parts) {
            (Some(job), _) => Some(rotamax_wire::Source::SameAs(job)),
            (_, Some(parts)) => Some(rotamax_wire::Source::Local { paths, parts }),
            _ => self.shared.then_some(rotamax_wire::Source::Shared(paths)),
        }
    }
}

#[pymethods]
impl Cluster {
    #[new]
    fn new(path: PathBuf) -> PyResult<Self> {
        let cluster = Blocking::connect(&path).map_err(exception)?.interrupted_by(carry_on);
        Ok(Self(ProcessLocal::new(cluster)))
    }

    fn submit(
        &self,
        py: Python,
        data: TrainingData,
        options: &str,
        submission: &str,
        on_progress: Option<Py<PyAny>>,
    ) -> PyResult<String> {
        let source = data.source()?;
        let view = Task::run(py, 1, on_progress.as_ref(), |task| {
            let (submission, cluster) = (from_json::<Submission>(submission)?, self.0.get()?);
            let job = submission.job(options, source, cluster)?;
            let (data, _parts) = match submission.place(source) {
                Some(place) => (Data::InPlace(place), None),
                None => {
                    cluster.run(cluster.check_bounds(&job))?;
                    stream(source, &job.options)?
                }
            };
            let job = self.send(task, &job, &data)?;
            let admitted = self.follow(task, job, Until::Admitted);
            // A job with a key is not deleted, because the caller can find it again, and an earlier
            // call may have submitted it.
            if task.carry_on().is_err() && submission.key.is_none() {
                self.abandon(job);
            }
            admitted.map(|view| to_json(&view))
        })?;
        self.warn(py).map(|()| view)
    }

    /// Returns the job that has this key, unless it has failed, and what `warm_start` and `data_of`
    /// stand for in a submission with that key.
    fn find_inputs(
        &self,
        py: Python,
        user: Option<&str>,
        key: Option<&str>,
        warm_start: Option<&str>,
        data_of: Option<&str>,
        is_path: bool,
    ) -> PyResult<FoundInputs> {
        Task::run(py, 1, None, |_| {
            let cluster = self.0.get()?;
            let user = user.unwrap_or(cluster.user());
            let key = key.map(|words| NewJob::key_of(user, words));
            let holder = cluster.run(cluster.holder_of_key(user, key))?;
            let parent = warm_start.map(|name| {
                let Some(place) = is_path.then(|| std::path::Path::new(name)) else {
                    return cluster.find_parent(name, holder.as_ref());
                };
                let first_parent = holder.as_ref().and_then(|it| it.submission.config.parent);
                let kept = first_parent.map(|it| rotamax_model::kept_in_store(place, it));
                let path = kept.transpose()?.flatten().unwrap_or(place.to_owned());
                Ok(rotamax_client::FoundModel::Folder { path, job: None })
            });
            let parent = parent.transpose()?.map(Found::from);
            let data = data_of.map(|it| cluster.find_data(it, holder.as_ref())).transpose()?;
            Ok((holder.map(|it| it.job), parent, data))
        })
    }

    /// Runs a scoring job, which Ctrl-C cancels. `call` is the JSON of a [`ScoringCall`].
    fn score(&self, py: Python, call: &str, on_progress: Option<Py<PyAny>>) -> PyResult<String> {
        Task::run(py, 1, on_progress.as_ref(), |task| {
            let follow = |job| {
                self.follow(task, job, Until::Ended).inspect_err(|_| {
                    if carry_on().is_err() {
                        self.give_up(|cluster| cluster.run(cluster.cancel(job)).map(drop));
                    }
                })
            };
            from_json::<ScoringCall>(call)?.run(self.0.get()?, &follow)
        })
    }

    fn wait(&self, py: Python, job: JobId, on_progress: Option<Py<PyAny>>) -> PyResult<String> {
        Task::run(py, 1, on_progress.as_ref(), |task| {
            Ok(to_json(&self.follow(task, job, Until::Ended)?))
        })
    }

    fn job(&self, py: Python, job: JobId) -> PyResult<String> {
        self.ask(py, |cluster| cluster.job(job))
    }

    /// Finds the model that `JOB` or `JOB@EPOCH` stands for. `JOB` is a number or a name.
    fn find(&self, py: Python, name: &str) -> PyResult<Found> {
        Task::run(py, 1, None, |_| self.0.get()?.find_model(name)).map(Found::from)
    }

    fn jobs(&self, py: Python) -> PyResult<String> {
        self.ask(py, |cluster| cluster.jobs())
    }

    fn view(&self, py: Python) -> PyResult<String> {
        self.ask(py, |cluster| cluster.cluster())
    }

    fn cancel(&self, py: Python, job: JobId) -> PyResult<String> {
        self.ask(py, |cluster| cluster.cancel(job))
    }

    fn keep(&self, py: Python, job: JobId, kept: bool) -> PyResult<String> {
        self.ask(py, |cluster| cluster.keep(job, kept))
    }

    fn delete(&self, py: Python, job: JobId, force: bool) -> PyResult<()> {
        self.ask(py, |cluster| cluster.delete_for_user(job, force)).map(drop)
    }

    fn model(&self, py: Python, job: JobId, epoch: Option<u32>) -> PyResult<Model> {
        let model = Task::run(py, 1, None, |_| self.0.get()?.open_model(ModelName { job, epoch }))?;
        Ok(Model(Home::Cluster(Box::new(ProcessLocal::new(model)))))
    }
}

impl Cluster {
    fn ask<'a, T: Serialize, F: Future<Output = Result<T>>>(
        &'a self,
        py: Python,
        request: impl FnOnce(&'a Blocking) -> F + Send,
    ) -> PyResult<String> {
        let answer = Task::run(py, 1, None, |_| {
            let cluster = self.0.get()?;
            Ok(to_json(&cluster.run(request(cluster))?))
        })?;
        self.warn(py).map(|()| answer)
    }

    /// Issues the client's warning, if it has one.
    fn warn(&self, py: Python) -> PyResult<()> {
        match self.0.get().map_err(exception)?.take_warning() {
            Some(warning) => py.import("warnings")?.call_method1("warn", (warning,)).map(drop),
            None => Ok(()),
        }
    }

    /// Uploads the data, if it is streamed, and submits the job.
    fn send(&self, task: &Task, job: &NewJob, data: &Data) -> Result<JobId> {
        let total: u64 = match data {
            Data::Streamed(inputs) => inputs.iter().map(|input| input.piece.bytes).sum(),
            Data::InPlace(_) => 0,
        };
        let sent = AtomicU64::new(0);
        let show = |bytes| {
            task.report(
                "sending",
                (sent.fetch_add(bytes, Relaxed) + bytes) as f64 / total.max(1) as f64,
            );
        };
        let cluster = self.0.get()?;
        Ok(cluster.run(cluster.submit(job, data, &show))?.job)
    }

    /// Waits for a job while reporting its progress. Fails if the job has failed or was cancelled.
    fn follow(&self, task: &Task, job: JobId, until: Until) -> Result<JobView> {
        let mut share = 0.0;
        let cluster = self.0.get()?;
        let view = cluster.run(cluster.wait(job, until, |seen| match seen {
            Ok(view) => {
                let laps = f64::from(view.laps_done) / f64::from(view.class_blocks.max(1));
                share = (f64::from(view.committed_epoch) + laps)
                    / f64::from(view.planned_epochs.max(1));
                if let Some(scoring) = &view.scoring {
                    share = f64::from(scoring.parts_done) / f64::from(scoring.parts.max(1));
                }
                task.report(stage(view), share);
            }
            Err(_) => task.report("the cluster does not answer", share),
        }))?;
        outcome(&view).map(|()| view)
    }

    /// Deletes a job whose caller was interrupted before it learnt the job's number, since nobody
    /// would ever collect it.
    fn abandon(&self, job: JobId) {
        self.give_up(|cluster| cluster.run(cluster.delete(job)));
    }

    /// Makes a last request after Ctrl-C, without waiting long for it.
    fn give_up(&self, request: impl FnOnce(&Blocking) -> Result<()>) {
        let deadline = Instant::now() + CANCEL_LIMIT;
        let Ok(cluster) = self.0.get() else { return };
        let cluster = cluster.clone().interrupted_by(move || match Instant::now() < deadline {
            true => Ok(()),
            false => Err(Error::cancelled("it took too long")),
        });
        let _ = request(&cluster);
    }
}

/// Describes what a job is doing, for the progress bar.
fn stage(view: &JobView) -> String {
    match (&view.waiting_for, view.state, view.epochs.last()) {
        (Some(what), ..) => format!("waiting for {what}"),
        (None, JobState::Training | JobState::Done, Some(last)) => {
            format!(
                "epoch {} of {}, running loss {:.4}",
                last.epoch, view.planned_epochs, last.loss
            )
        }
        (None, state, _) => state.name(),
    }
}

/// Lists the files to upload. A matrix is first written to a temporary folder, which is returned
/// too and must be kept until its files have been sent.
fn stream(source: Source, options: &ReadOptions) -> Result<(Data, Option<TempDir>)> {
    match source {
        Source::Files(paths) => Ok((Data::Streamed(Input::list(paths, options)?), None)),
        Source::Rows(rows) => {
            let folder = TempDir::with_prefix(rotamax_sources::IN_MEMORY_FOLDER)?;
            write_parts(rows, folder.path())?;
            Ok((Data::Streamed(Input::list(&[folder.path()], options)?), Some(folder)))
        }
        Source::Read(_) => unreachable!("Python gives only files and matrices"),
    }
}

fn write_parts(rows: CsrRows, folder: &Path) -> Result<()> {
    let parts = rows.indices.len().div_ceil(PART_NONZEROS).clamp(1, MOST_PARTS);
    let part_rows = rows.rows().div_ceil(parts).max(1);
    for (part, first) in (0..rows.rows().max(1)).step_by(part_rows).enumerate() {
        carry_on()?;
        let mut range = first..rows.rows().min(first + part_rows);
        let path = folder.join(format!("part-{part:04}"));
        let file = File::create(&path).map_err(Error::from);
        file.and_then(|file| rows.slice(range.clone()).write_to(file)).map_err(|error| {
            // A part counts its rows from 0, so find a bad row again under its own number.
            let bad_row = range.find_map(|row| rows.read_row(row, &mut RawRow::default()).err());
            bad_row.unwrap_or(error.at(path.display()))
        })?;
    }
    Ok(())
}
