//! Runs a sweep on a cluster. For each choice of features, the first trial's job reads the data,
//! and the other trials train on its copy.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZero,
};

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_client::{Blocking, Data, Hold, Input, ModelName, NewJob, Until, outcome};
use rotamax_model::{ParentFolder, Parts, Scorer, default_memory};
use rotamax_sources::ReadOptions;
use rotamax_wire::{JobId, Source, limits::check_job_name};

use super::{
    Sweep,
    grid::{Grid, Trial},
    in_final_training, options_for_all_rows,
    results::{Report, Results},
    warn_of_refusal,
};
use crate::{
    Global,
    commands::{
        export::export,
        submit::{find_parent, upload_bar},
    },
    job_view::follow,
    on_nodes::for_nodes,
};

const USUAL_TRIALS_AT_ONCE: usize = 4;
/// The settings are cut to this length in a job's name, which has a limit.
const MOST_SETTING_CHARS: usize = 50;
const MOST_NAME_CHARS: usize = 40;

/// The options that apply only on a cluster.
#[derive(clap::Args)]
#[command(next_help_heading = "On a cluster")]
pub struct ClusterArgs {
    /// Have the nodes read DATA themselves. Every node must have all of it under its data roots
    // It saves the upload, and the disk for two copies of it. It is off because it needs the files
    // on every node. Turn it on for large data on a shared file system or in S3. The time that it
    // saves was not measured; journal/uploads.md has what an upload costs.
    #[arg(long)]
    pub shared: bool,
    /// A name for the jobs. Trials are called NAME/SETTINGS, and a final job on all the rows is
    /// called NAME [default: tune]
    #[arg(long)]
    name: Option<String>,
    /// Keep the jobs of all trials, and not only the one that has the best model
    // It lets the losing models be examined. It is off because each takes a model's disk, and the
    // default search has 8 trials (journal/tune.md). Turn it on to compare the trials on other
    // rows. Its gain was not measured.
    #[arg(long)]
    keep_jobs: bool,
}

impl ClusterArgs {
    /// Returns one of these flags that was given, if any was.
    pub fn given_flag(&self) -> Option<&'static str> {
        let flags = [
            ("--shared", self.shared),
            ("--name", self.name.is_some()),
            ("--keep-jobs", self.keep_jobs),
        ];
        flags.into_iter().find(|&(_, is_given)| is_given).map(|(flag, _)| flag)
    }
}

pub fn run(sweep: &Sweep, args: &ClusterArgs, global: &Global) -> Result<Report> {
    if args.name.as_ref().is_some_and(|name| name.chars().count() > MOST_NAME_CHARS) {
        return Err(Error::bad_input(format!(
            "--name may have at most {MOST_NAME_CHARS} characters"
        )));
    }
    args.name.as_deref().map_or(Ok(()), check_job_name)?;
    let cluster = global.connect()?;
    let (parent, parent_folder) = find_parent(sweep.warm_start.as_deref(), None, &cluster, global)?;
    // All trials start from one epoch, even if its job is still running. The cluster keeps that epoch
    // only while it is open, so it stays open to the end of the sweep.
    let pinned = parent.map(|model| cluster.run(cluster.stored_model(model))).transpose()?;
    let epoch = pinned.as_ref().map(|model| model.provenance().epoch);
    let parent = parent.map(|model| ModelName { epoch, ..model });
    let mut jobs = Jobs {
        cluster: cluster.clone(),
        sweep,
        args,
        parent,
        parent_folder,
        table_versions: BTreeMap::new(),
        disposable: BTreeSet::new(),
        // Only its owner can hold the parent.
        holds: parent
            .iter()
            .filter_map(|it| Some((it.job, cluster.run(cluster.hold(it.job)).ok()?)))
            .collect(),
    };
    let report = jobs.run(global);
    // If the sweep failed, that is the error to show, and not a failure to delete its jobs.
    let tidied = jobs.disposable.clone().into_iter().try_for_each(|job| jobs.discard(job));
    // A hold that cannot be ended lapses.
    let _ = jobs.holds.into_values().try_for_each(|hold| cluster.run(cluster.release(hold)));
    report.and_then(|report| tidied.map(|()| report))
}

/// The trials so far, with their jobs in the same order.
struct Progress {
    trials: Vec<Trial>,
    submitted: Vec<JobId>,
    results: Results,
}

struct Jobs<'a> {
    cluster: Blocking,
    sweep: &'a Sweep,
    args: &'a ClusterArgs,
    parent: Option<ModelName>,
    parent_folder: Option<ParentFolder>,
    /// The versions at which the jobs so far have read their tables.
    table_versions: BTreeMap<String, u64>,
    /// The jobs that this sweep has submitted, and that should not outlast it.
    disposable: BTreeSet<JobId>,
    /// Keeps the data and the models that the sweep may still need on the nodes.
    holds: BTreeMap<JobId, Hold>,
}

impl Jobs<'_> {
    fn run(&mut self, global: &Global) -> Result<Report> {
        let sweep = self.sweep;
        if sweep.needs_final_training() {
            self.check_final_training()?;
        }
        let mut progress =
            Progress { trials: Vec::new(), submitted: Vec::new(), results: sweep.empty_results() };
        sweep.grids.iter().try_for_each(|grid| self.run_grid(grid, &mut progress))?;
        let Progress { trials, submitted, results } = progress;
        let best = results.best().expect("a sweep has a trial");
        let mut job = submitted[best];
        if sweep.needs_final_training() {
            submitted.into_iter().try_for_each(|job| self.discard(job))?;
            let last = NewJob { name: Some(self.name().into()), ..self.trial_job(&trials[best]) };
            let at = |error| in_final_training(error, &trials[best]);
            job = self.submit_files(last, &options_for_all_rows(&trials[best])).map_err(at)?;
            outcome(&follow(&self.cluster, job, Until::Validated)?).map_err(at)?;
        }
        self.disposable.remove(&job);
        let fingerprint =
            export(global, ModelName { job, epoch: None }, &sweep.out, Parts::All)?.fingerprint;
        Ok(results.report(&sweep.out, fingerprint, Some(job)))
    }

    /// Fails if no trial would be admitted when it is trained again on all the rows. Each check reads
    /// the data, so it stops at the first that would be, and warns of those before it.
    fn check_final_training(&mut self) -> Result<()> {
        let trials = self.sweep.grids.iter().flat_map(|grid| match grid {
            Grid::Chosen(trials) => trials.clone(),
            Grid::Usual(_) => vec![grid.first()],
        });
        let mut refusals = Vec::new();
        for trial in trials {
            match self.check_admission(&trial) {
                Err(error) if error.kind == ErrorKind::NoCapacity => refusals.push((trial, error)),
                Err(error) => return Err(error),
                Ok(()) => {
                    refusals.iter().for_each(|(trial, error)| warn_of_refusal(trial, error));
                    return Ok(());
                }
            }
        }
        Err(refusals.swap_remove(0).1.at("training the best settings on all the rows"))
    }

    /// Submits a trial's job on all the rows, and deletes it once it is admitted or refused.
    fn check_admission(&mut self, trial: &Trial) -> Result<()> {
        let job =
            NewJob { name: Some(format!("{}/all rows", self.name())), ..self.trial_job(trial) };
        let id = self.send_files(job, &options_for_all_rows(trial))?;
        let view = follow(&self.cluster, id, Until::Admitted)?;
        self.cluster.run(self.cluster.delete(id))?;
        self.disposable.remove(&id);
        self.holds.remove(&id);
        outcome(&view)
    }

    /// Runs trials that share one data set, and adds them to `progress`.
    fn run_grid(&mut self, grid: &Grid, progress: &mut Progress) -> Result<()> {
        let (sweep, Progress { trials, submitted, results }) = (self.sweep, progress);
        let first_trial = grid.first();
        // A weight can be given only to a label that some rows have after others are held out. So
        // those labels are first found by a short job that is no trial.
        let is_trial =
            !sweep.needs_final_training() || first_trial.config().label_weights.is_empty();
        let first_job = match is_trial {
            true => first_trial.clone(),
            false => first_trial
                .with_config(|it| (it.label_weights, it.epochs) = (Default::default(), Some(1))),
        };
        let first = self.submit_files(self.trial_job(&first_job), first_trial.read())?;
        // A job that has a model has stored its data and its catalogue.
        outcome(&follow(&self.cluster, first, Until::Committed)?)?;
        let model = self.cluster.open_model(ModelName { job: first, epoch: None })?;
        let start = trials.len();
        trials.extend(grid.trials(model.catalogue())?);
        let held_out =
            sweep.held_out.read(model.catalogue(), &trials[start..], default_memory().0)?;
        let sources = model.provenance().sources.iter();
        self.table_versions
            .extend(sources.filter_map(|it| Some((it.address.clone(), it.table_version?))));
        drop(model);

        let parallel = sweep.parallel.map_or(USUAL_TRIALS_AT_ONCE, NonZero::get);
        submitted.extend(is_trial.then_some(first));
        for (index, trial) in trials.iter().enumerate().skip(start) {
            for later in trials.iter().take(index.saturating_add(parallel)).skip(submitted.len()) {
                let data = Data::InPlace(Source::SameAs(first));
                let mut job =
                    self.reading_with(self.trial_job(&held_out.adapt(later)), first_trial.read())?;
                // The stored rows have the labels' names, whatever has become of their file.
                job.options.label_names = None;
                submitted.push(self.submit(&job, &data)?);
            }
            let job = submitted[index];
            outcome(&follow(&self.cluster, job, Until::Validated)?)
                .map_err(|e| e.at(trial.describe()))?;
            let model = self.cluster.open_model(ModelName { job, epoch: None })?;
            let (fingerprint, metrics) =
                (model.provenance().fingerprint, held_out.evaluate(&model)?);
            drop(model);
            // The first job stays to the end, because later jobs name it as their data's source.
            match results.add(index, trial, fingerprint, metrics) {
                Some(beaten) if submitted[beaten] != first => self.discard(submitted[beaten])?,
                _ => {}
            }
        }
        if results.best() != Some(start) {
            self.discard(first)?;
        }
        Ok(())
    }

    fn name(&self) -> &str {
        self.args.name.as_deref().unwrap_or("tune")
    }

    fn trial_job(&self, trial: &Trial) -> NewJob {
        let settings = String::from_iter(trial.describe().chars().take(MOST_SETTING_CHARS));
        NewJob {
            name: Some(format!("{}/{settings}", self.name())),
            parent: self.parent,
            parent_folder: self.parent_folder.clone(),
            ..NewJob::new(self.cluster.user(), trial.config().clone())
        }
    }

    /// Gives a job these reading options, and those that they leave to its parent.
    fn reading_with(&self, job: NewJob, read: &ReadOptions) -> Result<NewJob> {
        let mut job = NewJob { options: read.clone(), ..job };
        job.options.table_versions.extend(self.table_versions.clone());
        self.cluster.run(self.cluster.inherit_options(&mut job))?;
        Ok(job)
    }

    /// Submits a job that reads the files, and waits until it is known to fit.
    fn submit_files(&mut self, job: NewJob, read: &ReadOptions) -> Result<JobId> {
        let id = self.send_files(job, read)?;
        let view = follow(&self.cluster, id, Until::Admitted)?;
        rotamax_client::warnings(&view).for_each(|warning| tracing::warn!("{warning}"));
        outcome(&view).map(|()| id)
    }

    fn send_files(&mut self, job: NewJob, read: &ReadOptions) -> Result<JobId> {
        let job = NewJob { bounds: self.sweep.bounds, ..self.reading_with(job, read)? };
        let paths = &self.sweep.data;
        let data = match self.args.shared {
            true => Data::InPlace(Source::Shared(
                paths.iter().map(|it| for_nodes(it)).collect::<Result<_>>()?,
            )),
            false => Data::Streamed(Input::list(paths, &job.options)?),
        };
        self.submit(&job, &data)
    }

    fn submit(&mut self, job: &NewJob, data: &Data) -> Result<JobId> {
        let bar = upload_bar(data);
        let submitted =
            self.cluster.run(self.cluster.submit_and_hold(job, data, &|bytes| bar.inc(bytes)));
        bar.finish_and_clear();
        let (id, hold) = submitted?;
        self.disposable.insert(id);
        self.holds.insert(id, hold);
        Ok(id)
    }

    /// Deletes a job that is no longer needed, unless the user keeps them all.
    fn discard(&mut self, job: JobId) -> Result<()> {
        let hold = self.holds.remove(&job);
        match self.disposable.remove(&job) && !self.args.keep_jobs {
            true => self.cluster.run(self.cluster.delete(job)),
            false => hold.map_or(Ok(()), |hold| self.cluster.run(self.cluster.release(hold))),
        }
    }
}
