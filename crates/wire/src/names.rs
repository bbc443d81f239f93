//! How nodes, tasks and stored objects are named.

use std::{fmt, sync::Arc};

use rotamax_base::{Callee, Digest, Variant};
use serde::{Deserialize, Serialize};

/// A node's name, which is unique in its cluster and stays the same when the node restarts.
pub type NodeName = Arc<str>;

/// Jobs are numbered from 1, and a number is never used again.
pub type JobId = u64;

/// Identifies one leader's time in charge. A later leader has a greater term. It is made from the
/// etcd revision of the election: see [`LogPosition::term_at`](crate::LogPosition::term_at).
pub type Term = u64;

/// Names one task. No leader ever repeats a token, and once one is retired, nothing that carries it
/// is accepted again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FencingToken {
    /// The term of the leader that started the task.
    pub term: Term,
    /// The task's number within that term.
    pub serial: u64,
}

impl fmt::Display for FencingToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.term, self.serial)
    }
}

/// Names a step of ingest by all that decides its output, and by nothing that depends on where it runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepName {
    /// The kind of step.
    pub kind: String,
    /// A hash of what the steps of this kind read.
    pub inputs: Digest,
    /// Which part of their work this step does.
    pub index: u32,
    /// How many parts that work is cut into.
    pub parts: u32,
}

impl StepName {
    /// The name of a step of the kind `S`.
    pub fn of<S: Variant>(inputs: Digest, index: usize, parts: usize) -> Self {
        Self { kind: S::NAME.to_owned(), inputs, index: index as u32, parts: parts as u32 }
    }
}

/// A node, and how to reach it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    /// The node's name.
    pub name: NodeName,
    /// The `host:port` on which it listens.
    pub address: Arc<str>,
}

impl Callee for Peer {
    fn address(&self) -> &str {
        &self.address
    }

    fn name(&self) -> Option<&str> {
        Some(&self.name)
    }
}

/// What a node tells the cluster about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSpec {
    /// Its name and address.
    pub peer: Peer,
    /// The machine that it runs on. Two copies of an object are never put on one machine.
    pub host: String,
    /// Its zone, if it was given one. Copies are spread over the zones if there are several.
    pub zone: Option<String>,
    /// The release of the program that it runs.
    pub version: String,
    /// A random number that changes each time the node's process starts.
    pub incarnation: u64,
    /// The id of that process on its machine.
    pub pid: u32,
    /// How many threads it uses for training.
    pub threads: u32,
    /// The memory that it may use.
    pub memory_bytes: u64,
    /// The disk that its copies may take.
    pub disk_bytes: u64,
    /// Whether only an admin may submit a job whose files this node reads for itself.
    pub only_admins_read_files: bool,
}

/// Immutable bytes, named by their hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Object {
    /// The hash of the bytes.
    pub digest: Digest,
    /// How many bytes there are.
    pub bytes: u64,
}

impl Object {
    /// The disk that one copy takes, which includes a checksum of 4 bytes for every 4,096.
    pub fn file_bytes(&self) -> u64 {
        self.bytes.saturating_add(self.bytes.div_ceil(4096) * 4)
    }

    /// The size of all these objects together.
    pub fn total_bytes(objects: &[Self]) -> u64 {
        objects.iter().map(|object| object.bytes).sum()
    }

    /// Hashes and measures these bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Self { digest: Digest::of(bytes), bytes: bytes.len() as u64 }
    }
}

/// An object, and where it can be read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Located {
    /// The object's hash and size.
    pub object: Object,
    /// Some nodes that have a copy, in the order in which to try them.
    pub storage_nodes: Vec<Peer>,
}

/// Where to save an object. The writer tries the candidates in order, until `copies` of them have
/// it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Destination {
    /// The nodes to try. They are all on different machines.
    pub candidates: Vec<Peer>,
    /// How many copies to make.
    pub copies: u8,
    /// Whether the copies must survive a loss of power.
    pub durability: Durability,
}

/// Whether a copy has to outlast its node's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Durability {
    /// The object can be made again. The copy is not fsynced, and is deleted when the node
    /// restarts.
    Scratch,
    /// The copy is fsynced before it is reported, so it survives a loss of power.
    Fsynced,
}

/// Why a copy that no record mentions yet must be kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pin {
    /// There is no such reason. The copy is kept only while a job needs its object.
    None,
    /// A task has made it. It is kept until that task's fencing token is retired.
    FencingToken(FencingToken),
    /// A client has uploaded it. It is kept until the submission with this key is made or
    /// abandoned. A client sends its own key, and a stored copy has the [`upload_key`].
    Upload(u64),
}

/// Returns the key under which the cluster files what `user` uploads under `key`. The name comes
/// from the user's certificate, so nobody can take or release another user's key.
pub fn upload_key(user: &str, key: u64) -> u64 {
    let hash = Digest::of(format!("{key} {user}").as_bytes()).0;
    u64::from_le_bytes(*hash.first_chunk().expect("a digest has 32 bytes"))
}

/// One copy of an object, on one node's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredCopy {
    /// Identifies the copy on its node. Writing an object twice makes two copies with different
    /// numbers. A removal names the number, so one that arrives late cannot delete a newer copy.
    pub number: u64,
    /// The object that it is a copy of.
    pub object: Object,
    /// Whether it was fsynced.
    pub durability: Durability,
    /// Why it must be kept before any record mentions it.
    pub pin: Pin,
}
