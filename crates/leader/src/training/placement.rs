//! Keeps track of which nodes hold each of a job's slices, and has them load those slices.
//!
//! Each replica holds a run of consecutive slices. When a replica is lost, the others carry on and
//! its run becomes **vacant**. A vacant run is given to a free node. If there is none and some
//! slice has no replica left, the run is given to a replica whose own slices have others.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rotamax_planner::{Footprint, SliceBudget, Throughput, slice_budget_bytes};
use rotamax_wire::{
    BlockRun, FencingToken, Hold, JobId, NodeName, Object, Peer, SliceView,
    record::{JobKey, Key, PlacementRecord},
};

use crate::{
    SessionId,
    cluster::Cluster,
    membership::Member,
    tasks::{Fault, TaskHandle},
    throughput::throughputs,
};

/// A new replica is told of at most this many nodes from whose memory it can copy example blocks.
const MAX_MEMORY_SOURCES: usize = 8;

/// If a job has more replicas than this, each waits for its own copy of the schedule before it
/// loads. Otherwise they would all read it from the same two nodes.
const MAX_READERS_OF_THE_SCHEDULE: usize = 64;

/// What is assumed of a replica that has not been measured. A link's speed is measured while
/// transfers share it, which understates it. So only a straggler's link is taken to be a limit.
const USUAL_THROUGHPUT: Throughput =
    Throughput { speed: 1.0, link_bytes_per_second: f64::INFINITY };

/// While only some nodes have moved to a new cut, the data has the slices of both cuts. If it has
/// more slices than this already, such an epoch would take too long, so all the nodes move at once.
const MAX_SLICES_MOVED_IN_TURNS: usize = 128;

/// The data from which replicas load their slices, and the memory that it takes.
#[derive(Clone, Copy)]
pub(super) struct SliceData<'a> {
    pub footprint: &'a Footprint,
    pub schedule: Object,
    pub example_blocks: &'a [Object],
}

/// How far a replica has got with loading its slices.
enum Load {
    /// The node has not been told to load them yet. It may be waiting for the schedule.
    NotBegun,
    Loading(TaskHandle<Hold>),
    /// The node has them in memory. Dropping the task handle frees them.
    Loaded(TaskHandle<Hold>),
}

/// A node that has been given a run of slices.
struct SliceReplica {
    peer: Peer,
    /// The node's session when it was given the run. It stops being a replica if that session ends.
    session: SessionId,
    run: BlockRun,
    slice_budget: SliceBudget,
    load: Load,
    throughput: Throughput,
    is_straggler: bool,
}

impl SliceReplica {
    fn is_loaded(&self) -> bool {
        matches!(self.load, Load::Loaded(_))
    }
}

/// A replica that has loaded its slices.
#[derive(Clone, Copy)]
pub(super) struct LoadedReplica<'a> {
    pub peer: &'a Peer,
    /// The token of the task that holds the slices. A node that is fenced off and comes back gets a
    /// new one.
    pub token: FencingToken,
    pub run: BlockRun,
    pub slice_budget: SliceBudget,
}

/// A job's slices and their replicas. [`Self::apply`] and [`Self::fill_vacancies`] give runs to
/// nodes, [`Self::start_loads`] tells those nodes, and [`Self::poll`] notes when they have loaded.
pub(super) struct SlicePlacement {
    job: JobId,
    example_blocks: u32,
    /// The example blocks of each slice. Every replica's run, and every vacant run, is made of
    /// whole slices.
    cut: Vec<Range<u32>>,
    /// The runs of the replicas that have been lost.
    vacancies: Vec<BlockRun>,
    replicas: BTreeMap<NodeName, SliceReplica>,
    /// For a [guest](super::guest), the memory that each node is taken to have. It is empty otherwise.
    guest_memory: BTreeMap<NodeName, u64>,
    /// Whether etcd has been told of the latest change.
    is_recorded: bool,
}

impl SlicePlacement {
    pub fn new(job: JobId, example_blocks: u32) -> Self {
        Self {
            job,
            cut: Vec::new(),
            example_blocks,
            vacancies: Vec::new(),
            replicas: BTreeMap::new(),
            guest_memory: BTreeMap::new(),
            is_recorded: true,
        }
    }

    /// Makes the job a guest until the placement is next [cleared](Self::clear).
    pub fn set_guest_memory(&mut self, memory: BTreeMap<NodeName, u64>) {
        self.guest_memory = memory;
    }

    pub fn is_guest(&self) -> bool {
        !self.guest_memory.is_empty()
    }

    pub fn memory_by_node(&self) -> impl Iterator<Item = (&NodeName, u64)> {
        self.replicas.iter().map(|(node, it)| (node, it.slice_budget.memory_bytes))
    }

    pub fn cut(&self) -> &[Range<u32>] {
        &self.cut
    }

    pub fn nodes(&self) -> impl ExactSizeIterator<Item = &NodeName> {
        self.replicas.keys()
    }

    pub fn loaded(&self) -> impl Iterator<Item = LoadedReplica<'_>> {
        self.replicas.values().filter_map(|replica| {
            let SliceReplica {
                ref peer, run, slice_budget, load: Load::Loaded(ref handle), ..
            } = *replica
            else {
                return None;
            };
            Some(LoadedReplica { peer, token: handle.token, run, slice_budget })
        })
    }

    /// Whether this node has stayed a replica since it loaded its slice under `token`.
    pub fn holds(&self, node: &NodeName, token: FencingToken) -> bool {
        let load = self.replicas.get(node).map(|replica| &replica.load);
        matches!(load, Some(Load::Loaded(handle)) if handle.token == token)
    }

    /// The smallest buffer of any replica, loaded or not.
    pub fn least_buffer_bytes(&self) -> u64 {
        self.replicas.values().map(|replica| replica.slice_budget.buffer_bytes).min().unwrap_or(0)
    }

    pub fn threads(&self) -> u32 {
        self.replicas.values().map(|replica| replica.slice_budget.threads).sum()
    }

    /// How many stages a lap usually has, which is how many runs of the mean length cover the data.
    pub fn stages_in_a_lap(&self) -> f64 {
        let held: usize = self.replicas.values().map(|it| it.run.count() as usize).sum();
        f64::from(self.example_blocks) * self.replicas.len() as f64 / held.max(1) as f64
    }

    /// How fast a replica has lately been.
    pub fn throughput_of(&self, node: &NodeName) -> Throughput {
        self.replicas.get(node).map_or(USUAL_THROUGHPUT, |replica| replica.throughput)
    }

    /// Whether a replica's threads or its link are much slower than the others'.
    pub fn is_straggler(&self, node: &NodeName) -> bool {
        self.replicas.get(node).is_some_and(|replica| replica.is_straggler)
    }

    /// Takes the replicas' speeds from their latest heartbeats.
    pub fn measure_speeds(&mut self, cluster: &Cluster) {
        let mut replicas = Vec::from_iter(
            self.replicas
                .iter_mut()
                .filter_map(|(node, it)| Some((cluster.members.get(node)?, it))),
        );
        let moving_averages =
            Vec::from_iter(replicas.iter().map(|(it, _)| (&it.moving_average, it.spec.threads)));
        for ((_, replica), (throughput, is_straggler)) in
            replicas.iter_mut().zip(throughputs(&moving_averages))
        {
            replica.throughput = if is_straggler {
                throughput
            } else {
                Throughput { speed: throughput.speed, ..USUAL_THROUGHPUT }
            };
            replica.is_straggler = is_straggler;
        }
    }

    /// Whether an epoch can be run: every slice has a replica, though perhaps one that is still
    /// loading, and some replica has room to combine split laps.
    pub fn is_complete(&self) -> bool {
        self.is_complete_without(&[])
    }

    /// Like [`Self::is_complete`], if these nodes are left out.
    pub fn is_complete_without(&self, nodes: &[&NodeName]) -> bool {
        let replicas = || self.replicas.values().filter(|it| !nodes.contains(&&it.peer.name));
        replicas().any(|replica| replica.slice_budget.can_combine)
            && !self.replica_counts(replicas()).contains(&0)
    }

    /// Whether some replica has not finished loading.
    pub fn is_loading(&self) -> bool {
        !self.replicas.values().all(SliceReplica::is_loaded)
    }

    /// The run of a node that is a replica.
    pub fn run_of(&self, node: &NodeName) -> Option<BlockRun> {
        self.replicas.get(node).map(|replica| replica.run)
    }

    /// Whether a replica has been lost and not replaced.
    pub fn has_vacancy(&self) -> bool {
        !self.vacancies.is_empty()
    }

    /// For each slice, how many of `replicas` have it.
    fn replica_counts<'a>(&self, replicas: impl Iterator<Item = &'a SliceReplica>) -> Vec<usize> {
        let mut counts = vec![0; self.cut.len()];
        replicas.flat_map(|it| self.slices_of(it.run)).for_each(|slice| counts[slice] += 1);
        counts
    }

    fn slices_of(&self, run: BlockRun) -> impl Iterator<Item = usize> + use<> {
        run.slices(&self.cut).expect("every run is made of slices")
    }

    pub fn view(&self) -> Vec<SliceView> {
        let slice = |blocks: &Range<u32>| SliceView {
            example_blocks: blocks.clone(),
            replicas: Vec::new(),
        };
        let mut slices = Vec::from_iter(self.cut.iter().map(slice));
        for (node, replica) in &self.replicas {
            self.slices_of(replica.run).for_each(|slice| slices[slice].replicas.push(node.clone()));
        }
        slices
    }

    /// Moves towards `plan`, which gives each node its run. A node that keeps its run is not
    /// disturbed.
    ///
    /// A node gives up an example block only if another node has it loaded and keeps it. The block
    /// can then still be copied, even if its storage nodes are cut off meanwhile. The other nodes
    /// move when a plan is next applied. All of them move at once if none can move safely, if some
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
        let loaded = |node| self.replicas.get(node).filter(|it| it.is_loaded()).map(|it| it.run);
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
        let moves = if safe.is_empty() || copies.contains(&0) || is_long { changes } else { safe };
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

    /// The number of replicas of the slice in `run` that has the fewest, according to `counts`.
    fn fewest_replicas(&self, counts: &[usize], run: BlockRun) -> usize {
        self.slices_of(run).map(|slice| counts[slice]).min().expect("a run has a slice")
    }

    fn add(&mut self, member: &Member, footprint: &Footprint, run: BlockRun) {
        let spec = &member.spec;
        let memory_bytes = self.guest_memory.get(member.name()).unwrap_or(&member.memory_bytes);
        let slice_budget = footprint.slice_budget(run, *memory_bytes, spec.threads);
        let replica = SliceReplica {
            peer: spec.peer.clone(),
            session: member.session.expect("only nodes that are up are given slices"),
            run,
            slice_budget: slice_budget.expect("only nodes that have room are given slices"),
            load: Load::NotBegun,
            throughput: USUAL_THROUGHPUT,
            is_straggler: false,
        };
        self.replicas.insert(spec.peer.name.clone(), replica);
        self.vacancies.iter().position(|&it| it == run).map(|place| self.vacancies.remove(place));
        self.is_recorded = false;
    }

    /// Fences a replica off, and leaves its run vacant. It does nothing if the node is not a
    /// replica.
    pub fn remove(&mut self, node: &NodeName, why: &str) {
        let Some(SliceReplica { run, load, .. }) = self.replicas.remove(node) else { return };
        if let Load::Loading(handle) | Load::Loaded(handle) = load {
            let (job, token, slice) = (self.job, handle.token, self.first_slice(run));
            tracing::info!(
                "job {job}: fenced {node}, the replica of slice {slice} under token {token}: {why}"
            );
        }
        self.vacancies.push(run);
        self.is_recorded = false;
    }

    fn first_slice(&self, run: BlockRun) -> usize {
        self.cut.partition_point(|slice| slice.end <= run.first())
    }

    /// Gives up every node.
    pub fn clear(&mut self, why: &str) {
        Vec::from_iter(self.nodes().cloned()).iter().for_each(|node| self.remove(node, why));
        self.is_recorded &= self.cut.is_empty();
        self.cut.clear();
        self.vacancies.clear();
        self.guest_memory.clear();
    }

    /// Notes which replicas have finished loading. It removes those that have failed or are down,
    /// and returns their faults.
    pub fn poll(&mut self, cluster: &mut Cluster, schedule: Object) -> Vec<Fault> {
        let mut faults = Vec::new();
        for (node, replica) in &mut self.replicas {
            if cluster.members.get(node).is_none_or(|it| it.session != Some(replica.session)) {
                faults.push(Fault::down(node));
                continue;
            }
            let Load::Loading(handle) = &replica.load else { continue };
            match cluster.tasks.poll(handle) {
                Ok(None) => {}
                Ok(Some(())) => {
                    let (job, blocks, token) = (self.job, replica.run, handle.token);
                    let slice = self.cut.partition_point(|slice| slice.end <= blocks.first());
                    tracing::info!(
                        "job {job}: {node} holds slice {slice} (example blocks {blocks}) under \
                         token {token}"
                    );
                    if self.guest_memory.is_empty() {
                        cluster.members.set_slice(node, schedule, Some(blocks));
                    }
                    replica.load = match std::mem::replace(&mut replica.load, Load::NotBegun) {
                        Load::Loading(handle) => Load::Loaded(handle),
                        other => other,
                    };
                }
                Err(fault) => faults.push(fault),
            }
        }
        faults.iter().for_each(|it| self.remove(&it.node, &it.failure.error.to_string()));
        faults
    }

    /// Removes the replicas whose nodes have lost some of the memory that they were given, because
    /// the metadata has grown. The queue sees to a guest's.
    pub fn remove_crowded_replicas(&mut self, cluster: &Cluster) {
        let crowded = self.replicas.iter().filter(|(node, it)| {
            !self.is_guest()
                && it.slice_budget.memory_bytes
                    > slice_budget_bytes(cluster.members[*node].memory_bytes)
        });
        for node in Vec::from_iter(crowded.map(|(node, _)| node.clone())) {
            self.remove(&node, "its memory is needed for the records and the lists of copies");
        }
    }

    /// Removes the replicas that have missed their heartbeats, except those that are still worth
    /// waiting for, given when they were first suspected. A slice's last working replica is always kept, until it is down.
    pub fn remove_suspected_replicas(
        &mut self,
        cluster: &Cluster,
        is_worth_waiting_for: impl Fn(&NodeName, Duration) -> bool,
    ) {
        let suspected_since = |node: &NodeName| cluster.members[node].suspected_since;
        let is_replaceable = |run| {
            let working = self
                .replicas
                .values()
                .filter(|it| it.is_loaded() && suspected_since(&it.peer.name).is_none());
            self.fewest_replicas(&self.replica_counts(working), run) > 0
        };
        let suspected = self.replicas.iter().filter(|(node, it)| {
            suspected_since(node)
                .is_some_and(|since| is_replaceable(it.run) && !is_worth_waiting_for(node, since))
        });
        for node in Vec::from_iter(suspected.map(|(node, _)| node.clone())) {
            self.remove(&node, "it has missed its heartbeats");
        }
    }

    /// Tells each new replica to load its slices.
    pub fn start_loads(&mut self, cluster: &mut Cluster, slice_data: SliceData) {
        let are_many = self.replicas.len() > MAX_READERS_OF_THE_SCHEDULE;
        let (mut changing, is_guest) = (Vec::new(), self.is_guest());
        for (node, replica) in &mut self.replicas {
            if !matches!(replica.load, Load::NotBegun)
                || (are_many && !cluster.spread(slice_data.schedule, node))
            {
                continue;
            }
            let slice = replica.run;
            let blocks = slice.blocks().map(|block| slice_data.example_blocks[block as usize]);
            let hold = Hold {
                job: self.job,
                schedule: cluster.locate(slice_data.schedule),
                example_blocks: blocks.map(|block| cluster.locate(block)).collect(),
                in_memory_of: memory_sources(cluster, slice_data.schedule, slice, node),
                working_bytes: replica.slice_budget.working_bytes,
                slice,
                is_guest,
            };
            changing.extend((!is_guest).then_some((node, slice)));
            replica.load =
                Load::Loading(cluster.start(node, hold, replica.slice_budget.memory_bytes));
        }
        // The nodes' old slices are forgotten only now, so that each was offered to the others
        // above as a source.
        for (node, next) in changing {
            let held = cluster.members[node].slice_of(slice_data.schedule);
            let kept = held.and_then(|held| next.shared_with(held));
            cluster.members.set_slice(node, slice_data.schedule, kept);
        }
    }

    /// Has each replica sent a copy of the schedule, so that under a new leader the job can start
    /// again on any side of a partition.
    pub fn spread_schedule(&self, cluster: &mut Cluster, schedule: Object) {
        for replica in self.loaded() {
            cluster.spread(schedule, &replica.peer.name);
        }
    }

    /// Writes the placement to etcd if it has changed. The record is for tools, and no leader reads
    /// it back.
    pub fn record(&mut self, cluster: &mut Cluster) {
        if std::mem::replace(&mut self.is_recorded, true) {
            return;
        }
        let key = Key::Job(self.job, JobKey::Placement);
        match self.cut.is_empty() {
            true => cluster.log.delete(key),
            false => cluster.log.put(key, &PlacementRecord { slices: self.view() }),
        }
    }
}

/// Other nodes that have part of `slice` in memory. At most two of them hold the same run.
fn memory_sources(
    cluster: &Cluster,
    schedule: Object,
    slice: BlockRun,
    node: &NodeName,
) -> Vec<(Peer, BlockRun)> {
    let mut sources: Vec<(Peer, BlockRun)> = Vec::new();
    for member in cluster.members.up().filter(|member| member.name() != node) {
        if let Some(held) = member.slice_of(schedule)
            && held.overlap(slice) > 0
            && sources.len() < MAX_MEMORY_SOURCES
            && sources.iter().filter(|(_, other)| *other == held).count() < 2
        {
            sources.push((member.spec.peer.clone(), held));
        }
    }
    sources
}

#[cfg(test)]
mod tests {
    use rotamax_algorithm::{Config, Layout, Shape};
    use rotamax_base::Variant;

    use super::*;
    use crate::testing::{cluster_of, node, object, spec};

    /// A job with four example blocks, on a cluster of four nodes.
    struct Fixture {
        cluster: Cluster,
        footprint: Footprint,
        placement: SlicePlacement,
    }

    impl Fixture {
        /// Places the job so that node `n` has loaded `runs[n]`.
        fn new(runs: &[Range<u32>]) -> Self {
            let shape = Shape { example_blocks: 4, ..Shape::new(1000, 1000, 10, 2) };
            let footprint =
                Footprint::estimated(Layout::estimate(&Config::default(), shape).into());
            let (cluster, placement) = (cluster_of((0..4).map(spec)), SlicePlacement::new(1, 4));
            let mut fixture = Self { cluster, footprint, placement };
            fixture.apply(runs);
            fixture.load();
            fixture
        }

        fn apply(&mut self, runs: &[Range<u32>]) {
            let plan = (0..).zip(runs).map(|(n, run)| (node(n), BlockRun::new(run.clone(), 4)));
            self.placement.apply(&self.cluster, &self.footprint, &plan.collect());
        }

        fn load(&mut self) {
            self.placement
                .start_loads(&mut self.cluster, slice_data(&self.footprint, &[object(); 4]));
            for (name, replica) in &self.placement.replicas {
                if let Load::Loading(handle) = &replica.load {
                    self.cluster.tasks.finish(
                        replica.session,
                        name,
                        handle.token,
                        Ok(Hold::wrap(())),
                    );
                }
            }
            assert!(self.placement.poll(&mut self.cluster, object()).is_empty());
        }

        fn fill_vacancies(&mut self, free: &[NodeName]) {
            let blocks = [object(); 4];
            self.placement.fill_vacancies(
                &self.cluster,
                slice_data(&self.footprint, &blocks),
                free,
                4,
            );
        }

        /// The first example block of each node's run.
        fn firsts(&self) -> [Option<u32>; 4] {
            [0, 1, 2, 3].map(|n| self.placement.run_of(&node(n)).map(BlockRun::first))
        }
    }

    fn slice_data<'a>(footprint: &'a Footprint, example_blocks: &'a [Object]) -> SliceData<'a> {
        SliceData { footprint, schedule: object(), example_blocks }
    }

    #[test]
    fn a_free_node_takes_the_run_that_has_no_replica_left() {
        let mut job = Fixture::new(&[0..2, 0..2, 2..4]);
        [1, 2].into_iter().for_each(|n| job.placement.remove(&node(n), "it is lost"));
        assert!(!job.placement.is_complete());
        job.fill_vacancies(&[node(3)]);
        assert_eq!(job.firsts(), [Some(0), None, None, Some(2)]);
        assert!(job.placement.is_complete() && job.placement.has_vacancy());
    }

    #[test]
    fn with_no_free_node_a_replica_that_can_be_spared_moves_and_is_fenced_off() {
        let mut job = Fixture::new(&[0..2, 0..2, 2..4]);
        let tokens = Vec::from_iter(job.placement.loaded().map(|replica| replica.token));
        job.placement.remove(&node(2), "it is lost");
        job.fill_vacancies(&[]);
        job.load();
        assert_eq!(job.firsts(), [Some(0), Some(2), None, None]);
        assert!(job.placement.holds(&node(0), tokens[0]));
        assert!(!job.placement.holds(&node(1), tokens[1]));
    }

    #[test]
    fn nodes_move_in_turns_so_that_every_example_block_stays_in_memory() {
        let mut job = Fixture::new(&[0..2, 0..2, 2..4, 2..4]);
        let swapped = [2..4, 2..4, 0..2, 0..2];
        job.apply(&swapped);
        assert_eq!(job.firsts(), [2, 0, 0, 2].map(Some));
        job.load();
        job.apply(&swapped);
        assert_eq!(job.firsts(), [2, 2, 0, 0].map(Some));
    }
}
