//! `rotamax cancel`.

use rotamax_base::Result;
use rotamax_client::SharedName;

use crate::Global;

/// Stop a job. Its last committed epoch can still be queried and exported
#[derive(clap::Args)]
pub struct Args {
    /// The job's number or name. If several jobs have the name, it means the newest
    job: String,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let cluster = global.connect()?.for_one_command();
    let job = cluster.find_job(&args.job, SharedName::Newest)?;
    global.report_job(&cluster.run(cluster.cancel(job))?)
}
