//! Decides who leads, and when a leader should give way.
//!
//! The leader is whoever created the leader key, and its term comes from the revision at which it
//! did. The key's etcd lease only says when to hold another election. Safety comes from comparing
//! the term in every transaction, so it does not depend on clocks, or on a leader noticing that its
//! lease has expired.

use std::{convert::Infallible, sync::Mutex, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use rotamax_base::{Error, Result};
use rotamax_leader::MembershipSummary;
use rotamax_runtime::{Compare, LeaseId, Operation, Transaction};
use rotamax_wire::{Peer, Summon, record::LeaderMemory};

use super::LeaderDriver;
use crate::{
    etcd::{
        ALARM_KEY, Fence, LEADER_KEY, LEADER_MEMORY_KEY, Revision, UNREACHED_PREFIX, number, put,
        read_records,
    },
    records::Records,
};

const PAUSE_BETWEEN_SUMMONS: Duration = Duration::from_millis(1);

/// What the winner of an election needs in order to lead.
pub(super) struct ElectionResult {
    pub fence: Fence,
    pub lease: LeaseId,
    pub records: Records,
}

/// Returns a condition that holds while the leader of this term has the leader key. With a term of
/// zero, it holds while there is no leader.
fn leads(term: Revision) -> Compare {
    Compare::CreatedAt { key: LEADER_KEY.to_owned(), revision: term }
}

impl LeaderDriver {
    /// Returns the leader that etcd names, and the revision at which it won. The answer may be out
    /// of date.
    pub async fn find_leader(&self) -> Result<Option<(Peer, Revision)>> {
        let Some(found) = self.etcd.peek(LEADER_KEY).await?.pop() else { return Ok(None) };
        Ok(Some((serde_json::from_slice(&found.value).map_err(Error::damaged)?, found.created_at)))
    }

    /// Returns what the last leader said that the next one needs. A record that cannot be read is
    /// ignored here, and is reported by the node that wins.
    pub(super) async fn needed_memory(&self) -> Result<LeaderMemory> {
        let found = self.etcd.peek(LEADER_MEMORY_KEY).await?.pop();
        Ok(found.and_then(|it| serde_json::from_slice(&it.value).ok()).unwrap_or_default())
    }

    /// Tries to create the leader key, and returns `None` if there is a leader or an alarm. The
    /// winning transaction also reads the records, so they cannot be out of date.
    ///
    /// If reading them takes `overhead_bytes` from this node's tasks, the winner first frees that
    /// memory. It then reads them in a transaction that checks its term, which is as good. With
    /// `compresses`, it keeps their JSON compressed.
    pub(super) async fn campaign(
        &self,
        overhead_bytes: u64,
        compresses: bool,
        release_tasks: impl FnOnce(),
    ) -> Result<Option<ElectionResult>> {
        let lease = self.etcd.grant(self.timeouts.etcd_lease.as_secs_f64().ceil() as u64).await?;
        let value = serde_json::to_vec(&self.this_node).expect("a peer is plain data");
        let owner = self.runtime.random();
        let when = vec![leads(0), Compare::CreatedAt { key: ALARM_KEY.to_owned(), revision: 0 }];
        let mut then = vec![
            Operation::Put { key: LEADER_KEY.to_owned(), value, lease: Some(lease) },
            Fence::first_sequence(owner),
        ];
        then.extend(read_records().into_iter().filter(|_| overhead_bytes == 0));
        let win = async {
            let mut records = Records::default();
            let take = &mut |found| records.add_from_etcd(found, compresses);
            let mut verdict = self.etcd.transact_reading(Transaction { when, then }, take).await?;
            let fence = Fence::new(LEADER_KEY, verdict.revision, owner);
            if verdict.applied && overhead_bytes > 0 {
                release_tasks();
                self.make_room(overhead_bytes).await;
                let read = Transaction {
                    when: fence.is_held(),
                    then: read_records().into_iter().collect(),
                };
                verdict = self.etcd.transact_reading(read, take).await?;
            }
            Ok(verdict.applied.then_some(ElectionResult { fence, lease, records }))
        };
        // Reading many records can take longer than the lease lasts, so the lease is renewed
        // meanwhile. A node that loses has its answer before the first renewal.
        let renewals = async {
            self.runtime.sleep(self.timeouts.etcd_lease / 3).await;
            self.keep_lease(lease).await
        };
        tokio::select! {
            biased;
            won = win => won,
            ended = renewals => match ended? {},
        }
    }

    /// Takes this much memory from the node's tasks, and gives those that have been released a
    /// moment to stop.
    async fn make_room(&self, bytes: u64) {
        let deadline = self.runtime.now() + self.timeouts.failure_timeout;
        while !self.memory.set_leader_bytes(bytes) && self.runtime.now() < deadline {
            self.runtime.sleep(self.timeouts.heartbeat() / 16).await;
        }
    }

    /// Ends a term without waiting for its etcd lease to expire. It is safe for any node to do this
    /// at any time.
    pub async fn end_term(&self, term: Revision) -> Result<()> {
        let then = vec![Operation::Delete { key: LEADER_KEY.to_owned() }];
        self.etcd.transact(Transaction { when: vec![leads(term)], then }).await.map(drop)
    }

    /// Notes in etcd that this node cannot reach the leader of this term. See
    /// [`stay_reachable`](Self::stay_reachable).
    pub async fn report_unreachable(&self, term: Revision) -> Result<()> {
        let then = vec![put(format!("{UNREACHED_PREFIX}{}", self.this_node.name), number(term))];
        self.etcd.transact(Transaction { when: vec![leads(term)], then }).await.map(drop)
    }

    /// Returns how many nodes have reported that they can reach etcd but not this term's leader. In a state
    /// that takes many requests, so `counted` keeps the last count, with the revision up to which it holds.
    async fn unreachable_reports(
        &self,
        term: Revision,
        counted: &mut (Revision, usize),
    ) -> Result<usize> {
        let others_wrote_at = self.log_facts().map(|it| it.others_wrote_at);
        if others_wrote_at.is_none_or(|at| at > counted.0) {
            let reports = self.etcd.peek(UNREACHED_PREFIX).await?;
            let count = reports.iter().filter(|report| report.value == number(term)).count();
            *counted = (others_wrote_at.unwrap_or(term), count);
        }
        Ok(counted.1)
    }

    /// Tells these members who leads, and then waits until those that do not come should be told again.
    pub(super) async fn summon(&self, members: Vec<Peer>, revision: Revision) {
        let call = |(place, member): (u32, Peer)| async move {
            // Their handshakes must leave this thread time for the heartbeats.
            self.runtime.sleep(PAUSE_BETWEEN_SUMMONS * place).await;
            let summon = Summon { leader: self.this_node.clone(), revision };
            self.peers.dialer().connect(&member).await?.ask(summon).await?
        };
        // A leader that may have been replaced must not draw nodes away from its successor.
        if !self.state_is_silent_for(1) {
            FuturesUnordered::from_iter((0..).zip(members).map(call)).count().await;
        }
        self.runtime.sleep(self.timeouts.failure_timeout / 2).await;
    }

    /// Fails once another node has ended this term, which leaves the etcd lease alive. An idle
    /// leader makes no transaction that would tell it so, and its nodes would follow it for ever.
    pub(super) async fn watch_term(&self, term: Revision) -> Result<Infallible> {
        loop {
            self.runtime.sleep(self.timeouts.failure_timeout / 3).await;
            let Ok(found) = self.find_leader().await else { continue };
            if found.is_some_and(|(_, now)| now == term) {
                continue;
            }
            // That answer may be out of date, but a transaction that reads a key is not.
            let then = vec![Operation::Read { prefix: LEADER_KEY.to_owned() }];
            let verdict = self.etcd.transact(Transaction { when: vec![leads(term)], then }).await;
            if verdict.is_ok_and(|verdict| !verdict.applied) {
                // As when the lease is lost, a transaction in flight may still get its response.
                self.runtime.sleep(self.timeouts.heartbeat()).await;
                return Err(Error::fenced("another node has ended this term"));
            }
        }
    }

    /// Fails when this leader should resign because other nodes report that they cannot reach it.
    ///
    /// It resigns if more nodes report this than are in session with it. If exactly half of the
    /// nodes cannot reach it, it resigns only if a job needs their data. Otherwise the two halves
    /// would keep electing each other's nodes. Once it has been unable to run any job for a while,
    /// one report is enough.
    pub(super) async fn stay_reachable(
        &self,
        term: Revision,
        membership_summary: &Mutex<MembershipSummary>,
    ) -> Result<Infallible> {
        const FAILURE_TIMEOUTS_STALLED: u32 = 5;
        let (mut stalls, mut were_up, mut counted) = (0, usize::MAX, (term, 0));
        loop {
            self.runtime.sleep(self.timeouts.failure_timeout).await;
            let MembershipSummary { up, known, needs_the_rest, is_stalled } =
                *membership_summary.lock().unwrap();
            stalls = if is_stalled { stalls + 1 } else { 0 };
            let has_stalled = stalls >= FAILURE_TIMEOUTS_STALLED;
            let tolerated = if has_stalled { 0 } else { up.saturating_sub(needs_the_rest.into()) };
            let log = self.log_facts();
            // A crowd that is still coming in has only had to wait.
            let is_filling = log.is_some() && up > std::mem::replace(&mut were_up, up);
            // A run's first leader may never have heard of most of its machines.
            let known = known.max(log.filter(|it| it.is_of_run).map_or(0, |it| it.nodes as usize));
            // A new cluster's first leader knows of no other node, if none can call it.
            if (has_stalled || 2 * up <= known || !*self.has_been_called.lock().unwrap())
                && !is_filling
                && let Ok(reports) = self.unreachable_reports(term, &mut counted).await
                && reports > tolerated
            {
                self.abstain();
                return Err(Error::unavailable(format!(
                    "the leader resigns, because {reports} nodes cannot reach it and only {up} of \
                     {known} are in session"
                )));
            }
        }
    }
}
