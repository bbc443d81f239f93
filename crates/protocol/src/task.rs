//! The work that a leader gives to a worker, and what comes of it.
//!
//! Every task is a deterministic function of stored objects, so running one twice is harmless. A
//! task's outputs stay pinned, and its memory held, until the leader releases its ticket.

use std::{ops::Range, sync::Arc};

use rotamax_algorithm::{Config, Layout, LossSum, Shape};
use rotamax_base::{Digest, Error};
use rotamax_data::{Bounds, LeastSize, Part, Piece, ReadOptions};
use serde::{Deserialize, Serialize};

use crate::{Destination, Durability, JobId, Located, NodeName, Object, Peer, Ticket};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Task {
    /// One step of ingest. It fails with `NoRoom` if it needs more memory than this and finds none.
    Ingest { step: IngestStep, memory_bytes: u64 },
    /// Run tiles for a moment, only to be timed.
    Trial(Trial),
    /// Load a slice and hold it: take a place in a ring.
    Seat(Seat),
    /// Load an epoch's normalizers and start an empty tally of mass.
    Open(Open),
    /// Take one class block round the ring and save it.
    Lap(Lap),
    /// Save a batch's tally, and say which class blocks' mass it holds.
    Seal { batch: Ticket, to: Destination },
    /// Add up the batches' mass for part of a slice, and save the next normalizers.
    Merge(Merge),
    /// Make a copy here.
    Copy { from: Located, durability: Durability },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum IngestStep {
    /// Find the parts under these paths.
    List {
        paths: Vec<String>,
    },
    /// Find a size that these pieces are sure to reach, by reading only `sample_bytes` of them.
    Sample {
        pieces: Vec<Piece>,
        options: ReadOptions,
        sample_bytes: u64,
    },
    Parse(Box<Parse>),
    Combine {
        summaries: Vec<Located>,
        to: Destination,
    },
    Catalogue {
        summary: Located,
        options: ReadOptions,
        bounds: Bounds,
        to: Destination,
    },
    /// Add up the pieces' summaries in order, until they pass a declared bound.
    FindExcess {
        summaries: Vec<Located>,
        bounds: Bounds,
        options: ReadOptions,
        to: Destination,
    },
    Scatter {
        chunks: Vec<Located>,
        first_row: u64,
        catalogue: Located,
        to: Destination,
    },
    Assemble {
        blocks: Range<u32>,
        runs: Arc<[RunsAt]>,
        catalogue: Located,
        /// One for each example block.
        to: Vec<Destination>,
    },
    /// Make the profiles of these ranges of classes, from the samples in the runs.
    Profile {
        ranges: Range<u32>,
        runs: Arc<[RunsAt]>,
        catalogue: Located,
        to: Destination,
    },
    /// Make the class order from all the profiles, which are given in order.
    Order {
        stats: Located,
        profiles: Vec<Located>,
        to: Destination,
    },
    Inherit(Box<Inherit>),
    Validate(Box<Validate>),
}

/// Score a model on held-out rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Validate {
    /// The job's, for the model's penalty.
    pub config: Config,
    /// How the pieces are to be read.
    pub format: rotamax_data::Format,
    /// The model's catalogue.
    pub catalogue: Located,
    /// The model's class blocks, in order.
    pub blocks: Vec<Located>,
    /// The uploaded rows, in order.
    pub pieces: Vec<(Piece, Located)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parse {
    pub piece: Piece,
    /// The piece's bytes, on this node, if a client sent them. Otherwise the piece names a path.
    pub upload: Option<Object>,
    pub options: ReadOptions,
    pub chunk_bytes: u64,
    /// If not, they are only named and measured.
    pub keep_chunks: bool,
    /// If the piece is known to pass these bounds, the summary of all the rows before it. The step
    /// then fails, with the line that passes them.
    pub excess: Option<(Bounds, Located)>,
    pub to: Destination,
}

/// Make and save some class blocks of a warm start's epoch 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inherit {
    pub config: Config,
    pub class_blocks: Range<u32>,
    pub catalogue: Located,
    pub parent_catalogue: Located,
    pub parent_layout: Layout,
    pub parent_blocks: Vec<Located>,
    pub to: Destination,
}

/// The runs that one node has scattered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunsAt {
    pub holder: Peer,
    pub runs: Vec<Digest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trial {
    pub config: Config,
    pub stats: Located,
    pub example_block: Located,
    pub memory_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seat {
    pub job: JobId,
    pub generation: Ticket,
    pub config: Config,
    pub stats: Located,
    pub slice: Range<u32>,
    pub example_blocks: Vec<Located>,
    /// How many class blocks may be here at once.
    pub buffers: u32,
    /// The members that hold the next slice: one for each strand.
    pub next: Vec<Peer>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Open {
    pub generation: Ticket,
    pub batch: Ticket,
    pub epoch: u32,
    /// Last epoch's, covering the slice. Empty in the first epoch.
    pub normalizers: Vec<Span<Located>>,
}

/// Given to the member that holds the example block at which the lap starts, and ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lap {
    pub batch: Ticket,
    pub class_block: u32,
    /// Absent in the first epoch, unless it is a warm start.
    pub weights: Option<Located>,
    pub to: Destination,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Merge {
    pub generation: Ticket,
    pub epoch: u32,
    pub blocks: Range<u32>,
    pub normalizers: Vec<Span<Located>>,
    /// Each example block is covered by every batch, once for each strand of its ring.
    pub mass: Vec<Span<Located>>,
    pub to: Destination,
}

/// An object with one section for each of a run of example blocks: mass, or normalizers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span<T = Object> {
    pub blocks: Range<u32>,
    pub object: T,
}

/// A class block at the end of a lap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedBlock {
    /// Its packed bytes.
    pub object: Object,
    /// The hash of its canonical dense weights, which goes into the fingerprint.
    pub digest: Digest,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Listed(Vec<Part>),
    Sampled(LeastSize),
    Parsed(Parsed),
    Combined(Table),
    /// With the warnings about the data.
    Catalogued(Catalogued, Vec<String>),
    /// No catalogue was made, because the data passes a declared bound.
    PassedBounds,
    /// The first piece with which it does, and the summary of those before.
    ExcessIn {
        piece: u32,
        before: Table,
    },
    /// A run for each chunk.
    Scattered(Vec<Object>),
    /// Each example block, with its number of rows.
    Assembled(Vec<(Object, u64)>),
    /// Profiles of classes, or the class order.
    Made(Object),
    Inherited(Vec<SavedBlock>),
    Validated(rotamax_model::Metrics),
    Lapped(SavedBlock),
    Sealed {
        mass: Object,
        class_blocks: Vec<u32>,
        spent: Spent,
    },
    Merged {
        normalizers: Object,
        loss: LossSum,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parsed {
    pub chunks: Vec<Object>,
    pub rows: u64,
    pub summary: Table,
}

/// A summary or a catalogue, which takes more memory than its bytes do.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub object: Object,
    pub memory_bytes: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Catalogued {
    pub catalogue: Table,
    /// The catalogue's part of the data hash.
    pub digest: Digest,
    /// The small part of the catalogue that training needs.
    pub stats: Object,
    pub shape: Shape,
    pub order: OrderNeeds,
}

/// What making a data set's class order takes. See [`rotamax_algorithm::Sampler`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OrderNeeds {
    /// How many ranges the classes are cut into.
    pub ranges: u32,
    /// The expected size of the sample, over all ranges.
    pub sample_bytes: u64,
    /// The memory for making the profiles of one range.
    pub profile_memory_bytes: u64,
    /// The memory for making the order from the profiles.
    pub order_memory_bytes: u64,
}

/// What one member spent on one batch.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Spent {
    pub arithmetic_seconds: f64,
    pub handed_on_bytes: u64,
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
