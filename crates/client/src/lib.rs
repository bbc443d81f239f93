//! The client library, with which users submit jobs to a cluster, follow them, and query and export
//! their models.
//!
//! [`Client`] reaches the world only through the traits of `rotamax-runtime`, so the simulator runs
//! it too. [`Blocking`] puts it on real sockets for the command line and Python.

#![warn(missing_docs)]

mod addresses;
mod archive;
mod blocking;
mod client;
mod drain;
mod export;
mod file_orders;
mod hedge;
mod hold;
mod input;
mod job_file;
mod job_text;
mod jobs;
mod keys;
mod link;
mod model;
mod model_name;
mod name_history;
mod names;
mod new_job;
mod normalizers;
mod parent;
mod query;
mod read_pin;
mod releases;
mod scoring;
mod shared_export;
mod submit;
mod upload;
mod withdrawals;

pub use archive::{Archive, unreadable as unreadable_archive};
pub use blocking::{Blocking, ClusterModel};
pub use client::Client;
pub use file_orders::{FileOrder, ModelOutline};
pub use hold::Hold;
pub use input::Input;
pub use job_file::{JobFile, JobPaths};
pub use job_text::{headline, warnings};
pub use jobs::outcome;
pub use model::{Model, StoredModel};
pub use model_name::{FoundModel, ModelName};
pub use names::SharedName;
pub use new_job::{Data, NewJob};
pub use parent::StoredParent;
pub use rotamax_wire::Until;
pub use scoring::{Follow, NewScoring, ScoringModel};
