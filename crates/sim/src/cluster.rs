//! A cluster of production nodes in the simulated world, which a test can start, crash and pause.

use std::{
    cell::RefCell,
    rc::Rc,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::channel::oneshot;
use futures::future::BoxFuture;
use rotamax_base::{FormatVersion, Result};
use rotamax_client::Client;
use rotamax_planner::{IngestScale, slice_budget_bytes};
use rotamax_runtime::{Connection, Dialer};
use rotamax_wire::{
    Archive, NodeSpec, Opened, Peer, RecoverOptions, Recovery, Timeouts, archive::MoveArchive,
};
use rotamax_worker::{Host, Machine, Node};
use tempfile::TempDir;

use crate::{
    random,
    slow_link::SlowLink,
    trace,
    wait::eventually,
    world::{
        archive,
        disk::{self, Folder},
        etcd::{self, Session},
        executor::{self, Process},
        network::{self, CLIENTS, Interface},
        record_store,
    },
};

/// The machine and the budgets of one simulated node.
#[derive(Clone, Debug)]
pub struct NodePlan {
    /// The number of its machine. Nodes on one machine count as one for the copies of an object.
    pub host: usize,
    /// The number of its zone, if it has one.
    pub zone: Option<usize>,
    /// How many threads it has for arithmetic.
    pub threads: u32,
    /// The bytes of memory that its slices, stages and buffer may use.
    pub slice_budget: u64,
    /// The disk that it may use, as `--disk` sets it.
    pub disk_bytes: u64,
    /// The speed of its clock, where 1 is true time.
    pub clock_rate: f64,
    /// The longest that one piece of arithmetic or disk work takes. Each takes a random time.
    pub longest_work: Duration,
    /// Whether ingest's temporary objects may stay in its spare memory, out of reach of its disk's faults.
    pub keeps_scratch_in_memory: bool,
    /// While it leads, this says which clusters and jobs count as large.
    pub scale: IngestScale,
}

impl NodePlan {
    /// Returns nodes that have the capacity for any tiny job, each on a machine of its own.
    pub fn large(count: usize) -> Vec<Self> {
        let node = |host| Self {
            host,
            zone: None,
            threads: 1,
            slice_budget: 16 << 20,
            disk_bytes: 1 << 30,
            clock_rate: 1.0,
            longest_work: Duration::from_millis(20),
            keeps_scratch_in_memory: false,
            scale: IngestScale::REAL,
        };
        (0..count).map(node).collect()
    }

    /// Returns the `--memory` that leaves the node its slice budget.
    pub fn memory_bytes(&self) -> u64 {
        const AMPLE_BYTES: u64 = 64 << 20;
        AMPLE_BYTES - slice_budget_bytes(AMPLE_BYTES) + self.slice_budget
    }

    /// Returns what the node tells the leader when it joins, with a new incarnation.
    pub fn spec(&self, index: usize) -> NodeSpec {
        NodeSpec {
            peer: Peer {
                name: format!("node{index}").into(),
                address: network::address(index).into(),
            },
            host: format!("host{}", self.host),
            zone: self.zone.map(|zone| format!("zone{zone}")),
            version: rotamax_base::RELEASE.into(),
            incarnation: random::bits(),
            pid: index as u32,
            threads: self.threads,
            memory_bytes: self.memory_bytes(),
            disk_bytes: self.disk_bytes,
            only_admins_read_files: false,
        }
    }
}

/// A machine that measures neither its traffic nor its memory. Its nodes can read every path, but for
/// those in a folder called `only-on-host-N` if it is not that host.
struct Unmetered(NodePlan, Option<Arc<dyn rotamax_worker::RecordStore>>);

impl Machine for Unmetered {
    fn backups(&self) -> Option<Arc<dyn rotamax_worker::RecordStore>> {
        self.1.clone()
    }

    fn readable(&self, path: &str) -> Result<rotamax_sources::CheckedPath> {
        let host = path.split('/').find_map(|folder| folder.strip_prefix("only-on-host-"));
        match host.is_none_or(|host| host.parse() == Ok(self.0.host)) {
            true => rotamax_sources::any_file(path),
            false => Err(rotamax_base::Error::not_found("this machine has no such folder")),
        }
    }

    fn writable(&self, path: &str) -> Result<rotamax_sources::CheckedPath> {
        std::fs::metadata(path).map_err(rotamax_base::Error::bad_input)?;
        rotamax_sources::any_file(path)
    }

    fn may_keep_scratch_in_memory(&self) -> bool {
        self.0.keeps_scratch_in_memory
    }

    fn ingest_scale(&self) -> IngestScale {
        self.0.scale
    }

    fn archive(&self, task: Archive) -> BoxFuture<'static, Result<Opened>> {
        Box::pin(archive::carry_out(task, self.0.host))
    }

    fn move_archive(&self, task: MoveArchive) -> BoxFuture<'static, Result<Vec<String>>> {
        Box::pin(archive::carry_out_move(task, self.0.host))
    }

    fn cores(&self) -> u32 {
        32
    }

    fn sent_bytes(&self) -> u64 {
        0
    }

    fn memory_bytes(&self) -> (u64, u64) {
        (0, 0)
    }
}

/// A handle on a simulated cluster. Clones share the cluster, and nodes are named by their indices.
#[derive(Clone)]
pub struct Cluster {
    plans: Rc<[NodePlan]>,
    timeouts: Timeouts,
    processes: Rc<RefCell<Vec<Option<Process>>>>,
    /// The node that each process runs, once it has started.
    started: Rc<RefCell<Vec<Weak<Node>>>>,
    /// The real folders that the nodes read jobs' files from.
    folders: Rc<RefCell<Vec<TempDir>>>,
    /// The production client. What it is told is not checked, so prefer the cluster's own methods.
    pub client: Client,
}

impl Cluster {
    /// Starts a node for each plan, and returns once all of them have joined.
    pub async fn start(plans: Vec<NodePlan>) -> Self {
        Self::start_with(plans, Timeouts::default()).await
    }

    /// Like [`Self::start`], for nodes that are given other timeouts than the defaults.
    pub async fn start_with(plans: Vec<NodePlan>, timeouts: Timeouts) -> Self {
        let addresses: Vec<String> = (0..plans.len()).map(network::address).collect();
        let client =
            Client::new(&addresses, Arc::new(Interface(CLIENTS)), Arc::new(Process::WORLD));
        plans.iter().for_each(|plan| disk::install(plan.host));
        executor::set_tick(Duration::from_micros(25) * plans.len() as u32);
        let processes = Rc::new(RefCell::new(vec![None; plans.len()]));
        let started = Rc::new(RefCell::new(Vec::from_iter(plans.iter().map(|_| Weak::new()))));
        let cluster = Self {
            plans: plans.into(),
            timeouts,
            processes,
            started,
            folders: Rc::default(),
            client,
        };
        cluster.nodes().into_iter().for_each(|node| cluster.boot(node));
        let all_up = async || {
            let view = cluster.client.cluster().await;
            view.is_ok_and(|view| view.nodes.iter().filter(|it| it.up).count() == addresses.len())
        };
        eventually("every node joins", all_up).await;
        cluster
    }

    /// Connects to a node as a user, for requests that the client library would not make.
    pub async fn dial(&self, node: usize, protocol: FormatVersion) -> Result<Connection> {
        self.dial_from(CLIENTS, node, protocol).await
    }

    /// Connects to a node with the credentials of another node.
    pub async fn dial_as_a_node(&self, node: usize) -> Result<Connection> {
        self.dial_from(network::OPERATOR, node, rotamax_wire::versions::PROTOCOL).await
    }

    async fn dial_from(
        &self,
        from: usize,
        node: usize,
        protocol: FormatVersion,
    ) -> Result<Connection> {
        let (network, runtime) = (Arc::new(Interface(from)), Arc::new(Process::WORLD));
        let dialer = Dialer::new(network, runtime, protocol, self.timeouts.failure_timeout);
        dialer.connect(&network::address(node)).await
    }

    /// Does what `rotamax cluster recover` does, with a node's credentials.
    pub async fn recover(&self, options: RecoverOptions) -> Result<Recovery> {
        let addresses: Vec<String> = self.nodes().into_iter().map(network::address).collect();
        let operator = Arc::new(Interface(network::OPERATOR));
        Client::new(&addresses, operator, Arc::new(Process::WORLD)).recover(options).await
    }

    /// Returns the same cluster, with a client whose link carries only so much in each direction.
    #[must_use]
    pub fn over_slow_link(&self, bytes_per_second: u64) -> Self {
        let addresses: Vec<String> = self.nodes().into_iter().map(network::address).collect();
        let link = Arc::new(SlowLink::new(bytes_per_second));
        Self { client: Client::new(&addresses, link, Arc::new(Process::WORLD)), ..self.clone() }
    }

    /// Returns a new client that is given only these nodes' addresses.
    pub fn client_of(&self, nodes: &[usize]) -> Client {
        let addresses = Vec::from_iter(nodes.iter().copied().map(network::address));
        Client::new(&addresses, Arc::new(Interface(CLIENTS)), Arc::new(Process::WORLD))
    }

    /// Returns the index of every node, whether or not it is running.
    pub fn nodes(&self) -> Vec<usize> {
        (0..self.plans.len()).collect()
    }

    /// The plan of each node.
    pub fn plans(&self) -> &[NodePlan] {
        &self.plans
    }

    pub(crate) fn keep_folder(&self, folder: TempDir) {
        self.folders.borrow_mut().push(folder);
    }

    /// Returns every node that is not one of `nodes`.
    pub fn others(&self, nodes: &[usize]) -> Vec<usize> {
        (0..self.plans.len()).filter(|node| !nodes.contains(node)).collect()
    }

    /// Waits until some node leads, and returns that node.
    pub async fn leader(&self) -> usize {
        eventually("a leader is elected", async || etcd::leader().is_some()).await;
        etcd::leader().expect("there is one").0
    }

    fn process(&self, node: usize) -> Option<Process> {
        self.processes.borrow()[node]
    }

    /// Starts a node, unless it is running.
    pub fn boot(&self, node: usize) {
        self.boot_as(node, &self.plans[node]);
    }

    /// Kills a node, and starts it with another `--disk`, which lasts until it is next started.
    pub fn restart_with_disk(&self, node: usize, disk_bytes: u64) {
        self.crash(node);
        self.boot_as(node, &NodePlan { disk_bytes, ..self.plans[node].clone() });
    }

    fn boot_as(&self, node: usize, plan: &NodePlan) {
        if self.process(node).is_some() {
            return;
        }
        trace::note(format_args!("node{node} starts"));
        disk::note_boot(node);
        let process = Process::new(format!("node{node}"), plan.clock_rate, plan.longest_work);
        self.processes.borrow_mut()[node] = Some(process);
        let (spec, plan) = (plan.spec(node), plan.clone());
        let host = move || Host {
            runtime: Arc::new(process),
            network: Arc::new(Interface(node)),
            disk: Arc::new(Folder(node)),
            // The two kinds of file have different names, so one simulated folder holds both.
            records_disk: Arc::new(Folder(node)),
            etcd: record_store::client(Session { node, process }),
            machine: Arc::new(Unmetered(
                plan.clone(),
                record_store::backups(Session { node, process }),
            )),
        };
        let (timeouts, nodes) = (self.timeouts, self.started.clone());
        process.spawn(async move {
            // A node that cannot use its disk exits, and its launcher starts it again.
            let started = loop {
                match Node::start(spec.clone(), timeouts, host()).await {
                    Ok(started) => break started,
                    Err(error) => {
                        assert!(disk::is_folder_error(&error), "it cannot start: {error}")
                    }
                }
                executor::sleep(Duration::from_secs(1)).await;
            };
            nodes.borrow_mut()[node] = Arc::downgrade(&started);
            network::listen(node, process, started);
        });
    }

    /// Kills a node as `kill -9` does. Its peers see their connections close, and its files stay as
    /// they are.
    pub fn crash(&self, node: usize) {
        let process = self.processes.borrow_mut()[node].take();
        self.started.borrow_mut()[node] = Weak::new();
        network::stop_listening(node);
        process.into_iter().for_each(Process::kill);
    }

    /// Does what SIGTERM does to a node, and kills it if it has not ended after `notice`. Returns
    /// the outcome of its drain, if the node has ended by itself.
    pub async fn give_notice(&self, node: usize, notice: Duration) -> Option<Result<()>> {
        trace::note(format_args!("node{node} is given notice"));
        let (process, started) = (self.process(node)?, self.started.borrow()[node].upgrade());
        let (sender, outcome) = oneshot::channel();
        process.spawn(async move {
            if let Some(started) = started {
                let _ = sender.send(started.drain().await);
            }
        });
        let outcome = executor::within(notice, outcome).await.and_then(Result::ok);
        if self.process(node) == Some(process) {
            self.crash(node);
        }
        outcome
    }

    /// Does what `rotamax cluster drain` does.
    pub async fn drain(&self, nodes: &[usize]) -> Result<()> {
        let names = Vec::from_iter(nodes.iter().map(|node| format!("node{node}").into()));
        self.client.drain(&names).await
    }

    /// Cuts a node's power. Its peers hear nothing more, and it is sure to keep only what it
    /// fsynced.
    pub fn lose_power(&self, node: usize) {
        network::power_off(node);
        self.crash(node);
        disk::lose_power(node);
    }

    /// Steps a running node's wall clock, so that it is this many seconds ahead of the true time.
    pub fn set_clock_error(&self, node: usize, seconds: i64) {
        self.process(node).into_iter().for_each(|process| process.set_clock_error(seconds));
    }

    /// Leaves a running node one part in `factor` of its processors, until it is next started.
    pub fn set_slowness(&self, node: usize, factor: u32) {
        self.process(node).into_iter().for_each(|process| process.set_rivals(factor - 1));
    }

    /// Stops all of a node's tasks, as `SIGSTOP` does, while `until` runs.
    pub async fn pause(&self, node: usize, until: impl Future<Output = ()>) {
        let process = self.process(node);
        process.into_iter().for_each(Process::pause);
        until.await;
        process.into_iter().for_each(Process::resume);
    }
}
