//! What a client asks the leader, and what it is told. Any node passes a request on.
//!
//! Every response is held back until a transaction has confirmed that its leader still led after the
//! response was made, so no client ever sees a counter go back.

use std::{collections::BTreeMap, time::Duration};

use rotamax_algorithm::{Config, Shape};
use rotamax_base::{Digest, Error};
use rotamax_data::LeastSize;
use serde::{Deserialize, Serialize};

use crate::{
    AdminChange, AuditEvent, Destination, IngestPhase, JobId, Located, NodeMetrics, NodeName,
    NodeSpec, NormalizerShard, OptionValue, Policy, Priority, SliceView, Submission, Term,
    UserView, Validation, Workload,
};

/// The longest that the leader holds back the answer to [`ClientRequest::Wait`].
pub const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// How far a job must get for a wait to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Until {
    /// The job is known to fit, or has ended.
    Admitted,
    /// It has committed an epoch, or has ended.
    Committed,
    /// It is done and validated, has failed or was cancelled.
    Ended,
}

impl Until {
    /// Whether a job of which these are true has got so far.
    pub fn holds(
        self,
        state: JobState,
        is_validating: bool,
        is_admitted: bool,
        epochs: u32,
    ) -> bool {
        let has_ended = matches!(state, JobState::Done | JobState::Failed | JobState::Cancelled);
        (has_ended && !is_validating)
            || (self == Self::Admitted && is_admitted)
            || (self == Self::Committed && epochs > 0)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ClientRequest {
    /// Where to upload `count` pieces of about `bytes` each. Asking keeps the upload's pin alive.
    /// If they are very many there are fewer places, to be used in turn.
    Place {
        upload: u64,
        count: u32,
        bytes: u64,
        replicas: u8,
    },
    /// Counts `bytes` more against the quota of the upload's owner, or fails if they would pass it.
    /// A node asks this on a client's behalf before it stores a piece.
    ChargeUpload {
        upload: u64,
        bytes: u64,
    },
    /// The upload with this key will not be submitted, so its pieces can go.
    Abandon(u64),
    /// Fails if this submission is certain to be refused, so that its data need not be sent. Its
    /// source is not looked at, and no job is made.
    CheckSize {
        submission: Box<Submission>,
        /// What a sample of the files has shown.
        sampled: LeastSize,
        /// The least that the client would upload, for one copy.
        upload_bytes: u64,
    },
    /// Answered with the job. It is `loading` and not yet `admitted` until its data has been sized.
    Submit(Box<Submission>),
    Job(JobId),
    /// Answered with the job as soon as it has got as far as `until`, and otherwise after `within`,
    /// which counts as [`LONGEST_WAIT`] if it is longer.
    Wait {
        job: JobId,
        until: Until,
        within: Duration,
    },
    Jobs,
    Cancel(JobId),
    Delete(JobId),
    /// A committed model, by default the latest. Its weights are kept for `READ_PIN_TIME` from now.
    Model {
        job: JobId,
        epoch: Option<u32>,
    },
    /// Apart from the model, because there is a shard for each node and epoch, and no query needs
    /// any.
    Normalizers {
        job: JobId,
        epoch: u32,
    },
    Cluster,
    /// This node is gone for good: stop waiting for it.
    Forget(NodeName),
    /// Whether the job is to be kept for good, however old it gets. Answered with the job.
    Keep(JobId, bool),
    /// Answered like `Users`, once the change has been made.
    Change(AdminChange),
    /// Every user, and the policy.
    Users,
    /// The record of who did what, oldest first.
    Events,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ClientResponse {
    Done,
    Places(Vec<Destination>),
    /// The submission was not taken: these uploads lack copies. Send them again.
    UploadsMissing(Vec<Digest>),
    Job(Box<JobView>),
    Jobs(Vec<JobView>),
    Model(Box<ModelView>),
    Normalizers(Vec<NormalizerShard<Located>>),
    Cluster(Box<ClusterView>),
    Users(Vec<UserView>, Policy),
    Events(Vec<AuditEvent>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    Queued,
    Loading,
    Training,
    /// It cannot go on until something changes, such as a node coming back. `waiting_for` says what.
    Stalled,
    Done,
    Failed,
    Cancelled,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobView {
    pub job: JobId,
    pub name: Option<String>,
    pub user: String,
    pub state: JobState,
    pub priority: Priority,
    /// It never expires.
    pub kept: bool,
    /// The data has been sized, and the job fits.
    pub admitted: bool,
    pub waiting_for: Option<String>,
    /// Seconds since 1970, by the leader's clock.
    pub submitted_at: Option<u64>,
    /// When it was done, failed or was cancelled.
    pub ended_at: Option<u64>,
    /// See [`Submission::chosen_options`].
    pub options: BTreeMap<String, OptionValue>,
    /// See [`Submission::source_names`].
    pub sources: Vec<String>,
    /// Present if it was submitted with held-out rows, unless it failed or was cancelled.
    pub validation: Option<Validation>,
    /// Why it failed. A refusal has the kind `NoCapacity` or `OverQuota`.
    pub error: Option<Error>,
    /// What looks like a mistake in its data.
    pub warnings: Vec<String>,
    /// If features of text were chosen from its data, the flags that would give the same ones.
    pub chosen_features: Option<String>,
    /// How many rows of its data could not be read, and were skipped.
    pub bad_rows: u64,
    /// The first hundred of those. A list of jobs leaves them out.
    pub first_bad_rows: Vec<rotamax_data::BadRow>,
    pub shape: Option<Shape>,
    pub planned_epochs: u32,
    pub committed_epoch: u32,
    pub fingerprint: Option<Digest>,
    pub epochs: Vec<EpochView>,
    /// Of the epoch in progress.
    pub laps_done: u32,
    pub laps_in_flight: u32,
    pub class_blocks: u32,
    /// From submission to the first tile, if one leader saw both.
    pub loading_seconds: Option<f64>,
    /// When each step of ingest ended, in seconds from submission, if one leader saw them all.
    pub ingest_steps: Vec<(IngestPhase, f64)>,
    /// In the order in which a class block visits them. Empty while the job has no nodes.
    pub slices: Vec<SliceView>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EpochView {
    pub epoch: u32,
    pub seconds: f64,
    /// The running loss: each training row is scored just before it is learnt from.
    pub loss: f64,
    pub fingerprint: Digest,
    pub time: EpochTime,
    /// What the epoch had to do, from which its time on other nodes can be predicted.
    pub work: Workload,
}

/// Where an epoch's time went, for the average thread of its slice replicas. The four times add up
/// to it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct EpochTime {
    pub arithmetic_seconds: f64,
    /// Idle while laps were still queued: waiting for blocks, slices or normalizers.
    pub waiting_seconds: f64,
    /// Idle after the queue had emptied.
    pub tail_seconds: f64,
    /// From the last lap to the commit.
    pub commit_seconds: f64,
    /// Class blocks sent over the busiest link.
    pub bytes_per_link: u64,
}

/// One committed epoch of one job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ModelView {
    pub job: JobId,
    pub epoch: u32,
    pub fingerprint: Digest,
    pub config: Config,
    pub shape: Shape,
    pub data_hash: Digest,
    /// The parts of the catalogue, which are read end to end.
    pub catalogue: Vec<Located>,
    pub schedule: Located,
    /// The class blocks. One whose every copy is down or lost has no storage nodes.
    pub blocks: Vec<Located>,
    /// From 1 to `epoch`.
    pub epochs: Vec<EpochView>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterView {
    pub leader: NodeName,
    pub term: Term,
    pub nodes: Vec<NodeView>,
    /// Objects that have fewer copies than they should, and those of them that have none.
    pub copies_to_repair: u64,
    pub objects_unavailable: u64,
    /// The machines that are up and hold a replica of the records. The node that leads fills it in.
    pub record_replicas: u64,
    /// What this leader has refused from fenced-off senders. Each node's metrics count its own.
    pub rejections: u64,
    /// This leader's load.
    pub transactions: u64,
    pub reports: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeView {
    pub spec: NodeSpec,
    pub up: bool,
    pub job: Option<JobId>,
    pub straggler: bool,
    pub stored_bytes: u64,
    pub metrics: NodeMetrics,
}
