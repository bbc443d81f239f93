use rotamax_base::Result;
use rotamax_protocol::JobId;

use crate::Global;

/// Stop a job. Its last committed epoch can still be queried and exported
#[derive(clap::Args)]
pub struct Args {
    /// The number that `submit` gave
    job: JobId,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let cluster = global.connect()?;
    global.report_job(&cluster.run(cluster.cancel(args.job))?)
}
