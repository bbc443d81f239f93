use rotamax_base::Result;
use rotamax_protocol::JobId;

use crate::Global;

/// Show a job: its progress, what it is waiting for, and where its time went
#[derive(clap::Args)]
pub struct Args {
    /// The number that `submit` gave
    job: JobId,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let cluster = global.connect()?;
    global.report_job(&cluster.run(cluster.job(args.job))?)
}
