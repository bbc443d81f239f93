//! What a client asks the leader, and what it is told. Any node passes a request on to the leader.
//!
//! The leader holds back every response until a transaction has confirmed that it still led after
//! the response was made. So no client ever sees a job's committed epoch go back.

use std::{collections::BTreeMap, time::Duration};

use rotamax_algorithm::{Config, Shape};
use rotamax_base::{Digest, Error, request_enum};
use rotamax_ingest::LeastSize;
use serde::{Deserialize, Serialize};

use crate::{
    AdminChange, AuditEvent, CompareFiles, Comparison, Destination, DrainNodes, DrainState,
    GetJobByKey, GetTally, IngestPhase, JobId, KeyedJob, Located, NodeMetrics, NodeName, NodeSpec,
    NormalizerShard, OptionValue, Policy, Priority, ScoringRequest, ScoringView, SliceView,
    Submission, Term, UserView, Validation, Workload,
};

/// The longest that the leader holds back the answer to [`WaitForJob`].
pub const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// How far a job must get for a wait to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Until {
    /// The job is known to fit, or has ended.
    Admitted,
    /// The job has committed an epoch, or has ended.
    Committed,
    /// The job has failed, was cancelled, or is done, validated and archived.
    Ended,
    /// The same, but its model need not be in the archive yet.
    Validated,
}

impl Until {
    /// Whether a job has got this far. `epochs` is how many it has committed. It `is_unready` while it
    /// is being validated or [awaits its model](JobView::awaits_model).
    pub fn holds(
        self,
        state: JobState,
        (is_unready, awaits_archive): (bool, bool),
        is_admitted: bool,
        epochs: u32,
    ) -> bool {
        use JobState::{Cancelled, Damaged, Done, Failed};
        let has_ended = matches!(state, Done | Failed | Cancelled | Damaged);
        (has_ended && !is_unready && !(self == Self::Ended && awaits_archive))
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
        Guarded -> GuardedReply,
        NoteReader -> Term,
        GetJobByKey -> Option<Box<KeyedJob>>,
        GetNextJob -> JobId,
        GetHistory -> JobView,
        CompareFiles -> Comparison,
        DrainNodes -> bool,
        SubmitScoring -> Submitted,
        GetTally -> Located,
    }
}

/// Asks where to upload some pieces, and renews the upload's lease. If the pieces are very many,
/// the reply has fewer destinations than pieces, and the client uses them in turn.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlaceUpload {
    /// The [nonce](Submission::nonce) of the submission that the pieces belong to.
    pub upload: u64,
    /// How many pieces there are.
    pub count: u32,
    /// The rough size of each piece.
    pub bytes: u64,
    /// How many copies each piece needs.
    pub replicas: u8,
    /// The disk that all copies of the whole upload are expected to take, which its lease reserves.
    pub whole_bytes: u64,
}

/// Counts a piece against the quota of the upload's owner, or fails if the piece would exceed it.
/// A node sends this on a client's behalf before it stores the piece.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChargeUpload {
    /// The [nonce](Submission::nonce) of the submission that the pieces belong to.
    pub upload: u64,
    /// The node that is to store it.
    pub node: NodeName,
    /// The disk that one copy of the piece takes.
    pub bytes: u64,
    /// See [`Origin::Client`](crate::Origin::Client).
    pub begun_bytes: u64,
}

/// Says that an upload will never be submitted, so that its pieces can be deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AbandonUpload {
    /// The [nonce](Submission::nonce) of the submission that the pieces belong to.
    pub upload: u64,
}

/// Fails if a submission is certain to be refused, so that its data need not be sent. No job is
/// made.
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
    /// The reply to a [`GetNextJob`] that was made before the first copy of this request. No job
    /// with a lower number can have come from this request.
    pub next_job: JobId,
    /// The failed job whose key this submission takes over, if there is one.
    pub retries: Option<JobId>,
}

/// Makes a scoring job. Sending the same request again gives the same job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SubmitScoring {
    /// Whose job it is, and where the rows are.
    pub job: SubmitJob,
    /// What to do with them.
    pub request: Box<ScoringRequest>,
    /// Those of its models that have no job, in order. The client has uploaded them.
    pub uploaded: Vec<crate::record::ParentRecord>,
}

/// Asks for the number that the next job will get.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetNextJob;

/// The reply to [`SubmitJob`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Submitted {
    /// The job exists. It is `loading`, and not yet `admitted`, until its data has been sized.
    Job(Box<JobView>),
    /// No job was made, because these uploads lack copies. The client should send them again.
    UploadsMissing(Vec<Digest>),
    /// No job was made, because another submission has taken the key meanwhile.
    KeyTaken,
}

/// Asks for a job's present state. If the job has committed more than [`GetHistory::FEW_EPOCHS`], this
/// and every other reply about one job lacks the view's lists, except for the last epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetJob {
    /// The job's number.
    pub job: JobId,
}

/// Like [`GetJob`], for a job with many epochs. It says how many there may be, so that each node can set
/// memory aside before the reply is made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetHistory {
    /// The job's number.
    pub job: JobId,
    /// The view is whole if the job has committed at most this many epochs.
    pub most_epochs: u32,
}

impl GetHistory {
    /// The most epochs that any other reply about one job lists.
    pub const FEW_EPOCHS: u32 = 64;
}

/// Like [`GetJob`], but the leader holds the reply back until the job has got far enough. A reply
/// that comes before then lacks the view's lists, except for the last epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitForJob {
    /// The job's number.
    pub job: JobId,
    /// How far the job should get.
    pub until: Until,
    /// The leader replies after this long in any case, or after [`LONGEST_WAIT`] if that is
    /// shorter.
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
    /// Whether to forget it even if it may have the last copy of something that cannot be made again.
    #[serde(default)]
    pub force: bool,
}

/// Sets whether a job is exempt from expiry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepJob {
    /// The job's number.
    pub job: JobId,
    /// True to keep the job however old it gets, and false to let it expire again.
    pub kept: bool,
}

/// A request that a later one may undo. A client sends it inside a [`Guarded`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// It is guarded by the revision of its job.
    Keep(KeepJob),
    /// It is guarded by the revision of the cluster.
    Admin(AdminChange),
    /// It is guarded by the revision of the cluster.
    Forget(ForgetNode),
}

impl Change {
    /// The change that a request makes, if it is of a kind that must be guarded.
    pub fn of(request: &ClientRequest) -> Option<Self> {
        match request {
            ClientRequest::KeepJob(it) => Some(Self::Keep(it.clone())),
            ClientRequest::AdminChange(it) => Some(Self::Admin(it.clone())),
            ClientRequest::ForgetNode(it) => Some(Self::Forget(it.clone())),
            _ => None,
        }
    }
}

impl From<Change> for ClientRequest {
    fn from(change: Change) -> Self {
        match change {
            Change::Keep(it) => it.into(),
            Change::Admin(it) => it.into(),
            Change::Forget(it) => it.into(),
        }
    }
}

/// Makes a change only if no other has been made since the client learnt the
/// [`Revision`](crate::record::Revision). So a copy that has been held up cannot undo a later change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Guarded {
    /// A random number that is the same in every copy, so that the change is made only once.
    pub nonce: u64,
    /// The revision that the leader last gave the client, or `None` to ask for it.
    pub revision: Option<u64>,
    /// What to do.
    pub change: Change,
}

/// The reply to [`Guarded`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GuardedReply {
    /// The change has been made, now or by an earlier copy, and this is the reply to it.
    Done(ClientResponse),
    /// Nothing was done. A client that still wants the change sends it again with this revision.
    RevisionIs(u64),
    /// The change was made, and this is its response. But no node could save it to its disk, so a
    /// recovery of etcd would undo it. A submission, a cancellation or a deletion may get this too.
    OnlyInEtcd(ClientResponse),
}

/// Says that a client is reading an epoch of a job, or has finished. If it falls silent in between,
/// the leader keeps that epoch for up to [`LONGEST_READER_PAUSE`](crate::LONGEST_READER_PAUSE).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NoteReader {
    /// The job's number.
    pub job: JobId,
    /// A random number that identifies the reader.
    pub reader: u64,
    /// The epoch that it is reading, or `None` if it has finished.
    pub epoch: Option<u32>,
    /// The term that the last reply named, or 0. Only that term's leader takes the reader as a new one.
    /// A later leader could not tell a delayed copy of the note from a reader that has just begun.
    pub term: Term,
}

/// Asks for every user, and for the policy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListUsers;

/// Asks for a page of the record of who did what, oldest first. All of it would take more memory than
/// a node has for a reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListEvents {
    /// The page starts with the first event whose number is greater than this.
    pub after: u64,
}

impl ListEvents {
    /// Every page but the last has this many events.
    pub const PAGE_EVENTS: usize = 256;
}

/// Where a job is in its life, as users see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    /// It waits for its turn, or for memory or disk. If it is not yet admitted, it waits for the
    /// running jobs to finish, which will show whether it fits.
    Queued,
    /// Its data is being ingested, or loaded into the nodes' memory.
    Loading,
    /// Its laps are being run.
    Training,
    /// It cannot go on until something changes, such as a node coming back.
    /// [`JobView::waiting_for`] says what.
    Stalled,
    /// It has committed its last epoch.
    Done,
    /// It was refused, or has met an error that no retry can get past. [`JobView::error`] says
    /// which.
    Failed,
    /// A user has stopped it.
    Cancelled,
    /// One of its records cannot be read, so it has been set aside, and it is not known to have
    /// ended. [`JobView::error`] names the record.
    Damaged,
    /// It is a scoring job, and its rows are being scored.
    Scoring,
}

impl JobState {
    /// Every state, in the order of a job's life.
    pub const ALL: [Self; 9] = [
        Self::Queued,
        Self::Loading,
        Self::Training,
        Self::Scoring,
        Self::Stalled,
        Self::Done,
        Self::Failed,
        Self::Cancelled,
        Self::Damaged,
    ];

    /// Returns the word that users see for the state, which is also its name in JSON.
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

/// A job's status, as `rotamax status` and `rotamax jobs` show it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobView {
    /// The job's number.
    pub job: JobId,
    /// The name that it was submitted with, if any. Several jobs may have the same name.
    pub name: Option<String>,
    /// Its owner.
    pub user: String,
    /// Where it is in its life.
    pub state: JobState,
    /// Its priority in the queue.
    pub priority: Priority,
    /// Whether it is exempt from expiry.
    pub kept: bool,
    /// Whether its data has been sized and the job is known to fit.
    pub admitted: bool,
    /// What holds it up, if anything does, in words that follow "waiting for".
    pub waiting_for: Option<String>,
    /// When it was submitted, in seconds since 1970 by the leader's clock.
    pub submitted_at: Option<u64>,
    /// When it was done, failed or was cancelled, on the same clock.
    pub ended_at: Option<u64>,
    /// The options that differ from their defaults. See [`Submission::chosen_options`].
    pub options: BTreeMap<String, OptionValue>,
    /// Where its data came from. See [`Submission::source_names`].
    pub sources: Vec<String>,
    /// How it does on its held-out rows. It is `None` if it has none, has failed or was cancelled.
    pub validation: Option<Validation>,
    /// Why it has failed. If it was refused, the kind is `NoCapacity` or `OverQuota`. In any other
    /// state, this names an object that the job needs, that no node has and that cannot be made
    /// again. The error then goes away if a copy returns.
    pub error: Option<Error>,
    /// Things in its data that look like mistakes.
    pub warnings: Vec<String>,
    /// If features of text were chosen from its data, the flags that would give the same ones.
    pub chosen_features: Option<String>,
    /// The dialects in which its files were read, once it has been admitted.
    pub dialect: Option<String>,
    /// How many rows of its data could not be read, and were skipped.
    pub bad_rows: u64,
    /// The first hundred of the skipped rows. A list of jobs leaves them out.
    pub first_bad_rows: Vec<rotamax_sources::BadRow>,
    /// The size of its data, once that is known.
    pub shape: Option<Shape>,
    /// How many epochs it is to run.
    pub planned_epochs: u32,
    /// How many epochs it has committed. This never goes back.
    pub committed_epoch: u32,
    /// The fingerprint of the model of its last committed epoch.
    pub fingerprint: Option<Digest>,
    /// Its committed epochs, oldest first.
    pub epochs: Vec<EpochView>,
    /// How many class blocks the epoch in progress has saved.
    pub laps_done: u32,
    /// How many laps of that epoch have begun and are not yet saved.
    pub laps_in_flight: u32,
    /// How many class blocks the model has, which is the number of laps in an epoch.
    pub class_blocks: u32,
    /// The time from submission to the first tile, if one leader saw both.
    pub loading_seconds: Option<f64>,
    /// When each step of ingest ended, in seconds from submission, if one leader saw them all.
    pub ingest_steps: Vec<(IngestPhase, f64)>,
    /// Its slices and their replicas, in the order in which a lap visits them. It is empty while
    /// the job has no nodes.
    pub slices: Vec<SliceView>,
    /// The sizes of its data beside the shape, once it has been admitted. `plan --like` uses them.
    pub measured: Option<crate::Measured>,
    /// Its finished model's folder or address in the archive, once the model is there.
    pub archive_address: Option<String>,
    /// Whether the nodes have dropped their copies of that model.
    pub only_in_archive: bool,
    /// Whether it is done, and its model is still to be archived. It is false if the last attempt
    /// has failed and the job has an [`error`](Self::error), because that may never change.
    pub awaits_archive: bool,
    /// Whether it is done, and part of its model is being made again or is out of reach.
    pub awaits_model: bool,
    /// Why the last attempt to archive its model has failed, until one succeeds.
    pub archive_error: Option<Error>,
    /// What it scores and how far it has got, if it is a scoring job. Such a job has no epochs.
    pub scoring: Option<Box<ScoringView>>,
}

/// What is recorded about one committed epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EpochView {
    /// Its number, counted from 1.
    pub epoch: u32,
    /// How long it took, up to its commit.
    pub seconds: f64,
    /// The running loss, for which each training row is scored just before it is learnt from.
    #[serde(deserialize_with = "rotamax_base::json_number::one")]
    pub loss: f64,
    /// The fingerprint of the model at its end.
    pub fingerprint: Digest,
    /// Where its time went.
    pub time: EpochTime,
    /// What the epoch had to do, from which its time on other nodes can be predicted.
    pub work: Workload,
}

/// Where an epoch's time went, for the average thread of its slice replicas. The four times add up
/// to the epoch's duration.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct EpochTime {
    /// The time spent running tiles.
    #[serde(deserialize_with = "rotamax_base::json_number::one")]
    pub arithmetic_seconds: f64,
    /// The time spent idle while some laps were still to begin, waiting for class blocks, slices or
    /// normalizers.
    #[serde(deserialize_with = "rotamax_base::json_number::one")]
    pub waiting_seconds: f64,
    /// The time spent idle after every lap had begun.
    #[serde(deserialize_with = "rotamax_base::json_number::one")]
    pub tail_seconds: f64,
    /// The time from the end of the last lap to the commit.
    pub commit_seconds: f64,
    /// The bytes of class blocks that went over the busiest node's link.
    pub bytes_per_link: u64,
}

/// One committed epoch of one job, with all that a client needs to query or download it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ModelView {
    /// The job that trained it.
    pub job: JobId,
    /// The epoch at whose end the model was saved.
    pub epoch: u32,
    /// The hash that identifies the model.
    pub fingerprint: Digest,
    /// The options that it was trained with.
    pub config: Config,
    /// The size of the data that it was trained on.
    pub shape: Shape,
    /// The hash that identifies that data.
    pub data_hash: Digest,
    /// Where that data was read.
    pub sources: Vec<rotamax_sources::DataSource>,
    /// The parts of the catalogue, which are read end to end.
    #[serde(with = "crate::located_list")]
    pub catalogue: Vec<Located>,
    /// The job's schedule, which says which classes each class block has.
    pub schedule: Located,
    /// The class blocks, in order. A block whose every copy is down or lost has no storage nodes.
    #[serde(with = "crate::located_list")]
    pub blocks: Vec<Located>,
    /// The job's epochs from the first up to this one.
    pub epochs: Vec<EpochView>,
}

/// The state of the cluster, as `rotamax cluster status` shows it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterView {
    /// The node that leads.
    pub leader: NodeName,
    /// That leader's term.
    pub term: Term,
    /// Every node that the cluster knows, whether it is up or down.
    pub nodes: Vec<NodeView>,
    /// How many objects have fewer copies than they should, or have them all in one zone although
    /// another has room. It is `None` until the leader has counted them, which it must do again
    /// after an election, and after a node or a copy is lost.
    pub copies_to_repair: Option<u64>,
    /// How many of those have no readable copy on any node that is up.
    pub objects_unavailable: Option<u64>,
    /// How many machines are up and hold a replica of the records. The leader's state machine does
    /// not know this, so the node that runs it fills it in.
    pub record_replicas: u64,
    /// How often this leader has refused work that was fenced off. Each node counts its own
    /// refusals in its metrics.
    pub rejections: u64,
    /// How many transactions this leader has sent to etcd.
    pub transactions: u64,
    /// How many reports it has received from nodes.
    pub reports: u64,
    /// The nodes that this leader has refused because their disks belong to another cluster. The
    /// node that runs the leader fills this in too.
    pub strangers: Vec<NodeName>,
    /// What the whole cluster is waiting for, if this leader can run no job.
    pub waiting_for: Option<String>,
}

/// One node, as the leader sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeView {
    /// What the node said about itself when it last joined.
    pub spec: NodeSpec,
    /// Whether it has a session and has reported all its copies.
    pub up: bool,
    /// The job whose slices it holds, if any.
    pub job: Option<JobId>,
    /// Whether that job has found it to be much slower than its other nodes.
    pub straggler: bool,
    /// The disk that its copies take.
    pub stored_bytes: u64,
    /// How many of its copies it has set aside, because they are damaged or cannot be read.
    pub unreadable_copies: u64,
    /// The metrics of its latest heartbeat.
    pub metrics: NodeMetrics,
    /// How far it has got, if it is leaving.
    pub drain: Option<DrainState>,
}
