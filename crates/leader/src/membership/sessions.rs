//! How members join, go down and are forgotten, and when a new leader has heard from enough of them.

use std::time::Duration;

use rotamax_base::{Digest, Error, Result};
use rotamax_wire::{BlockRun, NodeName, NodeSpec, Peer};

use super::{Member, Membership};
use crate::SessionId;

/// After a second process with a member's name has been refused, it is expected for this many failure timeouts.
const TIMEOUTS_FOR_A_NAMESAKE: u32 = 10;

impl Membership {
    // Joining and leaving.

    /// Adds a member that an earlier leader recorded. It counts as down until it joins.
    pub fn restore(&mut self, spec: NodeSpec) {
        self.members.insert(spec.peer.name.clone(), Member::new(spec, self.now));
    }

    /// Fails if another running process has this node's name.
    ///
    /// A node that has restarted replaces its former session at once, if it has the same address. If
    /// the replaced process then calls again, it was no former one. From another address, a node must
    /// wait until the session has ended or missed its heartbeats.
    pub fn check_name_is_free(&mut self, spec: &NodeSpec) -> Result<()> {
        let Peer { name, address } = &spec.peer;
        let member = self.get(name).filter(|it| it.session.is_some() && !it.is_suspected());
        let is_taken = match self.leader_incarnation.filter(|_| *name == self.leader) {
            Some(incarnation) => incarnation != spec.incarnation,
            None => member.is_some_and(|it| {
                it.spec.incarnation != spec.incarnation
                    && (it.spec.peer.address != *address || it.replaced == Some(spec.incarnation))
            }),
        };
        if !is_taken {
            return Ok(());
        }
        let other = member.map_or("the leader's address", |it| &it.spec.peer.address);
        let error = Error::denied(format!(
            "two running nodes are called {name}, one at {other} and this one at {address}; give \
             each its own --name"
        ));
        let until = self.now + TIMEOUTS_FOR_A_NAMESAKE * self.timeouts.failure_timeout;
        self.namesakes.insert(name.clone(), until);
        Err(error)
    }

    /// Notes that a node's new session has replaced that of this incarnation.
    pub fn note_replaced(&mut self, node: &NodeName, incarnation: u64) {
        self.get_mut(node).replaced = Some(incarnation);
    }

    /// Begins a node's session. The caller must first end any session that the node still has.
    /// `slice` is what the node says it has in memory.
    pub fn join(&mut self, session: SessionId, spec: NodeSpec, slice: Option<(Digest, BlockRun)>) {
        let name = spec.peer.name.clone();
        let member = Member { session: Some(session), slice, ..Member::new(spec, self.now) };
        self.members.insert(name.clone(), member);
        self.sessions.insert(session, name);
        self.last_join = self.now;
    }

    /// The node at the other end of a session, or `None` if the session has ended.
    pub fn node_of(&self, session: SessionId) -> Option<&NodeName> {
        self.sessions.get(&session)
    }

    /// Every open session, oldest first.
    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.sessions.keys().copied()
    }

    /// Makes a node available for work, once it has reported every copy on its disk.
    pub fn mark_up(&mut self, node: &NodeName) {
        self.get_mut(node).up = true;
        self.note_return(node);
        self.hash_ring.insert(&self.members[node].spec, self.members.values().map(|it| &it.spec));
        self.update_memories();
    }

    /// Ends a session, and returns its node, which is now down. Returns `None` if the session had
    /// ended already.
    pub fn leave(&mut self, session: SessionId) -> Option<NodeName> {
        let node = self.sessions.remove(&session)?;
        self.hash_ring.remove(&node);
        self.leaving.remove(&node);
        for member in self.members.values_mut() {
            member.link_failures.remove(&node);
        }
        let now = self.now;
        let member = self.get_mut(&node);
        *member = Member { metrics: member.metrics, ..Member::new(member.spec.clone(), now) };
        self.update_memories();
        Some(node)
    }

    /// Removes a member that is down, and returns whether it was a member.
    pub fn forget(&mut self, node: &NodeName) -> Result<bool> {
        if self.get(node).is_some_and(|member| member.session.is_some()) {
            return Err(Error::bad_input(format!(
                "{node} is up, so it cannot be forgotten; stop it first"
            )));
        }
        self.namesakes.remove(node);
        Ok(self.members.remove(node).is_some())
    }

    /// The members that have been down for so long that they should be forgotten.
    pub fn long_gone(&self) -> Vec<NodeName> {
        let is_long_gone = |member: &&Member| {
            member.session.is_none() && self.now >= member.down_since + self.timeouts.forget
        };
        self.iter().filter(is_long_gone).map(Member::name).cloned().collect()
    }

    // The time just after an election.

    /// Whether the nodes have had time to find this leader. Until then, a node that seems to be
    /// down may be up, so no job is admitted and no object is taken to be lost.
    pub fn is_settled(&self) -> bool {
        self.is_settled
    }

    /// Makes the leader wait this long before it settles, even if every member has joined.
    pub fn wait_for_newer_nodes(&mut self, wait: Duration) {
        self.wait_for_newer_nodes = wait;
    }

    pub fn awaits_newer_nodes(&self) -> bool {
        self.now < self.elected_at + self.wait_for_newer_nodes
    }

    /// Becomes settled if the missing members have been waited for long enough. A single missing
    /// node is probably the previous leader, whose failure caused the election, so that wait is short.
    /// Nor do the members count that were [away already](Self::expect_away).
    pub fn settle_if_due(&mut self) {
        if self.is_settled {
            return;
        }
        let wait = match self.iter().filter(|it| !it.up && self.is_expected(it.name())).count() {
            0 if self.up_count() == self.len() => Duration::ZERO,
            0 | 1 => self.timeouts.heartbeat(),
            _ => self.timeouts.repair_delay(),
        };
        let wait = wait.max(self.wait_for_newer_nodes);
        self.is_settled = self.up_count() > 0 && self.now >= self.elected_at + wait;
    }

    /// Whether at least half of the members are up, and no node has joined for two heartbeats.
    pub fn have_most_joined(&self) -> bool {
        2 * self.up_count() >= self.len()
            && self.now >= self.last_join + 2 * self.timeouts.heartbeat()
    }
}
