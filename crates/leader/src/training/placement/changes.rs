//! Gives runs to nodes: those of a new placement, and those that lost replicas have left vacant.

use std::collections::BTreeMap;

use rotamax_planner::Footprint;
use rotamax_wire::{BlockRun, NodeName};

use super::{Load, SliceData, SlicePlacement, SliceReplica, USUAL_THROUGHPUT};
use crate::{cluster::Cluster, membership::Member};

/// While only some nodes have moved to a new cut, the data has the slices of both cuts. If it has
/// more slices than this already, such an epoch would take too long, so all the nodes move at once.
const MAX_SLICES_MOVED_IN_TURNS: usize = 128;

impl SlicePlacement {
    /// Moves towards `plan`, which gives each node its run. A node that keeps its run is not
    /// disturbed.
    ///
    /// A node gives up an example block only if another node has it loaded and keeps it. The block
    /// can then still be copied, even if its storage nodes are cut off meanwhile. The other nodes
    /// move when a plan is next applied. All of them move at once if none ever could move safely, if some
    /// example block is in nobody's memory anyway, or if the slices are very many.
    pub fn apply(
        &mut self,
        cluster: &Cluster,
        footprint: &Footprint,
        plan: &BTreeMap<NodeName, BlockRun>,
    ) {
        for node in Vec::from_iter(self.nodes().filter(|it| !plan.contains_key(*it)).cloned()) {
            self.remove(&node, "the job is as fast without it");
            // Its run is not to be filled again.
            self.vacancies.pop();
        }
        // A replica's budget is out of date if the footprint has changed since it was placed.
        let is_as_planned = |node: &NodeName, run: BlockRun| {
            let member = &cluster.members[node];
            let budget = footprint.slice_budget(run, member.memory_bytes, member.spec.threads);
            self.replicas
                .get(node)
                .is_some_and(|it| it.run == run && Some(it.slice_budget) == budget)
        };
        let changes = Vec::from_iter(plan.iter().filter(|&(node, &run)| !is_as_planned(node, run)));
        let loaded = |node| self.replicas.get(node).filter(|it| it.is_loaded())?.resident_run();
        // For each example block, how many replicas will still have it in memory.
        let mut copies = vec![0; self.example_blocks as usize];
        self.nodes()
            .filter_map(loaded)
            .flat_map(BlockRun::blocks)
            .for_each(|it| copies[it as usize] += 1);
        let mut safe = changes.clone();
        safe.retain(|&(node, &run)| {
            let dropped = || {
                loaded(node).into_iter().flat_map(BlockRun::blocks).filter(|&it| !run.contains(it))
            };
            let is_safe = dropped().all(|block| copies[block as usize] > 1);
            dropped().for_each(|block| copies[block as usize] -= u32::from(is_safe));
            is_safe
        });
        let is_long = self.cut.len() > MAX_SLICES_MOVED_IN_TURNS;
        let is_stuck = safe.is_empty() && !self.is_loading();
        let moves = if is_stuck || copies.contains(&0) || is_long { changes } else { safe };
        let moves_any = moves.iter().any(|(node, _)| self.replicas.contains_key(*node));
        for (node, &run) in moves {
            self.remove(node, "the data is being cut again");
            self.add(&cluster.members[node], footprint, run);
        }
        self.vacancies.retain(|_| !moves_any);
        let runs = self.replicas.values().map(|it| it.run).chain(self.vacancies.iter().copied());
        let cut = BlockRun::cut(runs, self.example_blocks);
        if cut != self.cut {
            let (job, slices, nodes) = (self.job, cut.len(), self.replicas.len());
            tracing::info!("job {job}: cut the data into {slices} slices on {nodes} nodes");
            self.cut = cut;
        }
    }

    /// Keeps these runs for nodes that come later. They must be made of whole slices of the next plan.
    pub fn leave_vacant(&mut self, runs: Vec<BlockRun>) {
        self.vacancies.extend(&runs);
        self.left_vacant = runs;
    }

    /// Makes a vacant run of each stretch of example blocks that no replica has.
    pub fn make_gaps_vacant(&mut self) {
        let counts = self.replica_counts(self.replicas.values());
        let (slices, all) = (self.cut.len(), self.example_blocks);
        let is_gap = |slice: &usize| counts[slice % slices] == 0;
        for first in (0..slices).filter(|it| is_gap(it) && !is_gap(&(it + slices - 1))) {
            let blocks: usize =
                (first..).take_while(is_gap).map(|it| self.cut[it % slices].len()).sum();
            let start = self.cut[first].start;
            self.vacancies.push(BlockRun::new(start..start + blocks as u32, all));
        }
    }

    /// Gives vacant runs to up to `most` of the `free` nodes. Each node takes a run that has a
    /// slice with no replica if there is one, and otherwise the run that it can load soonest. If a
    /// slice still has no replica after that, it takes one from slices that have several.
    pub fn fill_vacancies(
        &mut self,
        cluster: &Cluster,
        slice_data: SliceData,
        free: &[NodeName],
        most: usize,
    ) {
        let footprint = slice_data.footprint;
        let fits = |member: &Member, run| {
            footprint.slice_budget(run, member.memory_bytes, member.spec.threads).is_some()
        };
        for member in free.iter().take(most).map(|node| &cluster.members[node]) {
            let counts = self.replica_counts(self.replicas.values());
            // The least of these tuples is the best run for this node.
            let rank = |&run: &BlockRun| {
                let blocks = run.blocks().map(|block| &slice_data.example_blocks[block as usize]);
                let to_fetch = blocks
                    .filter(|it| !cluster.replicas.storage_nodes(it).any(|it| it == member.name()));
                let must_load = member.slice_of(slice_data.schedule) != Some(run);
                let fewest = self.fewest_replicas(&counts, run);
                (fewest > 0, must_load, to_fetch.count(), fewest)
            };
            let best =
                self.vacancies.iter().copied().filter(|&run| fits(member, run)).min_by_key(rank);
            best.into_iter().for_each(|run| self.add(member, footprint, run));
        }
        for run in self.vacancies.clone() {
            let counts = self.replica_counts(self.replicas.values());
            let donors = self
                .replicas
                .iter()
                .map(|(node, it)| (&cluster.members[node], self.fewest_replicas(&counts, it.run)));
            let donor = donors
                .filter(|&(member, fewest)| fewest > 1 && fits(member, run))
                .max_by_key(|&(_, fewest)| fewest);
            if let Some((member, _)) = donor.filter(|_| self.fewest_replicas(&counts, run) == 0) {
                self.remove(member.name(), "another slice has no replica");
                self.add(member, footprint, run);
            }
        }
    }

    /// Makes a node a replica. The run must be made of whole slices, unless the cut is then made again.
    pub fn add(&mut self, member: &Member, footprint: &Footprint, run: BlockRun) {
        let spec = &member.spec;
        let memory_bytes = self.guest_memory.get(member.name()).unwrap_or(&member.memory_bytes);
        let slice_budget = footprint.slice_budget(run, *memory_bytes, spec.threads);
        let replica = SliceReplica {
            peer: spec.peer.clone(),
            session: member.session.expect("only nodes that are up are given slices"),
            run,
            slice_budget: slice_budget.expect("only nodes that have room are given slices"),
            load: Load::NotBegun,
            has_spool: false,
            throughput: USUAL_THROUGHPUT,
            straggles_since: None,
        };
        self.replicas.insert(spec.peer.name.clone(), replica);
        self.vacancies.iter().position(|&it| it == run).map(|place| self.vacancies.remove(place));
        self.left_vacant.retain(|&it| it != run);
        self.is_recorded = false;
    }
}
