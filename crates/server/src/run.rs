//! Starts a node: opens its folder and its ports, and gives the worker a real [`Host`].

use std::{convert::Infallible, net::SocketAddr, path::PathBuf, sync::Arc};

use rotamax_base::{Caller, Result};
use rotamax_transport::{
    BitRate, ConnectionFile, Credentials, Identity, Link, Listener, Role, ServerTls, Standing,
    TcpNetwork, TokioRuntime,
};
use rotamax_wire::{NodeSpec, Peer, Timeouts};
use rotamax_worker::{Host, Node};

use crate::{
    Address, EtcdCluster, EtcdTls, FolderLock, WithdrawalNotes,
    disk::{Folder, check_format},
    disk_budget,
    machine::{DataRoots, ThisMachine},
    notice, process, usable_bytes, web,
};

/// A node takes one client's connection for each so many bytes of its memory. The connection's
/// buffers can hold about 80 KiB, which comes out of what the node keeps for its process.
const MEMORY_PER_CLIENT_CONNECTION: u64 = 512 << 10;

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
    /// The addresses of the etcd members.
    pub etcd: Vec<Address>,
    /// How it authenticates to etcd, or `None` for plain TCP.
    pub etcd_tls: Option<EtcdTls>,
    /// The cluster's credentials, or `None` to run without TLS.
    pub credentials: Option<Credentials>,
    /// The folders and `s3://` prefixes that clients may ask it to read.
    pub data_roots: Vec<String>,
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
/// then ends the process.
pub fn run(settings: Settings) -> Result<Infallible> {
    let _lock = FolderLock::acquire(&settings.folder)?;
    process::split_code(settings.memory_bytes);
    process::prepare(settings.threads, settings.memory_bytes)?.block_on(serve(settings))
}

async fn serve(mut settings: Settings) -> Result<Infallible> {
    let link = Link::new(settings.link_rate);
    let tls = settings.credentials.as_ref().map(ServerTls::new).transpose()?;
    let listener = Listener::bind(settings.listen, tls.clone(), link.clone())?;
    let web = settings.web.map(|address| web::bind(address, tls, link.clone())).transpose()?;
    if settings.advertise.port == 0 {
        settings.advertise.port = listener.address().port();
    }
    // Opening the folder clears away unfinished files, so one of another format is refused first.
    let objects_path = settings.folder.join("objects");
    check_format(&objects_path)?;
    let objects = Arc::new(Folder::open(&objects_path)?);
    let host = real_host(&settings, link, objects.clone())?;
    let node = Node::start(settings.spec(&host, &objects)?, settings.timeouts, host).await?;
    tracing::info!("{} is listening as {}", settings.name, settings.advertise);
    notice::drain_on_sigterm(node.clone())?;
    tokio::spawn(process::trim_heap(settings.memory_bytes));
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
    let identity = settings.credentials.as_ref().map(|c| c.identity(Role::Node)).transpose()?;
    let etcd = EtcdCluster::new(settings.etcd.clone(), settings.etcd_tls.clone(), runtime.random());
    let may_be_shared = settings.etcd_tls.as_ref().is_some_and(|it| it.server_name.is_none());
    let owner = identity.as_ref().filter(|_| may_be_shared);
    let credentials = owner.map(Identity::authority_digest).transpose()?;
    Ok(Host {
        runtime,
        network: Arc::new(TcpNetwork::new(identity.as_ref(), link.clone())?),
        disk: objects,
        records_disk: Arc::new(Folder::open(&settings.folder.join("records"))?),
        etcd: Arc::new(etcd),
        machine: Arc::new(ThisMachine {
            output_roots: DataRoots::for_output(&settings.output_roots)?,
            roots: DataRoots::new(&settings.data_roots)?,
            link,
            credentials,
            withdrawals: settings.credentials.as_ref().map(WithdrawalNotes::of),
            connection: ConnectionFile {
                nodes: vec![settings.advertise.to_string()],
                tls: identity,
            },
        }),
    })
}
