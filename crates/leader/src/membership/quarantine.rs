//! Blames a task's failure on a disk or a link, and steers work away from it.

use std::time::Duration;

use rotamax_base::ErrorKind;
use rotamax_wire::{Failure, NodeName};

use super::{Member, Membership};

/// The length of a quarantine, in failure timeouts.
pub(super) const QUARANTINE_TIMEOUTS: u32 = 10;

/// A link is avoided until this many failure timeouts after its last failure.
const TIMEOUTS_OF_A_FAILED_LINK: u32 = 40;

impl Membership {
    /// Whether a transfer between these two members has failed lately, while both were up.
    pub fn has_failed_link(&self, one: &NodeName, other: &NodeName) -> bool {
        self.failures_of_link(one, other) > 0
    }

    /// Whether that has happened again, so that the link was not just busy.
    pub fn has_broken_link(&self, one: &NodeName, other: &NodeName) -> bool {
        self.failures_of_link(one, other) > 1
    }

    fn failures_of_link(&self, one: &NodeName, other: &NodeName) -> u32 {
        let memory = TIMEOUTS_OF_A_FAILED_LINK * self.timeouts.failure_timeout;
        let failures = self.get(one).and_then(|member| member.link_failures.get(other));
        failures.filter(|it| self.now < it.last + memory).map_or(0, |it| it.count)
    }

    /// Whether the member should get work only if no other node can do it.
    pub fn is_quarantined(&self, member: &Member) -> bool {
        self.is_unreliable(member) || self.lags(member)
    }

    /// Whether the member is sound, but much slower than the others.
    pub fn lags(&self, member: &Member) -> bool {
        member.lags_until > self.now || member.slowdown().is_some()
    }

    /// Quarantines a node that is sound, but much slower than the others.
    pub fn note_laggard(&mut self, node: &NodeName, time: Duration) {
        self.members.get_mut(node).into_iter().for_each(|it| it.lags_until = self.now + time);
    }

    /// Whether the member is quarantined for more than being slow.
    pub fn is_unreliable(&self, member: &Member) -> bool {
        member.quarantined_until > self.now || member.is_suspected() || member.leaving.is_some()
    }

    /// Whether the member is quarantined, and one of its links has failed.
    pub fn has_suspect_link(&self, member: &Member) -> bool {
        self.is_quarantined(member) && !member.link_failures.is_empty()
    }

    /// Works out which node's disk or link made a task fail on `node`, and quarantines it.
    /// Returns that node, or `None` if the failure does not point to any node that is up.
    pub fn blame(&mut self, node: &NodeName, failure: &Failure) -> Option<NodeName> {
        if !self.is_up(node) {
            return None;
        }
        let has_bad_disk = failure.error.kind == ErrorKind::Io
            || (failure.error.kind == ErrorKind::NoCapacity && failure.memory_bytes.is_none());
        let culprit = match &failure.peer {
            Some(peer) if peer != node && self.is_up(peer) => self.blame_link(node, peer)?,
            None if has_bad_disk => node,
            _ => return None,
        };
        tracing::warn!("quarantining {culprit}, after a task failed on {node}: {}", failure.error);
        self.quarantine(culprit);
        Some(culprit.clone())
    }

    /// Steers work and new copies away from a node for a while.
    pub fn quarantine(&mut self, node: &NodeName) {
        self.get_mut(node).quarantined_until =
            self.now + QUARANTINE_TIMEOUTS * self.timeouts.failure_timeout;
    }

    /// Pauses the removals on a node whose disk has refused one.
    pub fn note_failed_removal(&mut self, node: &NodeName) {
        self.get_mut(node).keeps_copies_until =
            self.now + QUARANTINE_TIMEOUTS * self.timeouts.failure_timeout;
    }

    /// Whether the node can be expected to remove a copy now. A suspected one might obey only much later.
    pub fn can_remove(&self, node: &NodeName) -> bool {
        !self[node].is_suspected() && self.now >= self[node].keeps_copies_until
    }

    /// Counts a failure of `node` to reach `peer`, and returns the end of the link to quarantine.
    ///
    /// A link's first failure quarantines neither end. It usually means that the peer has just died
    /// and the leader has not heard yet.
    fn blame_link<'a>(&mut self, node: &'a NodeName, peer: &'a NodeName) -> Option<&'a NodeName> {
        let (now, limit) = (self.now, self.silence_limit());
        // Transfers that were under way together fail together, so they count as one failure.
        let earlier = self[node].link_failures.get(peer);
        let is_repeat = earlier.is_some_and(|it| now < it.last + self.timeouts.heartbeat());
        // If the leader has not been hearing from one end either, the link is not the cause.
        let was_silent = |member: &Member| {
            member.is_silent(now, limit) || member.cleared_at.is_some_and(|at| now < at + limit)
        };
        if is_repeat || was_silent(&self[peer]) || was_silent(&self[node]) {
            return None;
        }
        for (one, other) in [(peer, node), (node, peer)] {
            let failures = self.get_mut(one).link_failures.entry(other.clone()).or_default();
            (failures.count, failures.last) = (failures.count + 1, now);
        }
        // The end with more failed links is blamed, and at a tie the peer. But if the peer is
        // quarantined already and that has not helped, then it may have been the wrong end.
        let bad_links = |name| self[name].link_failures.len();
        let blames_node = bad_links(node) > bad_links(peer)
            || (bad_links(node) == bad_links(peer) && self.is_quarantined(&self[peer]));
        (self[node].link_failures[peer].count > 1).then_some(if blames_node { node } else { peer })
    }
}
