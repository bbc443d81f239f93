//! Finding an object's copies, and choosing where new ones go.

use std::{cmp::Reverse, collections::BTreeSet};

use rotamax_base::Failpoint;
use rotamax_wire::{Destination, Durability, Located, NodeName, NormalizerShard, Object, Task};

use crate::{
    cluster::Cluster,
    members::Member,
    replicas::{Replica, fsynced_hosts},
};

/// How many storage nodes a reader is told of, and how many spare candidates a writer.
pub(crate) const MAX_STORAGE_NODES: usize = 4;
const SPARE_CANDIDATES: usize = 2;
const MAX_SPILL_CANDIDATES: usize = 256;
/// How many nodes may be copying an object from each of its storage nodes.
const FAN_OUT: usize = 6;

/// Whether these copies of an object are fsynced on `desired` machines.
pub(crate) fn are_enough(replicas: &[Replica], desired: u8) -> bool {
    fsynced_hosts(replicas) >= if Failpoint::OneCopy.is_on() { 1 } else { desired.into() }
}

impl Cluster {
    /// The nodes that are up and have it. One may be named twice.
    pub fn storage_nodes(&self, object: &Object) -> impl Iterator<Item = &NodeName> {
        self.replicas.of(&object.digest).iter().map(|replica| &replica.node)
    }

    pub fn has(&self, object: &Object) -> bool {
        self.storage_nodes(object).next().is_some()
    }

    /// A node that is not suspected has it. A task that needs it otherwise would only wait and fail.
    pub fn can_read(&self, object: &Object) -> bool {
        self.storage_nodes(object).any(|storage_node| !self.members[storage_node].is_suspected())
    }

    /// It has had no copy for longer than a node takes to restart.
    pub fn is_lost(&self, object: &Object) -> bool {
        self.is_lost_for(object, 1)
    }

    /// It has no copy, and has had too few for this many times the time that a restart takes.
    pub fn is_lost_for(&self, object: &Object, delays: u32) -> bool {
        let (since, delay) =
            (self.short_since.get(&object.digest), delays * self.timeouts.repair_delay());
        since.is_some_and(|&since| self.now >= since + delay) && !self.has(object)
    }

    /// The machines that have it fsynced, as their present incarnations have said.
    pub fn saved_on(&self, object: &Object) -> BTreeSet<&str> {
        let fsynced = self.replicas.of(&object.digest).iter().filter(|it| it.is_fsynced());
        fsynced.map(|replica| &*replica.host).collect()
    }

    pub fn is_saved(&self, object: &Object, replicas: u8) -> bool {
        are_enough(self.replicas.of(&object.digest), replicas)
    }

    pub fn locate(&mut self, object: Object) -> Located {
        let turn = self.next_turn();
        self.locate_in_turn(object, turn)
    }

    /// For the small objects that one task reads. Those that were saved together get the same first
    /// storage node, so that they are read in one request.
    pub fn locate_together(&mut self, objects: impl Iterator<Item = Object>) -> Vec<Located> {
        let turn = rotamax_kernel::mix(self.next_turn() as u64) as usize;
        objects.map(|object| self.locate_in_turn(object, turn)).collect()
    }

    fn locate_in_turn(&self, object: Object, turn: usize) -> Located {
        let mut storage_nodes: Vec<&Member> =
            self.storage_nodes(&object).map(|name| &self.members[name]).collect();
        storage_nodes.dedup_by_key(|member| member.name());
        let count = storage_nodes.len().max(1);
        storage_nodes.rotate_left(turn % count);
        storage_nodes.sort_by_key(|member| (self.is_quarantined(member), member.has_slow_link));
        let storage_nodes =
            storage_nodes.iter().take(MAX_STORAGE_NODES).map(|member| member.spec.peer.clone());
        Located { object, storage_nodes: storage_nodes.collect() }
    }

    /// Each of these objects, in order.
    pub fn locate_all(&mut self, objects: &[Object]) -> Vec<Located> {
        objects.iter().map(|&object| self.locate(object)).collect()
    }

    /// Each of these shards, in order.
    pub fn locate_shards<'a>(
        &mut self,
        shards: impl IntoIterator<Item = &'a NormalizerShard>,
    ) -> Vec<NormalizerShard<Located>> {
        shards
            .into_iter()
            .map(|shard| NormalizerShard {
                blocks: shard.blocks.clone(),
                object: self.locate(shard.object),
            })
            .collect()
    }

    /// Where to save `bytes`: on `near` if it has room, and on the nodes that follow it.
    pub fn destination(
        &mut self,
        near: &NodeName,
        bytes: u64,
        copies: u8,
        durability: Durability,
    ) -> Destination {
        let count = usize::from(copies) + SPARE_CANDIDATES;
        let candidates = self.candidates(near, bytes, count, BTreeSet::new());
        self.destination_among(&candidates, copies, durability)
    }

    /// Like [`Self::destination`], but the nodes after `near` do not take turns. So everything that
    /// is saved near one node is on the same machines.
    pub fn fixed_destination(&self, near: &NodeName, bytes: u64, copies: u8) -> Destination {
        let count = usize::from(copies) + SPARE_CANDIDATES;
        let candidates = self.candidates_in_order(near, bytes, count, BTreeSet::new(), false);
        self.destination_among(&candidates, copies, Durability::Fsynced)
    }

    fn destination_among(
        &self,
        nodes: &[NodeName],
        copies: u8,
        durability: Durability,
    ) -> Destination {
        let copies = if Failpoint::OneCopy.is_on() { 1 } else { copies };
        let candidates = nodes.iter().map(|name| self.members[name].spec.peer.clone());
        Destination { candidates: candidates.collect(), copies, durability }
    }

    /// Whether objects can have one copy more than `replicas`, in disk that no job is near to needing.
    /// A small cluster goes without, because each of its nodes has a large share of the saving.
    pub fn can_spare_a_copy(&self, replicas: u8) -> bool {
        let hosts = BTreeSet::from_iter(self.up().map(|member| &member.spec.host));
        hosts.len() >= 8 * usize::from(replicas) && self.has_disk_to_spare()
    }

    /// Whether every disk is under half full, so that it may keep things that nothing has reserved.
    pub fn has_disk_to_spare(&self) -> bool {
        self.up().all(|member| member.stored_bytes < member.spec.disk_bytes / 2)
    }

    /// It has room for many such objects, because other saves that have not been counted yet are on
    /// their way.
    fn is_sound_for(&self, member: &Member, bytes: u64) -> bool {
        member.free_disk_bytes() > bytes.saturating_mul(8) && !self.is_quarantined(member)
    }

    /// Where a step on `node` keeps its scratch: there, and with `spill` on other disks after that.
    pub fn scratch_destination(&self, node: &NodeName, spill: bool) -> Destination {
        let mut others = if spill { self.by_free_space(0) } else { Vec::new() };
        others.retain(|member| member.name() != node);
        let members = [&self.members[node]].into_iter().chain(others).take(MAX_SPILL_CANDIDATES);
        let candidates = members.map(|member| member.spec.peer.clone()).collect();
        Destination { candidates, copies: 1, durability: Durability::Scratch }
    }

    /// The nodes with over `bytes` free, the suspects last.
    fn by_free_space(&self, bytes: u64) -> Vec<&Member> {
        let mut members: Vec<_> = self.up().filter(|it| it.free_disk_bytes() > bytes).collect();
        members
            .sort_by_key(|member| (self.is_quarantined(member), Reverse(member.free_disk_bytes())));
        members
    }

    /// Up to `count` nodes from `near` on, each on a machine of its own that is not `taken`.
    pub fn candidates(
        &mut self,
        near: &NodeName,
        bytes: u64,
        count: usize,
        taken: BTreeSet<String>,
    ) -> Vec<NodeName> {
        // The first two followers take turns, so that neither's link carries it all.
        let swaps_followers = rotamax_kernel::mix(self.next_turn() as u64) % 2 == 1;
        self.candidates_in_order(near, bytes, count, taken, swaps_followers)
    }

    fn candidates_in_order(
        &self,
        near: &NodeName,
        bytes: u64,
        count: usize,
        mut taken: BTreeSet<String>,
        swaps_followers: bool,
    ) -> Vec<NodeName> {
        let (Ok(first) | Err(first)) = self.place_in_hash_ring(near);
        let round = self.hash_ring[first..].iter().chain(&self.hash_ring[..first]);
        let round = round.map(|name| &self.members[name]);
        let home_zone = self.members.get(near).and_then(|member| member.spec.zone.as_ref());
        let in_another_zone = |member: &Member| {
            member.name() == near || home_zone.is_none() || member.spec.zone.as_ref() != home_zone
        };
        let sound = |member: &Member| {
            self.is_sound_for(member, bytes) && (member.name() == near || !member.has_slow_link)
        };
        let mut chosen: Vec<NodeName> = round
            .clone()
            .filter(|member| sound(member) && in_another_zone(member))
            .chain(round.clone().filter(|member| sound(member)))
            .chain(std::iter::once_with(|| self.by_free_space(bytes)).flatten())
            .filter(|member| taken.insert(member.spec.host.clone()))
            .take(count)
            .map(|member| member.name().clone())
            .collect();
        let followers = usize::from(chosen.first() == Some(near));
        let takes_turn =
            |name: &NodeName| sound(&self.members[name]) && in_another_zone(&self.members[name]);
        if swaps_followers && chosen.get(followers + 1).is_some_and(takes_turn) {
            chosen.swap(followers, followers + 1);
        }
        chosen
    }

    pub fn start_copy(&mut self, object: Object, to: &NodeName, durability: Durability) {
        let task = Task::Copy { from: self.locate(object), durability };
        let handle = self.start(to, task, 0);
        self.copying.entry(object.digest).or_default().insert(to.clone(), handle);
    }

    /// Whether `node` can use an object that many need. If not, it is sent one in its turn: each
    /// new storage node serves the next few, so that a thousand nodes do not all ask the same two.
    pub fn spread(&mut self, object: Object, node: &NodeName) -> bool {
        // A suspect's disk may never take it, so it reads from the storage nodes instead.
        let copies = self.replicas.of(&object.digest);
        if copies.iter().any(|it| it.node == *node) || self.is_quarantined(&self.members[node]) {
            return true;
        }
        let copying = self.copying.get(&object.digest);
        if !copying.is_some_and(|copying| copying.contains_key(node))
            && copying.map_or(0, |copying| copying.len()) < FAN_OUT * copies.len()
            && self.has(&object)
        {
            self.start_copy(object, node, Durability::Scratch);
        }
        false
    }
}
