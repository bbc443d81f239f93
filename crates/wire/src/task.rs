//! The work that the leader gives to a node, and the reply to each kind of task.
//!
//! Every task is a deterministic function of stored objects, so running one twice is harmless. A
//! task's outputs stay pinned, and its memory stays taken, until the leader releases its fencing
//! token.

use std::{ops::Range, time::Duration};

use rotamax_algorithm::{Config, LossSum};
use rotamax_base::{Digest, Error, request_enum};
use rotamax_ingest::PieceSize;
use rotamax_sources::Piece;
use serde::{Deserialize, Serialize};

use crate::{
    BlockRun, Destination, Durability, FencingToken, IngestStep, JobId, Located, NodeName, Object,
    Peer, StepName, StepOutput, StoredCopy,
    archive::MoveArchive,
    backups::{BackUp, ListBackups, ListedBackup, RemoveBackups, RestoreBackup},
    name_history::{NewNote, WriteNotes},
};

request_enum! {
    /// Any work that the leader gives to a node.
    Task -> Outcome {
        Ingest -> StepOutput,
        Hold -> (),
        Rotate -> (),
        Combine -> Object,
        Merge -> MergeEnd,
        MakeCopy -> (),
        VerifyCopies -> (),
        RemakeShard -> (),
        ListCopies -> Vec<StoredCopy>,
        SaveFromMemory -> Option<Object>,
        Archive -> Opened,
        WriteNotes -> (),
        MoveArchive -> Vec<String>,
        CallPeer -> bool,
        BackUp -> (),
        RestoreBackup -> bool,
        ListBackups -> Vec<ListedBackup>,
        RemoveBackups -> (),
    }
}

/// Open a job's finished model in the archive, and check all its files. An archive that is away, or has
/// another mark, is an error.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Archive {
    /// The job, whose last epoch is written.
    pub job: JobId,
    /// The fingerprint that its model must have.
    pub fingerprint: Digest,
    /// The archive.
    pub archive: crate::archive::ChosenArchive,
    /// The model's address, which is inside that.
    pub address: String,
    /// Where a former archive has it, if the nodes have dropped it. It is then copied from there.
    pub former_address: Option<String>,
    /// The fingerprint of its parent, if that must be in the archive too.
    pub parent: Option<Digest>,
    /// If not, the parent may be in a form from which no folder can be written, and is then left out.
    pub knows_parents_origin: bool,
    /// Whether to write the model first, if it is missing or damaged.
    pub may_write: bool,
    /// How many attempts in a row have failed before this one.
    pub failures: u32,
    /// The cluster's identity.
    pub cluster: u64,
    /// The note that is written with the model, if its job has a name.
    pub note: Option<NewNote>,
}

/// Where an [`Archive`] task has found the model whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Opened {
    /// At its address in the present archive.
    Here,
    /// Not there, and it could not be copied from a [former address](Archive::former_address).
    Nowhere,
}

/// Run one step of ingest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ingest {
    /// The step.
    pub step: Box<IngestStep>,
    /// The memory that is set aside for it. If it needs more and the node has none to spare, it
    /// fails with `NoCapacity`.
    pub memory_bytes: u64,
    /// If the step has a name, the node keeps a [`crate::Receipt`] for it.
    pub name: Option<StepName>,
    /// Tells apart the readings of a job's files that run side by side, and may each be of another version.
    pub reading: u64,
}

/// Score a model on held-out rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Validate {
    /// The job's schedule, which gives the model's penalty.
    pub schedule: Located,
    /// How the pieces are to be read.
    pub format: rotamax_sources::Format,
    /// The model's catalogue: its header, and then its pages.
    #[serde(with = "crate::located_list")]
    pub catalogue: Vec<Located>,
    /// The memory for everything except the rows, the piece that they are read from, and the
    /// weights.
    pub fixed_bytes: u64,
    /// The memory for the rows that are scored together.
    pub batch_bytes: u64,
    /// The memory that reading the pieces takes.
    pub reading: rotamax_features::ReadingNeeds,
    /// The model's class blocks, in order.
    #[serde(with = "crate::located_list")]
    pub blocks: Vec<Located>,
    /// The uploaded rows, in order.
    #[serde(with = "rotamax_sources::shared_columns")]
    pub pieces: Vec<(Piece, Located)>,
    /// If [`ValidatePart`] steps have scored the rows instead, the sums of their summaries and tallies.
    pub scored: Option<(Box<rotamax_model::PartSummary>, Located)>,
}

/// Score some of the held-out rows, and save their tally.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ValidatePart {
    /// The model and those rows.
    pub rows: Validate,
    /// Where the tally goes.
    pub to: Destination,
}

/// Work out a job's schedule, save it, and tell the leader its layout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MakeSchedule {
    /// The job's training options.
    pub config: Config,
    /// The data set's statistics. See [`NumberedData::stats`](crate::NumberedData::stats).
    pub stats: Located,
    /// The order of the data set's classes.
    pub order: Located,
    /// The example blocks on which the job's trials are run. See [`rotamax_algorithm::TrialPlan`].
    #[serde(with = "crate::located_list")]
    pub sample: Vec<Located>,
    /// For a warm start, the model to start from.
    pub parent: Option<ParentModel>,
    /// All the class blocks of that model, in order.
    #[serde(with = "crate::located_list")]
    pub parent_blocks: Vec<Located>,
    /// The job's [`crate::record::Progress::model_columns`] if it has any, and its data's catalogue.
    pub columns: Option<(rotamax_sources::ModelColumns, Vec<Located>)>,
    /// Where to save the schedule.
    pub to: Destination,
}

/// The model that a warm start begins from, without its class blocks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ParentModel {
    /// See [`crate::ParentRecord::ignores_limits`].
    pub ignores_limits: bool,
    /// The catalogue of the job that is starting. The parent's labels and features are matched
    /// against it.
    #[serde(with = "crate::located_list")]
    pub child_catalogue: Vec<Located>,
    /// That job's options which its data's catalogue lacks.
    pub child_options: rotamax_sources::ParentOptions,
    /// The parent's catalogue: its header, and then its pages.
    #[serde(with = "crate::located_list")]
    pub catalogue: Vec<Located>,
    /// The parent's schedule, which says which classes each of its blocks has.
    pub schedule: Located,
    /// The most memory that reading the headers of the two catalogues takes.
    pub headers_bytes: u64,
}

/// Make and save some of the class blocks from which a warm start's first epoch begins.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inherit {
    /// The schedule of the job that is starting.
    pub schedule: Located,
    /// The class blocks to make. The reply has an object for each.
    pub class_blocks: Range<u32>,
    /// The model whose weights are copied.
    pub parent: ParentModel,
    /// For each of the first `class_blocks`, the parent's block that had its classes. The rest have new classes.
    #[serde(with = "crate::located_list")]
    pub parent_blocks: Vec<Located>,
    /// Where to save the class blocks. They are dealt out to these in turn.
    pub to: Vec<Destination>,
}

/// Load some consecutive slices, and keep them in memory until this task is released.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hold {
    /// The job that will train on them.
    pub job: JobId,
    /// The job's schedule, for which the example blocks are indexed.
    pub schedule: Located,
    /// The example blocks of those slices.
    pub slice: BlockRun,
    /// The stored object of each of those example blocks, in the same order.
    #[serde(with = "crate::located_list")]
    pub example_blocks: Vec<Located>,
    /// Other nodes, and the example blocks that each has in memory. They are asked if no stored
    /// copy can be read.
    pub in_memory_of: Vec<(Peer, BlockRun)>,
    /// The memory to set aside for stages and class blocks, besides that of the example blocks.
    pub working_bytes: u64,
    /// Whether the job trains beside another. The node then offers a new leader only the other's work.
    pub is_guest: bool,
    /// Whether no files could give the example blocks again. The node then keeps their stored bytes on its
    /// disk too, for [`SaveFromMemory`].
    pub is_irreplaceable: bool,
    /// The numbers of the example blocks whose objects are [stand-ins](crate::record::StandIns).
    pub stand_ins: Vec<u32>,
    /// Present if the node has the memory for only some of the example blocks.
    pub paging: Option<Paging>,
    /// Where to keep the indexed forms of the others. Without it, each is indexed whenever it is read.
    pub spool: Option<Destination>,
}

/// Which example blocks of a run are kept in memory. The rest are read from disk, a **window** at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Paging {
    /// So many of the first are kept.
    pub resident_blocks: u32,
    /// How many a window has. Its memory is part of [`Hold::working_bytes`].
    pub window_blocks: u32,
}

/// Take part in a plan until this task is released, or until a later one carries on its epoch. The
/// task ends only if it fails. Its fencing token names the node's accumulator, and is the writer of
/// every class block that the node saves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rotate {
    /// The [`Hold`] task that keeps the slices on this node.
    pub hold: FencingToken,
    /// The epoch, counted from 1.
    pub epoch: u32,
    /// The shards of the last epoch's normalizers that cover the slices. It is empty in the first
    /// epoch.
    pub normalizers: Vec<NormalizerShard<Located>>,
    /// The name of the plan.
    pub plan: FencingToken,
    /// The work that the node is to stop, keep, and list in its first [`News`](crate::News). If there is none, or if the
    /// node no longer has it, the node begins with an empty accumulator.
    pub carries_on: Option<EarlierWork>,
    /// How many stages may run at once.
    pub threads: u32,
    /// The memory for class blocks.
    pub buffer_bytes: u64,
    /// How often a node that has a thread to spare sends [`News::counted`](crate::News::counted), if at all.
    pub counting_interval: Option<Duration>,
}

/// What a [`Rotate`] task carries on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum EarlierWork {
    /// The work of this task, which belongs to the epoch's last plan.
    OfTask(FencingToken),
    /// What the node had of the epoch when it joined this leader.
    OfLastLeader,
}

/// Combine the parts of a split lap, and save the class block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Combine {
    /// The [`Rotate`] task of the epoch on this node.
    pub accumulator: FencingToken,
    /// The class block whose lap was split.
    pub class_block: u32,
    /// The class block from which the parts started. It is `None` in the first epoch of a job that
    /// has no parent.
    pub start: Option<Located>,
    /// The class block as each part has left it, in the order of the parts.
    pub parts: Vec<Located>,
    /// Where to save the combined class block.
    pub to: Destination,
}

/// Add up the slice replicas' mass for some example blocks, and save their next normalizers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Merge {
    /// This node's own accumulator, which also has the old normalizers.
    pub accumulator: FencingToken,
    /// The example blocks, which all lie in one slice.
    pub blocks: Range<u32>,
    /// Every accumulator that covers the slice, with its node. This node's own is among them.
    pub sources: Vec<(Peer, FencingToken)>,
    /// Where to save the shard of normalizers.
    pub to: Destination,
}

/// How a [`Merge`] has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MergeEnd {
    /// The next normalizers are saved.
    Merged {
        /// The shard that has them.
        normalizers: Object,
        /// The running loss of the rows in those example blocks.
        loss: LossSum,
        /// The bytes of class blocks that the node's stages have made in the epoch.
        output_bytes: u64,
    },
    /// The accumulators do not hold the mass of each class block exactly once, which only a bug can
    /// cause. The text says which tile is wrong.
    Miscounted(String),
}

/// Make a copy of an object on the node's own disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MakeCopy {
    /// The object, and the nodes from which it can be read.
    pub from: Located,
    /// Whether the copy must survive a loss of power before the task ends.
    pub durability: Durability,
}

/// Save an example block that has no copy left. The reply is what has been saved, unless the node no longer
/// has the block in that form.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SaveFromMemory {
    /// What to save.
    pub form: BlockForm,
    /// Where to save it.
    pub to: Destination,
}

/// A form in which a node may have an example block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BlockForm {
    /// The stored bytes, which it has kept since it loaded the block.
    Original(Object),
    /// What it trains on, which can become a [stand-in](crate::record::StandIns).
    Indexed {
        /// The hash of the job's schedule.
        schedule: Digest,
        /// The example block's number.
        number: u32,
        /// The hashes of the objects from which it may have been loaded.
        loaded_from: Vec<Digest>,
    },
}

/// Read some of the node's own copies in full, and check them against their hashes. Each that fails
/// is [set aside](crate::Report::SetAside), and the leader hears of that before the task ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerifyCopies {
    /// The copies' [numbers](crate::StoredCopy::number).
    pub numbers: Vec<u64>,
}

/// Open a new connection to a peer. The reply says whether that has worked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CallPeer {
    /// The node to call.
    pub peer: Peer,
}

/// List the node's readable copies of the objects whose hashes lie in a range.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListCopies {
    /// The lowest and the highest hash.
    pub digests: [Digest; 2],
}

/// Make a lost shard of normalizers again on the node's own disk, from shards that have the same
/// numbers but are cut at other example blocks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemakeShard {
    /// The shard as its epoch's record has it. The task fails if the bytes come out otherwise.
    pub lost: NormalizerShard,
    /// The shards that have its example blocks, in order.
    pub from: Vec<NormalizerShard<Located>>,
}

/// The normalizers of some consecutive example blocks, stored as one object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NormalizerShard<T = Object> {
    /// The example blocks. The object has one section for each.
    pub blocks: Range<u32>,
    /// The stored object. In a message it is a [`Located`], which also says where it is.
    pub object: T,
}

/// A class block as it was saved at the end of its lap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedBlock {
    /// The stored object, whose hash goes into the model's fingerprint.
    pub object: Object,
    /// The one task whose result was accepted. It is recorded so that tests can check that a class
    /// block never has two writers.
    pub writer: FencingToken,
}

/// Why a task has failed, with the details that help the leader to decide what to do next.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    /// What went wrong.
    pub error: Error,
    /// The peer that did not answer, if that was the cause.
    pub peer: Option<NodeName>,
    /// The object that could not be read, if that was the cause.
    pub input: Option<Box<Digest>>,
    /// The memory that the task needed and could not get, if that was the cause.
    pub memory_bytes: Option<u64>,
    /// What it has found by looking ahead, if it is a piece's parsing and lacked memory.
    pub forecast: Option<Box<PieceForecast>>,
    /// Whether the cause is the folder of a scoring job's answers.
    pub is_of_output: bool,
    /// Whether the node no longer remembered which of the job's files it had described.
    pub has_forgotten_files: bool,
}

/// What is known of a piece that a node has too little memory to parse.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PieceForecast {
    /// The memory that parsing it is expected to take.
    pub memory_bytes: u64,
    /// What it adds to its data set, if all of it could be read.
    pub size: Option<PieceSize>,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self {
            error,
            peer: None,
            input: None,
            memory_bytes: None,
            forecast: None,
            is_of_output: false,
            has_forgotten_files: false,
        }
    }
}
