//! Keeps the leader's lease, and decides whether its silence is this machine's fault.
//!
//! Nodes that are in session never look at a lease in a state, so a leader that is cut off from the state must
//! resign by itself. But if the state is slow for everyone, another leader would fare no better. So a leader whose
//! renewal is overdue asks a few followers to try the state. It stays while they fail too, and resigns if one
//! succeeds and it still cannot.

use std::{convert::Infallible, sync::MutexGuard, time::Duration};

use rotamax_base::{Error, Result};
use rotamax_runtime::LeaseId;

use super::LeaderDriver;

/// What is known about the latest lease of this process.
#[derive(Default)]
pub(super) struct LeaseHealth {
    renewed_at: Duration,
    /// When a renewal last failed or was slow.
    troubled_at: Duration,
    /// When a follower last said that the state does not answer it either.
    excused_at: Duration,
    /// Whether one has said the opposite since the last renewal.
    is_accused: bool,
}

impl LeaderDriver {
    fn lease_health(&self) -> MutexGuard<'_, LeaseHealth> {
        self.lease_health.lock().unwrap()
    }

    /// Whether the records are in a state that has taken no renewal for this many times the lease's time.
    pub(super) fn state_is_silent_for(&self, leases: u32) -> bool {
        self.etcd.log_facts().is_some()
            && self.runtime.now()
                > self.lease_health().renewed_at + leases * self.timeouts.etcd_lease
    }

    /// Whether even the renewals have had trouble with a state since this time. A larger write has then failed for
    /// no fault of its own.
    pub(super) fn state_was_troubled_since(&self, time: Duration) -> bool {
        self.state_is_silent_for(1)
            || (self.etcd.log_facts().is_some() && self.lease_health().troubled_at > time)
    }

    /// Takes a follower's [`rotamax_wire::Report::StateIsQuick`].
    pub(super) fn note_testimony(&self, is_quick: bool) {
        let is_overdue = self.state_is_silent_for(1);
        let mut health = self.lease_health();
        match is_quick {
            true => health.is_accused |= is_overdue,
            false => health.excused_at = self.runtime.now(),
        }
    }

    /// Returns whether the state promptly takes a write from this node.
    pub async fn probe_state(&self) -> bool {
        self.runtime.within(self.timeouts.etcd_lease / 2, self.etcd.probe()).await.is_ok()
    }

    /// Renews the etcd lease, and fails once it is lost. Safety does not depend on this, because
    /// every transaction checks the term. But stepping down lets the nodes look for the new leader.
    pub(super) async fn keep_lease(&self, lease: LeaseId) -> Result<Infallible> {
        *self.lease_health() = LeaseHealth { renewed_at: self.runtime.now(), ..Default::default() };
        tokio::select! {
            biased;
            ended = self.keep_renewing(lease) => ended,
            ended = self.answer_accusations(lease), if self.etcd.log_facts().is_some() => ended,
        }
    }

    async fn renew(&self, lease: LeaseId) -> Result<bool> {
        let began = self.runtime.now();
        let renewed = self.etcd.renew(lease).await;
        let (now, mut health) = (self.runtime.now(), self.lease_health());
        if renewed == Ok(true) {
            (health.renewed_at, health.is_accused) = (now, false);
        }
        if renewed.is_err() || now > began + self.timeouts.etcd_lease / 2 {
            health.troubled_at = now;
        }
        renewed
    }

    async fn keep_renewing(&self, lease: LeaseId) -> Result<Infallible> {
        loop {
            match self.renew(lease).await {
                Ok(true) => {}
                Ok(false) => break,
                Err(error) => {
                    let LeaseHealth { renewed_at, excused_at, .. } = *self.lease_health();
                    // etcd extends every lease when it elects a leader of its own, so this one may live.
                    if self.runtime.now()
                        > renewed_at.max(excused_at) + 2 * self.timeouts.etcd_lease
                    {
                        return Err(error);
                    }
                    tracing::warn!("cannot renew the leader's etcd lease: {error}");
                }
            }
            self.runtime.sleep(self.timeouts.etcd_lease / 8).await;
        }
        // This pause lets a transaction in flight get its response, so that its rejection is
        // logged.
        self.runtime.sleep(self.timeouts.heartbeat()).await;
        Err(Error::fenced("the leader's etcd lease has expired"))
    }

    /// Fails if the state answers a follower and not this node. The renewal that is overdue may merely have been
    /// lost, so new ones decide.
    async fn answer_accusations(&self, lease: LeaseId) -> Result<Infallible> {
        loop {
            self.runtime.sleep(self.timeouts.heartbeat()).await;
            let renewals = async {
                while self.lease_health().is_accused && self.renew(lease).await.is_err() {
                    self.runtime.sleep(self.timeouts.etcd_lease / 8).await;
                }
                Ok(())
            };
            let is_late = self.runtime.within(self.timeouts.etcd_lease, renewals).await.is_err();
            if is_late && self.lease_health().is_accused {
                self.abstain();
                return Err(Error::unavailable(
                    "the leader resigns, because the state answers other nodes and not this one",
                ));
            }
        }
    }
}
