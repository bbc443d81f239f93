//! `rotamax delete`.

use rotamax_base::Result;
use rotamax_client::SharedName;
use serde_json::json;

use crate::Global;

/// Remove a job, its model, and its data unless another job uses it. The archive keeps its copy
#[derive(clap::Args)]
pub struct Args {
    /// The job's number or name. A name that several jobs have is refused
    job: String,
}

pub fn run(Args { job }: Args, global: &Global) -> Result<()> {
    let cluster = global.connect()?.for_one_command();
    let job = cluster.find_job(&job, SharedName::Refuse)?;
    let (mut report, mut text) = (json!({ "deleted": job }), format!("deleted job {job}"));
    if let Some(address) = cluster.run(cluster.delete_unless_needed(job))? {
        text += &format!("; its model stays in the archive, at {address}");
        report["archive_address"] = address.into();
    }
    global.report(&report, |_| text.clone())
}
