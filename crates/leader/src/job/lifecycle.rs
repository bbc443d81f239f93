//! The decisions that others make about a job: to admit, defer, fail, cancel, keep or delete it.

use rotamax_algorithm::Shape;
use rotamax_base::{Error, ErrorKind, RELEASE};
use rotamax_wire::{
    NodeSpec, Validation,
    limits::printable,
    record::{JobKey, Revision},
};

use super::{Job, MAX_CRASHES, phase::Phase};
use crate::cluster::Cluster;

impl Job {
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
        if self.progress.failure.is_some() && self.is_halted() {
            return;
        }
        if !self.is_active() {
            return self.give_up_computing(cluster, &error);
        }
        // The message may quote the job's data, and every user will see it.
        let error = Error::new(error.kind, printable(&error.message));
        // A run submits another job if this one has only failed to reach a place.
        let error = if self.submission.pinned_files.is_some() { error } else { error.for_user() };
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
        } else if matches!(self.work.phase, Phase::Measuring(_)) && !is_rebuilding {
            self.end_measuring(cluster, Err(error));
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
        let was_active = self.is_active() && !self.has_answered();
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
                self.progress.awaits_distance = false;
                self.end_validation(cluster, Validation::Failed(error));
            }
            _ => self.save_progress(cluster),
        }
        if self.is_halted() {
            self.stop(cluster);
        }
    }

    /// Says that the job's work has crashed too many nodes, if it has.
    pub(super) fn crash_error(&self) -> Option<Error> {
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
        keys.extend(self.progress.names_stored_apart().map(|_| JobKey::FileNames));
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
