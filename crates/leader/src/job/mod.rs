//! One job, from its submission until it is deleted.
//!
//! This module has the job's records and the facts that follow from them. `objects` lists what it keeps
//! on the disks, and `lifecycle` admits, fails, cancels and deletes it. `phase` lists what a job
//! can be doing, and `drive` moves it from one phase to the next. `needs`, `disk` and `metadata` work
//! out its reservations, and `view` describes it to clients. `recovery` and `rescue` make lost objects again,
//! and `loss` says how their absence affects the job meanwhile. `damage` sets aside a job whose records
//! cannot be read. `readers` keeps old epochs for clients that are paused. `comparison` tells whether
//! its files have changed. `other_recipe` sees to the jobs of an earlier release.
//! `archiving` says where its model belongs in the archive, and whether it is there. `cache` then gives up
//! the nodes' copies. `last_copies` decides whether those may go, on the proofs that `inquiries` collects.
//! `parent` gives out the model that a warm start began from. `holds` knows which clients rely on it.
//! `scoring` has all that is different about a job that scores rows.
//! `worth` says what losing each of its objects would cost.

mod archiving;
mod cache;
mod comparison;
mod damage;
mod disk;
mod drive;
mod file_check;
mod holds;
mod inquiries;
mod last_copies;
mod lifecycle;
mod loss;
mod metadata;
mod name;
mod needs;
mod objects;
mod other_recipe;
mod parent;
mod phase;
mod readers;
mod recovery;
mod rescue;
mod scoring;
mod view;
mod worth;

use std::{cell::OnceCell, sync::Arc, time::Duration};

use rotamax_algorithm::{Config, Layout, Shape};
use rotamax_planner::{Footprint, Metadata, StepMemory};
use rotamax_wire::{
    JobId, NodeName, Object, READ_PIN_TIME, Source, Submission,
    record::{DataRecord, Dropped, JobKey, Key, ParentRecord, Progress, ScoringRecord},
};

use self::{
    archiving::Archiving,
    comparison::Comparisons,
    damage::Damage,
    loss::{Attempts, Loss, ModelReach},
    phase::{Phase, Work},
    readers::Readers,
    rescue::Rescue,
    scoring::ScoringState,
    view::StallState,
};
pub(crate) use self::{
    archiving::OVERDUE_AFTER,
    disk::{Counted, DiskWait, DurableProgress},
    last_copies::{Departure, Removal, Verdict},
    name::archive_time,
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
    /// The nodes on which this leader has stored a large data set, in order, until its training is told of them.
    homes: Vec<NodeName>,
    /// The parts of [`Self::needs`] that are slow to work out. Clear it when `data` or `layout` is set.
    sizes: OnceCell<(Footprint, StepMemory)>,
    committed_epochs: CommittedEpochs,
    /// Present if its records cannot be used. The fields above then only stand in for them.
    damage: Option<Box<Damage>>,
    readers: Readers,
    comparisons: Comparisons,
    file_check: Option<file_check::FileCheck>,
    archiving: Archiving,
    /// Whether a job that is active uses its model, as of the last review.
    is_lent: bool,
    /// Until then, a client that is waiting for it may ask again.
    awaited_until: Duration,
    holds: holds::Holds,
    work: Work,
    /// Present if it is a scoring job, which has no data, no epochs and no other work.
    scoring: Option<Box<ScoringState>>,
    loss: Loss,
    model_reach: ModelReach,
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
    to_adopt: std::collections::BTreeSet<NodeName>,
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
            inherited: Default::default(),
            // Read pins are not recorded, so a client might be reading any of these.
            read_pins: listed.map(|it| (it.view.epoch, pinned_until)).collect(),
            epochs,
            disk_replicas: submission.replicas,
            keep_epochs: submission.keep_epochs,
            backup: Default::default(),
        };
        let origin = parent.as_ref().and_then(|it| it.origin.as_ref());
        Self {
            id,
            submission_bytes: submission.stored_bytes(),
            submission_metadata: metadata::of_submission(&submission)
                + metadata::of_texts(&files)
                + origin.map(metadata::of_texts).unwrap_or_default(),
            submission,
            progress,
            data,
            files,
            parent,
            schedule,
            layout: None,
            sizes: OnceCell::new(),
            parent_blocks: Vec::new(),
            homes: Vec::new(),
            committed_epochs,
            damage: None,
            readers,
            comparisons: Comparisons::default(),
            file_check: None,
            archiving: Archiving::default(),
            is_lent: false,
            awaited_until: Duration::ZERO,
            holds: holds::Holds::new(cluster.now),
            work: Work::default(),
            scoring: scoring.map(ScoringState::new),
            loss: Loss::None,
            model_reach: ModelReach::Whole,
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
        let names = self.progress.names_stored_apart();
        writes.extend(names.map(|names| put(self.key(JobKey::FileNames), names)));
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
            && self.file_check.is_none()
            && !(self.is_scoring()
                || self.has_steps()
                || self.has_laps_to_run()
                || self.is_dropping()
                || self.needs_archiver())
    }

    /// Whether nothing is run for it any more, not even to rebuild what it has lost.
    fn is_halted(&self) -> bool {
        (self.progress.failure.is_some() && self.progress.committed_epoch == 0)
            || self.progress.crashes.len() >= MAX_CRASHES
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

    /// Whether its last model's distance from the optimum is still to be measured.
    pub(super) fn awaits_distance(&self) -> bool {
        let Progress { awaits_distance, cancelled, failure, .. } = &self.progress;
        *awaits_distance && !cancelled && failure.is_none() && !self.is_halted()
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
        // Another release's data is not what this one would make from the same files.
        self.files_of_rows().filter(|_| !self.has_other_recipe() && !self.has_earlier_data())
    }

    /// The files from which the nodes read its rows, and which a new job could read again.
    fn files_of_rows(&self) -> Option<&Source> {
        // Its rows outlast its cache only if its files were no longer as they had been.
        self.source_of_rows().filter(|_| self.progress.dropped != Some(Dropped::Model))
    }

    /// The files from which the nodes read its rows, whatever has become of them since.
    pub fn source_of_rows(&self) -> Option<&Source> {
        let own = &self.submission.source;
        let is_read_by_nodes = matches!(own, Source::Shared(_) | Source::Local { .. });
        self.files.as_ref().or(is_read_by_nodes.then_some(own))
    }

    /// Whether it is reading files that each lie on one machine, and so may wait for any node.
    pub fn is_reading_local_parts(&self) -> bool {
        self.is_active()
            && self.data.is_none()
            && matches!(self.files(), Some(Source::Local { .. }))
    }

    /// Whether it is reading such files for the first time, or again because their rows were lost.
    pub fn needs_local_parts(&self) -> bool {
        self.is_reading_local_parts()
            || (self.work.ingest().is_some() && matches!(self.files(), Some(Source::Local { .. })))
    }

    /// Whether the nodes are looking for the parts of a machine that is down. Those tasks are no progress.
    pub fn is_seeking_files(&self) -> bool {
        self.work.ingest().is_some_and(|ingest| ingest.is_seeking_files())
            && !self.training().is_some_and(Training::is_placed)
    }

    fn save_progress(&self, cluster: &mut Cluster) {
        assert!(!self.is_damaged(), "damaged records are left as they are");
        cluster.log.put(self.key(JobKey::Progress), &self.progress);
    }

    /// Writes or deletes its [`JobKey::FileNames`], if that should no longer be what is `stored`.
    fn save_file_names(&self, cluster: &mut Cluster, stored: Option<rotamax_wire::FileNames>) {
        match self.progress.names_stored_apart() {
            names if names == stored.as_ref() => {}
            Some(names) => cluster.log.put(self.key(JobKey::FileNames), names),
            None => cluster.log.delete(self.key(JobKey::FileNames)),
        }
    }
}
