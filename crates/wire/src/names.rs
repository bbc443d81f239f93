//! How nodes, tasks and stored objects are named.

use std::{fmt, sync::Arc};

use rotamax_base::Digest;
use serde::{Deserialize, Serialize};

pub type NodeName = Arc<str>;

/// Jobs are numbered from 1, and a number is never used again.
pub type JobId = u64;

/// The etcd revision at which a leader was elected, raised after each recovery of the records
/// ([`LogPosition::term_at`](crate::LogPosition::term_at)). A later leader has a higher one.
pub type Term = u64;

/// Names a task. No leader ever repeats one, so it is also the
/// fencing token: once it is retired, nothing that carries it is accepted again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FencingToken {
    pub term: Term,
    pub serial: u64,
}

impl fmt::Display for FencingToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.term, self.serial)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    pub name: NodeName,
    pub address: Arc<str>,
}

/// What a node tells the cluster about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSpec {
    pub peer: Peer,
    /// The machine. Two copies of an object never share one.
    pub host: String,
    /// Copies are spread over zones where there are several.
    pub zone: Option<String>,
    /// The release of the program that it runs.
    pub version: String,
    /// Changes at every start of the process.
    pub incarnation: u64,
    pub pid: u32,
    pub threads: u32,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    /// Only an admin may submit a job whose files this node reads for itself.
    pub only_admins_read_files: bool,
}

/// Immutable bytes, named by their hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Object {
    pub digest: Digest,
    pub bytes: u64,
}

impl Object {
    /// What a copy takes of a disk, with a checksum of 4 bytes for every 4,096.
    pub fn file_bytes(&self) -> u64 {
        self.bytes.saturating_add(self.bytes.div_ceil(4096) * 4)
    }

    /// The size of all these objects together.
    pub fn total_bytes(objects: &[Self]) -> u64 {
        objects.iter().map(|object| object.bytes).sum()
    }

    pub fn of(bytes: &[u8]) -> Self {
        Self { digest: Digest::of(bytes), bytes: bytes.len() as u64 }
    }
}

/// An object and where to find it, best storage node first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Located {
    pub object: Object,
    pub storage_nodes: Vec<Peer>,
}

/// Where to save: on the first `copies` candidates that take it. They are on different hosts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Destination {
    pub candidates: Vec<Peer>,
    pub copies: u8,
    pub durability: Durability,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Durability {
    /// Can be made again: not fsynced, and thrown away when the node restarts.
    Scratch,
    Fsynced,
}

/// Why a copy that no record mentions yet must be kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pin {
    None,
    /// Until this fencing token is retired.
    FencingToken(FencingToken),
    /// Until the submission with this key is made or abandoned.
    Upload(u64),
}

/// One file on one node. Writing the same object twice makes two copies with different numbers,
/// and a removal names the number, so a late clean-up cannot hit a newer copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredCopy {
    pub number: u64,
    pub object: Object,
    pub durability: Durability,
    pub pin: Pin,
}
