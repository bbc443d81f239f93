//! A job, from its submission on: its data, its committed epochs, and the training of the next.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rotamax_algorithm::{Layout, Shape};
use rotamax_base::{ByteSize, Error};
use rotamax_planner::{Footprint, Needs, StepMemory};
use rotamax_wire::{
    JobId, JobState, Measured, Object, Source, Submission,
    limits::{printable, printable_rows},
    record::{BLOCKS_PER_PAGE, DataRecord, JobKey, Key, ParentRecord, Progress},
};

use crate::{
    cluster::Cluster,
    committed_epochs::{CommittedEpochs, DELAYS_BEFORE_AN_UNHURRIED_REBUILD, Rebuild},
    health::StallState,
    ingest::{Ingest, Inheriting, Scheduling, Validating},
    repair::{DesiredObjects, DesiredReplicas},
    training::Training,
};

pub(crate) struct Job {
    pub id: JobId,
    pub submission: Submission,
    /// The size of the submission's record.
    pub submission_bytes: usize,
    pub progress: Progress,
    pub data: Option<DataRecord>,
    pub parent: Option<ParentRecord>,
    /// Made once its data is stored.
    pub schedule: Option<Object>,
    /// The schedule's, once this leader has needed it.
    layout: Option<Arc<Layout>>,
    /// While the schedule is being made or read.
    scheduling: Option<Scheduling>,
    /// Some of its committed epochs must be run again.
    must_rebuild: bool,
    /// When a node last said how long it had been working on the next epoch, and what it said.
    epoch_age: Option<(Duration, Duration)>,
    pub committed_epochs: CommittedEpochs,
    /// Until the data is stored, and again if some of it is lost.
    pub ingest: Option<Ingest>,
    /// While a warm start's first epoch is being run.
    inheriting: Option<Inheriting>,
    /// While the finished model is being scored on the held-out rows.
    validating: Option<Validating>,
    /// While there are laps to run: the next epoch's, or those that rebuild something lost.
    pub training: Option<Training>,
    pub waiting_for: Option<String>,
    /// The disks are full, and it does nothing until this job has got on.
    giving_way_to: Option<JobId>,
    /// Why it has no capacity even after pre-empting the other jobs.
    pub short_of_capacity: Option<String>,
    pub submitted_at: Option<Duration>,
    pub stall_state: StallState,
}

impl Job {
    pub fn new(id: JobId, submission: Submission, progress: Progress) -> Self {
        let Submission { replicas, keep_epochs, .. } = submission;
        Self {
            id,
            submission_bytes: submission.stored_bytes(),
            submission,
            progress,
            data: None,
            parent: None,
            schedule: None,
            layout: None,
            scheduling: None,
            must_rebuild: false,
            epoch_age: None,
            committed_epochs: CommittedEpochs {
                inherited: Vec::new(),
                epochs: Vec::new(),
                read_pins: BTreeMap::new(),
                disk_replicas: replicas,
                keep_epochs,
            },
            ingest: None,
            inheriting: None,
            validating: None,
            training: None,
            waiting_for: None,
            giving_way_to: None,
            short_of_capacity: None,
            submitted_at: None,
            stall_state: StallState::Unblocked,
        }
    }

    pub fn key(&self, key: JobKey) -> Key {
        Key::Job(self.id, key)
    }

    /// Jobs are served in ascending order of this.
    pub fn place_in_queue(&self) -> impl Ord + use<> {
        (self.submission.priority, self.progress.turn, self.id)
    }

    /// Its name and its owner, for the record of who did what.
    pub fn description(&self) -> String {
        let Submission { name, user, .. } = &self.submission;
        name.as_ref()
            .map_or_else(|| format!("owned by {user}"), |it| format!("{it}, owned by {user}"))
    }

    pub fn planned_epochs(&self) -> u32 {
        self.submission.config.last_epoch()
    }

    /// It has epochs still to train.
    pub fn is_active(&self) -> bool {
        !self.progress.cancelled
            && self.progress.failure.is_none()
            && self.progress.committed_epoch < self.planned_epochs()
    }

    pub fn state(&self) -> JobState {
        let training = self.training.as_ref();
        let has_nodes =
            self.scheduling.is_some() || training.is_some_and(|it| it.nodes().len() > 0);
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
            _ if has_begun => JobState::Training,
            Progress { shape: None, .. } => JobState::Loading,
            Progress { started: true, .. } if self.data.is_none() || has_nodes => JobState::Loading,
            _ => JobState::Queued,
        }
    }

    pub fn needs(&self, shape: Shape) -> Needs {
        let Submission { replicas, keep_epochs, replicas_per_slice, ref config, .. } =
            self.submission;
        let layout = self.layout.clone().unwrap_or_else(|| {
            let parent = self.parent.iter().flat_map(|parent| &parent.blocks);
            let parent = Vec::from_iter(parent.map(|block| block.bytes));
            Arc::new(Layout::worst_case(config, shape, self.measured().scaled_columns, &parent))
        });
        let mut steps = StepMemory::new(&layout, self.measured());
        steps = steps.with_validation(&layout, self.measured(), &self.submission);
        steps = self
            .parent
            .iter()
            .fold(steps, |steps, it| steps.with_parent(shape, self.measured(), it));
        let footprint = match &self.data {
            Some(data) => {
                let stored = Vec::from_iter(data.example_blocks.iter().map(|block| block.bytes));
                Footprint::measured(layout, &stored)
            }
            None => Footprint::estimated(layout),
        };
        let upload_bytes = self.uploads().map(|object| object.bytes).sum();
        Needs {
            warm_start: config.parent.is_some(),
            footprint,
            epochs: self.planned_epochs(),
            replicas,
            keep_epochs,
            max_model_bytes: self.submission.max_model_bytes,
            replicas_per_slice,
            upload_bytes,
            reads_files: self.data.is_none() || self.can_read_again(),
            measured: self.measured(),
            steps,
        }
    }

    /// Exact once the job has its schedule. It is 0 until the data has been sized.
    pub fn class_blocks(&self) -> u32 {
        let committed = self.committed_epochs.epochs.last().map(|last| last.blocks.len() as u32);
        let estimate = |shape| Layout::estimate(&self.submission.config, shape).class_blocks();
        let known = self.layout.as_ref().map(|layout| layout.class_blocks()).or(committed);
        known.or_else(|| self.shape().map(estimate)).unwrap_or(0)
    }

    pub fn measured(&self) -> Measured {
        match (&self.data, &self.ingest) {
            _ if self.progress.shape.is_some() => self.progress.measured,
            (Some(data), _) => Measured {
                scaled_columns: data.scaled_columns,
                header_bytes: data.catalogue[0].bytes + data.stats.bytes,
                ..Measured::new(Object::total_bytes(&data.catalogue) + data.stats.bytes, &[], &[])
            },
            (None, ingest) => ingest.as_ref().map(Ingest::measured).unwrap_or_default(),
        }
    }

    fn can_read_again(&self) -> bool {
        matches!(self.submission.source, Source::Shared(_) | Source::Local { .. })
    }

    /// Those that it still needs.
    pub fn uploads(&self) -> impl Iterator<Item = &Object> {
        let pieces = match &self.submission.source {
            Source::Uploaded(pieces) if self.data.is_none() && self.is_active() => &pieces[..],
            _ => &[],
        };
        let held_out = self.submission.validation.iter().filter(|_| self.awaits_validation());
        pieces.iter().chain(held_out).map(|(_, object)| object)
    }

    /// It has held-out rows that are still to be scored.
    pub fn awaits_validation(&self) -> bool {
        let Progress { validation, cancelled, failure, .. } = &self.progress;
        !self.submission.validation.is_empty()
            && validation.is_none()
            && !cancelled
            && failure.is_none()
    }

    /// Does what follows the last epoch: records the time, and scores the held-out rows.
    pub fn finish(&mut self, cluster: &mut Cluster) {
        if self.is_active() {
            return;
        }
        if self.progress.ended_at.is_none() {
            self.progress.ended_at = Some(cluster.unix_seconds());
            self.save_progress(cluster);
        }
        let model = self.data.as_ref().zip(self.schedule).zip(self.committed_epochs.epochs.last());
        let Some(((data, schedule), model)) = model.filter(|_| self.awaits_validation()) else {
            self.validating = None;
            return;
        };
        if self.validating.is_none() {
            self.validating = Some(Validating::new(self.needs(data.shape).steps));
        }
        let validating = self.validating.as_mut().expect("it has just been started");
        if let Some(result) = validating.advance(cluster, &self.submission, data, schedule, model) {
            (self.progress.validation, self.validating) = (Some(result), None);
            self.save_progress(cluster);
        }
    }

    /// The shape of its data, once that is known.
    pub fn shape(&self) -> Option<Shape> {
        let stored = self.data.as_ref().map(|data| data.shape);
        stored.or(self.progress.shape).or_else(|| self.ingest.as_ref()?.shape())
    }

    pub fn save_progress(&self, cluster: &mut Cluster) {
        cluster.log.put(self.key(JobKey::Progress), &self.progress);
    }

    pub fn fail(&mut self, cluster: &mut Cluster, error: Error) {
        // The message may quote the job's data, and every user will see it.
        let error = Error::new(error.kind, printable(&error.message));
        cluster.log.announce(format!("job {} failed: {error}", self.id));
        self.progress.failure = Some(error);
        self.stop(cluster);
        self.save_progress(cluster);
    }

    pub fn stop(&mut self, cluster: &mut Cluster) {
        (self.ingest, self.scheduling, self.inheriting, self.waiting_for) =
            (None, None, None, None);
        self.must_rebuild = false;
        self.end_training(cluster);
    }

    fn end_training(&mut self, cluster: &mut Cluster) {
        if let Some(mut training) = self.training.take() {
            training.release_nodes(cluster, "the job has no more laps to run");
        }
    }

    /// Drops all that it can make again, and backs off until it is told `None`.
    pub fn give_way_to(&mut self, cluster: &mut Cluster, other: Option<JobId>) {
        if other.is_some() || self.giving_way_to.is_some() {
            self.stop(cluster);
        }
        self.giving_way_to = other;
    }

    pub fn is_giving_way(&self) -> bool {
        self.giving_way_to.is_some()
    }

    pub fn reason_for_waiting(&self) -> Option<String> {
        let other = self.giving_way_to.filter(|_| self.is_active());
        let giving_way =
            other.map(|job| format!("capacity on the disks, where job {job} goes first"));
        let capacity = giving_way.or_else(|| self.short_of_capacity.clone());
        let capacity = capacity.filter(|_| self.progress.failure.is_none());
        capacity.as_deref().or(self.waiting_for.as_deref()).map(printable)
    }

    /// The submission goes first: from then on a new leader would only tidy up the rest.
    pub fn delete(mut self, cluster: &mut Cluster) {
        self.stop(cluster);
        let mut keys = vec![
            JobKey::Submission,
            JobKey::Progress,
            JobKey::Data,
            JobKey::Parent,
            JobKey::Schedule,
        ];
        for committed in &self.committed_epochs.epochs {
            let (epoch, pages) =
                (committed.view.epoch, committed.blocks.len().div_ceil(BLOCKS_PER_PAGE));
            keys.extend([JobKey::Epoch(epoch), JobKey::Normalizers(epoch)]);
            keys.extend((0..pages as u32).map(|page| JobKey::Blocks(epoch, page)));
        }
        keys.into_iter().for_each(|key| cluster.log.delete(self.key(key)));
    }

    /// Takes in what workers have finished, and commits if that completes an epoch.
    pub fn collect(&mut self, cluster: &mut Cluster) {
        if self.giving_way_to.is_some() {
            return;
        }
        if let Err(error) = self
            .advance_ingest(cluster)
            .and_then(|()| self.advance_schedule(cluster))
            .and_then(|()| self.collect_training(cluster))
            .and_then(|()| self.advance_inheritance(cluster))
        {
            self.fail(cluster, error);
        }
    }

    fn advance_ingest(&mut self, cluster: &mut Cluster) -> Result<(), Error> {
        if self.progress.shape.is_some() && !self.progress.started {
            // It is waiting for disk, so its parsed rows must not take that of the jobs ahead of it.
            self.ingest = None;
        } else if self.data.is_none() && self.is_active() && self.ingest.is_none() {
            self.ingest = Some(Ingest::new());
        }
        let Some(ingest) = &mut self.ingest else { return Ok(()) };
        let data = ingest.advance(cluster, &self.submission, &self.progress)?;
        if let Some(report) = ingest.report().filter(|_| self.progress.shape.is_none()) {
            self.progress.warnings = report.warnings.iter().map(|it| printable(it)).collect();
            self.progress.chosen_features = report.chosen_features.as_deref().map(printable);
            self.progress.bad_rows = printable_rows(&report.bad_rows);
        }
        if self.progress.started || ingest.shape().is_none() {
            self.waiting_for = ingest.waiting_for();
        }
        if let Some(submitted) = self.submitted_at {
            self.progress.ingest_steps = ingest.phases_since(submitted);
        }
        let Some(data) = data else { return Ok(()) };
        if self.data.as_ref().is_some_and(|stored| stored.example_blocks != data.example_blocks) {
            return Err(Error::not_found(
                "some example blocks are gone, and the files have changed",
            ));
        }
        cluster.log.put(self.key(JobKey::Data), &data);
        cluster.log.announce(format!("job {} has stored data set {}", self.id, data.hash.short()));
        (self.data, self.ingest, self.waiting_for) = (Some(data), None, None);
        Ok(())
    }

    /// It has its data, and an epoch to train or something to rebuild.
    pub fn has_laps_to_run(&self) -> bool {
        self.data.is_some() && (self.must_rebuild || (self.is_active() && self.progress.started))
    }

    fn advance_schedule(&mut self, cluster: &mut Cluster) -> Result<(), Error> {
        let is_lost = self.schedule.is_some_and(|schedule| cluster.replicas.is_lost(&schedule));
        let is_wanted = (self.has_laps_to_run() && self.layout.is_none())
            || (is_lost && self.progress.failure.is_none());
        let Some(data) = self.data.as_ref().filter(|_| is_wanted) else {
            if self.scheduling.take().is_some() {
                self.waiting_for = None;
            }
            return Ok(());
        };
        if self.scheduling.is_none() {
            self.scheduling = Some(Scheduling::new(self.needs(data.shape).steps));
        }
        let scheduling = self.scheduling.as_mut().expect("it has just been started");
        let inputs = (data, self.parent.as_ref());
        let made = scheduling.advance(cluster, &self.submission, inputs, self.schedule)?;
        self.waiting_for = scheduling.waiting_for();
        if let Some((schedule, layout)) = made {
            if self.schedule.replace(schedule).is_none() {
                cluster.log.put(self.key(JobKey::Schedule), &schedule);
            }
            (self.layout, self.scheduling, self.waiting_for) = (Some(layout), None, None);
        }
        Ok(())
    }

    /// Does nothing unless it has laps to run and knows its layout.
    fn begin_training(&mut self) {
        if self.training.is_none()
            && self.has_laps_to_run()
            && self.layout.is_some()
            && let (Some(data), Some(schedule)) = (&self.data, self.schedule)
        {
            let footprint = self.needs(data.shape).footprint;
            let mut training =
                Training::new(self.id, &self.submission, data.clone(), schedule, footprint);
            training.aim_at(self.is_active().then_some(self.progress.committed_epoch + 1));
            self.training = Some(training);
        }
    }

    /// A node has been working on `epoch` for this long, perhaps since before this leader's term.
    pub fn backdate(&mut self, now: Duration, epoch: u32, age: Duration) {
        let is_older = self.epoch_age.is_none_or(|(then, known)| age > known + (now - then));
        if self.is_active() && epoch == self.progress.committed_epoch + 1 && is_older {
            self.epoch_age = Some((now, age));
        }
    }

    fn collect_training(&mut self, cluster: &mut Cluster) -> Result<(), Error> {
        if self.is_active() {
            self.begin_training();
        }
        let Some(training) = &mut self.training else { return Ok(()) };
        if let Some((then, age)) = self.epoch_age.take() {
            training.backdate(cluster.now, age + (cluster.now - then));
        }
        training.collect(cluster, &mut self.committed_epochs)?;
        if let Some(declared) = self.submission.max_model_bytes {
            let written: u64 = training.next_blocks().map(|block| block.object.bytes).sum();
            if written > declared {
                return Err(Error::bad_input(format!(
                    "the model of epoch {} has reached {}, but --max-model-size {} was declared; \
                     raise it, or leave it out",
                    self.progress.committed_epoch + 1,
                    ByteSize(written),
                    ByteSize(declared)
                )));
            }
        }
        if let (Some(submitted), Some(began)) = (self.submitted_at, training.began()) {
            (self.submitted_at, self.progress.loading_seconds) =
                (None, Some((began - submitted).as_secs_f64()));
            cluster.log.put(Key::Job(self.id, JobKey::Progress), &self.progress);
        }
        if training.commit(cluster, &mut self.committed_epochs, &mut self.progress) {
            let next = self.is_active().then_some(self.progress.committed_epoch + 1);
            self.training.iter_mut().for_each(|training| training.aim_at(next));
        }
        if self.training.as_ref().is_some_and(|training| !training.has_laps_to_run()) {
            self.end_training(cluster);
            self.waiting_for = None;
        }
        Ok(())
    }

    fn advance_inheritance(&mut self, cluster: &mut Cluster) -> Result<(), Error> {
        self.committed_epochs.inherited.clear();
        let inheriting_training = self.training.as_ref().filter(|training| training.inherits());
        let Some((training, parent)) = inheriting_training.zip(self.parent.as_ref()) else {
            self.inheriting = None;
            return Ok(());
        };
        if self.inheriting.is_none() {
            let schedule = self.schedule.expect("training needs it");
            let needs = self.needs(training.data().shape);
            self.inheriting = Some(Inheriting::new(cluster, schedule, &needs, parent));
        }
        let (Some(training), Some(inheriting)) = (&mut self.training, &mut self.inheriting) else {
            unreachable!("both have just been seen")
        };
        match inheriting.advance(cluster, &self.submission, training.data(), parent)? {
            Some(blocks) => self.committed_epochs.inherited = blocks,
            None => {
                training.release_nodes(cluster, "its memory is needed to make the first weights")
            }
        }
        Ok(())
    }

    /// Why a warm start cannot run a lap yet, if it cannot.
    pub fn awaited_inheritance(&self) -> Option<String> {
        self.inheriting
            .as_ref()
            .filter(|_| self.committed_epochs.inherited.is_empty())
            .map(Inheriting::waiting_for)
    }

    /// Says which objects it wants, and sets about getting back those that are lost.
    pub fn review(&mut self, cluster: &mut Cluster, desired: &mut DesiredObjects) {
        let saved = DesiredReplicas::saved(self.submission.replicas);
        let may_work = self.progress.failure.is_none() && self.giving_way_to.is_none();
        let urgency = match &self.training {
            _ if !may_work => Rebuild::Never,
            Some(training) if training.is_blocked(cluster, &self.committed_epochs) => {
                Rebuild::Urgent
            }
            _ => Rebuild::Unhurried,
        };
        let rebuild = self.committed_epochs.review(cluster, desired, urgency);
        self.must_rebuild = rebuild.is_some();
        desired.add(&self.schedule, saved);
        if let Some(scheduling) = &self.scheduling {
            scheduling.add_desired(desired, self.submission.replicas);
        }
        // A node that restarts reports its uploads as pinned again, but the job has taken them over.
        cluster.replicas.uploads_mut().hand_over(self.submission.key);
        desired.add(self.uploads(), saved);
        if let Some(data) = &self.data {
            desired.add(data.objects(), saved);
        }
        desired.add(self.parent.iter().flat_map(ParentRecord::objects), saved);
        if let Some(inheriting) = &self.inheriting {
            inheriting.add_desired(desired, self.committed_epochs.copies_for(1));
        }
        if !may_work {
            return;
        }
        self.begin_training();
        if let Some(training) = &mut self.training {
            training.rebuild(rebuild);
            training.review(cluster, desired, &self.committed_epochs);
        }
        if let Err(error) = self.recover_data(cluster) {
            self.fail(cluster, error);
        }
        if let Some(ingest) = &self.ingest {
            ingest.add_desired(cluster, desired, self.submission.replicas);
        }
    }

    /// Lost data is read again if the nodes can still read its files. Otherwise the job waits while
    /// a node that is down might have it, and then fails.
    fn recover_data(&mut self, cluster: &Cluster) -> Result<(), Error> {
        let Some(data) = &self.data else { return Ok(()) };
        let lost = data.objects().find(|object| cluster.replicas.is_lost(object));
        let Some(lost) = lost.filter(|_| self.has_laps_to_run() || self.scheduling.is_some())
        else {
            self.ingest = None;
            return Ok(());
        };
        if self.can_read_again() {
            // Reading the files would slow the training, for data whose nodes will probably return.
            let can_wait = !cluster.members.are_all_up()
                && self.scheduling.is_none()
                && self.training.as_ref().is_some_and(|it| it.has_data_in_reach(cluster))
                && !cluster.replicas.is_lost_for(lost, DELAYS_BEFORE_AN_UNHURRIED_REBUILD);
            if can_wait {
                return Ok(());
            }
            self.ingest.get_or_insert_with(Ingest::new);
        } else if cluster.members.are_all_up() {
            let what = match data.example_blocks.iter().position(|block| block == lost) {
                Some(index) => format!("example block {index}"),
                None => "the catalogue".to_owned(),
            };
            let digest = lost.digest;
            return Err(Error::not_found(format!(
                "every copy of {what} ({digest}) is gone, and it cannot be made again. \
                 Submit the data again"
            )));
        }
        Ok(())
    }
}
