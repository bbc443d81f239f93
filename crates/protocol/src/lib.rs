//! The cluster's messages and decisions. Events and the time go in, and actions come out: nothing
//! here touches a socket, a disk, a clock or a thread.

mod api;
mod block_run;
mod description;
pub mod leader;
pub mod limits;
mod names;
pub mod pages;
pub mod plan;
mod position;
pub mod record;
mod request;
mod score;
mod session;
mod settings;
mod steps;
mod task;
mod users;
pub mod versions;

pub use api::*;
pub use block_run::*;
pub use description::*;
pub use names::*;
pub use position::*;
pub use request::*;
pub use score::*;
pub use session::*;
pub use settings::*;
pub use steps::*;
pub use task::*;
pub use users::*;
