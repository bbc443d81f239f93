//! The steps of ingest, as the leader describes them to a node, and what each gives back.
//!
//! `rotamax-data` explains what the steps do. A few other tasks that read and write only stored
//! objects, such as making a job's schedule, are run in the same way and are listed here too.

use std::{ops::Range, sync::Arc};

use rotamax_algorithm::{Layout, Shape};
use rotamax_base::{Digest, request_enum};
use rotamax_data::{Bounds, Part, Piece, ReadOptions, ReadReport};
use rotamax_model::Metrics;
use serde::{Deserialize, Serialize};

use crate::{Destination, Inherit, Located, MakeSchedule, Object, Peer, Validate};

request_enum! {
    /// Any step of ingest.
    IngestStep -> StepOutput {
        ListParts -> Vec<Part>,
        Parse -> Parsed,
        MergeSummaries -> StoredSummary,
        CountTerms -> Object,
        NumberFeatures -> NumberingResult,
        FindExcess -> Excess,
        Scatter -> Vec<Object>,
        Assemble -> Vec<Assembled>,
        ProfileClasses -> Object,
        OrderClasses -> Object,
        MakeSchedule -> Scheduled,
        ReadSchedule -> Scheduled,
        Inherit -> Vec<Object>,
        Validate -> Metrics,
    }
}

/// Objects that have sections, for a step that reads some sections of each.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sources {
    /// Where each object was last known to be.
    pub nodes: Arc<[SourcesAt]>,
    /// If an object is out of reach, the step keeps what it has read and waits for the object to
    /// come back or to be made again. Otherwise the step fails at once.
    pub may_wait: bool,
}

impl Sources {
    /// Those that are at these positions.
    #[must_use]
    pub fn only(&self, positions: Range<usize>) -> Self {
        let within = |at: &SourcesAt| {
            let objects = at.objects.iter().filter(|it| positions.contains(&(it.0 as usize)));
            let objects = Vec::from_iter(objects.copied());
            (!objects.is_empty()).then(|| SourcesAt { peer: at.peer.clone(), objects })
        };
        Self { nodes: self.nodes.iter().filter_map(within).collect(), ..*self }
    }
}

/// Those of a step's [`Sources`] that one node has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SourcesAt {
    /// The node.
    pub peer: Peer,
    /// Each object's position among all the sources, and its name.
    pub objects: Vec<(u32, Digest)>,
}

/// Find the files under some paths.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListParts {
    /// Files, folders or S3 addresses.
    pub paths: Vec<String>,
}

/// Turn a piece into chunks and a summary.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parse {
    /// The piece.
    pub piece: Piece,
    /// The piece's bytes, on this node, if a client sent them. Otherwise the piece names a path.
    pub upload: Option<Object>,
    /// How to read it.
    pub options: ReadOptions,
    /// The memory at which a chunk is ended.
    pub chunk_bytes: u64,
    /// A longer line is an error.
    pub longest_line_bytes: u64,
    /// See [`rotamax_data::bucket_count`].
    pub buckets: u32,
    /// If this is false, the chunks' rows are only named and measured. Their term lists are saved.
    pub keep_rows: bool,
    /// If the piece is known to pass a declared bound, the search that [`FindExcess`] has saved.
    /// The step then fails, with the line that passes the bound.
    pub excess: Option<Located>,
    /// Where to save its objects.
    pub to: Destination,
}

/// The output of [`Parse`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parsed {
    /// In row order.
    pub chunks: Vec<StoredChunk>,
    /// How many rows they have in all.
    pub rows: u64,
    /// The summary of those rows.
    pub summary: StoredSummary,
}

/// The two objects of a [`rotamax_data::Chunk`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredChunk {
    /// For [`Scatter`].
    pub rows: Object,
    /// For [`CountTerms`].
    pub term_list: Object,
}

/// A [`rotamax_data::Summary`], which takes more memory than its bytes do.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredSummary {
    /// Its bytes.
    pub object: Object,
    /// What it takes once it has been read.
    pub memory_bytes: u64,
}

/// Merge some summaries into one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergeSummaries {
    /// In any order.
    pub summaries: Vec<Located>,
    /// Where to save the result.
    pub to: Destination,
}

/// Count and rank one shard's terms. The output has a section of ranks for each chunk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountTerms {
    /// The shard.
    pub buckets: Range<u32>,
    /// Those of all chunks, in row order.
    pub term_lists: Sources,
    /// What the rows were read with.
    pub options: ReadOptions,
    /// Where to save the result.
    pub to: Destination,
}

/// Number the features, and make the catalogue's header.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NumberFeatures {
    /// Of all the rows.
    pub summary: Located,
    /// The outputs of [`CountTerms`], in order.
    pub shards: Sources,
    /// How many chunks there are, which is the number of the section with a shard's histogram.
    pub chunks: u32,
    /// What the rows were read with.
    pub options: ReadOptions,
    /// What the user has declared.
    pub bounds: Bounds,
    /// Where to save its objects.
    pub to: Destination,
}

/// The output of [`NumberFeatures`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NumberingResult {
    /// The features have their numbers. It comes with what the user should be told about the data.
    Done(Box<NumberedData>, ReadReport),
    /// Nothing was made, because the text calls for other features. These options give them.
    ReadAgain(Box<ReadOptions>),
    /// Nothing was made, because the data passes a declared bound.
    PassedBounds,
}

/// What is known of a data set once its features are numbered.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NumberedData {
    /// The first part of the catalogue: a [`rotamax_data::CatalogueHeader`].
    pub header: Object,
    /// The most that the catalogue's other parts will take.
    pub page_bytes: u64,
    /// The header's part of the data hash.
    pub digest: Digest,
    /// The header's part of a model's fingerprint.
    pub prediction_digest: Digest,
    /// The small part of the header that training needs.
    pub stats: Object,
    /// A [`rotamax_data::Numbering`].
    pub numbering: Object,
    /// The size of the data.
    pub shape: Shape,
    /// How many columns are rescaled. Each adds a few bytes to every class block.
    pub scaled_columns: u32,
    /// What making the order of the classes will take.
    pub order: OrderNeeds,
}

impl NumberedData {
    /// The objects that later steps read.
    pub fn objects(&self) -> [&Object; 3] {
        [&self.header, &self.stats, &self.numbering]
    }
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

/// Find the first piece with which the data passes a declared bound.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindExcess {
    /// For each piece in order, its summary and the term lists of its chunks.
    pub pieces: Vec<(Located, Vec<Located>)>,
    /// How many sections a term list has.
    pub buckets: u32,
    /// What the user has declared.
    pub bounds: Bounds,
    /// What the rows were read with.
    pub options: ReadOptions,
    /// Where to save the search.
    pub to: Destination,
}

/// The output of [`FindExcess`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Excess {
    /// The piece's number.
    pub piece: u32,
    /// A [`rotamax_data::ExcessSearch`] that has counted the pieces before it.
    pub search: Object,
}

/// Turn some consecutive chunks into runs. The output has a run for each chunk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scatter {
    /// The chunks' rows.
    pub chunks: Vec<Located>,
    /// How many chunks of the data set come before these.
    pub first_chunk: u32,
    /// How many rows do.
    pub first_row: u64,
    /// The outputs of [`CountTerms`], in order.
    pub shards: Sources,
    /// See [`NumberedData::numbering`].
    pub numbering: Located,
    /// Where to save the runs.
    pub to: Destination,
}

/// Make an object from each of some sections of the runs: an example block, or a catalogue's page.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assemble {
    /// See [`rotamax_data::Run`].
    pub sections: Range<u32>,
    /// All the data set's runs.
    pub runs: Sources,
    /// See [`NumberedData::stats`].
    pub stats: Located,
    /// One for each section.
    pub to: Vec<Destination>,
}

/// An example block, or a page of the catalogue.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Assembled {
    /// Its bytes.
    pub object: Object,
    /// How many rows it has. A page has none.
    pub rows: u64,
}

/// Make the profiles of some ranges of classes, from the samples in the runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProfileClasses {
    /// See [`rotamax_algorithm::Sampler`].
    pub ranges: Range<u32>,
    /// All the data set's runs.
    pub runs: Sources,
    /// See [`NumberedData::stats`].
    pub stats: Located,
    /// Where to save the profiles.
    pub to: Destination,
}

/// Make the class order from all the profiles.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OrderClasses {
    /// See [`NumberedData::stats`].
    pub stats: Located,
    /// In order.
    pub profiles: Vec<Located>,
    /// How many threads it may use. Each takes [`OrderNeeds::order_memory_bytes`] at most.
    pub threads: u32,
    /// Where to save the order.
    pub to: Destination,
}

/// Tell the leader the layout of a schedule that is saved already.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSchedule {
    /// The schedule.
    pub schedule: Located,
}

/// The output of [`MakeSchedule`] and [`ReadSchedule`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scheduled {
    /// The schedule's bytes.
    pub schedule: Object,
    /// The part of it that the leader needs.
    pub layout: Arc<Layout>,
}
