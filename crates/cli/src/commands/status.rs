//! `rotamax status`.

use rotamax_base::Result;
use rotamax_client::SharedName;

use crate::Global;

/// Show a job: its progress, what it is waiting for, and where its time went
#[derive(clap::Args)]
pub struct Args {
    /// The job's number or name. If several jobs have the name, it means the newest
    job: String,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let cluster = global.connect()?.for_one_command();
    let job = cluster.find_job(&args.job, SharedName::Newest)?;
    global.report_job(&cluster.run(cluster.job(job))?)
}
