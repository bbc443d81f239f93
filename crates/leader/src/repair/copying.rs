//! Decides which nodes get more copies of which objects, and starts those copies a few at a time.
//!
//! Each review fills a queue for each receiving node. When a copy ends, the next one in its queue
//! starts, so the disks and the links set the pace of a repair, and the reviews do not.
//!
//! To move a copy is only to make another. A later review then finds that the old one is surplus.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
};

use rotamax_base::Digest;
use rotamax_wire::{Durability, NodeName, Notice, Object};

use super::{DesiredReplicas, Worth, keeps_drained_copy};
use crate::{cluster::Cluster, destinations, membership::Member};

/// A node receives at most this many copies at once.
const MAX_TRANSFERS_PER_NODE: usize = 4;
/// A review plans at most this many copies for one node.
const MAX_PLANNED_PER_NODE: usize = 8192;
/// The receiver of a repair is chosen among this many nodes.
const REPAIR_CANDIDATES: usize = 4;

/// The copies of leaving nodes for which a machine is left, but no disk has room.
#[derive(Clone, Copy, Default)]
pub(crate) struct LackOfRoom {
    pub bytes: u64,
    /// Whether they are caches. Those are counted only once all else has been handed on.
    pub is_for_caches: bool,
}

/// The copies that each node is to make next.
#[derive(Default)]
pub(super) struct CopyQueues {
    /// Each copy has the number of machines that its object should be on afterwards.
    by_node: BTreeMap<NodeName, VecDeque<(Object, u8)>>,
    lack_of_room: LackOfRoom,
}

impl CopyQueues {
    /// Replaces the queues. `short` are the objects that lack copies, and `failed` those of which a
    /// copy has just failed. Returns how many objects should get a copy in a second zone.
    pub fn plan(
        &mut self,
        cluster: &mut Cluster,
        short: Vec<(Object, DesiredReplicas)>,
        failed: &BTreeSet<Digest>,
        objects: &[(Object, DesiredReplicas)],
    ) -> usize {
        let mut plan = Plan { loads: cluster.replicas.transfers_by_receiver(), ..Plan::default() };
        plan.repair(cluster, short, failed);
        plan.hand_on_temporary_files(cluster, objects);
        plan.outlast_drained_machines(cluster, objects);
        plan.relieve_crowded_disks(cluster, objects);
        let in_one_zone = plan.spread_over_zones(cluster, objects);
        plan.gather(cluster, objects);
        *self = plan.queues;
        in_one_zone
    }

    pub fn lack_of_room(&self) -> LackOfRoom {
        self.lack_of_room
    }

    /// The objects that are in some queue.
    pub fn digests(&self) -> BTreeSet<Digest> {
        self.by_node.values().flatten().map(|(object, _)| object.digest).collect()
    }

    /// Starts the next copies in place of those that have succeeded. One that has failed keeps its
    /// place until the next review, so that it is not retried at once.
    pub fn advance(&mut self, cluster: &mut Cluster) {
        let Cluster { replicas, tasks, .. } = cluster;
        replicas.retain_transfers(|_, handle| !matches!(tasks.poll(handle), Ok(Some(_))));
        self.start_next(cluster);
    }

    /// Starts as many of the queued copies as their nodes can take, unless they are no longer needed.
    pub fn start_next(&mut self, cluster: &mut Cluster) {
        let stays = |node: &NodeName| {
            cluster.members.get(node).is_some_and(|it| it.up && it.leaving.is_none())
        };
        self.by_node.retain(|node, queue| !queue.is_empty() && stays(node));
        if self.by_node.is_empty() {
            return;
        }
        let loads = cluster.replicas.transfers_by_receiver();
        for (node, queue) in &mut self.by_node {
            let mut running = loads.get(node).map_or(0, |&(count, _)| count);
            while running < MAX_TRANSFERS_PER_NODE
                && let Some((object, machines)) = queue.pop_front()
            {
                let (replicas, host) = (&cluster.replicas, &cluster.members[node].spec.host);
                if replicas.has(&object)
                    && !replicas.is_saved(&object, machines)
                    && !replicas.saved_on(&object).contains(host.as_str())
                {
                    cluster.start_copy(object, node, Durability::Fsynced);
                    running += 1;
                }
            }
        }
    }
}

/// The queues, while a review fills them.
#[derive(Default)]
struct Plan {
    queues: CopyQueues,
    /// The number and the bytes of the copies that each node is receiving or has been given.
    loads: BTreeMap<NodeName, (usize, u64)>,
    planned: BTreeSet<Digest>,
}

impl Plan {
    fn load(&self, member: &Member) -> (usize, u64) {
        self.loads.get(member.name()).copied().unwrap_or_default()
    }

    /// Whether the node has the memory to list one more copy.
    fn can_list_more(&self, member: &Member) -> bool {
        member.spare_copies() > self.load(member).0 as u64
    }

    /// Queues a copy, unless the node has enough to do until the next review.
    fn add(&mut self, receiver: &Member, object: Object, machines: u8) {
        if self.load(receiver).0 >= MAX_PLANNED_PER_NODE {
            return;
        }
        let (count, bytes) = self.loads.entry(receiver.name().clone()).or_default();
        (*count, *bytes) = (*count + 1, *bytes + object.file_bytes());
        self.queues
            .by_node
            .entry(receiver.name().clone())
            .or_default()
            .push_back((object, machines));
        self.planned.insert(object.digest);
    }

    /// Queues a copy of an object that has enough of them.
    fn add_another(&mut self, cluster: &Cluster, receiver: &Member, object: Object) {
        self.add(receiver, object, cluster.replicas.saved_on(&object).len() as u8 + 1);
    }

    /// Plans one more copy of each object that has been short of copies for long enough, or has a
    /// copy on a node that is leaving. Those that are saved on no staying node go first, and of those
    /// the ones that cannot be replaced. No cache is copied while a leaving node has anything else to
    /// hand on, because a cache is slow to give its room back.
    fn repair(
        &mut self,
        cluster: &mut Cluster,
        mut short: Vec<(Object, DesiredReplicas)>,
        failed: &BTreeSet<Digest>,
    ) {
        cluster.replicas.set_short(short.iter().map(|(object, _)| object.digest));
        let repair_delay = cluster.timeouts.repair_delay();
        short.sort_by_cached_key(|(object, desired)| {
            let is_safe = cluster.replicas.is_saved(object, 1) || !is_leaving(cluster, object);
            let holds_up_a_commit = is_safe && desired.urgent;
            (desired.worth == Worth::Cache, is_safe, !holds_up_a_commit, Reverse(desired.worth))
        });
        let machines = cluster.members.staying_machines();
        let mut caches_must_wait = false;
        for (object, desired) in short {
            let is_cache = desired.worth == Worth::Cache;
            if is_cache && caches_must_wait {
                break;
            }
            let possible = machines.min(desired.replicas.into());
            let to_hand_on = match is_leaving(cluster, &object) {
                true => possible.saturating_sub(cluster.replicas.saved_on(&object).len()),
                false => 0,
            };
            caches_must_wait |= !is_cache && to_hand_on > 0;
            let short_for = cluster.replicas.short_for(&object).expect("it has just been listed");
            // Even an urgent repair waits for one review, since a copy's report may be on its way.
            let is_due =
                if desired.urgent { !short_for.is_zero() } else { short_for >= repair_delay };
            if !(is_due || is_leaving(cluster, &object))
                || cluster.replicas.is_being_copied(&object)
            {
                continue;
            }
            let turn = cluster.next_hashed_turn();
            // If repair keeps failing, the usual receivers may be unable to reach the source. So the
            // others get a chance.
            let tries_any = failed.contains(&object.digest) && short_for > 2 * repair_delay;
            let mut receiver = self.choose_receiver(cluster, object, turn, tries_any);
            if is_cache && to_hand_on > 0 {
                receiver = self.receiver_of_cache(cluster, object, receiver);
            }
            match receiver {
                Some(receiver) => self.add(receiver, object, desired.replicas),
                None if to_hand_on > 0 => {
                    let lack = &mut self.queues.lack_of_room;
                    lack.bytes += to_hand_on as u64 * object.file_bytes();
                    lack.is_for_caches = is_cache;
                }
                None => {}
            }
        }
    }

    /// Plans a copy of each object that needs no repair but is only on nodes that are leaving, such as
    /// the output of an ingest step. Otherwise it would have to be made again.
    fn hand_on_temporary_files(
        &mut self,
        cluster: &mut Cluster,
        objects: &[(Object, DesiredReplicas)],
    ) {
        if !cluster.replicas.is_any_leaving() {
            return;
        }
        for &(object, _) in objects.iter().filter(|(_, desired)| desired.replicas == 0) {
            let replicas = &cluster.replicas;
            if replicas.of(&object.digest).iter().all(|it| replicas.is_leaving(it))
                && !replicas.is_being_copied(&object)
            {
                let turn = cluster.next_hashed_turn();
                if let Some(receiver) = self.choose_receiver(cluster, object, turn, false) {
                    self.add(receiver, object, 1);
                }
            }
        }
    }

    fn choose_receiver<'a>(
        &self,
        cluster: &'a Cluster,
        object: Object,
        turn: usize,
        tries_any: bool,
    ) -> Option<&'a Member> {
        let Cluster { members, replicas, .. } = cluster;
        let source = replicas.storage_nodes(&object).next()?;
        let (hosts, swaps_followers) = (replicas.saved_on(&object), turn % 2 == 1);
        let mut candidates = destinations::candidates(
            members,
            source,
            object.bytes,
            REPAIR_CANDIDATES,
            hosts,
            swaps_followers,
        );
        candidates.retain(|it| it.free_disk_bytes() >= self.load(it).1 + object.file_bytes());
        candidates.retain(|it| self.can_list_more(it));
        if tries_any {
            return candidates.get((turn / 2).checked_rem(candidates.len())?).copied();
        }
        // A busy receiver is waited for, if the others have a later notice, have failed to read a copy, are
        // short of space or would leave the object in one zone.
        let set_aside = replicas.set_aside().of(&object.digest);
        let rank = |it: &&Member| {
            let (count, bytes) = self.load(it);
            let is_doubtful =
                members.is_quarantined(it) || set_aside.iter().any(|bad| bad.node == *it.name());
            let is_full = members.spare_disk_bytes(it) <= bytes + object.file_bytes();
            let is_in_same_zone = it.name() != source && it.spec.zone == members[source].spec.zone;
            (
                members.fresh_notice(it),
                is_doubtful,
                is_full,
                is_in_same_zone,
                count / MAX_TRANSFERS_PER_NODE,
            )
        };
        candidates.into_iter().min_by_key(rank)
    }

    /// Returns `preferred` if it has room for this cached object, and otherwise any node that has.
    fn receiver_of_cache<'a>(
        &self,
        cluster: &'a Cluster,
        object: Object,
        preferred: Option<&'a Member>,
    ) -> Option<&'a Member> {
        preferred.into_iter().chain(cluster.members.staying()).find(|it| {
            it.room_for_caches() >= (self.load(it).1 + object.file_bytes()).into()
                && self.can_take(cluster, it, object)
        })
    }

    /// Moves a copy of each finished model, and of all that cannot be replaced, to a node whose notice is earlier
    /// than those of its holders, or that has none. If they all have a notice even then, the first node that an
    /// admin has drained gets a copy as well, while a quarter of its disk stays free.
    ///
    /// The first copy may crowd its disk. That disk then sheds the copies of objects which have another as safe.
    fn outlast_drained_machines(
        &mut self,
        cluster: &Cluster,
        objects: &[(Object, DesiredReplicas)],
    ) {
        if cluster.members.staying().all(|it| it.notice == 0) {
            return;
        }
        let mut receivers = receivers_of_moves(cluster);
        receivers.retain(|it| it.leaving.is_none());
        receivers.sort_by_key(|it| it.notice);
        let drained =
            &receivers[receivers.partition_point(|it| !Notice::is_by_an_admin(it.notice))..];
        let is_precious = |it: &DesiredReplicas| match it.worth {
            Worth::Cache => false,
            Worth::Rebuildable => it.is_model,
            Worth::Irreplaceable => true,
        };
        for &(object, desired) in objects.iter().filter(|(_, it)| is_precious(it)) {
            let notices = || holders(cluster, object).map(|it| it.notice);
            let Some(earliest @ 1..) = notices().min() else { continue };
            let earliest_drain = notices().filter(|&it| Notice::is_by_an_admin(it)).min();
            let has_space = |it: &&&Member| {
                cluster.members.spare_disk_bytes(it) > self.load(it).1
                    && it.free_disk_bytes() > self.load(it).1 + object.file_bytes()
            };
            let has_ample_space = |it: &&&Member| {
                it.free_disk_bytes()
                    > it.spec.disk_bytes / 4 + self.load(it).1 + object.file_bytes()
                    && self.can_take(cluster, it, object)
            };
            let earlier = receivers.iter().take_while(|it| it.notice < earliest).filter(has_space);
            let drained_earlier =
                drained.iter().take_while(|it| earliest_drain.is_none_or(|own| it.notice < own));
            let mut suitable = earlier.chain(drained_earlier.filter(has_ample_space));
            if let Some(receiver) = suitable.find(|it| self.could_add(cluster, it, object))
                && self.can_move(cluster, object, desired)
            {
                self.add_another(cluster, receiver, object);
            }
        }
    }

    /// Moves copies from crowded disks to the emptiest ones.
    ///
    /// While a node is away, copies pile up on the others. When it returns, it may have the only free
    /// space, which is useless to an object that needs two machines. Only a few copies are moved in
    /// each review, because a few may be enough.
    fn relieve_crowded_disks(&mut self, cluster: &Cluster, objects: &[(Object, DesiredReplicas)]) {
        let Cluster { members, replicas, .. } = cluster;
        let is_crowded = |it: &Member| it.leaving.is_none() && members.is_crowded(it);
        if !members.up().any(is_crowded) {
            return;
        }
        let receivers = receivers_of_moves(cluster);
        for &(object, desired) in objects {
            if replicas.storage_nodes(&object).any(|node| is_crowded(&members[node]))
                && self.can_move(cluster, object, desired)
                && let Some(receiver) = receivers.iter().find(|it| {
                    self.load(it).0 < MAX_TRANSFERS_PER_NODE
                        && self.can_take(cluster, it, object)
                        && would_relieve(cluster, object, it)
                })
            {
                self.add_another(cluster, receiver, object);
            }
        }
    }

    /// Moves a copy of each object that lies in one zone, if another has room. That happens to what
    /// is saved while a zone is down. Returns how many such objects there are.
    fn spread_over_zones(
        &mut self,
        cluster: &Cluster,
        objects: &[(Object, DesiredReplicas)],
    ) -> usize {
        let Cluster { members, replicas, .. } = cluster;
        let mut zones = members.staying().map(|member| &member.spec.zone);
        if zones.next().is_none_or(|first| zones.all(|zone| zone == first)) {
            return 0;
        }
        let (mut receivers, mut count) = (VecDeque::from(receivers_of_moves(cluster)), 0);
        // An object that a commit is waiting for is left alone until it is committed.
        for &(object, desired) in objects.iter().filter(|(_, it)| it.replicas > 1 && !it.urgent) {
            let saved = replicas.of(&object.digest).iter().filter(|it| it.is_fsynced());
            let mut zones = saved.map(|it| &members[&it.node].spec.zone);
            let Some(zone) = zones.next().filter(|first| zones.all(|zone| zone == *first)) else {
                continue;
            };
            let is_suitable = |it: &&Member| {
                it.spec.zone != *zone
                    && self.can_take(cluster, it, object)
                    && is_as_safe(cluster, object, it)
            };
            let place = receivers.iter().position(is_suitable);
            let Some(place) = place.filter(|_| replicas.is_saved(&object, desired.replicas)) else {
                continue;
            };
            count += 1;
            let receiver = receivers[place];
            if self.can_move(cluster, object, desired)
                && self.load(receiver).0 < MAX_PLANNED_PER_NODE
            {
                self.add_another(cluster, receiver, object);
                // The receivers take turns.
                receivers.rotate_left(place + 1);
            }
        }
        count
    }

    /// Moves a copy of each object to its copyset, if nothing else is to be copied. It fills no disk
    /// beyond a quarter, so that the jobs' reservations still hold.
    fn gather(&mut self, cluster: &Cluster, objects: &[(Object, DesiredReplicas)]) {
        let members = &cluster.members;
        if !self.planned.is_empty() || !members.are_all_up() {
            return;
        }
        let mut known = BTreeMap::new();
        for &(object, desired) in objects {
            let DesiredReplicas { copyset: Some(copyset), replicas, .. } = desired else {
                continue;
            };
            let nodes = known
                .entry((copyset, replicas))
                .or_insert_with(|| copyset.nodes(members, replicas));
            let is_receiver = |it: &&Member| {
                let (count, bytes) = self.load(it);
                count < MAX_PLANNED_PER_NODE
                    && it.stored_bytes + bytes < it.spec.disk_bytes / 4
                    && !(members.is_quarantined(it) || it.has_slow_link)
                    && is_as_safe(cluster, object, it)
                    && self.can_take(cluster, it, object)
            };
            if let Some(receiver) = nodes.iter().map(|node| &members[*node]).find(is_receiver)
                && self.can_move(cluster, object, desired)
            {
                self.add_another(cluster, receiver, object);
            }
        }
    }

    /// Whether the object has exactly the copies that it is to keep, and no other is on its way.
    fn can_move(&self, cluster: &Cluster, object: Object, desired: DesiredReplicas) -> bool {
        let is_at_rest =
            match cluster.replicas.saved_on(&object).len().checked_sub(desired.replicas.into()) {
                Some(0) => true,
                Some(1) => keeps_drained_copy(cluster, object.digest, desired),
                _ => false,
            };
        desired.replicas > 0
            && is_at_rest
            && !cluster.replicas.is_being_copied(&object)
            && !self.planned.contains(&object.digest)
    }

    /// Whether a copy can be moved to this node. Its disk must not become crowded by that, or the new
    /// copy would be the one that is removed, and the move would be repeated for ever.
    fn can_take(&self, cluster: &Cluster, member: &Member, object: Object) -> bool {
        cluster.members.spare_disk_bytes(member) > self.load(member).1 + object.file_bytes()
            && self.could_add(cluster, member, object)
    }

    /// Whether the node could add a machine to those that have the object, if its disk had room.
    fn could_add(&self, cluster: &Cluster, member: &Member, object: Object) -> bool {
        self.can_list_more(member)
            && !cluster.replicas.saved_on(&object).contains(member.spec.host.as_str())
    }
}

/// Whether a node that is leaving has a copy of the object.
fn is_leaving(Cluster { replicas, .. }: &Cluster, object: &Object) -> bool {
    replicas.of(&object.digest).iter().any(|it| replicas.is_leaving(it))
}

/// The members whose copies of the object count as saved.
fn holders(cluster: &Cluster, object: Object) -> impl Iterator<Item = &Member> {
    let Cluster { members, replicas, .. } = cluster;
    let saved = replicas.of(&object.digest).iter().filter(|it| replicas.counts_as_saved(it));
    saved.map(|it| &members[&it.node])
}

/// Whether `receiver` is no more likely to be taken away than any node that has the object.
fn is_as_safe(cluster: &Cluster, object: Object, receiver: &Member) -> bool {
    let notice = |it: &Member| cluster.members.fresh_notice(it);
    holders(cluster, object).all(|it| notice(receiver) <= notice(it))
}

/// Whether a copy on `receiver` would let one on a crowded disk go. The copy with the earliest notice gives way
/// only to one whose notice is as early.
fn would_relieve(cluster: &Cluster, object: Object, receiver: &Member) -> bool {
    let notice = |it: &Member| (it.notice, cluster.members.fresh_notice(it));
    let gives_way = |it: &Member| {
        let others = holders(cluster, object).filter(|other| other.spec.host != it.spec.host);
        others.chain([receiver]).any(|other| notice(other) <= notice(it))
    };
    holders(cluster, object).any(|it| cluster.members.is_crowded(it) && gives_way(it))
}

/// The nodes that copies may be moved to, emptiest first.
fn receivers_of_moves(Cluster { members, .. }: &Cluster) -> Vec<&Member> {
    let is_fit = |member: &&Member| !members.is_crowded(member) && !members.is_quarantined(member);
    let mut receivers = Vec::from_iter(members.up().filter(is_fit));
    receivers.sort_by_key(|member| Reverse(member.free_disk_bytes()));
    receivers
}
