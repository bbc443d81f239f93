//! `rotamax keep`.

use rotamax_base::Result;
use rotamax_client::SharedName;

use crate::Global;

/// Keep a job for good, even if the cluster's policy deletes old jobs
#[derive(clap::Args)]
pub struct Args {
    /// The job's number or name. If several jobs have the name, it means the newest
    job: String,
    /// Let the job expire again
    // It lets the policy free a kept job's disk. It is off because it is the opposite of what the
    // command is for. Turn it on when the job need no longer be kept. Its gain was not measured,
    // and no journal entry covers it.
    #[arg(long)]
    undo: bool,
}

pub fn run(Args { job, undo }: Args, global: &Global) -> Result<()> {
    let cluster = global.connect()?.for_one_command();
    let job = cluster.find_job(&job, SharedName::Newest)?;
    let outcome = if undo { "may expire" } else { "is kept for good" };
    global.report(&cluster.run(cluster.keep(job, !undo))?, |view| {
        match view.archive_address.as_ref().filter(|_| view.only_in_archive && !undo) {
            None => format!("job {job} {outcome}"),
            Some(address) => format!(
                "job {job} {outcome}. The nodes have dropped its model, so do not remove {address}"
            ),
        }
    })
}
