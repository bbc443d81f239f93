//! Scoring jobs: what a client asks for, and how far the job has got.
//!
//! Such a job has a [`Submission`](crate::Submission) like any other, of which only the owner, the name,
//! the priority, the source and the reading options matter.

use rotamax_base::Digest;
use rotamax_model::{ScoredRows, ScoringWork};
use serde::{Deserialize, Serialize};

use crate::{FileNames, FixedInput, JobId, NodeName, Object};

/// What a scoring job is to do with its rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScoringRequest {
    /// The model or, for a comparison, the old one and the new one.
    pub models: Vec<ModelId>,
    /// What to make of their answers.
    pub work: ScoringWork,
    /// For predictions, the folder or `s3://` address that gets them.
    pub out: Option<String>,
    /// Whether each machine of a `--local-parts` job has a folder of that name on a disk of its own.
    #[serde(default)]
    pub local_answers: bool,
    /// For an evaluation or a comparison, the columns for each of whose values the rows are also counted.
    #[serde(default)]
    pub by: Vec<String>,
    /// For an evaluation or a comparison, the rows that count.
    #[serde(default)]
    pub test_rows: rotamax_sources::TestRows,
}

/// One committed epoch of a training job.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ModelId {
    /// The job that trained it, unless the client has uploaded it.
    pub job: Option<JobId>,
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

/// How far a scoring job has got. The nodes learn of a change only after etcd has it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ScoringProgress {
    /// How its files are cut into parts. It is set when the job is admitted.
    pub plan: Option<ScoringPlan>,
    /// How often the plan has been replaced. Each gets its own names in the folder of answers.
    #[serde(default)]
    pub fresh_starts: u32,
    /// What all the parts have found, once their answers are visible or their tally is saved.
    pub result: Option<ScoredRows>,
    /// The saved tally of an evaluation or a comparison.
    pub tally: Option<Object>,
    /// Whether the folder of its answers has been made, and the nodes have seen it.
    #[serde(default)]
    pub has_folder: bool,
    /// From then on, with [local answers](ScoringRequest::local_answers), the nodes of each machine that has
    /// some. Releases before 0.10.0 gave every `--local-parts` job a folder on each machine.
    pub machines: Vec<Vec<NodeName>>,
    /// Whether nothing is left to do: its folder has `_SUCCESS` or, if the job has failed, has been cleared.
    pub is_settled: bool,
}

/// All that decides which rows each part of a scoring job has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScoringPlan {
    /// Identifies the files and their versions.
    pub files: Digest,
    /// The same, without what a `chmod` changes.
    #[serde(default)]
    pub last_writes: Option<Digest>,
    /// About how many of their bytes a part has.
    pub part_bytes: u64,
    /// How many parts that makes.
    pub parts: u32,
    /// Lets a new leader leave out the files that have been added since. It is dropped when the job is
    /// settled.
    #[serde(default, skip_serializing_if = "FileNames::is_left_out")]
    pub names: Option<FileNames>,
    /// Lets a new leader find those files as they were, on whichever nodes have them.
    #[serde(default)]
    pub input: Option<FixedInput>,
    /// The pieces that begin a part only because they were on another machine than the piece before. They
    /// still do after their files have moved. It is dropped with `names`.
    #[serde(default)]
    pub breaks: Vec<u32>,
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
