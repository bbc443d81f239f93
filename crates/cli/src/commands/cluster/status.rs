//! `rotamax cluster status`, which shows the leader's view of the cluster. For a cluster on this
//! machine it adds what the system says about each process, which is fresher and needs no leader.

use std::{fmt::Write, path::Path, time::Duration};

use rotamax_base::{ByteSize, Error, Result};
use rotamax_client::Client;
use rotamax_server::{Address, EtcdTls, local_cluster::LocalCluster, process};
use rotamax_sources::compare_names;
use rotamax_transport::{ConnectionFile, Role, TokioRuntime};
use rotamax_wire::{ClusterView, DrainState, GetCluster, JobId, NodeView};
use serde::Serialize;

use super::block_on;
use crate::Global;

/// How long to wait for the leader. It is long enough for one election.
const ASK_TIME: Duration = Duration::from_secs(6);

#[derive(Default, Serialize)]
struct Status {
    leader: Option<String>,
    /// Why no leader answered, if none did.
    trouble: Option<String>,
    /// What the cluster is waiting for, if its leader can run no job.
    waiting_for: Option<String>,
    term: Option<u64>,
    copies_to_repair: Option<u64>,
    objects_unavailable: Option<u64>,
    /// The machines that hold an up-to-date replica of etcd's records.
    record_replicas: Option<u64>,
    /// The results that this leader has refused as fenced off. Each node counts its own refusals.
    rejections: Option<u64>,
    transactions: Option<u64>,
    reports: Option<u64>,
    /// The nodes that the leader has refused, because their disks belong to another cluster.
    strangers: Vec<String>,
    nodes: Vec<Node>,
    etcd: Vec<Member>,
}

#[derive(Default, Serialize)]
struct Node {
    name: String,
    /// `up`, `draining`, `drained`, `down`, or `unreachable` for a process that is running but has no
    /// session with a leader.
    state: &'static str,
    pid: Option<u32>,
    address: String,
    host: String,
    zone: Option<String>,
    /// The release that it ran when it last joined a leader.
    version: Option<String>,
    web: Option<String>,
    job: Option<JobId>,
    straggler: bool,
    memory_bytes: u64,
    peak_memory_bytes: u64,
    memory_budget_bytes: u64,
    stored_bytes: u64,
    disk_budget_bytes: u64,
    sent_bytes: u64,
    /// The work that its tiles have done, and the thread-seconds that it took. Their ratio is the
    /// node's throughput.
    rows_scored: f64,
    arithmetic_seconds: f64,
    rejections: u64,
    damaged_copies: u64,
    /// The copies that it cannot read at present.
    unreadable_copies: u64,
}

#[derive(Serialize)]
struct Member {
    name: String,
    /// `up` while it votes in a quorum, `waiting` while it runs but does not, or `down`.
    state: &'static str,
    pid: Option<u32>,
    address: String,
}

pub fn run(path: &Path, global: &Global) -> Result<()> {
    let file = ConnectionFile::load(path)?;
    let status = match LocalCluster::open(path)? {
        Some(cluster) => block_on(of_local(&cluster, &file))?,
        None => block_on(ask(&file))?.into(),
    };
    global.report(&status, text)
}

async fn ask(file: &ConnectionFile) -> Result<ClusterView> {
    let client = Client::new(&file.nodes, file.network()?, TokioRuntime::current());
    client.ask_within(ASK_TIME, GetCluster).await
}

async fn of_local(cluster: &LocalCluster, file: &ConnectionFile) -> Result<Status> {
    let view = async {
        match cluster.nodes().iter().find_map(|node| node.pid()) {
            Some(_) => ask(file).await,
            None => Err(Error::unavailable("no node is running; `cluster up` starts them")),
        }
    };
    let (view, etcd) = tokio::join!(view, members(cluster));
    let leaderless = |error: Error| Status { trouble: Some(error.message), ..Status::default() };
    let mut status = Status { etcd: etcd?, ..view.map_or_else(leaderless, Status::from) };
    for (local, daemon) in cluster.settings.nodes.iter().zip(cluster.nodes()) {
        let known = status.nodes.iter().position(|node| node.name == local.name);
        let address = Address::loopback(local.port).to_string();
        let unknown = || Node { name: local.name.clone(), address, ..Node::default() };
        let mut node = known.map_or_else(unknown, |index| status.nodes.swap_remove(index));
        node.web = local.web_port.map(|port| format!("http://127.0.0.1:{port}/"));
        node.observe(daemon.pid());
        status.nodes.push(node);
    }
    status.nodes.sort_by(|a, b| compare_names(&a.name, &b.name));
    Ok(status)
}

async fn members(cluster: &LocalCluster) -> Result<Vec<Member>> {
    let voters = cluster.voters(&EtcdTls::of(&cluster.credentials(), Role::Etcd)?).await;
    let members = cluster.etcd_members().into_iter().zip(cluster.etcd_addresses()).zip(voters);
    let members = members.map(|((daemon, address), votes)| Member {
        state: if votes { "up" } else { daemon.pid().map_or("down", |_| "waiting") },
        pid: daemon.etcd_pid(),
        name: daemon.name,
        address: address.to_string(),
    });
    Ok(members.collect())
}

impl Node {
    /// Corrects the leader's view of a local node by what the system says about its process.
    fn observe(&mut self, pid: Option<u32>) {
        self.state = match pid {
            None => "down",
            Some(_) if pid == self.pid && self.state != "down" => self.state,
            Some(_) => "unreachable",
        };
        self.pid = pid;
        match pid.and_then(|pid| process::resident_bytes(pid).ok()) {
            Some(bytes) => (self.memory_bytes, self.peak_memory_bytes) = bytes,
            None => self.memory_bytes = 0,
        }
    }
}

impl From<ClusterView> for Status {
    fn from(view: ClusterView) -> Self {
        let mut nodes: Vec<_> = view.nodes.into_iter().map(Node::from).collect();
        nodes.sort_by(|a, b| compare_names(&a.name, &b.name));
        Self {
            leader: Some(view.leader.to_string()),
            trouble: None,
            waiting_for: view.waiting_for,
            term: Some(view.term),
            copies_to_repair: view.copies_to_repair,
            objects_unavailable: view.objects_unavailable,
            record_replicas: Some(view.record_replicas),
            rejections: Some(view.rejections),
            transactions: Some(view.transactions),
            reports: Some(view.reports),
            strangers: view.strangers.iter().map(ToString::to_string).collect(),
            nodes,
            etcd: Vec::new(),
        }
    }
}

impl From<NodeView> for Node {
    fn from(view: NodeView) -> Self {
        let NodeView { spec, up, job, straggler, stored_bytes, unreadable_copies, metrics, drain } =
            view;
        Self {
            name: spec.peer.name.to_string(),
            state: match drain {
                _ if !up => "down",
                None => "up",
                Some(DrainState::Draining) => "draining",
                Some(DrainState::Drained) => "drained",
            },
            pid: up.then_some(spec.pid),
            address: spec.peer.address.to_string(),
            host: spec.host,
            zone: spec.zone,
            version: Some(spec.version),
            web: None,
            job,
            straggler,
            memory_bytes: metrics.memory_bytes,
            peak_memory_bytes: metrics.peak_memory_bytes,
            memory_budget_bytes: spec.memory_bytes,
            stored_bytes,
            disk_budget_bytes: spec.disk_bytes,
            sent_bytes: metrics.sent_bytes,
            rows_scored: metrics.arithmetic.amount,
            arithmetic_seconds: metrics.arithmetic.seconds,
            rejections: metrics.rejections,
            damaged_copies: metrics.damaged_copies,
            unreadable_copies,
        }
    }
}

fn text(status: &Status) -> String {
    let width = status.nodes.iter().map(|node| node.name.len()).fold(4, usize::max);
    let line = |[name, state, pid, job, memory, peak, stored, sent, version]: [&str; 9]| {
        format!(
            "{name:width$}  {state:11}  {pid:>7}  {job:>4}  {memory:>10}  {peak:>10}  {stored:>10}  \
             {sent:>10}  {version}\n"
        )
    };
    let mut text =
        line(["NODE", "STATE", "PID", "JOB", "MEMORY", "PEAK", "STORED", "SENT", "VERSION"]);
    for node in &status.nodes {
        let state = if node.straggler && node.state == "up" { "straggler" } else { node.state };
        let [pid, job] = [node.pid.map(u64::from), node.job]
            .map(|number| number.map_or("-".into(), |number| number.to_string()));
        let [memory, peak, stored, sent] =
            [node.memory_bytes, node.peak_memory_bytes, node.stored_bytes, node.sent_bytes]
                .map(|bytes| ByteSize(bytes).to_string());
        let version = node.version.as_deref().unwrap_or("-");
        text += &line([&node.name, state, &pid, &job, &memory, &peak, &stored, &sent, version]);
    }
    let leader = status.leader.as_ref().or(status.trouble.as_ref());
    let _ = writeln!(text, "\nLeader:  {}", leader.map_or("", String::as_str));
    if let Some(awaited) = &status.waiting_for {
        let _ = writeln!(text, "Stopped: waiting for {awaited}");
    }
    if let (Some(short), Some(none)) = (status.copies_to_repair, status.objects_unavailable) {
        let _ = writeln!(text, "Copies:  {short} to repair, {none} objects unavailable");
    } else if status.leader.is_some() {
        text += "Copies:  not counted yet\n";
    }
    for Node { name, unreadable_copies, .. } in &status.nodes {
        if *unreadable_copies > 0 {
            let _ = writeln!(text, "         {name} cannot read {unreadable_copies} of its copies");
        }
    }
    if let Some(replicas) = status.record_replicas {
        let _ = writeln!(text, "Records: in etcd, with {replicas} replicas on nodes");
    }
    if !status.strangers.is_empty() {
        let _ = writeln!(
            text,
            "Refused: {}, with disks of another cluster. If etcd was emptied, run `rotamax cluster recover`",
            status.strangers.join(", ")
        );
    }
    if !status.etcd.is_empty() {
        let members: Vec<_> =
            status.etcd.iter().map(|m| format!("{} {}", m.name, m.state)).collect();
        let _ = writeln!(text, "etcd:    {}", members.join(", "));
    }
    if let Some(web) = status.nodes.iter().filter(|n| n.state == "up").find_map(|n| n.web.as_ref())
    {
        let _ = writeln!(text, "Web:     {web}");
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_node_that_cannot_read_some_copies_is_named_below_the_table() {
        let node = |(name, unreadable_copies): (&str, _)| Node {
            name: name.to_owned(),
            unreadable_copies,
            ..Node::default()
        };
        let nodes = [("sound", 0), ("failing", 3)].map(node).into();
        let text = text(&Status { nodes, ..Status::default() });
        assert!(text.contains("failing cannot read 3 of") && !text.contains("sound cannot"));
    }
}
