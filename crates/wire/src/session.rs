//! The session, which is the one connection between a node and its leader.
//!
//! A session is ordered and reliable while it lasts. When it ends, the leader retires every fencing
//! token that it gave out on it, and forgets the node's copies. The next session starts with a
//! fresh list of the copies on the node's disk. So the leader needs no special case for a node that
//! comes back with an empty disk or an old one.

use std::{sync::Arc, time::Duration};

use rotamax_base::Digest;
use rotamax_sources::BucketRequests;
use serde::{Deserialize, Serialize};

use crate::{
    BlockRun, DiskPositions, Failure, FencingToken, IngestNote, JobId, Leaving, LogPosition, News,
    NodeName, NodeSpec, Notice, Orders, Outcome, Remembered, StoredCopy, Task, Term, Users,
};

/// What a node tells the leader when it asks for a session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    /// The node's name, address and size.
    pub spec: NodeSpec,
    /// Whether this process has called its own address and been reached. If it has not, the address
    /// may be that of another process with the same name, which is paused or down.
    pub has_its_address: bool,
    /// The cluster that this node's disk belongs to, once it has joined one.
    pub cluster: Option<u64>,
    /// How far the records had got, according to the node's disk.
    pub records: DiskPositions,
    /// Whether that is up to date, because this process has just been following a settled leader.
    pub vouches_for_records: bool,
    /// The newest term that this node has served. A leader of an older term refuses the node.
    pub term: Term,
    /// The accumulators that the node still had when its last session ended. The leader counts
    /// their work as rejected, unless it can still adopt their epoch.
    pub held: Vec<FencingToken>,
    /// The digest of a job's schedule, and the example blocks that the node still has in memory for
    /// it. The leader prefers to give it those again.
    pub slice: Option<(Digest, BlockRun)>,
    /// The job and the epoch that the node last worked on, and how long ago it began to. A new
    /// leader uses it to adopt the epoch, and to report its true duration.
    pub epoch: Option<(JobId, u32, Duration)>,
    /// The job whose work crashed the node's previous process, if one did.
    pub crashed_by: Option<JobId>,
    /// How firmly the node is leaving, if it is.
    pub leaving: Option<Leaving>,
    /// What the node's folder says of its earlier drains.
    pub notice: Notice,
}

/// The leader's reply to a node that it has given a session.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Welcome {
    /// The cluster's identity. The node saves it, and from then on refuses any other cluster.
    pub cluster: u64,
    /// The leader's term.
    pub term: Term,
}

/// What the leader sends to a node in a session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Shows that the leader is alive.
    Heartbeat,
    /// Run a task under this fencing token. If the task panics or crashes the node, that is counted
    /// against the job, if one is named.
    Start(FencingToken, Option<JobId>, Box<Task>),
    /// Stop the task if it is running, and free what it holds.
    Release(FencingToken),
    /// A message for the program beside the node, from the one beside the leader.
    Bulletin(Arc<[u8]>),
    /// These peers' heartbeats have stopped. Give up every transfer with them until they are back.
    PeersAreSuspected(Arc<[NodeName]>),
    /// The addresses of a few members, for [`crate::AskReply::contacts`].
    Contacts(Arc<[Arc<str>]>),
    /// These peers were suspected, and have been heard from again.
    PeersAreBack(Arc<[NodeName]>),
    /// Something that concerns all the steps of this job's ingest.
    Ingest(JobId, IngestNote),
    /// Delete the copies that have these [numbers](StoredCopy::number).
    Remove(Vec<u64>),
    /// The records have reached this position. The node saves it, so that it can notice if etcd
    /// later loses changes.
    LogPosition(LogPosition),
    /// The users to serve from now on. It is sent when a session begins, and at every change.
    Users(Arc<Users>),
    /// The leader has not listed the copies that have these numbers, or lists them no longer. Keep
    /// them, and add them to the queue of **deferred** copies, which starts empty in each session.
    Defer(Vec<u64>),
    /// Take this many copies from the front of that queue, and send one [`Report::Deferred`].
    ReportDeferred(u32),
    /// It is sent in place of [`Self::Users`] while the policy gives everyone a quota.
    UsersWithDefaultQuota(Arc<Users>),
    /// Remember whether this node is leaving, and tell the next leader. If it is, send a
    /// [`Report::HandedOn`] for each of its notes on ingest.
    SetLeaving(Option<Leaving>),
    /// The nodes that stay have all that the cluster needs of this one, so it can be switched off.
    Drained,
    /// The drain of this node can get no further, for this reason.
    CannotDrain(String),
    /// Pass these orders to the [`Rotate`](crate::Rotate) task that has this token.
    Orders(FencingToken, Box<Orders>),
    /// These members, in the order of their names, are down or leaving. If this node becomes the next
    /// leader, it need not wait for them to join. There are none when a session begins.
    MembersAreAway(Arc<[NodeName]>),
    /// The latest [turn](Notice::turn_of) that any node has joined with. It is not sent while that is 0.
    LatestNotice(u64),
    /// This node was drained without its folder being marked. It has a fresh [`Notice`] with this number.
    TakeNotice(u64),
    /// Keep one thread computing for this long, and count that in [`NodeMetrics::processor`]. It shows
    /// whether a node that gets no work, for being slow, is still slow.
    ProbeProcessor(Duration),
    /// The leader has found these certificates in the state. Admit their holders without a request.
    Admit(Vec<Digest>),
    /// About this many nodes are in session. If the leader is lost, they share the looks at the state.
    Crowd(u32),
    /// The state has not answered the leader for a lease's time, so its word may be out of date. If asked to
    /// `probe`, try the state too, and send a [`Report::StateIsQuick`].
    StateIsSilent {
        /// Only a few nodes at a time are asked.
        probe: bool,
    },
}

/// A list of the copies on a node's disk is cut into reports of this many. The leader may have to
/// hold one for each session.
pub const COPIES_PER_REPORT: usize = 128;

/// What a node sends to the leader in a session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Report {
    /// Shows that the node is alive, and gives its latest metrics.
    Heartbeat(NodeMetrics),
    /// These copies are on the node's disk.
    Stored(Vec<StoredCopy>),
    /// What the program beside the node has to say to a [`Command::Bulletin`].
    Answer(Arc<[u8]>),
    /// Every copy that was on the disk when the session began has now been reported.
    InventoryDone,
    /// This scratch copy could not be read, and has been deleted.
    Lost(StoredCopy),
    /// The task with this fencing token has succeeded or failed. Whatever it keeps in memory stays
    /// there until it is released.
    Finished(FencingToken, Result<Outcome, Failure>),
    /// The time since 1970 by the node's clock. It is sent first, and again every few seconds.
    Clock(Duration),
    /// This copy, which has been reported as stored, must no longer count. The node keeps its file,
    /// and tries it again now and then, until the leader has it removed.
    SetAside(StoredCopy, Defect),
    /// This copy was set aside, but has now been read in full and matches its hash.
    Readable(StoredCopy),
    /// The reply to a [`Command::ReportDeferred`] for this many copies. It has those that are still
    /// on the disk, each with its defect if it is set aside.
    Deferred(u32, Vec<(StoredCopy, Option<Defect>)>),
    /// This step is waiting for a user's file, and holds only this many bytes of memory meanwhile.
    Stalled(FencingToken, u64),
    /// This step has stopped waiting for its file, and needs all the memory that it was given.
    Resumed(FencingToken),
    /// Threads that are still reading files for steps that have been released now hold this many bytes
    /// of memory. It is zero when a session begins.
    Abandoned(u64),
    /// The node's [disk budget](NodeSpec::disk_bytes) has risen to this many bytes.
    DiskBudget(u64),
    /// A step of ingest has waited for this peer many times longer than for its others.
    SlowPeer(NodeName),
    /// What the node remembers of this job's ingest. It is sent when a session begins.
    Remembered(JobId, Remembered),
    /// The node has been given notice, and waits for [`Command::Drained`] or [`Command::CannotDrain`].
    Leaving,
    /// The [`Rotate`](crate::Rotate) task with this token has news.
    News(FencingToken, Box<News>),
    /// What a node that is leaving remembers of this job's ingest. Another node should keep it.
    HandedOn(JobId, Remembered),
    /// The node's disk has refused to remove a saved copy, which is about to be reported again.
    RemovalFailed,
    /// The node's folder has been marked with a new [`Notice`].
    NoticeMarked,
    /// The node has taken one more list of the users.
    UsersTaken,
    /// The last list accepts these certificates, although their withdrawals are noted on the node's machine.
    Withdrawn(Vec<crate::Withdrawal>),
    /// Whether the state has promptly taken a write of this node's. See [`Command::StateIsSilent`].
    StateIsQuick(bool),
}

/// Why a copy has been set aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Defect {
    /// Opening or reading its file failed. Its bytes may well be intact.
    Unreadable,
    /// The disk answered, but the file is missing or short, or has the wrong bytes.
    Damaged,
}

/// A node's running totals since its process started, and its present use of memory.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct NodeMetrics {
    /// The rows that its tiles have scored, and the thread-seconds that this took.
    pub arithmetic: Rate,
    /// The processor seconds that its threads got while they were computing, and the thread-seconds that this took.
    pub processor: Rate,
    /// The bytes of class blocks that it has sent, and the seconds during which it was sending any.
    pub sending: Rate,
    /// The same as `sending`, for what it has received.
    pub receiving: Rate,
    /// All the bytes that it has written to sockets.
    pub sent_bytes: u64,
    /// The memory that the process uses now.
    pub memory_bytes: u64,
    /// The most memory that the process has ever used.
    pub peak_memory_bytes: u64,
    /// How many transfers and writes it has refused because their sender had been fenced off.
    pub rejections: u64,
    /// How many copies on its disk it has found to be damaged or unreadable.
    pub damaged_copies: u64,
    /// Its requests to buckets, without those of the process that writes to the archive.
    pub bucket_requests: BucketRequests,
}

/// An amount of work and the time that it took. Two readings give the speed between them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Rate {
    /// The work, in a unit that depends on the metric.
    pub amount: f64,
    /// The time spent on that work.
    pub seconds: f64,
}
