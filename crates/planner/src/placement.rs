//! Choosing which nodes a job uses, and which example blocks each of them holds.
//!
//! The data is cut into slices, and each node holds a run of consecutive slices. Where there is room
//! for several copies of the data, each run begins one slice after the one before it:
//!
//! ```text
//!     slice    0  1  2  3  4  5
//!     node A   A  A  A
//!     node B      B  B  B
//!     node C         C  C  C
//!     ...
//!     node F   F  F           F
//! ```
//!
//! This is chained declustering. A lap needs no more stages than if A, B and C had the same slices,
//! but every node can take work from both its neighbours. So a slow or lost node seldom makes it
//! worth moving any data.

use std::{cmp::Reverse, collections::BTreeSet, ops::Range};

use rotamax_wire::{BlockRun, Workload};

use crate::{
    Candidate, Footprint, Problem, estimated_workload, footprint::slice_budget_bytes, in_lanes,
    lap_cost,
};

/// Placements are compared by their time multiplied by this power of their nodes. So twice the nodes
/// must be 11% faster, or they are left for other jobs.
const PRICE_OF_NODES: f64 = 0.15;
/// A new cut of the data must save this share of the time, because the estimates are rough.
const WORTH_A_NEW_CUT: f64 = 0.04;

/// When a slice's only replica is slow or lost, every other node waits for it. So two replicas are
/// preferred unless one saves over this share of the time.
const RISK_OF_ONE_REPLICA: f64 = 0.3;

/// Runs that overlap are preferred, unless others save over this share of the time.
const RISK_OF_NO_OVERLAP: f64 = 0.05;

/// Data is not moved to restore a number of copies until nodes have been away for this long.
const BRIEF_OUTAGE_SECONDS: f64 = 10.0;

/// A node holds at most this many slices. For more copies than that, several nodes hold each run.
const MAX_RUN_SLICES: usize = 3;

/// Where memory is short, one node in this many keeps room to combine split laps.
const NODES_PER_COMBINER: usize = 128;

/// So many turns of a new placement round the ring are compared with what the nodes hold.
const MAX_SHIFTS_TRIED: u32 = 512;

impl Candidate {
    pub(crate) fn speed(&self) -> f64 {
        self.throughput.speed * f64::from(self.threads)
    }

    pub(crate) fn blocks_held(&self, run: BlockRun) -> u32 {
        self.held.map_or(0, |held| held.overlap(run))
    }
}

/// Where a job runs, and how long that should take.
#[derive(Clone, Debug)]
pub struct Placement {
    /// Each node that is used, as an index into the candidates, and the example blocks that it holds.
    pub runs: Vec<(usize, BlockRun)>,
    /// The slices in order, each with the number of nodes that hold it.
    pub slices: Vec<(Range<u32>, usize)>,
    /// For each epoch.
    pub epoch_seconds: f64,
    /// To fetch what the replicas do not yet have of their slices.
    pub load_seconds: f64,
}

impl Placement {
    /// How many nodes it uses.
    pub fn nodes(&self) -> usize {
        self.runs.len()
    }

    /// The fewest nodes that hold any slice.
    pub fn copies(&self) -> usize {
        self.slices.iter().map(|&(_, replicas)| replicas).min().unwrap_or(0)
    }
}

/// How a list of nodes is laid round the data. The nodes are dealt in order into as many sets as
/// there are slices, and each set holds `run_slices` slices, beginning at its own.
#[derive(Clone, Copy)]
struct Chain {
    slices: usize,
    run_slices: usize,
}

/// How much memory a slice leaves its replicas.
#[derive(Clone, Copy)]
enum Margin {
    Ample,
    Least,
    /// Only a few nodes have room to combine split laps.
    FewCombiners,
    /// None for combining split laps, which is left to the replicas of a shorter slice.
    Lean,
}

impl<'a> Problem<'a> {
    /// With `replicas_per_slice`, every slice gets as near that many replicas as the nodes allow.
    pub fn new(
        footprint: &'a Footprint,
        disk_replicas: u8,
        epochs_left: u32,
        replicas_per_slice: Option<u32>,
    ) -> Self {
        let layout = footprint.layout();
        let (mut laps, mut all, mut longest) = (0, 0, 0);
        for block in 0..layout.class_blocks() {
            let parts = u64::from(layout.block(block).parts);
            let cost = lap_cost(layout, block);
            (laps, all, longest) = (laps + parts, all + cost, longest.max(cost / parts));
        }
        let (workload, longest_lap_share) =
            (estimated_workload(layout), longest as f64 / all as f64);
        Self {
            footprint,
            workload,
            disk_replicas,
            laps,
            longest_lap_share,
            epochs_left,
            steady_seconds: f64::INFINITY,
            replicas_per_slice,
            keeps_cut: false,
        }
    }

    /// What an epoch is taken to have to do.
    pub fn workload(&self) -> Workload {
        self.workload
    }

    /// Replaces the estimate of the work by what is known of it.
    #[must_use]
    pub fn with_workload(self, workload: Workload) -> Self {
        Self { workload, ..self }
    }

    /// Replaces the estimate of the longest lap's share of the work.
    #[must_use]
    pub fn with_longest_lap(self, longest_lap_share: f64) -> Self {
        Self { longest_lap_share, ..self }
    }

    /// Allows only a new cut that pays for its loading within the next epoch and this many seconds.
    #[must_use]
    pub fn steady_for(self, steady_seconds: f64) -> Self {
        Self { steady_seconds, ..self }
    }

    /// If `keeps_cut` is true, no gain in speed is worth a new cut. Free nodes may still join.
    #[must_use]
    pub fn keeping_cut(self, keeps_cut: bool) -> Self {
        Self { keeps_cut, ..self }
    }

    /// The placement that should finish the job soonest, if there is any. It leaves out nodes that
    /// would gain little, and keeps what the nodes have loaded unless a change pays.
    pub fn place(&self, nodes: &[Candidate]) -> Option<Placement> {
        let fresh = self.best_new_placement(nodes);
        let most_nodes = fresh.as_ref().map_or(0, Placement::nodes);
        let keeping = |fresh| self.keep_what_is_held(fresh, nodes);
        let Some(held) = self.placement_as_held(nodes, most_nodes) else {
            return fresh.map(keeping);
        };
        let pays = |fresh: &Placement| {
            let gain = self.with_risk(&held, held.epoch_seconds)
                - self.with_risk(fresh, fresh.epoch_seconds);
            !self.keeps_cut
                && fresh.load_seconds <= gain * (1.0 + self.steady_seconds / held.epoch_seconds)
                && self.score(fresh) < (1.0 - WORTH_A_NEW_CUT) * self.score(&held)
        };
        // Copies that were asked for come before speed.
        let is_better = |fresh: &Placement| match self.replicas_per_slice {
            Some(wanted) if held.copies() < wanted as usize => {
                let is_lasting = self.steady_seconds > BRIEF_OUTAGE_SECONDS;
                (is_lasting && fresh.copies() > held.copies())
                    || (fresh.nodes() >= held.nodes() && pays(fresh))
            }
            Some(_) => fresh.copies() >= held.copies() && pays(fresh),
            None => pays(fresh),
        };
        // Matching it to what is held takes time, so it must first be better with no loading at all.
        let fresh = fresh.map(|it| Placement { load_seconds: 0.0, ..it }).filter(is_better);
        Some(fresh.map(keeping).filter(is_better).unwrap_or(held))
    }

    /// Like [`Self::placement_as_held`], with as many nodes as a new placement would use.
    pub fn widened_placement(&self, nodes: &[Candidate]) -> Option<Placement> {
        self.placement_as_held(nodes, self.best_new_placement(nodes)?.nodes())
    }

    /// The placement in which the nodes keep what they hold, if that covers the data. Nodes that
    /// hold nothing join the slowest slices, until `most_nodes` besides the stragglers are used.
    pub fn placement_as_held(&self, nodes: &[Candidate], most_nodes: usize) -> Option<Placement> {
        let fits = |node: usize, run| {
            self.footprint
                .slice_budget(run, nodes[node].memory_bytes, nodes[node].threads)
                .is_some()
        };
        let held = |node: usize| nodes[node].held.filter(|&run| fits(node, run));
        let all = self.footprint.example_blocks();
        let cut = BlockRun::cut((0..nodes.len()).filter_map(held), all);
        let slices_of = |run: BlockRun| run.slices(&cut).expect("the cut was made from the runs");
        let lengths =
            Vec::from_iter((0..nodes.len()).filter_map(held).map(|it| slices_of(it).len()));
        let held_slices = (0..nodes.len()).filter_map(held).flat_map(slices_of);
        if BTreeSet::from_iter(held_slices).len() < cut.len() {
            return None;
        }
        let usual_length = lengths.iter().sum::<usize>() / lengths.len();
        let run_from = |first: usize| {
            let (start, end) = (cut[first].start, cut[(first + usual_length - 1) % cut.len()].end);
            BlockRun::new(start..if end > start { end } else { end + all }, all)
        };
        // Stragglers come last, so a free node takes the place of one if the copies are limited.
        let mut order = Vec::from_iter(0..nodes.len());
        order.sort_by_key(|&node| (nodes[node].straggler, held(node).is_none()));
        let (mut runs, mut replicas, mut speeds) =
            (Vec::new(), vec![0; cut.len()], vec![0.0; cut.len()]);
        for node in order {
            let relative_load =
                |&run: &BlockRun| slices_of(run).map(|it| 1.0 / (0.01 + speeds[it])).sum::<f64>();
            let slowest = || {
                let options = (0..cut.len()).map(run_from).filter(|&run| fits(node, run));
                options.max_by(|a, b| relative_load(a).total_cmp(&relative_load(b)))
            };
            let is_wanted =
                |slice: usize| self.replicas_per_slice.is_none_or(|most| replicas[slice] < most);
            let run = held(node).or_else(|| (runs.len() < most_nodes).then(slowest)?);
            let Some(run) = run.filter(|&run| slices_of(run).any(is_wanted)) else { continue };
            for slice in slices_of(run) {
                replicas[slice] += 1;
                speeds[slice] += nodes[node].speed();
            }
            runs.push((node, run));
        }
        // The nodes that join load while the others work, so they hold nothing up.
        self.fits(&runs, nodes).then(|| Placement { load_seconds: 0.0, ..self.assess(runs, nodes) })
    }

    /// From now to the last commit.
    pub fn job_seconds(&self, placement: &Placement) -> f64 {
        placement.load_seconds + f64::from(self.epochs_left) * placement.epoch_seconds
    }

    /// What placements are compared by: their time, and more if slices have only one replica.
    fn score(&self, placement: &Placement) -> f64 {
        self.with_risk(placement, self.job_seconds(placement))
    }

    pub(crate) fn with_risk(&self, placement: &Placement, seconds: f64) -> f64 {
        let slices = &placement.slices;
        let alone = slices.iter().filter(|&&(_, replicas)| replicas == 1).count();
        let share = if slices.len() > 1 { alone as f64 / slices.len() as f64 } else { 0.0 };
        seconds * (1.0 + RISK_OF_ONE_REPLICA * share)
    }

    /// Whether each node has room for its run, and one of them has room to combine split laps too.
    fn fits(&self, runs: &[(usize, BlockRun)], nodes: &[Candidate]) -> bool {
        let slice_budget = |&(node, run): &(usize, BlockRun)| {
            self.footprint.slice_budget(run, nodes[node].memory_bytes, nodes[node].threads)
        };
        runs.iter().all(|it| slice_budget(it).is_some())
            && runs.iter().filter_map(slice_budget).any(|it| it.can_combine)
    }

    pub(crate) fn assess(&self, runs: Vec<(usize, BlockRun)>, nodes: &[Candidate]) -> Placement {
        let cut = BlockRun::cut(runs.iter().map(|it| it.1), self.footprint.example_blocks());
        let mut replicas = vec![Vec::new(); cut.len()];
        for &(node, run) in &runs {
            let slices = run.slices(&cut).expect("the cut was made from the runs");
            slices.for_each(|slice| replicas[slice].push((&nodes[node], run)));
        }
        let slices = Vec::from_iter(cut.into_iter().zip(replicas));
        Placement {
            epoch_seconds: self.epoch_seconds(&slices),
            load_seconds: self.load_seconds(&slices),
            slices: slices.into_iter().map(|(blocks, replicas)| (blocks, replicas.len())).collect(),
            runs,
        }
    }

    /// Ignores what the nodes hold, so that every option is charged for loading all of its slices.
    pub(crate) fn best_new_placement(&self, nodes: &[Candidate]) -> Option<Placement> {
        let least_bytes = self.footprint.least_slice_budget_bytes();
        let mut usable = Vec::from_iter(0..nodes.len());
        usable.retain(|&it| slice_budget_bytes(nodes[it].memory_bytes) >= least_bytes);
        usable.sort_by_key(|&it| Reverse(nodes[it].memory_bytes));
        let mut preferred = usable.clone();
        preferred.sort_by(|&a, &b| nodes[b].speed().total_cmp(&nodes[a].speed()));
        preferred.sort_by_key(|&it| (nodes[it].straggler, nodes[it].held.is_none()));
        let sound = preferred.iter().filter(|&&it| !nodes[it].straggler).count();

        let empty = Vec::from_iter(nodes.iter().map(|it| Candidate { held: None, ..it.clone() }));
        let options_with = |count: usize, chain: Chain| {
            // The nodes stay in the order of what they hold, or else go in lanes, unless only the
            // largest first will hold the data.
            let mut chosen = preferred[..count].to_vec();
            chosen.sort_unstable();
            let mut in_order = in_lanes(&chosen, |&it| nodes[it].machine.ok_or(it));
            in_order.sort_by_key(|&it| nodes[it].held.map(BlockRun::first));
            let runs = self.lay_out(&in_order, chain, nodes);
            let runs = runs.or_else(|| self.lay_out(&usable[..count], chain, nodes))?;
            let priced = |runs, risk: f64| {
                let placement = self.assess(runs, &empty);
                (
                    self.score(&placement) * (1.0 + risk) * (count as f64).powf(PRICE_OF_NODES),
                    placement,
                )
            };
            let has_no_overlap = chain.run_slices == 1 && chain.slices > 1;
            let may_extend =
                has_no_overlap && chain.slices == count && self.replicas_per_slice.is_none();
            let extended = may_extend.then(|| self.extend(&runs, nodes)).flatten();
            let plain = priced(runs, if has_no_overlap { RISK_OF_NO_OVERLAP } else { 0.0 });
            Some(
                extended.map(|runs| priced(runs, 0.0)).filter(|it| it.0 < plain.0).unwrap_or(plain),
            )
        };
        let best_with = |copies: &[usize]| {
            let options =
                copies.iter().flat_map(|&copies| self.chains(copies, usable.len(), sound));
            let options = options.filter_map(|(count, chain)| options_with(count, chain));
            options.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, placement)| placement)
        };
        match self.replicas_per_slice {
            Some(most) => {
                (1..=usable.len().min(most as usize)).rev().find_map(|it| best_with(&[it]))
            }
            None => {
                let even =
                    |copies: usize| if copies > MAX_RUN_SLICES { copies / 2 * 2 } else { copies };
                let mut copies = Vec::from_iter(steps_up_to(usable.len()).map(even));
                copies.extend([sound, usable.len()].into_iter().filter(|&it| it > 0));
                best_with(&copies)
            }
        }
    }

    /// Some ways to hold about this many `copies` of the data, each with its number of nodes.
    fn chains(&self, copies: usize, nodes: usize, sound_nodes: usize) -> Vec<(usize, Chain)> {
        let mut counts = Vec::from_iter(steps_up_to(nodes / copies).map(|it| it * copies));
        counts.extend([nodes, sound_nodes].into_iter().filter(|&count| count >= copies));
        counts.sort_unstable();
        counts.dedup();
        let most_slices = self.footprint.example_blocks() as usize;
        let longest = (1..=MAX_RUN_SLICES).rfind(|&length| copies.is_multiple_of(length));
        let mut chains = Vec::new();
        for count in counts {
            for run_slices in BTreeSet::from_iter(longest.into_iter().chain([1])) {
                let slices = (count * run_slices / copies).min(most_slices);
                let is_even = self.replicas_per_slice.is_some() || copies == 1;
                let count = if is_even { slices * copies / run_slices } else { count };
                if run_slices == 1 || run_slices < slices {
                    chains.push((count, Chain { slices, run_slices }));
                }
            }
        }
        chains
    }

    /// Gives each of `subset` its run. The slices are in proportion to their replicas' speeds, as far
    /// as memory allows.
    fn lay_out(
        &self,
        subset: &[usize],
        chain: Chain,
        nodes: &[Candidate],
    ) -> Option<Vec<(usize, BlockRun)>> {
        let (footprint, Chain { slices, run_slices }) = (self.footprint, chain);
        let set_of = |place: usize| place * slices / subset.len();
        [Margin::Ample, Margin::Least, Margin::FewCombiners, Margin::Lean].into_iter().find_map(
            |margin| {
                let mut sets = vec![(0.0, u64::MAX); slices];
                for (place, node) in subset.iter().map(|&it| &nodes[it]).enumerate() {
                    let capacity =
                        slice_budget_bytes(node.memory_bytes).saturating_sub(match margin {
                            Margin::Ample => footprint.ample_overhead_bytes(node.threads),
                            Margin::Least => footprint.least_overhead_bytes(),
                            Margin::FewCombiners if place % NODES_PER_COMBINER == 0 => {
                                footprint.least_overhead_bytes()
                            }
                            Margin::FewCombiners | Margin::Lean => footprint.lean_overhead_bytes(),
                        });
                    let (speed, least_capacity) = &mut sets[set_of(place)];
                    (*speed, *least_capacity) =
                        (*speed + node.speed(), capacity.min(*least_capacity));
                }
                // Bisects for the fewest bytes for each unit of speed at which the slices cover the data.
                let mut best = self.fill(&sets, run_slices, f64::MAX)?;
                let (mut too_few, mut enough) =
                    (0.0, footprint.all_slices_bytes() as f64 + self.hop_cost_in_bytes());
                for _ in 0..24 {
                    let level = (too_few + enough) / 2.0;
                    match self.fill(&sets, run_slices, level) {
                        Some(runs) => (best, enough) = (runs, level),
                        None => too_few = level,
                    }
                }
                let runs =
                    subset.iter().enumerate().map(|(place, &node)| (node, best[set_of(place)]));
                Some(Vec::from_iter(runs)).filter(|runs| self.fits(runs, nodes))
            },
        )
    }

    /// Has each of these runs, which make one copy of the data, go on into the next as far as its node has ample
    /// memory. Neighbours can then share their work, although a second copy does not fit. It is `None` if one does.
    fn extend(
        &self,
        runs: &[(usize, BlockRun)],
        nodes: &[Candidate],
    ) -> Option<Vec<(usize, BlockRun)>> {
        let (footprint, mut is_short) = (self.footprint, false);
        let extend = |(&(node, run), next): (&(usize, BlockRun), &(usize, BlockRun))| {
            let Candidate { memory_bytes, threads, .. } = nodes[node];
            let taken_bytes = footprint.ample_overhead_bytes(threads) + footprint.slice_bytes(run);
            let free_bytes = slice_budget_bytes(memory_bytes).saturating_sub(taken_bytes);
            let more = next.1.count().min(footprint.slice_end(run.end(), free_bytes) - run.end());
            is_short |= more < next.1.count();
            (
                node,
                BlockRun::new(
                    run.first()..run.first() + run.count() + more,
                    footprint.example_blocks(),
                ),
            )
        };
        let extended = Vec::from_iter(runs.iter().zip(runs.iter().cycle().skip(1)).map(extend));
        (is_short && extended != runs && self.fits(&extended, nodes)).then_some(extended)
    }

    /// The run of each of these sets of nodes, which are given by their speed and their least room.
    /// Each slice in turn gets `level` bytes for each unit of its replicas' speed, less the cost of a
    /// hop, or what their memory allows.
    fn fill(&self, sets: &[(f64, u64)], run_slices: usize, level: f64) -> Option<Vec<BlockRun>> {
        let (footprint, count, hop_bytes) = (self.footprint, sets.len(), self.hop_cost_in_bytes());
        let (all, mut starts, mut bytes) = (footprint.example_blocks(), vec![0], 0.0);
        for slice in 0..count {
            let replicas = || (0..run_slices).map(|back| sets[(slice + count - back) % count]);
            let (speed, capacity) =
                (replicas().map(|it| it.0).sum::<f64>(), replicas().map(|it| it.1).min()?);
            bytes += (level * speed - hop_bytes).clamp(0.0, capacity as f64) / run_slices as f64;
            let firsts = slice.saturating_sub(run_slices - 1)..=slice;
            let ample_end = firsts.map(|it| footprint.slice_end(starts[it], sets[it].1)).min()?;
            let end = footprint.slice_end(0, bytes as u64).max(starts[slice] + 1).min(ample_end);
            starts.push(
                Some(end.min(all - (count - 1 - slice) as u32)).filter(|&it| it > starts[slice])?,
            );
        }
        let run = |first: usize| {
            let after = first + run_slices;
            let end = if after > count { starts[after - count] + all } else { starts[after] };
            Some(BlockRun::new(starts[first]..end, all))
                .filter(|&it| footprint.slice_bytes(it) <= sets[first].1)
        };
        (starts[count] == all).then(|| (0..count).map(run).collect())?
    }

    /// Turns the runs round the ring, or deals them out afresh, if less must then be loaded.
    fn keep_what_is_held(&self, plain: Placement, nodes: &[Candidate]) -> Placement {
        if nodes.iter().all(|node| node.held.is_none()) {
            return plain;
        }
        let shifted = |by: u32| plain.runs.iter().map(move |&(node, run)| (node, run.shifted(by)));
        let missing =
            |(node, run): (usize, BlockRun)| u64::from(run.count() - nodes[node].blocks_held(run));
        let all = self.footprint.example_blocks();
        let shifts = (0..all).step_by(all.div_ceil(MAX_SHIFTS_TRIED) as usize);
        let shift = shifts.min_by_key(|&by| shifted(by).map(|it| missing(it).pow(2)).sum::<u64>());
        let turned = Vec::from_iter(shifted(shift.expect("there is an example block")));

        let mut open = Vec::from_iter(plain.runs.iter().map(|it| it.1));
        let mut chosen = Vec::from_iter(plain.runs.iter().map(|it| it.0));
        let most_held = |node: usize| open.iter().map(|&run| nodes[node].blocks_held(run)).max();
        chosen.sort_by_cached_key(|&node| Reverse(most_held(node)));
        let dealt = Vec::from_iter(chosen.into_iter().map(|node| {
            let best = (0..open.len()).min_by_key(|&it| Reverse(nodes[node].blocks_held(open[it])));
            (node, open.remove(best.expect("there is a run for each node")))
        }));

        let options = [plain.runs, turned, dealt].into_iter().filter(|runs| self.fits(runs, nodes));
        let options = options.map(|runs| self.assess(runs, nodes));
        options.min_by(|a, b| self.score(a).total_cmp(&self.score(b))).expect("the first fits")
    }
}

/// The numbers from 1 to `most`, in steps of up to a quarter.
fn steps_up_to(most: usize) -> impl Iterator<Item = usize> {
    let steps = std::iter::successors(Some(1_usize), |count| Some(count + (count / 4).max(1)));
    steps.take_while(move |&count| count <= most)
}
