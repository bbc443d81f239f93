//! The options of the commands that run a node.

use std::{
    num::NonZeroU32,
    path::{Path, PathBuf},
    time::Duration,
};

use rotamax_base::{ByteSize, Error, ErrorKind, Result, address::is_address};
use rotamax_server::{Address, RecordsHome, Security, Settings, State, process};
use rotamax_transport::BitRate;
use rotamax_wire::Timeouts;

/// The smallest budget that a node accepts. The program itself and its connections take most of it.
const LEAST_MEMORY: ByteSize = ByteSize(32 << 20);

/// The options that mean the same for `node` and for `run`.
#[derive(clap::Args)]
pub struct NodeOptions {
    /// A hard budget for the folder [default: what it holds, and 90% of the free space]
    #[arg(long, value_name = "SIZE")]
    disk: Option<ByteSize>,
    /// Threads for arithmetic, as far as --memory has room for them [default: one for each core]
    #[arg(long)]
    threads: Option<NonZeroU32>,
    /// The node's name, which must be unique in the cluster and the same at every start [default:
    /// HOST:PORT, from --host]
    #[arg(long)]
    pub name: Option<String>,
    /// The name of the node's machine. Two copies of a block are never put on one machine [default:
    /// the host name]
    #[arg(long)]
    pub host: Option<String>,
    /// The node's rack or availability zone. Copies are spread over zones
    #[arg(long)]
    zone: Option<String>,
    /// A folder or s3:// prefix that clients may ask this node to read. May be repeated
    #[arg(long, value_name = "PATH")]
    pub data_root: Vec<String>,
    /// Where to listen for nodes and clients
    #[arg(long, default_value = "127.0.0.1:7470", value_name = "HOST:PORT", help_heading = NETWORK)]
    pub listen: Address,
    /// Where others can reach this node [default: --listen, with the host name in place of 0.0.0.0]
    #[arg(long, value_name = "HOST:PORT", help_heading = NETWORK)]
    pub advertise: Option<Address>,
    /// Serve the web page and /metrics here. Except on loopback, a visitor needs a certificate
    #[arg(long, value_name = "HOST:PORT", help_heading = NETWORK)]
    pub web: Option<Address>,
    /// Answer GET /health here, without TLS, for as long as the process responds
    #[arg(long, value_name = "HOST:PORT", help_heading = NETWORK)]
    pub health: Option<Address>,
    /// Cap this node's traffic in each direction, such as 625Mbit
    #[arg(long, value_name = "RATE", help_heading = NETWORK)]
    link_rate: Option<BitRate>,
    /// A leader that has not reached the records for this long is replaced [default: 3s]
    #[arg(long, alias = "lease", value_parser = positive_time, value_name = "TIME", help_heading = TIMEOUTS)]
    etcd_lease: Option<Duration>,
    /// A peer that sends nothing for this long is taken to be down [default: 3s]
    #[arg(long, alias = "silence", value_parser = positive_time, value_name = "TIME", help_heading = TIMEOUTS)]
    failure_timeout: Option<Duration>,
    /// A node that has been down for this long no longer counts as a member [default: 15m]
    #[arg(long, value_parser = positive_time, value_name = "TIME", help_heading = TIMEOUTS)]
    forget_after: Option<Duration>,
}

const NETWORK: &str = "Network";
const TIMEOUTS: &str = "Timeouts (give every node the same ones)";

fn positive_time(text: &str) -> Result<Duration> {
    match humantime::parse_duration(text).map_err(Error::bad_input)? {
        time if time < Duration::from_millis(100) => {
            Err(Error::bad_input("the time must be at least 100ms"))
        }
        time => Ok(time),
    }
}

/// Does what [`State::open`] does, but makes no folder inside a model or anything else that rotamax keeps.
pub fn open_state(path: &Path, apart: &[(&str, &Path)]) -> Result<State> {
    if !is_address(path) {
        rotamax_model::check_output_place(&path.join("records"))?;
    }
    State::open(path, apart)
}

/// Fails if the state is inside something else that rotamax keeps, or if its store cannot keep a log. In a bucket
/// that takes dozens of requests, so in a run only the first machine does it.
pub fn check_state(state: &State) -> Result<()> {
    rotamax_model::check_output_place(state.location().join("records").path())?;
    state.check_writes()
}

/// Like [`check_state`], but waits for as long as the store is out of service, as a node would for etcd.
pub fn await_state(state: &State) -> Result<()> {
    loop {
        match check_state(state) {
            Err(error) if error.kind == ErrorKind::Unavailable => {
                tracing::warn!("cannot reach the state: {error}");
                std::thread::sleep(Duration::from_secs(1));
            }
            checked => return checked,
        }
    }
}

/// Fails if no node can run in this much memory.
pub fn check_memory(memory: ByteSize) -> Result<()> {
    match memory < LEAST_MEMORY {
        true => Err(Error::bad_input(format!("a node needs --memory of {LEAST_MEMORY} or more"))),
        false => Ok(()),
    }
}

impl NodeOptions {
    /// By default it is the number of cores that the process may use, within its cgroup's quota.
    pub fn threads(&self) -> u32 {
        let cores = || std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
        self.threads.map_or_else(cores, u32::from)
    }

    /// Returns the settings of a node that has no output roots.
    pub fn settings(
        self,
        folder: PathBuf,
        memory: ByteSize,
        records: RecordsHome,
        security: Security,
    ) -> Result<Settings> {
        let (socket, threads) = (self.listen.resolve()?, self.threads());
        let advertise = match self.advertise {
            Some(advertise) => advertise,
            None if socket.ip().is_unspecified() => {
                Address { host: process::host_name()?, ..self.listen }
            }
            None => self.listen,
        };
        if socket.port() == 0 && self.name.is_none() {
            return Err(Error::bad_input("a node that listens on any free port needs a --name"));
        }
        let (host, usual) = (self.host.map_or_else(process::host_name, Ok)?, Timeouts::default());
        Ok(Settings {
            name: self.name.unwrap_or_else(|| format!("{host}:{}", advertise.port)),
            host,
            // A scheduler gives an empty one for a machine that has no zone.
            zone: self.zone.filter(|zone| !zone.is_empty()),
            listen: socket,
            advertise,
            web: self.web.as_ref().map(Address::resolve).transpose()?,
            health: self.health.as_ref().map(Address::resolve).transpose()?,
            records,
            security,
            data_roots: self.data_root,
            awaited_data_roots: Vec::new(),
            output_roots: Vec::new(),
            only_admins_read_files: false,
            threads,
            memory_bytes: memory.0,
            disk_bytes: self.disk.map(|size| size.0),
            folder,
            link_rate: self.link_rate,
            timeouts: Timeouts {
                etcd_lease: self.etcd_lease.unwrap_or(usual.etcd_lease),
                failure_timeout: self.failure_timeout.unwrap_or(usual.failure_timeout),
                forget: self.forget_after.unwrap_or(usual.forget),
            },
        })
    }
}
