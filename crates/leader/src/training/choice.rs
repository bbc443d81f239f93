//! Chooses which nodes a job uses. It describes the nodes to the planner, and applies the planner's
//! answer to the job's placement.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use rotamax_base::Digest;
use rotamax_planner::{AtHome, Candidate, Placement, Problem, Throughput, slice_budget_bytes};
use rotamax_wire::{BlockRun, NodeName, Object};

use super::{Offer, SliceData, Training, rebalancing::is_crawling};
use crate::{
    cluster::Cluster,
    committed_epochs::{Committed, CommittedEpochs},
    membership::{Member, throughputs_of},
};

impl Training {
    /// Whether the job is placed already, or has the data in reach to be placed.
    pub fn can_reach_data(&self, cluster: &Cluster) -> bool {
        self.is_placed() || self.has_data_in_reach(cluster)
    }

    /// Whether the schedule and every example block can be read from some node's disk or memory.
    pub fn has_data_in_reach(&self, cluster: &Cluster) -> bool {
        let in_memory = |block: u32| {
            cluster
                .members
                .up()
                .any(|it| it.slice_of(self.schedule).is_some_and(|it| it.contains(block)))
        };
        let is_there =
            |(block, object): (u32, &Object)| cluster.replicas.has(object) || in_memory(block);
        cluster.replicas.has(&self.schedule) && (0..).zip(&self.data.example_blocks).all(is_there)
    }

    /// How many of the nodes that are up would make the job faster.
    pub fn useful_nodes(&mut self, cluster: &Cluster, committed_epochs: &CommittedEpochs) -> usize {
        let up = cluster.members.up_count();
        if self.useful_nodes.is_none_or(|(_, then_up)| then_up != up) {
            let candidates = self.candidates(cluster, cluster.members.hash_ring());
            let placement = self.problem(committed_epochs).place(&candidates);
            self.useful_nodes = Some((placement.map_or(0, |placement| placement.nodes()), up));
        }
        self.useful_nodes.map_or(0, |(useful, _)| useful)
    }

    /// The nodes that have worked for this job and are much slower than the others that have.
    pub fn stragglers(&self, cluster: &Cluster) -> Vec<NodeName> {
        let replicas = BTreeSet::from_iter(self.nodes());
        // A node that was removed while it was loading a new run has no slice at all, so any node
        // without one counts if it has ever trained.
        let has_worked = |it: &&Member| {
            replicas.contains(it.name())
                || it.slice_of(self.schedule).is_some()
                || (it.slice.is_none()
                    && it.metrics.is_some_and(|it| it.0.arithmetic.seconds > 0.0))
        };
        let worked = cluster.members.up().filter(has_worked);
        let nodes = Vec::from_iter(worked.map(Member::name).cloned());
        let candidates = self.candidates(cluster, &nodes);
        nodes.into_iter().zip(candidates).filter(|(_, it)| it.straggler).map(|it| it.0).collect()
    }

    /// Whether this node is large enough to hold any of the job's example blocks.
    pub fn can_use(&self, member: &Member) -> bool {
        self.can_use_memory(member.memory_bytes)
    }

    pub(super) fn can_use_memory(&self, memory_bytes: u64) -> bool {
        slice_budget_bytes(memory_bytes) >= self.footprint.least_slice_budget_bytes()
    }

    /// Whether it would lose little work if it gave up a node now.
    pub fn is_at_rest(&self, cluster: &Cluster, committed_epochs: &CommittedEpochs) -> bool {
        self.is_between_epochs
            || !self.is_placed()
            || (!self.is_replaying() && self.waiting_for(cluster, committed_epochs).is_some())
    }

    /// Whether the job loses no data that is of use to it, if this node drops its slice. The slice
    /// may have the last copy of an example block. That is of no use only if the job must read its
    /// files again anyway, because it lacks another block and no node can bring that back.
    pub fn can_give_up(&self, cluster: &Cluster, node: &NodeName) -> bool {
        let mut blocks = self.placement.run_of(node).into_iter().flat_map(BlockRun::blocks);
        blocks.all(|block| cluster.replicas.has(&self.data.example_blocks[block as usize]))
            || (cluster.members.are_all_up() && !self.can_reach_data(cluster))
    }

    /// Takes a node away from the job. It replaces the node as it would one that it had lost.
    pub fn give_up(&mut self, cluster: &mut Cluster, node: &NodeName, why: &str) {
        self.placement.remove(node, why);
        cluster.members.set_slice(node, self.schedule, None);
    }

    /// Gives up the nodes that are leaving. The nodes that take over can copy from their memory.
    ///
    /// Their mass would have to be counted again, so they are kept if the epoch should end within a failure
    /// timeout, and until it is overdue by as much. Neither time is longer than the last epoch was.
    pub(super) fn give_up_leaving_nodes(
        &mut self,
        cluster: &Cluster,
        committed_epochs: &CommittedEpochs,
    ) {
        let ends_soon = |(began, last): (Duration, &Committed)| {
            let time = Duration::from_secs_f64(last.view.seconds);
            cluster.now.abs_diff(began + time) < time.min(cluster.timeouts.failure_timeout)
        };
        let is_running = self.is_placed() && !self.is_replaying() && self.has_laps_to_run();
        if !cluster.replicas.is_any_leaving()
            || (is_running
                && self.began().zip(committed_epochs.epochs.last()).is_some_and(ends_soon))
        {
            return;
        }
        let leaving = self.nodes().filter(|node| cluster.members[*node].leaving.is_some());
        for node in Vec::from_iter(leaving.filter(|it| self.can_give_up(cluster, it)).cloned()) {
            self.placement.remove(&node, "it is leaving");
        }
    }

    /// Whether [`Self::use_nodes`] could change anything.
    pub fn wants_a_change(&self, share: usize, others_are_short: bool) -> bool {
        let held = self.nodes().len();
        self.is_between_epochs
            || self.rebalancing.is_due()
            || (!self.is_placed() && share > 0)
            || (self.placement.has_vacancy() && held < share)
            || (others_are_short && held > share)
    }

    /// Takes nodes from the offer, or gives some up. Within an epoch this only replaces lost slice
    /// replicas and [rebalances](super::rebalancing), and cuts the data again as a last resort. Between epochs it takes any placement
    /// that is clearly better.
    pub fn use_nodes(
        &mut self,
        cluster: &mut Cluster,
        committed_epochs: &CommittedEpochs,
        mut offer: Offer,
    ) {
        let is_between_epochs = std::mem::take(&mut self.is_between_epochs);
        self.give_up_leaving_nodes(cluster, committed_epochs);
        let (may_rebalance, has_new_nodes) = self.rebalancing.take_turn(is_between_epochs);
        let is_over_share = offer.others_are_short && self.nodes().len() > offer.share;
        let is_stuck = !self.is_placed() || self.waiting_for(cluster, committed_epochs).is_some();
        if is_over_share && offer.share == 0 && (is_between_epochs || is_stuck) {
            return self.release_nodes(cluster, "its nodes are wanted elsewhere");
        }
        if offer.share == 0 || (cluster.now < self.backoff_until && !is_between_epochs) {
            return;
        }
        self.sort_best_first(cluster, &mut offer.free);
        let has_adopted = self.adopt_placement(cluster, committed_epochs, &mut offer);
        if has_adopted {
            // Once its gaps are filled it is a placement like any other, which further nodes can join.
            self.fill_vacancies(cluster, &mut offer);
        }
        if is_between_epochs {
            self.drop_spare_laggards(cluster);
        }
        if (may_rebalance || is_between_epochs) && self.is_placed() {
            self.drop_awaited_stragglers(cluster, committed_epochs, &offer);
        }
        if has_new_nodes && self.is_placed() {
            self.take_in_new_nodes(cluster, committed_epochs, &mut offer);
        }
        if is_between_epochs || (is_over_share && is_stuck) || (has_adopted && self.is_placed()) {
            let most =
                if is_over_share { offer.share } else { offer.share.max(self.nodes().len()) };
            if self.plan(cluster, committed_epochs, &offer.free, most) {
                return;
            }
        }
        self.fill_vacancies(cluster, &mut offer);
        if self.is_placed() {
            return;
        }
        let most = offer.share.max(self.nodes().len());
        if self.plan_second_copy(cluster, committed_epochs, &offer) {
            return;
        }
        if self.plan(cluster, committed_epochs, &offer.free, most) {
            return;
        }
        let has_last_resort = !offer.last_resort.is_empty();
        let mut all = [offer.free, offer.last_resort].concat();
        self.sort_best_first(cluster, &mut all);
        if !(has_last_resort && self.plan(cluster, committed_epochs, &all, most)) {
            self.plan_on_largest(cluster, committed_epochs, &all, most);
        }
    }

    /// Gives the vacant runs to nodes from the offer.
    fn fill_vacancies(&mut self, cluster: &Cluster, offer: &mut Offer) {
        let slice_data = SliceData {
            footprint: &self.footprint,
            schedule: self.schedule,
            example_blocks: &self.data.example_blocks,
            is_irreplaceable: !self.has_files,
            stand_ins: &self.stand_ins,
        };
        let capacity = offer.share.saturating_sub(self.placement.nodes().len());
        self.placement.fill_vacancies(cluster, slice_data, &offer.free, capacity);
        offer.free.retain(|node| !self.holds(node));
    }

    /// If the job has no nodes yet, takes from the offer those that have its epoch from an earlier leader,
    /// each with the run that it has. Returns whether there were any.
    fn adopt_placement(
        &mut self,
        cluster: &Cluster,
        committed_epochs: &CommittedEpochs,
        offer: &mut Offer,
    ) -> bool {
        let held_run = |node: &NodeName| {
            let member = &cluster.members[node];
            let run = member.slice_of(self.schedule)?;
            self.footprint.slice_budget(run, member.memory_bytes, member.spec.threads)?;
            Some((node.clone(), run))
        };
        let nodes = offer.free.iter().filter(|node| self.to_adopt.contains(*node));
        let runs = BTreeMap::from_iter(nodes.filter_map(held_run).take(offer.share));
        if runs.is_empty() || !self.placement.cut().is_empty() {
            return false;
        }
        self.placement.apply(cluster, &self.footprint, &runs);
        self.placement.make_gaps_vacant();
        self.cut_backoff.note_cut(committed_epochs.last_epoch(), cluster.members.up_count());
        offer.free.retain(|node| !runs.contains_key(node));
        true
    }

    /// Makes the first cut on the quarantined nodes too, if the data fits twice only with them, and returns
    /// whether it has. With one copy every lap passes every node, and waits for whichever is slow next.
    /// Their present speeds are ignored: memory leaves no choice of slices, and laps can go round them.
    fn plan_second_copy(
        &mut self,
        cluster: &Cluster,
        committed_epochs: &CommittedEpochs,
        offer: &Offer,
    ) -> bool {
        let members = &cluster.members;
        let is_usable = |node: &&NodeName| {
            let member = &members[*node];
            !(members.is_full_time_leader(node)
                || member.is_suspected()
                || members.has_suspect_link(member)
                || is_crawling(member))
        };
        let all = offer.free.iter().chain(offer.last_resort.iter().filter(is_usable));
        let mut nodes = Vec::from_iter(all.take(offer.share).cloned());
        let sizes =
            offer.free.iter().map(|it| (members[it].memory_bytes, members[it].spec.threads));
        if !self.placement.cut().is_empty()
            || nodes.len() <= offer.free.len()
            || self.footprint.fits_twice(sizes)
        {
            return false;
        }
        nodes.sort_by_cached_key(|node| members.place_in_hash_ring(node));
        let with_two_copies = |nodes: &[NodeName]| {
            let candidates = self.candidates(cluster, nodes);
            let candidates = Vec::from_iter(candidates.iter().map(Candidate::unmeasured));
            self.problem(committed_epochs).place(&candidates).filter(|it| it.copies() > 1)
        };
        let placement = with_two_copies(&nodes).filter(|it| it.slices.len() > 2);
        let Some(placement) = placement.filter(|_| with_two_copies(&offer.free).is_none()) else {
            return false;
        };
        self.apply(cluster, committed_epochs, &nodes, placement);
        true
    }

    /// Gives up small nodes for larger free ones. A job whose share is full may have lost the only
    /// node that can combine its split laps, and have filled its place with a smaller one.
    fn plan_on_largest(
        &mut self,
        cluster: &mut Cluster,
        committed_epochs: &CommittedEpochs,
        free: &[NodeName],
        most: usize,
    ) {
        let mut nodes = Vec::from_iter(self.nodes().chain(free).cloned());
        nodes.sort_by_key(|node| std::cmp::Reverse(cluster.members[node].memory_bytes));
        let left_out = nodes.split_off(most.min(nodes.len()));
        let given_up = || left_out.iter().filter(|node| self.holds(node));
        if given_up().next().is_some() && given_up().all(|node| self.can_give_up(cluster, node)) {
            self.plan_on(cluster, committed_epochs, nodes, most);
        }
    }

    /// Puts first the nodes that are large enough, then those that have some of the job's data in
    /// memory, and then the largest.
    fn sort_best_first(&self, cluster: &Cluster, nodes: &mut [NodeName]) {
        nodes.sort_by_cached_key(|node| {
            let member = &cluster.members[node];
            let has_none = member.slice_of(self.schedule).is_none();
            (!self.can_use(member), has_none, std::cmp::Reverse(member.memory_bytes))
        });
    }

    /// Asks the planner for the best placement on at most `most` nodes, out of the job's own and
    /// `free`, and applies it. Returns false if the job does not fit on them.
    fn plan(
        &mut self,
        cluster: &mut Cluster,
        committed_epochs: &CommittedEpochs,
        free: &[NodeName],
        most: usize,
    ) -> bool {
        let nodes = Vec::from_iter(self.nodes().chain(free).take(most).cloned());
        self.plan_on(cluster, committed_epochs, nodes, most)
    }

    fn plan_on(
        &mut self,
        cluster: &mut Cluster,
        committed_epochs: &CommittedEpochs,
        mut nodes: Vec<NodeName>,
        most: usize,
    ) -> bool {
        // Neighbours in this list share slices. The hash ring's order is unrelated to the nodes'
        // names, which often follow their machines.
        nodes.sort_by_cached_key(|node| cluster.members.place_in_hash_ring(node));
        // If the job cannot do without a node that has a bad link, it tries a new order each time
        // in the hope of avoiding that link. No node keeps its run, or the two ends of the link
        // might always stay neighbours.
        let must_shuffle = !self.is_placed()
            && nodes.iter().any(|node| cluster.members.has_suspect_link(&cluster.members[node]));
        if must_shuffle {
            let salt = cluster.next_turn();
            nodes.sort_by_cached_key(|node| Digest::of(format!("{salt}{node}").as_bytes()));
        }
        let mut candidates = self.candidates(cluster, &nodes);
        for candidate in candidates.iter_mut().filter(|_| must_shuffle) {
            *candidate = Candidate { held: None, ..candidate.unmeasured() };
        }
        // If an example block is only in memory, a new cut could lose it. The nodes then keep the
        // runs that they hold, if those make a placement.
        let is_stored = self.data.example_blocks.iter().all(|block| cluster.replicas.has(block));
        // Nodes that are away are expected to stay away for as long again as the latest has been. A
        // new cut has to pay for itself within that time.
        let absent = cluster.members.iter().filter(|member| !member.up || member.is_suspected());
        let latest = absent.map(|member| member.suspected_since.unwrap_or(member.down_since)).max();
        let steady_seconds = latest.map_or(f64::INFINITY, |it| (cluster.now - it).as_secs_f64());
        let (epoch, up) = (committed_epochs.last_epoch(), cluster.members.up_count());
        let has_lost_nodes = self.placement.has_lost_replica() || self.nodes().len() > most;
        let problem = self.problem(committed_epochs).steady_for(steady_seconds).keeping_cut(
            self.is_placed()
                && !has_lost_nodes
                && !self.cut_backoff.allows_cut([epoch, self.config.last_epoch()], up),
        );
        let as_held = if is_stored { None } else { problem.placement_as_held(&candidates, most) };
        let Some(placement) = as_held.or_else(|| problem.place(&candidates)) else { return false };
        self.apply(cluster, committed_epochs, &nodes, placement);
        true
    }

    /// Moves towards a placement that the planner has made for these nodes.
    fn apply(
        &mut self,
        cluster: &Cluster,
        committed_epochs: &CommittedEpochs,
        nodes: &[NodeName],
        mut placement: Placement,
    ) {
        if let Some(at_home) = self.at_home(cluster, committed_epochs, nodes, &placement) {
            let (job, vacant) = (self.job, at_home.vacancies.len());
            tracing::info!(
                "job {job}: keeping its slices where they were stored, with {vacant} runs vacant"
            );
            self.placement.leave_vacant(at_home.vacancies);
            placement = at_home.placement;
        }
        tracing::debug!(
            "job {}: expecting epochs of {:.2} s on {} nodes that hold {} copies of the data, after \
             {:.2} s of loading",
            self.job,
            placement.epoch_seconds,
            placement.nodes(),
            placement.copies(),
            placement.load_seconds
        );
        let runs = placement.runs.into_iter().map(|(node, run)| (nodes[node].clone(), run));
        let cut_before = self.placement.cut().to_vec();
        self.placement.apply(cluster, &self.footprint, &runs.collect());
        if self.placement.cut() != cut_before {
            self.cut_backoff.note_cut(committed_epochs.last_epoch(), cluster.members.up_count());
        }
    }

    /// A first placement that leaves the data where ingest has put it, if that is better than `plain`.
    fn at_home(
        &mut self,
        cluster: &Cluster,
        committed_epochs: &CommittedEpochs,
        nodes: &[NodeName],
        plain: &Placement,
    ) -> Option<AtHome> {
        let homes = std::mem::take(&mut self.homes);
        // Such nodes have been shuffled on purpose.
        let is_suspect = |node| cluster.members.has_suspect_link(&cluster.members[node]);
        if homes.is_empty() || !self.placement.cut().is_empty() || nodes.iter().any(is_suspect) {
            return None;
        }
        let places = BTreeMap::from_iter(nodes.iter().zip(0..));
        let homes = Vec::from_iter(homes.iter().map(|home| places.get(home).copied()));
        self.problem(committed_epochs).at_home(&self.candidates(cluster, nodes), &homes, plain)
    }

    /// Describes the job to the planner.
    pub(super) fn problem(&self, committed_epochs: &CommittedEpochs) -> Problem<'_> {
        let epochs_left =
            self.config.last_epoch().saturating_sub(committed_epochs.last_epoch()).max(1);
        let problem = Problem::new(
            &self.footprint,
            committed_epochs.disk_replicas,
            epochs_left,
            self.replicas_per_slice,
        );
        let problem = problem.with_longest_lap(self.costs.longest_share(self.footprint.layout()));
        match committed_epochs.epochs.last() {
            Some(last) => problem.with_workload(last.view.work),
            None => problem,
        }
    }

    /// For each node, the longest run of the job's example blocks that is on its disk. It is left out once the
    /// job is placed, because what the nodes have in memory then matters more.
    fn stored_runs<'a>(&self, cluster: &'a Cluster) -> BTreeMap<&'a NodeName, BlockRun> {
        let all = if self.placement.cut().is_empty() { self.footprint.example_blocks() } else { 0 };
        // The latest run and the longest. A run may wrap round, so the blocks are gone through twice.
        let mut runs: BTreeMap<&NodeName, [Range<u32>; 2]> = BTreeMap::new();
        for (block, object) in (0..2 * all).zip(self.data.example_blocks.iter().cycle()) {
            for replica in cluster.replicas.of(&object.digest) {
                let [latest, longest] = runs.entry(&replica.node).or_insert([block..block, 0..0]);
                *latest = if latest.end < block { block } else { latest.start }..block + 1;
                if latest.len() > longest.len() {
                    *longest = latest.clone();
                }
            }
        }
        runs.into_iter().map(|(node, [_, longest])| (node, BlockRun::new(longest, all))).collect()
    }

    /// Describes these nodes to the planner, in the same order.
    pub(super) fn candidates(&self, cluster: &Cluster, nodes: &[NodeName]) -> Vec<Candidate> {
        let members = Vec::from_iter(nodes.iter().map(|node| &cluster.members[node]));
        let stored = self.stored_runs(cluster);
        // Each machine's number, and how many of the nodes are on it.
        let mut machines: BTreeMap<&str, (usize, usize)> = BTreeMap::new();
        for (number, member) in members.iter().enumerate() {
            machines.entry(&member.spec.host).or_insert((number, 0)).1 += 1;
        }
        let candidate =
            |(member, (throughput, straggler)): (&&Member, (Throughput, _))| Candidate {
                memory_bytes: member.memory_bytes,
                threads: member.spec.threads,
                machine: Some(machines[&*member.spec.host].0),
                throughput: throughput.on_machine_of(machines[&*member.spec.host].1),
                straggler,
                held: self.placement.run_of(member.name()).or(member.slice_of(self.schedule)),
                stored: stored.get(member.name()).copied(),
            };
        members.iter().zip(throughputs_of(&members)).map(candidate).collect()
    }
}
