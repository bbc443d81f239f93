//! The cluster's time-outs. They change how soon a failure is noticed, never a result.

use std::time::Duration;

/// How long a model's weights are kept after a client last asked for them.
pub const READ_PIN_TIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    /// A leader that has not reached etcd for this long is replaced.
    pub etcd_lease: Duration,
    /// A peer that says nothing for this long is taken to be down.
    pub failure_timeout: Duration,
    /// A node that has been down for this long is taken to be gone for good.
    pub forget: Duration,
}

impl Timeouts {
    pub fn heartbeat(&self) -> Duration {
        self.failure_timeout / 8
    }

    /// How long a node that restarts is given before its copies are made again.
    pub fn repair_delay(&self) -> Duration {
        self.failure_timeout
    }
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            etcd_lease: Duration::from_secs(3),
            failure_timeout: Duration::from_secs(3),
            forget: Duration::from_secs(15 * 60),
        }
    }
}
