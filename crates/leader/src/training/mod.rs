//! Trains one job on the cluster: keeps its slices on nodes, runs its epochs and commits them.
//!
//! | Module | What it does |
//! |---|---|
//! | [`choice`] | Asks the planner which nodes the job should use |
//! | [`rebalancing`] | Drops slow nodes and takes in new ones, without waiting for the epoch to end |
//! | [`paging`] | Has slices read from disk while the nodes cannot hold them |
//! | [`guest`] | Places a short job beside other jobs |
//! | [`placement`] | Knows which nodes hold each slice, and has them load it |
//! | [`epoch`] | Runs one epoch on those nodes. It shows why that counts all mass once and cannot deadlock |
//! | [`remakes`] | Has lost normalizers cut into the shards that their epoch's record lists |
//! | [`costs`], [`stopwatch`] | Measure the laps and the epoch, for the planner and the job's status |
//!
//! Two terms are used throughout. The **cut** is the list of the slices, each as a range of example
//! blocks. A **usual thread** is one of the median speed among the job's nodes. Work is measured
//! in the time that it takes on such a thread, so that it does not depend on where it was run.

mod choice;
mod costs;
mod cut_backoff;
mod epoch;
mod guest;
mod paging;
mod placement;
mod rebalancing;
mod remakes;
mod stopwatch;

use std::{collections::BTreeSet, time::Duration};

use rotamax_algorithm::{Config, fingerprint};
use rotamax_base::{Digest, Error, Result};
use rotamax_planner::{Footprint, measured_workload};
use rotamax_wire::{
    EpochView, JobId, NodeName, Object, SavedBlock, SliceView, Submission,
    record::{BLOCKS_PER_PAGE, DataRecord, JobKey, Key, Progress},
};

pub(crate) use self::rebalancing::is_crawling;
use self::{
    costs::LapCosts,
    cut_backoff::CutBackoff,
    epoch::{EpochDriver, EpochResult, Fence},
    placement::{SliceData, SlicePlacement},
    rebalancing::Rebalancing,
    remakes::Remakes,
    stopwatch::Stopwatch,
};
use super::{
    cluster::Cluster,
    committed_epochs::{Committed, CommittedEpochs, Goal, Inputs},
    fault_streak::FaultStreak,
    repair::{DesiredObjects, DesiredReplicas},
    retries::RetryLimit,
    tasks::Fault,
    write_log::put,
};

/// The nodes that the queue lets a job have, besides those that it holds.
pub(crate) struct Offer {
    /// Nodes that hold no job's slices.
    pub free: Vec<NodeName>,
    /// Other free nodes, which are to be used only if the job cannot run, or hold a second copy, without them.
    pub last_resort: Vec<NodeName>,
    /// The most nodes that the job should have in all.
    pub share: usize,
    /// Whether another job has fewer nodes than its share. If so, this one must not keep more than
    /// its own share.
    pub others_are_short: bool,
}

/// Some laps of one epoch that are to be run. It has a driver once there are nodes to run them on.
struct Pass {
    goal: Goal,
    driver: Option<EpochDriver>,
}

/// A job that has laps to run: those of its next epoch, or those that rebuild something lost.
///
/// Whenever something has happened, the leader calls [`Self::collect`], [`Self::commit`],
/// [`Self::use_nodes`] and [`Self::dispatch`], in that order. It calls [`Self::review`] a few times
/// a second.
pub(super) struct Training {
    job: JobId,
    config: Config,
    data: DataRecord,
    /// The numbers of the example blocks whose objects in `data` have been replaced by stand-ins.
    stand_ins: Vec<u32>,
    /// The numbers of the missing example blocks that no node can save again from its memory.
    beyond_rescue: BTreeSet<u32>,
    /// Whether the data can be read again from files.
    has_files: bool,
    schedule: Object,
    footprint: Footprint,
    /// While `footprint` is [paged](paging), the one that has all the data in memory.
    whole_footprint: Option<Footprint>,
    /// The value of `--replicas-per-slice`, if it was given.
    replicas_per_slice: Option<u32>,
    placement: SlicePlacement,
    /// Where ingest has stored the example blocks, if that is known and matters, until the first cut is made.
    homes: Vec<NodeName>,
    /// The job's next epoch, unless it has run them all.
    forward: Option<Pass>,
    /// Laps of a committed epoch, which are run again to rebuild what is lost of it. They go before
    /// the next epoch.
    replay: Option<Pass>,
    remakes: Remakes,
    stopwatch: Stopwatch,
    costs: LapCosts,
    /// How many nodes are worth having, and how many were up when that was worked out.
    useful_nodes: Option<(usize, usize)>,
    /// Whether an epoch has just been committed, so that the placement can be changed without
    /// losing work.
    is_between_epochs: bool,
    /// Whether it has committed an epoch, and the next has not had a driver yet.
    is_unplanned: bool,
    /// Whether class blocks are saved on one more machine than a commit needs. An epoch stops if
    /// every copy of a block is cut off, and with two copies that is likely whenever a few nodes
    /// fail together.
    has_spare_copies: bool,
    /// The nodes that have the next epoch from an earlier leader, until that epoch has a driver.
    to_adopt: BTreeSet<NodeName>,
    /// No task is started before this time, after a fault that an immediate retry would meet again.
    backoff_until: Duration,
    /// Whether nothing has been dispatched since the backoff began. Further faults do not prolong it, or
    /// replicas that kept reporting a fault would never get the plan that mends it.
    is_backing_off: bool,
    cut_backoff: CutBackoff,
    rebalancing: Rebalancing,
    /// When it first became a [`guest`], if it has.
    guest_since: Option<Duration>,
    /// The latest fault since a lap was last saved, for the job's status.
    faults: FaultStreak,
    retries: RetryLimit,
}

impl Training {
    pub fn new(
        job: JobId,
        submission: &Submission,
        data: DataRecord,
        has_files: bool,
        schedule: Object,
        footprint: Footprint,
    ) -> Self {
        Self {
            job,
            config: submission.config.with_epochs_for(data.shape),
            data,
            stand_ins: Vec::new(),
            beyond_rescue: BTreeSet::new(),
            has_files,
            schedule,
            costs: LapCosts::estimated(footprint.layout()),
            placement: SlicePlacement::new(job, footprint.example_blocks()),
            footprint,
            whole_footprint: None,
            replicas_per_slice: submission.replicas_per_slice,
            homes: Vec::new(),
            forward: None,
            replay: None,
            remakes: Remakes::default(),
            stopwatch: Stopwatch::default(),
            useful_nodes: None,
            is_between_epochs: false,
            is_unplanned: false,
            has_spare_copies: false,
            to_adopt: BTreeSet::new(),
            is_backing_off: false,
            backoff_until: Duration::ZERO,
            cut_backoff: CutBackoff::default(),
            rebalancing: Rebalancing::default(),
            guest_since: None,
            faults: FaultStreak::default(),
            retries: RetryLimit::default(),
        }
    }

    /// See [`RetryLimit::set_admitted_memory`].
    pub fn set_admitted_memory(&mut self, bytes: u64) {
        self.retries.set_admitted_memory(bytes);
    }

    /// See [`rotamax_planner::Problem::at_home`].
    pub fn set_homes(&mut self, homes: Vec<NodeName>) {
        self.homes = homes;
    }

    pub fn job(&self) -> JobId {
        self.job
    }

    pub fn data(&self) -> &DataRecord {
        &self.data
    }

    pub fn footprint(&self) -> &Footprint {
        &self.footprint
    }

    pub fn backoff_until(&self) -> Duration {
        self.backoff_until
    }

    /// When the present epoch began. For this leader's first epoch, that is when its first lap
    /// started.
    pub fn began(&self) -> Option<Duration> {
        self.stopwatch.began()
    }

    /// Notes that a node has been working on the next epoch for `age`, perhaps under an earlier
    /// leader.
    pub fn backdate(&mut self, now: Duration, age: Duration) {
        self.stopwatch.backdate(now, age);
    }

    /// Notes nodes that have the next epoch from an earlier leader. Call it only if [`Self::can_adopt`].
    pub fn adopt_from(&mut self, nodes: BTreeSet<NodeName>) {
        self.to_adopt.extend(nodes);
    }

    /// Whether the next epoch has not begun under this leader, so that it can still adopt a node's work.
    pub fn can_adopt(&self) -> bool {
        self.forward_driver().is_none()
    }

    /// Whether some node may have results of the next epoch that this leader has yet to ask for.
    pub fn is_adopting(&self) -> bool {
        !self.to_adopt.is_empty() || self.forward_driver().is_some_and(EpochDriver::is_adopting)
    }

    /// The nodes that hold its slices.
    pub fn nodes(&self) -> impl ExactSizeIterator<Item = &NodeName> {
        self.placement.nodes()
    }

    pub fn holds(&self, node: &NodeName) -> bool {
        self.placement.run_of(node).is_some()
    }

    pub fn slices(&self) -> Vec<SliceView> {
        self.placement.view()
    }

    /// Whether every slice has a replica, so that an epoch can be run.
    pub fn is_placed(&self) -> bool {
        self.placement.is_complete()
    }

    /// The laps that are to be run first.
    fn pass(&self) -> Option<&Pass> {
        self.replay.as_ref().or(self.forward.as_ref())
    }

    fn drivers(&self) -> impl Iterator<Item = &EpochDriver> {
        self.forward.iter().chain(&self.replay).filter_map(|pass| pass.driver.as_ref())
    }

    fn forward_driver(&self) -> Option<&EpochDriver> {
        self.forward.as_ref()?.driver.as_ref()
    }

    pub fn has_laps_to_run(&self) -> bool {
        self.pass().is_some()
    }

    /// Whether it is running laps of a committed epoch again.
    pub fn is_replaying(&self) -> bool {
        self.replay.is_some()
    }

    pub fn laps_in_flight(&self) -> usize {
        self.drivers().map(EpochDriver::laps_in_flight).sum()
    }

    /// How many class blocks the epoch that is being run has saved.
    pub fn laps_done(&self) -> usize {
        self.pass().and_then(|pass| pass.driver.as_ref()).map_or(0, |driver| driver.blocks().len())
    }

    /// Whether the laps to run are those of a warm start's first epoch. They must wait for the
    /// class blocks that are made from the parent's weights.
    pub fn inherits(&self) -> bool {
        self.config.parent.is_some() && self.pass().is_some_and(|pass| pass.goal.epoch == 1)
    }

    /// The next epoch's class blocks that have been saved so far.
    pub fn next_blocks(&self) -> impl Iterator<Item = &SavedBlock> {
        self.forward_driver().into_iter().flat_map(EpochDriver::blocks).map(|(_, block)| block)
    }

    /// Whether the next epoch can go no further, because objects of the last epoch are out of
    /// reach.
    pub fn is_blocked(&self, cluster: &Cluster, committed_epochs: &CommittedEpochs) -> bool {
        self.forward_driver()
            .is_some_and(|it| it.is_blocked(cluster, committed_epochs.inputs_of(it.epoch())))
    }

    /// Sets the next epoch to run, or `None` if the job has run them all.
    pub fn set_next_epoch(&mut self, epoch: Option<u32>) {
        let all = 0..self.footprint.layout().class_blocks();
        let goal = |epoch| Goal { epoch, class_blocks: all.collect(), merge: true };
        self.forward = epoch.map(|epoch| Pass { goal: goal(epoch), driver: None });
    }

    /// Sets the laps to run again, if any. The next epoch keeps its progress in the meantime.
    pub fn rebuild(&mut self, goal: Option<Goal>) {
        let before = self.replay.take();
        let Some(goal) = goal else { return };
        let step = |goal: &Goal| (goal.epoch, goal.merge);
        if before.as_ref().is_none_or(|before| step(&before.goal) != step(&goal)) {
            let (job, count, epoch) = (self.job, goal.class_blocks.len(), goal.epoch);
            tracing::warn!("job {job}: rebuilding {count} class blocks of epoch {epoch}");
        }
        let driver = before.and_then(|before| before.driver).filter(|driver| driver.covers(&goal));
        self.replay = Some(Pass { goal, driver });
    }

    /// Does the periodic work: measures the replicas' speeds, has them sent the schedule, and adds
    /// the objects that the job needs to `desired`.
    pub fn review(
        &mut self,
        cluster: &mut Cluster,
        desired: &mut DesiredObjects,
        committed_epochs: &CommittedEpochs,
    ) {
        self.placement.measure_speeds(cluster);
        self.rebalancing.review(cluster, &self.placement);
        self.has_spare_copies = self.forward.is_some()
            && cluster.members.can_spare_a_copy(committed_epochs.disk_replicas);
        if self.has_spare_copies {
            let last = committed_epochs.epochs.last().into_iter().flat_map(|last| &last.blocks);
            desired.add(
                last.chain(self.next_blocks()).map(|block| &block.object),
                DesiredReplicas::SPARE,
            );
        }
        self.placement.spread_schedule(cluster, self.schedule);
        desired.add([&self.schedule], DesiredReplicas::KEPT);
        for driver in self.drivers() {
            driver.add_desired(cluster.now, desired, committed_epochs.copies_for(driver.epoch()));
        }
    }

    /// Gives up every node. The epoch will start again.
    pub fn release_nodes(&mut self, cluster: &mut Cluster, why: &str) {
        self.forward.iter_mut().chain(&mut self.replay).for_each(|pass| pass.driver = None);
        self.placement.clear(why);
        self.placement.record(cluster);
    }

    /// Collects the tasks that have ended, and removes the replicas that are lost. An error means
    /// that the job must fail.
    pub fn collect(
        &mut self,
        cluster: &mut Cluster,
        committed_epochs: &mut CommittedEpochs,
    ) -> Result<()> {
        let mut faults = self.placement.poll(cluster, self.schedule);
        self.placement.remove_crowded_replicas(cluster);
        self.give_up_leaving_nodes(cluster, committed_epochs);
        self.placement.remove_suspected_replicas(cluster, |node, since| {
            let mut drivers = self.forward.iter().chain(&self.replay).flat_map(|it| &it.driver);
            drivers.any(|driver| driver.is_worth_waiting_for(cluster, node, since))
        });
        let done_before = self.laps_done();
        for pass in self.forward.iter_mut().chain(&mut self.replay) {
            if let Some(driver) = &mut pass.driver {
                driver.collect(cluster, &self.placement, &mut faults)?;
            }
        }
        self.remakes.poll(cluster, &mut faults);
        if self.laps_done() > done_before {
            self.faults.end();
        }
        for fault in &faults {
            self.note_fault(cluster, fault);
            self.retries.record_failure(cluster, fault)?;
        }
        self.check_replay(cluster, committed_epochs)
    }

    /// See [`FaultStreak::stalls`].
    pub fn keeps_failing(&self, cluster: &Cluster) -> bool {
        self.faults.stalls(cluster)
    }

    /// Backs off after a fault. A node that seems to have a bad link also loses its slices, or the
    /// same transfer would fail again.
    fn note_fault(&mut self, cluster: &mut Cluster, fault: &Fault) {
        let Fault { node, failure } = fault;
        let why = format!("{node}: {}", failure.error);
        tracing::debug!("job {}: a task failed on {why}", self.job);
        if let Some(suspect) =
            cluster.members.blame(&fault.node, &fault.failure).filter(|_| failure.peer.is_some())
        {
            self.placement.remove(&suspect, &why);
        }
        // It has tried every holder of the input. Whichever end is to blame, it can do nothing without that.
        let is_cut_off = |peer| cluster.members.has_broken_link(node, peer);
        if failure.input.is_some() && failure.peer.as_ref().is_some_and(is_cut_off) {
            cluster.members.quarantine(node);
            self.placement.remove(node, &why);
        }
        // It may have failed to read a window, from the disks that it was told of when it loaded.
        let is_data =
            |input: &Digest| self.data.example_blocks.iter().any(|it| it.digest == *input);
        if self.placement.is_paged(node) && failure.input.as_deref().is_some_and(is_data) {
            self.placement.remove(node, &why);
        }
        failure.input.iter().for_each(|input| self.note_not_cached(cluster, node, **input));
        if cluster.members.is_up(node) && !std::mem::replace(&mut self.is_backing_off, true) {
            self.backoff_until = cluster.now + cluster.timeouts.heartbeat() / 8;
        }
        self.faults.add(cluster, why);
    }

    /// Has the nodes load this [stand-in](rotamax_wire::record::StandIns) in place of an example block.
    pub fn use_stand_in(&mut self, number: u32, stand_in: Object) {
        self.data.example_blocks[number as usize] = stand_in;
        self.stand_ins.retain(|&it| it != number);
        self.stand_ins.push(number);
    }

    /// Notes the missing example blocks that each node has been asked to save again, and has said that it lacks.
    pub fn set_beyond_rescue(&mut self, numbers: BTreeSet<u32>) {
        self.beyond_rescue = numbers;
    }

    /// Stops counting on caches for an example block that `loader` could get from nowhere. A node keeps
    /// a slice that it no longer holds only until it needs the memory, and does not report that. The
    /// other nodes may only have been out of the loader's reach, so they count until they have been asked.
    fn note_not_cached(&self, cluster: &mut Cluster, loader: &NodeName, input: Digest) {
        for (block, object) in (0..).zip(&self.data.example_blocks) {
            if object.digest != input || cluster.replicas.has(object) {
                continue;
            }
            let is_gone = cluster.is_missing(object) && self.beyond_rescue.contains(&block);
            let cached = cluster.members.iter().filter(|member| {
                member.slice_of(self.schedule).is_some_and(|run| run.contains(block))
                    && (member.name() == loader || (is_gone && !self.holds(member.name())))
            });
            for node in Vec::from_iter(cached.map(|member| member.name().clone())) {
                cluster.members.set_slice(&node, self.schedule, None);
            }
        }
    }

    /// Checks that rebuilt class blocks are the ones that were committed. Those of an epoch whose list
    /// has been dropped are remembered, and the laps that start from them are checked. Once the
    /// whole epoch has been run, its lost shards of normalizers are made from the new ones.
    fn check_replay(
        &mut self,
        cluster: &mut Cluster,
        committed_epochs: &mut CommittedEpochs,
    ) -> Result<()> {
        let Some(driver) = self.replay.as_ref().and_then(|pass| pass.driver.as_ref()) else {
            return Ok(());
        };
        let epoch = driver.epoch();
        let committed = &mut committed_epochs.epochs[epoch as usize - 1];
        if !committed.is_listed() {
            committed.rebuilt.extend(driver.blocks().map(|(at, it)| (at, it.object)));
        }
        let differs = |(at, it): &(u32, &SavedBlock)| {
            committed.blocks.get(*at as usize).is_some_and(|listed| listed.object != it.object)
        };
        if let Some((wrong, _)) = driver.blocks().find(differs) {
            return Err(Error::damaged(format!(
                "class block {wrong} of epoch {epoch} was lost, and came out different when it was \
                 rebuilt"
            )));
        }
        let Some(EpochResult { blocks, normalizers, .. }) = driver.result() else { return Ok(()) };
        if !committed.is_listed() && self.fingerprint(&blocks) != committed.view.fingerprint {
            return Err(Error::damaged(format!(
                "the normalizers of epoch {epoch} were lost, and its weights came out different \
                 when it was run again"
            )));
        }
        if cluster.now >= self.backoff_until {
            self.remakes.start(cluster, &committed.normalizers, &normalizers);
        }
        Ok(())
    }

    fn fingerprint(&self, blocks: &[SavedBlock]) -> Digest {
        let digests = Vec::from_iter(blocks.iter().map(|it| it.object.digest));
        fingerprint(Some(self.data.catalogue_digest), &digests)
    }

    /// Whether the epoch in progress has made all that [`Self::commit`] would record.
    pub fn has_all_results(&self) -> bool {
        let driver = self.forward.as_ref().and_then(|pass| pass.driver.as_ref());
        driver.is_some_and(|it| it.result().is_some())
    }

    /// Commits the next epoch if it is ready, and returns whether it was.
    ///
    /// This keeps the promise that a committed epoch is saved. Every object of the epoch must be
    /// fsynced on enough machines, as their nodes have reported in their present sessions. Only
    /// then is the job's committed epoch raised, in one transaction with the epoch's record.
    pub fn commit(
        &mut self,
        cluster: &mut Cluster,
        committed_epochs: &mut CommittedEpochs,
        progress: &mut Progress,
    ) -> bool {
        let Some(driver) = self.forward.as_ref().and_then(|pass| pass.driver.as_ref()) else {
            return false;
        };
        let Some(EpochResult { blocks, normalizers, loss }) = driver.result() else { return false };
        let objects = normalizers.iter().map(|shard| &shard.object);
        let mut objects = objects.chain(blocks.iter().map(|block| &block.object));
        if !cluster.members.is_settled()
            || !objects
                .all(|object| cluster.replicas.is_saved(object, committed_epochs.disk_replicas))
        {
            return false;
        }
        let epoch = driver.epoch();
        assert_eq!(epoch, progress.committed_epoch + 1, "epochs are committed in order");
        let threads = self.placement.threads();
        let totals = driver.totals();
        let (seconds, time) = self.stopwatch.finish_epoch(cluster.now, &totals, threads);
        self.costs = driver.costs();
        let (layout, stage_seconds) = (self.footprint.layout(), self.costs.epoch_seconds());
        let work =
            measured_workload(layout, stage_seconds, totals.model_bytes, totals.stages_in_a_lap);
        let fingerprint = self.fingerprint(&blocks);
        let view = EpochView {
            epoch,
            seconds,
            loss: loss.mean(self.data.shape.rows),
            fingerprint,
            time,
            work,
        };
        progress.committed_epoch = epoch;
        let bytes = blocks.iter().map(|block| block.object.bytes).sum();
        progress.largest_epoch_bytes = progress.largest_epoch_bytes.max(bytes);

        let committed = Committed::new(view, blocks, normalizers);
        self.record(cluster, &committed, progress);
        committed_epochs.epochs.push(committed);
        self.retries.reset();
        self.is_unplanned = true;
        (self.is_between_epochs, self.useful_nodes) = (true, None);
        self.faults.end();
        true
    }

    /// Writes an epoch's records. The lists of class blocks may not fit in one transaction, so they
    /// go first. A leader ignores them unless the transaction that commits the epoch has followed.
    fn record(&self, cluster: &mut Cluster, committed: &Committed, progress: &Progress) {
        let Committed { view, blocks, normalizers, .. } = committed;
        let (job, epoch) = (self.job, view.epoch);
        for (page, blocks) in blocks.chunks(BLOCKS_PER_PAGE).enumerate() {
            cluster.log.put(Key::Job(job, JobKey::Blocks(epoch, page as u32)), &blocks.to_vec());
        }
        cluster.log.atomically(vec![
            put(Key::Job(job, JobKey::Normalizers(epoch)), normalizers),
            put(Key::Job(job, JobKey::Epoch(epoch)), view),
            put(Key::Job(job, JobKey::Progress), progress),
        ]);
        let fingerprint = view.fingerprint.short();
        cluster.log.announce(format!("job {job}: committed epoch {epoch}, {fingerprint}"));
    }

    /// Gives the replicas all the work that they should have now. An error means that the job must fail.
    pub fn dispatch(
        &mut self,
        cluster: &mut Cluster,
        committed_epochs: &CommittedEpochs,
        progress: &mut Progress,
    ) -> Result<()> {
        self.placement.record(cluster);
        if cluster.now < self.backoff_until
            || (self.inherits() && committed_epochs.inherited.is_empty())
        {
            return Ok(());
        }
        self.is_backing_off = false;
        let slice_data = SliceData {
            footprint: &self.footprint,
            schedule: self.schedule,
            example_blocks: &self.data.example_blocks,
            is_irreplaceable: !self.has_files,
            stand_ins: &self.stand_ins,
        };
        self.placement.start_loads(cluster, slice_data);
        // A replay shares the replicas' buffers with the next epoch, so that epoch first comes to a
        // stop.
        if self.replay.is_some()
            && let Some(forward) = self.forward.as_mut().and_then(|pass| pass.driver.as_mut())
        {
            forward.stop(cluster, &self.placement, committed_epochs.inputs_of(forward.epoch()));
            if !forward.has_stopped() {
                return Ok(());
            }
        }
        let is_forward = self.replay.is_none();
        let Some(pass) = self.replay.as_mut().or(self.forward.as_mut()) else { return Ok(()) };
        if pass.driver.is_none() && self.placement.is_complete() {
            let (goal, layout) = ((self.job, pass.goal.clone()), self.footprint.layout().clone());
            let to_adopt =
                if is_forward { std::mem::take(&mut self.to_adopt) } else { BTreeSet::new() };
            pass.driver = Some(EpochDriver::new(
                cluster,
                goal,
                layout,
                &self.costs,
                &self.placement,
                to_adopt,
                Fence::new(progress, std::mem::take(&mut self.is_unplanned) && is_forward),
            ));
        }
        if let Some(driver) = &mut pass.driver {
            let is_new = driver.epoch() > committed_epochs.last_epoch();
            let spare_copies = u8::from(self.has_spare_copies && is_new);
            let inputs = Inputs { spare_copies, ..committed_epochs.inputs_of(driver.epoch()) };
            driver.dispatch(cluster, &self.placement, inputs, progress)?;
            self.stopwatch.observe(
                cluster.now,
                driver.has_queued_laps(),
                driver.laps_in_flight() > 0,
            );
        }
        Ok(())
    }

    /// What holds up a job that has nodes, if anything does, in words that follow "waiting for".
    pub fn waiting_for(
        &self,
        cluster: &Cluster,
        committed_epochs: &CommittedEpochs,
    ) -> Option<String> {
        if let Some(Pass { goal, .. }) = &self.replay {
            let (count, epoch) = (goal.class_blocks.len(), goal.epoch);
            let fault = self.faults.last().map(|it| format!(", after a fault on {it}"));
            return Some(format!(
                "{count} class blocks of epoch {epoch} to be rebuilt, because copies were lost{}",
                fault.unwrap_or_default()
            ));
        }
        if self.drivers().any(|driver| !driver.is_idle()) && self.faults.last().is_none() {
            return None;
        }
        let hosts: BTreeSet<&str> =
            cluster.members.staying().map(|member| member.spec.host.as_str()).collect();
        if hosts.len() < usize::from(committed_epochs.disk_replicas) {
            return Some(format!(
                "more nodes: a commit needs copies on {} machines{}",
                committed_epochs.disk_replicas,
                cluster.members.note_on_those_down()
            ));
        }
        if self.is_blocked(cluster, committed_epochs) {
            return Some(
                "part of the last epoch, of which every copy is on a node that is down".into(),
            );
        }
        let retry =
            self.faults.last().map(|fault| format!("another try, after a fault on {fault}"));
        retry.or_else(|| {
            // Objects have too few copies for a while after any node dies. Only a shortage that
            // outlasts the repairs shows a lack of capacity.
            let is_overdue = |short_for| short_for > 3 * cluster.timeouts.repair_delay();
            let uncommitted = self.laps_done() == self.footprint.layout().class_blocks() as usize
                && cluster.replicas.shortages().any(is_overdue);
            uncommitted.then(|| "capacity for every copy of the epoch, to commit it".to_owned())
        })
    }
}
