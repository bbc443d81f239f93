//! The one connection between a worker and its leader.
//!
//! It is ordered and reliable while it lasts. When it ends, the leader retires every fencing token
//! that it gave on it and forgets the node's copies; the next session starts from a fresh
//! inventory. So a node that comes back with an empty disk, or an old one, is simply believed about
//! what it has now.

use std::{sync::Arc, time::Duration};

use rotamax_base::Digest;
use serde::{Deserialize, Serialize};

use crate::{
    BlockRun, DiskPositions, Failure, FencingToken, JobId, LogPosition, NodeName, NodeSpec,
    Outcome, SourcesAt, StoredCopy, Task, Term, Users,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub spec: NodeSpec,
    /// The cluster that this node's disk belongs to, once it has joined one.
    pub cluster: Option<u64>,
    /// What its disk holds about the records.
    pub records: DiskPositions,
    /// The newest term that this node has served.
    pub term: Term,
    /// Fencing tokens from an earlier session that it was still working on. They are all rejected.
    pub held: Vec<FencingToken>,
    /// The example blocks still in its memory, and the digest of its job's schedule.
    pub slice: Option<(Digest, BlockRun)>,
    /// The epoch that it last worked on, and how long ago it began to.
    pub epoch: Option<(JobId, u32, Duration)>,
    /// The job whose work crashed the node's previous process, if one did.
    pub crashed_by: Option<JobId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Welcome {
    pub cluster: u64,
    pub term: Term,
}

/// Leader to worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Heartbeat,
    /// Run a task. A panic or a crash in it is charged to the job, if there is one.
    Start(FencingToken, Option<JobId>, Box<Task>),
    /// Stop the task if it is running, and free what it holds.
    Release(FencingToken),
    /// This peer's heartbeats have stopped. Give up every transfer with it, until it is back.
    PeerIsSuspected(NodeName),
    /// A peer that was suspected has been heard from again.
    PeerIsBack(NodeName),
    /// These objects, which the task reads, are no longer where it was told.
    SourcesMoved(FencingToken, Arc<[SourcesAt]>),
    /// Delete the copies with these numbers.
    Remove(Vec<u64>),
    /// The records have reached this position. The node saves it, to notice if etcd goes back.
    LogPosition(LogPosition),
    /// The users to serve from now on. It is sent when a session begins, and at every change.
    Users(Arc<Users>),
}

/// Worker to leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Report {
    Heartbeat(NodeMetrics),
    Stored(Vec<StoredCopy>),
    /// Every copy that was on the disk when the session began has now been reported.
    InventoryDone,
    /// The copy was found damaged, and is gone.
    Lost(StoredCopy),
    Finished(FencingToken, Result<Outcome, Failure>),
}

/// Running totals since the process started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct NodeMetrics {
    /// The work done by tiles, in rows scored, and the thread-seconds that took.
    pub arithmetic: Rate,
    /// Bytes of class blocks, and the seconds during which any were moving.
    pub sending: Rate,
    pub receiving: Rate,
    /// All that went to sockets.
    pub sent_bytes: u64,
    pub memory_bytes: u64,
    pub peak_memory_bytes: u64,
    /// Transfers and writes refused because their sender had been fenced off.
    pub rejections: u64,
    pub damaged_copies: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Rate {
    pub amount: f64,
    pub seconds: f64,
}
