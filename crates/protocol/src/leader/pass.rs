//! One pass over an epoch's laps: the queue, the batches accepted so far, and the merge of their
//! mass into the next normalizers.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use rotamax_algorithm::{Layout, LossSum, Normalizer, Tally};

use super::{
    cluster::Cluster,
    ring::{Place, Ring},
    tickets::{Claim, Fault},
    upkeep::{Want, Wanted},
};
use crate::{
    Durability, Lap, Merge, NodeName, Object, Outcome, SavedBlock, Span, Task, Ticket,
    plan::{BATCHES_PER_EPOCH, OPEN_BATCHES},
    record::{BLOCKS_PER_PAGE, BatchRecord},
};

/// Laps to run, and whether their mass is to be merged, which takes all of an epoch's laps.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Goal {
    pub epoch: u32,
    pub class_blocks: BTreeSet<u32>,
    pub merge: bool,
}

/// What a pass starts from: the epoch before. Both lists are empty before the first.
#[derive(Clone, Copy)]
pub(super) struct Inputs<'a> {
    pub blocks: &'a [SavedBlock],
    pub normalizers: &'a [Span],
    pub replicas: u8,
}

struct Merging {
    blocks: Range<u32>,
    claim: Claim,
    generation: Ticket,
}

pub(super) struct Pass {
    pub goal: Goal,
    layout: Layout,
    pub accepted: BTreeMap<Ticket, BatchRecord>,
    /// Laps that no ring has, by the example block at which they start.
    queue: BTreeSet<(u32, u32)>,
    /// The queued laps whose weights each node has on its own disk.
    homes: BTreeMap<NodeName, Vec<(u32, u32)>>,
    first_lap_at: Option<Duration>,
    merging: Vec<Merging>,
    merged: Vec<(Span, LossSum)>,
    /// The queue must be worked out again, because laps were lost.
    pub stale: bool,
}

impl Pass {
    pub fn new(goal: Goal, layout: Layout) -> Self {
        Self {
            goal,
            layout,
            accepted: BTreeMap::new(),
            queue: BTreeSet::new(),
            homes: BTreeMap::new(),
            first_lap_at: None,
            merging: Vec::new(),
            merged: Vec::new(),
            stale: true,
        }
    }

    pub fn laps(&self) -> impl Iterator<Item = &(u32, SavedBlock)> {
        self.accepted.values().flat_map(|batch| &batch.laps)
    }

    pub fn has_queue(&self) -> bool {
        self.stale || !self.queue.is_empty()
    }

    pub fn all_laps_accepted(&self) -> bool {
        let laps: usize = self.accepted.values().map(|batch| batch.laps.len()).sum();
        laps == self.layout.class_blocks as usize
    }

    pub fn is_merging_on(&self, generation: Ticket) -> bool {
        self.merging.iter().any(|merging| merging.generation == generation)
    }

    fn is_merged(&self) -> bool {
        let covered: usize = self.merged.iter().map(|(span, _)| span.blocks.len()).sum();
        covered == self.layout.shape.example_blocks as usize
    }

    /// The epoch's class blocks, normalizers and loss, once they have all been made.
    pub fn result(&self) -> Option<(Vec<SavedBlock>, Vec<Span>, LossSum)> {
        if !self.is_merged() {
            return None;
        }
        let mut laps: Vec<(u32, SavedBlock)> = self.laps().copied().collect();
        laps.sort_by_key(|&(class_block, _)| class_block);
        let each_once = laps.iter().map(|lap| lap.0).eq(0..self.layout.class_blocks);
        assert!(each_once, "an epoch's mass covers every class block exactly once");
        let mut spans: Vec<Span> = self.merged.iter().map(|(span, _)| span.clone()).collect();
        spans.sort_by_key(|span| span.blocks.start);
        let mut loss = LossSum::default();
        self.merged.iter().for_each(|&(_, part)| loss.add(part));
        Some((laps.into_iter().map(|(_, block)| block).collect(), spans, loss))
    }

    pub fn want(&self, wanted: &mut Wanted, block_copies: u8, replicas: u8) {
        wanted.add(self.laps().map(|(_, block)| &block.object), Want::urgently(block_copies));
        wanted.add(self.merged.iter().map(|(span, _)| &span.object), Want::urgently(replicas));
        let mass = self.accepted.values().flat_map(|batch| &batch.mass);
        wanted.add(mass.map(|span| &span.object), Want::KEPT);
    }

    /// Takes back the batches that have lost an object: running their laps again is quicker than
    /// waiting for a node that may not return.
    pub fn revoke(&mut self, is_lost: impl Fn(&Object) -> bool) -> Vec<Ticket> {
        self.merged.retain(|(span, _)| !is_lost(&span.object));
        let needs_mass = self.goal.merge && !self.is_merged();
        let damaged = |_: &Ticket, batch: &mut BatchRecord| {
            batch.laps.iter().any(|(_, block)| is_lost(&block.object))
                || (needs_mass && batch.mass.iter().any(|span| is_lost(&span.object)))
        };
        let revoked: Vec<Ticket> =
            self.accepted.extract_if(.., damaged).map(|batch| batch.0).collect();
        if !revoked.is_empty() {
            self.merged.clear();
            self.merging.clear();
            self.stale = true;
        }
        revoked
    }

    pub fn poll_merges(&mut self, cluster: &Cluster, rings: &[Ring]) -> Vec<Fault> {
        let mut faults = Vec::new();
        self.merging.retain(|merging| {
            match cluster.tickets.poll(&merging.claim) {
                Ok(Some(&Outcome::Merged { normalizers: object, loss })) => {
                    self.merged.push((Span { blocks: merging.blocks.clone(), object }, loss));
                }
                Ok(_) => {
                    return rings.iter().any(|ring| ring.generation.ticket == merging.generation);
                }
                Err(fault) => faults.push(fault),
            }
            false
        });
        faults
    }

    /// Gives the rings all the work that they should have now.
    pub fn dispatch(&mut self, cluster: &mut Cluster, rings: &mut [Ring], inputs: Inputs) {
        if std::mem::take(&mut self.stale) {
            self.requeue(cluster, rings, inputs);
        }
        self.hand_out_laps(cluster, rings, inputs);
        let mass_bytes = self.layout.shape.rows * size_of::<Tally>() as u64;
        for ring in rings.iter_mut() {
            ring.seal_idle_batches(cluster, !self.queue.is_empty(), mass_bytes);
            if self.needs_batch(ring)
                && inputs.normalizers.iter().all(|span| cluster.has(&span.object))
            {
                ring.open_batch(cluster, self.goal.epoch, inputs.normalizers);
            }
        }
        if self.goal.merge && self.all_laps_accepted() {
            self.start_merges(cluster, rings, inputs);
        }
    }

    fn requeue(&mut self, cluster: &Cluster, rings: &[Ring], inputs: Inputs) {
        let mut left = self.goal.class_blocks.clone();
        let batches = rings.iter().flat_map(|ring| &ring.batches);
        let in_rings = batches.flat_map(|batch| batch.running.keys().chain(batch.finished.keys()));
        for class_block in in_rings.chain(self.laps().map(|(class_block, _)| class_block)) {
            left.remove(class_block);
        }
        self.queue = left.into_iter().map(|block| (self.layout.lap_start(block), block)).collect();
        self.homes.clear();
        for &lap in &self.queue {
            let weights = inputs.blocks.get(lap.1 as usize).into_iter();
            for holder in weights.flat_map(|block| cluster.holders(&block.object)) {
                self.homes.entry(holder.clone()).or_default().push(lap);
            }
        }
    }

    /// A batch's size bounds what one failure costs. Each one costs a transfer of its mass, which
    /// a braid has once for each strand.
    fn needs_batch(&self, ring: &Ring) -> bool {
        let size = self.layout.class_blocks.div_ceil(BATCHES_PER_EPOCH) as usize;
        let size = (size * ring.strands().len()).min(BLOCKS_PER_PAGE);
        let spent = ring.batches.last().is_none_or(|newest| {
            newest.is_sealing() || (newest.laps() >= size && self.queue.len() > size / 2)
        });
        spent
            && ring.seated
            && !ring.retiring
            && !self.queue.is_empty()
            && ring.batches.len() < OPEN_BATCHES
    }

    /// One lap to each ring in turn, while it has room and would not be the one to finish last.
    fn hand_out_laps(&mut self, cluster: &mut Cluster, rings: &mut [Ring], inputs: Inputs) {
        let working = || rings.iter().filter(|ring| !ring.retiring);
        let laps_per_second: f64 = working().map(|ring| ring.cost.laps_per_second()).sum();
        let laps_left = self.queue.len() + working().map(Ring::laps_in_flight).sum::<usize>();
        let finish = |ring: &Ring| ring.cost.seconds_for(ring.laps_in_flight() as f64 + 1.0);
        let elapsed = self.first_lap_at.map_or(0.0, |then| (cluster.now - then).as_secs_f64());
        let mut gave = true;
        while std::mem::take(&mut gave) && !self.queue.is_empty() {
            let soonest = rings.iter().filter(|ring| ring.feeding().is_some()).map(finish);
            let soonest = soonest.fold(f64::INFINITY, f64::min);
            let deadline = 1.1 * soonest.max(laps_left as f64 / laps_per_second);
            for ring in rings.iter_mut() {
                let share = ring.cost.laps_per_second() / laps_per_second;
                let window =
                    ring.cost.window_for(share * self.goal.class_blocks.len() as f64, elapsed);
                if ring.laps_in_flight() < window as usize && finish(ring) <= deadline {
                    gave |= self.start_lap(cluster, ring, inputs).is_some();
                }
            }
        }
    }

    fn start_lap(&mut self, cluster: &mut Cluster, ring: &mut Ring, inputs: Inputs) -> Option<()> {
        let batch = ring.feeding()?;
        let (place, lap) = self.choose_lap(cluster, ring, inputs)?;
        self.queue.remove(&lap);
        self.first_lap_at.get_or_insert(cluster.now);
        let (node, class_block) = (ring.places[place].node(), lap.1);
        let bytes = self.layout.block_buffer_bytes;
        let task = Task::Lap(Lap {
            batch: ring.batches[batch].claim.ticket,
            class_block,
            weights: inputs
                .blocks
                .get(class_block as usize)
                .map(|block| cluster.locate(block.object)),
            to: cluster.destination(node, bytes, inputs.replicas, Durability::Fsynced),
        });
        let claim = cluster.start(node, task, 0);
        ring.batches[batch].running.insert(class_block, (claim, place));
        Some(())
    }

    /// A lap that starts at the member with the fewest in flight: one whose weights are on that
    /// member's own disk, if there is any.
    fn choose_lap(
        &self,
        cluster: &Cluster,
        ring: &Ring,
        inputs: Inputs,
    ) -> Option<(usize, (u32, u32))> {
        let mut started = vec![0; ring.places.len()];
        for (_, place) in ring.batches.iter().flat_map(|batch| batch.running.values()) {
            started[*place] += 1;
        }
        let waiting = |place: usize| {
            let slice = &ring.places[place].plan.slice;
            self.queue.range((slice.start, 0)..(slice.end, 0))
        };
        let ready = |lap: &&(u32, u32)| {
            inputs.blocks.get(lap.1 as usize).is_none_or(|block| cluster.has(&block.object))
        };
        let mut places: Vec<usize> = (0..ring.places.len()).collect();
        if ring.strands().len() > 1 {
            places.retain(|&place| started[place] < ring.places[place].plan.laps_from_home());
        }
        places.sort_by_key(|&place| started[place]);
        places.into_iter().find_map(|place| {
            let slice = &ring.places[place].plan.slice;
            let home = self.homes.get(ring.places[place].node()).into_iter().flatten();
            let home = home.filter(|lap| slice.contains(&lap.0) && self.queue.contains(lap));
            home.chain(waiting(place).rev()).find(ready).map(|&lap| (place, lap))
        })
    }

    /// Shares the example blocks that are not yet merged among all the members that hold them.
    fn start_merges(&mut self, cluster: &mut Cluster, rings: &[Ring], inputs: Inputs) {
        let rings = rings.iter().filter(|ring| ring.seated && !ring.retiring);
        let strands: Vec<(Ticket, &[Place])> =
            rings.flat_map(|ring| ring.strands().map(|it| (ring.generation.ticket, it))).collect();
        if strands.is_empty() || !inputs.normalizers.iter().all(|span| cluster.has(&span.object)) {
            return;
        }
        let shape = self.layout.shape;
        let merged = self.merged.iter().map(|(span, _)| span.blocks.clone());
        let mut covered: Vec<Range<u32>> =
            merged.chain(self.merging.iter().map(|m| m.blocks.clone())).collect();
        covered.push(shape.example_blocks..shape.example_blocks);
        covered.sort_by_key(|blocks| blocks.start);
        let (mut start, mut turn) = (0, cluster.next_turn());
        for next in covered {
            while start < next.start {
                turn += 1;
                let (generation, strand) = strands[turn % strands.len()];
                let place = &strand[strand.partition_point(|it| it.plan.slice.end <= start)];
                let length = place.plan.slice.len().div_ceil(strands.len()) as u32;
                let blocks = start..(start + length).min(place.plan.slice.end).min(next.start);
                start = blocks.end;
                let rows = shape.rows.div_ceil(shape.example_blocks.into()) * blocks.len() as u64;
                let bytes = rows * size_of::<Normalizer>() as u64;
                let task = Task::Merge(Merge {
                    generation,
                    epoch: self.goal.epoch,
                    blocks: blocks.clone(),
                    normalizers: cluster.locate_spans(inputs.normalizers, &blocks),
                    mass: cluster.locate_spans(
                        self.accepted.values().flat_map(|batch| &batch.mass),
                        &blocks,
                    ),
                    to: cluster.destination(
                        place.node(),
                        bytes,
                        inputs.replicas,
                        Durability::Fsynced,
                    ),
                });
                let claim = cluster.start(place.node(), task, 0);
                self.merging.push(Merging { blocks, claim, generation });
            }
            start = next.end;
        }
    }
}
