//! The nodes that have kept many others waiting during ingest.
//!
//! In an exchange every node reads from every other, so one slow link slows them all alike, and their
//! own rates cannot show whose it is. But each step can tell which of its peers it is waiting for.

use std::{collections::BTreeMap, time::Duration};

use rotamax_wire::{NodeName, Timeouts};

use crate::{membership::Membership, tasks::Tasks};

/// A node is slow once half of those that are running steps have said so, within these limits.
const FEWEST_WITNESSES: usize = 2;
const MOST_WITNESSES: usize = 8;
/// It then counts as slow for this many failure timeouts.
const SLOW_FOR_TIMEOUTS: u32 = 40;
/// If more than one node in this many seems slow, the others could not make up for them.
const NODES_FOR_A_SLOW_ONE: usize = 4;

#[derive(Default)]
pub(crate) struct SlowPeers {
    /// For each node, the others that have lately waited for it, and when.
    witnesses: BTreeMap<NodeName, BTreeMap<NodeName, Duration>>,
    slow_until: BTreeMap<NodeName, Duration>,
}

impl SlowPeers {
    pub fn is_empty(&self) -> bool {
        self.slow_until.is_empty()
    }

    pub fn contains(&self, node: &NodeName) -> bool {
        self.slow_until.contains_key(node)
    }

    /// Notes that `witness` has been kept waiting by `peer`. Returns whether that makes the peer slow.
    pub fn note(
        &mut self,
        (members, tasks): (&Membership, &Tasks),
        (witness, peer): (&NodeName, NodeName),
        now: Duration,
        timeouts: Timeouts,
    ) -> bool {
        // A node that has been silent altogether was paused, and its link may be sound.
        let was_silent = members.get(&peer).is_none_or(|it| {
            !it.up
                || it.is_suspected()
                || it.cleared_at.is_some_and(|at| now < at + timeouts.failure_timeout)
        });
        if was_silent
            || self.contains(&peer)
            || self.slow_until.len() >= members.up_count() / NODES_FOR_A_SLOW_ONE
        {
            return false;
        }
        let witnesses = self.witnesses.entry(peer.clone()).or_default();
        witnesses.insert(witness.clone(), now);
        let busy = members.up().filter(|member| tasks.ingest_steps(member) > 0).count();
        let is_slow = witnesses.len() >= (busy / 2).clamp(FEWEST_WITNESSES, MOST_WITNESSES);
        if is_slow {
            tracing::warn!(
                "moving ingest's work off {peer}, whose link is keeping the other nodes waiting"
            );
            self.slow_until.insert(peer, now + SLOW_FOR_TIMEOUTS * timeouts.failure_timeout);
        }
        is_slow
    }

    /// Forgets a node that has gone down, which explains why it did not answer.
    pub fn forget(&mut self, node: &NodeName) {
        self.witnesses.remove(node);
        self.slow_until.remove(node);
    }

    /// Forgets what is too old. Call it at each review.
    pub fn expire(&mut self, now: Duration, timeouts: Timeouts) {
        self.slow_until.retain(|_, until| now < *until);
        self.witnesses.retain(|_, witnesses| {
            witnesses.retain(|_, at| now < *at + 2 * timeouts.failure_timeout);
            !witnesses.is_empty()
        });
    }
}
