//! Runs a sweep on this machine.

use std::{
    fs,
    num::NonZero,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread,
};

use rotamax_base::{ByteSize, Digest, Error, ErrorKind, Result, guard::WorkFolder};
use rotamax_ingest::Dataset;
use rotamax_local::{Event, Machine, Options, Rehearsal, Source, read_data, train};
use rotamax_model::{Folder, LocalModel, ModelWriter, Parts, default_memory};

use super::{
    Sweep,
    grid::{Grid, Trial},
    held_out::HeldOut,
    in_final_training, options_for_all_rows,
    results::{Report, Results},
    warn_of_refusal,
};
use crate::training_view::TrainingView;

/// One job uses this many threads well, even if it is small.
const THREADS_PER_TRIAL: usize = 8;
/// Each trial has only its share of the memory, so by default there are few at once.
const MOST_TRIALS_AT_ONCE: usize = 4;

pub fn run(sweep: &Sweep, machine: Machine) -> Result<Report> {
    let options = Options {
        bounds: sweep.bounds,
        machine,
        out: Some(sweep.out.clone()),
        warm_start: sweep.warm_start.as_ref().map(PathBuf::from),
        ..Options::default()
    };
    let memory_bytes = machine.memory_bytes.unwrap_or_else(|| default_memory().0);
    let (parallel, machine) = share_machine(machine, sweep.parallel);
    // The trials' models go beside the best one, where there must be room for a model.
    let out = ModelWriter::local_stand_in(&ModelWriter::resolve(&sweep.out)?);
    fs::create_dir_all(out.parent().unwrap_or(&out))?;
    let scratch = WorkFolder::beside(&out, "tune", |_| false)?;
    scratch.remove_all_but(|_| false)?;
    if sweep.needs_final_training() {
        check_final_training(sweep, &options)?;
    }
    let parent = options.warm_start.as_deref().map(Folder::fingerprint_at).transpose()?;
    let (mut trials, mut results) = (Vec::new(), sweep.empty_results());
    for grid in &sweep.grids {
        let options = Options { machine, read: grid.first().read().clone(), ..options.clone() };
        let view = TrainingView::new();
        let data = read_data(
            Source::Files(&sweep.data),
            grid.first().config().new_rows,
            &options,
            &|event| view.show(event),
        )?;
        drop(view);
        let first = trials.len();
        trials.extend(grid.trials(data.catalogue())?);
        let held_out = sweep.held_out.read(data.catalogue(), &trials[first..], memory_bytes)?;
        // The held-out rows stay in memory while the trials run.
        let held_bytes = held_out.memory_bytes() / parallel as u64;
        let memory_bytes = machine.memory_bytes.map(|bytes| bytes - held_bytes);
        let options = Options { machine: Machine { memory_bytes, ..machine }, ..options };
        let runner = Runner {
            held_out,
            // The training rows and the held-out ones are still in memory then.
            scoring_memory: machine.memory_bytes.map(|bytes| ByteSize(bytes / 2)),
            results: Mutex::new(results),
            has_failed: AtomicBool::new(false),
            options,
            parent,
            scratch: scratch.path(),
            data,
        };
        results = runner.run_all(&trials, first, parallel)?;
    }
    let best = results.best().expect("a sweep has a trial");

    let fingerprint = if sweep.needs_final_training() {
        drop(scratch);
        let options = Options { read: options_for_all_rows(&trials[best]), ..options };
        let (view, config) = (TrainingView::new(), trials[best].config());
        let report = train(Source::Files(&sweep.data), config, &options, &|event| view.show(event));
        report.map_err(|error| in_final_training(error, &trials[best]))?.fingerprint
    } else {
        let model = Folder::open(&scratch.path().join(best.to_string()))?;
        model.copy_to(&sweep.out, Parts::All)?;
        model.manifest().provenance.fingerprint
    };
    Ok(results.report(&sweep.out, fingerprint, None))
}

/// Fails if no trial would fit when it is trained again on all the rows, and warns of each that would
/// not. Any other error is left for the trial or the last job that meets it.
fn check_final_training(sweep: &Sweep, options: &Options) -> Result<()> {
    let mut refusals = Vec::new();
    for grid in &sweep.grids {
        let options = Options { read: options_for_all_rows(&grid.first()), ..options.clone() };
        let view = TrainingView::new();
        let rehearsal = Rehearsal::read(&sweep.data, &options, &|event| view.show(event));
        let trials = match (&rehearsal, grid) {
            (Ok(rehearsal), _) => grid.trials(rehearsal.catalogue())?,
            (Err(_), Grid::Chosen(trials)) => trials.clone(),
            (Err(_), Grid::Usual(_)) => vec![grid.first(); grid.len()],
        };
        for trial in trials {
            let fit =
                rehearsal.as_ref().map_err(Error::clone).and_then(|it| it.check(trial.config()));
            let refusal = fit.err().filter(|error| error.kind == ErrorKind::NoCapacity);
            refusals.extend(refusal.map(|error| (trial, error)));
        }
    }
    if refusals.len() == sweep.grids.iter().map(Grid::len).sum::<usize>() {
        return Err(refusals.swap_remove(0).1.at("training the best settings on all the rows"));
    }
    refusals.iter().for_each(|(trial, error)| warn_of_refusal(trial, error));
    Ok(())
}

/// Returns how many trials run at once, and the share of the machine that each may use.
fn share_machine(machine: Machine, parallel: Option<NonZero<usize>>) -> (usize, Machine) {
    let threads = machine.threads.or_else(|| thread::available_parallelism().ok());
    let threads = threads.map_or(1, NonZero::get);
    // A user who limits the memory has none to spare for a second trial.
    let most = if machine.memory_bytes.is_some() { 1 } else { MOST_TRIALS_AT_ONCE };
    let parallel = parallel.map_or((threads / THREADS_PER_TRIAL).clamp(1, most), NonZero::get);
    if parallel == 1 {
        return (1, machine);
    }
    let memory_bytes = machine.memory_bytes.unwrap_or_else(|| default_memory().0) / parallel as u64;
    let threads = NonZero::new(threads.div_ceil(parallel));
    (parallel, Machine { threads, memory_bytes: Some(memory_bytes), ..machine })
}

/// What the threads that run trials share.
struct Runner<'a> {
    data: Arc<Dataset>,
    options: Options,
    /// The model that `--warm-start` had when the sweep began. A trial that finds another fails.
    parent: Option<Digest>,
    held_out: HeldOut<'a>,
    /// The memory in which each trial's model is scored.
    scoring_memory: Option<ByteSize>,
    /// A folder that holds each model that is being trained, and the best one so far.
    scratch: &'a Path,
    results: Mutex<Results>,
    has_failed: AtomicBool,
}

impl Runner<'_> {
    /// Runs the trials from index `first` on. The first failure stops every trial, and is returned.
    fn run_all(self, trials: &[Trial], first: usize, parallel: usize) -> Result<Results> {
        let (next, failure) = (AtomicUsize::new(first), Mutex::new(None));
        let work = || {
            let indices = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
            for index in indices.take_while(|&index| index < trials.len()) {
                if let Err(error) = self.run_one(index, &trials[index]) {
                    let error = error.at(trials[index].describe());
                    failure.lock().expect("no thread panicked").get_or_insert(error);
                    return self.has_failed.store(true, Relaxed);
                }
            }
        };
        thread::scope(|scope| {
            (0..parallel.min(trials.len() - first)).for_each(|_| drop(scope.spawn(work)))
        });
        let results = self.results.into_inner().expect("no thread panicked");
        failure.into_inner().expect("no thread panicked").map_or(Ok(results), Err)
    }

    fn run_one(&self, index: usize, trial: &Trial) -> Result<()> {
        let folder = |index: usize| self.scratch.join(index.to_string());
        let options = Options { out: Some(folder(index)), ..self.options.clone() };
        let carry_on = |_: Event| match self.has_failed.load(Relaxed) {
            true => Err(Error::cancelled("another trial failed")),
            false => Ok(()),
        };
        let adapted =
            self.held_out.adapt(trial).with_config(|it| it.parent = it.parent.or(self.parent));
        let report = train(Source::Read(&self.data), adapted.config(), &options, &carry_on)?;

        let threads = options.machine.threads;
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads.map_or(0, NonZero::get));
        let metrics = pool.build().map_err(Error::no_capacity)?.install(|| {
            self.held_out.evaluate(&LocalModel::open(&folder(index), self.scoring_memory)?)
        })?;
        let mut results = self.results.lock().expect("no thread panicked");
        if let Some(beaten) = results.add(index, trial, report.fingerprint, metrics) {
            fs::remove_dir_all(folder(beaten))?;
        }
        Ok(())
    }
}
