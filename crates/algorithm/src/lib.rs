//! Blocks, tiles and laps: everything that decides a model's bits. It knows nothing of clusters.
//!
//! The data is cut into [example blocks](ExampleBlock) and the classes into
//! [class blocks](ClassBlock). A *tile* is one of each. In every epoch each class block makes one
//! *lap*, in which it meets every example block once, in a fixed order. Laps do not depend on each
//! other, so it cannot change the result who runs them, or when.
//!
//! A job goes like this:
//!
//! 1. A [`Sampler`] and [`ClassOrder`] put similar classes next to each other.
//! 2. [`Trials`] settle what must be measured. [`Schedule::new`] then cuts that order into class blocks, and
//!    settles every other default.
//! 3. In each epoch a [`LapRunner`] runs each lap, which gives the new class block and some mass.
//!    A heavy lap is split into parts, which a [`Combiner`] joins.
//! 4. [`Schedule::next_normalizers`] turns the summed mass into the next epoch's normalizers.
//!
//! [`reference()`] does steps 3 and 4 in a plain loop, and every other trainer must give its bits.

#![warn(missing_docs)]

mod blank_rows;
mod blend;
mod block_members;
mod block_stream;
mod brevity;
mod changes;
mod class_block;
mod columns;
mod combine;
mod config;
mod copies;
mod copy_guess;
mod drop_reason;
mod encoding;
mod example_block;
mod gaps;
mod hold_out;
mod label_shift;
mod lap;
mod lap_losses;
mod layout;
mod level;
mod matrix;
mod novelty;
mod order;
mod packing;
mod padded_row;
mod recipe;
mod reference;
mod row_coding;
mod row_groups;
mod row_sample;
mod row_set_sketch;
mod row_vector;
mod schedule;
mod shape;
mod shrinkage;
mod solver;
mod starved_classes;
mod table;
mod trial;
pub mod varint;
mod vector_basis;
mod vector_facts;
mod vector_lap;
mod vector_recipe;
mod vector_rows;
mod vector_section;
mod vector_state;
mod warm_start;
mod weight_histogram;
mod whitening;

pub use blank_rows::{BlankRows, MissingTexts, TextColumns};
pub use block_members::ParentBlock;
pub use block_stream::{BlockStream, STREAM_PIECE_BYTES};
pub use class_block::{ClassBlock, FeatureWeights, fingerprint};
pub use columns::{
    Column, ColumnSummary, InheritedColumns, Limit, MutedColumns, Pace, SeenSpread,
    nearest_power_of_two,
};
pub use combine::Combiner;
pub use config::{ClassWeight, Config, NewRows, RECIPE, program_with_recipe};
pub use copies::{Copies, CopyKind, Recurrence};
pub use copy_guess::GuessedCopies;
pub use drop_reason::DropReason;
pub use example_block::{ExampleBlock, ExampleBlockBuilder, Row};
pub use gaps::{GapRule, RowScale};
pub use lap::{LapPart, LapRunner, MassList};
pub use layout::{BlockLayout, Layout};
pub use novelty::{ClassChange, Novelty, RowChanges, RowSketch, SKETCH_SUMS};
pub use order::{Branch, ClassOrder, Sampler};
pub use packing::{
    add_packed_partial_sums, pack_normalizers, pack_partial_sums, unpack_normalizers,
};
pub use padded_row::PaddedRow;
pub use reference::{EpochEnd, reference};
pub use rotamax_kernel::{
    Calibration, Examples, Kernel, LANES, Mass, Normalizer, Normalizers, PartialSum,
    SnapshotCoding, Summing, Work,
};
pub use row_coding::{RowCoding, RowKey};
pub use row_sample::{RowFate, RowSample};
pub use row_set_sketch::RowSetSketch;
pub use row_vector::RowVector;
pub use schedule::{LossSum, Schedule};
pub use shape::{
    ClassStats, DataStats, MAX_EXAMPLE_BLOCKS, Shape, Tried, example_block_of, shuffle_key,
};
pub use table::TableColumn;
pub use trial::{DataTraits, DistanceCheck, Findings, TrialPlan, Trials, has_few_weights};
pub use vector_basis::VectorBasis;
pub use weight_histogram::WeightHistogram;
pub use whitening::{DenseSample, Whitening};

#[cfg(target_endian = "big")]
compile_error!("blocks are stored as they lie in memory, which must be little-endian");
