//! The simulated implementations of the traits of `rotamax-runtime`, and the functions that inject
//! faults into them.

pub mod archive;
pub mod disk;
pub mod etcd;
pub mod executor;
pub mod network;
mod observer;
pub mod record_store;

use std::{cell::Cell, time::Duration};

use observer::observer;
pub use observer::{Observer, Records};

/// The probability of each small fault, which affects one message, file or request.
#[derive(Clone, Copy, Debug, Default)]
pub struct FaultRates {
    /// A message is held up for seconds, and other connections overtake it.
    pub stall: f64,
    /// A connection is reset just after a message is sent on it.
    pub reset: f64,
    /// One bit of a message is flipped.
    pub flipped_bit: f64,
    /// Everything that a caller sent on a connection is sent again later.
    pub replay: f64,
    /// An fsync fails.
    pub failed_fsync: f64,
    /// A read of a file fails.
    pub failed_read: f64,
    /// A transaction's answer is an error, and it may be applied at any later time.
    pub unknown_outcome: f64,
    /// A read of etcd outside a transaction misses the last few changes.
    pub stale_peek: f64,
}

thread_local! {
    static FAULT_RATES: Cell<FaultRates> = Cell::default();
    static LATENCY: Cell<Duration> = Cell::default();
}

impl FaultRates {
    /// Applies these rates from now on. The default rates end all small faults.
    pub fn begin(self) {
        FAULT_RATES.set(self);
    }

    fn now() -> Self {
        FAULT_RATES.get()
    }
}

/// Sets the longest that a message takes when there are no faults.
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

/// Replaces this thread's world with an empty one, which reports to `observer`.
pub fn reset(observer: &'static Observer) {
    observer::set(observer);
    FaultRates::default().begin();
    set_latency(Duration::from_millis(2));
    archive::reset();
    disk::reset();
    etcd::reset();
    network::reset();
    record_store::reset();
}
