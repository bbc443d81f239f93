//! Ports for a local cluster.
//!
//! A port that is free now may belong to another cluster's node that is down for a moment. So the
//! clusters of one user keep a ledger: a link for each port, to the folder of the cluster that has it.

use std::{
    fs,
    net::{Ipv4Addr, TcpListener},
    ops::Range,
    os::unix::fs::{MetadataExt, symlink},
    path::{Path, PathBuf},
    time::Duration,
};

use rotamax_base::{Digest, Error, Result};

use crate::FolderLock;

/// Both lie under the ports that the system gives to outgoing connections, which could take one
/// while its node is down. Some systems begin those at 16384.
const PREFERRED: Range<u16> = 10_000..16_384;
const OVERFLOW: Range<u16> = 16_384..32_768;

pub struct Ports {
    ledger: PathBuf,
    owner: PathBuf,
    candidates: Box<dyn Iterator<Item = u16>>,
    _lock: FolderLock,
}

impl Ports {
    pub fn for_cluster(owner: &Path) -> Result<Self> {
        let user = fs::metadata("/proc/self")?.uid();
        let ledger = std::env::temp_dir().join(format!("rotamax-ports-{user}"));
        let lock = FolderLock::acquire_within(&ledger, Duration::from_secs(30))?;
        // Clusters that cannot see each other's ledger at least start far apart.
        let hash = Digest::of(owner.as_os_str().as_encoded_bytes()).to_string();
        let start = usize::from_str_radix(&hash[..6], 16).expect("it is hex") % PREFERRED.len();
        let candidates = PREFERRED.cycle().skip(start).take(PREFERRED.len()).chain(OVERFLOW);
        Ok(Self { ledger, owner: owner.into(), candidates: Box::new(candidates), _lock: lock })
    }

    /// The first of `count` ports in a row.
    pub fn take(&mut self, count: u16) -> Result<u16> {
        while let Some(first) = self.candidates.next() {
            if (first..first + count).all(|port| self.is_free(port)) {
                for port in first..first + count {
                    let _ = fs::remove_file(self.entry(port));
                    symlink(&self.owner, self.entry(port))?;
                }
                return Ok(first);
            }
        }
        Err(Error::no_capacity("there are no free ports left; remove the folders of old clusters"))
    }

    fn entry(&self, port: u16) -> PathBuf {
        self.ledger.join(port.to_string())
    }

    /// An entry lapses when its cluster's folder is removed.
    fn is_free(&self, port: u16) -> bool {
        !self.entry(port).exists() && TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
    }
}
