//! `rotamax evaluate`.

use std::{fmt, path::PathBuf};

use rotamax_base::Result;
use rotamax_model::{
    Batches, ClassMetrics, Coverage, LevelAccuracy, Metrics, Report, ReportOptions,
};

use crate::{Global, models::ScoreArgs, output};

/// Measure a model on labelled rows
///
/// A row whose label the model does not have is a wrong answer, and is left out of the log-loss.
/// For precisions of 90, 95 and 99%, it gives the --min-probability with which `predict` reaches
/// them, and the share of rows that are then answered.
#[derive(clap::Args)]
pub struct Args {
    /// A model's folder, a compact file or, with a cluster, JOB or JOB@EPOCH
    model: String,
    /// Files or folders of labelled rows, or - for stdin
    #[arg(required = true)]
    data: Vec<PathBuf>,
    /// Also give each label's recall, precision and commonest wrong answers. The labels with the
    /// most mistakes come first
    // It shows which labels go wrong. It is off because the report then grows with the number of
    // labels. Turn it on to look into a poor result. Its gain was not measured, and no journal
    // entry covers it.
    #[arg(long)]
    per_class: bool,
    /// Treat labels as paths in a taxonomy, with this text between their parts, such as ' > '. The
    /// accuracy at each level is then given too
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    label_separator: Option<String>,
    #[command(flatten)]
    scoring: ScoreArgs,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let options = ReportOptions {
        per_class: args.per_class,
        label_separator: args.label_separator.as_deref(),
    };
    let report = args.scoring.with_models([&args.model], global, |[model]| {
        let rows = Batches::open(&args.data, args.scoring.reading(), model.catalogue())?;
        Report::measure(model, rows, options)
    })?;
    global.report(&report, |report| fmt::from_fn(|f| write_report(f, report)).to_string())?;
    output::warn(report.unseen.iter().flat_map(|column| &column.warning));
    Ok(())
}

fn write_report(f: &mut fmt::Formatter<'_>, report: &Report) -> fmt::Result {
    let Metrics {
        rows,
        unknown_label_rows,
        bad_rows,
        top1,
        top5,
        macro_recall,
        log_loss,
        objective,
    } = report.metrics;
    writeln!(f, "model         {} at epoch {}", report.fingerprint.short(), report.epoch)?;
    write!(f, "rows          {rows}")?;
    if unknown_label_rows > 0 {
        write!(f, " ({unknown_label_rows} with a label that the model lacks)")?;
    }
    if bad_rows > 0 {
        write!(f, "\nbad rows      {bad_rows} left out")?;
    }
    writeln!(f, "\ntop-1         {:.2}%", 100.0 * top1)?;
    writeln!(f, "top-5         {:.2}%", 100.0 * top5)?;
    writeln!(f, "macro recall  {:.2}%", 100.0 * macro_recall)?;
    writeln!(f, "log-loss      {log_loss:.4}")?;
    writeln!(f, "objective     {objective:.4}")?;

    writeln!(f, "\nprecision  --min-probability  rows answered")?;
    for Coverage { precision, threshold, share } in report.coverage {
        let threshold = threshold.map_or("none gives it".to_owned(), |it| it.to_string());
        writeln!(f, "{:>8.0}%  {threshold:<17}  {:>12.2}%", 100.0 * precision, 100.0 * share)?;
    }
    write!(f, "\n{}", output::unseen_table(&report.unseen))?;
    if !report.levels.is_empty() {
        writeln!(f, "\nlevel       rows  accuracy")?;
    }
    for LevelAccuracy { level, rows, accuracy } in &report.levels {
        writeln!(f, "{level:>5} {rows:>10} {:>8.2}%", 100.0 * accuracy)?;
    }
    write_classes(f, &report.classes)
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
