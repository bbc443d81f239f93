//! Finds the leader, keeps a session with it, and carries out its commands.
//!
//! Every node follows, including the one that leads: it joins its own leader over the network, as
//! the others do. `search` finds the leader, at the pace that `looks` sets. `session` talks to it, and `requests`
//! judges callers by what it has said.

mod looks;
mod requests;
mod search;
mod session;
#[cfg(test)]
mod tests;

use std::{
    convert::Infallible,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use rotamax_base::{Caller, Error, Result};
use rotamax_runtime::Runtime;
use rotamax_wire::{Ask, ListUsers, NodeSpec, Peer, Term, Timeouts, Users, Withdrawal};
use tokio::sync::Notify;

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
    /// It is notified when a leader has called.
    summoned: Notify,
    /// It is notified when there is reason to look at the state out of turn.
    should_look: Notify,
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
    /// See [`rotamax_wire::Command::Crowd`].
    crowd: Option<u32>,
    /// The leader that has called since this node last looked, and the revision at which it won.
    summons: Option<(Peer, Revision)>,
    summoned_at: Option<Duration>,
    /// Why the last look at a state has failed, if it has.
    trouble_with_state: Option<Error>,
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
            summoned: Notify::new(),
            should_look: Notify::new(),
        })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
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
}
