//! Why a warm start takes nothing from its parent.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Why a warm start [starts afresh](crate::Schedule::starts_afresh).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DropReason {
    /// Some of the parent's rows were removed, edited or relabelled.
    LostRows,
    /// The sketches of the rows cannot prove that none was.
    UnprovenRows,
    /// The parent has no sketches of its rows.
    UnrecordedRows,
    /// The parent was trained by another recipe.
    OtherRecipe,
    /// The options or the features have changed much.
    OtherOptions,
    /// A chain of short warm starts has left too much unlearnt.
    FallenBehind,
    /// The data has far more rows than the parent had.
    FarMoreRows,
    /// The parent's blend does not suit the data's columns.
    OtherColumns,
    /// The parent's weights for a vector column do not predict the data's labels.
    OtherEncoder,
    /// The solver has found the job's model, and needs no parent.
    Solved,
    /// The solver has found the parent, whose weights for missing cells stochastic steps cannot go on from.
    SolvedParent,
}

impl fmt::Display for DropReason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::LostRows => "some of its rows were removed, edited or relabelled",
            Self::UnprovenRows => {
                "too much has changed to prove that none of its rows was removed or relabelled"
            }
            Self::UnrecordedRows => "it has no record of its rows, so some may have been removed",
            Self::Solved => "the solver has found the model without it",
            Self::SolvedParent => "it was solved outright, and this job takes steps",
            Self::OtherRecipe => "an earlier release trained it",
            Self::OtherOptions => "the options or the features have changed much",
            Self::FallenBehind => "a chain of short warm starts has fallen behind its data",
            Self::FarMoreRows => "the data has at least three times its rows",
            Self::OtherColumns => {
                "a vector column, or the columns beside it, are new or have changed"
            }
            Self::OtherEncoder => {
                "its weights do not suit the data's vectors, which may be from another encoder"
            }
        })
    }
}
