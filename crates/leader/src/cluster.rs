//! The components that jobs run on, bundled so that they can be passed around together.
//!
//! Ask a component directly for whatever concerns it alone. The methods here are the few operations
//! that need more than one: starting a task, and telling a task where to read and write objects.

use std::{collections::BTreeSet, time::Duration};

use rotamax_base::Variant;
use rotamax_planner::{IngestScale, Metadata};
use rotamax_wire::{
    Command, Defect, Destination, Durability, Located, MakeCopy, NodeName, NodeSpec,
    NormalizerShard, Object, Peer, StoredCopy, Task, Term, Timeouts, limits::MAX_STORAGE_NODES,
    record::AbsentNode,
};

use crate::{
    Action, destinations,
    file_lists::FileLists,
    ingest_notes::IngestNotes,
    membership::{Member, Membership},
    replicas::Replicas,
    slow_peers::SlowPeers,
    tasks::{TaskHandle, Tasks},
    wall_clock::WallClock,
    write_log::WriteLog,
};

/// While an object is being spread, each of its copies serves at most this many receivers at once. They
/// share the sender's link, so a large object reaches all the nodes sooner through more and narrower levels.
fn fan_out(object: Object) -> usize {
    if object.bytes < 1 << 20 { 6 } else { 2 }
}

/// The leader remembers this many nodes that have been forgotten, and that may have lost objects.
pub(crate) const MAX_ABSENT_NODES: usize = 4096;
/// A task is given at most this many destinations, so that it fits in one message.
const MAX_DESTINATIONS: usize = 1024;

/// The leader's state, except for its jobs and its accounts.
pub(crate) struct Cluster {
    pub members: Membership,
    pub replicas: Replicas,
    pub tasks: Tasks,
    pub log: WriteLog,
    pub ingest_notes: IngestNotes,
    pub file_lists: FileLists,
    pub slow_peers: SlowPeers,
    pub scale: IngestScale,
    /// The actions that need not wait for etcd. Those that must wait go to `log` instead.
    pub actions: Vec<Action>,
    /// The metadata that belongs to no job, as of the last review.
    pub other_metadata: Metadata,
    /// The part of it that is old audit events, which are dropped rather than a job be refused.
    pub spare_metadata: Metadata,
    /// Whether [`Self::without_spare_metadata`] is running, which leaves out the jobs' caches too.
    pub ignores_caches: bool,
    /// The metadata that the jobs have or have been promised, as of the last review or admission.
    pub jobs_metadata: Metadata,
    pub term: Term,
    pub timeouts: Timeouts,
    /// The time of the event that is being handled. Change it only with [`Self::set_time`].
    pub now: Duration,
    wall_clock: WallClock,
    turn: usize,
}

impl Cluster {
    /// Returns an empty cluster, for a leader that was elected at `now` on the node `leader`.
    pub fn new(leader: NodeName, term: Term, timeouts: Timeouts, now: Duration) -> Self {
        Self {
            members: Membership::new(leader, timeouts, now),
            replicas: Replicas::new(timeouts.repair_delay(), now),
            tasks: Tasks::new(term),
            log: WriteLog::default(),
            ingest_notes: IngestNotes::default(),
            file_lists: FileLists::default(),
            slow_peers: SlowPeers::default(),
            scale: IngestScale::REAL,
            actions: Vec::new(),
            other_metadata: Metadata::default(),
            spare_metadata: Metadata::default(),
            ignores_caches: false,
            jobs_metadata: Metadata::default(),
            term,
            timeouts,
            now,
            wall_clock: WallClock::default(),
            turn: 0,
        }
    }

    pub fn set_time(&mut self, now: Duration) {
        self.now = now;
        self.members.set_time(now);
        self.replicas.set_time(now);
    }

    /// Sets the time since 1970 that corresponds to `now`.
    pub fn set_unix_time(&mut self, unix_time: Duration) {
        self.wall_clock.set(self.now, unix_time);
    }

    /// Whole seconds since 1970, by this leader's clock.
    pub fn unix_seconds(&self) -> u64 {
        (self.wall_clock.origin() + self.now).as_secs()
    }

    /// The earliest and the latest that the time may be, in whole seconds since 1970, given that
    /// some clocks may be wrong. Only these may decide whether a job is old enough to be deleted.
    pub fn unix_seconds_bounds(&self) -> [u64; 2] {
        let clocks = self.clocks_of_machines();
        // A machine that has not been heard cannot vouch for a late date, nor speak against one.
        let [earliest, _] =
            self.wall_clock.bounds(clocks.iter().map(|it| it.unwrap_or_default()[0]).collect());
        let [_, latest] = self.wall_clock.bounds(clocks.iter().flatten().map(|it| it[1]).collect());
        [earliest, latest].map(|it| it.saturating_add(self.now).as_secs())
    }

    /// The time by which certificates expire: the earlier of the leader's and that of most machines
    /// which it has heard.
    pub fn unix_seconds_for_certificates(&self) -> u64 {
        let mut heard = Vec::from_iter(self.clocks_of_machines().iter().flatten().map(|it| it[1]));
        heard.sort_unstable();
        let own = self.wall_clock.origin();
        let origin = heard.get(heard.len() / 2).map_or(own, |&it| own.min(it));
        origin.saturating_add(self.now).as_secs()
    }

    /// Whether another machine's clock could correct the leader's.
    pub fn has_second_clock(&self) -> bool {
        self.clocks_of_machines().iter().flatten().count() >= 2
    }

    /// For each machine, the earliest and the latest origin that its nodes' clocks have given, if any
    /// has been heard. Every job has been on two machines, so there are at least two, even if one has
    /// been forgotten.
    fn clocks_of_machines(&self) -> Vec<Option<[Duration; 2]>> {
        let mut clocks = std::collections::BTreeMap::<&str, Option<[Duration; 2]>>::new();
        for member in self.members.iter() {
            let clock = clocks.entry(&member.spec.host).or_default();
            if let Some(origin) =
                member.clock_origin.or(member.up.then(|| self.wall_clock.origin()))
            {
                let [earliest, latest] = clock.unwrap_or([origin; 2]);
                *clock = Some([earliest.min(origin), latest.max(origin)]);
            }
        }
        let mut clocks = Vec::from_iter(clocks.into_values());
        clocks.resize(clocks.len().max(2), None);
        clocks
    }

    /// Returns what `judge` would if the [spare metadata](Self::spare_metadata) had been dropped.
    pub fn without_spare_metadata<T>(&mut self, judge: impl FnOnce(&Self) -> T) -> T {
        let all = self.other_metadata;
        (self.other_metadata, self.ignores_caches) = (all.without(self.spare_metadata), true);
        let judgement = judge(self);
        (self.other_metadata, self.ignores_caches) = (all, false);
        judgement
    }

    /// Advances the turn, and returns it. The turn is a counter that breaks ties between equally
    /// good nodes. It spreads the load, and lets a retry choose differently, without any randomness.
    pub fn next_turn(&mut self) -> usize {
        self.turn += 1;
        self.turn
    }

    /// The present turn. See [`Self::next_turn`].
    pub fn turn(&self) -> usize {
        self.turn
    }

    /// Advances the turn, and returns a hash of it. Use this where a plain counter could fall into
    /// step with the caller's own loop, and so make the same choice every time.
    pub fn next_hashed_turn(&mut self) -> usize {
        rotamax_kernel::mix(self.next_turn() as u64) as usize
    }

    /// Gives a task to a node that is up. See [`Tasks::start`].
    pub fn start<T: Variant<Of = Task>>(
        &mut self,
        node: &NodeName,
        task: T,
        memory_bytes: u64,
    ) -> TaskHandle<T> {
        self.tasks.start(&self.members, node, task, memory_bytes, &mut self.actions)
    }

    /// Retires the fencing tokens whose handles have been dropped, which frees their tasks' memory.
    pub fn release_retired(&mut self) {
        self.tasks.release_retired(&self.members, &mut self.actions);
    }

    /// Notes that a step of ingest on `witness` has waited long for `peer`, or in vain.
    pub fn note_slow_peer(&mut self, witness: &NodeName, peer: NodeName) {
        let Self { members, tasks, slow_peers, now, timeouts, .. } = self;
        if slow_peers.note((members, tasks), (witness, peer), *now, *timeouts) {
            members.find_slow_links(|node| slow_peers.contains(node));
            self.replicas.note_loss();
        }
    }

    /// Records copies that a node has stored.
    pub fn add_copies(&mut self, node: &NodeName, copies: Vec<StoredCopy>) {
        self.members.count_copies(node, copies.len(), 0);
        self.members.add_stored_bytes(node, self.replicas.add(node, copies));
    }

    /// Leaves some of a node's copies unlisted for now, and returns the command that tells it so. Each
    /// is given by its number and its object.
    pub fn defer_copies(&mut self, node: &NodeName, copies: Vec<(u64, Object)>) -> Command {
        let bytes = copies.iter().map(|(_, object)| object.file_bytes()).sum();
        self.members.add_stored_bytes(node, bytes);
        self.members.count_copies(node, copies.len(), 0);
        self.replicas.deferred_mut().add(node, copies.len(), bytes);
        Command::Defer(copies.into_iter().map(|(number, _)| number).collect())
    }

    /// Lists the copies with which a node has answered a request for `count` deferred ones.
    pub fn add_deferred_copies(
        &mut self,
        node: &NodeName,
        count: u32,
        copies: Vec<(StoredCopy, Option<Defect>)>,
    ) {
        let bytes = copies.iter().map(|(copy, _)| copy.object.file_bytes()).sum();
        let bytes = self.replicas.deferred_mut().note_reply(node, count as usize, bytes);
        self.members.subtract_stored_bytes(node, bytes);
        self.members.count_copies(node, 0, count as usize);
        self.add_copies(node, copies.iter().map(|&(copy, _)| copy).collect());
        for (copy, defect) in copies {
            defect.into_iter().for_each(|defect| self.replicas.put_aside(node, copy, defect));
        }
    }

    /// Forgets copies that a node has lost, or is about to be told to remove.
    pub fn drop_copies(&mut self, node: &NodeName, copies: &[StoredCopy]) {
        let (count, bytes) = self.replicas.remove(node, copies);
        self.members.count_copies(node, 0, count);
        self.members.subtract_stored_bytes(node, bytes);
    }

    /// Changes the set of [absent](Membership::absent) nodes, and records what has changed.
    pub fn change_absent(&mut self, change: impl FnOnce(&mut BTreeSet<AbsentNode>)) {
        let mut nodes = self.members.absent().clone();
        change(&mut nodes);
        let before = self.members.absent();
        if nodes == *before {
            return;
        }
        let keys = BTreeSet::from_iter(nodes.iter().map(AbsentNode::key));
        nodes.difference(before).for_each(|node| self.log.put(node.key(), node));
        let removed = before.difference(&nodes).map(AbsentNode::key);
        removed.filter(|key| !keys.contains(key)).for_each(|key| self.log.delete(key));
        self.members.set_absent(nodes);
    }

    /// Call it before a node joins. It is no longer absent. But only its address shows that it is the
    /// machine which last had its name. If it may be another, the former one is absent from now on, so
    /// that this leader and later ones wait for that disk. Returns whether the name may have changed
    /// machines.
    pub fn note_arrival(&mut self, spec: &NodeSpec, has_its_address: bool) -> bool {
        let Peer { name, address } = &spec.peer;
        let former = self.members.get(name).map(|member| &member.spec);
        let former = former.filter(|it| it.incarnation != spec.incarnation || it.peer != spec.peer);
        let former = former.map(|it| AbsentNode::new(&it.peer, true));
        let may_be_another = |it: &AbsentNode| {
            it.address.as_ref().is_some_and(|had| had != address || !has_its_address)
        };
        let displaced = |members: &Membership| {
            let absent = members.absent().iter();
            Vec::from_iter(absent.filter(|it| it.name == *name && it.is_displaced).cloned())
        };
        let before = displaced(&self.members);
        self.change_absent(|nodes| {
            let listed = Vec::from_iter(nodes.extract_if(.., |it| it.name == *name));
            let others = listed.into_iter().chain(former).filter(may_be_another);
            let room = MAX_ABSENT_NODES.saturating_sub(nodes.len());
            nodes.extend(others.take(room).map(|it| AbsentNode { is_displaced: true, ..it }));
        });
        displaced(&self.members) != before
    }

    /// Whether a node that is not suspected has the object. If none does, a task that needs the
    /// object would only wait and then fail.
    pub fn can_read(&self, object: &Object) -> bool {
        self.replicas.storage_nodes(object).any(|node| !self.members[node].is_suspected())
    }

    /// Whether the object has no copy, and none can still turn up, not even on a node that has been
    /// down for so long that it is no longer a member, or on one whose name another has taken. A copy
    /// with wrong bytes can, because nothing tells a rotten file from a disk that misreads it for a while.
    pub fn is_gone_for_good(&self, object: &Object) -> bool {
        self.is_missing(object)
            && !self.members.may_gain_a_disk()
            && self.replicas.set_aside().of(&object.digest).is_empty()
    }

    /// Whether it is certain that no member has a copy of the object. One could if it is down, if
    /// its reports are delayed or deferred, if a copy was being made when the last one was lost, or if its copy
    /// is only unreadable.
    pub fn is_missing(&self, object: &Object) -> bool {
        self.replicas.is_lost(object)
            && self.replicas.deferred().is_empty()
            && !self.replicas.is_being_copied(object)
            && !self.replicas.set_aside().may_return(&object.digest)
            && self.members.iter().all(|member| member.up && !member.is_suspected())
    }

    /// Returns the object with the nodes to read it from, best first. Healthy nodes take turns at
    /// being first.
    pub fn locate(&mut self, object: Object) -> Located {
        let turn = self.next_turn();
        self.locate_in_turn(object, turn)
    }

    /// Puts last those of an object's nodes to which `reader` has a failed link.
    pub fn route_to(&self, reader: &NodeName, mut object: Located) -> Located {
        object.storage_nodes.sort_by_key(|it| self.members.has_failed_link(reader, &it.name));
        object
    }

    /// Locates an object that `reader` is to read.
    pub fn locate_for(&mut self, reader: &NodeName, object: Object) -> Located {
        let located = self.locate(object);
        self.route_to(reader, located)
    }

    /// Locates each of these objects.
    pub fn locate_all(&mut self, objects: &[Object]) -> Vec<Located> {
        objects.iter().map(|&object| self.locate(object)).collect()
    }

    /// Locates the object of each of these shards.
    pub fn locate_shards<'a>(
        &mut self,
        shards: impl IntoIterator<Item = &'a NormalizerShard>,
    ) -> Vec<NormalizerShard<Located>> {
        let locate = |shard: &NormalizerShard| NormalizerShard {
            blocks: shard.blocks.clone(),
            object: self.locate(shard.object),
        };
        shards.into_iter().map(locate).collect()
    }

    /// Locates the small objects that one task reads. Objects that were saved together get the same
    /// first node, so that the task can fetch them in one request.
    pub fn locate_together(&mut self, objects: impl Iterator<Item = Object>) -> Vec<Located> {
        let turn = self.next_hashed_turn();
        objects.map(|object| self.locate_in_turn(object, turn)).collect()
    }

    fn locate_in_turn(&self, object: Object, turn: usize) -> Located {
        let mut nodes: Vec<&Member> =
            self.replicas.storage_nodes(&object).map(|name| &self.members[name]).collect();
        nodes.dedup_by_key(|member| member.name());
        let count = nodes.len().max(1);
        nodes.rotate_left(turn % count);
        nodes.sort_by_key(|it| {
            let is_slow_peer = self.slow_peers.contains(it.name());
            (self.members.is_unreliable(it), is_slow_peer, self.members.lags(it), it.has_slow_link)
        });
        let peers = nodes.iter().take(MAX_STORAGE_NODES).map(|member| member.spec.peer.clone());
        Located { object, storage_nodes: peers.collect() }
    }

    /// Returns where a task saves an object of about `bytes`: on the node `near` if it has space, and
    /// on the nodes that follow it on the hash ring. The first two of those take turns.
    pub fn destination(
        &mut self,
        near: &NodeName,
        bytes: u64,
        copies: u8,
        durability: Durability,
    ) -> Destination {
        let swaps_followers = self.next_hashed_turn() % 2 == 1;
        let to =
            destinations::near(&self.members, near, bytes, copies, durability, swaps_followers);
        self.expect_save(to, bytes)
    }

    /// Returns where a task saves several objects of about these sizes. That is one destination for
    /// all of them, if enough disks have ample space. Otherwise they are dealt out in turn to several.
    pub fn destinations(
        &mut self,
        near: &NodeName,
        sizes: &[u64],
        copies: u8,
        durability: Durability,
    ) -> Vec<Destination> {
        let (bytes, swaps_followers) = (sizes.iter().sum(), self.next_hashed_turn() % 2 == 1);
        let to =
            destinations::near(&self.members, near, bytes, copies, durability, swaps_followers);
        let mut first = to.candidates.iter().take(copies.into());
        if first.all(|peer| destinations::has_ample_space(&self.members[&peer.name], bytes)) {
            return vec![self.expect_save(to, bytes)];
        }
        let count = sizes.len().clamp(1, MAX_DESTINATIONS);
        let share = |first: usize| sizes[first..].iter().step_by(count).sum();
        (0..count).map(|first| self.destination(near, share(first), copies, durability)).collect()
    }

    /// The size of a query for which every node has room.
    pub fn query_batch_bytes(&self) -> u64 {
        let smallest = self.members.iter().map(|it| it.spec.memory_bytes).min();
        rotamax_planner::query_batch_bytes(smallest.unwrap_or(0))
    }

    /// Counts a save against the disks that it will try first, so that later ones avoid them if
    /// they are nearly full.
    fn expect_save(&mut self, to: Destination, bytes: u64) -> Destination {
        for peer in to.candidates.iter().take(to.copies.into()) {
            self.members.add_incoming_bytes(&peer.name, bytes);
        }
        to
    }

    /// Returns where a client saves a piece of an upload. It names only nodes that have the space.
    pub fn upload_destination(&mut self, near: &NodeName, bytes: u64, copies: u8) -> Destination {
        let (swaps_followers, members) = (self.next_hashed_turn() % 2 == 1, &self.members);
        let mut to =
            destinations::near(members, near, bytes, copies, Durability::Fsynced, swaps_followers);
        to.candidates.retain(|peer| members[&peer.name].free_disk_bytes() > bytes);
        to
    }

    /// Like [`Self::destination`], but the nodes do not take turns. So everything that is saved near
    /// one node ends up on the same machines.
    pub fn fixed_destination(&mut self, near: &NodeName, bytes: u64, copies: u8) -> Destination {
        let to = destinations::near(&self.members, near, bytes, copies, Durability::Fsynced, false);
        self.expect_save(to, bytes)
    }

    /// Tells the node `to` to fetch a copy of the object.
    pub fn start_copy(&mut self, object: Object, to: &NodeName, durability: Durability) {
        let task = MakeCopy { from: self.locate_for(to, object), durability };
        let handle = self.start(to, task, 0);
        self.replicas.add_transfer(&object, to, handle);
    }

    /// [Spreads](Self::spread) an object to those of these nodes that are up.
    pub fn spread_to<'a>(&mut self, object: Object, nodes: impl Iterator<Item = &'a NodeName>) {
        let storage_nodes = BTreeSet::from_iter(self.replicas.storage_nodes(&object).cloned());
        for node in nodes.filter(|node| !storage_nodes.contains(*node)) {
            if self.replicas.transfers_of(&object) >= fan_out(object) * storage_nodes.len() {
                return;
            } else if self.members.is_up(node) {
                self.spread(object, node);
            }
        }
    }

    /// Returns whether `node` is ready to use an object that many nodes need. If it is not, it is
    /// sent a copy as soon as a sender is free, and the caller should ask again later.
    ///
    /// Each new copy serves the next few receivers, so a thousand nodes do not all read from two.
    pub fn spread(&mut self, object: Object, node: &NodeName) -> bool {
        let copies = self.replicas.of(&object.digest);
        // A quarantined node's disk may never accept a copy, so it reads from the other nodes.
        if copies.iter().any(|it| it.node == *node)
            || self.members.is_quarantined(&self.members[node])
        {
            return true;
        }
        if !self.replicas.is_being_copied_to(&object, node)
            && self.replicas.transfers_of(&object) < fan_out(object) * copies.len()
        {
            self.start_copy(object, node, Durability::Scratch);
        }
        false
    }
}
