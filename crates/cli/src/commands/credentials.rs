//! `rotamax credentials`.

use std::path::PathBuf;

use rotamax_base::Result;
use rotamax_server::Address;
use rotamax_transport::{ConnectionFile, Credentials, Role, check_absent};
use serde_json::json;

use crate::Global;

/// Make the certificates and the connection file for a cluster of real machines
#[derive(clap::Args)]
#[command(after_help = "Give the folder to the nodes and the etcd members, as --credentials. \
                        The connection.toml in it is yours, as the first admin. Make one for each \
                        other user with `rotamax user add`.")]
pub struct Args {
    /// The folder to make
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The addresses of the etcd members, as for `rotamax etcd`. Nodes with --state need none
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...")]
    etcd: Vec<Address>,
    /// A few nodes for clients to call. Any number of other nodes can use the credentials too
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,...")]
    nodes: Vec<Address>,
}

pub fn run(args: Args, global: &Global) -> Result<()> {
    let hosts: Vec<_> = args.etcd.iter().chain(&args.nodes).map(|at| at.host.clone()).collect();
    let path = args.out.join(ConnectionFile::NAME);
    rotamax_model::check_output_place(&path)?;
    // A whole set of credentials is refused below, with a message of its own.
    if !Credentials::at(&args.out).exist() {
        check_absent(&path)?;
    }
    let credentials = Credentials::create(&args.out, &hosts)?;
    let nodes = args.nodes.iter().map(Address::to_string).collect();
    ConnectionFile { nodes, tls: Some(credentials.identity(Role::Client)?) }.save(&path)?;
    global.report(&json!({ "credentials": args.out, "connection_file": path }), |_| {
        format!(
            "For nodes and etcd members:  --credentials {}\nFor you, the first admin:    --cluster {}",
            args.out.display(),
            path.display()
        )
    })
}
