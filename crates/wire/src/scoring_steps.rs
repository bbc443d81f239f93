//! The steps that the nodes run for a scoring job.

use rotamax_base::Digest;
use rotamax_model::PartSummary;
use rotamax_sources::{Format, LabelMap, Piece};
use serde::{Deserialize, Serialize};

use crate::{Destination, FencingToken, Located, Object, ScoringRequest};

/// The folder of one job's answers. See [`rotamax_model::AnswerFolder`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnswerPlace {
    /// The path or the address.
    pub name: String,
    /// A number that no other job has, of any cluster.
    pub tag: u64,
}

/// Has a node fail if, by whatever links, a job's answers would be among other jobs' files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckOutside {
    /// The folder of the answers.
    pub out: String,
    /// The paths that the other jobs read.
    pub inputs: Vec<String>,
}

impl CheckOutside {
    /// It stands for the [`crate::IngestStep::users_path`], so that a check which hangs holds up only other checks.
    pub const PATH: &str = "other jobs' files";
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
    /// It has the paths of the job's inputs, the mark to leave, and what may be made.
    Prepare(Vec<String>, u64, rotamax_model::MayMake),
    /// It has the mark to look for.
    Look(u64),
    /// It has some parts' numbers.
    Publish(Vec<u32>),
    /// It has the numbers of all the folder's parts, and what `_SUCCESS` will say.
    Seal(Vec<u32>, String),
    /// It ends a job that has succeeded.
    Finish,
    /// It ends a job that has failed or was cancelled.
    Abandon,
}

/// Has a node read some staged parts back. The output has those that are missing, or have other bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckAnswers {
    /// The folder.
    pub place: AnswerPlace,
    /// The number under which each part is staged, and the hash that its writer has reported.
    pub parts: Vec<(u32, Digest)>,
}

/// What the writer of a part's file of answers reports about it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StagedFile {
    /// The hash of its bytes.
    pub digest: Digest,
    /// The writer's [machine](crate::NodeSpec::host).
    pub host: String,
}

/// Where a model's objects are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ModelObjects {
    /// The catalogue's header, and then its pages.
    #[serde(with = "crate::located_list")]
    pub catalogue: Vec<Located>,
    /// The class blocks, in order.
    #[serde(with = "crate::located_list")]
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

/// Finds out whether the node has the memory to read a part's rows while it scores them. If not, it fails
/// with the size of a node that would.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TryReading {
    /// The pieces. There is at least one.
    #[serde(with = "rotamax_sources::shared_columns")]
    pub pieces: Vec<Piece>,
    /// See [`ScorePart::format`].
    pub format: Format,
    /// See [`ScorePart::request`].
    pub request: ScoringRequest,
    /// The models, each with only its catalogue's header, which says what columns it reads.
    pub models: Vec<ModelObjects>,
    /// The least memory that scoring takes beside what the reader asks for.
    pub beside_bytes: u64,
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
    #[serde(with = "rotamax_sources::shared_columns")]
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
    /// The node's machine, for the [`StagedFile`].
    pub host: String,
    /// Whether the part's staged file has failed its check, so that it must be written again.
    pub replaces_file: bool,
    /// The types of the ids, if the part was first written with others than the job's.
    pub id_types: Option<Vec<rotamax_model::IdType>>,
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
    /// Its file of predictions, if it has rows.
    pub file: Option<Box<StagedFile>>,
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
    /// The parts that they count.
    pub parts: Vec<u32>,
    /// Where their sum goes.
    pub to: Destination,
}

/// A saved tally, and the parts that it counts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergedTally {
    /// The tally.
    pub stored: StoredTally,
    /// The parts' numbers.
    pub parts: Vec<u32>,
}
