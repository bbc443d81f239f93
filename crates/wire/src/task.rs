//! The work that a leader gives to a worker, and what comes of it.
//!
//! Every task is a deterministic function of stored objects, so running one twice is harmless. A
//! task's outputs stay pinned, and its memory held, until the leader releases its fencing token.

use std::ops::Range;

use rotamax_algorithm::{Config, LossSum};
use rotamax_base::{Digest, Error, request_enum};
use rotamax_data::Piece;
use serde::{Deserialize, Serialize};

use crate::{
    BlockRun, Destination, Durability, FencingToken, IngestStep, JobId, Located, NodeName, Object,
    Peer, StepOutput,
};

request_enum! {
    /// Any work that the leader gives to a node.
    Task -> Outcome {
        Ingest -> StepOutput,
        Hold -> (),
        Open -> (),
        Stage -> StageEnd,
        Save -> Vec<Object>,
        Combine -> Object,
        Merge -> MergeEnd,
        MakeCopy -> (),
    }
}

/// Run one step of ingest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ingest {
    /// The step.
    pub step: Box<IngestStep>,
    /// The memory that is set aside for it. If it needs more and the node has none to spare, it
    /// fails with `NoCapacity`.
    pub memory_bytes: u64,
}

/// Score a model on held-out rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Validate {
    /// The job's, for the model's penalty.
    pub schedule: Located,
    /// How the pieces are to be read.
    pub format: rotamax_data::Format,
    /// The model's catalogue: its header, and then its pages.
    pub catalogue: Vec<Located>,
    /// The memory for all but the rows, the piece that they are read from and the weights.
    pub fixed_bytes: u64,
    /// The memory for the rows that are scored together.
    pub batch_bytes: u64,
    /// What reading the pieces takes.
    pub reading: rotamax_data::ReadingNeeds,
    /// The model's class blocks, in order.
    pub blocks: Vec<Located>,
    /// The uploaded rows, in order.
    pub pieces: Vec<(Piece, Located)>,
}

/// Work out a job's schedule, save it, and tell the leader its layout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MakeSchedule {
    pub config: Config,
    pub stats: Located,
    /// The order of the data set's classes.
    pub order: Located,
    /// For a warm start.
    pub parent: Option<ParentModel>,
    pub to: Destination,
}

/// The model that a warm start begins from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ParentModel {
    /// The catalogue of the job that is starting, against which the parent's is matched.
    pub child_catalogue: Vec<Located>,
    pub catalogue: Vec<Located>,
    pub schedule: Located,
    pub blocks: Vec<Located>,
    /// The most memory that reading the headers of the two catalogues takes.
    pub headers_bytes: u64,
}

/// Make and save some class blocks of a warm start's epoch 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inherit {
    pub schedule: Located,
    pub class_blocks: Range<u32>,
    pub parent: ParentModel,
    pub to: Destination,
}

/// Load some slices, and keep them in memory until this task is released.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hold {
    pub job: JobId,
    pub schedule: Located,
    pub slice: BlockRun,
    /// One for each example block of the slice.
    pub example_blocks: Vec<Located>,
    /// Other nodes that have example blocks in memory, for use if no stored copy can be read.
    pub in_memory_of: Vec<(Peer, BlockRun)>,
    /// The memory to set aside besides the example blocks.
    pub working_bytes: u64,
}

/// Load an epoch's normalizers for a node's slices, and keep an accumulator of mass until this task
/// is released. The task's fencing token names the accumulator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Open {
    /// The task that holds the slice.
    pub hold: FencingToken,
    pub epoch: u32,
    /// Last epoch's, covering the slice. Empty in the first epoch.
    pub normalizers: Vec<NormalizerShard<Located>>,
}

/// A cyclic run of the tiles of one lap, or of one part of a split lap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LapTiles {
    pub class_block: u32,
    pub part: u32,
    /// The first example block, and how many there are.
    pub first: u32,
    pub count: u32,
}

impl LapTiles {
    /// In order, for data that has `all` example blocks.
    pub fn example_blocks(self, all: u32) -> impl Iterator<Item = u32> {
        (self.first..self.first + self.count).map(move |block| block % all)
    }
}

/// Run some laps' tiles, and keep their class blocks in memory until this task is released.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stage {
    pub accumulator: FencingToken,
    pub laps: Vec<LapTiles>,
    /// Whether to add the tiles' mass to the accumulator. If not, another has it already.
    pub counts: bool,
    /// The memory for its class blocks. If they come out larger, they are dropped.
    pub capacity_bytes: u64,
    pub input: StageInput,
    /// Of the stages that wait for a thread, the one with the highest goes first. It is 0 unless the
    /// epoch is likely to wait for this lap.
    pub priority: u64,
}

/// Where a stage gets its class blocks, one for each lap.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StageInput {
    /// From the schedule, at the start of a cold job's first epoch.
    Initial,
    /// From the disks, at the start of any other epoch.
    Stored(Vec<Located>),
    /// From the memory of the node that ran the stage before.
    Output { from: Peer, stage: FencingToken },
}

/// How a [`Stage`] has ended. If the task fails instead, its accumulator may have some of its mass.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StageEnd {
    /// The stage has run all its tiles, and has kept its class blocks if they had room.
    Ran {
        /// The size of those class blocks.
        bytes: u64,
        /// How long the tiles took on their thread.
        seconds: f32,
    },
    /// The stage could not get its input. It has run no tile, so its accumulator is unchanged.
    NotStarted(Failure),
}

/// Save the class blocks that a stage has made. The reply has an object for each, in their order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Save {
    /// The stage, which ran on the same node.
    pub stage: FencingToken,
    /// Where to save the class blocks.
    pub to: Destination,
}

/// Combine the parts of a split lap, and save the class block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Combine {
    /// The task that holds a slice on this node, and with it the schedule.
    pub hold: FencingToken,
    pub class_block: u32,
    /// The block from which the parts started. Absent in the first epoch of a cold start.
    pub start: Option<Located>,
    /// In order.
    pub parts: Vec<Located>,
    pub to: Destination,
}

/// Add up the slice replicas' mass for some example blocks, and save their next normalizers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Merge {
    /// This node's own, which has the old normalizers.
    pub accumulator: FencingToken,
    pub blocks: Range<u32>,
    /// All the slice's accumulators, this node's among them.
    pub sources: Vec<(Peer, FencingToken)>,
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

/// An object with one section for each of a run of example blocks: their normalizers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NormalizerShard<T = Object> {
    pub blocks: Range<u32>,
    pub object: T,
}

/// A class block at the end of a lap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedBlock {
    /// Its bytes, whose hash goes into the fingerprint.
    pub object: Object,
    /// Promise 3: the fencing token of the one task whose result was accepted.
    pub writer: FencingToken,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    pub error: Error,
    /// The peer that did not answer, if that was the trouble.
    pub peer: Option<NodeName>,
    /// The input that could not be read, if that was the trouble.
    pub input: Option<Digest>,
    /// The memory that the task needed and could not get, if that was the trouble.
    pub memory_bytes: Option<u64>,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self { error, peer: None, input: None, memory_bytes: None }
    }
}
