//! One plan for finishing an epoch: its legs, and the orders in which the replicas get them.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use rotamax_algorithm::Layout;
use rotamax_base::Failpoint;
use rotamax_wire::{
    Durability, FencingToken, LapPosition, Leg, LegInput, NodeName, Orders, Peer, Spent, Successor,
};

use super::{
    crew::{Member, ReplicaId, successors},
    dealer::{Capacity, Dealer, Taker},
    survey::Stretch,
    tally::Tally,
};
use crate::{
    cluster::Cluster,
    committed_epochs::Inputs,
    training::{costs::LapCosts, placement::SlicePlacement},
};

/// A batch begins so small that this many fit in the smallest buffer, unless one leg alone is larger.
const BATCHES_PER_BUFFER: u64 = 12;

/// The legs of one plan. [`Self::give_orders`] sends them to the replicas.
pub(super) struct Plan {
    layout: Arc<Layout>,
    /// The example blocks of each slice.
    cut: Vec<Range<u32>>,
    /// See [`Orders::writers`].
    writers: Range<FencingToken>,
    pub dealer: Dealer,
    /// It is present if the replicas say what they have counted.
    pub tally: Option<Tally>,
    /// The expected time of all its legs.
    seconds: f64,
    /// The legs that begin at checkpoints, until they are sent to the replicas that have those.
    resumed: BTreeMap<ReplicaId, Vec<Leg>>,
    /// How many replicas there were when their successors were worked out. None leaves a plan.
    linked_members: usize,
}

impl Plan {
    /// Makes a leg of each stretch.
    pub fn new(
        layout: Arc<Layout>,
        cut: Vec<Range<u32>>,
        writers: Range<FencingToken>,
        stretches: Vec<Stretch>,
        costs: &LapCosts,
        has_tally: bool,
    ) -> Self {
        let (dealer, resumed) = (Dealer::new(cut.len()), BTreeMap::new());
        let mut plan = Self {
            layout,
            cut,
            writers,
            dealer,
            tally: None,
            seconds: 0.0,
            resumed,
            linked_members: 0,
        };
        for (number, Stretch { from: at, holder, end, counts, saves }) in (1..).zip(stretches) {
            let room_bytes = costs.room_bytes(&plan.layout, at.class_block);
            let tile_seconds = costs.tile_seconds(at.class_block);
            let spent = Spent::default();
            let leg = Leg { number, at, end, counts, saves, room_bytes, tile_seconds, spent };
            plan.seconds += leg.seconds_left();
            if Failpoint::PartTwice.is_on() && number == 1 {
                plan.queue(Leg { number: 0, ..leg.clone() });
            }
            match holder {
                Some(replica) => {
                    plan.dealer.add_dealt(&leg);
                    plan.resumed.entry(replica).or_default().push(leg);
                }
                None => plan.queue(leg),
            }
        }
        let legs = plan.dealer.queued().chain(plan.resumed.values().flatten());
        plan.tally = has_tally.then(|| Tally::new(&plan.layout, &plan.cut, legs));
        plan
    }

    /// Whether the accumulators are known to have all the mass of the slice at this place in the cut.
    pub fn has_counted(&self, slice: usize) -> bool {
        self.dealer.has_counted_all() || self.tally.as_ref().is_some_and(|it| it.has_counted(slice))
    }

    pub fn cut(&self) -> &[Range<u32>] {
        &self.cut
    }

    /// Has a leg wait to be run from the start of its lap.
    fn queue(&mut self, leg: Leg) {
        let LapPosition { class_block, part, .. } = leg.at;
        let first = self.layout.tiles(class_block, part).next().expect("a part has a tile");
        let slice = self.cut.partition_point(|slice| slice.end <= first);
        self.dealer.add(slice, Leg { at: LapPosition { tile: 0, ..leg.at }, ..leg });
    }

    /// Takes back a leg that a replica has returned. It will count only the tiles that it has not yet.
    pub fn take_back(&mut self, leg: Leg) {
        self.dealer.forget(leg.number);
        self.queue(leg);
    }

    /// Deals legs to the replicas that want some, and sends orders to all that have anything to learn.
    pub fn give_orders(
        &mut self,
        cluster: &mut Cluster,
        members: &mut BTreeMap<ReplicaId, Member>,
        placement: &SlicePlacement,
        inputs: Inputs,
    ) {
        self.link(cluster, members);
        let least_buffer_bytes = placement.least_buffer_bytes();
        let capacity = Capacity {
            threads: placement.threads(),
            stages: placement.stages_in_a_lap(),
            batch_bytes: least_buffer_bytes / BATCHES_PER_BUFFER,
            buffer_bytes: members.values().map(|it| it.budget.buffer_bytes).sum(),
        };
        let mut hands = self.deal(cluster, members, placement, inputs, capacity);
        for (id, member) in members {
            let hand = hands.remove(id).unwrap_or_default();
            if !std::mem::take(&mut member.needs_orders) && hand.is_empty() {
                continue;
            }
            let resumed = self.resumed.remove(id).unwrap_or_default();
            // A lap ends where it began, so a replica saves about as much as it is dealt.
            let mut sizes = std::mem::take(&mut member.unsaved_bytes);
            sizes.extend(hand.iter().flatten().map(|leg| self.saved_bytes(leg, inputs)));
            let ending = resumed.iter().filter(|leg| leg.tiles_left() <= member.run.count());
            sizes.extend(ending.map(|leg| self.saved_bytes(leg, inputs)));
            let (node, copies) = (&member.peer.name, inputs.disk_replicas + inputs.spare_copies);
            let has_more = member.slices(&self.cut).any(|slice| self.dealer.has_queued_in(slice));
            member.wants_legs = !has_more || (member.wants_legs && hand.is_empty());
            let mut batches = resumed_batches(resumed, member.budget.threads, capacity.batch_bytes);
            batches.extend(hand.into_iter().map(|legs| with_inputs(cluster, node, legs, inputs)));
            let orders = Orders {
                successors: member.successors.clone(),
                to: cluster.destinations(node, &sizes, copies, Durability::Fsynced),
                speed: placement.throughput_of(node).speed as f32,
                thread_seconds: (self.seconds / f64::from(capacity.threads.max(1))) as f32,
                most_batch_bytes: least_buffer_bytes / 4,
                writers: self.writers.clone(),
                has_more,
                batches,
            };
            cluster.tasks.give_orders(&member.task, orders, &mut cluster.actions);
        }
    }

    /// The expected size of what a leg saves.
    fn saved_bytes(&self, leg: &Leg, inputs: Inputs) -> u64 {
        let most_bytes = leg.room_bytes.min(self.layout.block(leg.at.class_block).max_stored_bytes);
        let before = inputs.blocks.get(leg.at.class_block);
        u64::from(leg.saves) * before.map_or(most_bytes, |object| object.bytes)
    }

    /// Works out each replica's successors, if any replica has joined.
    fn link(&mut self, cluster: &Cluster, members: &mut BTreeMap<ReplicaId, Member>) {
        if std::mem::replace(&mut self.linked_members, members.len()) == members.len() {
            return;
        }
        let (peers, runs): (Vec<_>, Vec<_>) =
            members.values().map(|it| (it.peer.clone(), it.run)).unzip();
        let host = |peer: &Peer| &cluster.members[&peer.name].spec.host;
        for (member, found) in members.values_mut().zip(successors(&runs, &self.cut)) {
            let successor = |(index, reach, overlap): (usize, _, _)| Successor {
                peer: peers[index].clone(),
                reach,
                overlap,
                is_local: host(&peers[index]) == host(&member.peer),
            };
            let mut found = Vec::from_iter(found.into_iter().map(successor));
            let is_in_reach =
                |it: &Successor| !cluster.members.has_broken_link(&member.peer.name, &it.peer.name);
            if found.iter().any(is_in_reach) {
                found.retain(is_in_reach);
            }
            member.needs_orders |= member.successors != found;
            member.successors = found;
        }
    }

    /// Returns the batches for each replica that wants some, and is not suspected.
    fn deal(
        &mut self,
        cluster: &Cluster,
        members: &BTreeMap<ReplicaId, Member>,
        placement: &SlicePlacement,
        inputs: Inputs,
        capacity: Capacity,
    ) -> BTreeMap<ReplicaId, Vec<Vec<Leg>>> {
        if !self.dealer.has_queued() {
            return BTreeMap::new();
        }
        let taker = |member: &Member| Taker {
            slices: member.slices(&self.cut).collect(),
            threads: member.budget.threads,
            speed: placement.throughput_of(&member.peer.name).speed,
            is_straggler: placement.is_straggler(&member.peer.name),
        };
        let asking = members.iter().filter(|(_, it)| it.wants_legs);
        let asking = asking.filter(|(_, it)| !cluster.members[&it.peer.name].is_suspected());
        let (ids, takers): (Vec<ReplicaId>, Vec<Taker>) =
            asking.map(|(&id, it)| (id, taker(it))).unzip();
        let can_begin =
            |leg: &Leg| inputs.blocks.is_ready(leg.at.class_block, |block| cluster.can_read(block));
        ids.into_iter().zip(self.dealer.deal(&takers, capacity, can_begin)).collect()
    }
}

/// Says where each leg's class block comes from.
fn with_inputs(
    cluster: &mut Cluster,
    node: &NodeName,
    legs: Vec<Leg>,
    inputs: Inputs,
) -> Vec<(Leg, LegInput)> {
    let objects = legs.iter().filter_map(|leg| inputs.blocks.get(leg.at.class_block));
    let located = cluster.locate_together(objects).into_iter();
    let mut stored = located.map(|it| LegInput::Stored(cluster.route_to(node, it)));
    legs.into_iter().map(|leg| (leg, stored.next().unwrap_or(LegInput::Initial))).collect()
}

/// Puts the legs that begin at one replica's checkpoints into a few batches for each of its threads. Legs
/// that have about as far to go stay together.
fn resumed_batches(mut legs: Vec<Leg>, threads: u32, most_bytes: u64) -> Vec<Vec<(Leg, LegInput)>> {
    let most_seconds = legs.iter().map(Leg::seconds_left).sum::<f64>() / f64::from(8 * threads);
    legs.sort_by_key(Leg::tiles_left);
    let (mut batches, mut seconds, mut bytes) = (Vec::new(), f64::INFINITY, 0);
    for leg in legs {
        (seconds, bytes) = (seconds + leg.seconds_left(), bytes + leg.room_bytes);
        if seconds > most_seconds || bytes > most_bytes {
            (seconds, bytes) = (leg.seconds_left(), leg.room_bytes);
            batches.push(Vec::new());
        }
        batches.last_mut().expect("there is one now").push((leg, LegInput::Checkpoint));
    }
    batches
}
