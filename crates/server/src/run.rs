//! Starts a node: opens its folder and its ports, and gives the worker a real [`Host`].

use std::{convert::Infallible, net::SocketAddr, path::PathBuf, sync::Arc};

use rotamax_base::{Caller, Result};
use rotamax_runtime::{Etcd, Network};
use rotamax_transport::{
    BitRate, ConnectionFile, Credentials, Identity, Link, Listener, OwnKey, Role, ServerTls,
    Standing, TcpNetwork, TokioRuntime,
};
use rotamax_wire::{NodeSpec, Peer, Timeouts};
use rotamax_worker::{Host, LogOwner, LogSpacing, Node, RecordLog};
use tokio::{runtime::Runtime, sync::oneshot};

use crate::{
    Address, EtcdCluster, EtcdTls, FolderLock, State, WithdrawalNotes, archive_writer,
    disk::{Folder, check_format},
    disk_budget, health,
    machine::{DataRoots, ThisMachine},
    notice, process, resident_code, usable_bytes, web,
};

/// A node takes one client's connection for each so many bytes of its memory. The connection's
/// buffers can hold about 80 KiB, which comes out of what the node keeps for its process.
const MEMORY_PER_CLIENT_CONNECTION: u64 = 512 << 10;

/// What the client of a state's bucket takes, with its threads and its connections. The node's caches leave it room.
const BUCKET_CLIENT_BYTES: u64 = 6 << 20;

/// Where a cluster elects its leader and keeps its records.
pub enum RecordsHome {
    /// In etcd.
    Etcd {
        /// The addresses of the members.
        members: Vec<Address>,
        /// How a node authenticates to them, or `None` for plain TCP.
        tls: Option<EtcdTls>,
    },
    /// In a bucket or a shared folder.
    Store {
        /// That place.
        state: State,
        /// About how many nodes use it.
        nodes: u32,
        /// Whether the jobs' committed epochs are copied there too.
        keeps_backups: bool,
    },
}

/// How the nodes of a cluster know each other.
pub enum Security {
    /// They do not, and use no TLS.
    None,
    /// By the credentials that they share.
    Credentials(Credentials),
    /// By the keys that each has entered in the state.
    OwnKey(OwnKey),
}

/// What work that runs beside a node can see of it.
#[derive(Clone)]
pub struct RunningNode {
    node: Arc<Node>,
    spec: NodeSpec,
    link_rate: Option<BitRate>,
    network: Arc<dyn Network>,
    machine: Arc<dyn rotamax_worker::Machine>,
}

impl RunningNode {
    /// See [`Node::is_leading`].
    pub fn is_leading(&self) -> bool {
        self.node.is_leading()
    }

    /// See [`Node::bulletins`].
    pub fn bulletins(&self) -> &rotamax_worker::Bulletins {
        self.node.bulletins()
    }

    /// Keeps the node out of the elections for a while.
    pub fn abstain(&self) {
        self.node.abstain(None);
    }

    /// Does that, and ends its term if it leads.
    pub fn give_way(&self, why: &rotamax_base::Error) {
        self.node.abstain(Some(why));
    }

    /// Takes memory for as long as the result is kept, if it is free now or only caches have it. That is what the node leaves
    /// beside its slices, or up to four times as much if the former is then still left.
    pub fn reserve_side_memory(&self, bytes: u64) -> Option<impl Send + Sync + use<>> {
        let side_bytes = rotamax_planner::side_bytes(self.spec.memory_bytes);
        let _margin = self.node.reserve_memory(if bytes > side_bytes { side_bytes } else { 0 })?;
        (bytes <= 4 * side_bytes).then(|| self.node.reserve_memory(bytes)).flatten()
    }

    /// Fails unless a job may have the node read this file.
    pub fn check_readable(&self, name: &str) -> Result<()> {
        self.machine.readable(name).map(drop)
    }

    /// Returns where the node is reached.
    pub fn address(&self) -> &str {
        &self.spec.peer.address
    }

    /// Returns what the node says about itself when it joins.
    pub fn spec(&self) -> &NodeSpec {
        &self.spec
    }

    /// Returns the limit on its traffic, if it has one.
    pub fn link_rate(&self) -> Option<BitRate> {
        self.link_rate
    }

    /// Returns a network on which the caller counts as this node.
    pub fn network(&self) -> Arc<dyn Network> {
        self.network.clone()
    }
}

/// The options of `rotamax node`, with the defaults filled in.
pub struct Settings {
    /// The folder for the node's copies and records.
    pub folder: PathBuf,
    /// The node's name, which is unique in the cluster and the same at every start.
    pub name: String,
    /// The name of the node's machine. Two copies of an object are never put on one machine.
    pub host: String,
    /// The node's rack or availability zone. Copies are spread over zones.
    pub zone: Option<String>,
    /// Where the node listens for nodes and clients.
    pub listen: SocketAddr,
    /// Where others can reach it. Port 0 stands for the port that it listens on.
    pub advertise: Address,
    /// Where it serves the web page and the metrics, if it does.
    pub web: Option<SocketAddr>,
    /// Where it answers a scheduler's probes, if it does.
    pub health: Option<SocketAddr>,
    /// Where the cluster's records are.
    pub records: RecordsHome,
    /// How it proves who it is, and whom it trusts.
    pub security: Security,
    /// The folders and `s3://` prefixes that clients may ask it to read.
    pub data_roots: Vec<String>,
    /// More such folders, which may be missing now and come later. Their paths have no links.
    pub awaited_data_roots: Vec<PathBuf>,
    /// Those under which they may have it write the answers of scoring jobs.
    pub output_roots: Vec<String>,
    /// Whether the data roots are closed to users who are not admins.
    pub only_admins_read_files: bool,
    /// How many threads it uses for arithmetic.
    pub threads: u32,
    /// The hard budget for the whole process's memory.
    pub memory_bytes: u64,
    /// The hard budget for the folder. By default it is what the folder holds, and most of the free
    /// space.
    pub disk_bytes: Option<u64>,
    /// A limit on its traffic in each direction.
    pub link_rate: Option<BitRate>,
    /// How long it waits for peers and for etcd.
    pub timeouts: Timeouts,
}

impl Settings {
    fn spec(&self, host: &Host, objects: &Folder) -> Result<NodeSpec> {
        let disk_bytes = match self.disk_bytes {
            Some(bytes) => bytes,
            None => objects.held_bytes()? + usable_bytes(&self.folder)?,
        };
        let threads = rotamax_planner::Threads::within(self.threads, self.memory_bytes).arithmetic;
        if threads < self.threads {
            tracing::info!("--memory has room for {threads} of the {} threads", self.threads);
        }
        Ok(NodeSpec {
            peer: Peer {
                name: self.name.as_str().into(),
                address: self.advertise.to_string().into(),
            },
            host: self.host.clone(),
            zone: self.zone.clone(),
            version: rotamax_base::RELEASE.into(),
            incarnation: host.runtime.random(),
            pid: std::process::id(),
            threads,
            memory_bytes: self.memory_bytes,
            disk_bytes,
            only_admins_read_files: self.only_admins_read_files,
        })
    }
}

/// Runs a node in this process, and returns only if the node cannot start. SIGTERM drains the node, and
/// then ends the process. `check` is called first, once any threads that it starts keep to the memory budget.
pub fn run(settings: Settings, check: impl FnOnce(&Settings) -> Result<()>) -> Result<Infallible> {
    let _lock = FolderLock::acquire(&settings.folder)?;
    let threads = process::prepare(settings.threads, settings.memory_bytes)?;
    resident_code::limit(settings.memory_bytes);
    check(&settings)?;
    threads.block_on(serve(settings, 0, drop))
}

/// Runs a node for as long as `work` takes, on the `threads` of [`process::prepare`]. The caller must then end
/// the process. SIGTERM drains the node, and ends the process as that signal would have.
pub fn run_beside<T: Send>(
    threads: Runtime,
    settings: Settings,
    _lock: FolderLock,
    work: impl FnOnce(RunningNode) -> Result<T> + Send,
) -> Result<T> {
    resident_code::limit(settings.memory_bytes);
    let ((started, start), (ended, end)) = (oneshot::channel(), oneshot::channel::<()>());
    let result = std::thread::scope(|scope| {
        let working = scope.spawn(move || {
            let _ended = ended;
            start.blocking_recv().ok().map(work)
        });
        threads.block_on(async {
            tokio::select! {
                biased;
                _ = end => Ok(()),
                failed = serve(settings, 128 + libc::SIGTERM, |node| drop(started.send(node))) => {
                    failed.map(|never| match never {})
                }
            }
        })?;
        let result = working.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        result.expect("the node has started")
    });
    threads.shutdown_background();
    result
}

async fn serve(
    mut settings: Settings,
    drained_status: i32,
    started: impl FnOnce(RunningNode),
) -> Result<Infallible> {
    let link = Link::new(settings.link_rate);
    let tls = match &settings.security {
        Security::None => None,
        Security::Credentials(credentials) => Some(ServerTls::new(credentials)?),
        Security::OwnKey(key) => Some(ServerTls::with_own_key(key)?),
    };
    let listener = Listener::bind(settings.listen, tls.clone(), link.clone())?;
    let web = settings.web.map(|address| web::bind(address, tls, link.clone())).transpose()?;
    if let Some(address) = settings.health {
        tokio::spawn(health::serve(health::bind(address).await?));
    }
    if settings.advertise.port == 0 {
        settings.advertise.port = listener.address().port();
    }
    // Opening the folder clears away unfinished files, so one of another format is refused first.
    let objects_path = settings.folder.join("objects");
    check_format(&objects_path)?;
    let objects = Arc::new(Folder::open(&objects_path)?);
    let host = real_host(&settings, link, objects.clone())?;
    let (network, machine) = (host.network.clone(), host.machine.clone());
    let spec = settings.spec(&host, &objects)?;
    let node = Node::start(spec.clone(), settings.timeouts, host).await?;
    tracing::info!("{} is listening as {}", settings.name, settings.advertise);
    notice::drain_on_sigterm(node.clone(), drained_status)?;
    started(RunningNode {
        node: node.clone(),
        spec,
        link_rate: settings.link_rate,
        network,
        machine,
    });
    tokio::spawn(process::trim_heap());
    let state_bytes = match &settings.records {
        RecordsHome::Store { state, .. } if state.location().local_path().is_none() => {
            BUCKET_CLIENT_BYTES
        }
        _ => 0,
    };
    tokio::spawn(archive_writer::charge_writers(node.clone(), state_bytes));
    if settings.disk_bytes.is_none() {
        tokio::spawn(disk_budget::follow_free_space(
            node.clone(),
            settings.folder.clone(),
            objects,
        ));
    }
    if let Some(web) = web {
        tokio::spawn(web::serve(web, node.clone()));
    }
    let judge = node.clone();
    let standing = move |caller: &Caller| match caller {
        Caller::Node => Standing::Node,
        Caller::User(_) if judge.admit(caller).is_ok() => Standing::User,
        Caller::User(_) => Standing::Stranger,
    };
    let places = settings.memory_bytes / MEMORY_PER_CLIENT_CONNECTION;
    let listener = listener.limiting_clients(places as usize, standing);
    let serve = move |stream, caller| {
        let node = node.clone();
        async move { node.serve(stream, caller).await }
    };
    Ok(listener.run(serve).await)
}

fn real_host(settings: &Settings, link: Arc<Link>, objects: Arc<Folder>) -> Result<Host> {
    let runtime = TokioRuntime::current();
    let shared = match &settings.security {
        Security::Credentials(credentials) => Some(credentials),
        _ => None,
    };
    let identity = shared.map(|it| it.identity(Role::Node)).transpose()?;
    let network = match &settings.security {
        Security::OwnKey(key) => TcpNetwork::with_own_key(key, link.clone())?,
        _ => TcpNetwork::new(identity.as_ref(), link.clone())?,
    };
    let mut keys = None;
    let (etcd, may_be_shared): (Arc<dyn Etcd>, _) = match &settings.records {
        RecordsHome::Etcd { members, tls } => (
            Arc::new(EtcdCluster::new(members.clone(), tls.clone(), runtime.random())),
            tls.as_ref().is_some_and(|it| it.server_name.is_none()),
        ),
        RecordsHome::Store { state, nodes, .. } => {
            let run;
            (run, keys) = state.start(&runtime).unzip();
            let owner = run.map_or(LogOwner::Cluster(settings.host.clone()), LogOwner::Run);
            let store = Arc::new(state.clone());
            (
                Arc::new(RecordLog::new(store, runtime.clone(), LogSpacing::REAL, *nodes, owner)),
                true,
            )
        }
    };
    let backups = match &settings.records {
        RecordsHome::Store { state, keeps_backups: true, .. } => Some(Arc::new(state.clone()) as _),
        _ => None,
    };
    let owner = identity.as_ref().filter(|_| may_be_shared);
    let credentials = owner.map(Identity::authority_digest).transpose()?;
    Ok(Host {
        runtime,
        network: Arc::new(network),
        disk: objects,
        records_disk: Arc::new(Folder::open(&settings.folder.join("records"))?),
        etcd,
        machine: Arc::new(ThisMachine {
            output_roots: DataRoots::for_output(&settings.output_roots)?,
            roots: DataRoots::new(&settings.data_roots)?.and_awaited(&settings.awaited_data_roots),
            link,
            credentials,
            backups,
            keys,
            withdrawals: shared.map(WithdrawalNotes::of),
            connection: ConnectionFile {
                nodes: vec![settings.advertise.to_string()],
                tls: identity,
            },
        }),
    })
}
