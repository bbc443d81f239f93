//! `rotamax cluster recover`.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use rotamax_base::{Error, Result};
use rotamax_client::Client;
use rotamax_server::{WithdrawalNotes, local_cluster::LocalCluster};
use rotamax_transport::{ConnectionFile, Credentials, Link, Role, TcpNetwork, TokioRuntime};
use rotamax_wire::{RecoverOptions, Recovery};

use super::block_on;
use crate::{Global, output};

/// Restore etcd's records from the nodes' disks, after etcd was emptied or rolled back
#[derive(clap::Args)]
#[command(after_help = "Start etcd and every node first. See docs/recovery.md.")]
pub struct Args {
    /// The folder made by `rotamax credentials`. A user's connection file is not enough
    /// [default: that of a cluster on this machine]
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// Go on although some nodes do not answer, or have seen changes that no replica has. Jobs and
    /// epochs that the chosen records lack are then deleted
    // It gets a cluster back whose latest records cannot be reached. It is off because it can
    // delete committed work that an absent node still has. Turn it on only when those nodes are
    // gone for good. Its gain was not measured. See
    // journal/bugs/recover-takes-older-forked-history.md.
    #[arg(long)]
    force: bool,
    /// Use this node's replica of the records, and not the latest one
    #[arg(long, value_name = "NODE")]
    from: Option<String>,
}

pub fn run(args: Args, path: &Path, global: &Global) -> Result<()> {
    let file = ConnectionFile::load(path)?;
    let local = LocalCluster::open(path)?.map(|cluster| cluster.credentials());
    let credentials = args.credentials.map(Credentials::at).or(local);
    if credentials.is_none() && file.tls.is_some() {
        return Err(Error::bad_input("a recovery needs the nodes' keys; give --credentials DIR"));
    }
    let warn =
        |error: &Error| output::warn_of(&format!("cannot read the note of a revocation: {error}"));
    let notes = credentials.iter().flat_map(|it| WithdrawalNotes::of(it).read());
    let withdrawals = notes.filter_map(|note| note.inspect_err(warn).ok()).collect();
    let identity = credentials.map(|it| it.identity(Role::Node)).transpose()?;
    let options =
        RecoverOptions { force: args.force, from: args.from.map(Into::into), withdrawals };
    let recovery = block_on(async {
        let network = TcpNetwork::new(identity.as_ref(), Link::new(None))?;
        Client::new(&file.nodes, Arc::new(network), TokioRuntime::current()).recover(options).await
    })?;
    output::warn(recovery.warnings.iter());
    output::warn(recovery.revoked.iter().map(|name| {
        format!("{name} is revoked, because the records had a certificate that was later revoked or replaced")
    }));
    global.report(&recovery, text)
}

fn text(Recovery { recovered, source, records, .. }: &Recovery) -> String {
    match source {
        _ if !recovered => {
            "etcd has lost nothing that these nodes know of; nothing was done".into()
        }
        Some(node) => format!("recovered {records} records from {node}; the cluster is running"),
        None => format!("kept the {records} records in etcd; the cluster is running"),
    }
}
