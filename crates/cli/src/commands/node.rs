//! `rotamax node`.

use std::path::{Path, PathBuf};

use rotamax_base::{ByteSize, Result};
use rotamax_server::{Address, EtcdTls, RecordsHome, Security, Settings};
use rotamax_transport::{Credentials, Identity, Role};

use crate::{
    Global,
    node_args::{NodeOptions, await_state, check_memory, open_state},
    security_args::SecurityArgs,
};

/// Until a leader has told them their number, the nodes of a standing cluster pace their requests to `--state` as if
/// they were this many.
const ASSUMED_NODES: u32 = 10;

/// Run one node in the foreground
#[derive(clap::Args)]
pub struct Args {
    /// This node's own folder, on a local disk
    #[arg(long)]
    dir: PathBuf,
    /// The addresses of the etcd members
    #[arg(
        long,
        required_unless_present = "state",
        value_delimiter = ',',
        value_name = "HOST:PORT,..."
    )]
    etcd: Vec<Address>,
    /// In place of etcd, an s3:// prefix or a shared folder for this cluster's records alone
    #[arg(long, conflicts_with_all = ["etcd", "etcd_ca"], value_name = "PATH")]
    state: Option<PathBuf>,
    /// A hard budget for the whole process's memory, such as 4GiB
    #[arg(long, value_name = "SIZE")]
    memory: ByteSize,
    #[command(flatten)]
    node: NodeOptions,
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
    security: SecurityArgs,
    #[command(flatten)]
    own_etcd: OwnEtcdArgs,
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

pub fn run(args: Args, _: &Global) -> Result<()> {
    let check = |settings: &Settings| match &settings.records {
        RecordsHome::Store { state, .. } => await_state(state),
        RecordsHome::Etcd { .. } => Ok(()),
    };
    match rotamax_server::run(args.settings()?, check)? {}
}

impl Args {
    /// Checks what clap cannot. `cluster up` calls it too, before it starts any node.
    pub fn check(&self) -> Result<()> {
        check_memory(self.memory)
    }

    fn settings(self) -> Result<Settings> {
        self.check()?;
        let addresses = self.etcd.iter().chain([&self.node.listen]).chain(&self.node.web);
        let credentials = self.security.credentials(addresses)?;
        let records = match &self.state {
            Some(state) => {
                let outputs = self.output_root.iter().map(|it| ("--output-root", Path::new(it)));
                let state = open_state(state, &Vec::from_iter(outputs))?;
                RecordsHome::Store { state, nodes: ASSUMED_NODES, keeps_backups: false }
            }
            None => RecordsHome::Etcd {
                members: self.etcd,
                tls: self.own_etcd.tls(credentials.as_ref())?,
            },
        };
        let security = credentials.map_or(Security::None, Security::Credentials);
        Ok(Settings {
            output_roots: self.output_root,
            only_admins_read_files: self.data_readers == "admins",
            ..self.node.settings(self.dir, self.memory, records, security)?
        })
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
