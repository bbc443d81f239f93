//! Peers whose heartbeats the leader has stopped hearing.
//!
//! A transfer to or from such a peer would otherwise wait for the whole failure timeout, counted
//! from its own start. It fails at once instead, and its task tries the next copy or reports back.
//!
//! The leader cannot warn of a peer that only this node fails to reach. So a peer to which a write
//! has timed out is also remembered here, and other nodes are asked to store copies first.

use std::{collections::BTreeMap, pin::pin, sync::Mutex, time::Duration};

use rotamax_base::{Error, Result};
use rotamax_wire::{NodeName, Peer};
use tokio::sync::Notify;

use crate::Node;

/// A task may have hundreds of objects to move, and would wait for the peer afresh for each. So a
/// warning lasts until the leader takes it back, or else for this many failure timeouts.
const WARNING_TIMEOUTS: u32 = 20;

/// The peers that the leader has lately warned of.
#[derive(Default)]
pub(crate) struct SuspectedPeers {
    until: Mutex<BTreeMap<NodeName, Duration>>,
    changed: Notify,
    /// The peers to which a write has timed out, and until when they are avoided.
    avoided_until: Mutex<BTreeMap<NodeName, Duration>>,
}

impl SuspectedPeers {
    /// Whether the leader's warning of this peer is in force.
    pub fn contains(&self, peer: &NodeName, now: Duration) -> bool {
        self.until.lock().unwrap().get(peer).is_some_and(|&until| now < until)
    }

    /// Whether a write to this peer has lately timed out.
    pub fn has_timed_out(&self, peer: &NodeName, now: Duration) -> bool {
        self.avoided_until.lock().unwrap().get(peer).is_some_and(|&until| now < until)
    }

    /// The leader has heard from this peer again.
    pub fn forget(&self, peer: &NodeName) {
        self.until.lock().unwrap().remove(peer);
        self.avoided_until.lock().unwrap().remove(peer);
    }

    /// A new session would not be told when the peers of an earlier one are back.
    pub fn forget_all(&self) {
        self.until.lock().unwrap().clear();
    }
}

impl Node {
    /// Takes in the leader's warning.
    pub(crate) fn note_suspected_peer(&self, peer: NodeName) {
        let (now, mut until) = (self.runtime.now(), self.suspected_peers.until.lock().unwrap());
        until.retain(|_, &mut until| now < until);
        until.insert(peer, now + WARNING_TIMEOUTS * self.timeouts.failure_timeout);
        self.suspected_peers.changed.notify_waiters();
        // When the peer is back, TCP may take seconds to revive an old connection to it.
        self.dialer.close_idle();
    }

    /// A write that `began` at this time has failed. One that failed soon is cheap to try again.
    pub(crate) fn note_failed_write(&self, peer: &NodeName, began: Duration) {
        let now = self.runtime.now();
        if now >= began + self.timeouts.failure_timeout {
            let mut avoided = self.suspected_peers.avoided_until.lock().unwrap();
            avoided.retain(|_, &mut until| now < until);
            avoided.insert(peer.clone(), now + WARNING_TIMEOUTS * self.timeouts.failure_timeout);
        }
    }

    /// Runs a transfer with `peer`, and gives it up if the leader warns of that peer.
    pub(crate) async fn unless_suspected<T>(
        &self,
        peer: &Peer,
        transfer: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut transfer = pin!(transfer);
        loop {
            let changed = self.suspected_peers.changed.notified();
            if self.suspected_peers.contains(&peer.name, self.runtime.now()) {
                return Err(Error::unavailable("its heartbeats have stopped"));
            }
            tokio::select! {
                biased;
                result = &mut transfer => return result,
                () = changed => {}
            }
        }
    }
}
