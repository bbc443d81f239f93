use rotamax_base::Result;
use rotamax_client::{Until, outcome};
use rotamax_protocol::JobId;

use crate::{Global, job_view::follow};

/// Wait for a job to end, through any restarts of the cluster
///
/// The exit status is the job's. Interrupting the wait does not stop the job.
#[derive(clap::Args)]
pub struct Args {
    /// The number that `submit` gave
    job: JobId,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let job = follow(&global.connect()?, args.job, Until::Ended)?;
    global.report_job(&job)?;
    outcome(&job)
}
