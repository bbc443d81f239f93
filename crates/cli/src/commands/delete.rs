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
    /// Delete it even if its finished model cannot be found in the archive, or written there
    // It frees a job's disk while the archive is away. It is off because the model is then lost. Turn it
    // on for a model that nobody wants (journal/bugs/delete-loses-model-that-awaits-archive.md).
    #[arg(long)]
    force: bool,
}

pub fn run(Args { job, force }: Args, global: &Global) -> Result<()> {
    let cluster = global.connect()?.for_one_command();
    let job = cluster.find_job(&job, SharedName::Refuse)?;
    let (mut report, mut text) = (json!({ "deleted": job }), format!("deleted job {job}"));
    if let Some(address) = cluster.run(cluster.delete_for_user(job, force))? {
        text += &format!("; its model stays in the archive, at {address}");
        report["archive_address"] = address.into();
    }
    global.report(&report, |_| text.clone())
}
