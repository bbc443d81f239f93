//! Chooses ports for a local cluster, so that no two clusters on a machine get the same one.
//!
//! Two things can go wrong between choosing a port and listening on it:
//!
//! - Another `cluster up` may find the same port free before the new process has started. So a
//!   chosen port stays bound, which only the kernel can make atomic for all users.
//! - A port that is free now may belong to another cluster's node that is down for a moment. So
//!   each user's clusters keep a ledger, with a link from each port to the cluster's folder.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    ops::Range,
    os::unix::fs::{MetadataExt, symlink},
    path::{Path, PathBuf},
    time::Duration,
};

use rotamax_base::{Digest, Error, Result};
use tokio::net::TcpSocket;

use crate::FolderLock;

/// Both ranges lie below the ports that the system gives to outgoing connections, one of which
/// could take a port while its node is down. Some systems begin those at 16384.
const PREFERRED: Range<u16> = 10_000..16_384;
const OVERFLOW: Range<u16> = 16_384..32_768;

/// Hands out ports to one cluster. The ledger is locked while this exists.
pub struct Ports {
    ledger: PathBuf,
    owner: PathBuf,
    candidates: Box<dyn Iterator<Item = u16>>,
    reservations: Vec<TcpSocket>,
    _lock: FolderLock,
}

impl Ports {
    /// Opens this user's ledger, for the cluster in the folder `owner`.
    pub fn for_cluster(owner: &Path) -> Result<Self> {
        let user = fs::metadata("/proc/self")?.uid();
        Self::in_ledger(std::env::temp_dir().join(format!("rotamax-ports-{user}")), owner)
    }

    fn in_ledger(ledger: PathBuf, owner: &Path) -> Result<Self> {
        let _lock = FolderLock::acquire_within(&ledger, Duration::from_secs(30))?;
        // Each reservation takes a file descriptor.
        crate::process::allow_many_sockets();
        // Clusters that cannot see each other's ledger at least start far apart.
        let hash = Digest::of(owner.as_os_str().as_encoded_bytes()).to_string();
        let start = usize::from_str_radix(&hash[..6], 16).expect("it is hex") % PREFERRED.len();
        let candidates = PREFERRED.cycle().skip(start).take(PREFERRED.len()).chain(OVERFLOW);
        let (candidates, reservations) = (Box::new(candidates), Vec::new());
        Ok(Self { ledger, owner: owner.into(), candidates, reservations, _lock })
    }

    /// Takes `count` consecutive ports, and returns the first.
    pub fn take(&mut self, count: u16) -> Result<u16> {
        while let Some(first) = self.candidates.next() {
            let ports = first..first + count;
            // An entry lapses when its cluster's folder is removed.
            if ports.clone().any(|port| self.entry(port).exists()) {
                continue;
            }
            let sockets = ports.clone().map(reserve).collect::<Result<Option<Vec<_>>>>()?;
            let Some(sockets) = sockets else { continue };
            self.reservations.extend(sockets);
            for port in ports {
                let _ = fs::remove_file(self.entry(port));
                symlink(&self.owner, self.entry(port))?;
            }
            return Ok(first);
        }
        Err(Error::no_capacity("there are no free ports left; remove the folders of old clusters"))
    }

    /// Unlocks the ledger. Keep the returned sockets until the processes listen on their ports.
    pub fn into_reservations(self) -> Vec<TcpSocket> {
        self.reservations
    }

    fn entry(&self, port: u16) -> PathBuf {
        self.ledger.join(port.to_string())
    }
}

/// Binds a port without listening on it, or returns `None` if it is taken.
///
/// The bind is made without `SO_REUSEADDR`, so it fails if any other socket has the port, even
/// another reservation. The option is set afterwards, so that a node or etcd, which set it too, can
/// listen on the port while it is reserved.
fn reserve(port: u16) -> Result<Option<TcpSocket>> {
    let socket = TcpSocket::new_v4()?;
    if socket.bind(SocketAddr::from((Ipv4Addr::LOCALHOST, port))).is_err() {
        return Ok(None);
    }
    socket.set_reuseaddr(true)?;
    Ok(Some(socket))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chosen_port_is_kept_from_clusters_with_another_ledger_but_can_be_listened_on() {
        let scratch = tempfile::tempdir().unwrap();
        // With one owner, both try the same ports in the same order.
        let open = |ledger| Ports::in_ledger(scratch.path().join(ledger), scratch.path()).unwrap();
        let (mut one, mut other) = (open("one"), open("other"));
        let (first, second) = (one.take(3).unwrap(), other.take(1).unwrap());
        assert!(!(first..first + 3).contains(&second), "both took port {second}");
        std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, first)).unwrap();
    }
}
