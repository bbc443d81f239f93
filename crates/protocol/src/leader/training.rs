//! A job's rings at work: accepting their batches, and committing epochs.

use std::time::Duration;

use rotamax_algorithm::{Config, fingerprint};
use rotamax_base::{Error, Result};

use super::{
    cluster::Cluster,
    history::{Committed, History},
    log::put,
    pass::{Goal, Pass},
    ring::{News, Ring, Sealed},
    stopwatch::Stopwatch,
    tickets::Fault,
    trial::Trials,
    upkeep::{Want, Wanted},
};
use crate::{
    EpochView, JobId, Object, SavedBlock, Submission,
    plan::Footprint,
    record::{BLOCKS_PER_PAGE, DataRecord, JobKey, Key, Progress},
};

pub(super) struct Training {
    pub job: JobId,
    pub config: Config,
    pub data: DataRecord,
    pub footprint: Footprint,
    pub ring_limit: Option<u32>,
    pub trials: Trials,
    pub rings: Vec<Ring>,
    /// The next epoch's. Its accepted batches are in etcd.
    pub forward: Option<Pass>,
    /// A committed epoch's, to rebuild what is lost. It goes first.
    replay: Option<Pass>,
    pub stopwatch: Stopwatch,
    /// An epoch has just been committed, so the rings are idle and cheap to change.
    pub at_boundary: bool,
    /// After a fault that a retry may meet again, nothing new starts until then.
    pub resting_until: Duration,
    pub last_fault: Option<String>,
    /// By faults, in the last epoch and in this one.
    pub rings_broken: [usize; 2],
}

impl Training {
    pub fn new(
        job: JobId,
        submission: &Submission,
        data: DataRecord,
        footprint: Footprint,
    ) -> Self {
        Self {
            job,
            config: submission.config.clone(),
            data,
            footprint,
            ring_limit: submission.rings,
            trials: Trials::NotBegun,
            rings: Vec::new(),
            forward: None,
            replay: None,
            stopwatch: Stopwatch::default(),
            at_boundary: false,
            resting_until: Duration::ZERO,
            last_fault: None,
            rings_broken: [0; 2],
        }
    }

    fn key(&self, key: JobKey) -> Key {
        Key::Job(self.job, key)
    }

    pub fn has_begun(&self) -> bool {
        self.stopwatch.began.is_some()
    }

    /// The pass that the rings are working on.
    pub fn pass(&self) -> Option<&Pass> {
        self.replay.as_ref().or(self.forward.as_ref())
    }

    /// The laps to run are a warm start's first, which must not begin from blank weights.
    pub fn inherits(&self) -> bool {
        self.config.parent.is_some() && self.pass().is_some_and(|pass| pass.goal.epoch == 1)
    }

    pub fn rebuilding(&self) -> Option<&Goal> {
        self.replay.as_ref().map(|replay| &replay.goal)
    }

    pub fn aim_at(&mut self, epoch: Option<u32>) {
        let layout = self.footprint.layout;
        let goal =
            |epoch| Goal { epoch, class_blocks: (0..layout.class_blocks).collect(), merge: true };
        self.forward = epoch.map(|epoch| Pass::new(goal(epoch), layout));
    }

    pub fn rebuild(&mut self, goal: Option<Goal>) {
        let stage = |goal: &Goal| (goal.epoch, goal.merge);
        if goal.as_ref().map(stage) != self.rebuilding().map(stage) {
            if let Some(Goal { epoch, class_blocks, .. }) = &goal {
                tracing::warn!(
                    "job {}: rebuilding {} class blocks of epoch {epoch}",
                    self.job,
                    class_blocks.len()
                );
            }
            self.replay = goal.map(|goal| Pass::new(goal, self.footprint.layout));
            self.rings.iter_mut().for_each(|ring| ring.batches.clear());
            self.forward.iter_mut().for_each(|forward| forward.stale = true);
        } else if let Some((replay, goal)) = self.replay.as_mut().zip(goal) {
            replay.stale |= replay.goal != goal;
            replay.goal = goal;
        }
    }

    /// The next epoch's class blocks that have been saved, accepted or not.
    pub fn next_blocks(&self) -> impl Iterator<Item = &SavedBlock> {
        let accepted = self.forward.iter().flat_map(Pass::laps).map(|(_, block)| block);
        accepted.chain(self.unaccepted_blocks().filter(|_| self.replay.is_none()))
    }

    fn unaccepted_blocks(&self) -> impl Iterator<Item = &SavedBlock> {
        self.rings.iter().flat_map(|ring| &ring.batches).flat_map(|batch| batch.finished.values())
    }

    pub fn want(&self, wanted: &mut Wanted, history: &History) {
        wanted.add([&self.data.stats], Want::KEPT);
        let copies = |pass: &Pass| history.copies_for(pass.goal.epoch);
        for pass in self.forward.iter().chain(&self.replay) {
            pass.want(wanted, copies(pass), history.replicas);
        }
        let want = Want::urgently(self.pass().map_or(history.replicas, copies));
        wanted.add(self.unaccepted_blocks().map(|block| &block.object), want);
    }

    /// Fences a ring off. Its open batches go back in the queue.
    pub fn dissolve(&mut self, cluster: &mut Cluster, index: usize, why: &str) {
        let generation = self.rings.remove(index).generation.ticket;
        cluster.log.delete(self.key(JobKey::Ring(generation)));
        cluster.log.announce(format!("job {}: fenced generation {generation}: {why}", self.job));
        self.forward.iter_mut().chain(&mut self.replay).for_each(|pass| pass.stale = true);
    }

    pub fn end(mut self, cluster: &mut Cluster) {
        while !self.rings.is_empty() {
            self.dissolve(cluster, 0, "the job has no more laps to run");
        }
        for &batch in self.forward.iter().flat_map(|forward| forward.accepted.keys()) {
            cluster.log.delete(self.key(JobKey::Batch(batch)));
        }
    }

    fn note_fault(&mut self, cluster: &mut Cluster, fault: &Fault) -> String {
        cluster.blame(fault);
        if cluster.is_up(&fault.node) {
            self.resting_until = cluster.now + cluster.timeouts.beat() / 4;
        }
        self.last_fault.insert(format!("{}: {}", fault.node, fault.failure.error)).clone()
    }

    pub fn collect(&mut self, cluster: &mut Cluster, history: &mut History) -> Result<()> {
        self.trials.expire(cluster.now);
        for index in (0..self.rings.len()).rev() {
            let mut news = News::default();
            let health = self.rings[index].poll(cluster, &mut news);
            self.take_news(cluster, news, history)?;
            let ring = &self.rings[index];
            let merging =
                self.pass().is_some_and(|pass| pass.is_merging_on(ring.generation.ticket));
            if let Err(fault) = health {
                let why = self.note_fault(cluster, &fault);
                self.rings_broken[1] += 1;
                self.dissolve(cluster, index, &why);
            } else if ring.retiring && ring.batches.is_empty() && !merging {
                self.dissolve(cluster, index, "its nodes are wanted elsewhere");
            }
        }
        let passes = self.forward.iter_mut().chain(&mut self.replay);
        let faults: Vec<Fault> =
            passes.flat_map(|pass| pass.poll_merges(cluster, &self.rings)).collect();
        faults.iter().for_each(|fault| self.answer_merge_fault(cluster, fault));
        self.revoke(cluster, |cluster, object| !cluster.has(object));
        self.finish_replay(cluster, history);
        Ok(())
    }

    /// A merge reads from every ring, so it can meet a cut link that no ring crosses. A suspect
    /// must lose its seat, or its ring would run the same laps and the same merge would fail again.
    fn answer_merge_fault(&mut self, cluster: &mut Cluster, fault: &Fault) {
        let why = self.note_fault(cluster, fault);
        for node in fault.failure.peer.iter().flat_map(|peer| [peer, &fault.node]) {
            let is_suspect = cluster.members.get(node).is_some_and(|it| cluster.is_benched(it));
            let seats = |ring: &Ring| ring.places.iter().any(|place| place.node() == node);
            if let Some(index) = self.rings.iter().position(seats).filter(|_| is_suspect) {
                self.dissolve(cluster, index, &why);
            }
        }
        // Mass behind a cut link is as good as lost.
        self.revoke(cluster, |_, object| fault.failure.input == Some(object.digest));
    }

    fn take_news(&mut self, cluster: &mut Cluster, news: News, history: &History) -> Result<()> {
        for fault in &news.not_started {
            self.note_fault(cluster, fault);
            self.forward.iter_mut().chain(&mut self.replay).for_each(|pass| pass.stale = true);
        }
        for Sealed { ticket, batch, spent } in news.sealed {
            self.last_fault = None;
            if let Some(replay) = &mut self.replay {
                let committed =
                    history.epoch(batch.epoch).expect("only a committed epoch is replayed");
                if let Some((wrong, _)) =
                    batch.laps.iter().find(|(j, block)| committed.blocks[*j as usize] != *block)
                {
                    return Err(Error::damaged(format!(
                        "class block {wrong} of epoch {} was lost, and came out different when it \
                         was rebuilt",
                        batch.epoch
                    )));
                }
                replay.accepted.insert(ticket, batch);
                continue;
            }
            spent.into_iter().for_each(|(node, spent)| self.stopwatch.add(node, spent));
            cluster.log.put(self.key(JobKey::Batch(ticket)), &batch);
            self.forward
                .as_mut()
                .expect("a batch belongs to a pass")
                .accepted
                .insert(ticket, batch);
        }
        Ok(())
    }

    fn revoke(&mut self, cluster: &mut Cluster, is_lost: impl Fn(&Cluster, &Object) -> bool) {
        if let Some(replay) = &mut self.replay {
            replay.revoke(|object| is_lost(cluster, object));
        }
        let Some(forward) = &mut self.forward else { return };
        for batch in forward.revoke(|object| is_lost(cluster, object)) {
            cluster.log.delete(self.key(JobKey::Batch(batch)));
            cluster
                .log
                .announce(format!("job {}: revoked batch {batch}, which lost a copy", self.job));
        }
    }

    /// Rebuilt normalizers are the same numbers, but may be cut into other objects.
    fn finish_replay(&mut self, cluster: &mut Cluster, history: &mut History) {
        let Some(replay) = &self.replay else { return };
        let Some((_, normalizers, _)) = replay.result() else { return };
        let committed = &mut history.epochs[replay.goal.epoch as usize - 1];
        let saved = normalizers.iter().all(|span| cluster.is_saved(&span.object, history.replicas));
        if saved && committed.normalizers != normalizers {
            cluster.log.put(self.key(JobKey::Normalizers(replay.goal.epoch)), &normalizers);
            committed.normalizers = normalizers;
        }
    }

    /// Promise 1: the counter moves, in one transaction with the epoch's record, only when nodes on
    /// enough machines have each said, in their present sessions, that they have every object fsynced.
    pub fn commit(
        &mut self,
        cluster: &mut Cluster,
        history: &mut History,
        progress: &mut Progress,
    ) -> bool {
        let Some(forward) = self.forward.as_ref().filter(|_| self.replay.is_none()) else {
            return false;
        };
        let Some((blocks, normalizers, loss)) = forward.result() else { return false };
        let mut objects = blocks
            .iter()
            .map(|block| &block.object)
            .chain(normalizers.iter().map(|span| &span.object));
        if !objects.all(|object| cluster.is_saved(object, history.replicas)) {
            return false;
        }
        let epoch = forward.goal.epoch;
        assert_eq!(epoch, progress.committed_epoch + 1, "the counter moves by one");
        let places = self.rings.iter().flat_map(|ring| &ring.places);
        let threads: u32 = places.map(|place| cluster.members[place.node()].spec.threads).sum();
        let arithmetic: f64 = forward.accepted.values().map(|batch| batch.arithmetic_seconds).sum();
        let (seconds, time) =
            self.stopwatch.lap(cluster.now, arithmetic / f64::from(threads.max(1)));
        let fingerprint = fingerprint(&blocks.iter().map(|block| block.digest).collect::<Vec<_>>());
        let view =
            EpochView { epoch, seconds, loss: loss.mean(self.data.shape.rows), fingerprint, time };
        progress.committed_epoch = epoch;

        let committed = Committed { view, blocks, normalizers };
        self.record(cluster, &committed, progress);
        history.epochs.push(committed);
        self.at_boundary = true;
        self.rings_broken = [self.rings_broken[1], 0];
        true
    }

    /// The pages may not fit in one transaction, so they go first. They mean nothing without it.
    fn record(&self, cluster: &mut Cluster, committed: &Committed, progress: &Progress) {
        let Committed { view, blocks, normalizers } = committed;
        let epoch = view.epoch;
        for (page, blocks) in blocks.chunks(BLOCKS_PER_PAGE).enumerate() {
            cluster.log.put(self.key(JobKey::Blocks(epoch, page as u32)), &blocks);
        }
        cluster.log.atomically(vec![
            put(self.key(JobKey::Normalizers(epoch)), normalizers),
            put(self.key(JobKey::Epoch(epoch)), view),
            put(self.key(JobKey::Progress), progress),
        ]);
        cluster.log.announce(format!(
            "job {}: committed epoch {epoch}, {}",
            self.job,
            view.fingerprint.short()
        ));
        for &batch in self.forward.iter().flat_map(|forward| forward.accepted.keys()) {
            cluster.log.delete(self.key(JobKey::Batch(batch)));
        }
    }

    pub fn dispatch(&mut self, cluster: &mut Cluster, history: &History) {
        if cluster.now < self.resting_until || (self.inherits() && history.inherited.is_empty()) {
            return;
        }
        self.seat_members(cluster);
        self.refresh_costs(cluster, history);
        let Some(pass) = self.replay.as_mut().or(self.forward.as_mut()) else { return };
        pass.dispatch(cluster, &mut self.rings, history.inputs_of(pass.goal.epoch));
        let in_flight = self.rings.iter().any(|ring| ring.laps_in_flight() > 0);
        self.stopwatch.observe(cluster.now, pass.has_queue(), in_flight);
    }
}
