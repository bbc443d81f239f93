//! The replicas that take part in an epoch, their tasks, and which of them each may hand its class blocks to.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range, time::Duration};

use rotamax_planner::SliceBudget;
use rotamax_wire::{
    BlockRun, EarlierWork, FencingToken, Holdings, NormalizerShard, Peer, Rotate, Successor,
};

use crate::{cluster::Cluster, tasks::TaskHandle, training::placement::LoadedReplica};

/// Of the replicas that have one and the same run, a node is told of at least this many. It is not told of
/// all, so that its connections do not grow with the cluster.
const SUCCESSORS_PER_RUN: usize = 3;

/// Names a slice replica. It is the fencing token of the task that holds its slices.
pub(super) type ReplicaId = FencingToken;

/// A replica that has an accumulator of the epoch.
pub(super) struct Member {
    pub peer: Peer,
    pub run: BlockRun,
    pub budget: SliceBudget,
    /// Its task in the present plan. Dropping it frees the accumulator.
    pub task: TaskHandle<Rotate>,
    /// Its task in the plan before, which pins its results until the leader has heard of them all.
    pub former_task: Option<TaskHandle<Rotate>>,
    /// What it had when that task began. It is `None` until it has said, and once the plan is made.
    pub holdings: Option<Holdings>,
    pub joined_at: Duration,
    pub successors: Vec<Successor>,
    /// Whether it is to be sent orders even if it is dealt no leg.
    pub needs_orders: bool,
    pub wants_legs: bool,
    /// The sizes of the class blocks that it has failed to save since its last orders.
    pub unsaved_bytes: Vec<u64>,
}

/// What the [`Rotate`] tasks of one plan have in common.
#[derive(Clone, Copy)]
pub(super) struct Call<'a> {
    pub epoch: u32,
    pub plan: FencingToken,
    pub normalizers: &'a [NormalizerShard],
    pub counting_interval: Option<Duration>,
}

impl Call<'_> {
    /// The shards that cover a run.
    pub fn shards_for(&self, run: BlockRun) -> impl Iterator<Item = &NormalizerShard> {
        self.normalizers.iter().filter(move |it| run.intersect(it.blocks.clone()).count() > 0)
    }
}

impl Member {
    /// Starts a replica's task. See [`Rotate::carries_on`].
    pub fn start(
        cluster: &mut Cluster,
        call: Call,
        replica: LoadedReplica,
        carries_on: Option<EarlierWork>,
    ) -> Self {
        let LoadedReplica { peer, token: hold, run, slice_budget: budget } = replica;
        let task = Rotate {
            hold,
            epoch: call.epoch,
            normalizers: cluster.locate_shards(call.shards_for(run)),
            plan: call.plan,
            carries_on,
            threads: budget.threads,
            buffer_bytes: budget.buffer_bytes,
            counting_interval: call.counting_interval,
        };
        Self {
            peer: peer.clone(),
            run,
            budget,
            task: cluster.start(&peer.name, task, 0),
            former_task: None,
            holdings: carries_on.is_none().then(Holdings::default),
            joined_at: cluster.now,
            successors: Vec::new(),
            needs_orders: true,
            wants_legs: true,
            unsaved_bytes: Vec::new(),
        }
    }

    /// Moves the replica, with all that it has, into a new plan.
    pub fn carry_on(self, cluster: &mut Cluster, call: Call, id: ReplicaId) -> Self {
        let Self { ref peer, run, budget: slice_budget, joined_at, .. } = self;
        let replica = LoadedReplica { peer, token: id, run, slice_budget };
        let next = Self::start(cluster, call, replica, Some(EarlierWork::OfTask(self.task.token)));
        Self { former_task: Some(self.task), joined_at, ..next }
    }

    /// The positions in `cut` of its slices.
    pub fn slices(&self, cut: &[Range<u32>]) -> impl Iterator<Item = usize> + use<> {
        self.run.slices(cut).expect("every run is made of slices")
    }
}

/// For each of these runs, the runs that a lap may go to next, each by its position and with its reach
/// and its overlap. See [`Successor`].
///
/// Replicas that have the same run take their successors from different places in the list, so that each
/// replica is the successor of about as many as any other.
pub(super) fn successors(runs: &[BlockRun], cut: &[Range<u32>]) -> Vec<Vec<(usize, u32, u32)>> {
    let mut by_run: BTreeMap<BlockRun, Vec<usize>> = BTreeMap::new();
    runs.iter().enumerate().for_each(|(index, &run)| by_run.entry(run).or_default().push(index));
    let mut holders: Vec<Vec<BlockRun>> = vec![Vec::new(); cut.len()];
    for &run in by_run.keys() {
        run.slices(cut).into_iter().flatten().for_each(|slice| holders[slice].push(run));
    }
    let mut found = vec![Vec::new(); runs.len()];
    for (run, senders) in by_run.iter().filter(|(run, _)| !run.contains(run.end())) {
        for next in &holders[cut.partition_point(|slice| slice.end <= run.end())] {
            let place = next.place_of(run.end()).expect("it holds that slice");
            let (reach, overlap) = match next.contains(next.end()) {
                true => (next.count(), run.count()),
                false => (next.count() - place, place.min(run.count())),
            };
            let takers = &by_run[next];
            let count = SUCCESSORS_PER_RUN.max(takers.len().div_ceil(senders.len()));
            for (turn, &sender) in senders.iter().enumerate() {
                let chosen = takers.iter().cycle().skip(turn * takers.len() / senders.len());
                let chosen = chosen.take(count.min(takers.len()));
                found[sender].extend(chosen.map(|&it| (it, reach, overlap)));
            }
        }
    }
    found.iter_mut().for_each(|successors| successors.sort_by_key(|it| Reverse(it.1)));
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    fn successors_of(runs: &[Range<u32>]) -> Vec<Vec<(usize, u32, u32)>> {
        let runs = Vec::from_iter(runs.iter().map(|it| BlockRun::new(it.clone(), 4)));
        successors(&runs, &BlockRun::cut(runs.clone(), 4))
    }

    #[test]
    fn every_holder_of_the_next_example_block_is_a_successor_and_the_furthest_is_first() {
        let found = successors_of(&[0..2, 1..3, 2..4, 0..4]);
        assert_eq!(found[0], [(3, 4, 2), (2, 2, 0), (1, 1, 1)]);
        assert_eq!(found[2], [(3, 4, 2), (0, 2, 0)]);
        assert_eq!(found[3], []);
    }

    #[test]
    fn many_replicas_of_one_run_share_their_senders_evenly() {
        let found = successors_of(&[vec![0..2; 10], vec![2..4; 10]].concat()).concat();
        for replica in 0..20 {
            assert_eq!(found.iter().filter(|it| it.0 == replica).count(), SUCCESSORS_PER_RUN);
        }
    }
}
