//! Runs one epoch on a job's slice replicas, by starting tasks on them and collecting their
//! replies.
//!
//! Each replica first opens an accumulator ([`Open`]). It then runs the stages that the
//! [`StageQueue`] gives it ([`Stage`]). The node that runs a lap's last stage saves the class block
//! ([`Save`]), and the saved parts of a split lap are combined ([`Combine`]). Once every step on a
//! slice is counted, its accumulators are merged into the next normalizers ([`Merge`]).
//!
//! Nothing here is written to etcd. If the leader changes, the epoch starts again.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use rotamax_algorithm::{Layout, LossSum, Normalizer};
use rotamax_base::{Failpoint, Result};
use rotamax_planner::{MAX_MERGES_PER_REPLICA, SliceBudget, hop_seconds_workload};
use rotamax_wire::{
    BlockRun, Combine, Durability, FencingToken, JobId, Merge, NodeName, NormalizerShard, Object,
    Open, Peer, Save, SavedBlock, Stage, StageEnd, StageInput, Workload,
};

use super::{
    batches::{Lap, LapBatch, LapBatchLimits, laps_of},
    costs::{LapCosts, LapTimer},
    decisions::{DecisionLog, Writer},
    merges::Merges,
    placement::SlicePlacement,
    results::Results,
    stages::{Assignment, Capacity, Health, HopCost, ReplicaId, SliceRun, StageQueue},
    stopwatch::StageTotals,
};
use crate::{
    cluster::Cluster,
    committed_epochs::{Goal, Inputs, StartBlocks},
    repair::{DesiredObjects, DesiredReplicas},
    tasks::{Fault, TaskHandle},
};

/// Batches are kept so small that this many fit in the smallest buffer, unless one lap alone is
/// larger.
const BATCHES_PER_BUFFER: u64 = 4;

/// A replica with many rows merges them in several tasks, so that its threads, its link and its
/// disk all work at once. Each task makes a shard of at least this size.
const LEAST_MERGED_BYTES: u64 = 4 << 20;

/// One replica's normalizers and mass for this epoch. Dropping `handle` frees them.
struct Accumulator {
    peer: Peer,
    /// The fencing token under which the node holds its slices.
    hold: FencingToken,
    run: BlockRun,
    capacity: Capacity,
    handle: TaskHandle<Open>,
    /// Whether the node has loaded the normalizers. Only then is it added to the [`StageQueue`].
    is_open: bool,
    /// The speed of one of the node's threads, where a usual thread has a speed of 1.
    speed: f64,
}

/// A split lap whose parts are being combined.
struct Combining {
    handle: TaskHandle<Combine>,
    replica: ReplicaId,
}

/// All that an epoch has made, which is what its commit records.
pub(super) struct EpochResult {
    pub blocks: Vec<SavedBlock>,
    pub normalizers: Vec<NormalizerShard>,
    pub loss: LossSum,
}

/// Runs one epoch, or some laps of one. Call [`Self::collect`] and then [`Self::dispatch`] until
/// [`Self::result`] gives something. Dropping the driver stops all its tasks.
pub(super) struct EpochDriver {
    job: JobId,
    goal: Goal,
    layout: Arc<Layout>,
    /// The example blocks of each slice, as they were when the epoch began.
    cut: Vec<Range<u32>>,
    accumulators: BTreeMap<ReplicaId, Accumulator>,
    stages: StageQueue<TaskHandle<Stage>>,
    /// The saves under way, by batch, each with the replica that is running it.
    saves: BTreeMap<usize, (ReplicaId, TaskHandle<Save>)>,
    /// The combinations under way, by class block.
    combining: BTreeMap<u32, Combining>,
    results: Results,
    merges: Merges,
    totals: StageTotals,
    timer: LapTimer,
    log: DecisionLog,
    /// The cluster's count of lost copies when the results were last checked for having a copy.
    /// They are checked again when that count changes.
    copies_lost: u64,
    /// They are also checked at this time, because a result may be reported after its last copy was
    /// lost.
    next_check: Duration,
}

impl EpochDriver {
    /// Puts the goal's laps into batches. `work` is what the last epoch took, or an estimate. If
    /// `by_bounds` is true, every class block is expected to be as large as it can be.
    pub fn new(
        job: JobId,
        goal: Goal,
        layout: Arc<Layout>,
        costs: &LapCosts,
        work: Workload,
        by_bounds: bool,
        placement: &SlicePlacement,
    ) -> Self {
        let laps = laps_of(&goal.class_blocks, &layout, costs, by_bounds);
        let (cut, cost) = (placement.cut().to_vec(), laps.iter().map(|lap| lap.cost).sum());
        let batches = placement.batch_count(LapBatch::seconds_of(cost));
        let limits = LapBatchLimits {
            cost: cost / batches,
            usual_bytes: placement.least_buffer_bytes() / BATCHES_PER_BUFFER,
        };
        let batches = LapBatch::form(laps, &cut, limits);
        let log = DecisionLog::start(job, goal.epoch, goal.class_blocks.len(), cut.len());
        let blocks = f64::from(layout.class_blocks());
        let hop_cost = HopCost {
            seconds: hop_seconds_workload(work, &layout) / blocks,
            bytes: work.model_bytes / blocks,
        };
        Self {
            job,
            log,
            layout,
            accumulators: BTreeMap::new(),
            stages: StageQueue::new(
                batches,
                cut.len(),
                goal.merge,
                placement.least_buffer_bytes(),
                hop_cost,
            ),
            saves: BTreeMap::new(),
            combining: BTreeMap::new(),
            results: Results::new(log),
            merges: Merges::new(&cut),
            totals: StageTotals::default(),
            timer: LapTimer::new(costs.clone()),
            copies_lost: 0,
            next_check: Duration::ZERO,
            goal,
            cut,
        }
    }

    /// Whether the epoch can go on with this placement. It can if enough of the replicas hold whole
    /// slices of the epoch's own cut, and have buffers that its batches fit in.
    pub fn suits(&self, placement: &SlicePlacement) -> bool {
        let is_unchanged = self.cut == placement.cut()
            && self.stages.least_buffer_bytes() <= placement.least_buffer_bytes();
        is_unchanged
            || placement
                .is_complete_with(|run, slice_budget| self.slices_of(run, slice_budget).is_some())
    }

    /// Which of this epoch's slices a replica has. It is `None` if the replica's run or its buffer
    /// does not suit this epoch, and the replica then waits for the next.
    fn slices_of(&self, run: BlockRun, slice_budget: SliceBudget) -> Option<SliceRun> {
        let mut slices = run.slices(&self.cut)?;
        let run = SliceRun { count: slices.len(), first: slices.next()? };
        (slice_budget.buffer_bytes >= self.stages.least_buffer_bytes()).then_some(run)
    }

    /// Whether the epoch must start again, with its laps put into batches by their upper bounds.
    pub fn has_oversized_batch(&self) -> bool {
        self.stages.has_oversized_batch()
    }

    /// Whether it will make all that `goal` asks for. It will not if a lap that is wanted has to begin
    /// in one batch with a lap that no longer is, because that one's input is not kept.
    pub fn covers(&self, goal: &Goal) -> bool {
        let is_wanted = |lap: &Lap| goal.class_blocks.contains(&lap.tiles.class_block);
        let is_mixed = |batch: &LapBatch| {
            batch.laps().iter().any(is_wanted) && !batch.laps().iter().all(is_wanted)
        };
        (self.goal.epoch, self.goal.merge) == (goal.epoch, goal.merge)
            && goal.class_blocks.is_subset(&self.goal.class_blocks)
            && !self.stages.yet_to_begin().any(is_mixed)
    }

    pub fn epoch(&self) -> u32 {
        self.goal.epoch
    }

    pub fn totals(&self) -> &StageTotals {
        &self.totals
    }

    /// What the laps have been found to cost.
    pub fn costs(&self) -> LapCosts {
        self.timer.costs(self.layout.shape.example_blocks)
    }

    /// Whether to keep a node that has been suspected for this long, for the work that it holds.
    pub fn is_worth_waiting_for(&self, node: &NodeName, waited: Duration) -> bool {
        let mut held = self.accumulators.iter().filter(|(_, it)| it.peer.name == *node);
        held.any(|(&id, _)| self.stages.is_worth_waiting_for(id, waited))
    }

    /// The class blocks that have been saved so far.
    pub fn blocks(&self) -> impl ExactSizeIterator<Item = (u32, &SavedBlock)> {
        self.results.blocks()
    }

    pub fn has_queued_laps(&self) -> bool {
        self.stages.has_queued()
    }

    pub fn laps_in_flight(&self) -> usize {
        self.stages.laps_in_flight()
    }

    /// Whether no stage, save, combination or merge is under way.
    pub fn is_idle(&self) -> bool {
        self.stages.is_idle() && self.merges.is_idle()
    }

    /// Whether it can do no more until some of last epoch's objects can be reached again.
    pub fn is_blocked(&self, cluster: &Cluster, inputs: Inputs) -> bool {
        let lacks = |object: &Object| !cluster.replicas.has(object);
        let lacks_block = |&at: &u32| !inputs.blocks.is_ready(at, |block| !lacks(block));
        let is_done =
            self.blocks().len() == self.goal.class_blocks.len() && self.merges.result().is_some();
        self.is_idle()
            && !is_done
            && (self.goal.class_blocks.iter().any(lacks_block)
                || inputs.normalizers.iter().any(|shard| lacks(&shard.object)))
    }

    /// Frees the buffers of an idle epoch, so that another epoch can use them. Its mass and its
    /// results are kept.
    pub fn free_buffers(&mut self) {
        self.stages.drop_waiting();
    }

    /// The epoch's result, once every class block and every shard of normalizers has at least one
    /// copy.
    pub fn result(&self) -> Option<EpochResult> {
        if self.blocks().len() < self.layout.class_blocks() as usize {
            return None;
        }
        let (normalizers, loss) = self.merges.result()?;
        Some(EpochResult { blocks: self.blocks().map(|(_, it)| *it).collect(), normalizers, loss })
    }

    /// Says how many copies its results should have, so that they are repaired and not deleted.
    pub fn add_desired(&self, desired: &mut DesiredObjects, copies: u8) {
        desired
            .add(self.blocks().map(|(_, block)| &block.object), DesiredReplicas::urgently(copies));
        desired.add(self.merges.objects(), DesiredReplicas::urgently(copies));
        desired.add(self.results.part_objects(), DesiredReplicas::KEPT);
    }

    /// Collects the tasks that have ended. Failures that a retry may get past are added to
    /// `faults`. An error means that the job must fail.
    pub fn collect(
        &mut self,
        cluster: &mut Cluster,
        placement: &SlicePlacement,
        faults: &mut Vec<Fault>,
    ) -> Result<()> {
        self.stages.set_time(cluster.now);
        self.drop_removed_replicas(placement);
        self.poll_opens(cluster, faults);
        self.poll_stages(cluster, faults);
        self.poll_saves(cluster, faults);
        self.merges.poll(cluster, faults)?;
        if self.copies_lost != cluster.replicas.losses() || cluster.now >= self.next_check {
            self.copies_lost = cluster.replicas.losses();
            self.next_check = cluster.now + cluster.timeouts.repair_delay();
            self.forget_lost_results(cluster);
        }
        for slice in 0..self.cut.len() {
            self.stages.set_needs_mass(slice, self.goal.merge && !self.merges.is_merged(slice));
        }
        Ok(())
    }

    /// Drops the accumulators of the nodes that are no longer replicas.
    fn drop_removed_replicas(&mut self, placement: &SlicePlacement) {
        let gone = self.accumulators.iter().filter(|(_, it)| {
            // The failpoint goes on accepting the saves of a replica that has been fenced off.
            let is_kept = Failpoint::FencedReplicaKept.is_on()
                && self.saves.values().any(|save| save.0 == it.handle.token);
            !placement.holds(&it.peer.name, it.hold) && !is_kept
        });
        for id in Vec::from_iter(gone.map(|(&id, _)| id)) {
            self.drop_accumulator(id);
        }
    }

    /// Fences off an accumulator, and everything that relies on it. Its stages will be counted
    /// again.
    fn drop_accumulator(&mut self, id: ReplicaId) {
        let Some(accumulator) = self.accumulators.remove(&id) else { return };
        self.saves.retain(|_, (replica, _)| *replica != id);
        self.combining.retain(|_, combining| combining.replica != id);
        accumulator.capacity.run.slices(self.cut.len()).for_each(|slice| self.merges.cancel(slice));
        let (job, stages) = (self.job, self.stages.remove_replica(id));
        if stages > 0 {
            let node = &accumulator.peer.name;
            tracing::warn!("job {job}: running {stages} stages again, whose mass {node} had");
        }
    }

    fn poll_opens(&mut self, cluster: &Cluster, faults: &mut Vec<Fault>) {
        self.accumulators.retain(|&id, accumulator| {
            if accumulator.is_open {
                return true;
            }
            match cluster.tasks.poll(&accumulator.handle) {
                Ok(None) => {}
                Ok(Some(())) => {
                    accumulator.is_open = true;
                    self.stages.add_replica(id, accumulator.capacity);
                }
                Err(fault) => {
                    faults.push(fault);
                    return false;
                }
            }
            true
        });
    }

    fn poll_stages(&mut self, cluster: &Cluster, faults: &mut Vec<Fault>) {
        let polls = self
            .stages
            .running()
            .map(|(batch, replica, handle)| (batch, replica, cluster.tasks.poll(handle)));
        let ended = Vec::from_iter(
            polls.filter_map(|(batch, replica, poll)| Some((batch, replica, poll.transpose()?))),
        );
        let mut unusable = BTreeSet::new();
        for (batch, replica, outcome) in ended {
            let Accumulator { peer: Peer { name: node, .. }, speed, .. } =
                &self.accumulators[&replica];
            match outcome {
                Ok(StageEnd::Ran { bytes, seconds }) => {
                    let steps = self.stages.steps_of(batch);
                    let laps = self.stages.batches()[batch].tiles_of(steps, &self.cut);
                    self.totals.add_stage(node, &laps, bytes, seconds);
                    self.timer.add_stage(&laps, f64::from(seconds) * speed);
                    self.stages.finished(batch, bytes);
                }
                Ok(StageEnd::NotStarted(failure)) => {
                    faults.push(Fault { node: node.clone(), failure });
                    self.stages.not_started(batch);
                }
                // The accumulator may have some of the stage's mass, so none of it can be used.
                Err(fault) => {
                    faults.push(fault);
                    unusable.insert(replica);
                }
            }
        }
        unusable.into_iter().for_each(|replica| self.drop_accumulator(replica));
    }

    fn poll_saves(&mut self, cluster: &Cluster, faults: &mut Vec<Fault>) {
        let until = cluster.now + cluster.timeouts.heartbeat();
        self.saves.retain(|&batch, (replica, handle)| {
            match cluster.tasks.poll(handle) {
                Ok(Some(objects)) => {
                    let writer =
                        Writer { task: handle.token, hold: self.accumulators[replica].hold };
                    self.results.add_batch(&self.stages.batches()[batch], &objects, writer);
                    let unreported = objects.iter().filter(|it| !cluster.replicas.has(it));
                    self.results.await_copies(unreported, until);
                    self.stages.saved(batch);
                }
                Ok(None) => return true,
                Err(fault) => faults.push(fault),
            }
            false
        });
        self.combining.retain(|&class_block, Combining { handle, replica }| {
            match cluster.tasks.poll(handle) {
                Ok(Some(object)) => {
                    let writer =
                        Writer { task: handle.token, hold: self.accumulators[replica].hold };
                    self.results.add_block(class_block, object, writer);
                    let unreported = Some(&object).filter(|it| !cluster.replicas.has(it));
                    self.results.await_copies(unreported.into_iter(), until);
                }
                Ok(None) => return true,
                Err(fault) => faults.push(fault),
            }
            self.stages.release(*replica, self.layout.combine_bytes(class_block));
            false
        });
    }

    /// Forgets the results that have no copy on any node that is up. Running their laps again is
    /// quicker than waiting for a node that may not return.
    fn forget_lost_results(&mut self, cluster: &Cluster) {
        self.results.retain(cluster.now, |object| cluster.replicas.has(object));
        self.merges.forget_lost(cluster);
        for batch in 0..self.stages.batches().len() {
            let lacks = self.results.lacks(&self.stages.batches()[batch]);
            self.stages.set_needs_result(batch, lacks);
        }
    }

    /// Gives the replicas all the work that they should have now.
    pub fn dispatch(&mut self, cluster: &mut Cluster, placement: &SlicePlacement, inputs: Inputs) {
        self.drop_removed_replicas(placement);
        self.open_accumulators(cluster, placement, inputs);
        self.update_health(cluster, placement);
        self.start_saves(cluster, inputs);
        self.start_combining(cluster, inputs);
        self.start_stages(cluster, inputs);
        if self.goal.merge {
            self.start_merges(cluster, placement, inputs);
        }
    }

    /// Tells the queue how fast each replica is now, and which replicas are still to be added.
    fn update_health(&mut self, cluster: &Cluster, placement: &SlicePlacement) {
        self.stages.set_time(cluster.now);
        let opening = self.accumulators.values().filter(|it| !it.is_open);
        let opening = opening.map(|it| (it.capacity.run, it.capacity.threads));
        self.stages.set_expected(opening, placement.threads());
        for (&id, accumulator) in &mut self.accumulators {
            let node = &accumulator.peer.name;
            let throughput = placement.throughput_of(node);
            accumulator.speed = throughput.speed;
            let is_suspected = cluster.members.get(node).is_none_or(|member| member.is_suspected());
            let health = if is_suspected { Health::Suspected } else { Health::Working(throughput) };
            self.stages.set_health(id, health);
        }
    }

    /// Like [`Self::dispatch`], but starts only saves, so that the epoch becomes idle.
    pub fn wind_down(&mut self, cluster: &mut Cluster, placement: &SlicePlacement, inputs: Inputs) {
        self.drop_removed_replicas(placement);
        self.start_saves(cluster, inputs);
    }

    /// Has each replica that has loaded its slices open this epoch, once its normalizers can be
    /// read.
    fn open_accumulators(
        &mut self,
        cluster: &mut Cluster,
        placement: &SlicePlacement,
        inputs: Inputs,
    ) {
        if placement.loaded().count() == self.accumulators.len() {
            return;
        }
        let opened = BTreeSet::from_iter(self.accumulators.values().map(|it| it.hold));
        for replica in placement.loaded().filter(|replica| !opened.contains(&replica.token)) {
            let Some(run) = self.slices_of(replica.run, replica.slice_budget) else { continue };
            let is_needed =
                |shard: &&NormalizerShard| replica.run.intersect(shard.blocks.clone()).count() > 0;
            let normalizers = cluster.locate_shards(inputs.normalizers.iter().filter(is_needed));
            if normalizers.iter().any(|shard| !cluster.can_read(&shard.object.object)) {
                continue;
            }
            let open = Open { hold: replica.token, epoch: self.goal.epoch, normalizers };
            let handle = cluster.start(&replica.peer.name, open, 0);
            let SliceBudget { threads, window, buffer_bytes, .. } = replica.slice_budget;
            let accumulator = Accumulator {
                peer: replica.peer.clone(),
                hold: replica.token,
                run: replica.run,
                capacity: Capacity { run, threads, window, buffer_bytes },
                handle,
                is_open: false,
                speed: 1.0,
            };
            self.accumulators.insert(accumulator.handle.token, accumulator);
        }
    }

    fn start_stages(&mut self, cluster: &mut Cluster, inputs: Inputs) {
        let start_block = |lap: &Lap| inputs.blocks.get(lap.tiles.class_block);
        let (accumulators, cut) = (&self.accumulators, &self.cut);
        let can_begin = |cluster: &Cluster, batch: &LapBatch| {
            let can_read = |object: &Object| cluster.can_read(object);
            batch.laps().iter().all(|lap| inputs.blocks.is_ready(lap.tiles.class_block, can_read))
        };
        let start = |cluster: &mut Cluster, assignment: Assignment<TaskHandle<Stage>>| {
            let Assignment { batch, steps, replica, counts, capacity_bytes, priority, input } =
                assignment;
            let input = match input {
                Some(output) => StageInput::Output {
                    from: accumulators[&output.replica].peer.clone(),
                    stage: output.task.token,
                },
                None if matches!(inputs.blocks, StartBlocks::Initial) => StageInput::Initial,
                None => {
                    let objects = batch.laps().iter().filter_map(start_block);
                    StageInput::Stored(cluster.locate_together(objects))
                }
            };
            let laps = batch.tiles_of(steps, cut);
            let task =
                Stage { accumulator: replica, laps, counts, capacity_bytes, priority, input };
            cluster.start(&accumulators[&replica].peer.name, task, 0)
        };
        self.stages.dispatch(cluster, can_begin, start);
    }

    /// Has each batch that has run its last stage saved. A part of a split lap gets one scratch
    /// copy, because it is needed only until it is combined.
    fn start_saves(&mut self, cluster: &mut Cluster, inputs: Inputs) {
        for (index, output) in self.stages.saving() {
            if self.saves.contains_key(&index) {
                continue;
            }
            let node = &self.accumulators[&output.replica].peer.name;
            let batch = &self.stages.batches()[index];
            let (copies, durability) = match batch.is_part() {
                true => (1, Durability::Scratch),
                false => (inputs.disk_replicas + inputs.spare_copies, Durability::Fsynced),
            };
            let to = cluster.destinations(node, &batch.share_out(output.bytes), copies, durability);
            let handle = cluster.start(node, Save { stage: output.task.token, to }, 0);
            self.saves.insert(index, (output.replica, handle));
        }
    }

    /// Has each split lap combined once all its parts are saved, and some replica has room for it.
    fn start_combining(&mut self, cluster: &mut Cluster, inputs: Inputs) {
        for (class_block, parts) in self.results.parts() {
            let layout = self.layout.block(class_block);
            let start = inputs.blocks.get(class_block);
            if parts.len() < layout.parts as usize
                || self.combining.contains_key(&class_block)
                || !inputs.blocks.is_ready(class_block, |start| cluster.can_read(start))
                || !parts.values().all(|part| cluster.can_read(part))
            {
                continue;
            }
            let Some(replica) = self.stages.reserve(self.layout.combine_bytes(class_block)) else {
                continue;
            };
            let Accumulator { peer, hold, .. } = &self.accumulators[&replica];
            let bytes = parts.values().map(|part| part.bytes).max().unwrap_or(0);
            let copies = inputs.disk_replicas + inputs.spare_copies;
            let combine = Combine {
                hold: *hold,
                class_block,
                start: start.map(|object| cluster.locate(object)),
                parts: parts.values().map(|&part| cluster.locate(part)).collect(),
                to: cluster.destination(&peer.name, bytes, copies, Durability::Fsynced),
            };
            let handle = cluster.start(&peer.name, combine, 0);
            self.combining.insert(class_block, Combining { handle, replica });
        }
    }

    /// Has each slice merged once all its steps are counted, and none of its replicas is suspected.
    fn start_merges(&mut self, cluster: &mut Cluster, placement: &SlicePlacement, inputs: Inputs) {
        let shape = self.layout.shape;
        let block_bytes =
            shape.rows.div_ceil(shape.example_blocks.into()) * size_of::<Normalizer>() as u64;
        for slice in 0..self.cut.len() {
            if !self.stages.is_counted(slice) || !self.merges.has_gaps(slice) {
                continue;
            }
            let replicas = self
                .accumulators
                .values()
                .filter(|it| it.is_open && it.run.contains(self.cut[slice].start));
            if replicas.clone().any(|it| cluster.members[&it.peer.name].is_suspected()) {
                continue;
            }
            let source = |it: &Accumulator| (it.peer.clone(), it.handle.token);
            let sources = Vec::from_iter(replicas.clone().map(source));
            // The commit waits for the slowest merge, so a straggler merges only if no other
            // replica can. To spread the work, a slice is merged by the replicas whose runs begin
            // with it, if there are any.
            let rank = |it: &Accumulator| {
                (placement.is_straggler(&it.peer.name), it.capacity.run.first != slice)
            };
            let best = replicas.clone().map(rank).min();
            let mergers = Vec::from_iter(replicas.filter(|it| Some(rank(it)) == best).map(source));
            self.log.merging(slice);
            let mut turn = cluster.next_turn();
            let bytes = block_bytes * self.cut[slice].len() as u64 / mergers.len() as u64;
            let merges_each =
                (bytes / LEAST_MERGED_BYTES).clamp(1, MAX_MERGES_PER_REPLICA) as usize;
            self.merges.start(slice, merges_each * mergers.len(), |blocks| {
                turn += 1;
                let (peer, accumulator) = &mergers[turn % mergers.len()];
                let bytes = block_bytes * blocks.len() as u64;
                // The node before this one on the hash ring usually holds the slice too. If it
                // stores the second copy, it need not fetch the normalizers when the next epoch
                // opens.
                let before = cluster.members.predecessor(&peer.name);
                let near =
                    sources.iter().map(|(peer, _)| &peer.name).find(|&it| Some(it) == before);
                let near = near.filter(|it| !placement.is_straggler(it)).unwrap_or(&peer.name);
                let to = cluster.fixed_destination(near, bytes, inputs.disk_replicas);
                let merge =
                    Merge { accumulator: *accumulator, blocks, sources: sources.clone(), to };
                cluster.start(&peer.name, merge, 0)
            });
        }
    }
}
