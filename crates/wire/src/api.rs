//! What a client asks the leader, and what it is told. Any node passes a request on to the leader.
//!
//! The leader holds back every response until a transaction has confirmed that it still led after
//! the response was made. So no client ever sees a job's committed epoch go back.

use std::time::Duration;

use rotamax_base::{Digest, request_enum};
use rotamax_ingest::LeastSize;
use serde::{Deserialize, Serialize};

use crate::{
    AdminChange, AuditEvent, ClusterView, CompareFiles, Comparison, Destination, DrainNodes,
    GetJobByKey, GetTally, GetWithdrawals, JobId, JobState, JobView, KeyedJob, Located, ModelView,
    NodeName, NormalizerShard, Policy, ScoringRequest, Submission, Term, UserView, Withdrawals,
    name_history::{GetName, NameView},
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
        DeleteJob -> (Removed, Option<String>),
        GetModel -> ModelView,
        GetNormalizers -> Vec<NormalizerShard<Located>>,
        GetCluster -> ClusterView,
        ForgetNode -> Removed,
        KeepJob -> JobView,
        AdminChange -> (Vec<UserView>, Policy),
        ListUsers -> (Vec<UserView>, Policy),
        ListEvents -> Vec<AuditEvent>,
        Guarded -> GuardedReply,
        NoteReader -> Term,
        GetJobByKey -> Option<Box<KeyedJob>>,
        GetName -> NameView,
        GetNextJob -> JobId,
        GetHistory -> JobView,
        CompareFiles -> Comparison,
        DrainNodes -> bool,
        SubmitScoring -> Submitted,
        GetParent -> ModelView,
        HoldJob -> (),
        GetTally -> Located,
        GetWithdrawals -> Withdrawals,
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
    /// Makes the job with this [`HoldJob::holder`]'s hold, so that it cannot expire before the reply arrives.
    pub holder: Option<u64>,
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
/// The reply has the address at which its model was archived, if the job was still there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteJob {
    /// The job's number.
    pub job: JobId,
    /// Whether to delete it even if its finished model belongs in the archive and is not there.
    pub force: bool,
}

/// The reply to a request that may take away the nodes' last copies of a model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Removed {
    /// The request has been carried out.
    Yes,
    /// Nothing has changed, because nodes are still checking the archive. The client should ask again at once.
    NotYet {
        /// About how large the models are that they must read.
        bytes: u64,
    },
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

/// Asks where the objects of a warm start's parent are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetParent {
    /// The number of the job that started from it.
    pub job: JobId,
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

/// Has a job treated as if it were kept, for [`HoldJob::TIME`] or until the hold is ended. So a command can
/// rely on its jobs while it runs, and leaves none kept for good if it is killed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoldJob {
    /// The job's number.
    pub job: JobId,
    /// A random number that tells this hold from others on the same job.
    pub holder: u64,
    /// False to end the hold.
    pub held: bool,
}

impl HoldJob {
    /// How long a hold lasts after the latest request, or after an election.
    pub const TIME: Duration = Duration::from_secs(15 * 60);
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
