//! Finds the leader, keeps a session with it, and carries out its commands.
//!
//! Every node follows, including the one that leads: it joins its own leader over the network, as
//! the others do. This file finds the leader, `session` talks to it, and `requests` judges callers by what it has
//! said.

mod requests;
mod session;
#[cfg(test)]
mod tests;

use std::{
    convert::Infallible,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use rotamax_base::{Caller, Error, ErrorKind, Result};
use rotamax_runtime::Runtime;
use rotamax_wire::{Ask, ListUsers, NodeSpec, Peer, Term, Timeouts, Users, Withdrawal};

use crate::{
    departure::Departure,
    etcd::Revision,
    host::{Machine, Shared},
    leader_driver::LeaderDriver,
    memory::Memory,
    metrics::Counters,
    peer_client::PeerClient,
    records::RecordReplica,
    reports::Reports,
    slice_executor::SliceExecutor,
    store::ObjectStore,
    task_runner::TaskRunner,
};

/// This node's link to the leader. Spawn [`run`](Self::run) once. The other methods answer from
/// what the latest leader has said, or pass a request on to it.
pub(crate) struct Follower {
    spec: Arc<NodeSpec>,
    timeouts: Timeouts,
    runtime: Arc<dyn Runtime>,
    machine: Arc<dyn Machine>,
    memory: Arc<Memory>,
    counters: Arc<Counters>,
    departure: Arc<Departure>,
    store: Arc<ObjectStore>,
    peers: Arc<PeerClient>,
    slices: Arc<SliceExecutor>,
    tasks: Arc<TaskRunner>,
    records: Arc<RecordReplica>,
    driver: Arc<LeaderDriver>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The latest term that this node has served. It never goes back to an earlier one.
    term: Term,
    /// The leader, while this node is in a session.
    leader: Option<Peer>,
    /// The users, as the latest leader gave them.
    users: Option<Arc<Users>>,
    /// The withdrawals that were noted on this machine when the process began, or that a recovery has brought.
    withdrawals: Vec<Withdrawal>,
    /// Where to report to the leader that gave the users.
    reports: Option<Reports>,
    /// See [`rotamax_wire::AskReply::contacts`].
    contacts: Arc<[Arc<str>]>,
    /// Whether that leader gave everyone a quota.
    has_default_quota: bool,
    /// When the leader that gave the users was last heard in that session. They may have changed since.
    users_confirmed_at: Option<Duration>,
    /// Why this node cannot lead, if an operator must act. Clients get this error while there is no
    /// leader.
    obstacle: Option<Error>,
    /// Whether etcd has been seen to hold no records of another format or owner. Until then this node
    /// writes nothing to it, and joins no leader.
    has_checked_format: bool,
    /// How many requests this process has been given for a leader of its own.
    requests_for_own_leader: u64,
    own_address: OwnAddress,
}

/// Whom calls to this node's address reach. A cloned machine may advertise the address of the first.
#[derive(Clone, Copy, Default, PartialEq)]
enum OwnAddress {
    /// Nobody has answered. Some networks do not let a machine call its own public address, but the
    /// address may also be that of a node which is paused or down.
    #[default]
    Unanswered,
    ThisProcess,
    AnotherNode,
}

impl Follower {
    pub fn new(
        shared: &Shared,
        store: &Arc<ObjectStore>,
        peers: &Arc<PeerClient>,
        slices: &Arc<SliceExecutor>,
        tasks: Arc<TaskRunner>,
        records: &Arc<RecordReplica>,
        driver: &Arc<LeaderDriver>,
    ) -> Arc<Self> {
        Arc::new(Self {
            spec: shared.spec.clone(),
            timeouts: shared.timeouts,
            runtime: shared.runtime.clone(),
            machine: shared.machine.clone(),
            memory: shared.memory.clone(),
            counters: shared.counters.clone(),
            departure: shared.departure.clone(),
            store: store.clone(),
            peers: peers.clone(),
            slices: slices.clone(),
            tasks,
            records: records.clone(),
            driver: driver.clone(),
            state: Mutex::new(State {
                withdrawals: shared.machine.withdrawals(),
                ..State::default()
            }),
        })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// Follows one leader after another, and never returns.
    pub async fn run(self: Arc<Self>) {
        self.call_own_address().await;
        let (mut known, mut waiting_since) = (None, self.runtime.now());
        let (mut reported_term, mut logged_denial) = (0, None);
        loop {
            self.await_own_address().await;
            let found = self.find_or_become_leader().await;
            let reaches_etcd = found.is_ok();
            match found {
                Ok(found) => {
                    // A new leader has a whole cluster to let in, so it is given the full time.
                    if found != known {
                        waiting_since = self.runtime.now();
                    }
                    known = found;
                }
                Err(error)
                    if matches!(
                        error.kind,
                        ErrorKind::NeedsRecovery | ErrorKind::BadInput | ErrorKind::NoCapacity
                    ) =>
                {
                    known = None;
                    let before = self.state().obstacle.replace(error.clone());
                    if before.as_ref() != Some(&error) {
                        tracing::error!("this node cannot lead: {error}");
                    }
                    self.runtime.sleep(self.timeouts.heartbeat()).await;
                }
                // The last known leader is tried all the same, since only etcd may be out of reach.
                Err(error) => tracing::warn!("cannot reach etcd: {error}"),
            }
            if let Some((leader, term)) =
                known.as_ref().filter(|_| self.store.watchdog().check().is_ok())
            {
                match self.join(leader).await {
                    Ok(connection) => {
                        let Err(error) = self.keep_session(connection, leader).await;
                        tracing::warn!("the session with {} has ended: {error}", leader.name);
                        self.end_term_if_dead(leader, *term).await;
                        waiting_since = self.runtime.now();
                    }
                    // Another process has this node's name, which is no fault of the leader's.
                    Err(error) if error.kind == ErrorKind::Denied => {
                        if logged_denial.replace(error.clone()).as_ref() != Some(&error) {
                            tracing::error!("{} refuses this node: {error}", leader.name);
                        }
                        self.driver.abstain();
                        self.runtime.sleep(self.timeouts.heartbeat()).await;
                    }
                    Err(error) => {
                        // A refusal is reported at once. The leader may be the only node with its
                        // version of the protocol, and must then resign.
                        let is_refused = error.kind == ErrorKind::BadInput;
                        let has_waited =
                            self.runtime.now() > waiting_since + 2 * self.timeouts.failure_timeout;
                        // If etcd is out of reach, a report would only delay the next attempt.
                        let should_report =
                            reaches_etcd && *term > reported_term && (is_refused || has_waited);
                        if should_report && self.driver.report_unreachable(*term).await.is_ok() {
                            reported_term = *term;
                        }
                        if is_refused {
                            // If this fails, the next refusal brings another try.
                            let _ = self.records.announce_if_stranger().await;
                            tracing::error!("{} refuses this node: {error}", leader.name);
                            self.runtime.sleep(self.timeouts.failure_timeout).await;
                        } else {
                            tracing::debug!("cannot join {}: {error}", leader.name);
                        }
                    }
                }
            }
            // The pause is random, so that a thousand nodes do not all ask etcd at once.
            self.sleep_at_random(0.1, 0.6).await;
        }
    }

    /// Finds out whom calls to this node's address reach, and returns whether anyone has answered.
    async fn call_own_address(&self) -> bool {
        let before = self.state().requests_for_own_leader;
        let request = Ask::new(ListUsers).passed_on_for(Caller::Node);
        let call = self.peers.dialer().call(&*self.spec.peer.address, request);
        let is_answered = self.runtime.within(self.timeouts.failure_timeout, call).await.is_ok();
        let mut state = self.state();
        state.own_address = match state.requests_for_own_leader > before {
            true => OwnAddress::ThisProcess,
            false if is_answered => OwnAddress::AnotherNode,
            false => return false,
        };
        true
    }

    /// If another node has answered at this one's address, waits until calls to it come here. The leader
    /// would take this process for a restart of that one, and shut that one out.
    async fn await_own_address(&self) {
        let is_taken = || self.state().own_address == OwnAddress::AnotherNode;
        if is_taken() {
            tracing::error!(
                "another node answers at this one's address, {}, so this one does not join; give \
                 each its own --advertise and --name",
                self.spec.peer.address
            );
        }
        while is_taken() {
            self.runtime.sleep(self.timeouts.failure_timeout).await;
            self.call_own_address().await;
        }
    }

    /// Keeps calling this node's address if nobody has answered there yet, and fails once somebody
    /// does. The node must then make way for the other one, or tell the leader that there is none.
    async fn watch_own_address(&self) -> Result<Infallible> {
        while self.state().own_address == OwnAddress::Unanswered {
            self.runtime.sleep(self.timeouts.failure_timeout).await;
            if self.call_own_address().await {
                return Err(Error::unavailable("this node's address has begun to answer"));
            }
        }
        std::future::pending().await
    }

    /// Sleeps for at least `least_heartbeats`, and for up to `spread_heartbeats` more.
    async fn sleep_at_random(&self, least_heartbeats: f64, spread_heartbeats: f64) {
        let share = (self.runtime.random() % 1000) as f64 / 1000.0;
        let heartbeats = least_heartbeats + spread_heartbeats * share;
        self.runtime.sleep(self.timeouts.heartbeat().mul_f64(heartbeats)).await;
    }

    /// Ends the leader's term at once if its machine refuses connections, which shows that its
    /// process is gone. The cluster then need not wait for the etcd lease to expire.
    async fn end_term_if_dead(&self, leader: &Peer, term: Revision) {
        // A dying leader's sessions close a moment before its port does. The pause is random
        // because only the first node needs to act.
        self.sleep_at_random(0.05, 0.5).await;
        let still_leads =
            |found: Option<(Peer, Revision)>| found.is_some_and(|(_, now)| now == term);
        if self.peers.dialer().is_refused(&leader.address).await
            && self.driver.find_leader().await.is_ok_and(still_leads)
        {
            // If this fails, the term still ends when its etcd lease expires.
            let _ = self.driver.end_term(term).await;
        }
    }

    /// Returns the leader that etcd names. If there is none, this node stands for election.
    async fn find_or_become_leader(&self) -> Result<Option<(Peer, Revision)>> {
        if !self.state().has_checked_format {
            self.records.check_format().await?;
            self.records.check_owner().await?;
            self.state().has_checked_format = true;
        }
        let is_leading = self.driver.is_leading();
        match self.driver.find_leader().await? {
            // etcd names this node's previous process, so there is no need to wait for its lease.
            Some((leader, term)) if !is_leading && self.is_former_self(&leader).await => {
                self.driver.end_term(term).await?
            }
            None if !is_leading => {}
            found => {
                self.state().obstacle = None;
                return Ok(found);
            }
        }
        // etcd may have been emptied since the first check.
        self.records.check_owner().await?;
        self.records.check_alarm().await?;
        if self.driver.is_abstaining() || !self.driver.may_found_cluster().await? {
            return Ok(None);
        }
        // A full etcd refuses every campaign, and clients must be told so during each.
        self.state().obstacle.take_if(|it| it.kind != ErrorKind::NoCapacity);
        self.memory.set_lists(self.store.copy_count(), self.tasks.ingest_notes().listing_bytes());
        let won = self.driver.try_to_lead(|| self.tasks.release_all()).await?;
        self.state().obstacle = None;
        match won {
            Some(term) => Ok(Some((self.spec.peer.clone(), term))),
            None => self.driver.find_leader().await,
        }
    }

    /// Returns whether this leader is a process of this node that no longer leads, and not another
    /// that runs under the same name.
    async fn is_former_self(&self, leader: &Peer) -> bool {
        if leader.name != self.spec.peer.name {
            return false;
        }
        if leader.address != self.spec.peer.address {
            return self.peers.dialer().is_refused(&leader.address).await;
        }
        // This reaches the node itself, unless a cloned machine advertises the same address.
        let request = Ask::new(ListUsers).passed_on_for(Caller::Node);
        let answer = async { self.peers.dialer().call(leader, request).await?.response };
        self.runtime.within(self.timeouts.heartbeat(), answer).await.is_err()
    }
}
