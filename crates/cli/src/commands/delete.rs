//! `rotamax delete`.

use rotamax_base::Result;
use rotamax_client::SharedName;
use serde_json::json;

use crate::Global;

/// Remove a job, its model, and its data unless another job uses it
#[derive(clap::Args)]
pub struct Args {
    /// The job's number or name. A name that several jobs have is refused
    job: String,
}

pub fn run(Args { job }: Args, global: &Global) -> Result<()> {
    let cluster = global.connect()?.for_one_command();
    let job = cluster.find_job(&job, SharedName::Refuse)?;
    cluster.run(cluster.delete(job))?;
    global.report(&json!({ "deleted": job }), |_| format!("deleted job {job}"))
}
