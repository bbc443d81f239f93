//! Decides which node assembles and stores each example block, and each page of the catalogue.
//!
//! Each node is the *home* of one run of consecutive example blocks, and the next home
//! has their second copies. A slice is such a run too, so a node can load its slices from its
//! own disk.

use std::{collections::BTreeSet, ops::Range};

use rotamax_algorithm::Shape;
use rotamax_ingest::Run;
use rotamax_planner::in_lanes;
use rotamax_wire::{Destination, NodeName};

use super::{Context, parsing::most_laggards};
use crate::{cluster::Cluster, destinations::has_ample_space, membership::Member};

/// A job is usually placed within this many failure timeouts of the end of its ingest.
const TIMEOUTS_UNTIL_PLACED: u32 = 4;

/// The homes of one data set's sections, which are its example blocks and then its pages, and the
/// sections that each home still has to assemble.
pub(super) struct Homes {
    /// In the order in which training lays its slices out.
    nodes: Vec<NodeName>,
    laggards: Vec<NodeName>,
    example_blocks: usize,
    pages: usize,
    wanted: Vec<BTreeSet<u32>>,
}

impl Homes {
    /// Every node that can train is a home, but for a few slow ones. There are at most `spare_nodes` of those.
    /// No section is wanted yet.
    pub fn new(cluster: &Cluster, shape: Shape, spare_nodes: usize) -> Self {
        let members = &cluster.members;
        let mut nodes = members.hash_ring().to_vec();
        nodes.retain(|node| !members.is_full_time_leader(node) && members[node].leaving.is_none());
        let is_slow =
            |it: &&NodeName| members.lags(&members[*it]) || cluster.slow_peers.contains(it);
        let mut laggards = Vec::from_iter(nodes.iter().filter(is_slow).cloned());
        laggards.sort_by_key(|it| !members.lags(&members[it]));
        laggards.truncate(most_laggards(members.up_count()).min(spare_nodes));
        nodes.retain(|node| !laggards.contains(node));
        nodes.extend(nodes.is_empty().then(|| members.leader().clone()));
        let nodes = in_lanes(&nodes, |it| &members[it].spec.host);
        let pages = Run::first_sample_section(shape) - shape.example_blocks;
        Self { laggards, ..Self::of_nodes(nodes, shape.example_blocks as usize, pages as usize) }
    }

    fn of_nodes(nodes: Vec<NodeName>, example_blocks: usize, pages: usize) -> Self {
        Self {
            wanted: vec![BTreeSet::new(); nodes.len()],
            nodes,
            laggards: Vec::new(),
            example_blocks,
            pages,
        }
    }

    /// Keeps the slow nodes that are no homes quarantined, so that the first slices are cut to suit the homes.
    pub fn hold_laggards_back(&self, cluster: &mut Cluster) {
        let time = TIMEOUTS_UNTIL_PLACED * cluster.timeouts.failure_timeout;
        self.laggards.iter().for_each(|node| cluster.members.note_laggard(node, time));
    }

    pub fn nodes(&self) -> &[NodeName] {
        &self.nodes
    }

    /// The number of a section's home. With its second copies, home `i` of `n` has the example blocks
    /// from `i / n` to `(i + 2) / n` of the way through the data.
    fn of(&self, section: u32) -> usize {
        let (section, homes) = (section as usize, self.nodes.len());
        let share = match section.checked_sub(self.example_blocks) {
            None => section * homes / self.example_blocks,
            Some(page) => page * homes / self.pages,
        };
        (share + homes - 1) % homes
    }

    /// Each home, with its example blocks.
    pub fn bands(&self) -> Vec<(NodeName, Range<u32>)> {
        let homes = self.nodes.len();
        let start = |share: usize| (share * self.example_blocks).div_ceil(homes) as u32;
        let shares = (1..=homes).map(|next| next % homes);
        self.nodes.iter().cloned().zip(shares.map(|it| start(it)..start(it + 1))).collect()
    }

    /// Notes that a section is neither assembled nor being assembled.
    pub fn want(&mut self, section: u32) {
        let home = self.of(section);
        self.wanted[home].insert(section);
    }

    /// The section that this home should assemble next. The schedule needs the pages, so they come first.
    pub fn next_section(&self, home: usize) -> Option<u32> {
        let wanted = &self.wanted[home];
        wanted.range(self.example_blocks as u32..).next().or(wanted.first()).copied()
    }

    /// How many sections this home still has to assemble.
    pub fn backlog(&self, home: usize) -> usize {
        self.wanted[home].len()
    }

    /// Takes the sections from the start of `most` that are wanted, and have the same home.
    pub fn take(&mut self, most: Range<u32>) -> Range<u32> {
        let home = self.of(most.start);
        let count = most.clone().take_while(|section| self.wanted[home].remove(section)).count();
        most.start..most.start + count as u32
    }

    /// Where a step on `node` saves a section of about `bytes`. The second copy goes to the node after the
    /// section's home, which will train on it, unless another node is a safer or a sounder place for it.
    pub fn destination(
        &self,
        cx: &mut Context,
        (node, section): (&NodeName, u32),
        bytes: u64,
        copies: u8,
    ) -> Destination {
        let mut to = cx.cluster.fixed_destination(node, bytes, copies);
        let members = &cx.cluster.members;
        let can_keep = |it: &Member| {
            it.up
                && !members.is_unreliable(it)
                && (!members.lags(it) || cx.steps.is_welcome(cx.cluster, it))
                && !it.has_slow_link
                && has_ample_space(it, bytes)
                && it.spare_copies() > 0
        };
        let put = |to: &mut Destination, place: usize, member: &Member| {
            to.candidates.retain(|peer| members[&peer.name].spec.host != member.spec.host);
            to.candidates.insert(place, member.spec.peer.clone());
        };
        // Other objects avoid a laggard's disk.
        if members.lags(&members[node]) && can_keep(&members[node]) {
            put(&mut to, 0, &members[node]);
        }
        let next = members.get(&self.nodes[(self.of(section) + 1) % self.nodes.len()]);
        let (Some(next), [first, second, ..]) = (next, &to.candidates[..]) else { return to };
        let is_as_lasting =
            members.fresh_notice(next) <= members.fresh_notice(&members[&second.name]);
        let [first, second] = [first, second].map(|peer| &members[&peer.name].spec);
        let is_as_safe = next.spec.host != first.host
            && (next.spec.zone != first.zone || second.zone == first.zone);
        if can_keep(next) && is_as_safe && is_as_lasting {
            put(&mut to, 1, next);
        }
        to
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        ingest::steps::StepScheduler,
        testing::{cluster_of, node, spec, submission},
    };

    #[test]
    fn a_step_takes_consecutive_sections_of_one_home() {
        let mut homes = Homes::of_nodes((0..3).map(node).collect(), 9, 3);
        (0..12).filter(|&section| section != 1).for_each(|section| homes.want(section));
        let mut take = |home| homes.next_section(home).map(|first| homes.take(first..first + 2));
        assert_eq!([0; 4].map(&mut take), [Some(10..11), Some(3..5), Some(5..6), None]);
        assert_eq!([2; 3].map(&mut take), [Some(9..10), Some(0..1), Some(2..3)]);
        assert_eq!([1; 2].map(take), [Some(11..12), Some(6..8)]);
    }

    #[test]
    fn a_band_has_the_example_blocks_of_its_home() {
        for (nodes, blocks) in [(3, 10), (7, 4), (1, 2)] {
            let homes = Homes::of_nodes((0..nodes).map(node).collect(), blocks, 1);
            for (home, (_, band)) in homes.bands().into_iter().enumerate() {
                assert!(band.eq((0..blocks as u32).filter(|&block| homes.of(block) == home)));
            }
        }
    }

    #[test]
    fn each_node_of_a_large_cluster_but_its_leader_stores_two_consecutive_shares() {
        let cluster = &mut cluster_of((0..201).map(spec));
        let shape = Shape { example_blocks: 600, ..Shape::new(1 << 20, 1 << 20, 10, 10) };
        let homes = Homes::new(cluster, shape, usize::MAX);
        assert!(!homes.nodes.contains(cluster.members.leader()));
        let (submission, steps) = (&submission(), &mut StepScheduler::new(true));
        let cx = &mut Context { cluster, submission, steps, waiting_for: None, ended: Vec::new() };
        for section in 0..600 {
            let to = homes.destination(cx, (&homes.nodes[homes.of(section)], section), 100, 2);
            let expected = [199, 0].map(|by| &homes.nodes[(section as usize / 3 + by) % 200]);
            assert_eq!([0, 1].map(|it| &to.candidates[it].name), expected);
        }
    }

    #[test]
    fn a_laggard_is_a_home_and_keeps_its_blocks_only_if_training_needs_its_memory() {
        let cluster = &mut cluster_of((0..12).map(spec));
        cluster.members.note_laggard(&node(5), std::time::Duration::from_secs(60));
        let shape = Shape { example_blocks: 24, ..Shape::new(1 << 20, 1 << 20, 10, 10) };
        assert!(!Homes::new(cluster, shape, 1).nodes.contains(&node(5)));
        let (homes, submission) = (Homes::new(cluster, shape, 0), &submission());
        let steps = &mut StepScheduler::new(true);
        steps.needs_laggards = true;
        let cx = &mut Context { cluster, submission, steps, waiting_for: None, ended: Vec::new() };
        let is_on_laggard = |&section: &u32| {
            let to = homes.destination(cx, (&homes.nodes[homes.of(section)], section), 100, 2);
            to.candidates[..2].iter().any(|it| it.name == node(5))
        };
        assert_eq!((0..24).filter(is_on_laggard).count(), 4);
    }
}
