//! The model on disk, and what is done with it: predict, evaluate and compare.
//!
//! It knows nothing about how a model was trained, or about clusters: a cluster's model is just
//! another [`Scorer`].

mod block_weights;
mod compact;
pub mod compare;
mod coverage;
mod evaluate;
mod explain;
mod folder;
mod inherit;
mod local;
mod predict;
mod scorer;
mod scoring;
mod taxonomy;
mod threads;
mod validation;

pub use block_weights::{BlockWeights, Weight};
pub use compact::{CompactModel, DEFAULT_PRUNE, compact};
pub use coverage::{Coverage, CoverageCurve};
pub use evaluate::{
    ClassMetrics, Confusion, EVALUATED_TOP, Evaluation, Metrics, Report, ReportOptions, evaluate,
};
pub use explain::{Contribution, explain};
pub use folder::{
    BlockEntry, DenseBlock, Durability, Folder, Manifest, ModelWriter, NormalizerReader,
    NormalizerWriter, Parts, Provenance, SavedBlocks, StoredBlock,
};
pub use inherit::Inheritance;
pub use local::{LocalModel, default_memory};
pub use predict::{Abstention, Prediction, predict};
pub use scorer::{
    Answer, Answers, Batch, BatchRow, Batches, Compaction, Scorer, row_bytes, score_all_classes,
};
pub use scoring::{
    BlockSummary, Partial, Query, ReadAt, Row, ScoreTable, Scored, Selection, TableSize, Weights,
    score, squared_norm, streamed_squared_norm,
};
pub use taxonomy::{LevelAccuracy, Taxonomy};
pub use validation::{LabelledRows, ScoringPass};
