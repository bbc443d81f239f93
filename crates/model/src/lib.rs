//! The model on disk, and what is done with it: predict, evaluate and compare.
//!
//! - [`ModelWriter`] writes a model's folder, and [`Folder`] reads one. [`compact()`] turns a model
//!   into one small file for serving.
//! - A [`Scorer`] is any model that can score rows: a [`LocalModel`] for a folder, a
//!   [`CompactModel`] for a compact file, or a cluster's job in `rotamax-client`.
//! - [`predict()`], [`Report::measure`], [`explain()`] and [`compare::compare`] work on any scorer.
//! - A [`ModelStore`] keeps the models that were promoted, and knows which is live.
//!
//! This crate knows nothing about how a model was trained, or about clusters.

#![warn(missing_docs)]

mod answering;
mod answers;
mod block_weights;
mod compact;
pub mod compare;
mod coverage;
mod earlier_maps;
mod earlier_terms;
mod evaluate;
mod exact_sum;
mod explain;
mod folder;
mod history;
mod inherit;
mod local;
mod output_guard;
mod part;
mod predict;
mod promotion;
mod renaming;
mod resident;
mod restriction;
mod scorer;
mod scoring;
mod segments;
mod steady;
mod taxonomy;
mod threads;
mod validation;

pub use answering::{Answer, Answers};
pub use answers::{
    AnswerColumns, AnswerFolder, AnswerTable, Draft, IdType, MayMake, WriteAccess, WrittenIds,
};
pub use block_weights::{BlockSpool, BlockWeights, Blocks, Weight};
pub use compact::{CompactModel, CompactSource, DEFAULT_PRUNE, compact};
pub use coverage::Coverage;
use coverage::CoverageCurve;
pub use earlier_maps::{EarlierMap, EarlierMaps, names_to_exclude_at};
pub use earlier_terms::take_terms_from;
pub use evaluate::{
    ClassMetrics, Confusion, EVALUATED_TOP, Evaluation, Measures, Metrics, Report, ReportOptions,
    evaluate,
};
pub use explain::{Contribution, explain};
pub use folder::{
    BlockEntry, CatalogueCopy, CataloguePart, CatalogueWriter, Courier, Delivery, DenseBlock,
    Division, DraftOwner, Durability, Folder, Manifest, ModelDraft, ModelWriter, NormalizerReader,
    NormalizerWriter, OpenDraft, ParentFolder, Parts, Provenance, SavedBlocks, SharedFile,
    SharedWriter, StoredBlock, Stretch, UnloadedFolder, Unpacker, bytes_moved, set_remains_aside,
    version_in_bucket,
};
pub use history::{
    Entry, History, JobRequest, KeptModel, ModelStore, StoreEvent, WeekPlace, kept_in_store,
};
pub use inherit::{EncoderCheck, Inheritance};
pub use local::{LocalModel, default_memory};
pub use output_guard::{ARCHIVE_CLUSTERS, ARCHIVE_MARK, check_output_place, check_outside_data};
pub use part::{
    LoadedModel, PartScoring, PartSummary, PredictionReport, ScoredRows, ScoringWork, Tally, Wanted,
};
pub use predict::{Abstention, Prediction, Predictions, predict};
pub use promotion::{Judge, Judgement, LiveModel, PromoteOptions, StoreOutcome};
use renaming::check_label_map;
pub use restriction::{Exclusions, Restriction};
pub use scorer::{
    Batch, BatchRow, Batches, Compaction, Scorer, is_pipe, row_bytes, score_all_classes,
};
pub use scoring::{
    BlockSummary, ClassSet, MAX_TABLE_BLOCKS, Partial, Query, ReadAt, Row, ScoreTable, Scored,
    Selection, TableBuilder, TableSize, Weights, streamed_squared_norm,
};
pub use segments::SegmentMetrics;
pub use steady::{DEFAULT_SWITCH_ODDS, PreviousColumn, Steadiness};
pub use taxonomy::{LevelAccuracy, Taxonomy};
pub use validation::{LabelledRows, ScoringPass};
