//! The simulated implementations of `rotamax-runtime`'s traits, and the levers that break them.

pub mod disk;
pub mod etcd;
pub mod executor;
pub mod network;

use std::{cell::Cell, time::Duration};

/// Small faults that can strike any message or file. Each `f64` is a probability.
#[derive(Clone, Copy, Debug, Default)]
pub struct FaultRates {
    /// A message is held up for seconds, and other connections overtake it.
    pub stall: f64,
    pub reset: f64,
    pub flipped_bit: f64,
    /// All that was asked on a connection is asked again later.
    pub replay: f64,
    pub failed_fsync: f64,
    /// A transaction's answer is an error, and it may be applied at any later time.
    pub unknown_outcome: f64,
    pub stale_peek: f64,
}

thread_local! {
    static FAULT_RATES: Cell<FaultRates> = Cell::default();
    static LATENCY: Cell<Duration> = Cell::default();
}

impl FaultRates {
    pub fn begin(self) {
        FAULT_RATES.set(self);
    }

    fn now() -> Self {
        FAULT_RATES.get()
    }
}

/// The longest that a message takes when there are no faults.
pub fn set_latency(longest: Duration) {
    LATENCY.set(longest);
}

fn latency() -> Duration {
    let stall = crate::random::chance(FaultRates::now().stall);
    if stall {
        crate::trace::count("small fault: stalled messages");
    }
    let longest = if stall { Duration::from_secs(6) } else { LATENCY.get() };
    Duration::from_micros(20) + crate::random::up_to(longest)
}

pub fn reset() {
    FaultRates::default().begin();
    set_latency(Duration::from_millis(2));
    disk::reset();
    etcd::reset();
    network::reset();
}
