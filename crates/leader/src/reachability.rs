//! Shuts out the nodes that reach the leader, but that most of their peers cannot call.
//!
//! Such a node's copies would count although nobody can read them, so they would never be made again. Once tasks
//! have failed on a node's links, a few other nodes call it in **rounds**. If it fails two in a row, its session is
//! ended, and it is down until it passes one.

use std::{collections::BTreeMap, time::Duration};

use rotamax_base::{Error, Result};
use rotamax_wire::{CallPeer, NodeName, NodeSpec};

use crate::{SessionId, cluster::Cluster, membership::Member, tasks::TaskHandle};

const CALLERS_IN_A_ROUND: usize = 7;
const ROUNDS_TO_FAIL: u32 = 2;
/// At most this many nodes that are still up are called at a time.
const MOST_SUSPECTS: usize = 16;

/// The nodes that are being called.
#[derive(Default)]
pub(crate) struct Reachability(BTreeMap<NodeName, Probe>);

struct Probe {
    incarnation: u64,
    calls: Vec<TaskHandle<CallPeer>>,
    next_round: Duration,
    failed_rounds: u32,
    is_shut_out: bool,
}

impl Reachability {
    /// Fails if this process is shut out.
    pub fn admit(&self, spec: &NodeSpec) -> Result<()> {
        match self.0.get(&spec.peer.name) {
            Some(probe) if probe.is_shut_out && probe.incarnation == spec.incarnation => {
                Err(Error::denied(format!(
                    "most other nodes cannot call this one at {}, so it is down until they can; check the \
                     firewall and its --advertise",
                    spec.peer.address
                )))
            }
            _ => Ok(()),
        }
    }

    /// Judges the rounds that have ended, and begins others. Returns the sessions to end.
    pub fn review(&mut self, cluster: &mut Cluster) -> Vec<SessionId> {
        self.0.retain(|node, probe| {
            let member = cluster.members.get(node);
            let is_same = |it: &Member| it.spec.incarnation == probe.incarnation;
            member.is_some_and(|it| is_same(it) && (it.up || probe.is_shut_out))
                && probe.judge(cluster)
        });
        self.add_suspects(cluster);
        let mut sessions = Vec::new();
        for (node, probe) in &mut self.0 {
            if probe.calls.is_empty() && cluster.now >= probe.next_round {
                probe.begin_round(cluster, node);
            }
            let members = &cluster.members;
            // If it is not a minority that cannot be called, the callers may be at fault.
            let leaves_most = 2 * (members.up_count() - sessions.len()) > members.len() + 2;
            if probe.failed_rounds >= ROUNDS_TO_FAIL && leaves_most && node != members.leader() {
                probe.is_shut_out = true;
                sessions.extend(members[node].session.inspect(|_| {
                    tracing::warn!("{node} reaches the leader, but most other nodes cannot call it")
                }));
            }
        }
        sessions
    }

    fn add_suspects(&mut self, cluster: &Cluster) {
        let has_failing_link = |member: &&Member| {
            let mut links = member.link_failures.values();
            links.any(|it| it.count > 1 && cluster.now < it.last + cluster.timeouts.failure_timeout)
        };
        let suspects = self.0.values().filter(|probe| !probe.is_shut_out).count();
        let new = cluster.members.up().filter(has_failing_link);
        let new = new.filter(|member| !self.0.contains_key(member.name()));
        for member in Vec::from_iter(new.take(MOST_SUSPECTS.saturating_sub(suspects))) {
            let probe = Probe {
                incarnation: member.spec.incarnation,
                calls: Vec::new(),
                next_round: cluster.now,
                failed_rounds: 0,
                is_shut_out: false,
            };
            self.0.insert(member.name().clone(), probe);
        }
    }
}

impl Probe {
    /// Takes in a round that has ended. Returns false once the node has passed one, and another would be due.
    fn judge(&mut self, cluster: &Cluster) -> bool {
        let results = || self.calls.iter().map(|call| cluster.tasks.poll(call));
        if !self.calls.is_empty() && !results().any(|it| matches!(it, Ok(None))) {
            let count =
                |reply| results().filter(|it| matches!(it, Ok(Some(it)) if *it == reply)).count();
            self.note_round(count(false) > count(true).max(1));
        }
        self.failed_rounds > 0 || !self.calls.is_empty() || cluster.now < self.next_round
    }

    fn note_round(&mut self, has_failed: bool) {
        self.calls.clear();
        self.failed_rounds = if has_failed { self.failed_rounds.saturating_add(1) } else { 0 };
        self.is_shut_out &= has_failed;
    }

    fn begin_round(&mut self, cluster: &mut Cluster, node: &NodeName) {
        let turn = cluster.next_hashed_turn();
        let (ring, peer) = (cluster.members.hash_ring(), cluster.members[node].spec.peer.clone());
        let (before, after) = ring.split_at(turn.checked_rem(ring.len()).unwrap_or(0));
        let others = after.iter().chain(before).filter(|&other| other != node);
        for caller in Vec::from_iter(others.take(CALLERS_IN_A_ROUND).cloned()) {
            self.calls.push(cluster.start(&caller, CallPeer { peer: peer.clone() }, 0));
        }
        if self.calls.is_empty() {
            self.note_round(false);
        }
        self.next_round = cluster.now + cluster.timeouts.failure_timeout;
    }
}
