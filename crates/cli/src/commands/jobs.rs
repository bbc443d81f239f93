use std::fmt;

use rotamax_base::Result;
use rotamax_protocol::JobView;
use serde::Serialize;

use crate::{Global, job_view::state_name};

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
        let header =
            ["job", "name", "user", "state", "epoch", "running loss", "fingerprint", "note"];
        let rows: Vec<_> =
            [header.map(str::to_owned)].into_iter().chain(self.jobs.iter().map(cells)).collect();
        let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
        let widths: Vec<usize> = (0..header.len()).filter_map(width).collect();
        rows.iter().try_for_each(|row| {
            let padded = row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}"));
            writeln!(f, "{}", padded.collect::<Vec<_>>().join("  ").trim_end())
        })
    }
}

fn cells(job: &JobView) -> [String; 8] {
    let or_dash = |cell: Option<String>| cell.unwrap_or_else(|| "-".to_owned());
    let waiting = job.waiting_for.as_ref().map(|reason| format!("waiting for {reason}"));
    [
        job.job.to_string(),
        or_dash(job.name.clone()),
        job.user.clone(),
        state_name(job.state).to_owned(),
        format!("{}/{}", job.committed_epoch, job.planned_epochs),
        or_dash(job.epochs.last().map(|epoch| format!("{:.4}", epoch.loss))),
        or_dash(job.fingerprint.map(|fingerprint| fingerprint.short())),
        job.error.as_ref().map(ToString::to_string).or(waiting).unwrap_or_default(),
    ]
}
