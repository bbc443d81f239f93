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
//! suspected, for a while after a failure has pointed to its disk or its link, and while it is far slower
//! than the others. Both only steer work elsewhere. Correctness never depends on them.

mod departures;
mod disks;
mod heartbeats;
mod member;
mod notices;
mod processor_share;
mod quarantine;
mod resources;
mod ring;
mod sessions;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Index,
    time::Duration,
};

use rotamax_planner::Overhead;
use rotamax_wire::{Leaving, NodeName, Timeouts, record::AbsentNode};

pub(crate) use self::member::{Member, throughputs_of};
use crate::SessionId;

/// A job's status names at most this many of the members that are down.
const MAX_NAMED_NODES: usize = 3;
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
    hash_ring: ring::HashRing,
    /// The members that are leaving.
    leaving: BTreeSet<NodeName>,
    departures: departures::Departures,
    /// The latest turn of any notice that a node has joined this leader with.
    latest_notice: u64,
    /// The nodes that their peers have been told to avoid, and have not yet been told are back.
    announced_suspects: BTreeSet<NodeName>,
    /// See [`Self::set_heard_until`].
    heard_until: Option<Duration>,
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
    /// The median of the members' shares of their processors, or 0 if none is known.
    usual_processor_share: f64,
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
            hash_ring: ring::HashRing::default(),
            leaving: BTreeSet::new(),
            departures: Default::default(),
            latest_notice: 0,
            announced_suspects: BTreeSet::new(),
            heard_until: None,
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
            usual_processor_share: 0.0,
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

    /// Whether the cluster has no second machine, not even one that is away. A folder on that machine is then
    /// as safe as the nodes' copies, and nobody else could check it.
    pub fn is_one_machine(&self) -> bool {
        let mut hosts = self.iter().map(|it| &it.spec.host);
        let first = hosts.next();
        hosts.all(|host| Some(host) == first) && self.absent.is_empty()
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

    /// How many machines have a member that is [staying](Self::staying).
    pub fn staying_machines(&self) -> usize {
        BTreeSet::from_iter(self.staying().map(|member| &member.spec.host)).len()
    }

    pub fn set_leaving(&mut self, node: &NodeName, leaving: Option<Leaving>) {
        self.get_mut(node).leaving = leaving;
        self.leaving.retain(|other| other != node);
        self.leaving.extend(leaving.map(|_| node.clone()));
    }

    pub fn up_count(&self) -> usize {
        self.hash_ring().len()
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
        self.hash_ring.nodes()
    }

    /// The node's index in the hash ring. If it is not up, the error is the index that it would have.
    pub fn place_in_hash_ring(&self, node: &NodeName) -> Result<usize, usize> {
        self.hash_ring.index_of(node)
    }

    /// The node that comes before this one on the hash ring.
    pub fn predecessor(&self, node: &NodeName) -> Option<&NodeName> {
        let (Ok(place) | Err(place)) = self.place_in_hash_ring(node);
        self.hash_ring()[..place].last().or(self.hash_ring().last())
    }
}
