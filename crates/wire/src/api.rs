//! What a client asks the leader, and what it is told. Any node passes a request on.
//!
//! Every response is held back until a transaction has confirmed that its leader still led after the
//! response was made, so no client ever sees a counter go back.

use std::{collections::BTreeMap, time::Duration};

use rotamax_algorithm::{Config, Shape};
use rotamax_base::{Digest, Error, request_enum};
use rotamax_data::LeastSize;
use serde::{Deserialize, Serialize};

use crate::{
    AdminChange, AuditEvent, Destination, IngestPhase, JobId, Located, NodeMetrics, NodeName,
    NodeSpec, NormalizerShard, OptionValue, Policy, Priority, SliceView, Submission, Term,
    UserView, Validation, Workload,
};

/// The longest that the leader holds back the answer to [`WaitForJob`].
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

request_enum! {
    /// Anything that a client can ask of the leader. A request may arrive more than once.
    ClientRequest -> ClientResponse {
        PlaceUpload -> Vec<Destination>,
        ChargeUpload -> (),
        AbandonUpload -> (),
        CheckSize -> (),
        SubmitJob -> Submitted,
        GetJob -> JobView,
        WaitForJob -> JobView,
        ListJobs -> Vec<JobView>,
        CancelJob -> JobView,
        DeleteJob -> (),
        GetModel -> ModelView,
        GetNormalizers -> Vec<NormalizerShard<Located>>,
        GetCluster -> ClusterView,
        ForgetNode -> (),
        KeepJob -> JobView,
        AdminChange -> (Vec<UserView>, Policy),
        ListUsers -> (Vec<UserView>, Policy),
        ListEvents -> Vec<AuditEvent>,
    }
}

/// Asks where to upload some pieces, and keeps the upload's pin alive. If the pieces are very many,
/// the reply has fewer destinations than pieces, and the client uses them in turn.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlaceUpload {
    /// The key of the submission that the pieces belong to.
    pub upload: u64,
    /// How many pieces there are.
    pub count: u32,
    /// The rough size of each piece.
    pub bytes: u64,
    /// How many copies each piece needs.
    pub replicas: u8,
}

/// Counts a piece against the quota of the upload's owner, or fails if the piece would exceed it.
/// A node sends this on a client's behalf before it stores the piece.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChargeUpload {
    /// The key of the submission that the pieces belong to.
    pub upload: u64,
    /// The disk that one copy of the piece takes.
    pub bytes: u64,
}

/// Says that an upload will never be submitted, so that its pieces can be deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AbandonUpload {
    /// The key of the submission that the pieces belong to.
    pub upload: u64,
}

/// Fails if a submission is certain to be refused, so that its data need not be sent. No job is made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckSize {
    /// The job that would be submitted. Its source is ignored.
    pub submission: Box<Submission>,
    /// What a sample of the files has shown.
    pub sampled: LeastSize,
    /// The least that the client would upload, counting one copy.
    pub upload_bytes: u64,
}

/// Makes a job. Sending the same submission again gives the same job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SubmitJob {
    /// What to train, and on which data.
    pub submission: Box<Submission>,
}

/// The reply to [`SubmitJob`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Submitted {
    /// The job exists. It is `loading`, and not yet `admitted`, until its data has been sized.
    Job(Box<JobView>),
    /// No job was made, because these uploads lack copies. The client should send them again.
    UploadsMissing(Vec<Digest>),
}

/// Asks for a job's present state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetJob {
    /// The job's number.
    pub job: JobId,
}

/// Like [`GetJob`], but the leader holds the reply back until the job has got far enough.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitForJob {
    /// The job's number.
    pub job: JobId,
    /// How far the job should get.
    pub until: Until,
    /// The leader replies after this long in any case, or after [`LONGEST_WAIT`] if that is shorter.
    pub within: Duration,
}

/// Asks for a short view of every job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListJobs;

/// Stops a job. The epochs that it has committed are kept.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CancelJob {
    /// The job's number.
    pub job: JobId,
}

/// Forgets a job, and frees the disk that no other job uses. Deleting it twice is not an error.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteJob {
    /// The job's number.
    pub job: JobId,
}

/// Asks where a committed model's objects are. The leader then keeps its weights for
/// [`READ_PIN_TIME`](crate::READ_PIN_TIME).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetModel {
    /// The job's number.
    pub job: JobId,
    /// The epoch, or `None` for the latest that is committed.
    pub epoch: Option<u32>,
}

/// Asks where a committed epoch's normalizers are. They are not part of [`ModelView`], because
/// there is a shard for each node and epoch, and no query needs any of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetNormalizers {
    /// The job's number.
    pub job: JobId,
    /// The epoch that made them.
    pub epoch: u32,
}

/// Asks for the state of the leader and of every node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCluster;

/// Says that a node is gone for good, so that the cluster stops waiting for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForgetNode {
    /// The node, which must be down.
    pub node: NodeName,
}

/// Sets whether a job is exempt from expiry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepJob {
    /// The job's number.
    pub job: JobId,
    /// True to keep the job however old it gets, and false to let it expire again.
    pub kept: bool,
}

/// Asks for every user, and for the policy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListUsers;

/// Asks for the record of who did what, oldest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListEvents;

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
