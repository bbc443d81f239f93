//! The leader's picture of the nodes, their copies and their tasks: what jobs are run on.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rotamax_base::{Digest, ErrorKind, JobScope};
use rotamax_planner::task_budget_bytes;
use rotamax_wire::{Command, FencingToken, NodeName, StoredCopy, Task, Term, Timeouts};

use crate::{
    Action, SessionId,
    fencing::{Fault, FencingTokens, TaskAssignment, TaskHandle},
    health::oversized_task,
    log::Log,
    members::Member,
    replicas::Replicas,
    uploads::Uploads,
};

const SUSPECTED_AFTER_HEARTBEATS: u32 = 3;
const NODES_FOR_A_FULL_TIME_LEADER: usize = 100;

pub(crate) struct Cluster {
    /// The node that the leader runs on.
    pub leader: NodeName,
    pub now: Duration,
    /// The time since 1970 at which `now` was zero.
    pub unix_time_at_zero: Duration,
    pub timeouts: Timeouts,
    /// False just after an election, while nodes that are up may not have been heard from yet.
    pub settled: bool,
    pub members: BTreeMap<NodeName, Member>,
    /// The members that are up, in an order unrelated to their names. A node's copies go to the
    /// few that follow it, so that few pairs of nodes hold the only copies of anything.
    pub hash_ring: Vec<NodeName>,
    /// The most memory that any of them can give one task.
    pub largest_task_bytes: u64,
    /// Of those that the jobs at work are saving.
    pub largest_object_bytes: u64,
    pub replicas: Replicas,
    /// Copies being made, by object and receiver.
    pub copying: BTreeMap<Digest, BTreeMap<NodeName, TaskHandle>>,
    /// Since when each wanted object has had too few copies.
    pub short_since: BTreeMap<Digest, Duration>,
    /// Rises whenever an object may have lost its last copy.
    pub copies_lost: u64,
    pub uploads: Uploads,
    /// The nodes that the others have been told are suspected, and not yet that they are back.
    warned_of: BTreeSet<NodeName>,
    pub tokens: FencingTokens,
    pub log: Log,
    pub actions: Vec<Action>,
    /// Advances with every choice among equals, so that a retry chooses differently.
    pub turn: usize,
}

impl Cluster {
    pub fn new(leader: NodeName, term: Term, timeouts: Timeouts, now: Duration) -> Self {
        Self {
            leader,
            now,
            unix_time_at_zero: Duration::ZERO,
            timeouts,
            settled: false,
            members: BTreeMap::new(),
            hash_ring: Vec::new(),
            largest_task_bytes: 0,
            largest_object_bytes: 0,
            replicas: Replicas::default(),
            copying: BTreeMap::new(),
            short_since: BTreeMap::new(),
            copies_lost: 0,
            uploads: Uploads::default(),
            warned_of: BTreeSet::new(),
            tokens: FencingTokens::new(term),
            log: Log::default(),
            actions: Vec::new(),
            turn: 0,
        }
    }

    pub fn up(&self) -> impl Iterator<Item = &Member> + Clone {
        self.members.values().filter(|member| member.up)
    }

    /// The most memory that any member can give one task, even one that is down now.
    pub fn largest_known_task_bytes(&self) -> u64 {
        task_budget_bytes(self.members.values().map(|it| it.spec.memory_bytes).max().unwrap_or(0))
    }

    pub fn is_up(&self, node: &NodeName) -> bool {
        self.members.get(node).is_some_and(|member| member.up)
    }

    /// Whether this node leads so large a cluster that it gets work only if no other node can do it.
    /// It is busy enough to hold a job back, and its state has outgrown the memory that tasks leave.
    pub fn is_full_time_leader(&self, node: &NodeName) -> bool {
        self.hash_ring.len() >= NODES_FOR_A_FULL_TIME_LEADER && *node == self.leader
    }

    /// Whole seconds since 1970, by this leader's clock.
    pub fn unix_seconds(&self) -> u64 {
        (self.unix_time_at_zero + self.now).as_secs()
    }

    pub fn is_quarantined(&self, member: &Member) -> bool {
        member.quarantined_until > self.now || member.is_suspected()
    }

    /// It is quarantined, and has failed to reach a peer or to be reached by one.
    pub fn has_suspect_link(&self, member: &Member) -> bool {
        self.is_quarantined(member) && !member.link_failures.is_empty()
    }

    /// What it can take before it is crowded.
    pub fn spare_disk_bytes(&self, member: &Member) -> u64 {
        let reserve = (member.spec.disk_bytes / 32).max(self.largest_object_bytes);
        member.free_disk_bytes().saturating_sub(reserve)
    }

    pub fn is_crowded(&self, member: &Member) -> bool {
        self.spare_disk_bytes(member) == 0
    }

    pub fn member_mut(&mut self, node: &NodeName) -> &mut Member {
        self.members.get_mut(node).expect("only members are given work")
    }

    pub fn next_turn(&mut self) -> usize {
        self.turn += 1;
        self.turn
    }

    /// Gives a task to a node that is up. The task belongs to the job of the current [`JobScope`].
    pub fn start(&mut self, node: &NodeName, task: Task, memory_bytes: u64) -> TaskHandle {
        // Releases go first, so that the node has freed their memory when it reads this.
        self.release_retired();
        self.release_held_back(node);
        let is_ingest = matches!(task, Task::Ingest { .. });
        let has_mass = matches!(task, Task::Open(_));
        let member = self.member_mut(node);
        let session = member.session.expect("the node is up");
        member.assigned_bytes += memory_bytes;
        member.ingest_tasks += u32::from(is_ingest);
        member.ingest_bytes += u64::from(is_ingest) * memory_bytes;
        let handle = self.tokens.issue(Some(TaskAssignment {
            node: node.clone(),
            session,
            memory_bytes,
            is_ingest,
            has_mass,
        }));
        tracing::debug!(target: "tasks", "{} starts on {node}: {}", handle.token, task.name());
        let job = JobScope::current().job();
        let command =
            Command::Start(handle.token, job, Box::new(oversized_task(job).unwrap_or(task)));
        self.actions.push(Action::Command(session, command));
        handle
    }

    /// Marks the nodes that have missed several heartbeats, and warns the others of them. They are
    /// worked round from then on, well before they are taken to be down. True if any is new.
    pub fn find_suspected_nodes(&mut self) -> bool {
        let (now, limit) = (self.now, SUSPECTED_AFTER_HEARTBEATS * self.timeouts.heartbeat());
        let is_silent = |it: &&Member| it.metrics.is_some_and(|(_, at)| now > at + limit);
        let suspected = Vec::from_iter(
            self.up().filter(is_silent).filter(|it| !it.is_suspected()).map(Member::name).cloned(),
        );
        // If most are suspected, it is more likely the leader that has been held up.
        if 2 * self.up().filter(is_silent).count() > self.hash_ring.len() {
            return false;
        }
        for node in &suspected {
            tracing::warn!("{node} has missed its heartbeats");
            self.member_mut(node).suspected_since = Some(now);
            self.warned_of.insert(node.clone());
            let sessions =
                self.members.values().filter(|it| !it.is_suspected()).filter_map(|it| it.session);
            self.actions.extend(
                sessions.map(|it| Action::Command(it, Command::PeerIsSuspected(node.clone()))),
            );
        }
        !suspected.is_empty()
    }

    /// Takes back any warning about a node that has been heard from.
    pub fn announce_return(&mut self, node: &NodeName) {
        if self.warned_of.remove(node) {
            let sessions = self.members.values().filter_map(|member| member.session);
            let command = |session| Action::Command(session, Command::PeerIsBack(node.clone()));
            self.actions.extend(sessions.map(command));
        }
    }

    /// Marks the nodes whose links have lately been much slower than the others'.
    pub fn find_slow_links(&mut self) {
        let moving_averages =
            Vec::from_iter(self.members.values().map(|it| (&it.moving_average, it.spec.threads)));
        let are_slow = crate::throughput::slow_links(&moving_averages);
        self.members
            .values_mut()
            .zip(are_slow)
            .for_each(|(it, is_slow)| it.has_slow_link = is_slow);
    }

    /// Tells the nodes to release the tasks whose handles have been dropped. A stage that has ended
    /// holds only a part of its node's buffer, which nothing needs before the node's next task. So
    /// its release is sent with that task, which halves the leader's writes in an epoch.
    pub fn release_retired(&mut self) {
        while let Some((token, assignment, is_ended_stage)) = self.tokens.next_retired() {
            let member = self.members.get_mut(&assignment.node);
            if let Some(member) = member.filter(|member| member.session == Some(assignment.session))
            {
                member.assigned_bytes -= assignment.memory_bytes;
                member.ingest_tasks -= u32::from(assignment.is_ingest);
                member.ingest_bytes -= u64::from(assignment.is_ingest) * assignment.memory_bytes;
                match is_ended_stage || member.is_suspected() {
                    true => member.unreleased.push((token, assignment.has_mass)),
                    false => self
                        .actions
                        .push(Action::Command(assignment.session, Command::Release(token))),
                }
            }
        }
    }

    /// Releases the fencing tokens that were held back from a node. Returns those of its
    /// accumulators, whose mass will never be merged.
    pub fn release_held_back(&mut self, node: &NodeName) -> Vec<FencingToken> {
        let member = self.member_mut(node);
        let (tokens, session) = (std::mem::take(&mut member.unreleased), member.session);
        let release = |&(token, _): &(FencingToken, bool)| {
            Some(Action::Command(session?, Command::Release(token)))
        };
        self.actions.extend(tokens.iter().filter_map(release));
        tokens.into_iter().filter_map(|(token, has_mass)| has_mass.then_some(token)).collect()
    }

    pub fn mark_up(&mut self, node: &NodeName) {
        self.member_mut(node).up = true;
        self.replicas.mark_up(node, &self.members[node].spec.host);
        self.announce_return(node);
        if let Err(place) = self.place_in_hash_ring(node) {
            self.hash_ring.insert(place, node.clone());
        }
        self.measure_memory();
    }

    fn measure_memory(&mut self) {
        let largest = self.up().map(|member| member.spec.memory_bytes).max();
        self.largest_task_bytes = task_budget_bytes(largest.unwrap_or(0));
    }

    pub fn place_in_hash_ring(&self, node: &NodeName) -> Result<usize, usize> {
        let key = |name: &NodeName| Digest::of(name.as_bytes());
        self.hash_ring.binary_search_by_key(&key(node), key)
    }

    /// The node that is up and comes before this one on the hash ring.
    pub fn predecessor(&self, node: &NodeName) -> Option<&NodeName> {
        let (Ok(place) | Err(place)) = self.place_in_hash_ring(node);
        self.hash_ring[..place].last().or(self.hash_ring.last())
    }

    pub fn end_session(&mut self, node: &NodeName, session: SessionId) {
        self.tokens.fail_session(session);
        self.copies_lost += 1;
        self.hash_ring.retain(|other| other != node);
        self.replicas.forget(node);
        for member in self.members.values_mut() {
            member.link_failures.remove(node);
        }
        let now = self.now;
        let member = self.member_mut(node);
        *member = Member { metrics: member.metrics, ..Member::new(member.spec.clone(), now) };
        self.measure_memory();
    }

    pub fn add_copies(&mut self, node: &NodeName, copies: Vec<StoredCopy>) {
        copies.iter().for_each(|copy| self.uploads.note_copy(copy, self.now));
        let bytes: u64 = copies.iter().map(|copy| copy.object.file_bytes()).sum();
        self.member_mut(node).stored_bytes += bytes;
        self.replicas.add(node, copies);
    }

    pub fn drop_copies(&mut self, node: &NodeName, copies: &[StoredCopy]) {
        let known = copies.iter().filter(|copy| self.replicas.remove(node, copy));
        let bytes: u64 = known.map(|copy| copy.object.file_bytes()).sum();
        self.member_mut(node).stored_bytes -= bytes;
        self.copies_lost += 1;
    }

    /// Learns from a fault which node to work round, and returns it. One broken call is usually a
    /// peer dying a moment before the leader hears of it, so it takes two to suspect a link.
    pub fn blame(&mut self, fault: &Fault) -> Option<NodeName> {
        let Fault { node, failure } = fault;
        if !self.is_up(node) {
            return None;
        }
        let (now, heartbeat) = (self.now, self.timeouts.heartbeat());
        let suspect = match &failure.peer {
            Some(peer) if peer != node && self.is_up(peer) => {
                // Transfers that were under way together fail together, and count as one. A peer that
                // is silent towards the leader too, or has just been, has no bad link.
                let is_repeat = self.members[node]
                    .link_failures
                    .get(peer)
                    .is_some_and(|it| now < it.last + heartbeat);
                let is_silent = |name| {
                    let (member, limit) =
                        (&self.members[name], SUSPECTED_AFTER_HEARTBEATS * heartbeat);
                    member.metrics.is_some_and(|(_, at)| now > at + limit)
                        || member.caught_up_at.is_some_and(|at| now < at + limit)
                };
                if is_repeat || is_silent(peer) || is_silent(node) {
                    return None;
                }
                for (one, other) in [(peer, node), (node, peer)] {
                    let link_failure =
                        self.member_mut(one).link_failures.entry(other.clone()).or_default();
                    (link_failure.count, link_failure.last) = (link_failure.count + 1, now);
                }
                let link_failures = |name| self.members[name].link_failures.len();
                // If working round the peer has not helped, it may have been the wrong one.
                let peer_was_tried = link_failures(node) == link_failures(peer)
                    && self.is_quarantined(&self.members[peer]);
                let worse = if link_failures(node) > link_failures(peer) || peer_was_tried {
                    node
                } else {
                    peer
                };
                (self.members[node].link_failures[peer].count > 1).then_some(worse)
            }
            None if failure.error.kind == ErrorKind::Io => Some(node),
            None if failure.error.kind == ErrorKind::NoCapacity
                && failure.memory_bytes.is_none() =>
            {
                Some(node)
            }
            _ => None,
        };
        let suspect = suspect?;
        tracing::warn!("working round {suspect} for a while: {node} says: {}", failure.error);
        self.member_mut(suspect).quarantined_until = now + 10 * self.timeouts.failure_timeout;
        Some(suspect.clone())
    }
}
