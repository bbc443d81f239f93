//! A deterministic simulator. It runs the production node and client, on tiny real models, in a
//! world of simulated time, sockets, disks and etcd. Everything follows from one seed.
//!
//! A run lives on one thread, and so does its world: each part of it is a thread-local that
//! [`simulate`] resets. The handles that nodes hold are just numbers.
//!
//! [`run_seed`] draws a cluster, users and faults at random. The stories in `tests/` script theirs.

mod cluster;
mod diary;
mod faults;
mod job;
mod moments;
mod promises;
mod random;
mod scenario;
mod sweep;
mod users;
mod world;

pub use cluster::{Cluster, NodePlan};
pub use diary::{Counts, Run, count_of};
pub use job::{JobPlan, TinyJob, Values};
pub use moments::Moment;
pub use promises::{JobRecords, records};
pub use scenario::{run_seed, run_seed_on, run_text_seed, run_tight_seed};
pub use sweep::{Sweep, sweep};
pub use world::{
    Weather, disk, etcd,
    executor::{now, sleep},
    network,
};

/// Runs `story` in a fresh world until it ends or a promise is broken.
pub fn simulate(seed: u64, story: impl Future<Output = ()> + 'static) -> Run {
    random::reset(seed);
    diary::reset();
    moments::reset();
    promises::reset();
    world::reset();
    let simulated = world::executor::run(story);
    network::close();
    diary::close(simulated)
}
