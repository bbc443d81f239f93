//! Keeps track of which nodes hold each of a job's slices, and has them load those slices.
//!
//! Each replica holds a run of consecutive slices. When a replica is lost, the others carry on and
//! its run becomes **vacant**. A vacant run is given to a free node. If there is none and some
//! slice has no replica left, the run is given to a replica whose own slices have others.

mod changes;
mod loading;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rotamax_planner::{Footprint, SliceBudget, Throughput, slice_budget_bytes};
use rotamax_wire::{
    BlockRun, FencingToken, Hold, JobId, NodeName, Object, Peer, SliceView,
    record::{JobKey, Key, PlacementRecord},
};

use crate::{SessionId, cluster::Cluster, membership::throughputs_of, tasks::TaskHandle};

/// What is assumed of a replica that has not been measured. A link's speed is measured while
/// transfers share it, which understates it. So only a straggler's link is taken to be a limit.
const USUAL_THROUGHPUT: Throughput =
    Throughput { speed: 1.0, link_bytes_per_second: f64::INFINITY };

/// The data from which replicas load their slices, and the memory that it takes.
#[derive(Clone, Copy)]
pub(super) struct SliceData<'a> {
    pub footprint: &'a Footprint,
    pub schedule: Object,
    pub example_blocks: &'a [Object],
    /// See [`Hold::is_irreplaceable`].
    pub is_irreplaceable: bool,
    /// See [`Hold::stand_ins`].
    pub stand_ins: &'a [u32],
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
    /// Whether it keeps example blocks that it has no memory for on its disk, in space that nobody has reserved.
    has_spool: bool,
    throughput: Throughput,
    /// Since when it has been a straggler, if it is one.
    straggles_since: Option<Duration>,
}

impl SliceReplica {
    fn is_loaded(&self) -> bool {
        matches!(self.load, Load::Loaded(_))
    }

    /// The example blocks that it keeps in memory once it has loaded.
    fn resident_run(&self) -> Option<BlockRun> {
        self.slice_budget.paging.map_or(Some(self.run), |it| self.run.prefix(it.resident_blocks))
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
    /// The runs that lack a replica, usually because that has been lost.
    vacancies: Vec<BlockRun>,
    /// Those of them that were [left vacant](Self::leave_vacant) on purpose.
    left_vacant: Vec<BlockRun>,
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
            left_vacant: Vec::new(),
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
        self.replicas.get(node).is_some_and(|replica| replica.straggles_since.is_some())
    }

    /// Takes the replicas' speeds from their latest heartbeats.
    pub fn measure_speeds(&mut self, cluster: &Cluster) {
        let mut replicas = Vec::from_iter(
            self.replicas
                .iter_mut()
                .filter_map(|(node, it)| Some((cluster.members.get(node)?, it))),
        );
        let throughputs = throughputs_of(&Vec::from_iter(replicas.iter().map(|it| it.0)));
        for ((member, replica), (throughput, is_straggler)) in replicas.iter_mut().zip(throughputs)
        {
            replica.throughput = if is_straggler {
                throughput
            } else {
                Throughput { speed: throughput.speed, ..USUAL_THROUGHPUT }
            };
            let since = member.slowdown().map(|it| it.since).or(replica.straggles_since);
            replica.straggles_since = is_straggler.then(|| since.unwrap_or(cluster.now));
        }
    }

    /// The stragglers that every lap waits for, because one of their slices has no other kind of replica.
    /// Each comes with the time since when it has been one.
    pub fn awaited_stragglers(&self) -> Vec<(NodeName, Duration)> {
        let sound = self.replicas.values().filter(|it| it.straggles_since.is_none());
        let counts = self.replica_counts(sound);
        let awaited =
            self.replicas.iter().filter(|(_, it)| self.fewest_replicas(&counts, it.run) == 0);
        awaited.filter_map(|(node, it)| Some((node.clone(), it.straggles_since?))).collect()
    }

    /// The stragglers all of whose slices have another replica that is loaded and is no straggler.
    pub fn spare_stragglers(&self) -> impl Iterator<Item = &NodeName> {
        let sound =
            self.replicas.values().filter(|it| it.straggles_since.is_none() && it.is_loaded());
        let counts = self.replica_counts(sound.clone());
        let can_combine = sound.clone().any(|it| it.slice_budget.can_combine);
        let is_spare = move |it: &&SliceReplica| {
            can_combine && it.straggles_since.is_some() && self.fewest_replicas(&counts, it.run) > 0
        };
        self.replicas.values().filter(is_spare).map(|it| &it.peer.name)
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
    fn is_loading(&self) -> bool {
        !self.replicas.values().all(SliceReplica::is_loaded)
    }

    /// The run of a node that is a replica.
    pub fn run_of(&self, node: &NodeName) -> Option<BlockRun> {
        self.replicas.get(node).map(|replica| replica.run)
    }

    /// Whether a node is a replica that reads some of its example blocks from disk.
    pub fn is_paged(&self, node: &NodeName) -> bool {
        self.replicas.get(node).is_some_and(|it| it.slice_budget.paging.is_some())
    }

    /// Whether some run is waiting for a node.
    pub fn has_vacancy(&self) -> bool {
        !self.vacancies.is_empty()
    }

    /// Whether a replica has been lost and not replaced.
    pub fn has_lost_replica(&self) -> bool {
        self.vacancies.iter().any(|run| !self.left_vacant.contains(run))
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

    /// The number of replicas of the slice in `run` that has the fewest, according to `counts`.
    fn fewest_replicas(&self, counts: &[usize], run: BlockRun) -> usize {
        self.slices_of(run).map(|slice| counts[slice]).min().expect("a run has a slice")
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

    /// Removes the replicas whose nodes have lost some of the memory that they were given, because
    /// the metadata has grown. The queue sees to a guest's. It also removes those whose spools must give way.
    pub fn remove_crowded_replicas(&mut self, cluster: &Cluster) {
        let crowded = self.replicas.iter().filter(|(node, it)| {
            !self.is_guest()
                && it.slice_budget.memory_bytes
                    > slice_budget_bytes(cluster.members[*node].memory_bytes)
        });
        for node in Vec::from_iter(crowded.map(|(node, _)| node.clone())) {
            self.remove(&node, "its memory is needed for the records and the lists of copies");
        }
        let spooling = self.replicas.iter().filter(|(_, it)| it.has_spool).map(|it| it.0);
        let is_full = |node: &&NodeName| cluster.members[*node].room_for_caches() < 0;
        for node in Vec::from_iter(spooling.filter(is_full).cloned()) {
            self.remove(&node, "its disk is needed for other copies");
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
        let working = self
            .replicas
            .values()
            .filter(|it| it.is_loaded() && suspected_since(&it.peer.name).is_none());
        let counts = std::cell::LazyCell::new(|| self.replica_counts(working));
        let is_replaceable = |run| self.fewest_replicas(&counts, run) > 0;
        let suspected = self.replicas.iter().filter(|(node, it)| {
            suspected_since(node)
                .is_some_and(|since| is_replaceable(it.run) && !is_worth_waiting_for(node, since))
        });
        for node in Vec::from_iter(suspected.map(|(node, _)| node.clone())) {
            self.remove(&node, "it has missed its heartbeats");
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
