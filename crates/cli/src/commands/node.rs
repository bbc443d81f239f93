//! `rotamax node`.

use std::{num::NonZeroU32, path::PathBuf, time::Duration};

use rotamax_base::{ByteSize, Error, Result};
use rotamax_server::{Address, EtcdTls, Settings, process};
use rotamax_transport::{BitRate, Credentials, Identity, Role};
use rotamax_wire::Timeouts;

use crate::{Global, security_args::SecurityArgs};

/// The smallest budget that a node accepts. The program itself and its connections take most of it.
const LEAST_MEMORY: ByteSize = ByteSize(32 << 20);

/// Run one node in the foreground
#[derive(clap::Args)]
pub struct Args {
    /// This node's own folder, on a local disk
    #[arg(long)]
    dir: PathBuf,
    /// The addresses of the etcd members
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,...")]
    etcd: Vec<Address>,
    /// A hard budget for the whole process's memory, such as 4GiB
    #[arg(long, value_name = "SIZE")]
    memory: ByteSize,
    /// A hard budget for the folder [default: what it holds, and 90% of the free space]
    #[arg(long, value_name = "SIZE")]
    disk: Option<ByteSize>,
    /// Threads for arithmetic, as far as --memory has room for them [default: one for each core]
    #[arg(long)]
    threads: Option<NonZeroU32>,
    /// The node's name, which must be unique in the cluster and the same at every start [default:
    /// HOST:PORT, from --host]
    #[arg(long)]
    name: Option<String>,
    /// The name of the node's machine. Two copies of a block are never put on one machine [default:
    /// the host name]
    #[arg(long)]
    host: Option<String>,
    /// The node's rack or availability zone. Copies are spread over zones
    #[arg(long)]
    zone: Option<String>,
    /// A folder or s3:// prefix that clients may ask this node to read. May be repeated
    #[arg(long, value_name = "PATH")]
    data_root: Vec<String>,
    /// A folder or s3:// prefix under which they may have it write answers. May be repeated
    #[arg(long, value_name = "PATH")]
    output_root: Vec<String>,
    /// Who may have this node read under its data roots
    // `admins` keeps other users from reading the node's files back as labels. It is off because a
    // data root is usually named for everyone. Turn it on if the roots hold private files, as
    // `cluster up` does when it is given none. Its gain was not measured. See journal/users.md.
    #[arg(long, default_value = "all", value_parser = ["all", "admins"])]
    data_readers: String,
    #[command(flatten)]
    network: NetworkArgs,
    #[command(flatten)]
    timeouts: TimeoutArgs,
    #[command(flatten)]
    security: SecurityArgs,
    #[command(flatten)]
    own_etcd: OwnEtcdArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Network")]
struct NetworkArgs {
    /// Where to listen for nodes and clients
    #[arg(long, default_value = "127.0.0.1:7470", value_name = "HOST:PORT")]
    listen: Address,
    /// Where others can reach this node [default: --listen, with the host name in place of 0.0.0.0]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<Address>,
    /// Serve the web page and /metrics here. Except on loopback, a visitor needs a certificate
    #[arg(long, value_name = "HOST:PORT")]
    web: Option<Address>,
    /// Cap this node's traffic in each direction, such as 625Mbit
    #[arg(long, value_name = "RATE")]
    link_rate: Option<BitRate>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Timeouts (give every node the same ones)")]
struct TimeoutArgs {
    /// A leader that has not reached etcd for this long is replaced [default: 3s]
    #[arg(long, alias = "lease", value_parser = positive_time, value_name = "TIME")]
    etcd_lease: Option<Duration>,
    /// A peer that sends nothing for this long is taken to be down [default: 3s]
    #[arg(long, alias = "silence", value_parser = positive_time, value_name = "TIME")]
    failure_timeout: Option<Duration>,
    /// A node that has been down for this long no longer counts as a member [default: 15m]
    #[arg(long, value_parser = positive_time, value_name = "TIME")]
    forget_after: Option<Duration>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "An etcd with certificates of its own")]
struct OwnEtcdArgs {
    /// The certificate of the authority that signed for the etcd members
    #[arg(long, requires_all = ["etcd_cert", "etcd_key"], value_name = "PEM")]
    etcd_ca: Option<PathBuf>,
    /// The certificate that this node shows to etcd
    #[arg(long, requires = "etcd_ca", value_name = "PEM")]
    etcd_cert: Option<PathBuf>,
    /// The private key of --etcd-cert
    #[arg(long, requires = "etcd_ca", value_name = "PEM")]
    etcd_key: Option<PathBuf>,
}

fn positive_time(text: &str) -> Result<Duration> {
    match humantime::parse_duration(text).map_err(Error::bad_input)? {
        time if time < Duration::from_millis(100) => {
            Err(Error::bad_input("the time must be at least 100ms"))
        }
        time => Ok(time),
    }
}

pub fn run(args: Args, _: &Global) -> Result<()> {
    match rotamax_server::run(args.settings()?)? {}
}

impl Args {
    /// Checks what clap cannot. `cluster up` calls it too, before it starts any node.
    pub fn check(&self) -> Result<()> {
        if self.memory < LEAST_MEMORY {
            return Err(Error::bad_input(format!(
                "a node needs --memory of {LEAST_MEMORY} or more"
            )));
        }
        Ok(())
    }

    fn settings(self) -> Result<Settings> {
        self.check()?;
        let NetworkArgs { listen, advertise, web, link_rate } = self.network;
        let credentials =
            self.security.credentials(self.etcd.iter().chain([&listen]).chain(&web))?;
        let socket = listen.resolve()?;
        let advertise = match advertise {
            Some(advertise) => advertise,
            None if socket.ip().is_unspecified() => {
                Address { host: process::host_name()?, ..listen }
            }
            None => listen,
        };
        if socket.port() == 0 && self.name.is_none() {
            return Err(Error::bad_input("a node that listens on any free port needs a --name"));
        }
        let host = self.host.map_or_else(process::host_name, Ok)?;
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
        Ok(Settings {
            name: self.name.unwrap_or_else(|| format!("{host}:{}", advertise.port)),
            host,
            zone: self.zone,
            listen: socket,
            advertise,
            web: web.as_ref().map(Address::resolve).transpose()?,
            etcd: self.etcd,
            etcd_tls: self.own_etcd.tls(credentials.as_ref())?,
            credentials,
            data_roots: self.data_root,
            output_roots: self.output_root,
            only_admins_read_files: self.data_readers == "admins",
            threads: self.threads.map_or(cores, u32::from),
            memory_bytes: self.memory.0,
            disk_bytes: self.disk.map(|size| size.0),
            folder: self.dir,
            link_rate,
            timeouts: self.timeouts.or_default(),
        })
    }
}

impl TimeoutArgs {
    fn or_default(self) -> Timeouts {
        let usual = Timeouts::default();
        Timeouts {
            etcd_lease: self.etcd_lease.unwrap_or(usual.etcd_lease),
            failure_timeout: self.failure_timeout.unwrap_or(usual.failure_timeout),
            forget: self.forget_after.unwrap_or(usual.forget),
        }
    }
}

impl OwnEtcdArgs {
    fn tls(self, credentials: Option<&Credentials>) -> Result<Option<EtcdTls>> {
        if let Self { etcd_ca: Some(ca), etcd_cert: Some(cert), etcd_key: Some(key) } = self {
            let identity = Identity::read(&ca, &cert, &key)?;
            return Ok(Some(EtcdTls { identity, server_name: None }));
        }
        credentials.map(|credentials| EtcdTls::of(credentials, Role::Node)).transpose()
    }
}
