//! One job, from its submission until it is deleted.
//!
//! This module has the job's records and the facts that follow from them. `phase` lists what a job
//! can be doing, and `drive` moves it from one phase to the next. `needs`, `disk` and `metadata` work
//! out its reservations, and `view` describes it to clients. `recovery` and `rescue` make lost objects again,
//! and `loss` says how their absence affects the job meanwhile. `damage` sets aside a job whose records
//! cannot be read. `readers` keeps old epochs for clients that are paused. `comparison` tells whether
//! its files have changed. `other_recipe` sees to the jobs of an earlier release.
//! `archiving` says where its model belongs in the archive, and whether it is there. `cache` then gives up
//! the nodes' copies. `scoring` has all that is different about a job that scores rows.

mod archiving;
mod cache;
mod comparison;
mod damage;
mod disk;
mod drive;
mod loss;
mod metadata;
mod needs;
mod other_recipe;
mod phase;
mod readers;
mod recovery;
mod rescue;
mod scoring;
mod view;

use std::{cell::OnceCell, sync::Arc, time::Duration};

use rotamax_algorithm::{Config, Layout, Shape};
use rotamax_base::{Digest, Error, ErrorKind, RELEASE, Result};
use rotamax_planner::{Footprint, Metadata, StepMemory};
use rotamax_wire::{
    JobId, NodeSpec, Object, READ_PIN_TIME, Source, Submission, Validation,
    limits::printable,
    record::{DataRecord, JobKey, Key, ParentRecord, Progress, Revision, ScoringRecord},
};

use self::{
    archiving::Archiving,
    comparison::Comparisons,
    damage::Damage,
    loss::{Attempts, Loss},
    phase::{Phase, Work},
    readers::Readers,
    rescue::Rescue,
    scoring::ScoringState,
    view::StallState,
};
pub(crate) use self::{
    disk::{Counted, DiskWait, DurableProgress},
    recovery::Rebuilds,
};
use crate::{
    Write,
    cluster::Cluster,
    committed_epochs::{Committed, CommittedEpochs},
    tasks::Urgency,
    training::Training,
    write_log::put,
};

/// A job is stopped when its work has crashed nodes this many times. One crash could be the fault
/// of a machine, or of another job that had taken the memory.
const MAX_CRASHES: usize = 3;

/// A job should be done once each of the cluster's threads could have read its share of the files at this
/// rate. That is several times what it takes on an idle cluster.
const BYTES_DUE_PER_THREAD_SECOND: f64 = 3e6;

/// Everything that etcd holds about one job. A [`Job`] is made from these.
pub(crate) struct JobRecords {
    pub submission: Submission,
    pub progress: Progress,
    pub data: Option<DataRecord>,
    pub files: Option<Source>,
    pub parent: Option<ParentRecord>,
    pub schedule: Option<Object>,
    pub epochs: Vec<Committed>,
    pub scoring: Option<ScoringRecord>,
}

impl JobRecords {
    /// The records of a job that has stored nothing yet.
    pub fn new(submission: Submission, progress: Progress) -> Self {
        Self {
            submission,
            progress,
            data: None,
            files: None,
            parent: None,
            schedule: None,
            epochs: Vec::new(),
            scoring: None,
        }
    }
}

/// A job's records, and the work that this leader is doing for it.
///
/// Each time that the leader advances, it calls [`collect`](Self::collect),
/// [`finish`](Self::finish) and [`dispatch`](Self::dispatch). A few times a second it also calls
/// [`review`](Self::review). The job queue decides when the job may start, and on which nodes.
pub(crate) struct Job {
    id: JobId,
    submission: Submission,
    /// The size of the submission's record. It is kept because measuring it is slow.
    submission_bytes: usize,
    /// What `submission` and `files` take. It is kept for the same reason.
    submission_metadata: Metadata,
    progress: Progress,
    /// The data set, once all of it is saved. It never changes after that.
    data: Option<DataRecord>,
    /// If it took another job's data, the files from which the nodes read that.
    files: Option<Source>,
    /// The model that a warm start begins from.
    parent: Option<ParentRecord>,
    /// The saved schedule. It is made after the data is stored.
    schedule: Option<Object>,
    /// The schedule's layout. It is in no record, so each leader fetches it when it first needs it.
    layout: Option<Arc<Layout>>,
    /// See [`rotamax_wire::Scheduled::parent_blocks`]. It is fetched with the layout.
    parent_blocks: Vec<u32>,
    /// The parts of [`Self::needs`] that are slow to work out. Clear it when `data` or `layout` is set.
    sizes: OnceCell<(Footprint, StepMemory)>,
    committed_epochs: CommittedEpochs,
    /// Present if its records cannot be used. The fields above then only stand in for them.
    damage: Option<Box<Damage>>,
    readers: Readers,
    comparisons: Comparisons,
    archiving: Archiving,
    /// Whether a job that is active uses its model, as of the last review.
    is_lent: bool,
    work: Work,
    /// Present if it is a scoring job, which has no data, no epochs and no other work.
    scoring: Option<Box<ScoringState>>,
    loss: Loss,
    /// What [`Self::look_for_model`] has last found. Unlike `loss`, it does not wait for nodes to restart.
    is_model_out_of_reach: bool,
    rescue: Rescue,
    /// The attempts to read lost data again, and to compute lost parts of the model again.
    reading_attempts: Attempts,
    computing_attempts: Attempts,
    /// What its work or its admission is waiting for, in words that follow "waiting for".
    waiting_for: Option<String>,
    /// How files that do not answer are holding it up, if they are. Only its status shows this.
    awaited_read: Option<String>,
    /// What one of its steps is waiting for, while it is [blocked](crate::ingest::BlockedStep).
    awaited_memory: Option<String>,
    /// How a shortage of disk is holding it up, if one is.
    disk_wait: Option<DiskWait>,
    stall_state: StallState,
    /// When this leader took the submission. It is cleared once the loading time is recorded.
    submitted_at: Option<Duration>,
    /// When this leader first had it.
    arrived_at: Duration,
    /// When a node last said how long it had been working on the next epoch, and what it said.
    epoch_age: Option<(Duration, Duration)>,
    /// The nodes that have its next epoch from an earlier leader, until its training is told of them.
    to_adopt: std::collections::BTreeSet<rotamax_wire::NodeName>,
}

impl Job {
    /// A job that this leader has read back from etcd.
    pub fn restored(id: JobId, records: JobRecords, cluster: &Cluster) -> Self {
        let pinned_until = cluster.now + cluster.timeouts.stretch(READ_PIN_TIME);
        let JobRecords { submission, progress, data, files, parent, schedule, epochs, scoring } =
            records;
        let readers = Readers::restored(&progress.readers, cluster.now);
        let listed = epochs.iter().filter(|committed| committed.is_listed());
        let committed_epochs = CommittedEpochs {
            inherited: Vec::new(),
            // Read pins are not recorded, so a client might be reading any of these.
            read_pins: listed.map(|it| (it.view.epoch, pinned_until)).collect(),
            epochs,
            disk_replicas: submission.replicas,
            keep_epochs: submission.keep_epochs,
        };
        Self {
            id,
            submission_bytes: submission.stored_bytes(),
            submission_metadata: metadata::of_texts(&(&submission, &files)),
            submission,
            progress,
            data,
            files,
            parent,
            schedule,
            layout: None,
            sizes: OnceCell::new(),
            parent_blocks: Vec::new(),
            committed_epochs,
            damage: None,
            readers,
            comparisons: Comparisons::default(),
            archiving: Archiving::default(),
            is_lent: false,
            work: Work::default(),
            scoring: scoring.map(ScoringState::new),
            loss: Loss::None,
            is_model_out_of_reach: false,
            rescue: Rescue::default(),
            reading_attempts: Attempts::default(),
            computing_attempts: Attempts::default(),
            waiting_for: None,
            awaited_read: None,
            awaited_memory: None,
            disk_wait: None,
            stall_state: StallState::Unblocked,
            submitted_at: None,
            arrived_at: cluster.now,
            epoch_age: None,
            to_adopt: Default::default(),
        }
    }

    /// A job that a client is submitting now. The caller writes its [`first_writes`](Self::first_writes).
    pub fn submitted(id: JobId, records: JobRecords, cluster: &Cluster) -> Self {
        Self { submitted_at: Some(cluster.now), ..Self::restored(id, records, cluster) }
    }

    /// The records of a new job. They must be written in one transaction.
    pub fn first_writes(&self) -> Vec<Write> {
        let mut writes = vec![
            put(self.key(JobKey::Submission), &self.submission),
            put(self.key(JobKey::Progress), &self.progress),
        ];
        writes.extend(self.data.as_ref().map(|data| put(self.key(JobKey::Data), data)));
        writes.extend(self.files.as_ref().map(|files| put(self.key(JobKey::Files), files)));
        writes.extend(self.parent.as_ref().map(|parent| put(self.key(JobKey::Parent), parent)));
        writes.extend(self.scoring.as_ref().map(|it| put(self.key(JobKey::Scoring), &it.record)));
        writes
    }

    pub fn id(&self) -> JobId {
        self.id
    }

    pub fn submission(&self) -> &Submission {
        &self.submission
    }

    pub fn submission_bytes(&self) -> usize {
        self.submission_bytes
    }

    pub fn progress(&self) -> &Progress {
        &self.progress
    }

    pub fn data(&self) -> Option<&DataRecord> {
        self.data.as_ref()
    }

    pub fn parent(&self) -> Option<&ParentRecord> {
        self.parent.as_ref()
    }

    /// The driver of its laps, while it is training or is rebuilding a committed epoch.
    pub fn training(&self) -> Option<&Training> {
        self.work.laps().map(|laps| &laps.training)
    }

    /// The etcd key of one of its records.
    pub fn key(&self, key: JobKey) -> Key {
        Key::Job(self.id, key)
    }

    /// Its name and its owner, as the audit log shows them.
    pub fn description(&self) -> String {
        let Submission { name, user, .. } = &self.submission;
        name.as_ref()
            .map_or_else(|| format!("owned by {user}"), |it| format!("{it}, owned by {user}"))
    }

    /// How many epochs it will have committed when it is done. Until it is admitted, this may be
    /// only an upper bound.
    pub fn planned_epochs(&self) -> u32 {
        if self.is_scoring() {
            return 0;
        }
        self.submission.config.last_epoch_with(self.epochs())
    }

    /// The epochs that were asked for, or that were chosen at its admission.
    fn epochs(&self) -> Option<u32> {
        self.progress.chosen_epochs.or(self.submission.config.epochs)
    }

    /// Its options, with any epochs that were chosen at its admission.
    fn config(&self) -> Config {
        Config { epochs: self.epochs(), ..self.submission.config.clone() }
    }

    /// Whether it has epochs still to train or rows to answer, and has neither failed nor been cancelled.
    pub fn is_active(&self) -> bool {
        !self.progress.cancelled
            && self.progress.failure.is_none()
            && (self.progress.committed_epoch < self.planned_epochs()
                || self.progress.scoring.as_ref().is_some_and(|it| !it.is_settled))
    }

    /// Small jobs are more urgent than large ones, but a large one does not wait for ever.
    pub fn urgency(&self, threads: u32) -> Urgency {
        let listed: f64 = self.progress.sources.iter().map(|source| source.bytes as f64).sum();
        let bytes = listed.max(self.shape().map_or(0, |shape| shape.data_bytes()) as f64);
        let seconds = bytes / BYTES_DUE_PER_THREAD_SECOND / f64::from(threads.max(1));
        // A scoring job's parts take only the places that the jobs which train have left.
        let millis = if self.is_scoring() { u64::MAX } else { (seconds * 1e3) as u64 };
        (self.submission.priority, self.arrived_at + Duration::from_millis(millis))
    }

    /// Whether only a review or a request can give it anything to do.
    pub fn is_idle(&self) -> bool {
        matches!(self.work.phase, Phase::Ended)
            && self.progress.ended_at.is_some()
            && self.comparisons.is_empty()
            && !(self.is_scoring()
                || self.has_steps()
                || self.has_laps_to_run()
                || self.needs_archiver())
    }

    /// Whether nothing is run for it any more, not even to rebuild what it has lost.
    fn is_halted(&self) -> bool {
        self.progress.failure.is_some() || self.progress.crashes.len() >= MAX_CRASHES
    }

    /// Whether admission has promised that it fits. It may still be queued behind other jobs.
    pub fn is_admitted(&self) -> bool {
        self.progress.shape.is_some()
            || self.progress.scoring.as_ref().is_some_and(|it| it.plan.is_some())
    }

    /// Whether admission has put off its verdict until the running jobs have finished.
    pub fn is_deferred(&self) -> bool {
        matches!(self.work.phase, Phase::Deferred { .. })
    }

    /// Whether admission has judged it, and has told it to wait.
    pub fn is_queued(&self) -> bool {
        self.is_deferred()
            || (self.progress.shape.is_some() && !self.progress.started)
            || self.awaits_turn_to_score()
    }

    /// Whether it has held-out rows that are still to be scored.
    pub fn awaits_validation(&self) -> bool {
        let Progress { validation, cancelled, failure, .. } = &self.progress;
        !self.submission.validation.is_empty()
            && validation.is_none()
            && !cancelled
            && failure.is_none()
    }

    /// The shape of its data, once that is known.
    pub fn shape(&self) -> Option<Shape> {
        let stored = self.data.as_ref().map(|data| data.shape);
        stored.or(self.progress.shape).or_else(|| match &self.work.phase {
            Phase::Ingesting(ingest) => ingest.shape(),
            Phase::Deferred { shape, .. } => Some(*shape),
            _ => None,
        })
    }

    /// Its files, if the nodes can read them themselves, so that lost data can be made again.
    pub fn files(&self) -> Option<&Source> {
        let own = &self.submission.source;
        let is_read_by_nodes = matches!(own, Source::Shared(_) | Source::Local { .. });
        // Another release's data is not what this one would make from the same files.
        self.files.as_ref().or(is_read_by_nodes.then_some(own)).filter(|_| !self.has_other_recipe())
    }

    /// Whether it is reading files that each lie on one machine, and so may wait for any node.
    pub fn is_reading_local_parts(&self) -> bool {
        self.is_active()
            && self.data.is_none()
            && matches!(self.files(), Some(Source::Local { .. }))
    }

    /// Whether the nodes are looking for the parts of a machine that is down. Those tasks are no progress.
    pub fn is_seeking_files(&self) -> bool {
        self.work.ingest().is_some_and(|ingest| ingest.is_seeking_files())
            && !self.training().is_some_and(Training::is_placed)
    }

    /// The uploaded files that it still needs. Training rows are needed until the data set is
    /// stored, and held-out rows until they have been scored.
    fn uploads(&self) -> impl Iterator<Item = &Object> {
        let pieces = match &self.submission.source {
            Source::Uploaded(pieces) if self.data.is_none() && self.is_active() => &pieces[..],
            _ => &[],
        };
        pieces.iter().map(|(_, object)| object).chain(self.held_out())
    }

    /// The uploaded pieces of its held-out rows, until it has been validated on them.
    fn held_out(&self) -> impl Iterator<Item = &Object> {
        let pieces = self.submission.validation.iter().filter(|_| self.awaits_validation());
        pieces.map(|(_, object)| object)
    }

    /// Its schedule once it has one, and then the header that was made with it, if one was.
    fn scheduled_objects(&self) -> impl Iterator<Item = &Object> {
        let header = self.progress.model_header.iter().filter(|_| self.schedule.is_some());
        self.schedule.iter().chain(header.map(|header| &header.object))
    }

    /// The objects that it keeps besides those of its epochs.
    fn inputs(&self) -> impl Iterator<Item = &Object> {
        (self.scheduled_objects().chain(self.uploads()))
            .chain(self.data.iter().flat_map(|data| data.objects()))
            .chain(self.parent.iter().flat_map(ParentRecord::objects))
            .chain(self.scoring_objects())
    }

    /// The objects that its records say must stay on the disks, each with its number of copies.
    pub fn kept_objects(&self) -> impl Iterator<Item = (&Object, u8)> {
        let objects = self.inputs().chain(self.committed_epochs.kept_objects());
        objects.map(|object| (object, self.submission.replicas))
    }

    /// The hashes of those objects and of the old epochs that are being read, or, if its records are
    /// damaged, all that can be found in them.
    pub fn named_digests(&self) -> impl Iterator<Item = &Digest> {
        let epochs = &self.committed_epochs;
        let pinned = epochs.read_pins.keys().filter(|&&epoch| !epochs.keeps(epoch));
        let pinned = pinned.filter_map(|&epoch| epochs.epoch(epoch)).flat_map(|it| &it.blocks);
        (self.kept_objects().map(|(object, _)| &object.digest))
            .chain(pinned.map(|block| &block.object.digest))
            .chain(self.damage.iter().flat_map(|damage| damage.named()))
    }

    /// Its model with this fingerprint, as the parent of a warm start.
    pub fn model_as_parent(&self, cluster: &Cluster, fingerprint: Digest) -> Result<ParentRecord> {
        self.check_model_is_on_nodes()?;
        let is_stored = |model: &&Committed| {
            self.committed_epochs.keeps(model.view.epoch)
                || (model.is_listed()
                    && model.blocks.iter().all(|it| cluster.replicas.has(&it.object)))
        };
        let named =
            self.committed_epochs.epochs.iter().filter(|it| it.view.fingerprint == fingerprint);
        let found = named.rev().find(is_stored).zip(self.data.as_ref()).zip(self.schedule);
        let Some(((model, data), schedule)) = found else {
            let (id, fingerprint) = (self.id, fingerprint.short());
            return Err(Error::not_found(format!("job {id} has no model {fingerprint}")));
        };
        let footprint = self.needs(data.shape).footprint;
        let most_rows = footprint.layout().blocks().iter().map(|block| block.max_features).max();
        // A row of weights takes at least three bytes.
        let stored_rows = model.blocks.iter().map(|block| block.object.bytes / 3).max();
        Ok(ParentRecord {
            ignores_limits: !self.submission.config.has_limits(),
            shape: data.shape,
            most_block_rows: u64::from(most_rows.unwrap_or(0)).min(stored_rows.unwrap_or(0)) as u32,
            schedule,
            catalogue: self.progress.catalogue(data),
            catalogue_digest: Some(self.progress.catalogue_digest(data, &self.submission.config)),
            blocks: model.blocks.iter().map(|block| block.object).collect(),
        })
    }

    fn save_progress(&self, cluster: &mut Cluster) {
        assert!(!self.is_damaged(), "damaged records are left as they are");
        cluster.log.put(self.key(JobKey::Progress), &self.progress);
    }

    /// Records that the job fits. It starts now, unless it is `waiting_for` something. Call this
    /// again for a job that had to wait, until it starts.
    pub fn admit(&mut self, cluster: &mut Cluster, waiting_for: Option<String>) {
        let was_admitted = self.is_admitted();
        (self.progress.shape, self.progress.measured) = (self.shape(), self.measured());
        let config = &self.submission.config;
        if self.schedule.is_none() {
            let epochs = self.shape().map(|shape| config.epochs_for(shape));
            self.progress.chosen_epochs = epochs.filter(|_| epochs != config.epochs);
        }
        self.progress.started = waiting_for.is_none();
        if !was_admitted {
            self.progress.admitted_memory_bytes = cluster.members.largest_memory_bytes();
        }
        self.waiting_for = waiting_for;
        if !self.progress.started || self.is_deferred() {
            // A job that waits drops its parsed rows, or they would take the disk of those ahead.
            self.work.phase = Phase::Waiting;
        }
        if self.progress.started || !was_admitted {
            self.save_progress(cluster);
        }
    }

    /// Notes what it does without. Call it just before it is admitted.
    pub fn concede(&mut self, concessions: rotamax_planner::Concessions) {
        self.progress.most_nodes = concessions.most_nodes;
        self.progress.reads_once = concessions.reads_once;
    }

    /// Has its data stored before it is judged again. See [`crate::ingest::Ingest::put_on_trial`].
    pub fn put_on_trial(&mut self, refusal: Option<Error>) {
        self.waiting_for = None;
        match &mut self.work.phase {
            Phase::Ingesting(ingest) => ingest.put_on_trial(refusal),
            // It was deferred, so it must first parse its rows again.
            phase => *phase = Phase::Waiting,
        }
    }

    pub fn is_on_trial(&self) -> bool {
        self.work.ingest().is_some_and(|ingest| ingest.is_on_trial())
    }

    /// Makes a job whose size is known wait, without admitting it.
    pub fn defer(&mut self, waiting_for: String) {
        let shape = self.shape().expect("admission judges only jobs whose size is known");
        self.work.phase = Phase::Deferred { shape, measured: self.measured() };
        self.waiting_for = Some(waiting_for);
    }

    /// Ends the job with an error. Its committed epochs stay. A job that has ended already keeps its
    /// state, and only gives up its present attempt to rebuild its model.
    pub fn fail(&mut self, cluster: &mut Cluster, error: Error) {
        self.fail_at_size(cluster, error, self.shape());
    }

    /// Like [`Self::fail`]. If the error is a refusal, `shape` is the size that was refused.
    pub fn fail_at_size(&mut self, cluster: &mut Cluster, error: Error, shape: Option<Shape>) {
        if self.progress.failure.is_some() {
            return;
        }
        if !self.is_active() {
            return self.give_up_computing(cluster, &error);
        }
        // The message may quote the job's data, and every user will see it.
        let error = Error::new(error.kind, printable(&error.message));
        cluster.log.announce(format!("job {} failed: {error}", self.id));
        let is_refusal = error.kind == ErrorKind::NoCapacity && !self.is_admitted();
        self.progress.refused_shape = shape.filter(|_| is_refusal);
        self.progress.failed_in_release = Some(RELEASE.to_owned());
        self.progress.failure = Some(error);
        self.stop(cluster);
        self.save_progress(cluster);
    }

    /// Ends the work of which a task has panicked. It is not known which driver started the task, so
    /// the work that matters least is ended. If that was the wrong one, the task panics again.
    pub fn take_panic(&mut self, cluster: &mut Cluster, error: Error) {
        let is_rebuilding = self.work.scheduling().is_some() || self.training().is_some();
        if self.comparisons.fail(&error) {
            return;
        }
        if self.work.rebuilding.data.is_some() {
            self.give_up_reading(cluster, &error);
        } else if matches!(self.work.phase, Phase::Validating(_)) && !is_rebuilding {
            let error = Error::new(error.kind, printable(&error.message));
            self.end_validation(cluster, Validation::Failed(error));
        } else {
            self.fail(cluster, error);
        }
    }

    /// Ends the job, and keeps its committed epochs. A job that is done only gives up a validation that
    /// is held up by its inputs or by a lack of memory. Returns false if nothing has changed.
    pub fn cancel(&mut self, cluster: &mut Cluster) -> bool {
        let was_active = self.is_active() && !self.is_publishing();
        if was_active {
            self.progress.cancelled = true;
            self.save_progress(cluster);
            self.stop(cluster);
        } else if let Phase::Validating(validating) = &self.work.phase
            && (validating.waiting_for().is_some() || self.loss.is_beyond_help())
        {
            let error =
                Error::cancelled("it was cancelled while it lacked its inputs or the memory");
            self.end_validation(cluster, Validation::Failed(error));
            return true;
        }
        was_active
    }

    /// Sets whether the job is exempt from expiry. Returns whether that is a change.
    pub fn set_kept(&mut self, cluster: &mut Cluster, kept: bool) -> bool {
        let is_change = std::mem::replace(&mut self.progress.kept, kept) != kept;
        if is_change {
            self.save_progress(cluster);
        }
        is_change
    }

    pub fn set_revision(&mut self, cluster: &mut Cluster, revision: Revision) {
        self.progress.revision = revision;
        self.save_progress(cluster);
    }

    /// Records that the job's work crashed a node. The node says so to every leader that it joins,
    /// so its incarnation is used to count the crash only once.
    pub fn count_crash(&mut self, cluster: &mut Cluster, node: &NodeSpec) {
        let crash = (node.peer.name.clone(), node.incarnation);
        if self.is_halted() || self.progress.crashes.contains(&crash) {
            return;
        }
        cluster.log.announce(format!("job {} crashed {}", self.id, crash.0));
        self.progress.crashes.push(crash);
        match self.crash_error() {
            Some(error) if self.is_active() => self.fail(cluster, error),
            Some(error) if self.awaits_validation() => {
                self.end_validation(cluster, Validation::Failed(error));
            }
            _ => self.save_progress(cluster),
        }
        if self.is_halted() {
            self.stop(cluster);
        }
    }

    /// Says that the job's work has crashed too many nodes, if it has.
    fn crash_error(&self) -> Option<Error> {
        let nodes: Vec<&str> = self.progress.crashes.iter().map(|(node, _)| &**node).collect();
        (nodes.len() >= MAX_CRASHES).then(|| {
            Error::internal(format!(
                "the job was stopped because its work crashed nodes {MAX_CRASHES} times ({}). \
                 Their logs say why; if they ran out of memory, raise --memory",
                nodes.join(", ")
            ))
        })
    }

    /// Stops the job's work and deletes its records. The submission is deleted first, because a new
    /// leader that finds the other records without it deletes them too.
    pub fn delete(mut self, cluster: &mut Cluster) {
        self.stop(cluster);
        let mut keys = vec![
            JobKey::Submission,
            JobKey::Progress,
            JobKey::Data,
            JobKey::Files,
            JobKey::Parent,
            JobKey::Schedule,
        ];
        keys.extend(self.is_scoring().then_some(JobKey::Scoring));
        for committed in &self.committed_epochs.epochs {
            let epoch = committed.view.epoch;
            keys.extend([JobKey::Epoch(epoch), JobKey::Normalizers(epoch)]);
            keys.extend(committed.list_keys());
        }
        let keys = self.damage.take().map_or(keys, |damage| damage.keys);
        keys.into_iter().for_each(|key| cluster.log.delete(self.key(key)));
    }
}
