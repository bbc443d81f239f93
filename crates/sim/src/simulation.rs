//! Starts and ends one run.

use crate::{
    Run, logs, promises, random, trace, triggers,
    world::{self, network},
};

/// Runs `test` in a fresh world until it ends or a promise is broken.
pub fn simulate(seed: u64, test: impl Future<Output = ()> + 'static) -> Run {
    logs::listen();
    random::reset(seed);
    trace::reset();
    triggers::reset();
    promises::reset();
    world::reset(&promises::OBSERVER);
    let simulated = world::executor::run(test);
    network::close();
    trace::close(simulated)
}
