use std::fmt;

use rotamax_base::Result;
use rotamax_protocol::{JobState, JobView, Validation};
use serde::Serialize;

use crate::{
    Global,
    job_view::{options_text, state_name, time_taken, utc_time},
};

/// List a cluster's jobs
#[derive(clap::Args)]
pub struct Args {}

#[derive(Serialize)]
struct Report {
    jobs: Vec<JobView>,
}

pub fn run(_: Args, global: &Global) -> Result<()> {
    let cluster = global.connect()?;
    global.report(&Report { jobs: cluster.run(cluster.jobs())? }, Report::to_string)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.jobs.is_empty() {
            return f.write_str("no jobs");
        }
        let mut rows = vec![HEADER.map(str::to_owned)];
        rows.extend(self.jobs.iter().map(cells));
        let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
        // A column that no job has a value for is left out.
        let is_used = |&column: &usize| rows[1..].iter().any(|row| row[column] != NOTHING);
        let columns = (0..HEADER.len()).filter(is_used);
        let columns: Vec<_> = columns.filter_map(|column| Some((column, width(column)?))).collect();
        rows.iter().try_for_each(|row| {
            let padded = columns.iter().map(|&(column, width)| format!("{:width$}", row[column]));
            writeln!(f, "{}", padded.collect::<Vec<_>>().join("  ").trim_end())
        })
    }
}

const NOTHING: &str = "-";
const HEADER: [&str; 13] = [
    "job",
    "name",
    "user",
    "state",
    "submitted",
    "took",
    "epoch",
    "running loss",
    "top-1",
    "log-loss",
    "fingerprint",
    "options",
    "note",
];

fn cells(job: &JobView) -> [String; HEADER.len()] {
    let or_dash = |cell: Option<String>| cell.unwrap_or_else(|| NOTHING.to_owned());
    let waiting = job.waiting_for.as_ref().map(|reason| format!("waiting for {reason}"));
    let (held_out, validation_note) = match &job.validation {
        Some(Validation::Done(metrics)) => (Some(metrics), None),
        Some(Validation::Failed(error)) => (None, Some(format!("not validated: {error}"))),
        Some(Validation::Pending) if job.state == JobState::Done => {
            (None, Some("validating".into()))
        }
        _ => (None, None),
    };
    [
        job.job.to_string(),
        or_dash(job.name.clone()),
        job.user.clone(),
        state_name(job.state).to_owned(),
        or_dash(job.submitted_at.map(utc_time)),
        or_dash(time_taken(job)),
        format!("{}/{}", job.committed_epoch, job.planned_epochs),
        or_dash(job.epochs.last().map(|epoch| format!("{:.4}", epoch.loss))),
        or_dash(held_out.map(|metrics| format!("{:.2}%", 100.0 * metrics.top1))),
        or_dash(held_out.map(|metrics| format!("{:.4}", metrics.log_loss))),
        or_dash(job.fingerprint.map(|fingerprint| fingerprint.short())),
        or_dash(options_text(job)),
        job.error
            .as_ref()
            .map(ToString::to_string)
            .or(waiting)
            .or(validation_note)
            .unwrap_or_default(),
    ]
}
