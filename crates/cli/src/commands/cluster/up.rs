//! `rotamax cluster up`.

use std::{iter, path::Path, time::Duration};

use clap::Parser;
use rotamax_base::{ByteSize, Error, ErrorKind, Result};
use rotamax_client::Client;
use rotamax_server::local_cluster::{LocalCluster, Settings};
use rotamax_transport::{BitRate, ConnectionFile, Role, TokioRuntime};
use serde_json::json;
use tokio::time::timeout;

use super::block_on;
use crate::{
    Cli, Global,
    commands::{Command, archive::ArchiveOption},
};

/// How long to wait for the leader. It is short, because `up` restarts processes only between
/// requests.
const ASK_TIME: Duration = Duration::from_secs(3);

/// Start three etcd members and some nodes on this machine, or restart those that are down
#[derive(clap::Args)]
#[command(
    after_help = "The folder remembers the options. A change takes effect when a node next starts."
)]
pub struct Args {
    /// The number of nodes. A larger number than before adds nodes
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=4096))]
    nodes: Option<u16>,
    /// Each node's memory budget, such as 256MiB. The operating system enforces it
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// Each node's disk budget [default: an equal share of 90% of the free space]
    #[arg(long, value_name = "SIZE")]
    disk: Option<ByteSize>,
    /// Each node's threads for arithmetic [default: 1]
    #[arg(long)]
    threads: Option<u32>,
    /// Cap each node's traffic in each direction, such as 625Mbit
    #[arg(long, value_name = "RATE")]
    link_rate: Option<BitRate>,
    /// A folder or s3:// prefix that nodes may read for any user. It may be repeated [default: only
    /// admins may name paths, and they may name any that you can read]
    #[arg(long, value_name = "PATH")]
    data_root: Vec<String>,
    /// A folder or s3:// prefix under which nodes may write answers. It may be repeated [default: none
    /// with --data-root, and otherwise any that you can write]
    #[arg(long, value_name = "PATH")]
    output_root: Vec<String>,
    /// Also write every finished model to this folder or s3:// address, as `policy --archive` does
    #[arg(long, value_name = "ADDRESS|none", value_parser = ArchiveOption::parse)]
    archive: Option<ArchiveOption>,
    /// Give an option of `rotamax node` to all nodes (failure-timeout=5s) or to one
    /// (node-3:link-rate=200Mbit). An empty value removes the option. It may be repeated
    #[arg(long, value_name = "[NODE:]OPTION=VALUE")]
    set: Vec<String>,
}

pub fn run(mut args: Args, folder: &Path, global: &Global) -> Result<()> {
    let is_new = LocalCluster::open(folder)?.is_none();
    if is_new && (args.nodes.is_none() || args.memory.is_none()) {
        return Err(Error::bad_input("a new cluster needs --nodes and --memory"));
    }
    let (mut cluster, _lock) = LocalCluster::open_to_change(folder)?;
    cluster.check_versions()?;
    block_on(cluster.check_records())?;
    cluster.grow(args.nodes.unwrap_or(0).into())?;
    let archive = args.archive.take();
    args.apply(&mut cluster)?;
    check_nodes(&cluster)?;
    // The nodes' key is used, so that this works even if the first admin has been revoked.
    let nodes = cluster.save()?.nodes;
    let file = ConnectionFile { nodes, tls: Some(cluster.credentials().identity(Role::Node)?) };
    block_on(async {
        let client = Client::new(&file.nodes, file.network()?, TokioRuntime::current());
        let joined = async || match timeout(ASK_TIME, client.cluster()).await {
            Ok(Ok(view)) => Ok(view.nodes.iter().filter(|n| n.up).map(|it| it.spec.pid).collect()),
            // Only an operator can repair these failures, and needs the processes to be running for
            // that.
            Ok(Err(error))
                if matches!(error.kind, ErrorKind::NeedsRecovery | ErrorKind::BadInput) =>
            {
                Err(error)
            }
            _ => Ok(Vec::new()),
        };
        cluster.up(joined).await?;
        let Some(archive) = archive else { return Ok(()) };
        // This line is repeated at every start, whatever is mounted at that moment.
        let policy = client.users().await?.1;
        match archive.is_in(&policy) {
            true => Ok(()),
            false => {
                let undo = archive.undo_on_refusal();
                client.change(archive.choose(&policy)).await.map(drop).inspect_err(undo)
            }
        }
    })?;
    report(&cluster, global)
}

impl Args {
    fn apply(self, cluster: &mut LocalCluster) -> Result<()> {
        let share =
            rotamax_server::usable_bytes(&cluster.folder)? / cluster.settings.nodes.len() as u64;
        let Settings { every_node, data_roots, output_roots, .. } = &mut cluster.settings;
        every_node.entry("threads".into()).or_insert("1".into());
        every_node.entry("disk".into()).or_insert(share.to_string());
        let given = [
            ("memory", self.memory.map(|size| size.0.to_string())),
            ("disk", self.disk.map(|size| size.0.to_string())),
            ("threads", self.threads.map(|threads| threads.to_string())),
            ("link-rate", self.link_rate.map(|rate| rate.to_string())),
        ];
        every_node
            .extend(given.into_iter().filter_map(|(name, value)| Some((name.into(), value?))));
        if !self.data_root.is_empty() {
            *data_roots = self.data_root.into_iter().map(absolute).collect::<Result<_>>()?;
        }
        if !self.output_root.is_empty() {
            *output_roots = self.output_root.into_iter().map(absolute).collect::<Result<_>>()?;
        }
        self.set.iter().try_for_each(|setting| set(&mut cluster.settings, setting))
    }
}

fn absolute(root: String) -> Result<String> {
    if rotamax_base::address::is_address(&root) {
        return Ok(root);
    }
    let folder = Path::new(&root).canonicalize().map_err(|e| Error::bad_input(e).at(&root))?;
    Ok(folder.to_string_lossy().into_owned())
}

/// Applies one `--set` option.
fn set(settings: &mut Settings, setting: &str) -> Result<()> {
    let bad = |why: &str| Error::bad_input(why).at(format!("--set {setting}"));
    let (key, value) = setting.split_once('=').ok_or_else(|| bad("write [NODE:]OPTION=VALUE"))?;
    let (options, option) = match key.split_once(':') {
        None => (&mut settings.every_node, key),
        Some((name, option)) => {
            let node = settings.nodes.iter_mut().find(|node| node.name == name);
            (&mut node.ok_or_else(|| bad("there is no such node"))?.options, option)
        }
    };
    // An option must not be remembered under both its former name and its present one.
    let option = match option {
        "silence" => "failure-timeout",
        "lease" => "etcd-lease",
        present => present,
    };
    match value {
        "" => options.remove(option),
        _ => options.insert(option.into(), value.into()),
    };
    Ok(())
}

/// Parses every node's command line, so that a bad option is found before it is saved and before
/// anything is started.
fn check_nodes(cluster: &LocalCluster) -> Result<()> {
    for node in cluster.nodes() {
        match Cli::try_parse_from(iter::once("rotamax".into()).chain(node.arguments)) {
            Ok(Cli { command: Command::Node(args), .. }) => args.check()?,
            Ok(_) => unreachable!("it is a node's command line"),
            Err(usage) => {
                let usage = usage.to_string();
                let why = usage.lines().next().unwrap_or_default().trim_start_matches("error: ");
                return Err(Error::bad_input(why).at(node.name));
            }
        }
    }
    Ok(())
}

fn report(cluster: &LocalCluster, global: &Global) -> Result<()> {
    let Settings { nodes, data_roots, .. } = &cluster.settings;
    let web = nodes[0].web_port.map(|port| format!("http://127.0.0.1:{port}/")).unwrap_or_default();
    let result = json!({ "dir": cluster.folder, "nodes": nodes.len(), "web": web });
    global.report(&result, |_| {
        format!(
            "{} nodes and 3 etcd members are ready.\n\
             Each node has a simulated host: every copy is really on this one machine.\n\
             Data roots:  {}\n\
             Web page:    {web}\n\
             To use it:   export ROTAMAX_CLUSTER={}",
            nodes.len(),
            match data_roots.is_empty() {
                true => "all that you can read, for admins only".to_owned(),
                false => data_roots.join(" "),
            },
            cluster.folder.display()
        )
    })
}
