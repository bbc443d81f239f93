//! Cutting nodes into rings, and the data into slices.

use std::{cmp::Reverse, ops::Range};

use rotamax_algorithm::{Normalizer, Tally};

use super::{
    Footprint, Pace, RingCost,
    cost::meeting_seconds,
    footprint::{MIN_BUFFERS, seat_budget_bytes},
};

pub struct Problem<'a> {
    pub footprint: &'a Footprint,
    /// The mean size of a class block on the wire.
    pub block_bytes: u64,
    pub replicas: u8,
    pub epochs_left: u32,
    /// As near this many rings as memory allows, instead of the number that is fastest.
    pub rings: Option<u32>,
    /// The most nodes that a braid may have. Rings that were asked for by number are not joined.
    pub largest_braid: usize,
}

#[derive(Clone, Debug)]
pub struct Candidate {
    pub memory_bytes: u64,
    pub threads: u32,
    pub pace: Pace,
    pub straggler: bool,
    /// The example blocks that it already has in memory.
    pub held: Option<Range<u32>>,
}

impl Candidate {
    pub(super) fn speed(&self) -> f64 {
        self.pace.weights_per_second * f64::from(self.threads)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SeatPlan {
    /// An index into the candidates.
    pub candidate: usize,
    pub slice: Range<u32>,
    pub buffers: u32,
}

/// A braid's seats come strand after strand.
pub type RingPlan = Vec<SeatPlan>;

#[derive(Clone, Debug)]
pub struct Placement {
    pub rings: Vec<RingPlan>,
    pub epoch_seconds: f64,
    /// To fetch what the members do not yet hold of their slices.
    pub load_seconds: f64,
}

impl Problem<'_> {
    /// The placement that should finish the job soonest, if there is any.
    pub fn place(&self, candidates: &[Candidate]) -> Option<Placement> {
        let least_bytes = self.footprint.least_seat_bytes();
        let usable =
            |&index: &usize| seat_budget_bytes(candidates[index].memory_bytes) >= least_bytes;
        let all: Vec<usize> = (0..candidates.len()).filter(usable).collect();
        let mut crews = vec![all.clone()];
        if all.iter().any(|&index| candidates[index].straggler) {
            crews.push(all.into_iter().filter(|&index| !candidates[index].straggler).collect());
        }
        let placements = crews.iter().flat_map(|crew| {
            let place = |rings| self.place_in(rings, crew, candidates);
            match self.rings {
                Some(rings) => {
                    Vec::from_iter((1..=crew.len().min(rings as usize)).rev().find_map(place))
                }
                None => self.ring_counts(crew, candidates).into_iter().filter_map(place).collect(),
            }
        });
        placements.min_by(|a, b| self.job_seconds(a).total_cmp(&self.job_seconds(b)))
    }

    pub fn job_seconds(&self, placement: &Placement) -> f64 {
        placement.load_seconds + f64::from(self.epochs_left) * placement.epoch_seconds
    }

    /// Predicts the times of these rings.
    pub fn assess(&self, rings: Vec<RingPlan>, candidates: &[Candidate]) -> Placement {
        let layout = self.footprint.layout;
        let blocks = f64::from(layout.shape.example_blocks);
        let costs: Vec<RingCost> = rings.iter().map(|ring| self.cost(ring, candidates)).collect();
        let laps_per_second: f64 = costs.iter().map(RingCost::laps_per_second).sum();
        let weighted_latency = costs.iter().map(|cost| cost.latency_seconds / cost.period_seconds);
        let latency = weighted_latency.sum::<f64>() / laps_per_second;
        let laps = (f64::from(layout.class_blocks) / laps_per_second).max(latency);

        let state_bytes =
            layout.shape.rows as f64 * (size_of::<Tally>() + size_of::<Normalizer>()) as f64;
        let (mut load_seconds, mut exchange) = (0.0_f64, 0.0_f64);
        for seat in rings.iter().flatten() {
            let candidate = &candidates[seat.candidate];
            let held = candidate.held.as_ref().map_or(0, |held| {
                held.end.min(seat.slice.end).saturating_sub(held.start.max(seat.slice.start))
            });
            let seconds = |bytes: f64| bytes / candidate.pace.link_bytes_per_second;
            let missing = (seat.slice.len() as f64 - f64::from(held)) / blocks;
            load_seconds = load_seconds.max(seconds(missing * layout.shape.data_bytes() as f64));
            exchange = exchange.max(seconds(seat.slice.len() as f64 / blocks * state_bytes));
        }
        let strands = costs.iter().map(|cost| cost.strands).sum();
        exchange += meeting_seconds(strands, rings.iter().map(Vec::len).sum());
        // A ring is partly idle while it fills and drains, which together cost about half a lap.
        Placement { rings, epoch_seconds: laps + latency / 2.0 + exchange, load_seconds }
    }

    pub fn cost(&self, ring: &[SeatPlan], candidates: &[Candidate]) -> RingCost {
        RingCost::of(self, ring, candidates)
    }

    /// The most rings of each length, leaving out counts for which memory is plainly too small.
    /// Past the first few, counts within a quarter of the one before are not worth the leader's time.
    fn ring_counts(&self, crew: &[usize], candidates: &[Candidate]) -> Vec<usize> {
        let room = crew.iter().map(|&index| seat_budget_bytes(candidates[index].memory_bytes));
        let copies = room.sum::<u64>() / self.footprint.all_slices_bytes();
        let most = copies.clamp(1, self.footprint.layout.class_blocks.into()) as usize;
        let mut counts: Vec<usize> =
            (1..=crew.len()).map(|length| (crew.len() / length).min(most)).collect();
        counts.dedup();
        let mut long = counts.split_off(counts.len().min(4));
        long.dedup_by(|fewer, kept| 4 * *fewer > 3 * *kept);
        counts.extend(long);
        counts
    }

    fn place_in(
        &self,
        rings: usize,
        crew: &[usize],
        candidates: &[Candidate],
    ) -> Option<Placement> {
        let cut_all = |dealt: Vec<Vec<usize>>| -> Option<Vec<RingPlan>> {
            dealt.iter().map(|members| self.cut(members, candidates)).collect()
        };
        let mut crew = crew.to_vec();
        crew.sort_by_key(|&index| Reverse(candidates[index].memory_bytes));
        crew.truncate(rings * self.footprint.example_blocks() as usize);
        let rings = cut_all(self.deal_by_slice_held(rings, &crew, candidates))
            .or_else(|| cut_all(deal_by_memory(rings, &crew, candidates)))?;
        let rings = if self.rings.is_some() { rings } else { self.braid(rings, candidates) };
        Some(self.assess(rings, candidates))
    }

    /// Seats each node as near as it can be to the slice that it holds already. The fastest choose
    /// first, so that a ring, which goes at its slowest member's pace, has members that are alike.
    fn deal_by_slice_held(
        &self,
        rings: usize,
        crew: &[usize],
        candidates: &[Candidate],
    ) -> Vec<Vec<usize>> {
        let blocks = f64::from(self.footprint.example_blocks());
        let length = |ring: usize| (crew.len() + rings - 1 - ring) / rings;
        let mut free: Vec<(usize, usize, f64)> = (0..crew.len())
            .map(|seat| (seat % rings, seat / rings))
            .map(|(ring, place)| (ring, place, (place as f64 + 0.5) / length(ring) as f64 * blocks))
            .collect();
        let mut dealt: Vec<Vec<usize>> = (0..rings).map(|ring| vec![0; length(ring)]).collect();
        let mut crew = crew.to_vec();
        crew.sort_by(|&a, &b| candidates[b].speed().total_cmp(&candidates[a].speed()));
        crew.sort_by_key(|&index| candidates[index].held.is_none());
        for index in crew {
            let nearest = candidates[index].held.as_ref().and_then(|held| {
                let distance =
                    |seat: usize| (free[seat].2 * 2.0 - f64::from(held.start + held.end)).abs();
                (0..free.len()).min_by(|&a, &b| distance(a).total_cmp(&distance(b)))
            });
            let (ring, place, _) = free.remove(nearest.unwrap_or(0));
            dealt[ring][place] = index;
        }
        dealt
    }

    /// Cuts the data among one ring's members, with as many buffers as leave room for it.
    pub(super) fn cut(&self, members: &[usize], candidates: &[Candidate]) -> Option<RingPlan> {
        let buffer_counts: [fn(u32) -> u32; 4] = [
            |threads| 2 * threads + 2,
            |threads| threads + 2,
            |threads| threads / 2 + 2,
            |_| MIN_BUFFERS,
        ];
        let plans = buffer_counts.into_iter().filter_map(|buffers| {
            // The least work for each unit of speed at which the slices still cover the data.
            let (mut too_little, mut enough) = (0.0, self.footprint.all_slices_bytes() as f64);
            let mut best = self.fill(members, candidates, buffers, f64::INFINITY)?;
            for _ in 0..20 {
                let level = (too_little + enough) / 2.0;
                match self.fill(members, candidates, buffers, level) {
                    Some(plan) => (best, enough) = (plan, level),
                    None => too_little = level,
                }
            }
            Some(best)
        });
        let period = |plan: &RingPlan| self.cost(plan, candidates).period_seconds;
        plans.min_by(|a, b| period(a).total_cmp(&period(b)))
    }

    /// Gives each member in turn what its memory allows, up to `level` bytes for the fastest.
    fn fill(
        &self,
        members: &[usize],
        candidates: &[Candidate],
        buffers: fn(u32) -> u32,
        level: f64,
    ) -> Option<RingPlan> {
        let footprint = self.footprint;
        let speed = |index: usize| candidates[index].speed();
        let fastest = members.iter().map(|&index| speed(index)).fold(0.0, f64::max);
        let mut plan = Vec::with_capacity(members.len());
        let mut start = 0;
        for (place, &candidate) in members.iter().enumerate() {
            let Candidate { memory_bytes, threads, .. } = candidates[candidate];
            let budget = seat_budget_bytes(memory_bytes);
            let room = budget.checked_sub(footprint.overhead_bytes(buffers(threads)))?;
            let fair_end = footprint.slice_end(start, (level * speed(candidate) / fastest) as u64);
            let later_members = (members.len() - 1 - place) as u32;
            let end = fair_end
                .max(start + 1)
                .min(footprint.slice_end(start, room))
                .min(footprint.example_blocks().checked_sub(later_members)?);
            if end <= start {
                return None;
            }
            let spare = budget - footprint.overhead_bytes(0) - footprint.slice_bytes(&(start..end));
            let buffers =
                (spare / footprint.layout.block_buffer_bytes).min(u64::from(2 * threads + 5));
            plan.push(SeatPlan { candidate, slice: start..end, buffers: buffers as u32 });
            start = end;
        }
        (start == footprint.example_blocks()).then_some(plan)
    }
}

/// Deals nodes, which come largest first, each to the ring that has the least memory so far.
fn deal_by_memory(rings: usize, crew: &[usize], candidates: &[Candidate]) -> Vec<Vec<usize>> {
    let mut dealt = vec![(0, Vec::new()); rings];
    for &index in crew {
        let (memory, members) =
            dealt.iter_mut().min_by_key(|ring| ring.0).expect("one ring at least");
        *memory += candidates[index].memory_bytes;
        members.push(index);
    }
    dealt.into_iter().map(|(_, members)| members).collect()
}
