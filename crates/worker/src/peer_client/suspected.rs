//! Remembers the peers that are not worth waiting for.
//!
//! When a peer's heartbeats stop, the leader warns the other nodes. A transfer with that peer then
//! fails at once, where it would otherwise wait for a whole failure timeout from its own start, and
//! its task tries the next copy or reports back.
//!
//! The leader cannot warn of a peer that only this node fails to reach. So a peer to which a write
//! has timed out is remembered too, and other nodes are asked to store copies before it is.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{Arc, Mutex},
    time::Duration,
};

use rotamax_base::Error;
use rotamax_runtime::Runtime;
use rotamax_wire::NodeName;
use tokio::sync::Notify;

/// A task may have hundreds of objects to move, and would wait for the peer afresh for each. So a
/// peer is remembered until the leader says that it is back, or for this many failure timeouts.
const REMEMBERED_TIMEOUTS: u32 = 20;

/// Some peers, each with the time at which it is to be forgotten.
type ExpiringSet = Mutex<BTreeMap<NodeName, Duration>>;

/// The peers that the leader suspects, and those to which a write has timed out.
pub(super) struct SuspectedPeers {
    runtime: Arc<dyn Runtime>,
    failure_timeout: Duration,
    suspected: ExpiringSet,
    timed_out: ExpiringSet,
    /// Wakes the transfers in progress whenever a peer becomes suspected.
    inserted: Notify,
}

impl SuspectedPeers {
    pub fn new(runtime: Arc<dyn Runtime>, failure_timeout: Duration) -> Self {
        let (suspected, timed_out, inserted) = Default::default();
        Self { runtime, failure_timeout, suspected, timed_out, inserted }
    }

    /// Records the leader's warning, and fails the transfers with this peer that are in progress.
    pub fn insert(&self, peer: NodeName) {
        self.remember(&self.suspected, peer);
        self.inserted.notify_waiters();
    }

    /// Forgets everything about a peer that the leader has heard from again.
    pub fn remove(&self, peer: &NodeName) {
        self.suspected.lock().unwrap().remove(peer);
        self.timed_out.lock().unwrap().remove(peer);
    }

    /// Forgets the leader's warnings, but not this node's own timeouts.
    pub fn clear(&self) {
        self.suspected.lock().unwrap().clear();
    }

    /// Returns whether the leader's warning of this peer is in force.
    pub fn contains(&self, peer: &NodeName) -> bool {
        self.remembers(&self.suspected, peer)
    }

    /// Records that a write which `began` at this time has failed. A write that failed before the
    /// failure timeout is not remembered, because it is cheap to try again.
    pub fn note_failed_write(&self, peer: &NodeName, began: Duration) {
        if self.runtime.now() >= began + self.failure_timeout {
            self.remember(&self.timed_out, peer.clone());
        }
    }

    /// Returns whether a write to this peer has lately timed out.
    pub fn has_timed_out(&self, peer: &NodeName) -> bool {
        self.remembers(&self.timed_out, peer)
    }

    /// Runs a transfer with `peer`, and fails it as soon as the leader suspects that peer.
    pub async fn guard<T, E: From<Error>>(
        &self,
        peer: &NodeName,
        transfer: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let mut transfer = pin!(transfer);
        loop {
            let inserted = self.inserted.notified();
            if self.contains(peer) {
                return Err(Error::unavailable(
                    "the leader has stopped hearing this peer's heartbeats",
                )
                .into());
            }
            tokio::select! {
                biased;
                result = &mut transfer => return result,
                () = inserted => {}
            }
        }
    }

    fn remember(&self, set: &ExpiringSet, peer: NodeName) {
        let (now, mut set) = (self.runtime.now(), set.lock().unwrap());
        set.retain(|_, &mut until| now < until);
        set.insert(peer, now + REMEMBERED_TIMEOUTS * self.failure_timeout);
    }

    fn remembers(&self, set: &ExpiringSet, peer: &NodeName) -> bool {
        set.lock().unwrap().get(peer).is_some_and(|&until| self.runtime.now() < until)
    }
}
