//! The messages that nodes and clients send, and the records that the leader keeps in etcd, with
//! their versions and size limits. This crate makes no decisions and does no I/O.
//!
//! | To see | Start at |
//! |---|---|
//! | What can be asked of any node | [`Request`] |
//! | What a client can ask of the leader | [`ClientRequest`] |
//! | What the leader and a node tell each other in a session | [`Command`] and [`Report`] |
//! | The work that the leader gives out | [`Task`] and [`IngestStep`] |
//! | How slice replicas run an epoch between themselves | [`Rotate`] and [`HandOff`] |
//! | What etcd holds | [`record`] |
//!
//! Each request, task and step is a type that names the type of its reply. See
//! [`rotamax_base::Variant`].

#![warn(missing_docs)]

mod api;
pub mod archive;
mod backups;
mod block_run;
mod drain;
mod input;
mod keys;
pub mod limits;
mod located_list;
mod log_position;
mod measurements;
pub mod migration;
pub mod name_history;
mod names;
pub mod pages;
mod pinned_files;
mod progress;
mod receipts;
pub mod record;
mod request;
mod rotation;
mod score;
mod scoring;
mod scoring_steps;
mod session;
mod settings;
mod steps;
mod submission;
mod task;
mod users;
pub mod versions;
mod views;
mod withdrawals;

pub use api::*;
pub use backups::*;
pub use block_run::*;
pub use drain::*;
pub use input::*;
pub use keys::*;
pub use log_position::*;
pub use measurements::*;
pub use names::*;
pub use pinned_files::*;
pub use progress::*;
pub use receipts::*;
pub use request::*;
pub use rotation::*;
pub use score::*;
pub use scoring::*;
pub use scoring_steps::*;
pub use session::*;
pub use settings::*;
pub use steps::*;
pub use submission::*;
pub use task::*;
pub use users::*;
pub use views::*;
pub use withdrawals::*;
