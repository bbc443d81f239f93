//! `rotamax run`: one job, on machines that exist only for it.
//!
//! Every process is a node, and a [member](take_part) of the run. The one that leads is also the cluster's only
//! client (`conductor`). It has the others write the model (`publisher`, `draft`, `errands`), and tells them how the run has
//! ended (`bulletin`). Only a process that leads, or has no leader, reads the state (`pins`).
//!
//! These hold throughout:
//!
//! - Only the job's own verdict is recorded as the result. A machine's own error makes it give way to another.
//! - Success is recorded only once other machines than the leader's have read the whole model at `--out`.
//! - The job reads the files that were pinned.
//! - Whatever a run writes carries its id, and it takes nothing that carries another.
//!
//! All that is decided is decided in [`decisions`], without I/O or a clock.

#![warn(missing_docs)]

mod bulletin;
mod conductor;
mod context;
mod crew;
pub mod decisions;
mod draft;
mod errands;
mod inputs;
mod member;
mod order;
mod own_folder;
mod pins;
mod publisher;
mod watchdog;

pub use self::{
    bulletin::Ending,
    member::take_part,
    order::{Order, Trained},
    own_folder::OwnFolders,
    pins::PinnedRun,
};
