//! How the leader describes jobs, models and the cluster to clients.

use std::collections::BTreeMap;

use rotamax_algorithm::{Config, Shape};
use rotamax_base::{Digest, Error};
use serde::{Deserialize, Serialize};

use crate::{
    DrainState, IngestPhase, JobId, Located, NodeMetrics, NodeName, NodeSpec, OptionValue,
    Priority, ScoringView, SliceView, Term, Validation, Workload,
};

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
    /// What the job has chosen on held-out rows, once it has its schedule.
    pub findings: rotamax_algorithm::Findings,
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
    /// Whether it is done, and part of its model is being made again or is out of reach, or its distance from the
    /// optimum is being measured.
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
    /// Whether that data was stored by an earlier release than the one that trained the model.
    pub has_earlier_data: bool,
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
    /// See [`crate::record::ParentRecord::packed_files`].
    pub packed_files: Vec<Located>,
    /// The running loss of each epoch, from the first up to this one.
    pub losses: Vec<f64>,
    /// The most memory that one query's rows and answers may take, as [`rotamax_model::row_bytes`] counts
    /// them, unless there is only one row. Every node keeps room for that beside its slices.
    pub batch_bytes: u64,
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
