//! The cluster's timeouts. They change how soon a failure is noticed, and never change a result.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How long a model's weights are kept after a client last asked for them, before it is
/// [stretched](Timeouts::stretch).
pub const READ_PIN_TIME: Duration = Duration::from_secs(10);

/// How long they are kept for a client that has fallen silent without saying that it has finished,
/// if the disks have room.
pub const LONGEST_READER_PAUSE: Duration = Duration::from_secs(4 * 60);

/// The timeouts that the operator gives to every node. Clients learn them from the nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeouts {
    /// A leader that has not reached etcd for this long is replaced.
    pub etcd_lease: Duration,
    /// A peer that sends nothing for this long is taken to be down.
    pub failure_timeout: Duration,
    /// A node that has been down for this long no longer counts as a member.
    pub forget: Duration,
}

/// What a leader says to a request until the nodes that may know of a restored etcd have had time to join.
pub const LEADER_IS_WAITING: &str =
    "the leader is waiting for the other nodes to join; try again shortly";

impl Timeouts {
    /// The time between two heartbeats in a session.
    pub fn heartbeat(&self) -> Duration {
        self.failure_timeout / 8
    }

    /// How long a node may be down before its copies are made again elsewhere.
    pub fn repair_delay(&self) -> Duration {
        self.failure_timeout
    }

    /// How long the nodes keep an epoch's work for a new leader to adopt.
    pub fn time_to_adopt(&self) -> Duration {
        5 * self.failure_timeout
    }

    /// How long a node that hears from no leader trusts its list of users. It is far longer than an election takes.
    pub fn users_trusted_for(&self) -> Duration {
        self.stretch(Duration::from_secs(60))
    }

    /// Adapts a time limit that suits the default timeouts to these ones.
    ///
    /// An operator who raises the timeouts expects healthy nodes to be silent for longer, and
    /// elections take longer too. So the limit grows in proportion. It never shrinks.
    pub fn stretch(&self, limit: Duration) -> Duration {
        let default = Self::default();
        let silence = self.failure_timeout.div_duration_f64(default.failure_timeout);
        let election = self.etcd_lease.div_duration_f64(default.etcd_lease);
        limit.mul_f64(silence.max(election).max(1.0))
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
