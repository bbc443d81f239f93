//! A deterministic simulator. It runs the production node and client on tiny real jobs, with
//! simulated time, sockets, disks and etcd. One seed decides everything that happens in a run.
//!
//! A run stays on one thread. Each part of its world is a thread-local that [`simulate`] resets, so
//! the handles that nodes hold are only numbers, and many runs can go on side by side.
//!
//! [`Scenario`] draws a cluster, its users and its faults at random. The regression tests in
//! `tests/` choose theirs. In both, the checker in `promises` watches every step.

#![warn(missing_docs)]

mod cluster;
mod faults;
mod files;
mod job;
mod logs;
mod overtime;
mod promises;
mod random;
mod scenario;
mod simulation;
mod slow_link;
mod sweep;
mod trace;
mod triggers;
mod users;
mod wait;
mod world;

pub use cluster::{Cluster, NodePlan};
pub use faults::Fault;
pub use files::Files;
pub use job::{JobPlan, TinyJob, Values};
pub use promises::{JobRecords, give_up, note_damaged, records};
pub use scenario::{Data, Recipe, Scenario};
pub use simulation::simulate;
pub use sweep::{Sweep, sweep};
pub use trace::{Counts, Run, count_of};
pub use triggers::Trigger;
pub use wait::eventually;
pub use world::{
    FaultRates, archive, disk, etcd,
    executor::{now, sleep},
    network, record_store, set_latency,
};
