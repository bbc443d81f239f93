//! `rotamax evaluate`.

use std::{fmt, path::PathBuf};

use console::{Term, measure_text_width};
use rotamax_base::{Result, text_table};
use rotamax_model::{
    Batches, ClassMetrics, Coverage, LevelAccuracy, Metrics, Report, ReportOptions,
};
use rotamax_sources::read_label_map;

use crate::{Global, gate_args::TestRowArgs, models::ScoreArgs, on_nodes::NodeArgs, output};

/// The width of the table of classes if stdout is not a terminal, as with `| less`.
const PIPE_WIDTH: usize = 100;

/// Measure a model on labelled rows
///
/// A row whose label the model does not have is a wrong answer, and is left out of the log-loss.
/// For precisions of 90, 95 and 99%, it gives the --min-probability with which `predict` reaches
/// them, and the share of rows that are then answered.
#[derive(clap::Args)]
pub struct Args {
    /// A model's folder, a compact file, a store or, with a cluster, JOB or JOB@EPOCH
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
    /// Also give the figures for each value of this column, such as brand. It may be repeated
    #[arg(long, value_name = "COLUMN")]
    by: Vec<String>,
    /// Treat labels as paths in a taxonomy, with this text between their parts, such as ' > '. The
    /// accuracy at each level is then given too
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    label_separator: Option<String>,
    /// A CSV file of old,new: labels that were renamed or merged. It applies to the rows and to the model
    /// [default: the one that the model was trained with]
    #[arg(long, value_name = "FILE")]
    label_map: Option<PathBuf>,
    #[command(flatten)]
    test_rows: TestRowArgs,
    #[command(flatten)]
    scoring: ScoreArgs,
    #[command(flatten)]
    nodes: NodeArgs,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let options = ReportOptions {
        per_class: args.per_class,
        by: &args.by,
        label_separator: args.label_separator.as_deref(),
    };
    let label_map = args.label_map.as_deref().map(read_label_map).transpose()?;
    let reading = args.test_rows.add_to(args.scoring.reading());
    let report = match args.nodes.prepare(&args.data, reading.clone(), label_map.clone(), global)? {
        Some(on) => on.cluster.evaluate_on_nodes(
            on.model(&args.model, global)?,
            &on.job,
            options,
            &|job| on.follow(job),
        )?,
        None => args.scoring.with_models([&args.model], global, |[model]| {
            let rows = Batches::open(&args.data, reading, model.catalogue())?;
            Report::measure(model, rows.with_label_map(label_map), options)
        })?,
    };
    global.report(&report, |report| fmt::from_fn(|f| write_report(f, report)).to_string())?;
    output::warn(report.warnings());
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
    for segments in report.segments.chunk_by(|a, b| a.column == b.column) {
        let rows = segments.iter().map(|it| {
            let loss = it.log_loss.map_or("-".to_owned(), |loss| format!("{loss:.4}"));
            [it.value.clone(), it.rows.to_string(), format!("{:.2}%", 100.0 * it.top1), loss]
        });
        write!(
            f,
            "\n{}",
            text_table([&segments[0].column, "rows", "top-1", "log-loss"], &[1, 2, 3], rows)
        )?;
    }
    let terminal_width = Term::stdout().size_checked().map(|(_, columns)| usize::from(columns));
    f.write_str(&class_table(&report.classes, terminal_width.unwrap_or(PIPE_WIDTH)))
}

/// Returns a line for each label, of at most `width` columns unless one label is wider than that.
/// No label is cut short, because the paths of a taxonomy differ only at their ends. So a long label
/// has a line to itself, and wrong answers that do not fit go on the lines below.
fn class_table(classes: &[ClassMetrics], width: usize) -> String {
    const FIGURES: &str = "     rows  recall  precision";
    const MISTAKES: &str = "most often taken for";
    let Some(longest) = classes.iter().map(|class| measure_text_width(&class.label)).max() else {
        return String::new();
    };
    let room = width.saturating_sub(FIGURES.len() + 2 + MISTAKES.len());
    let label_width = longest.min(room).max("label".len());
    let percent = |share: f64| format!("{:.1}%", 100.0 * share);
    let mut lines = vec![format!("\n{:label_width$}{FIGURES}  {MISTAKES}", "label")];
    for ClassMetrics { label, rows, recall, precision, confused_with, .. } in classes {
        let mut line = match label_width.checked_sub(measure_text_width(label)) {
            Some(padding) => format!("{label}{:padding$}", ""),
            None => {
                lines.push(label.clone());
                " ".repeat(label_width)
            }
        };
        let (recall, precision) = (percent(*recall), precision.map_or("-".into(), percent));
        line += &format!(" {rows:>8} {recall:>7} {precision:>10}");
        for (rank, wrong) in confused_with.iter().enumerate() {
            let wrong = format!("{} ({})", wrong.label, wrong.rows);
            if measure_text_width(&line) + 2 + measure_text_width(&wrong) <= width {
                line += if rank == 0 { "  " } else { ", " };
            } else {
                let start = if rank == 0 { "  taken for " } else { "  or " };
                lines.push(std::mem::replace(&mut line, start.to_owned()));
            }
            line += &wrong;
        }
        lines.push(line);
    }
    lines.join("\n") + "\n"
}

#[cfg(test)]
mod tests {
    use rotamax_model::Confusion;

    use super::*;

    #[test]
    fn the_table_of_classes_fits_the_terminal_and_has_whole_labels() {
        let labels = [
            "pot",
            "家居 > 厨房 > 杯子",
            "Home > Kitchen and dining > Cups and mugs > Espresso cups",
        ];
        let classes = labels.map(|label| ClassMetrics {
            label: label.to_owned(),
            rows: 1200,
            predicted: 900,
            recall: 0.5,
            precision: Some(0.75),
            confused_with: labels.map(|it| Confusion { label: it.to_owned(), rows: 200 }).into(),
        });
        for width in [80, 100, 240] {
            let table = class_table(&classes, width);
            assert!(table.lines().all(|line| measure_text_width(line) <= width), "{table}");
            assert!(labels.iter().all(|label| table.matches(label).count() == 4), "{table}");
            let before_recall = table.lines().filter_map(|line| line.split_once("50.0%"));
            let places = Vec::from_iter(before_recall.map(|it| measure_text_width(it.0)));
            assert_eq!(places, [places[0]; 3], "{table}");
        }
    }
}
