//! `rotamax wait`.

use rotamax_base::Result;
use rotamax_client::{SharedName, Until, outcome};

use crate::{Global, job_view::follow};

/// Wait for a job to end, through any restarts of the cluster
///
/// The exit status says how the job ended. Interrupting the wait does not stop the job.
#[derive(clap::Args)]
pub struct Args {
    /// The job's number or name. If several jobs have the name, it means the newest
    job: String,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let cluster = global.connect()?;
    let job = follow(&cluster, cluster.find_job(&args.job, SharedName::Newest)?, Until::Ended)?;
    let printed = global.report_job(&job);
    outcome(&job).and(printed)
}
