//! Describes a job to clients: its status, why it is waiting, and its committed models.

use std::time::Duration;

use rotamax_base::{Error, Result};
use rotamax_wire::{
    GetHistory, JobState, JobView, LONGEST_READER_PAUSE, Located, ModelView, NormalizerShard,
    READ_PIN_TIME, Until, Validation, limits::printable, record::Progress,
};

use super::{
    DiskWait, Job,
    loss::{Loss, ModelReach},
    phase::Phase,
};
use crate::{cluster::Cluster, training::Training};

/// A job is shown as stalled once it has been blocked for this many failure timeouts, which is
/// longer than a node takes to restart.
const TIMEOUTS_BEFORE_STALLED: u32 = 2;

/// Whether a job is able to make progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum StallState {
    /// It is working, is waiting behind other jobs, or has ended.
    Unblocked,
    /// It has been unable to work since this time.
    BlockedSince(Duration),
    /// It has been unable to work for so long that someone should look at it.
    Stalled,
}

impl Job {
    /// The one word that `status` shows for the job.
    pub fn state(&self) -> JobState {
        if let Some(damage) = &self.damage {
            return damage.state;
        }
        let training = self.training();
        let has_nodes =
            self.work.scheduling().is_some() || training.is_some_and(|it| it.nodes().len() > 0);
        let has_begun =
            self.progress.committed_epoch > 0 || training.and_then(Training::began).is_some();
        match &self.progress {
            Progress { failure: Some(_), .. } => JobState::Failed,
            Progress { cancelled: true, .. } => JobState::Cancelled,
            _ if !self.is_active() => JobState::Done,
            // `stall_state` is updated only now and then, so the job may have moved on since.
            _ if self.stall_state == StallState::Stalled && self.reason_for_waiting().is_some() => {
                JobState::Stalled
            }
            _ if self.is_scoring() => self.scoring_state(),
            _ if has_begun => JobState::Training,
            _ if self.is_queued() => JobState::Queued,
            Progress { shape: None, .. } => JobState::Loading,
            Progress { started: true, .. } if self.data.is_none() || has_nodes => JobState::Loading,
            _ => JobState::Queued,
        }
    }

    /// Whether it has got as far as a client is waiting for.
    pub fn has_reached(&self, until: Until) -> bool {
        let committed_epoch = self.progress.committed_epoch;
        until.holds(
            self.state(),
            (self.awaits_validation() || self.awaits_model(), self.awaits_archive()),
            self.is_admitted(),
            committed_epoch,
        )
    }

    /// See [`JobView::awaits_model`].
    fn awaits_model(&self) -> bool {
        let is_out_of_reach = self.model_reach != ModelReach::Whole
            && !(self.loss.is_beyond_help() || self.is_halted())
            && self.progress.archive_address.is_none();
        (is_out_of_reach || self.awaits_distance()) && self.state() == JobState::Done
    }

    fn reason_for_waiting(&self) -> Option<String> {
        match &self.disk_wait {
            Some(DiskWait::PreemptedBy(first)) if self.is_active() => {
                Some(format!("capacity on the disks, where job {first} goes first"))
            }
            Some(DiskWait::Short(reason)) if self.progress.failure.is_none() => {
                Some(reason.clone())
            }
            _ => match &self.loss {
                // A job that is training from memory is not held up by what it cannot reach.
                Loss::Awaited(what) if !self.is_active() => Some(what.clone()),
                Loss::Awaited(what) if self.borrowed_objects().next().is_some() => {
                    Some(what.clone())
                }
                // A rebuild may never end on such disks, so they are named in its place.
                Loss::Awaited(what)
                    if what.contains("cannot be read on")
                        && self.training().is_some_and(Training::is_replaying) =>
                {
                    Some(what.clone())
                }
                loss if loss.is_beyond_help() && !self.is_active() => None,
                _ => (self.waiting_for_memory())
                    .or_else(|| self.scoring_waits_for())
                    .or(self.waiting_for.as_deref().map(printable))
                    .or_else(|| match &self.work.phase {
                        Phase::Validating(validating) => validating.waiting_for(),
                        _ => None,
                    })
                    .or_else(|| self.awaited_read.clone().filter(|_| self.is_active())),
            },
        }
    }

    /// A job whose laps can run is not held up by a step that makes something lost again.
    fn waiting_for_memory(&self) -> Option<String> {
        let is_held_up = self.has_steps() && !self.training().is_some_and(Training::is_placed);
        let memory =
            self.awaited_memory.clone().filter(|_| is_held_up && self.awaited_read.is_none())?;
        Some(match self.waiting_for.as_ref().filter(|_| self.training().is_some()) {
            Some(input) => format!("{}, and for {memory}", printable(input)),
            None => memory,
        })
    }

    /// Updates whether the job counts as stalled. It is blocked if it is waiting for something and
    /// will not be helped by other jobs finishing: either none of them is running, or its own data
    /// is out of reach. A job that has a task running `is_unblocked`, which does not help if its tasks keep failing.
    pub fn check_for_stall(
        &mut self,
        cluster: &mut Cluster,
        is_unblocked: bool,
        any_running: bool,
    ) {
        let awaited_read = || cluster.tasks.awaited_read(&cluster.members, self.id);
        self.awaited_read = self.is_active().then(awaited_read).flatten();
        let delay = TIMEOUTS_BEFORE_STALLED * cluster.timeouts.failure_timeout;
        let keeps_failing = match self.training() {
            Some(training) => training.keeps_failing(cluster),
            None => self.work.ingest().is_some_and(|it| it.keeps_failing(cluster)),
        };
        let may_be_blocked = self.is_active() && (keeps_failing || !is_unblocked);
        let reason = self.reason_for_waiting().filter(|_| may_be_blocked);
        let reason = reason.filter(|_| keeps_failing || !any_running || self.lacks_data(cluster));
        self.stall_state = match (reason, self.stall_state) {
            (None, _) => StallState::Unblocked,
            (Some(_), StallState::Unblocked) => StallState::BlockedSince(cluster.now),
            (Some(reason), StallState::BlockedSince(since)) if cluster.now >= since + delay => {
                cluster.log.announce(format!("job {} is stalled, waiting for {reason}", self.id));
                StallState::Stalled
            }
            (Some(_), unchanged) => unchanged,
        };
    }

    /// Whether some of its data, or another input that it needs, has no copy on any node that is up.
    fn lacks_data(&self, cluster: &Cluster) -> bool {
        let stored = self.data.iter().flat_map(|data| data.objects());
        self.loss.lacks_an_input()
            || (self.needs_local_parts() && !cluster.members.are_all_up())
            || stored.chain(self.uploads()).any(|object| !cluster.replicas.has(object))
    }

    /// Whether it is stalled for an input of which no member has a good copy. Only a person is likely
    /// to end that, so no other job should wait for this one to finish.
    pub fn is_stalled_for_an_input(&self, cluster: &Cluster) -> bool {
        self.stall_state == StallState::Stalled
            && (self.loss.lacks_an_input() || self.uploads().any(|it| cluster.is_missing(it)))
    }

    /// The job's status.
    pub fn view(&self) -> JobView {
        let training = self.training();
        let error = self.progress.failure.as_ref().or(self.loss.error()).cloned();
        let mut warnings = self.progress.warnings.clone();
        if let Loss::NotNeededYet(warning) = &self.loss {
            warnings.push(warning.clone());
        }
        warnings.extend(self.warning_of_earlier_data());
        warnings.extend(self.progress.reads_once.then(|| {
            "the disks have no room to read its files again beside its stored data, so add disk or \
             nodes if every copy of some of that data is lost"
                .to_owned()
        }));
        warnings.extend(self.progress.most_nodes.map(|most| {
            format!(
                "the job trains on at most {most} node(s), because the leader has no memory for the \
                 records of its epochs on more. Fewer epochs or more --memory would lift that"
            )
        }));
        JobView {
            job: self.id,
            name: self.submission.name.clone(),
            user: self.submission.user.clone(),
            state: self.state(),
            priority: self.submission.priority,
            kept: self.progress.kept,
            admitted: self.is_admitted(),
            measured: self.progress.shape.map(|_| self.progress.measured),
            scoring: self.scoring_view(),
            waiting_for: self.reason_for_waiting().or_else(|| self.awaited_archive()),
            archive_address: self.progress.archive_address.clone(),
            only_in_archive: self.progress.dropped.is_some(),
            awaits_archive: self.awaits_archive(),
            awaits_model: self.awaits_model(),
            archive_error: self.archive_error(),
            submitted_at: self.progress.submitted_at,
            ended_at: self.progress.ended_at,
            options: self.submission.chosen_options(),
            sources: self.submission.source_names(),
            validation: match self.awaits_validation() {
                true => Some(Validation::Pending),
                false => self.progress.validation.clone(),
            },
            error: error.or_else(|| self.crash_error()),
            warnings,
            dialect: self.progress.dialect.clone(),
            findings: self.progress.findings,
            chosen_features: self.progress.chosen_features.clone(),
            bad_rows: self.progress.bad_rows.count,
            first_bad_rows: self.progress.bad_rows.first.clone(),
            shape: self.shape(),
            planned_epochs: self.planned_epochs(),
            committed_epoch: self.progress.committed_epoch,
            fingerprint: self.committed_epochs.epochs.last().map(|last| last.view.fingerprint),
            epochs: self
                .committed_epochs
                .epochs
                .iter()
                .map(|committed| committed.view.clone())
                .collect(),
            laps_done: training.map_or(0, Training::laps_done) as u32,
            laps_in_flight: training.map_or(0, Training::laps_in_flight) as u32,
            class_blocks: self.class_blocks(),
            loading_seconds: self.progress.loading_seconds,
            ingest_steps: self.progress.ingest_steps.clone(),
            slices: training.map(Training::slices).unwrap_or_default(),
        }
    }

    /// The job's status without its lists, except for the last epoch. Each client that waits is sent
    /// this up to ten times a second, over the link that the job's own data needs.
    pub fn progress_view(&self) -> JobView {
        let mut view = self.view();
        view.epochs = Vec::from_iter(view.epochs.pop());
        (view.options, view.sources, view.warnings) = Default::default();
        (view.first_bad_rows, view.ingest_steps, view.slices) = Default::default();
        view
    }

    /// Returns the whole view if the job has committed at most so many epochs, and otherwise its progress.
    pub fn view_up_to(&self, most_epochs: u32) -> JobView {
        let is_short = self.progress.committed_epoch <= most_epochs;
        if is_short { self.view() } else { self.progress_view() }
    }

    /// Returns the view for a reply for which no memory has been set aside.
    pub fn short_view(&self) -> JobView {
        self.view_up_to(GetHistory::FEW_EPOCHS)
    }

    /// Locates the model of `epoch`, or of the last committed one, and takes a read pin on it.
    ///
    /// This keeps promise 4, because it reads only `committed_epochs`, to which only a commit adds.
    pub fn read_model(&mut self, cluster: &mut Cluster, epoch: Option<u32>) -> Result<ModelView> {
        self.check_model_is_on_nodes()?;
        let has_earlier_data = self.has_earlier_data() && !self.has_other_recipe();
        let (id, config, committed_epochs) = (self.id, self.config(), &mut self.committed_epochs);
        let epoch = epoch.unwrap_or(committed_epochs.last_epoch());
        let (Some(committed), Some(data), Some(schedule)) =
            (committed_epochs.epoch(epoch), &self.data, &self.schedule)
        else {
            return Err(self.uncommitted(epoch));
        };
        let whole = || committed.blocks.iter().all(|block| cluster.replicas.has(&block.object));
        // An old epoch that nobody is reading may be removed at any moment, so no read of it begins.
        let is_being_read = committed_epochs.read_pins.contains_key(&epoch);
        if !(committed_epochs.keeps(epoch) || (is_being_read && whole())) {
            return Err(Error::not_found(format!(
                "the weights of job {id} at epoch {epoch} have been collected. An earlier epoch \
                 is kept only while it is read, and for a reader that is paused for at most {} s; \
                 submit with --keep-epochs to keep them all",
                LONGEST_READER_PAUSE.as_secs()
            )));
        }
        let past = &committed_epochs.epochs[..epoch as usize];
        let view = ModelView {
            job: id,
            epoch,
            fingerprint: committed.view.fingerprint,
            config,
            shape: data.shape,
            data_hash: data.hash,
            has_earlier_data,
            packed_files: Vec::new(),
            sources: self.progress.sources.clone(),
            catalogue: cluster.locate_all(&self.progress.catalogue(data)),
            schedule: cluster.locate(*schedule),
            blocks: committed.blocks.iter().map(|block| cluster.locate(block.object)).collect(),
            losses: past.iter().map(|past| past.view.loss).collect(),
            batch_bytes: cluster.query_batch_bytes(),
        };
        committed_epochs
            .read_pins
            .insert(epoch, cluster.now + cluster.timeouts.stretch(READ_PIN_TIME));
        Ok(view)
    }

    /// Locates the normalizers of a committed epoch.
    pub fn locate_normalizers(
        &self,
        cluster: &mut Cluster,
        epoch: u32,
    ) -> Result<Vec<NormalizerShard<Located>>> {
        self.check_model_is_on_nodes()?;
        let committed =
            self.committed_epochs.epoch(epoch).ok_or_else(|| self.uncommitted(epoch))?;
        Ok(cluster.locate_shards(&committed.normalizers))
    }

    fn uncommitted(&self, epoch: u32) -> Error {
        let id = self.id;
        Error::not_found(match self.committed_epochs.last_epoch() {
            0 if self.is_scoring() => format!("job {id} scores rows, and has no model of its own"),
            0 => format!("job {id} has not committed an epoch yet"),
            last => format!("job {id} has committed epochs 1 to {last}, not epoch {epoch}"),
        })
    }
}
