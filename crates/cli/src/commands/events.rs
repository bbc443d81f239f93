//! `rotamax events`.

use rotamax_base::{Result, text_table};
use rotamax_client::SharedName;
use rotamax_wire::AuditEvent;
use serde_json::json;

use crate::{Global, output::utc_time};

/// List who submitted, cancelled and deleted jobs, and who changed users, oldest first
#[derive(clap::Args)]
pub struct Args {
    /// List only what was done to this job. Give its number, or its name if it still exists
    #[arg(long)]
    job: Option<String>,
    /// List only what this user did
    #[arg(long, value_name = "NAME")]
    user: Option<String>,
}

pub fn run(Args { job, user }: Args, global: &Global) -> Result<()> {
    let cluster = global.connect()?.for_one_command();
    let job = job.map(|job| cluster.find_job(&job, SharedName::Newest)).transpose()?;
    let mut events = cluster.run(cluster.events())?;
    events.retain(|it| (job.is_none() || it.job == job) && (user.is_none() || it.user == user));
    let header = ["event", "time", "user", "action", "job", "detail"];
    global
        .report(&json!({ "events": events }), |_| text_table(header, &[], events.iter().map(cells)))
}

fn cells(event: &AuditEvent) -> [String; 6] {
    [
        event.number.to_string(),
        utc_time(event.time),
        event.user.clone().unwrap_or_else(|| "-".to_owned()),
        event.action.to_string(),
        event.job.map_or_else(|| "-".to_owned(), |job| job.to_string()),
        event.detail.clone(),
    ]
}
