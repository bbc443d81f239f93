use std::{fmt, path::PathBuf};

use rotamax_base::{Digest, Result};
use rotamax_model::{ClassMetrics, Metrics, evaluate, evaluate_per_class};
use serde::Serialize;

use crate::{Global, models::ScoreArgs};

/// Measure a model on labelled rows
///
/// A row whose label the model does not have is a wrong answer, and is left out of the log-loss.
#[derive(clap::Args)]
pub struct Args {
    /// A model's folder, a compact file or, with a cluster, JOB or JOB@EPOCH
    model: String,
    /// Files or folders, or - for stdin
    #[arg(required = true)]
    data: Vec<PathBuf>,
    /// Also give each label's recall, precision and commonest wrong answers. The labels with the
    /// most mistakes come first
    #[arg(long)]
    per_class: bool,
    #[command(flatten)]
    scoring: ScoreArgs,
}

#[derive(Serialize)]
struct Report {
    fingerprint: Digest,
    epoch: u32,
    #[serde(flatten)]
    metrics: Metrics,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    classes: Vec<ClassMetrics>,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let report = args.scoring.with_models([&args.model], global, |[model]| {
        let (metrics, classes) = match args.per_class {
            true => evaluate_per_class(model, &args.data, args.scoring.format)?,
            false => (evaluate(model, &args.data, args.scoring.format)?, Vec::new()),
        };
        let of = model.provenance();
        Ok(Report { fingerprint: of.fingerprint, epoch: of.epoch, metrics, classes })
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
        writeln!(f, "objective     {objective:.4}")?;
        write_classes(f, &self.classes)
    }
}

fn write_classes(f: &mut fmt::Formatter<'_>, classes: &[ClassMetrics]) -> fmt::Result {
    let Some(longest) = classes.iter().map(|class| class.label.chars().count()).max() else {
        return Ok(());
    };
    let width = longest.clamp("label".len(), 40);
    let percent = |share: f64| format!("{:.1}%", 100.0 * share);
    writeln!(f, "\n{:width$}     rows  recall  precision  most often taken for", "label")?;
    classes.iter().try_for_each(|class| {
        let (recall, precision) =
            (percent(class.recall), class.precision.map_or("-".into(), percent));
        let wrong = class.confused_with.iter().map(|it| format!("{} ({})", it.label, it.rows));
        let (label, rows, wrong) = (&class.label, class.rows, Vec::from_iter(wrong).join(", "));
        writeln!(
            f,
            "{}",
            format!("{label:width$} {rows:>8} {recall:>7} {precision:>10}  {wrong}").trim_end()
        )
    })
}
