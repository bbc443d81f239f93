//! The steps of ingest, as the leader describes them to a node, and what each gives back.
//!
//! `rotamax-ingest` explains what the steps do. A few other tasks that read and write only stored
//! objects, such as making a job's schedule, are run in the same way and are listed here too.

use std::{ops::Range, sync::Arc};

use rotamax_algorithm::{Branch, Layout, Shape};
use rotamax_base::{Digest, request_enum};
use rotamax_ingest::{Bounds, CountPlan, PieceSize, ReadReport};
use rotamax_model::Metrics;
use rotamax_sources::{Piece, ReadOptions, Survey};
use serde::{Deserialize, Serialize};

use crate::{
    CheckAnswers, CheckOutside, Destination, HoldModels, Inherit, ListParts, Located, MakeSchedule,
    MergeTallies, MergedTally, Object, PartList, Peer, ScorePart, ScoredPart, SurveyFiles,
    TendAnswers, TryReading, Validate, ValidatePart,
};

request_enum! {
    /// Any step of ingest.
    IngestStep -> StepOutput {
        ListParts -> PartList,
        SurveyFiles -> Survey,
        ShipPiece -> Vec<Object>,
        Parse -> Parsed,
        MergeSummaries -> StoredSummary,
        Prefetch -> (),
        CountTerms -> Object,
        NumberFeatures -> NumberingResult,
        FindExcess -> Excess,
        Scatter -> Vec<Object>,
        Assemble -> AssembledSections,
        Regroup -> Object,
        ProfileClasses -> Vec<Object>,
        OrderClasses -> Object,
        MakeSchedule -> Scheduled,
        ReadSchedule -> Scheduled,
        Preload -> (),
        Inherit -> Vec<Object>,
        Validate -> Metrics,
        ValidatePart -> ScoredPart,
        HoldModels -> (),
        ScorePart -> ScoredPart,
        MergeTallies -> MergedTally,
        TendAnswers -> (),
        CheckAnswers -> Vec<u32>,
        CheckOutside -> (),
        TryReading -> (),
        MeasureDistance -> f64,
    }
}

/// Stored objects that are cut into sections, for a step that reads a few sections of each.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sources {
    /// The number of the list that says where the objects are. The node has been given it in an
    /// [`IngestNote`](crate::IngestNote).
    pub list: u64,
    /// The positions of the sources to read.
    pub positions: Range<u32>,
    /// If the list has the objects that [`Regroup`] has made from all the sources, the first section
    /// that those have.
    pub band_start: Option<u32>,
    /// If an object is out of reach, the step keeps what it has read and waits for the object to
    /// come back or to be made again. Otherwise the step fails at once.
    pub may_wait: bool,
}

/// The objects among a step's [`Sources`] that one node has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SourcesAt {
    /// The node that has them.
    pub peer: Peer,
    /// Each object's position in the list of all the sources, and its hash.
    pub objects: Vec<(u32, Digest)>,
}

/// Join some sections of several sources into one object, from which other steps then read them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Regroup {
    /// The sections.
    pub sections: Range<u32>,
    /// The sources.
    pub sources: Sources,
    /// Where to save the object.
    pub to: Destination,
}

/// Send the bytes of a piece of this machine's own files to another node, which parses them as it would an upload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShipPiece {
    /// The piece and its [followers](Parse::followers). The reply has an object for each.
    #[serde(with = "rotamax_sources::shared_columns")]
    pub pieces: Vec<Piece>,
    /// The step fails if the bytes are more than this.
    pub most_bytes: u64,
    /// Where to save them.
    pub to: Destination,
}

/// Read one piece of the input, and save its rows as chunks, with a summary of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parse {
    /// Which file the piece is from, and which of its bytes it covers.
    pub piece: Piece,
    /// The piece's bytes, on this node, if a client sent them. Otherwise the piece names a path.
    pub upload: Option<Object>,
    /// Where to copy the upload from first, if the nodes that have it are too small to parse it.
    pub copy_from: Option<Located>,
    /// The small files that are read after the piece, as if they were part of it. Each comes with its
    /// bytes, if a client sent them.
    #[serde(with = "rotamax_sources::shared_columns")]
    pub followers: Vec<(Piece, Option<Located>)>,
    /// Whether the piece stands for a parent's catalogue, whose header and pages are the followers. See
    /// [`rotamax_ingest::ParentReader`].
    pub is_parent: bool,
    /// How to read its rows.
    pub options: ReadOptions,
    /// A chunk is ended when it takes this much memory.
    pub chunk_bytes: u64,
    /// How many buckets the terms are hashed into. See [`rotamax_ingest::bucket_count`].
    pub buckets: u32,
    /// What to save. The rest is only hashed and measured.
    pub keep: Keep,
    /// If the piece is known to pass a declared bound, the search that [`FindExcess`] has saved.
    /// The step then fails, with the line that passes the bound.
    pub excess: Option<Located>,
    /// The most bytes in one part of the summary.
    pub part_bytes: u64,
    /// Where to save the chunks and the summary.
    pub to: Destination,
}

/// How much of its output a [`Parse`] step saves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Keep {
    /// The chunks and the summary.
    Everything,
    /// The summary and the chunks' term lists, from which the data's size can be worked out.
    Counts,
    /// Nothing. The reply has [`Parsed::limits`] instead.
    Nothing,
}

/// The most that one piece can add to its data set.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PieceLimits {
    /// Its sizes.
    pub size: PieceSize,
    /// The options with which the piece would be read again, if it were all the data.
    pub read_again: Option<ReadOptions>,
}

/// The reply to [`Parse`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parsed {
    /// The piece's chunks, in the order of their rows.
    pub chunks: Vec<StoredChunk>,
    /// How many rows they have in all.
    pub rows: u64,
    /// The hash of those rows.
    pub rows_hash: rotamax_ingest::RowsHash,
    /// The summary of those rows.
    pub summary: StoredSummary,
    /// See [`rotamax_ingest::Parser::was_touched`].
    pub was_touched: bool,
    /// Whether buckets answered the node late, or failed, while it read the piece.
    pub was_store_slow: bool,
    /// How long its parser has waited for them.
    pub store_wait: std::time::Duration,
    /// It is given with [`Keep::Nothing`].
    pub limits: Option<Box<PieceLimits>>,
}

/// The two objects of a [`rotamax_ingest::Chunk`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredChunk {
    /// The chunk's rows, which [`Scatter`] reads.
    pub rows: Object,
    /// The terms that occur in those rows, which [`CountTerms`] reads.
    pub term_list: Object,
    /// How many entries that list has.
    pub entries: u64,
    /// See [`rotamax_ingest::Chunk::unpacked_bytes`].
    pub unpacked_bytes: u64,
}

/// A stored [`rotamax_ingest::Summary`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredSummary {
    /// The objects that have its bytes, in order. There are several if the disks are small.
    pub parts: Vec<Object>,
    /// The memory that the summary takes once it has been read, which is more than its stored size.
    pub memory_bytes: u64,
    /// Shows how large it will be when it is merged with others.
    pub sketch: rotamax_ingest::SummarySketch,
}

/// Merge some summaries into one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergeSummaries {
    /// The most memory that any one of the summaries takes once it has been read.
    pub most_memory_bytes: u64,
    /// The parts of each summary. The summaries are in any order.
    pub summaries: Vec<Vec<Located>>,
    /// The most bytes in one part of the result.
    pub part_bytes: u64,
    /// Where to save the result.
    pub to: Destination,
}

/// Read some sections of some term lists or runs, and keep them in spare memory for [`CountTerms`] or [`Assemble`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prefetch {
    /// The sections.
    pub sections: Range<u32>,
    /// The sources. Their positions mean nothing.
    pub waves: Vec<Arc<[SourcesAt]>>,
}

/// Count and rank the terms of one term shard. The object that it saves has a section of ranks for
/// each chunk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountTerms {
    /// The buckets of terms that make up the shard.
    pub buckets: Range<u32>,
    /// The term lists of all the chunks, in the order of their rows.
    pub term_lists: Sources,
    /// What it must know of the whole data set.
    pub plan: CountPlan,
    /// The options that the rows were read with.
    pub options: ReadOptions,
    /// Where to save the result.
    pub to: Destination,
}

/// Number the features, and make the catalogue's header.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NumberFeatures {
    /// The parts of the summary of all the rows.
    pub summary: Vec<Located>,
    /// The objects that [`CountTerms`] has saved, in order.
    pub shards: Sources,
    /// The quickest way to their histograms.
    pub histograms: Sources,
    /// How many chunks there are. A shard's histogram is in the section after theirs, so it has
    /// this number.
    pub chunks: u32,
    /// The options that the rows were read with.
    pub options: ReadOptions,
    /// The limits on the data's size that the user has declared.
    pub bounds: Bounds,
    /// Where to save the header, the statistics and the numbering.
    pub to: Destination,
}

/// The reply to [`NumberFeatures`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NumberingResult {
    /// The features are numbered. The report has what the user should be told about the data.
    Done(Box<NumberedData>, ReadReport),
    /// Nothing was made, because the text calls for other features. The data must be read again
    /// with these options.
    ReadAgain(Box<ReadOptions>),
    /// Nothing was made, because the data passes a declared bound.
    PassedBounds,
}

/// What is known of a data set once its features are numbered.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NumberedData {
    /// The first part of the catalogue: a [`rotamax_features::CatalogueHeader`].
    pub header: Object,
    /// The most bytes that the catalogue's pages will take together.
    pub page_bytes: u64,
    /// The header's part of the data hash.
    pub digest: Digest,
    /// The header's part of a model's fingerprint.
    pub prediction_digest: Digest,
    /// The same for a model without the data's limits, if the data has any.
    pub unlimited_digest: Option<Digest>,
    /// The data set's statistics, which are the small part of the header that training needs.
    pub stats: Object,
    /// The same without the classes, which is all that assembling needs.
    pub row_stats: Object,
    /// The stored [`rotamax_ingest::Numbering`], which turns a term's rank into its feature.
    pub numbering: Object,
    /// See [`rotamax_ingest::Numbering::unpacked_bytes`].
    pub numbering_bytes: u64,
    /// See [`rotamax_ingest::Numbered::term_table`].
    pub term_table: Object,
    /// The most memory that reading it takes.
    pub term_table_memory_bytes: u64,
    /// The size of the data.
    pub shape: Shape,
    /// How many columns are rescaled. Each adds a few bytes to every class block.
    pub scaled_columns: u32,
    /// What decides which trials a job on the data has.
    pub traits: rotamax_algorithm::DataTraits,
    /// The memory that ordering the classes will take.
    pub order: OrderNeeds,
    /// See [`rotamax_ingest::Numbered::most_page_bytes`].
    pub most_page_bytes: u64,
    /// See [`rotamax_ingest::Numbered::row_spread`].
    pub row_spread: u64,
    /// See [`rotamax_features::ReadingNeeds::terms_per_kib`].
    pub terms_per_kib: u64,
    /// See [`rotamax_features::CatalogueHeader::has_short_values`].
    pub has_short_values: bool,
}

impl NumberedData {
    /// The objects that later steps read.
    pub fn objects(&self) -> [&Object; 5] {
        [&self.header, &self.stats, &self.row_stats, &self.numbering, &self.term_table]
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

/// Find the first piece with which the data exceeds a declared bound.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindExcess {
    /// For each piece in order, the parts of its summary and the term lists of its chunks.
    pub pieces: Vec<(Vec<Located>, Vec<Located>)>,
    /// How many sections a term list has.
    pub buckets: u32,
    /// The limits on the data's size that the user has declared.
    pub bounds: Bounds,
    /// The options that the rows were read with.
    pub options: ReadOptions,
    /// Where to save the search.
    pub to: Destination,
}

/// The reply to [`FindExcess`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Excess {
    /// The position of that piece in the input.
    pub piece: u32,
    /// A [`rotamax_ingest::ExcessSearch`] that has counted the pieces before it.
    pub search: Object,
}

/// Sort the rows of some consecutive chunks by the example block that they go to. The reply has one
/// object, called a run, for each chunk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scatter {
    /// The chunks' rows.
    pub chunks: Vec<Located>,
    /// The largest [`StoredChunk::unpacked_bytes`] of those chunks.
    pub chunk_bytes: u64,
    /// The ranks of this many chunks are read together.
    pub chunks_at_once: u32,
    /// How many chunks of the data set come before these.
    pub first_chunk: u32,
    /// The objects that [`CountTerms`] has saved, in order.
    pub shards: Sources,
    /// The numbering of the features. See [`NumberedData::numbering`].
    pub numbering: Located,
    /// See [`NumberedData::numbering_bytes`].
    pub numbering_bytes: u64,
    /// See [`rotamax_ingest::Scatterer::coding_rows`].
    pub codes_rows: bool,
    /// Where to save the runs.
    pub to: Destination,
}

/// Make some example blocks, or pages of the catalogue, each from one section of every run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assemble {
    /// The sections to read. [`rotamax_ingest::Run`] says what each one holds.
    pub sections: Range<u32>,
    /// Where to read them.
    pub from: SectionSource,
    /// The data set's statistics. See [`NumberedData::row_stats`].
    pub stats: Located,
    /// If any of its rows may be coded, the [`NumberedData::term_table`] and the memory that it takes.
    pub term_table: Option<(Located, u64)>,
    /// Where to save the object that is made from each section.
    pub to: Vec<Destination>,
    /// Where to save each section itself, as a [relay](SectionSource::Relays), if one is wanted.
    pub relay_to: Option<Destination>,
    /// Whether the node is likely to index these example blocks, and should keep them in memory for that.
    pub will_index: bool,
}

/// Where an [`Assemble`] step finds its sections.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SectionSource {
    /// In all the data set's runs.
    Runs(Sources),
    /// In one *relay* for each. That is the section of all the runs, end to end, as another step has read it.
    Relays(Vec<Located>),
}

/// What an [`Assemble`] step has saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AssembledSections {
    /// What it has made from each section.
    pub made: Vec<Assembled>,
    /// The relay of each section, if all have been saved. No later leader uses them.
    pub relays: Option<Vec<Object>>,
}

/// An example block, or a page of the catalogue, that [`Assemble`] has saved.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Assembled {
    /// The stored object.
    pub object: Object,
    /// How many rows it has. A page has none.
    pub rows: u64,
    /// How many non-zeros those have.
    pub nonzeros: u64,
}

/// Make the profiles of some ranges of classes, from the samples in the runs. The reply has the
/// parts in which they are saved, in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProfileClasses {
    /// Which ranges of classes. [`rotamax_algorithm::Sampler`] says how the classes are cut into
    /// them.
    pub ranges: Range<u32>,
    /// All the data set's runs.
    pub runs: Sources,
    /// The data set's statistics. See [`NumberedData::stats`].
    pub stats: Located,
    /// The most bytes in one part, unless it has only one class.
    pub part_bytes: u64,
    /// Where to save the profiles.
    pub to: Destination,
}

/// The work of an [`OrderClasses`] step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OrderPart {
    /// It makes the order by itself.
    Whole,
    /// It saves only the order within this branch, and the neighbours of its classes.
    Branch(Branch),
    /// It makes the order from what has been saved for each branch.
    Join(Vec<Located>),
}

/// Make the class order from all the profiles.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OrderClasses {
    /// The data set's statistics. See [`NumberedData::stats`].
    pub stats: Located,
    /// The objects that [`ProfileClasses`] has saved, in the order of their ranges.
    pub profiles: Vec<Located>,
    /// How much of the work it does.
    pub part: OrderPart,
    /// How many threads it may use.
    pub threads: u32,
    /// Where to save the order.
    pub to: Destination,
}

/// Index some example blocks that are on the node's disk, and keep them for a slice that may come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Preload {
    /// The schedule to index them for.
    pub schedule: Located,
    /// Each block, with its number.
    pub example_blocks: Vec<(u32, Object)>,
    /// How many to index at once.
    pub threads: u32,
}

/// Tell the leader the layout of a schedule that is saved already.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSchedule {
    /// The stored schedule.
    pub schedule: Located,
}

/// Measure how far from its optimum a job of the exact recipe has ended. See [`rotamax_algorithm::DistanceCheck`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MeasureDistance {
    /// The job's options.
    pub config: rotamax_algorithm::Config,
    /// Its data's statistics.
    pub stats: Located,
    /// Its schedule.
    pub schedule: Located,
    /// Its data's example blocks.
    pub examples: Vec<Located>,
    /// The class blocks of its last epoch, in order.
    pub blocks: Vec<Located>,
}

/// The reply to [`MakeSchedule`] and to [`ReadSchedule`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scheduled {
    /// The stored schedule.
    pub schedule: Object,
    /// How the model is cut into class blocks, which is the part of the schedule that the leader
    /// needs.
    pub layout: Arc<Layout>,
    /// How many epochs change the weights. By default, a warm start has only as many as its new rows need.
    pub epochs: u32,
    /// For each class block of a warm start, the number of the parent's block that had its classes.
    /// The list ends where the blocks of new classes begin.
    pub parent_blocks: Vec<u32>,
    /// The header that [`MakeSchedule`] has saved for the job's models, if they need their own.
    pub header: Option<Box<ModelHeader>>,
    /// What the trials of [`MakeSchedule`] have found.
    pub findings: rotamax_algorithm::Findings,
}

/// The header of the catalogue of a warm start that has `same_indices`, or something from its parent,
/// such as limits or names of columns, or of a job that remembers other columns than the one whose data it
/// has. It is not part of the data set, because jobs with other parents may share that.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ModelHeader {
    /// It takes the place of the first part of the data set's catalogue.
    pub object: Object,
    /// The catalogue's part of the fingerprint, with this header.
    pub catalogue_digest: Digest,
}

impl IngestStep {
    /// The path that the step reads on the node's own machine or in S3, or the first of several.
    /// Nothing bounds how long such a read takes.
    pub fn users_path(&self) -> Option<&str> {
        match self {
            Self::ListParts(it) => it.users_path(),
            Self::SurveyFiles(it) => it.listing.users_path(),
            Self::ShipPiece(it) => it.pieces.first().map(|piece| &*piece.name),
            Self::Parse(it) => it.users_path(),
            Self::ScorePart(it) => it.pieces.first().map(|piece| &*piece.name),
            Self::TryReading(it) => it.pieces.first().map(|piece| &*piece.name),
            Self::CheckOutside(_) => Some(CheckOutside::PATH),
            Self::TendAnswers(it) => Some(&it.place.name),
            Self::CheckAnswers(it) => Some(&it.place.name),
            _ => None,
        }
    }
}

impl Parse {
    /// See [`IngestStep::users_path`].
    pub fn users_path(&self) -> Option<&str> {
        (self.upload.is_none() && !self.is_parent).then_some(&self.piece.name)
    }
}
