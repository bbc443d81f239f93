//! The model on disk, and what is done with it: predict, evaluate and compare.

mod scoring;

pub use scoring::{
    Partial, Query, Scored, SelectedRows, Weights, fill_scores, score, squared_norm,
};
