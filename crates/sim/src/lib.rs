//! A deterministic simulator. It runs the production node and client, on tiny real models, in a
//! world of simulated time, sockets, disks and etcd. Everything follows from one seed.
//!
//! A run lives on one thread, and so does its world: each part of it is a thread-local that
//! [`simulate`] resets. The handles that nodes hold are just numbers.
//!
//! [`run_seed`] draws a cluster, users and faults at random. The regression tests in `tests/`
//! script theirs.

mod cluster;
mod faults;
mod job;
mod moments;
mod promises;
mod random;
mod scenario;
mod sweep;
mod trace;
mod users;
mod world;

pub use cluster::{Cluster, NodePlan};
pub use job::{JobPlan, TinyJob, Values};
pub use moments::Moment;
pub use promises::{JobRecords, records};
pub use scenario::{run_seed, run_seed_on, run_text_seed, run_tight_seed};
pub use sweep::{Sweep, sweep};
pub use trace::{Counts, Run, count_of};
pub use world::{
    FaultRates, disk, etcd,
    executor::{now, sleep},
    network,
};

/// Runs `test` in a fresh world until it ends or a promise is broken.
pub fn simulate(seed: u64, test: impl Future<Output = ()> + 'static) -> Run {
    random::reset(seed);
    trace::reset();
    moments::reset();
    promises::reset();
    world::reset();
    let simulated = world::executor::run(test);
    network::close();
    trace::close(simulated)
}
