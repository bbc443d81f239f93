use rotamax_base::Result;
use rotamax_protocol::JobId;
use serde_json::json;

use crate::Global;

/// Remove a job, its model, and its data unless another job uses it
#[derive(clap::Args)]
pub struct Args {
    /// The number that `submit` gave
    job: JobId,
}

pub fn run(Args { job }: Args, global: &Global) -> Result<()> {
    let cluster = global.connect()?;
    cluster.run(cluster.delete(job))?;
    global.report(&json!({ "deleted": job }), |_| format!("deleted job {job}"))
}
