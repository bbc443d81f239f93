use std::{fmt, path::PathBuf};

use rotamax_base::{Digest, Result};
use rotamax_model::{Metrics, evaluate};
use serde::Serialize;

use crate::{Global, models::ScoreArgs};

/// Measure a model on labelled rows
///
/// A row whose label the model does not have is a wrong answer, and is left out of the log-loss.
#[derive(clap::Args)]
pub struct Args {
    /// A model's folder or, with a cluster, JOB or JOB@EPOCH
    model: String,
    /// Files or folders, or - for stdin
    #[arg(required = true)]
    data: Vec<PathBuf>,
    #[command(flatten)]
    scoring: ScoreArgs,
}

#[derive(Serialize)]
struct Report {
    fingerprint: Digest,
    epoch: u32,
    #[serde(flatten)]
    metrics: Metrics,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let report = args.scoring.with_models([&args.model], global, |[model]| {
        let metrics = evaluate(model, &args.data, args.scoring.format)?;
        let of = model.provenance();
        Ok(Report { fingerprint: of.fingerprint, epoch: of.epoch, metrics })
    })?;
    global.report(&report, Report::to_string)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Metrics { rows, unknown_label_rows, log_loss, objective, .. } = self.metrics;
        writeln!(f, "model         {} at epoch {}", self.fingerprint.short(), self.epoch)?;
        write!(f, "rows          {rows}")?;
        if unknown_label_rows > 0 {
            write!(f, " ({unknown_label_rows} with a label that the model lacks)")?;
        }
        writeln!(f, "\ntop-1         {:.2}%", 100.0 * self.metrics.top1)?;
        writeln!(f, "top-5         {:.2}%", 100.0 * self.metrics.top5)?;
        writeln!(f, "macro recall  {:.2}%", 100.0 * self.metrics.macro_recall)?;
        writeln!(f, "log-loss      {log_loss:.4}")?;
        writeln!(f, "objective     {objective:.4}")
    }
}
