//! What the leader keeps in etcd, as JSON: all that its successor needs.
//!
//! Where copies are is not recorded. A new leader learns that from the nodes themselves.

use std::{collections::VecDeque, fmt, str::FromStr};

use rotamax_algorithm::Shape;
use rotamax_base::{Digest, Error};
use serde::{Deserialize, Serialize};

use crate::{JobId, NodeName, Object, SliceView};

/// A model's class blocks are listed in records of this many, each of which is one etcd value.
pub const BLOCKS_PER_PAGE: usize = 1024;

/// A record's key, below the prefix of the cluster's state.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    /// A [`ClusterRecord`].
    Cluster,
    /// A [`NodeSpec`](crate::NodeSpec).
    Node(NodeName),
    Job(JobId, JobKey),
    /// A [`UserRecord`](crate::UserRecord).
    User(String),
    /// The [`Policy`](crate::Policy), once an admin has set one.
    Policy,
    /// An [`AuditEvent`](crate::AuditEvent), by its number.
    Event(u64),
    /// Part of a long record: the name and the number that its [`Pages`](crate::pages::Pages) give.
    Page(u64, u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobKey {
    /// A [`Submission`](crate::Submission). The job exists for as long as this does.
    Submission,
    Progress,
    Data,
    /// The [`Object`] that holds the job's schedule: all that decides its bits, besides the data.
    Schedule,
    /// A [`ParentRecord`], for a warm start.
    Parent,
    /// An [`EpochView`](crate::EpochView), written by the commit.
    Epoch(u32),
    /// An epoch and a page: a list of [`SavedBlock`](crate::SavedBlock).
    Blocks(u32, u32),
    /// An epoch's normalizers: a list of [`NormalizerShard`](crate::NormalizerShard).
    Normalizers(u32),
    /// A [`PlacementRecord`], while the job has nodes.
    Placement,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterRecord {
    /// A node refuses any other cluster's leader, which would collect all its copies as garbage.
    pub id: u64,
    pub next_job: JobId,
    /// The nonces of the jobs deleted most recently, oldest first.
    pub deleted: VecDeque<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    /// The counter of promise 1.
    pub committed_epoch: u32,
    /// Its place in the fair queue.
    pub turn: u64,
    /// Set when the job is admitted.
    pub shape: Option<Shape>,
    /// Set with it.
    #[serde(default)]
    pub measured: crate::Measured,
    /// Its disk is reserved.
    pub started: bool,
    pub cancelled: bool,
    pub failure: Option<Error>,
    /// From submission to the first tile, if one leader saw both.
    #[serde(default)]
    pub loading_seconds: Option<f64>,
    /// It is to be kept for good, and never expires.
    #[serde(default)]
    pub kept: bool,
    /// The crashes that its work has caused: each node, and the incarnation that reported the crash.
    #[serde(default)]
    pub crashes: Vec<(NodeName, u64)>,
    /// What looks like a mistake in the data. It is saved when the job is admitted.
    #[serde(default)]
    pub warnings: Vec<String>,
    /// The rows of the data that were skipped. They are saved with the warnings.
    #[serde(default)]
    pub bad_rows: rotamax_data::BadRows,
    /// See [`rotamax_data::ReadReport::chosen_features`].
    #[serde(default)]
    pub chosen_features: Option<String>,
    /// Seconds since 1970, by the leader's clock.
    #[serde(default)]
    pub submitted_at: Option<u64>,
    /// When it was done, failed or was cancelled.
    #[serde(default)]
    pub ended_at: Option<u64>,
    /// Set once the submission's held-out rows have been scored, or cannot be.
    #[serde(default)]
    pub validation: Option<crate::Validation>,
    /// When each step of ingest ended, in seconds from submission.
    #[serde(default)]
    pub ingest_steps: Vec<(crate::IngestPhase, f64)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DataRecord {
    pub hash: Digest,
    pub shape: Shape,
    /// How many columns are rescaled.
    pub scaled_columns: u32,
    /// The parts of the catalogue, which are read end to end.
    pub catalogue: Vec<Object>,
    /// The catalogue's part of the fingerprint of every model that is trained on this data.
    pub catalogue_digest: Digest,
    pub stats: Object,
    /// The classes, with similar ones next to each other: a [`rotamax_algorithm::ClassOrder`].
    pub order: Object,
    pub example_blocks: Vec<Object>,
}

impl DataRecord {
    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        self.catalogue.iter().chain([&self.stats, &self.order]).chain(&self.example_blocks)
    }
}

/// The model that a warm start begins from. It stays even if its own job is deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ParentRecord {
    /// The parts of the catalogue, which are read end to end.
    pub catalogue: Vec<Object>,
    /// The catalogue's part of the parent's fingerprint. A model of format 2 has none.
    pub catalogue_digest: Option<Digest>,
    pub schedule: Object,
    pub blocks: Vec<Object>,
    /// The size of the data that it was trained on.
    pub shape: Shape,
    /// No class block has weights for more features than this.
    pub most_block_rows: u32,
}

impl ParentRecord {
    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        self.catalogue.iter().chain([&self.schedule]).chain(&self.blocks)
    }
}

/// Who holds a job's slices. It is written for tools, and no leader reads it back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlacementRecord {
    pub slices: Vec<SliceView>,
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (job, key) = match self {
            Self::Cluster => return write!(f, "cluster"),
            Self::Node(name) => return write!(f, "nodes/{name}"),
            Self::User(name) => return write!(f, "users/{name}"),
            Self::Policy => return write!(f, "policy"),
            Self::Event(number) => return write!(f, "events/{number}"),
            Self::Page(name, page) => return write!(f, "pages/{name}/{page}"),
            Self::Job(job, key) => (job, key),
        };
        write!(f, "jobs/{job}/")?;
        match key {
            JobKey::Submission => write!(f, "submission"),
            JobKey::Progress => write!(f, "progress"),
            JobKey::Data => write!(f, "data"),
            JobKey::Parent => write!(f, "parent"),
            JobKey::Epoch(epoch) => write!(f, "epochs/{epoch}"),
            JobKey::Blocks(epoch, page) => write!(f, "blocks/{epoch}/{page}"),
            JobKey::Normalizers(epoch) => write!(f, "normalizers/{epoch}"),
            JobKey::Placement => write!(f, "placement"),
            JobKey::Schedule => write!(f, "schedule"),
        }
    }
}

impl FromStr for Key {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        parse_key(text).ok_or_else(|| Error::damaged(format!("etcd has an unknown key, `{text}`")))
    }
}

fn parse_key(text: &str) -> Option<Key> {
    if let Some(name) = text.strip_prefix("nodes/") {
        return Some(Key::Node(name.into()));
    }
    let parts: Vec<&str> = text.split('/').collect();
    let key = match parts[..] {
        ["cluster"] => return Some(Key::Cluster),
        ["users", name] => return Some(Key::User(name.to_owned())),
        ["policy"] => return Some(Key::Policy),
        ["events", number] => return Some(Key::Event(number.parse().ok()?)),
        ["pages", name, page] => return Some(Key::Page(name.parse().ok()?, page.parse().ok()?)),
        ["jobs", _, "submission"] => JobKey::Submission,
        ["jobs", _, "progress"] => JobKey::Progress,
        ["jobs", _, "data"] => JobKey::Data,
        ["jobs", _, "parent"] => JobKey::Parent,
        ["jobs", _, "epochs", epoch] => JobKey::Epoch(epoch.parse().ok()?),
        ["jobs", _, "blocks", epoch, page] => {
            JobKey::Blocks(epoch.parse().ok()?, page.parse().ok()?)
        }
        ["jobs", _, "normalizers", epoch] => JobKey::Normalizers(epoch.parse().ok()?),
        ["jobs", _, "placement"] => JobKey::Placement,
        ["jobs", _, "schedule"] => JobKey::Schedule,
        _ => return None,
    };
    Some(Key::Job(parts[1].parse().ok()?, key))
}
