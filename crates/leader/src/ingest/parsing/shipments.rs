//! Has a machine that is behind with its own files *ship* its last pieces to nodes that have parsed theirs, or
//! that [soon will have](super::outlook).
//!
//! Sending a piece's bytes takes a machine about a tenth of the work of parsing it, and the links are nearly idle
//! meanwhile. The other node then also scatters those rows, and serves them. No shipment is needed: if anything about
//! one fails, the machine parses the piece itself, and ships no more. See `journal/late-steps.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rotamax_sources::Piece;
use rotamax_wire::{Destination, Durability, NodeName, Object, ShipPiece};

use super::outlook::{MachineProgress, Outlook};
use crate::{
    cluster::Cluster,
    ingest::{
        Context,
        steps::{Slot, is_spared},
    },
    membership::Member,
    repair::{DesiredObjects, DesiredReplicas},
};

/// A piece is shipped only if it would otherwise wait for this many heartbeats.
const LEAST_HEARTBEATS_OF_WAITING: f64 = 2.0;

struct Shipment {
    /// The first node of the machine that has the piece.
    from: NodeName,
    to: NodeName,
    bytes: u64,
    /// If the bytes have not arrived by then, the machine would have parsed them sooner than it sends them.
    /// There is none until the machine has parsed a piece, which shows its pace.
    deadline: Option<Duration>,
    began: Duration,
    /// Whether the node that it went to has reported the bytes, which may be after the step has ended.
    has_arrived: bool,
    slot: Slot<ShipPiece>,
    /// Whether the node that it went to has begun to parse it.
    is_begun: bool,
}

/// See the [module](self).
#[derive(Default)]
pub(super) struct Shipments {
    by_piece: BTreeMap<usize, Shipment>,
    /// The pieces that other nodes have parsed.
    parsed_elsewhere: BTreeSet<usize>,
    /// The first node of each machine that ships no more.
    stopped: BTreeSet<NodeName>,
    /// When parsing began, and when the machines' progress is next looked at.
    began: Option<Duration>,
    next_look: Duration,
}

impl Shipments {
    /// Whether this piece is being shipped, or has been.
    pub fn has(&self, piece: usize) -> bool {
        self.by_piece.contains_key(&piece) || self.parsed_elsewhere.contains(&piece)
    }

    /// The node that has this piece's bytes, and an object for each of its files.
    pub fn arrived(&self, piece: usize) -> Option<(&NodeName, &[Object])> {
        let shipment = self.by_piece.get(&piece).filter(|it| it.has_arrived)?;
        Some((&shipment.to, shipment.slot.output()?))
    }

    /// The pieces that have arrived, and are still to be begun.
    pub fn arrivals(&self) -> Vec<usize> {
        let ready = self.by_piece.iter().filter(|(_, it)| it.has_arrived);
        ready.filter(|(_, it)| !it.is_begun).map(|it| *it.0).collect()
    }

    /// Notes that a piece is being parsed, from its shipped bytes if it `is_shipped`.
    pub fn note_start(&mut self, piece: usize, is_shipped: bool) {
        match self.by_piece.get_mut(&piece).filter(|_| is_shipped) {
            Some(shipment) => shipment.is_begun = true,
            None => drop(self.by_piece.remove(&piece)),
        }
    }

    /// Notes that the step which was parsing a piece has ended.
    pub fn note_end(&mut self, piece: usize, has_succeeded: bool) {
        match self.by_piece.remove(&piece) {
            Some(Shipment { from, to, .. }) if has_succeeded => {
                tracing::debug!(target: "decisions", "parsed a shipped piece: {piece} of {from}, on {to}");
                self.parsed_elsewhere.insert(piece);
            }
            Some(shipment) => drop(self.stopped.insert(shipment.from)),
            None => {}
        }
    }

    /// Collects the steps that have ended, and forgets the shipments that have failed.
    pub fn collect(&mut self, cx: &mut Context) {
        self.by_piece.retain(
            |_, Shipment { from, to, deadline, slot, has_arrived, is_begun, .. }| {
                if let Some(Ok(objects)) = cx.steps.collect_aside(cx.cluster, slot) {
                    slot.adopt(objects);
                }
                let is_there = |it| cx.cluster.replicas.storage_nodes(it).any(|it| it == to);
                let are_there = slot.output().is_some_and(|objects| objects.iter().all(is_there));
                *has_arrived |= are_there;
                let is_sound = match *has_arrived {
                    true => *is_begun || are_there,
                    false => !slot.is_idle() && deadline.is_none_or(|it| cx.cluster.now < it),
                };
                self.stopped.extend((!is_sound).then(|| from.clone()));
                is_sound
            },
        );
    }

    /// Whether it is time to call [`Self::start_steps`].
    pub fn is_due(&mut self, cluster: &Cluster) -> bool {
        self.began.get_or_insert(cluster.now);
        let is_due = cluster.now >= self.next_look;
        if is_due {
            self.next_look = cluster.now + cluster.timeouts.heartbeat() / 2;
        }
        is_due
    }

    /// Ships pieces of the machines that are furthest behind. `to_ship` gives a piece with its followers,
    /// unless it cannot be shipped.
    pub fn start_steps(
        &mut self,
        cx: &mut Context,
        machines: Vec<MachineProgress>,
        to_ship: impl Fn(usize) -> Option<Vec<Piece>>,
    ) {
        let seconds = (cx.cluster.now - self.began.unwrap_or(cx.cluster.now)).as_secs_f64();
        // A machine that has parsed nothing is at least as slow as if it had just ended a piece.
        let pace =
            |it: &MachineProgress| seconds / it.parsed_bytes.max(it.waiting[0].1).max(1) as f64;
        let wait = |it: &MachineProgress| {
            pace(it) * it.waiting.iter().rev().skip(1).map(|it| it.1).sum::<u64>() as f64
        };
        let heartbeat = cx.cluster.timeouts.heartbeat();
        for shipment in self.by_piece.values_mut().filter(|it| it.deadline.is_none()) {
            let own =
                machines.iter().find(|it| it.nodes[0] == shipment.from && it.parsed_bytes > 0);
            let began = shipment.began;
            shipment.deadline = own.map(|_| began + heartbeat + Duration::from_secs_f64(seconds));
        }
        let mut outlook = self.outlook(cx.cluster, &machines);
        let mut behind = Vec::from_iter(machines.into_iter().filter(|it| !it.waiting.is_empty()));
        let mut helpers = self.helpers(cx.cluster, &behind);
        behind.retain(|it| !self.stopped.contains(&it.nodes[0]));
        behind.sort_by_cached_key(|it| std::cmp::Reverse(wait(it).to_bits()));
        for mut machine in behind {
            let up = machine.nodes.iter().filter_map(|it| cx.cluster.members.get(it));
            let up = up.filter(|it| it.up);
            let threads: u32 = up.clone().map(|it| it.spec.threads).sum();
            let sender = up.max_by_key(|it| cx.cluster.tasks.free_memory_bytes(it));
            let Some(sender) = sender.map(|it| it.name().clone()) else { continue };
            let is_sending = |it: &&Shipment| it.from == machine.nodes[0] && !it.has_arrived;
            // Each shipment takes the place of a step that parses.
            for sending in
                self.by_piece.values().filter(is_sending).count() as u32..threads.div_ceil(2)
            {
                let Some(&(number, bytes)) = machine.waiting.last() else { break };
                let step_seconds = pace(&machine) * (bytes * u64::from(threads)) as f64;
                let least_seconds = LEAST_HEARTBEATS_OF_WAITING * heartbeat.as_secs_f64();
                let Some(pieces) =
                    to_ship(number).filter(|_| wait(&machine) >= step_seconds.max(least_seconds))
                else {
                    break;
                };
                // A busy helper is in no hurry, so fewer pieces are sent to those at once, and each has until its turn.
                let busy_helper = || {
                    let can_help = |it: &_| {
                        cx.cluster.members.get(it).is_some_and(|it| can_help(cx.cluster, it))
                    };
                    let has_place = sending < threads.div_ceil(4);
                    let to = has_place
                        .then(|| outlook.find_helper(&machine.nodes[0], bytes, can_help))??;
                    tracing::debug!(target: "decisions", "shipping a piece to a busy node: {number} to {to}");
                    Some((to, wait(&machine)))
                };
                let idle_helper = helpers.pop().map(|to| (to, step_seconds));
                let Some((to, seconds)) = idle_helper.or_else(busy_helper) else { break };
                let began = cx.cluster.now;
                let deadline = began + heartbeat + Duration::from_secs_f64(seconds);
                let deadline = (machine.parsed_bytes > 0).then_some(deadline);
                let (from, slot) = (machine.nodes[0].clone(), start(cx, pieces, (&sender, &to)));
                if slot.task().is_none() {
                    break;
                }
                let (has_arrived, is_begun) = (false, false);
                let shipment =
                    Shipment { from, to, bytes, deadline, began, has_arrived, slot, is_begun };
                self.by_piece.insert(number, shipment);
                machine.waiting.pop();
            }
        }
    }

    fn outlook(&self, cluster: &Cluster, machines: &[MachineProgress]) -> Outlook {
        let mut shipped_bytes: BTreeMap<&NodeName, u64> = BTreeMap::new();
        self.by_piece.values().for_each(|it| *shipped_bytes.entry(&it.to).or_default() += it.bytes);
        Outlook::new(machines, |machine| {
            let up =
                machine.nodes.iter().filter_map(|it| cluster.members.get(it).filter(|it| it.up));
            let shipped = machine.nodes.iter().filter_map(|it| shipped_bytes.get(it));
            (up.map(|it| it.spec.threads + 1).sum(), shipped.sum())
        })
    }

    /// The nodes that have a core with nothing to do and can help, least busy last.
    fn helpers(&self, cluster: &Cluster, behind: &[MachineProgress]) -> Vec<NodeName> {
        let behind = BTreeSet::from_iter(behind.iter().flat_map(|it| it.nodes));
        let mut awaited: BTreeMap<&NodeName, u32> = BTreeMap::new();
        for shipment in self.by_piece.values().filter(|it| !it.is_begun) {
            *awaited.entry(&shipment.to).or_default() += 1;
        }
        let steps =
            |it: &Member| cluster.tasks.ingest_steps(it) + awaited.get(it.name()).unwrap_or(&0);
        let mut helpers = Vec::from_iter(cluster.members.up().filter(|it| {
            steps(it) < it.spec.threads && !behind.contains(it.name()) && can_help(cluster, it)
        }));
        helpers.sort_by_key(|it| std::cmp::Reverse(steps(it) * 64 / it.spec.threads));
        helpers.into_iter().map(|it| it.name().clone()).collect()
    }

    /// Asks for the shipped bytes to be kept.
    pub fn add_desired(&self, desired: &mut DesiredObjects) {
        desired.add(
            self.by_piece.values().flat_map(|it| it.slot.output()).flatten(),
            DesiredReplicas::KEPT,
        );
    }
}

/// Whether a node is sound, and has ample disk.
fn can_help(cluster: &Cluster, member: &Member) -> bool {
    member.up
        && !is_spared(cluster, member)
        && member.link_failures.is_empty()
        && cluster.members.spare_disk_bytes(member) > member.spec.disk_bytes / 3
}

/// Starts to ship a piece, if its node has the memory free.
fn start(
    cx: &mut Context,
    pieces: Vec<Piece>,
    (from, to): (&NodeName, &NodeName),
) -> Slot<ShipPiece> {
    // A piece ends with a whole line or row group, and has a header or a footer.
    let bytes: u64 = pieces.iter().map(|piece| piece.bytes).sum();
    let (mut slot, most_bytes) = (Slot::default(), bytes + bytes / 2 + (1 << 20));
    let candidates = vec![cx.cluster.members[to].spec.peer.clone()];
    let to = Destination { candidates, copies: 1, durability: Durability::Scratch };
    if cx.cluster.tasks.free_memory_bytes(&cx.cluster.members[from]) >= most_bytes {
        let step = || ShipPiece { pieces, most_bytes, to };
        cx.steps.start_aside(cx.cluster, &mut slot, (from, most_bytes), step);
    }
    slot
}
