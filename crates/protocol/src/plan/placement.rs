//! Cutting the data into slices, and choosing the nodes that hold each.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::{Footprint, Pace, Workload, footprint::seat_budget_bytes};

/// Placements are compared by their time multiplied by this power of their nodes. So twice the nodes
/// must be 11% faster, or they are left for other jobs.
const PRICE_OF_NODES: f64 = 0.15;
/// A new cut of the data must save this share of the time, because the estimates are rough.
const WORTH_A_NEW_CUT: f64 = 0.04;
/// Changing only the holders stops nothing, so it need save less.
const WORTH_OTHER_HOLDERS: f64 = 0.01;

/// When a slice's only holder is slow or lost, every other node waits for it. So two holders are
/// preferred unless one saves over this share of the time.
const RISK_OF_ONE_HOLDER: f64 = 0.3;

/// A job that is to be placed.
pub struct Problem<'a> {
    pub(super) footprint: &'a Footprint,
    pub(super) workload: Workload,
    pub(super) replicas: u8,
    /// Each part of a split lap counts as one.
    pub(super) laps: u64,
    pub(super) longest_lap_share: f64,
    epochs_left: u32,
    /// How long the nodes are expected to stay as they are.
    steady_seconds: f64,
    holders_each: Option<u32>,
}

/// A node that a job may use.
#[derive(Clone, Debug)]
pub struct Candidate {
    /// The node's `--memory`.
    pub memory_bytes: u64,
    /// The node's `--threads`.
    pub threads: u32,
    /// How fast it has been, or is assumed to be.
    pub pace: Pace,
    /// It is much slower than the rest, so placements without it are tried too.
    pub straggler: bool,
    /// The job's example blocks that it already has in memory.
    pub held: Option<Range<u32>>,
}

impl Candidate {
    pub(super) fn speed(&self) -> f64 {
        self.pace.speed * f64::from(self.threads)
    }

    pub(super) fn blocks_held(&self, slice: &Range<u32>) -> usize {
        let overlap =
            |held: &Range<u32>| (held.start.max(slice.start)..held.end.min(slice.end)).len();
        self.held.as_ref().map_or(0, overlap)
    }
}

/// One slice, and the nodes that are to hold it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlicePlan {
    /// The slices of a placement cover the data in order.
    pub example_blocks: Range<u32>,
    /// Indexes into the candidates.
    pub holders: Vec<usize>,
}

/// Where a job runs, and how long that should take.
#[derive(Clone, Debug)]
pub struct Placement {
    /// In the order in which a class block visits them.
    pub slices: Vec<SlicePlan>,
    /// For each epoch.
    pub epoch_seconds: f64,
    /// To fetch what the holders do not yet have of their slices.
    pub load_seconds: f64,
}

impl Placement {
    /// How many nodes it uses.
    pub fn nodes(&self) -> usize {
        self.slices.iter().map(|slice| slice.holders.len()).sum()
    }
}

/// How much memory a slice leaves its holders.
#[derive(Clone, Copy)]
enum Margin {
    Roomy,
    Least,
    /// None for combining split laps, which is left to the holders of a shorter slice.
    Lean,
}

impl<'a> Problem<'a> {
    /// With `holders_each`, every slice gets as near that many holders as the nodes allow.
    pub fn new(
        footprint: &'a Footprint,
        replicas: u8,
        epochs_left: u32,
        holders_each: Option<u32>,
    ) -> Self {
        let layout = footprint.layout();
        let (mut laps, mut all, mut longest) = (0, 0, 0);
        for block in 0..layout.class_blocks() {
            let parts = u64::from(layout.block(block).parts);
            let cost = Workload::lap_cost(layout, block);
            (laps, all, longest) = (laps + parts, all + cost, longest.max(cost / parts));
        }
        let (workload, longest_lap_share) =
            (Workload::estimated(layout), longest as f64 / all as f64);
        Self {
            footprint,
            workload,
            replicas,
            laps,
            longest_lap_share,
            epochs_left,
            steady_seconds: f64::INFINITY,
            holders_each,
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
    pub(crate) fn with_longest_lap(self, longest_lap_share: f64) -> Self {
        Self { longest_lap_share, ..self }
    }

    /// Allows only a new cut that pays for its loading within the next epoch and this many seconds.
    #[must_use]
    pub(crate) fn steady_for(self, steady_seconds: f64) -> Self {
        Self { steady_seconds, ..self }
    }

    /// The placement that should finish the job soonest, if there is any. It leaves out nodes that
    /// would gain little, and keeps the slices that the nodes have loaded unless a change pays.
    pub fn place(&self, nodes: &[Candidate]) -> Option<Placement> {
        let fresh = self.best_new_placement(nodes).map(|it| self.keep_what_is_held(it, nodes));
        let Some(held) = self.placement_as_held(nodes) else { return fresh };
        let has_more_holders = |fresh: &Placement| fewest_holders(fresh) > fewest_holders(&held);
        if self.holders_each.is_some() && fresh.as_ref().is_some_and(has_more_holders) {
            return fresh;
        }
        // Holders that were asked for are not given up for speed.
        let fresh = fresh.filter(|it| {
            let has_enough = |wanted| fewest_holders(it) >= wanted as usize;
            self.holders_each.is_none_or(has_enough) || it.nodes() >= held.nodes()
        });
        let most_holders = held.slices.iter().map(|slice| slice.holders.len()).max().unwrap_or(0);
        let most_nodes =
            fresh.as_ref().map_or(0, Placement::nodes).max(most_holders * held.slices.len());
        let staffings = self.staffings(&held, nodes, most_nodes);
        let recut = |it: &Placement| {
            let sets = Vec::from_iter(it.slices.iter().map(|slice| slice.holders.clone()));
            let margins = [Margin::Roomy, Margin::Least, Margin::Lean].into_iter();
            margins.filter_map(move |margin| self.cut_with(&sets, nodes, margin))
        };
        let cuts = staffings.iter().chain([&held]).flat_map(recut);
        let cuts = cuts.filter(|slices| self.can_combine(slices, nodes));
        let cuts = Vec::from_iter(cuts.map(|slices| self.assess(slices, nodes)).chain(fresh));
        let kept = self.best_unless_close(held, staffings, WORTH_OTHER_HOLDERS);
        let pays_soon = |it: &Placement| {
            let epochs = 1.0 + self.steady_seconds / kept.epoch_seconds;
            let gain =
                self.with_risk(&kept, kept.epoch_seconds) - self.with_risk(it, it.epoch_seconds);
            it.load_seconds <= gain * epochs
        };
        let cuts = Vec::from_iter(cuts.into_iter().filter(pays_soon));
        Some(self.best_unless_close(kept, cuts, WORTH_A_NEW_CUT))
    }

    /// The best of `changes`, if that saves over `share` of the time of `present`.
    fn best_unless_close(
        &self,
        present: Placement,
        changes: Vec<Placement>,
        share: f64,
    ) -> Placement {
        let bar = (1.0 - share) * self.score(&present);
        let best = changes.into_iter().min_by(|a, b| self.score(a).total_cmp(&self.score(b)));
        best.filter(|it| self.score(it) < bar).unwrap_or(present)
    }

    /// Other holders for the same slices: with or without the stragglers, with free nodes added up
    /// to `most_nodes`, and with holders moved from the fastest slices to the slowest.
    fn staffings(
        &self,
        held: &Placement,
        nodes: &[Candidate],
        most_nodes: usize,
    ) -> Vec<Placement> {
        if self.holders_each.is_some() {
            return Vec::new();
        }
        let mut sound = held.slices.clone();
        for slice in &mut sound {
            if slice.holders.iter().any(|&it| !nodes[it].straggler) {
                slice.holders.retain(|&it| !nodes[it].straggler);
            }
        }
        let used = BTreeSet::from_iter(held.slices.iter().flat_map(|slice| &slice.holders));
        let mut free = Vec::from_iter((0..nodes.len()).filter(|node| !used.contains(node)));
        free.sort_by(|&a, &b| nodes[b].speed().total_cmp(&nodes[a].speed()));
        let mut options = Vec::new();
        for mut slices in [held.slices.clone(), sound] {
            options.push(slices.clone());
            let count: usize = slices.iter().map(|slice| slice.holders.len()).sum();
            for &node in free.iter().take(most_nodes.saturating_sub(count)) {
                self.add_to_slowest(&mut slices, node, nodes);
            }
            options.push(slices.clone());
            self.even_out(&mut slices, nodes);
            options.push(slices);
        }
        options.dedup();
        options.retain(|slices| self.can_combine(slices, nodes));
        let assess = |slices: Vec<SlicePlan>| {
            // A further holder loads while the others work, so it holds nothing up.
            let keeps =
                |(new, old): (&SlicePlan, &SlicePlan)| new.holders.starts_with(&old.holders);
            let only_adds = slices.iter().zip(&held.slices).all(keeps);
            let placement = self.assess(slices, nodes);
            if only_adds { Placement { load_seconds: 0.0, ..placement } } else { placement }
        };
        options.into_iter().map(assess).collect()
    }

    /// A slice's work for each unit of its holders' speed, if they had `more_speed`.
    fn burden(&self, slice: &SlicePlan, nodes: &[Candidate], more_speed: f64) -> f64 {
        let speed: f64 = slice.holders.iter().map(|&it| nodes[it].speed()).sum();
        let bytes = self.footprint.slice_bytes(&slice.example_blocks) as f64;
        (bytes + self.hop_cost_in_bytes()) / (speed + more_speed).max(0.0)
    }

    /// The slowest of the slices that this node has room for.
    fn slowest_for(&self, slices: &[SlicePlan], node: usize, nodes: &[Candidate]) -> Option<usize> {
        let Candidate { memory_bytes, threads, .. } = nodes[node];
        let fits = |&it: &usize| {
            self.footprint.allowance(&slices[it].example_blocks, memory_bytes, threads).is_some()
        };
        let burden = |&it: &usize| self.burden(&slices[it], nodes, 0.0);
        (0..slices.len()).filter(fits).max_by(|a, b| burden(a).total_cmp(&burden(b)))
    }

    fn add_to_slowest(&self, slices: &mut [SlicePlan], node: usize, nodes: &[Candidate]) {
        if let Some(slowest) = self.slowest_for(slices, node, nodes) {
            slices[slowest].holders.push(node);
        }
    }

    /// Moves holders to the slowest slice, while the slices that they leave stay faster than it was.
    fn even_out(&self, slices: &mut [SlicePlan], nodes: &[Candidate]) {
        for _ in 0..slices.len() {
            let donors = slices.iter().enumerate().filter(|(_, slice)| slice.holders.len() > 1);
            let moves = donors.flat_map(|(from, slice)| {
                let without = move |node: usize| self.burden(slice, nodes, -nodes[node].speed());
                let sound = slice.holders.iter().filter(|&&node| !nodes[node].straggler);
                sound.map(move |&node| (without(node), from, node))
            });
            let Some((burden, from, node)) = moves.min_by(|a, b| a.0.total_cmp(&b.0)) else {
                return;
            };
            let is_worse = |&to: &usize| self.burden(&slices[to], nodes, 0.0) > 1.05 * burden;
            let Some(to) = self.slowest_for(slices, node, nodes).filter(is_worse) else { return };
            slices[from].holders.retain(|&other| other != node);
            slices[to].holders.push(node);
        }
    }

    /// From now to the last commit.
    pub fn job_seconds(&self, placement: &Placement) -> f64 {
        placement.load_seconds + f64::from(self.epochs_left) * placement.epoch_seconds
    }

    /// What placements are compared by: their time, and more for each slice that has one holder.
    fn score(&self, placement: &Placement) -> f64 {
        self.with_risk(placement, self.job_seconds(placement))
    }

    fn with_risk(&self, placement: &Placement, seconds: f64) -> f64 {
        let slices = &placement.slices;
        let alone = slices.iter().filter(|slice| slice.holders.len() == 1).count();
        let share = if slices.len() > 1 { alone as f64 / slices.len() as f64 } else { 0.0 };
        seconds * (1.0 + RISK_OF_ONE_HOLDER * share)
    }

    /// Whether some holder has room to combine split laps.
    fn can_combine(&self, slices: &[SlicePlan], nodes: &[Candidate]) -> bool {
        slices.iter().any(|slice| {
            slice.holders.iter().map(|&it| &nodes[it]).any(|node| {
                let blocks = &slice.example_blocks;
                let allowance = self.footprint.allowance(blocks, node.memory_bytes, node.threads);
                allowance.is_some_and(|it| it.can_combine)
            })
        })
    }

    fn assess(&self, slices: Vec<SlicePlan>, nodes: &[Candidate]) -> Placement {
        let (epoch_seconds, load_seconds) =
            (self.epoch_seconds(&slices, nodes), self.load_seconds(&slices, nodes));
        Placement { slices, epoch_seconds, load_seconds }
    }

    /// Ignores what the nodes hold, so that every option is charged for loading all of its slices.
    fn best_new_placement(&self, nodes: &[Candidate]) -> Option<Placement> {
        let least_bytes = self.footprint.least_seat_bytes();
        let mut usable = Vec::from_iter(0..nodes.len());
        usable.retain(|&it| seat_budget_bytes(nodes[it].memory_bytes) >= least_bytes);
        usable.sort_by_key(|&it| Reverse(nodes[it].memory_bytes));
        let mut preferred = usable.clone();
        preferred.sort_by(|&a, &b| nodes[b].speed().total_cmp(&nodes[a].speed()));
        preferred.sort_by_key(|&it| (nodes[it].straggler, nodes[it].held.is_none()));
        let sound = preferred.iter().filter(|&&it| !nodes[it].straggler).count();
        let mut crews = vec![&preferred[..sound], &preferred[..], &usable[..]];
        crews.dedup();

        let empty = Vec::from_iter(nodes.iter().map(|it| Candidate { held: None, ..it.clone() }));
        let options_with = |holders: usize| -> Vec<Placement> {
            let cuts = crews.iter().flat_map(|crew| self.cuts(crew, holders, nodes));
            cuts.map(|slices| self.assess(slices, &empty)).collect()
        };
        let options = match self.holders_each {
            Some(most) => {
                let counts = (1..=usable.len().min(most as usize)).rev();
                counts.map(options_with).find(|options| !options.is_empty())?
            }
            None => {
                let even = holder_counts(usable.len(), sound).flat_map(options_with);
                let uneven = crews.iter().flat_map(|crew| self.cuts_for_all(crew, nodes));
                even.chain(uneven.map(|slices| self.assess(slices, &empty))).collect()
            }
        };
        let price = |it: &Placement| self.score(it) * (it.nodes() as f64).powf(PRICE_OF_NODES);
        options.into_iter().min_by(|a, b| price(a).total_cmp(&price(b)))
    }

    /// Some ways to use every node of `crew`, in which the slices' holders differ in number.
    fn cuts_for_all(&self, crew: &[usize], nodes: &[Candidate]) -> Vec<Vec<SlicePlan>> {
        let most = crew.len().min(self.footprint.example_blocks() as usize);
        let mut fastest_first = crew.to_vec();
        fastest_first.sort_by(|&a, &b| nodes[b].speed().total_cmp(&nodes[a].speed()));
        fastest_first.sort_by_key(|&it| nodes[it].straggler);
        let deal = |count: usize| {
            let mut sets = vec![(0.0, Vec::new()); count];
            for &node in &fastest_first {
                let slowest = sets.iter_mut().min_by(|a, b| f64::total_cmp(&a.0, &b.0));
                let (speed, set) = slowest.expect("there is a slice");
                *speed += nodes[node].speed();
                set.push(node);
            }
            spread_evenly(sets)
        };
        let counts = std::iter::successors(Some(1_usize), |count| Some(count + (count / 8).max(1)));
        let counts = counts.take_while(|&count| count <= most);
        counts.filter_map(|count| self.cut(&deal(count), nodes)).collect()
    }

    /// Some ways to give the first nodes of `crew` slices with `holders` holders each: as few
    /// slices as memory allows, as many as there are nodes for, and a few counts between.
    fn cuts(&self, crew: &[usize], holders: usize, nodes: &[Candidate]) -> Vec<Vec<SlicePlan>> {
        let most = (crew.len() / holders).min(self.footprint.example_blocks() as usize);
        let deal = |count: usize| {
            let mut chosen = crew[..count * holders].to_vec();
            chosen.sort_by_key(|&it| Reverse(nodes[it].memory_bytes));
            Vec::from_iter(chosen.chunks(holders).map(<[usize]>::to_vec))
        };
        let all_counts = Vec::from_iter(1..=most);
        let fewest = |margin| {
            let too_few =
                |&count: &usize| self.fill(&deal(count), nodes, margin, f64::MAX).is_none();
            1 + all_counts.partition_point(too_few)
        };
        let more =
            std::iter::successors(Some(fewest(Margin::Roomy)), |it| Some(it + it.div_ceil(2)));
        let mut counts = Vec::from_iter(more.take_while(|&count| count < most));
        counts.extend([fewest(Margin::Least), most]);
        counts.retain(|count| (1..=most).contains(count));
        counts.sort_unstable();
        counts.dedup();
        counts.into_iter().filter_map(|count| self.cut(&deal(count), nodes)).collect()
    }

    /// Cuts the data among these sets of holders, in proportion to their speeds where memory allows.
    fn cut(&self, sets: &[Vec<usize>], nodes: &[Candidate]) -> Option<Vec<SlicePlan>> {
        [Margin::Roomy, Margin::Least].into_iter().find_map(|it| self.cut_with(sets, nodes, it))
    }

    fn cut_with(
        &self,
        sets: &[Vec<usize>],
        nodes: &[Candidate],
        margin: Margin,
    ) -> Option<Vec<SlicePlan>> {
        // Bisects for the fewest bytes for each unit of speed at which the slices cover the data.
        let (mut too_few, mut enough) =
            (0.0, self.footprint.all_slices_bytes() as f64 + self.hop_cost_in_bytes());
        let mut best = self.fill(sets, nodes, margin, f64::MAX)?;
        for _ in 0..24 {
            let level = (too_few + enough) / 2.0;
            match self.fill(sets, nodes, margin, level) {
                Some(ranges) => (best, enough) = (ranges, level),
                None => too_few = level,
            }
        }
        let slice = |(example_blocks, set): (_, &Vec<_>)| SlicePlan {
            example_blocks,
            holders: set.clone(),
        };
        Some(best.into_iter().zip(sets).map(slice).collect())
    }

    /// Gives each set in turn `level` bytes for each unit of its speed, less the cost of a hop, or
    /// what its memory allows.
    fn fill(
        &self,
        sets: &[Vec<usize>],
        nodes: &[Candidate],
        margin: Margin,
        level: f64,
    ) -> Option<Vec<Range<u32>>> {
        let footprint = self.footprint;
        let room = |node: &Candidate| {
            seat_budget_bytes(node.memory_bytes).saturating_sub(match margin {
                Margin::Roomy => footprint.roomy_overhead_bytes(node.threads),
                Margin::Least => footprint.least_overhead_bytes(),
                Margin::Lean => footprint.lean_overhead_bytes(),
            })
        };
        let hop_bytes = self.hop_cost_in_bytes();
        let (mut ranges, mut start) = (Vec::with_capacity(sets.len()), 0);
        for (place, set) in sets.iter().enumerate() {
            let holders = || set.iter().map(|&index| &nodes[index]);
            let speed: f64 = holders().map(Candidate::speed).sum();
            let later_sets = (sets.len() - 1 - place) as u32;
            let end =
                (footprint.slice_end(start, (level * speed - hop_bytes) as u64).max(start + 1))
                    .min(footprint.slice_end(start, holders().map(room).min()?))
                    .min(footprint.example_blocks().checked_sub(later_sets)?);
            if end <= start {
                return None;
            }
            ranges.push(start..end);
            start = end;
        }
        (start == footprint.example_blocks()).then_some(ranges)
    }

    /// Moves each node to the slice of which it holds most, if that finishes the job sooner.
    fn keep_what_is_held(&self, plain: Placement, nodes: &[Candidate]) -> Placement {
        let slices = &plain.slices;
        let mut chosen = Vec::from_iter(slices.iter().flat_map(|it| it.holders.iter().copied()));
        let most_held =
            |node: usize| slices.iter().map(|it| nodes[node].blocks_held(&it.example_blocks)).max();
        chosen.sort_by_cached_key(|&node| Reverse(most_held(node)));
        let mut sets: Vec<Vec<usize>> = vec![Vec::new(); slices.len()];
        for node in chosen {
            let open = (0..slices.len()).filter(|&it| sets[it].len() < slices[it].holders.len());
            let best =
                open.min_by_key(|&it| Reverse(nodes[node].blocks_held(&slices[it].example_blocks)));
            sets[best.expect("there is a place for each node")].push(node);
        }
        let options = self.cut(&sets, nodes).into_iter().chain([plain.slices]);
        let options = options.map(|slices| self.assess(slices, nodes));
        options.min_by(|a, b| self.score(a).total_cmp(&self.score(b))).expect("there is one")
    }

    /// The placement in which nothing need be loaded, if what the nodes hold covers the data.
    pub(crate) fn placement_as_held(&self, nodes: &[Candidate]) -> Option<Placement> {
        let mut holders: BTreeMap<(u32, u32), Vec<usize>> = BTreeMap::new();
        for (index, node) in nodes.iter().enumerate() {
            let fits = |it: &&Range<u32>| {
                self.footprint.allowance(it, node.memory_bytes, node.threads).is_some()
            };
            if let Some(held) = node.held.as_ref().filter(fits) {
                holders.entry((held.start, held.end)).or_default().push(index);
            }
        }
        // Nodes that have been left out may still hold slices of an earlier cut, which lead nowhere.
        let mut leads_to_the_end = BTreeSet::from([self.footprint.example_blocks()]);
        for &(start, end) in holders.keys().rev() {
            if leads_to_the_end.contains(&end) {
                leads_to_the_end.insert(start);
            }
        }
        let (mut slices, mut start) = (Vec::new(), 0);
        while start < self.footprint.example_blocks() {
            let from_here = holders.range((start, 0)..(start + 1, 0));
            let from_here = from_here.filter(|((_, end), _)| leads_to_the_end.contains(end));
            let (&(_, end), set) = from_here.max_by_key(|(_, set)| set.len())?;
            let count = self.holders_each.map_or(set.len(), |most| set.len().min(most as usize));
            slices.push(SlicePlan { example_blocks: start..end, holders: set[..count].to_vec() });
            start = end;
        }
        self.can_combine(&slices, nodes).then(|| self.assess(slices, nodes))
    }
}

/// Orders sets of holders, given with their speeds, so that slow and fast ones alternate. Each slice
/// then starts near to where it would if all were equal, and a later cut moves little data.
fn spread_evenly(mut sets: Vec<(f64, Vec<usize>)>) -> Vec<Vec<usize>> {
    sets.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut sets = Vec::from_iter((0_u32..).zip(sets));
    sets.sort_by_key(|(rank, _)| rank.wrapping_mul(0x9e37_79b9));
    sets.into_iter().map(|(_, (_, set))| set).collect()
}

fn fewest_holders(placement: &Placement) -> usize {
    placement.slices.iter().map(|slice| slice.holders.len()).min().unwrap_or(0)
}

/// Numbers of holders that are worth trying: steps of a quarter, and those that use nearly all of
/// the nodes, with or without the stragglers, in a few slices.
fn holder_counts(nodes: usize, sound_nodes: usize) -> impl Iterator<Item = usize> {
    let steps = std::iter::successors(Some(1_usize), |count| Some(count + (count / 4).max(1)));
    let mut counts = Vec::from_iter(steps.take_while(|&count| count <= nodes));
    counts.extend((1..=16).flat_map(|slices| [nodes / slices, sound_nodes / slices]));
    counts.sort_unstable();
    counts.dedup();
    counts.into_iter().filter(|&count| count > 0)
}
