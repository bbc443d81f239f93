//! `rotamax tune`: trains a model for each of several settings, and keeps the best.

mod cluster;
mod grid;
mod held_out;
mod local;
mod results;

use std::{num::NonZero, path::PathBuf};

use rotamax_base::{Error, Result};
use rotamax_model::{ModelWriter, is_pipe};
use rotamax_sources::{
    ReadOptions, list_held_out_parts, list_training_parts, shared_table_versions, table_versions_at,
};

use self::{
    grid::{Axis, Grid, Trial},
    held_out::HeldOutSource,
    results::{Metric, Report, Results},
};
use crate::{
    Global, bounds_args::BoundsArgs, job_args::JobArgs, machine_args::MachineArgs,
    read_args::ReadArgs,
};

/// By default one row in this many is held out, or fewer if they would take over `HELD_OUT_BYTES`.
const HOLD_OUT: u64 = 10;
const HELD_OUT_BYTES: u64 = 64 << 20;

/// Try several settings on held-out rows, and keep the best model
///
/// Settings with the same features are trained from one reading of the data, several at a time.
/// They run on the cluster if one is named. The same command always prints the same table and keeps
/// the same model.
#[derive(clap::Args)]
pub struct Args {
    /// Files or folders of training rows. With --validation, - stands for stdin
    #[arg(required = true)]
    data: Vec<PathBuf>,
    /// The folder for the best model
    #[arg(long, value_name = "MODEL")]
    out: PathBuf,
    /// An option and the values to try, such as C=3,30,300, ngrams=1,2 or char-ngrams=none,2-4.
    /// Repeat it to try every combination
    /// [default: a few values of C, and of step]
    #[arg(long = "try", value_name = "KEY=VALUES")]
    axes: Vec<Axis>,
    /// The figure by which the best model is chosen
    #[arg(long, value_enum, default_value = "top1")]
    metric: Metric,
    /// Labelled rows to judge the models on. Without them, some rows of DATA are held out, and the
    /// best settings are then trained again on all of it
    #[arg(long, value_name = "DATA")]
    validation: Vec<PathBuf>,
    /// Hold out one row in N [default: 10, or more for files of over 640 MiB]
    #[arg(long, value_name = "N", conflicts_with = "validation", value_parser = clap::value_parser!(u32).range(2..))]
    hold_out: Option<u32>,
    /// Start every model from this one: a folder or, with a cluster, a job. It needs --validation
    #[arg(long, value_name = "MODEL")]
    warm_start: Option<String>,
    /// How many models to train at once [default: 4 on a cluster, or one for each 8 threads]
    #[arg(long, value_name = "N")]
    parallel: Option<NonZero<usize>>,
    /// Train on this machine, even though ROTAMAX_CLUSTER names a cluster
    // It spares small data the upload and the queue, and gives the same results (journal/tune.md).
    // It is off because whoever names a cluster expects it to be used. Turn it on if the data fits
    // this machine. Its gain was not measured.
    #[arg(long)]
    local: bool,
    #[command(flatten)]
    on_cluster: cluster::ClusterArgs,
    #[command(flatten)]
    job: JobArgs,
    #[command(flatten)]
    machine: MachineArgs,
    #[command(flatten)]
    read: ReadArgs,
    #[command(flatten)]
    bounds: BoundsArgs,
}

impl Args {
    /// Whether `--local` was given.
    pub fn is_local(&self) -> bool {
        self.local
    }
}

/// A sweep is a set of trials, each of which trains a model with other settings. This describes
/// one, whether it runs on this machine or on a cluster.
struct Sweep {
    data: Vec<PathBuf>,
    bounds: rotamax_ingest::Bounds,
    /// There is one grid for each choice of features.
    grids: Vec<Grid>,
    held_out: HeldOutSource,
    metric: Metric,
    warm_start: Option<String>,
    parallel: Option<NonZero<usize>>,
    out: PathBuf,
}

impl Sweep {
    /// Whether the trials lacked some rows, so that the best of them must be trained again.
    fn needs_final_training(&self) -> bool {
        matches!(self.held_out, HeldOutSource::PartOf(..))
    }

    fn empty_results(&self) -> Results {
        Results::new(self.metric, self.grids.iter().map(Grid::len).sum())
    }
}

/// Returns options that read the data as `trial` does, but hold no rows out.
fn options_for_all_rows(trial: &Trial) -> ReadOptions {
    ReadOptions { hold_out: None, ..trial.read().clone() }
}

/// Names the best trial in an error of the last job, because no table is printed then.
fn in_final_training(error: Error, best: &Trial) -> Error {
    error.at(format_args!("training the best settings, {}, on all the rows", best.describe()))
}

fn warn_of_refusal(trial: &Trial, error: &Error) {
    let trial = trial.describe();
    tracing::warn!("if {trial} is the best, it cannot be trained again on all the rows: {error}");
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    ModelWriter::check_destination(&args.out)?;
    let (config, file) = args.job.config()?;
    let in_file = (file.config.clone(), file.reading(false));
    let mut read = args.read.over(&file)?;
    let names = Vec::from_iter(read.label_names.iter().map(PathBuf::from));
    global.check_output(&args.out, &[&args.data[..], &args.validation, &names].concat(), &[])?;
    if args.warm_start.is_some() && args.validation.is_empty() {
        return Err(Error::bad_input(
            "--warm-start needs --validation, with rows that the parent was not trained on; the \
             parent may have seen rows that are held out of DATA, and they would flatter every trial",
        ));
    }
    let has_pipe = args.data.iter().chain(&args.validation).any(is_pipe);
    read.table_versions = shared_table_versions(&args.data, &args.validation, &read)?;
    // Otherwise only the nodes may see the data, and the first job finds its versions.
    if !args.on_cluster.shared || args.validation.is_empty() {
        read.table_versions.extend(table_versions_at(&args.data, &read)?);
    }
    let held_out = if args.validation.is_empty() {
        read.hold_out = Some(share_to_hold_out(&args.data, &read, args.hold_out)?);
        HeldOutSource::PartOf(list_held_out_parts(&args.data, &read)?, read.format.into())
    } else {
        HeldOutSource::Files(list_held_out_parts(&args.validation, &read)?, read.format.into())
    };
    let grids = Grid::all((config, read), &in_file, &args.axes)?;
    if grids.len() > 1 && has_pipe {
        return Err(Error::bad_input(
            "the data is read once for each choice of features, so it cannot come from a pipe",
        ));
    }
    if grids.len() > 1 && args.warm_start.is_some() {
        return Err(Error::bad_input(
            "features cannot be tried with --warm-start, whose weights belong to its own features",
        ));
    }
    let sweep = Sweep {
        grids,
        data: args.data,
        bounds: args.bounds.into(),
        held_out,
        metric: args.metric,
        warm_start: args.warm_start,
        parallel: args.parallel,
        out: args.out,
    };
    let report = if global.cluster.is_some() && !args.local {
        if let Some(flag) = args.machine.given_flag() {
            return Err(Error::bad_input(format!(
                "{flag} applies to this machine, but the cluster is used; add --local, or drop it"
            )));
        }
        cluster::run(&sweep, &args.on_cluster, global)?
    } else {
        if let Some(flag) = args.on_cluster.given_flag() {
            return Err(Error::bad_input(format!("{flag} applies only with a cluster")));
        }
        local::run(&sweep, args.machine.prepare())?
    };
    global.report(&report, Report::to_string)
}

/// Returns the `N` for which one row in `N` is held out.
fn share_to_hold_out(data: &[PathBuf], read: &ReadOptions, chosen: Option<u32>) -> Result<u32> {
    if data.iter().any(is_pipe) {
        return Err(Error::bad_input("rows cannot be held out of a pipe; give --validation"));
    }
    let bytes: u64 = list_training_parts(data, read)?.iter().map(|part| part.bytes).sum();
    let usual = (bytes / HELD_OUT_BYTES).clamp(HOLD_OUT, u32::MAX.into()) as u32;
    Ok(chosen.unwrap_or(usual))
}
