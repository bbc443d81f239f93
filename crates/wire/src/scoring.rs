//! Scoring jobs: what a client asks for, what the leader records, and the steps that the nodes run.
//!
//! Such a job has a [`Submission`](crate::Submission) like any other, of which only the owner, the name,
//! the priority, the source and the reading options matter.

use rotamax_base::Digest;
use rotamax_model::{PartSummary, ScoredRows, ScoringWork};
use rotamax_sources::{Format, LabelMap, Piece};
use serde::{Deserialize, Serialize};

use crate::{
    Destination, FencingToken, JobId, Located, NodeName, Object, SubmitJob, record::ParentRecord,
};

/// Makes a scoring job. Sending the same request again gives the same job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SubmitScoring {
    /// Whose job it is, and where the rows are.
    pub job: SubmitJob,
    /// What to do with them.
    pub request: Box<ScoringRequest>,
}

/// What a scoring job is to do with its rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScoringRequest {
    /// The model or, for a comparison, the old one and the new one.
    pub models: Vec<ModelId>,
    /// What to make of their answers.
    pub work: ScoringWork,
    /// For predictions, the folder or `s3://` address that gets them.
    pub out: Option<String>,
}

/// One committed epoch of a training job.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ModelId {
    /// The job that trained it.
    pub job: JobId,
    /// The epoch at whose end it was saved.
    pub epoch: u32,
    /// The hash that identifies it.
    pub fingerprint: Digest,
}

/// Asks where the [`rotamax_model::Tally`] of a finished evaluation or comparison is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetTally {
    /// The job's number.
    pub job: JobId,
}

/// The record that makes a job a scoring job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScoringRecord {
    /// What the client has asked for.
    pub request: ScoringRequest,
    /// Each model's objects. They are kept until this job ends, whatever happens to their own.
    pub models: Vec<ParentRecord>,
}

/// How far a scoring job has got. The nodes learn of a change only after etcd has it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ScoringProgress {
    /// How its files are cut into parts. It is set when the job is admitted.
    pub plan: Option<ScoringPlan>,
    /// What all the parts have found, once their answers are visible or their tally is saved.
    pub result: Option<ScoredRows>,
    /// The saved tally of an evaluation or a comparison.
    pub tally: Option<Object>,
    /// With the result of predictions from `--local-parts`, the nodes of each machine that has answers.
    pub machines: Vec<Vec<NodeName>>,
    /// Whether nothing is left to do: its folder has `_SUCCESS` or, if the job has failed, has been cleared.
    pub is_settled: bool,
}

/// All that decides which rows each part of a scoring job has.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScoringPlan {
    /// Identifies the files and their versions.
    pub files: Digest,
    /// About how many of their bytes a part has.
    pub part_bytes: u64,
    /// How many parts that makes.
    pub parts: u32,
}

/// The part of a job's status that only a scoring job has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScoringView {
    /// The command whose work it does: `predict`, `evaluate` or `compare`.
    pub command: String,
    /// See [`ScoringRequest::models`].
    pub models: Vec<ModelId>,
    /// See [`ScoringRequest::out`].
    pub out: Option<String>,
    /// How many parts it has, once it has been admitted.
    pub parts: u32,
    /// How many of them this leader knows to be done.
    pub parts_done: u32,
    /// What those have found.
    pub scored: ScoredRows,
}

/// The folder of one job's answers. See [`rotamax_model::AnswerFolder`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnswerPlace {
    /// The path or the address.
    pub name: String,
    /// A number that no other job has, of any cluster.
    pub tag: u64,
}

/// Has a node do something to the folder of a job's answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TendAnswers {
    /// The folder.
    pub place: AnswerPlace,
    /// What to do.
    pub action: FolderAction,
}

/// Each of these is the method of that name of [`rotamax_model::AnswerFolder`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FolderAction {
    /// It has the paths of the job's inputs.
    Prepare(Vec<String>),
    /// It has the parts' numbers, and what `_SUCCESS` will say.
    Publish(Vec<u32>, String),
    /// It ends a job that has succeeded.
    Finish,
    /// It ends a job that has failed or was cancelled.
    Abandon,
}

/// Where a model's objects are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ModelObjects {
    /// The catalogue's header, and then its pages.
    pub catalogue: Vec<Located>,
    /// The class blocks, in order.
    pub blocks: Vec<Located>,
    /// Whether the limits in the header apply to the model.
    pub has_limits: bool,
}

/// Loads a job's models into the node's memory, and keeps them there until it is released. It ends only
/// if it fails.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoldModels {
    /// The models, in the job's order.
    pub models: Vec<ModelObjects>,
}

/// Where a [`ScorePart`] finds its models.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PartModels {
    /// The [`HoldModels`] with this token has them on the same node, or soon will.
    Held(FencingToken),
    /// It fetches them again for each batch of rows.
    Streamed(Vec<ModelObjects>),
}

/// Reads some pieces of the user's files, and scores their rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScorePart {
    /// The part's number, in the order of the rows.
    pub part: u32,
    /// The pieces, in order. There is at least one.
    pub pieces: Vec<Piece>,
    /// Their format, as the user gave it.
    pub format: Format,
    /// How many bad rows the whole job tolerates.
    pub max_bad_rows: u64,
    /// The map by which their labels are renamed.
    pub label_map: LabelMap,
    /// What to make of the rows.
    pub request: ScoringRequest,
    /// Where the models are.
    pub models: PartModels,
    /// The memory for batches of rows, and for the score tables of models that are not held.
    pub working_bytes: u64,
    /// Where predictions go.
    pub answers: Option<AnswerPlace>,
    /// Where a tally goes.
    pub to: Destination,
}

/// The output of [`ScorePart`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScoredPart {
    /// What the leader must know about the part.
    pub summary: Box<PartSummary>,
    /// The tally of its rows, unless it has written predictions.
    pub tally: Option<StoredTally>,
}

/// A [`rotamax_model::Tally`] that a step has saved.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StoredTally {
    /// Its bytes.
    pub object: Object,
    /// The memory that it takes when it has been read.
    pub memory_bytes: u64,
}

/// Adds up the tallies of some parts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergeTallies {
    /// Each tally, with the memory that it takes. There is at least one.
    pub tallies: Vec<(Located, u64)>,
    /// Where their sum goes.
    pub to: Destination,
}
