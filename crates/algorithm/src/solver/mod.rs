//! Finds the minimum of a stated objective, for data that is small enough to be one step's work:
//!
//! ```text
//! F(u) = Σ weight · log-loss(log prior + u·z − margin at the true class) + Σ penalty · u² / 2
//! ```
//!
//! Here `z` are a row's *coordinates*, which a [`Design`] makes of its features. That is a linear map, so the
//! solution is an ordinary model of the features. [`lbfgs`] finds it, on one thread and in one order of sums.
//! `journal/solver.md` has the measurements.

mod axes;
mod design;
mod lbfgs;
mod objective;

pub(crate) use self::{
    axes::{MOST_TURNED_TOGETHER, principal_axes},
    design::{Design, Group},
    lbfgs::{Ending, HISTORY, Limits, minimise, minimise_function},
    objective::{Objective, Settings},
};
