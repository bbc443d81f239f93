//! `rotamax train`.

use std::{fmt, path::PathBuf};

use rotamax_base::Result;
use rotamax_local::{Options, Report, Source, train};
use serde::Serialize;

use crate::{
    Global, bounds_args::BoundsArgs, job_args::JobArgs, machine_args::MachineArgs,
    read_args::ReadArgs, training_view::TrainingView,
};

/// Train a model on this machine
///
/// If it is interrupted, the same command resumes from the last saved epoch, and gives exactly the
/// same model.
#[derive(clap::Args)]
pub struct Args {
    /// Files or folders of training rows, or - for stdin
    #[arg(required = true)]
    data: Vec<PathBuf>,
    /// The model's folder. A model that is there already is replaced only at the very end
    #[arg(long, value_name = "MODEL", required_unless_present_any = ["no_save", "keep_epochs"])]
    out: Option<PathBuf>,
    /// Save no model, and only print its fingerprint
    // It saves the time and the disk of writing the model. It is off because the model is then
    // lost. Turn it on to check a cluster's fingerprint, as journal/scale.md does. Its gain was not
    // measured.
    #[arg(long, conflicts_with_all = ["out", "keep_epochs"])]
    no_save: bool,
    /// Save every epoch's model too, as DIR/epoch-1, DIR/epoch-2 and so on
    // It lets earlier epochs be used and compared. It is off because each folder has its own
    // weights. They share the normalizers, which took 4 MiB for 200,000 rows and ten epochs
    // (journal/normalizers.md). Turn it on to choose among the epochs afterwards. Its gain was not
    // measured.
    #[arg(long, value_name = "DIR")]
    keep_epochs: Option<PathBuf>,
    /// Report the loss and accuracy on these held-out rows after each epoch
    #[arg(long, value_name = "FILE")]
    validation: Vec<PathBuf>,
    /// Start from this model's weights, matched by label and feature. It adds one epoch, in which
    /// the rows are only scored
    #[arg(long, visible_alias = "parent", value_name = "MODEL")]
    warm_start: Option<PathBuf>,
    /// Train with the simple single-threaded reference, which gives the same model much more slowly
    // It checks the fast code against code that is simple enough to read. It is off because it
    // gives the same bits on one thread. Turn it on if you doubt a fingerprint, on small data. Its
    // gain was not measured. journal/fault-checks.md says how the tests use the reference.
    #[arg(long)]
    reference: bool,
    #[command(flatten)]
    job: JobArgs,
    #[command(flatten)]
    machine: MachineArgs,
    #[command(flatten)]
    read: ReadArgs,
    #[command(flatten)]
    bounds: BoundsArgs,
}

#[derive(Serialize)]
struct Done {
    state: &'static str,
    model: Option<String>,
    #[serde(flatten)]
    report: Report,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let (config, file) = args.job.config()?;
    let options = Options {
        read: args.read.over(&file)?,
        bounds: args.bounds.into(),
        machine: args.machine.prepare(),
        out: args.out,
        keep_epochs: args.keep_epochs,
        validation: args.validation,
        warm_start: args.warm_start,
        reference: args.reference,
    };
    let view = TrainingView::new();
    let report = train(Source::Files(&args.data), &config, &options, &|event| view.show(event))?;
    drop(view);
    let model = options.out.map(|path| path.display().to_string());
    global.report(&Done { state: "done", model, report }, Done::to_string)
}

impl fmt::Display for Done {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(model) = &self.model {
            writeln!(f, "model        {model}")?;
        }
        if let Some(dialect) = &self.report.dialect {
            writeln!(f, "read as      {dialect}")?;
        }
        if let Some(flags) = &self.report.chosen_features {
            writeln!(f, "features     {flags} (chosen from the data)")?;
        }
        write!(f, "{}", self.report.findings)?;
        writeln!(f, "fingerprint  {}", self.report.fingerprint)
    }
}
