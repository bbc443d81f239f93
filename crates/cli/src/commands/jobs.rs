//! `rotamax jobs`.

use console::{Alignment, Term, measure_text_width, pad_str, truncate_str};
use rotamax_base::Result;
use rotamax_wire::{JobState, JobView, Validation};
use serde::Serialize;

use crate::{
    Global,
    job_view::{options_text, time_taken},
    output::utc_time,
};

/// List a cluster's jobs
///
/// Columns that do not fit the terminal are left out, and long lines are cut. `status` and --json
/// show everything.
#[derive(clap::Args)]
pub struct Args {}

#[derive(Serialize)]
struct Report {
    jobs: Vec<JobView>,
}

/// The width of the list when it does not go to a terminal.
const DEFAULT_WIDTH: usize = 80;
const LONGEST_CELL: usize = 20;
const GAP: &str = "  ";
const NOTHING: &str = "-";
/// Each column's heading and its rank. If the terminal is too narrow, the columns with the highest
/// ranks are left out first.
const COLUMNS: [(&str, u8); 11] = [
    ("job", 0),
    ("name", 2),
    ("user", 5),
    ("state", 1),
    ("submitted", 8),
    ("took", 6),
    ("epoch", 3),
    ("running loss", 9),
    ("top-1", 4),
    ("log-loss", 7),
    ("fingerprint", 10),
];

pub fn run(_: Args, global: &Global) -> Result<()> {
    let cluster = global.connect()?;
    let width = Term::stdout().size_checked().map_or(DEFAULT_WIDTH, |(_, width)| width.into());
    global.report(&Report { jobs: cluster.run(cluster.jobs())? }, |it| list(&it.jobs, width))
}

/// Writes a line for each job, with its options and its note below it. No line is longer than
/// `width`.
fn list(jobs: &[JobView], width: usize) -> String {
    if jobs.is_empty() {
        return "no jobs".to_owned();
    }
    let rows: Vec<_> = jobs.iter().map(cells).collect();
    let columns = columns_that_fit(&rows, width);
    let line = |row: &[String; COLUMNS.len()]| {
        let pad = |&(column, width): &(usize, usize)| {
            pad_str(&row[column], width, Alignment::Left, Some("…"))
        };
        Vec::from_iter(columns.iter().map(pad)).join(GAP).trim_end().to_owned()
    };
    let mut lines = vec![line(&COLUMNS.map(|(heading, _)| heading.to_owned()))];
    for (job, row) in jobs.iter().zip(&rows) {
        lines.push(line(row));
        for text in options_text(job).into_iter().chain(note(job)) {
            let indented = format!("     {}", text.replace('\n', " "));
            lines.push(truncate_str(&indented, width, "…").into_owned());
        }
    }
    lines.join("\n")
}

/// Returns the index and the width of each column to show. A column that no job has a value for is
/// left out.
fn columns_that_fit(rows: &[[String; COLUMNS.len()]], width: usize) -> Vec<(usize, usize)> {
    let mut by_rank = Vec::from_iter(0..COLUMNS.len());
    by_rank.sort_by_key(|&column| COLUMNS[column].1);
    let (mut shown, mut room) = (Vec::new(), width + GAP.len());
    for column in by_rank {
        let cells = rows.iter().map(|row| &row[column]).filter(|&cell| cell != NOTHING);
        let Some(widest) = cells.map(|cell| measure_text_width(cell)).max() else { continue };
        let width = widest.clamp(COLUMNS[column].0.len(), LONGEST_CELL);
        if let Some(left) = room.checked_sub(width + GAP.len()) {
            shown.push((column, width));
            room = left;
        }
    }
    shown.sort_unstable();
    shown
}

fn cells(job: &JobView) -> [String; COLUMNS.len()] {
    let or_dash = |cell: Option<String>| cell.unwrap_or_else(|| NOTHING.to_owned());
    let held_out = match &job.validation {
        Some(Validation::Done(metrics)) => Some(metrics),
        _ => None,
    };
    [
        job.job.to_string(),
        or_dash(job.name.clone()),
        job.user.clone(),
        job.state.name(),
        or_dash(job.submitted_at.map(utc_time)),
        or_dash(time_taken(job)),
        job.scoring.as_ref().map_or_else(
            || format!("{}/{}", job.committed_epoch, job.planned_epochs),
            |it| it.command.clone(),
        ),
        or_dash(job.epochs.last().map(|epoch| format!("{:.4}", epoch.loss))),
        or_dash(held_out.map(|metrics| format!("{:.2}%", 100.0 * metrics.top1))),
        or_dash(held_out.map(|metrics| format!("{:.4}", metrics.log_loss))),
        or_dash(job.fingerprint.map(|fingerprint| fingerprint.short())),
    ]
}

/// Says why a job failed, or what it is still waiting for.
fn note(job: &JobView) -> Option<String> {
    match (&job.error, &job.waiting_for, &job.validation) {
        (Some(error), ..) => Some(error.to_string()),
        (_, Some(reason), _) => Some(format!("waiting for {reason}")),
        (.., Some(Validation::Failed(error))) => Some(format!("not validated: {error}")),
        (.., Some(Validation::Pending)) if job.state == JobState::Done => Some("validating".into()),
        _ => None,
    }
}
