//! Which nodes belong to the cluster, and how healthy each is.
//!
//! A node passes through these states:
//!
//! 1. It **joins** by opening a session, and starts to report the copies on its disk.
//! 2. It is **up** once it has reported them all. Only then is it given work.
//! 3. It is **down** once its session has ended, because the connection broke or was silent for the
//!    failure timeout. It stays a member, and may join again.
//! 4. It is **forgotten** when it has been down for a long time, or when an admin says so.
//!
//! A node that is up may be **leaving**. It can still be read from, but gets no slice and no new copy.
//!
//! Waiting for the failure timeout is slow, so the leader also avoids some nodes that are still up.
//! A node is **suspected** when it has missed a few heartbeats. It is **quarantined** while it is
//! suspected, and for a while after a failure has pointed to its disk or its link. Both only
//! steer work elsewhere. Correctness never depends on them.

mod member;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Index,
    sync::Arc,
    time::Duration,
};

use rotamax_base::{Digest, Error, ErrorKind, Result};
use rotamax_planner::{Overhead, task_budget_bytes};
use rotamax_wire::{
    BlockRun, Command, Failure, Leaving, NodeMetrics, NodeName, NodeSpec, Object, Peer, Timeouts,
    record::AbsentNode,
};

pub(crate) use self::member::Member;
use crate::{Action, SessionId, throughput::slow_links};

const SUSPECTED_AFTER_HEARTBEATS: u32 = 3;
/// Announcements of the nodes that are back are spaced this far apart for each session. Hundreds of
/// nodes that return together then cost each session a few messages, and not one for each.
const ANNOUNCEMENT_INTERVAL_PER_SESSION: Duration = Duration::from_micros(100);
/// A job's status names at most this many of the members that are down.
const MAX_NAMED_NODES: usize = 3;
/// The length of a quarantine, in failure timeouts.
const QUARANTINE_TIMEOUTS: u32 = 10;
/// After a second process with a member's name has been refused, it is expected for this many failure timeouts.
const TIMEOUTS_FOR_A_NAMESAKE: u32 = 10;
/// The leader's messages keep its machine busy once there are this many nodes for each core of it.
const NODES_PER_CORE_OF_A_BUSY_LEADER: usize = 32;
/// With this many nodes, the leader's state needs the memory that its own node's tasks would use.
const NODES_FOR_A_FULL_TIME_LEADER: usize = 100;

/// The members of the cluster, their sessions and their health.
///
/// The leader tells it of sessions and heartbeats. The code that runs jobs asks it which nodes can
/// take work, and calls [`blame`](Self::blame) when a task fails.
pub(crate) struct Membership {
    /// The node that this leader runs on.
    leader: NodeName,
    /// The incarnation of its process, if that is known.
    leader_incarnation: Option<u64>,
    leader_cores: u32,
    timeouts: Timeouts,
    now: Duration,
    members: BTreeMap<NodeName, Member>,
    /// The nodes that stopped being members only because time passed or another took their name,
    /// while something was missing that they may have. Nobody has said that their disks are gone.
    absent: BTreeSet<AbsentNode>,
    /// For each name that a second process may have, the time until which that is expected to call.
    namesakes: BTreeMap<NodeName, Duration>,
    sessions: BTreeMap<SessionId, NodeName>,
    /// The members that are up, ordered by the hashes of their names.
    hash_ring: Vec<NodeName>,
    /// The members that are leaving.
    leaving: BTreeSet<NodeName>,
    /// The nodes that their peers have been told to avoid, and have not yet been told are back.
    announced_suspects: BTreeSet<NodeName>,
    /// The nodes that are back, and whose peers are still to be told so.
    unannounced_returns: Vec<NodeName>,
    next_announcement_of_returns: Duration,
    next_heartbeat_check: Duration,
    elected_at: Duration,
    last_join: Duration,
    is_settled: bool,
    /// How long to wait for a node that may show that etcd has lost changes.
    wait_for_newer_nodes: Duration,
    overhead: Overhead,
    /// This is kept up to date, because computing it would visit every member.
    largest_task_bytes: u64,
    largest_object_bytes: u64,
}

/// Panics if the node is not a member. Use [`Membership::get`] for one that may have been forgotten.
impl Index<&NodeName> for Membership {
    type Output = Member;

    fn index(&self, node: &NodeName) -> &Member {
        &self.members[node]
    }
}

impl Membership {
    /// Returns an empty membership for a leader that was elected at `now` on the node `leader`.
    pub fn new(leader: NodeName, timeouts: Timeouts, now: Duration) -> Self {
        Self {
            leader,
            leader_incarnation: None,
            leader_cores: u32::MAX,
            timeouts,
            now,
            members: BTreeMap::new(),
            absent: BTreeSet::new(),
            namesakes: BTreeMap::new(),
            sessions: BTreeMap::new(),
            hash_ring: Vec::new(),
            leaving: BTreeSet::new(),
            announced_suspects: BTreeSet::new(),
            unannounced_returns: Vec::new(),
            next_announcement_of_returns: now,
            next_heartbeat_check: now,
            elected_at: now,
            last_join: now,
            is_settled: false,
            wait_for_newer_nodes: Duration::ZERO,
            overhead: Overhead::default(),
            largest_task_bytes: 0,
            largest_object_bytes: 0,
        }
    }

    pub fn set_time(&mut self, now: Duration) {
        self.now = now;
    }

    // Looking members up.

    pub fn get(&self, node: &NodeName) -> Option<&Member> {
        self.members.get(node)
    }

    fn get_mut(&mut self, node: &NodeName) -> &mut Member {
        self.members.get_mut(node).expect("the node is a member")
    }

    /// Whether the node is a member, or is [absent](Self::absent).
    pub fn may_return(&self, node: &NodeName) -> bool {
        self.members.contains_key(node) || self.absent.iter().any(|it| it.name == *node)
    }

    /// The former members that may yet come back with copies which no member has.
    pub fn absent(&self) -> &BTreeSet<AbsentNode> {
        &self.absent
    }

    /// If a node is absent, what to add to the name of something that no member has.
    pub fn advice_on_absent(&self) -> Option<String> {
        let name = self.absent.first()?.label();
        Some(format!(
            ", such as {name}, which is no longer a member. Start it, or run `rotamax cluster forget \
             {name} --force` if it is gone for good"
        ))
    }

    pub fn set_absent(&mut self, nodes: BTreeSet<AbsentNode>) {
        self.absent = nodes;
    }

    /// The name of a member that may not be the only running process of that name, if there is one.
    /// The other process has another disk, so it may have copies which no member has.
    pub fn namesake(&self) -> Option<&NodeName> {
        self.namesakes.iter().find(|(_, until)| self.now < **until).map(|(name, _)| name)
    }

    /// Whether a disk that belongs to no member may yet come back.
    pub fn may_gain_a_disk(&self) -> bool {
        !self.absent.is_empty() || self.namesake().is_some()
    }

    /// Every member, up or down, in the order of their names.
    pub fn iter(&self) -> impl Iterator<Item = &Member> + Clone {
        self.members.values()
    }

    /// The names of all the members, in order.
    pub fn names(&self) -> impl Iterator<Item = &NodeName> {
        self.members.keys()
    }

    /// The number of members, up or down.
    pub fn len(&self) -> usize {
        self.members.len()
    }

    /// The members that are up, in the order of their names.
    pub fn up(&self) -> impl Iterator<Item = &Member> + Clone {
        self.iter().filter(|member| member.up)
    }

    /// The members that are up and are not leaving, in the order of their names.
    pub fn staying(&self) -> impl Iterator<Item = &Member> + Clone {
        self.up().filter(|member| member.leaving.is_none())
    }

    pub fn set_leaving(&mut self, node: &NodeName, leaving: Option<Leaving>) {
        self.get_mut(node).leaving = leaving;
        self.leaving.retain(|other| other != node);
        self.leaving.extend(leaving.map(|_| node.clone()));
    }

    pub fn up_count(&self) -> usize {
        self.hash_ring.len()
    }

    pub fn is_up(&self, node: &NodeName) -> bool {
        self.get(node).is_some_and(|member| member.up)
    }

    /// Whether every node that the cluster knows is up. One that is leaving is as good as down.
    pub fn are_all_up(&self) -> bool {
        self.up_count() == self.len() && self.leaving.is_empty()
    }

    /// Names the members that are down, for the end of a sentence about a lack of nodes. It is empty
    /// if there are none. Such a node may be running, and have lost only its link to the leader.
    pub fn note_on_those_down(&self) -> String {
        let down = Vec::from_iter(self.iter().filter(|it| !it.up).map(|it| &**it.name()));
        let (named, others) = down.split_at(down.len().min(MAX_NAMED_NODES));
        let others = match (named.len(), others.len()) {
            (0, _) => return String::new(),
            (_, 0) => String::new(),
            (_, count) => format!(" and {count} more"),
        };
        format!(" (the leader, {}, does not hear from {}{others})", self.leader, named.join(", "))
    }

    /// The node that this leader runs on.
    pub fn leader(&self) -> &NodeName {
        &self.leader
    }

    /// Whether `node` leads so large a cluster that it should get work only as a last resort. Such
    /// a leader is busy enough to slow a job down, and its state needs the memory that tasks would use.
    pub fn is_full_time_leader(&self, node: &NodeName) -> bool {
        let busy_from = || NODES_PER_CORE_OF_A_BUSY_LEADER * self.leader_cores as usize;
        *node == self.leader && self.up_count() >= busy_from().min(NODES_FOR_A_FULL_TIME_LEADER)
    }

    pub fn elected_at(&self) -> Duration {
        self.elected_at
    }

    pub fn set_leader_cores(&mut self, cores: u32) {
        self.leader_cores = cores;
    }

    pub fn set_leader_incarnation(&mut self, incarnation: u64) {
        self.leader_incarnation = Some(incarnation);
    }

    // The hash ring.

    /// The nodes that are up, in a circular order that is unrelated to their names. A node's copies
    /// go to the few nodes that follow it, so that few pairs of nodes hold the only copies of anything.
    pub fn hash_ring(&self) -> &[NodeName] {
        &self.hash_ring
    }

    /// The node's index in the hash ring. If it is not up, the error is the index that it would have.
    pub fn place_in_hash_ring(&self, node: &NodeName) -> Result<usize, usize> {
        let key = |name: &NodeName| Digest::of(name.as_bytes());
        self.hash_ring.binary_search_by_key(&key(node), key)
    }

    /// The node that comes before this one on the hash ring.
    pub fn predecessor(&self, node: &NodeName) -> Option<&NodeName> {
        let (Ok(place) | Err(place)) = self.place_in_hash_ring(node);
        self.hash_ring[..place].last().or(self.hash_ring.last())
    }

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
        if let Err(place) = self.place_in_hash_ring(node) {
            self.hash_ring.insert(place, node.clone());
        }
        self.update_memories();
    }

    /// Ends a session, and returns its node, which is now down. Returns `None` if the session had
    /// ended already.
    pub fn leave(&mut self, session: SessionId) -> Option<NodeName> {
        let node = self.sessions.remove(&session)?;
        self.hash_ring.retain(|other| *other != node);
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

    /// Becomes settled if the missing members have been waited for long enough. A single missing
    /// node is probably the previous leader, whose failure caused the election, so that wait is short.
    pub fn settle_if_due(&mut self) {
        let wait = match self.len() - self.up_count() {
            0 => Duration::ZERO,
            1 => self.timeouts.heartbeat(),
            _ => self.timeouts.repair_delay(),
        };
        let wait = wait.max(self.wait_for_newer_nodes);
        self.is_settled |= self.up_count() > 0 && self.now >= self.elected_at + wait;
    }

    /// Whether at least half of the members are up, and no node has joined for two heartbeats.
    pub fn have_most_joined(&self) -> bool {
        2 * self.up_count() >= self.len()
            && self.now >= self.last_join + 2 * self.timeouts.heartbeat()
    }

    // Heartbeats and suspicion.

    /// Records what a node's clock shows now.
    pub fn note_clock(&mut self, node: &NodeName, unix_time: Duration) {
        self.get_mut(node).clock_origin = Some(unix_time.saturating_sub(self.now));
    }

    /// Records a heartbeat, and returns whether it has cleared a suspicion.
    pub fn heartbeat(&mut self, node: &NodeName, metrics: NodeMetrics) -> bool {
        let now = self.now;
        let member = self.get_mut(node);
        if let Some((before, then)) = member.metrics.replace((metrics, now)) {
            member.moving_average.observe(&before, &metrics, (now - then).as_secs_f64());
        }
        let was_suspected = member.suspected_since.take().is_some();
        if was_suspected {
            member.cleared_at = Some(now);
        }
        self.note_return(node);
        was_suspected
    }

    /// Suspects the nodes that have missed several heartbeats, and tells the other nodes to give up
    /// their transfers with them. It also tells them which nodes are back. Returns whether there is
    /// a new suspect.
    ///
    /// Call it after each batch of events. It looks at the members four times a heartbeat.
    pub fn find_suspected_nodes(&mut self, actions: &mut Vec<Action>) -> bool {
        let (now, limit) = (self.now, self.silence_limit());
        if now >= self.next_announcement_of_returns {
            self.announce_returns(actions);
        }
        if now < self.next_heartbeat_check {
            return false;
        }
        self.next_heartbeat_check = now + self.timeouts.heartbeat() / 4;
        let silent = self.up().filter(|member| member.is_silent(now, limit));
        // If most nodes seem silent, it is more likely that the leader itself has been held up.
        if 2 * silent.clone().count() > self.up_count() {
            return false;
        }
        let new_suspects: Arc<[NodeName]> =
            silent.filter(|it| !it.is_suspected()).map(Member::name).cloned().collect();
        if new_suspects.is_empty() {
            return false;
        }
        // A node's earlier return must not be announced after this suspicion.
        self.announce_returns(actions);
        for node in new_suspects.iter() {
            tracing::warn!("{node} has missed its heartbeats");
            self.get_mut(node).suspected_since = Some(now);
            self.announced_suspects.insert(node.clone());
        }
        let sessions = self.iter().filter(|it| !it.is_suspected()).filter_map(|it| it.session);
        let warning = Command::PeersAreSuspected(new_suspects);
        actions.extend(sessions.map(|session| Action::Command(session, warning.clone())));
        true
    }

    fn silence_limit(&self) -> Duration {
        SUSPECTED_AFTER_HEARTBEATS * self.timeouts.heartbeat()
    }

    /// Notes that the nodes must hear that `node` is back, if they were told that it was suspected.
    fn note_return(&mut self, node: &NodeName) {
        self.unannounced_returns.extend(self.announced_suspects.take(node));
    }

    /// Sends every session one list, which they all share, of the nodes that are back.
    fn announce_returns(&mut self, actions: &mut Vec<Action>) {
        if self.unannounced_returns.is_empty() {
            return;
        }
        let news = Command::PeersAreBack(self.unannounced_returns.drain(..).collect());
        actions.extend(self.sessions().map(|session| Action::Command(session, news.clone())));
        self.next_announcement_of_returns =
            self.now + ANNOUNCEMENT_INTERVAL_PER_SESSION * self.sessions.len() as u32;
    }

    /// Marks the members whose links have lately been much slower than the others', or are known to be.
    pub fn find_slow_links(&mut self, is_known: impl Fn(&NodeName) -> bool) {
        let averages = Vec::from_iter(self.iter().map(|it| (&it.moving_average, it.spec.threads)));
        let are_slow = slow_links(&averages);
        for (member, is_slow) in self.members.values_mut().zip(are_slow) {
            member.has_slow_link = is_slow || is_known(member.name());
        }
    }

    // Quarantine.

    /// Whether the member should get work only if no other node can do it.
    pub fn is_quarantined(&self, member: &Member) -> bool {
        self.is_unreliable(member) || self.lags(member)
    }

    /// See [`Self::note_laggard`].
    pub fn lags(&self, member: &Member) -> bool {
        member.lags_until > self.now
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

    // Memory.

    /// The most memory that a node which is up can give one task.
    pub fn largest_task_bytes(&self) -> u64 {
        self.largest_task_bytes
    }

    /// Sets how much of the nodes' memory the metadata takes, and allows for the copies that each has now.
    pub fn set_overhead(&mut self, overhead: Overhead) {
        self.overhead = overhead;
        self.update_memories();
    }

    pub fn overhead(&self) -> Overhead {
        self.overhead
    }

    fn update_memories(&mut self) {
        for (name, member) in &mut self.members {
            let bytes = self.overhead.bytes_on(*name == self.leader)
                + self.overhead.excess_bytes(member.copies);
            member.memory_bytes = member.spec.memory_bytes.saturating_sub(bytes);
        }
        let largest = self.up().map(|member| member.memory_bytes).max();
        self.largest_task_bytes = task_budget_bytes(largest.unwrap_or(0));
    }

    /// The most memory that any member can give one task, counting those that are down. Copies
    /// beyond a member's share are left out, because they may be garbage.
    pub fn largest_known_task_bytes(&self) -> u64 {
        let overhead = |it: &Member| self.overhead.bytes_on(*it.name() == self.leader);
        let memories = self.iter().map(|it| it.spec.memory_bytes.saturating_sub(overhead(it)));
        task_budget_bytes(memories.max().unwrap_or(0))
    }

    /// The `--memory` of the largest member, up or down.
    pub fn largest_memory_bytes(&self) -> u64 {
        self.iter().map(|it| it.spec.memory_bytes).max().unwrap_or(0)
    }

    /// Records which example blocks a node has in memory, for the job with this schedule.
    pub fn set_slice(&mut self, node: &NodeName, schedule: Object, blocks: Option<BlockRun>) {
        self.get_mut(node).slice = blocks.map(|blocks| (schedule.digest, blocks));
    }

    // Disks.

    /// Counts new copies towards a node's disk space.
    pub fn add_stored_bytes(&mut self, node: &NodeName, bytes: u64) {
        let member = self.get_mut(node);
        member.stored_bytes += bytes;
        member.incoming_bytes = member.incoming_bytes.saturating_sub(bytes);
    }

    /// Notes how many copies a node has gained, and how many it has lost.
    pub fn count_copies(&mut self, node: &NodeName, gained: usize, lost: usize) {
        let member = self.get_mut(node);
        member.copies = (member.copies + gained as u64).saturating_sub(lost as u64);
    }

    /// Notes that a task has been told to save about this much on a node.
    pub fn add_incoming_bytes(&mut self, node: &NodeName, bytes: u64) {
        let member = self.get_mut(node);
        member.incoming_bytes = member.incoming_bytes.saturating_add(bytes);
    }

    /// Halves what is expected to arrive on each node. Call it at each review, because saves fail,
    /// go elsewhere, or are smaller than expected.
    pub fn age_incoming_bytes(&mut self) {
        self.members.values_mut().for_each(|member| member.incoming_bytes /= 2);
    }

    /// Stops counting copies that a node has lost, or has been told to remove.
    pub fn subtract_stored_bytes(&mut self, node: &NodeName, bytes: u64) {
        self.get_mut(node).stored_bytes -= bytes;
    }

    /// Sets the size of the largest object that the running jobs save. A disk that has no space for
    /// such an object is crowded.
    pub fn set_largest_object_bytes(&mut self, bytes: u64) {
        self.largest_object_bytes = bytes;
    }

    /// How much more the member's disk can take before it is crowded.
    pub fn spare_disk_bytes(&self, member: &Member) -> u64 {
        let reserve = (member.spec.disk_bytes / 32).max(self.largest_object_bytes);
        member.free_disk_bytes().saturating_sub(reserve)
    }

    /// Whether the member's disk is so nearly full that copies should be moved off it.
    pub fn is_crowded(&self, member: &Member) -> bool {
        self.spare_disk_bytes(member) == 0
    }

    /// Whether every disk is under half full, so that it may keep copies that no job has reserved.
    pub fn has_disk_to_spare(&self) -> bool {
        self.up().all(|member| member.stored_bytes < member.spec.disk_bytes / 2)
    }

    /// Whether objects can be saved with one copy more than `replicas`. A small cluster never does
    /// that, because each of its nodes already has a large share of the writes.
    pub fn can_spare_a_copy(&self, replicas: u8) -> bool {
        let hosts = BTreeSet::from_iter(self.staying().map(|member| &member.spec.host));
        hosts.len() >= 8 * usize::from(replicas) && self.has_disk_to_spare()
    }
}
