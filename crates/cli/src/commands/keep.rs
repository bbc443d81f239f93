use rotamax_base::Result;
use rotamax_protocol::JobId;

use crate::Global;

/// Keep a job for good, even if the cluster's policy deletes old jobs
#[derive(clap::Args)]
pub struct Args {
    /// The number that `submit` gave
    job: JobId,
    /// Let the job expire again
    #[arg(long)]
    undo: bool,
}

pub fn run(Args { job, undo }: Args, global: &Global) -> Result<()> {
    let cluster = global.connect()?;
    let outcome = if undo { "may expire" } else { "is kept for good" };
    global.report(&cluster.run(cluster.keep(job, !undo))?, |_| format!("job {job} {outcome}"))
}
