//! A whole cluster on one machine: three etcd members and any number of nodes, under one folder.
//! `docs/operations.md` describes the folder.

mod daemon;
mod ports;

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs,
    os::unix::process::ExitStatusExt,
    path::{Path, PathBuf},
    process::Child,
    time::Duration,
};

pub use daemon::Daemon;
use etcd_client::{Client, GetOptions};
use rotamax_base::{ByteSize, Error, ErrorKind, FormatVersion, Result};
use rotamax_transport::{ConnectionFile, Credentials, Role, check_absent, write_private};
use rotamax_wire::{RecordLineage, versions::RECORDS};
use rotamax_worker::{LINEAGE_KEY, STATE_PREFIX};
use serde::{Deserialize, Serialize};
use tokio::net::TcpSocket;
use tokio::time::{Instant, sleep, timeout};

use self::ports::Ports;
use crate::{Address, EtcdTls, FolderLock, disk::check_format, etcd_member};

const SETTINGS_FILE: &str = "cluster.json";
const SETTINGS_VERSION: FormatVersion = FormatVersion::new("the local cluster settings", 1);
const ETCD_MEMBERS: usize = 3;
/// This many nodes serve the web page, so that it survives the loss of any one of them.
const WEB_NODES: usize = 3;
/// The connection file lists at most this many nodes, since a client needs only one that is up.
const NODES_IN_CONNECTION_FILE: usize = 64;
/// How long `up` waits while no further process becomes ready.
const TIMEOUT: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(50);

/// Options of `rotamax node` and their values, by the options' long names without dashes in front.
pub type NodeOptions = BTreeMap<String, String>;

/// What the cluster's folder remembers between commands, in `cluster.json`.
#[derive(Default, Serialize, Deserialize)]
pub struct Settings {
    /// The first of each etcd member's ports.
    pub etcd_ports: Vec<u16>,
    /// The paths that nodes may read for any user. If there are none, nodes read any path, but only
    /// for admins.
    pub data_roots: Vec<String>,
    /// The paths under which nodes may write answers. With no roots of either kind, they write anywhere,
    /// but only for admins.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub output_roots: Vec<String>,
    /// The options that every node gets.
    pub every_node: NodeOptions,
    /// The nodes, in the order in which they were added.
    pub nodes: Vec<LocalNode>,
}

impl Settings {
    fn parse(bytes: &[u8]) -> Result<Self> {
        let json: serde_json::Value = serde_json::from_slice(bytes).map_err(Error::bad_input)?;
        // The first release did not write the number.
        let version = json.get("version").map_or(Ok(1), u32::deserialize);
        SETTINGS_VERSION.check(version.map_err(Error::bad_input)?)?;
        Self::deserialize(json).map_err(Error::bad_input)
    }

    /// How long `up` waits for a further process. A new cluster has no leader for over a failure timeout.
    fn patience(&self) -> Duration {
        let given = self.every_node.get("failure-timeout");
        let failure_timeout = given.and_then(|it| humantime::parse_duration(it).ok());
        TIMEOUT.saturating_add(failure_timeout.unwrap_or_default().saturating_mul(2))
    }

    fn to_json(&self) -> String {
        let mut json = serde_json::to_value(self).expect("keys are strings");
        json["version"] = SETTINGS_VERSION.number().into();
        format!("{json:#}")
    }
}

/// The settings of one node of a local cluster.
#[derive(Serialize, Deserialize)]
pub struct LocalNode {
    /// The node's name, such as `node-3`.
    pub name: String,
    /// The loopback port on which it listens for nodes and clients.
    pub port: u16,
    /// The loopback port of its web page, if it serves one.
    pub web_port: Option<u16>,
    /// Options for this node alone, which override [`Settings::every_node`].
    pub options: NodeOptions,
}

/// A cluster whose processes all run on this machine, as `rotamax cluster up` makes it.
pub struct LocalCluster {
    /// The absolute path of the folder that holds all its state.
    pub folder: PathBuf,
    /// The settings. Changes to them last only once [`Self::save`] is called.
    pub settings: Settings,
    /// Sockets that keep other programs off the new ports until the new processes listen on them.
    reserved_ports: Vec<TcpSocket>,
}

impl LocalCluster {
    /// Opens the cluster in `folder`, or returns `None` if `cluster up` has not been run on it.
    pub fn open(folder: &Path) -> Result<Option<Self>> {
        let path = folder.join(SETTINGS_FILE);
        if !path.exists() {
            return Ok(None);
        }
        let settings = Settings::parse(&fs::read(&path)?).map_err(|e| e.at(path.display()))?;
        Ok(Some(Self { folder: folder.canonicalize()?, settings, reserved_ports: Vec::new() }))
    }

    /// Opens the cluster in `folder`, or makes an empty one. Hold the returned lock while changing
    /// it, so that two commands cannot start the same process.
    pub fn open_to_change(folder: &Path) -> Result<(Self, FolderLock)> {
        let lock = FolderLock::acquire_within(folder, 2 * TIMEOUT)?;
        let (settings, reserved_ports) = Default::default();
        let new = Self { folder: folder.canonicalize()?, settings, reserved_ports };
        let cluster = Self::open(folder)?.unwrap_or(new);
        if cluster.nodes().iter().chain(&cluster.etcd_members()).any(Daemon::has_been_moved) {
            let why = "the folder was renamed while its cluster ran, so the processes cannot find \
                       their files. Run `rotamax cluster down` on it first";
            return Err(Error::bad_input(why).at(folder.display()));
        }
        Ok((cluster, lock))
    }

    /// Fails if this program cannot run the cluster, because a node's folder is of another format or
    /// etcd is unfit. Call it before anything is changed, so that the former program still can.
    pub fn check_versions(&self) -> Result<()> {
        for node in self.nodes() {
            let refusal =
                |error| Error::unavailable(format!("{} cannot start; {error}", node.name));
            check_format(&node.folder.join("objects")).map_err(refusal)?;
        }
        etcd_member::check_version()
    }

    /// Fails if etcd's records are of another version, and no node has a folder that would show it.
    /// It has to start etcd for that, and ends it again if it fails. Call it before anything is changed.
    pub async fn check_records(&self) -> Result<()> {
        let has_files =
            |folder: PathBuf| fs::read_dir(folder).is_ok_and(|mut it| it.next().is_some());
        let members = self.etcd_members();
        if self.nodes().iter().any(|node| has_files(node.folder.join("objects")))
            || !members.iter().any(|member| has_files(member.folder.join("data")))
        {
            return Ok(());
        }
        self.prepare_folder()?;
        let were_down =
            Vec::from_iter(self.etcd_members().into_iter().filter(|it| !it.is_running()));
        let (tls, mut members) =
            (EtcdTls::of(&self.credentials(), Role::Etcd)?, Starting::new(members));
        let deadline = Instant::now() + TIMEOUT;
        while Instant::now() < deadline {
            members.start_missing()?;
            if let Some(client) = etcd_member::find_quorum(&self.etcd_addresses(), Some(&tls)).await
                && let Ok(Ok(verdict)) = timeout(TIMEOUT, version_of_records(client)).await
            {
                return match verdict {
                    Err(error) if error.kind == ErrorKind::BadInput => {
                        end(were_down).await.and(Err(error))
                    }
                    // The nodes can mend records that are damaged.
                    _ => Ok(()),
                };
            }
            sleep(POLL).await;
        }
        let (first, _) = &members.0[0];
        Err(Error::unavailable(format!("{} is not ready; {}", first.name, first.last_log_line())))
    }

    /// Adds nodes to the settings until there are `count`, and chooses their ports. It removes
    /// none.
    pub fn grow(&mut self, count: usize) -> Result<()> {
        let Settings { etcd_ports, nodes, .. } = &mut self.settings;
        let mut ports = Ports::for_cluster(&self.folder)?;
        while etcd_ports.len() < ETCD_MEMBERS {
            etcd_ports.push(ports.take(etcd_member::PORTS)?);
        }
        for number in nodes.len()..count {
            nodes.push(LocalNode {
                name: format!("node-{number}"),
                port: ports.take(1)?,
                web_port: (number < WEB_NODES).then(|| ports.take(1)).transpose()?,
                options: NodeOptions::new(),
            });
        }
        self.reserved_ports.extend(ports.into_reservations());
        Ok(())
    }

    /// Returns the cluster's credentials, which [`Self::save`] creates.
    pub fn credentials(&self) -> Credentials {
        Credentials::at(self.folder.join("credentials"))
    }

    /// Returns the addresses at which nodes reach the etcd members.
    pub fn etcd_addresses(&self) -> Vec<Address> {
        self.settings.etcd_ports.iter().copied().map(Address::loopback).collect()
    }

    /// Describes the etcd members' processes, whether or not they are running.
    pub fn etcd_members(&self) -> Vec<Daemon> {
        let member = |(number, address)| {
            let options = [("advertise".to_owned(), format!("{address}"))];
            self.daemon("etcd", "etcd", format!("etcd-{number}"), options)
        };
        self.etcd_addresses().into_iter().enumerate().map(member).collect()
    }

    /// Describes the nodes' processes, whether or not they are running.
    pub fn nodes(&self) -> Vec<Daemon> {
        self.settings.nodes.iter().map(|node| self.node(node)).collect()
    }

    fn node(&self, node: &LocalNode) -> Daemon {
        let mut options = self.settings.every_node.clone();
        options.insert("name".into(), node.name.clone());
        options.insert("host".into(), format!("simulated-{}", node.name));
        options.insert("listen".into(), Address::loopback(node.port).to_string());
        options
            .extend(node.web_port.map(|port| ("web".into(), Address::loopback(port).to_string())));
        options.extend(node.options.clone());
        let memory = options.get("memory").and_then(|size| size.parse::<ByteSize>().ok());
        let mut roots = self.settings.data_roots.clone();
        let mut output_roots = self.settings.output_roots.clone();
        if roots.is_empty() {
            let buckets = rotamax_base::address::SCHEMES.map(|it| it.0);
            roots = ["/"].into_iter().chain(buckets).map(Into::into).collect();
            if output_roots.is_empty() {
                output_roots = roots.clone();
            }
            options.insert("data-readers".into(), "admins".into());
        }
        let roots = roots.into_iter().map(|root| ("data-root".into(), root));
        let options = options
            .into_iter()
            .chain(roots)
            .chain(output_roots.into_iter().map(|root| ("output-root".into(), root)));
        let daemon = self.daemon("node", "nodes", node.name.clone(), options);
        Daemon { memory_bytes: memory.map(|size| size.0), ..daemon }
    }

    fn daemon(
        &self,
        command: &str,
        parent: &str,
        name: String,
        options: impl IntoIterator<Item = (String, String)>,
    ) -> Daemon {
        let folder = self.folder.join(parent).join(&name);
        let etcd: Vec<_> = self.etcd_addresses().iter().map(Address::to_string).collect();
        let mut arguments: Vec<OsString> =
            vec![command.into(), "--dir".into(), folder.clone().into()];
        arguments.extend(["--credentials".into(), self.credentials().folder().into()]);
        arguments.extend(["--etcd".into(), etcd.join(",").into()]);
        for (option, value) in options {
            arguments.extend([format!("--{option}").into(), value.into()]);
        }
        let log = self.folder.join(format!("logs/{name}.log"));
        let pid_file = self.folder.join(format!("pids/{name}.pid"));
        Daemon { name, folder, log, pid_file, arguments, memory_bytes: None }
    }

    /// Writes the settings, the credentials if there are none, and the connection file.
    pub fn save(&self) -> Result<ConnectionFile> {
        if !self.folder.join(SETTINGS_FILE).exists() {
            check_absent(&self.folder.join(ConnectionFile::NAME))?;
        }
        self.prepare_folder()?;
        write_private(&self.folder.join(SETTINGS_FILE), &self.settings.to_json())?;
        let nodes = self.settings.nodes.iter().take(NODES_IN_CONNECTION_FILE);
        // The admin may have put a renewed certificate there, with the only copy of its key.
        let first_admin = self.credentials().identity(Role::Client)?;
        let present = ConnectionFile::load(&self.folder).ok().and_then(|file| file.tls);
        let present = present.filter(|it| it.authority == first_admin.authority);
        let file = ConnectionFile {
            nodes: nodes.map(|node| Address::loopback(node.port).to_string()).collect(),
            tls: present.or(Some(first_admin)),
        };
        file.save(&self.folder.join(ConnectionFile::NAME))?;
        Ok(file)
    }

    /// Makes what a process needs to start, if it is missing.
    fn prepare_folder(&self) -> Result<()> {
        let credentials = self.credentials();
        if !credentials.exist() {
            Credentials::create(credentials.folder(), &[])?;
        }
        for folder in ["logs", "pids"] {
            fs::create_dir_all(self.folder.join(folder))?;
        }
        Ok(())
    }

    /// Starts every process that is down. Returns once every etcd member votes and the leader knows
    /// every node. `joined` must ask the leader for the pids of the nodes that it counts as up.
    pub async fn up(&self, joined: impl AsyncFn() -> Result<Vec<u32>>) -> Result<()> {
        let tls = EtcdTls::of(&self.credentials(), Role::Etcd)?;
        let (mut members, mut nodes) =
            (Starting::new(self.etcd_members()), Starting::new(self.nodes()));
        let patience = self.settings.patience();
        let (mut best, mut deadline) = (0, Instant::now() + patience);
        loop {
            members.start_missing()?;
            let voters = self.voters(&tls).await;
            let mut ready = voters.clone();
            // Nodes started before there is a quorum would only log that there is none.
            if voters.contains(&true) {
                let pids = nodes.start_missing()?;
                let joined = joined().await?;
                ready.extend(pids.iter().map(|pid| joined.contains(pid)));
            }
            let Some(late) = ready.iter().position(|ready| !ready) else { return Ok(()) };
            let count = ready.iter().filter(|ready| **ready).count();
            if count > best {
                (best, deadline) = (count, Instant::now() + patience);
            } else if Instant::now() > deadline {
                let (late, _) = members.0.iter().chain(&nodes.0).nth(late).expect("it is listed");
                let message = format!("{} is not ready; {}", late.name, late.last_log_line());
                return Err(Error::unavailable(message));
            }
            sleep(POLL).await;
        }
    }

    /// Returns for each etcd member whether it votes in a quorum. A learner does not, and shows
    /// that by refusing a read.
    pub async fn voters(&self, tls: &EtcdTls) -> Vec<bool> {
        let votes = async |member| etcd_member::find_quorum(&[member], Some(tls)).await.is_some();
        futures::future::join_all(self.etcd_addresses().into_iter().map(votes)).await
    }

    /// Ends every process, and keeps the folder. Returns how many were running.
    pub async fn down(&self) -> Result<usize> {
        end(self.nodes().into_iter().chain(self.etcd_members()).collect()).await
    }
}

/// Ends these processes, and returns how many were running.
async fn end(mut left: Vec<Daemon>) -> Result<usize> {
    left.retain(Daemon::is_running);
    let running = left.len();
    let end = async {
        while !left.is_empty() {
            left.iter().for_each(Daemon::kill);
            sleep(POLL).await;
            left.retain(Daemon::is_running);
        }
    };
    match timeout(TIMEOUT, end).await {
        Ok(()) => Ok(running),
        Err(_) => Err(Error::unavailable(format!(
            "{} is still running {TIMEOUT:?} after SIGKILL",
            left[0].name
        ))),
    }
}

/// Reads just enough of the records to say whether they are of this program's version.
async fn version_of_records(mut etcd: Client) -> Result<Result<()>, etcd_client::Error> {
    // The records are counted first, because a lineage is written with the first of them.
    let count = GetOptions::new().with_prefix().with_count_only();
    let records = etcd.get(STATE_PREFIX, Some(count)).await?.count();
    Ok(match etcd.get(LINEAGE_KEY, None).await?.kvs() {
        [lineage, ..] => RecordLineage::from_json(lineage.value()).map(drop),
        // Version 1 had no lineage.
        [] if records > 0 => RECORDS.check(1),
        [] => Ok(()),
    })
}

/// The daemons that `up` waits for, each with its child process if this command started it.
struct Starting(Vec<(Daemon, Option<Child>)>);

impl Starting {
    fn new(daemons: Vec<Daemon>) -> Self {
        Self(daemons.into_iter().map(|daemon| (daemon, None)).collect())
    }

    /// Starts the daemons that are down, and returns every daemon's pid. It is called repeatedly,
    /// because a process that was killed a moment ago may look alive at first.
    fn start_missing(&mut self) -> Result<Vec<u32>> {
        let start = |(daemon, child): &mut (Daemon, Option<Child>)| {
            if let Some(running) = child {
                match running.try_wait()? {
                    None => return Ok(running.id()),
                    // Someone killed it, which says nothing about whether it can run.
                    Some(status) if status.signal() == Some(libc::SIGKILL) => {}
                    Some(_) => {
                        let message =
                            format!("{} cannot start; {}", daemon.name, daemon.last_log_line());
                        return Err(Error::unavailable(message));
                    }
                }
            }
            match daemon.pid() {
                Some(pid) => Ok(pid),
                None => Ok(child.insert(daemon.spawn()?).id()),
            }
        };
        self.0.iter_mut().map(start).collect()
    }
}
