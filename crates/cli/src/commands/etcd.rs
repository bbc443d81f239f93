//! `rotamax etcd`.

use std::{net::IpAddr, path::PathBuf, time::Duration};

use rotamax_base::Result;
use rotamax_server::{
    Address,
    etcd_member::{self, Settings},
};

use crate::{Global, security_args::SecurityArgs};

/// Run one etcd member in the foreground, so that it never votes with a lost or old disk
#[derive(clap::Args)]
#[command(after_help = "Run the same command at every start: it founds the cluster, resumes or \
                        rejoins as needed. A member also uses the two ports after its own.")]
pub struct Args {
    /// This member's own folder
    #[arg(long)]
    dir: PathBuf,
    /// The addresses of all members, of which there are usually three. Give the nodes the same list
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,...")]
    etcd: Vec<Address>,
    /// This member's address, which must be one of those in --etcd
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Address,
    /// The address to listen on [default: the advertised one]
    #[arg(long, value_name = "IP")]
    listen: Option<IpAddr>,
    /// How long members wait for a silent leader. Keep it well under the nodes' --etcd-lease
    #[arg(long, default_value = "750ms", value_parser = humantime::parse_duration, value_name = "TIME")]
    election_timeout: Duration,
    #[command(flatten)]
    security: SecurityArgs,
}

pub fn run(args: Args, _: &Global) -> Result<()> {
    let listen = match args.listen {
        Some(listen) => listen,
        None => args.advertise.resolve()?.ip(),
    };
    let listening = Address { host: listen.to_string(), port: args.advertise.port };
    let settings = Settings {
        credentials: args.security.credentials(args.etcd.iter().chain([&listening]))?,
        folder: args.dir,
        members: args.etcd,
        advertise: args.advertise,
        listen,
        election_timeout: args.election_timeout,
    };
    rotamax_server::process::prepare(1, 0)?.block_on(etcd_member::run(settings))
}
