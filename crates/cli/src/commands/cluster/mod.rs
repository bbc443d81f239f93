//! `rotamax cluster` and its subcommands.

mod recover;
mod status;
mod up;

use std::path::{Path, PathBuf};

use rotamax_base::{Error, Result};
use rotamax_client::Blocking;
use rotamax_server::local_cluster::LocalCluster;
use rotamax_wire::NodeName;
use serde_json::json;

use crate::Global;

/// Start or stop a cluster on this machine, or look at any cluster
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    /// The folder of a cluster on this machine [default: --cluster]
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
}

impl Args {
    /// Whether `--dir` was given.
    pub fn has_dir(&self) -> bool {
        self.dir.is_some()
    }
}

#[derive(clap::Subcommand)]
enum Action {
    Up(up::Args),
    /// Show the nodes, the leader, and the copies still to repair
    Status,
    /// End every process of a cluster on this machine. Its jobs and models stay in the folder
    Down,
    Recover(recover::Args),
    /// Have nodes hand on their copies and their work, and return when they can be switched off
    Drain {
        /// The nodes' names
        #[arg(required = true, value_name = "NODE")]
        nodes: Vec<String>,
    },
    /// Declare that a node which is down will not come back, so that no job waits for it
    Forget {
        /// The node's name
        node: String,
        /// Forget it even if its disk may have the last copy of a job's data or model
        #[arg(long)]
        force: bool,
    },
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let path = args.dir.as_ref().or(global.cluster.as_ref()).ok_or_else(|| {
        Error::bad_input("no cluster is named; give --dir or --cluster, or set ROTAMAX_CLUSTER")
    })?;
    match args.action {
        Action::Up(args) => up::run(args, path, global),
        Action::Status => status::run(path, global),
        Action::Recover(args) => recover::run(args, path, global),
        Action::Down => down(path, global),
        Action::Drain { nodes } => {
            let cluster = Blocking::connect(path)?;
            let names = Vec::from_iter(nodes.iter().map(|node| NodeName::from(node.as_str())));
            cluster.run(cluster.drain(&names))?;
            let text = |_: &_| format!("{} can be switched off", nodes.join(", "));
            global.report(&json!({ "drained": nodes }), text)
        }
        Action::Forget { node, force } => {
            let cluster = Blocking::connect(path)?.warning_through(crate::output::warn_of);
            cluster.run(cluster.forget(node.as_str().into(), force))?;
            global.report(&json!({ "forgotten": node }), |_| format!("{node} is forgotten"))
        }
    }
}

fn down(path: &Path, global: &Global) -> Result<()> {
    let not_local =
        || Error::bad_input("this is not a folder made by `cluster up`").at(path.display());
    let ended = block_on(LocalCluster::open(path)?.ok_or_else(not_local)?.down())?;
    global.report(&json!({ "ended": ended }), |_| format!("{ended} processes ended"))
}

fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}
