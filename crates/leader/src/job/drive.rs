//! Advances a job's drivers, and moves the job from one phase to the next.

use std::time::Duration;

use rotamax_base::{ByteSize, Error, Result};
use rotamax_wire::{
    NodeName, Object, Scheduled, Source, Validation,
    limits::{printable, printable_rows},
    record::{JobKey, Key, ParentRecord},
    upload_key,
};

use super::{
    Job,
    loss::Loss,
    metadata,
    phase::{Laps, Phase, Rebuilding, Replay},
    recovery::Rebuilds,
};
use crate::{
    cluster::Cluster,
    committed_epochs::{CommittedEpochs, Rebuild},
    ingest::{
        BlockedStep, Ingest, Inheriting, Measuring, Remaking, Scheduling, Validating, changed_files,
    },
    repair::{Copyset, DesiredObjects, DesiredReplicas},
    training::Training,
};

impl Job {
    /// The first phase whose result is missing, with a new driver.
    fn next_phase(&self) -> Phase {
        let steps = |shape| self.needs(shape).steps;
        let admitted_bytes = self.progress.admitted_memory_bytes;
        match &self.data {
            Some(_) if !self.is_active() && self.awaits_distance() => {
                Phase::Measuring(Measuring::new())
            }
            Some(data) if !self.is_active() && self.awaits_validation() => {
                Phase::Validating(Validating::new(steps(data.shape), admitted_bytes))
            }
            _ if !self.is_active() || self.is_scoring() => Phase::Ended,
            _ if self.is_queued() || self.is_preempted() => Phase::Waiting,
            None => Phase::Ingesting(Ingest::new()),
            // It has another job's data set, or has stored its own on trial, and has not started.
            Some(_) if !self.progress.started => Phase::Waiting,
            Some(data) => match self.new_laps() {
                Some(laps) => Phase::Training(laps),
                None => Phase::Scheduling(Scheduling::new(steps(data.shape), admitted_bytes)),
            },
        }
    }

    /// Leaves [`Phase::Waiting`], if the job no longer has a reason to wait.
    fn resume(&mut self) {
        if matches!(self.work.phase, Phase::Waiting) {
            self.work.phase = self.next_phase();
        }
    }

    /// Returns `None` until the job has its data, its schedule and the schedule's layout.
    pub(super) fn new_laps(&self) -> Option<Box<Laps>> {
        self.layout.as_ref()?;
        let (mut data, schedule) = (self.data.clone()?, self.schedule?);
        // Its fingerprints cover the header of its models.
        data.catalogue_digest = self.progress.catalogue_digest(&data, &self.submission.config);
        let footprint = self.needs(data.shape).footprint;
        let mut training = Training::new(
            self.id,
            &self.submission,
            data,
            self.files().is_some(),
            schedule,
            footprint,
        );
        self.stand_ins().for_each(|(number, object)| training.use_stand_in(number, *object));
        training.set_next_epoch(self.next_epoch());
        training.set_admitted_memory(self.progress.admitted_memory_bytes);
        Some(Box::new(Laps { training, inheriting: None }))
    }

    pub(super) fn next_epoch(&self) -> Option<u32> {
        self.is_active().then_some(self.progress.committed_epoch + 1)
    }

    /// Whether it has an epoch to train or to rebuild, and the data to do that with.
    pub fn has_laps_to_run(&self) -> bool {
        let must_replay = !matches!(self.work.rebuilding.epochs, Replay::NotNeeded);
        self.data.is_some() && (must_replay || (self.is_active() && self.progress.started))
    }

    /// Drops every driver that writes to disk, so that all of the job's temporary files are freed.
    /// If the job is still active, it starts its present phase again.
    pub fn stop(&mut self, cluster: &mut Cluster) {
        self.release_nodes(cluster);
        self.work.rebuilding = Rebuilding::default();
        self.scoring.iter_mut().for_each(|it| it.driver = Default::default());
        self.committed_epochs.inherited = Default::default();
        match self.work.phase {
            Phase::Deferred { .. } if self.is_active() => {}
            _ if self.is_active() => self.work.phase = Phase::Waiting,
            _ if self.awaits_validation() || self.awaits_distance() => {}
            _ => self.work.phase = Phase::Ended,
        }
    }

    /// Call it before dropping the job's laps, so that its placement is removed from the records.
    pub(super) fn release_nodes(&mut self, cluster: &mut Cluster) {
        if let Some(laps) = self.work.laps_mut() {
            laps.training.release_nodes(cluster, "the job has no more laps to run");
        }
        self.waiting_for = None;
    }

    /// Takes in what the nodes have finished, and commits an epoch if that completes one.
    pub fn collect(&mut self, cluster: &mut Cluster) {
        if self.is_scoring() {
            return self.advance_scoring(cluster);
        }
        self.resume();
        self.advance_comparisons(cluster);
        self.advance_file_check(cluster);
        if self.is_preempted() {
            return;
        }
        self.advance_reading(cluster);
        // A phase that ends is followed at once by the next, since no report would come to start it.
        if let Err(error) = self
            .advance_ingest(cluster)
            .and_then(|()| self.advance_schedule(cluster))
            .and_then(|()| self.advance_training(cluster))
            .and_then(|()| self.advance_inheritance(cluster))
        {
            self.fail(cluster, error);
        }
    }

    fn advance_ingest(&mut self, cluster: &mut Cluster) -> Result<()> {
        let lacks_footprint = self.work.ingest().is_some_and(|it| it.lacks_footprint());
        let needs = self.progress.shape.filter(|_| lacks_footprint).map(|shape| self.needs(shape));
        let Phase::Ingesting(ingest) = &mut self.work.phase else { return Ok(()) };
        needs.into_iter().for_each(|needs| ingest.note_footprint(cluster, &needs.footprint));
        let data =
            ingest.advance(cluster, (&self.submission, self.parent.as_ref()), &self.progress)?;
        // A job reads its files again after waiting in the queue, after a pre-emption and under a new leader.
        match (ingest.rows_digest(), self.progress.shape.and(self.progress.rows_digest)) {
            (Some(read), Some(admitted)) if read != admitted => return Err(changed_files()),
            (Some(read), _) => self.progress.rows_digest = Some(read),
            (None, _) => {}
        }
        if self.has_other_files_than_earlier() {
            return Err(changed_files());
        }
        let Phase::Ingesting(ingest) = &self.work.phase else { return Ok(()) };
        if let Some(listed) = ingest.listed_files().filter(|_| self.progress.shape.is_none()) {
            self.progress.files_digest = listed.digest;
            self.progress.sources.clone_from(&listed.sources);
            self.progress.input.clone_from(&listed.input);
            let stored = self.progress.names_stored_apart().cloned();
            self.progress.file_names.clone_from(&listed.names);
            self.save_file_names(cluster, stored);
        }
        let Phase::Ingesting(ingest) = &mut self.work.phase else { return Ok(()) };
        if let Some(report) = ingest.report().filter(|_| self.progress.shape.is_none()) {
            self.progress.warnings = report.warnings.iter().map(|it| printable(it)).collect();
            self.progress.chosen_features = report.chosen_features.as_deref().map(printable);
            self.progress.dialect = report.dialect.as_deref().map(printable);
            self.progress.lists = report.lists;
            self.progress.has_no_tables = !report.has_tables;
            self.progress.has_parquet = ingest.has_parquet();
            self.progress.bad_rows = printable_rows(&report.bad_rows);
        }
        if self.progress.started || ingest.is_on_trial() || ingest.shape().is_none() {
            self.waiting_for = ingest.waiting_for();
        }
        if let Some(submitted) = self.submitted_at {
            self.progress.ingest_steps = ingest.phases_since(submitted);
        }
        let Some(data) = data else { return self.advance_preloading(cluster) };
        let early_scheduling = ingest.take_scheduling();
        self.homes = ingest.homes().to_vec();
        if ingest.is_on_trial() {
            // Whichever leader admits the job needs these.
            self.progress.measured = ingest.measured();
        }
        self.progress.measured.stored_bytes = Some(Object::total_bytes(&data.example_blocks));
        self.save_progress(cluster);
        assert!(self.data.is_none(), "a job's stored data is never replaced");
        cluster.log.put(self.key(JobKey::Data), &data);
        cluster.log.announce(format!("job {} has stored data set {}", self.id, data.hash.short()));
        (self.data, self.waiting_for) = (Some(data), None);
        self.sizes.take();
        self.work.phase = match (self.next_phase(), early_scheduling) {
            (Phase::Scheduling(_), Some(begun)) => Phase::Scheduling(begun),
            (next, _) => next,
        };
        Ok(())
    }

    fn advance_preloading(&mut self, cluster: &mut Cluster) -> Result<()> {
        let ingest = self.work.ingest().filter(|_| self.progress.started);
        let shape = ingest.and_then(|it| it.shape_to_preload(cluster));
        let memory = shape.map(|shape| self.needs(shape).steps);
        let Phase::Ingesting(ingest) = &mut self.work.phase else { return Ok(()) };
        if let Some(memory) = memory {
            ingest.begin_preloading(Scheduling::new(memory, self.progress.admitted_memory_bytes));
        }
        let inputs = (self.parent.as_ref(), self.progress.model_columns.as_ref());
        ingest.preload(cluster, &self.submission, inputs)
    }

    fn advance_schedule(&mut self, cluster: &mut Cluster) -> Result<()> {
        self.recover_schedule(cluster);
        let recorded = Vec::from_iter(self.scheduled_objects().copied());
        let (Some(scheduling), Some(data)) = (self.work.scheduling_mut(), &self.data) else {
            return Ok(());
        };
        let inputs = (data, self.parent.as_ref(), self.progress.model_columns.as_ref());
        let made = scheduling.advance(cluster, &self.submission, inputs, &recorded)?;
        self.waiting_for = scheduling.waiting_for();
        let Some(Scheduled { schedule, layout, epochs, parent_blocks, header, findings }) = made
        else {
            return Ok(());
        };
        if self.schedule.replace(schedule).is_none() {
            if let Some(header) = header {
                self.progress.model_header = Some(*header);
                self.save_progress(cluster);
            }
            let awaits_distance = self.submission.config.exact && findings.solver_passes.is_none();
            if findings != self.progress.findings || awaits_distance {
                (self.progress.findings, self.progress.awaits_distance) =
                    (findings, awaits_distance);
                self.progress.warnings.extend(findings.warning());
                self.save_progress(cluster);
            }
            if self.progress.chosen_epochs.is_some_and(|most| epochs < most) {
                self.progress.chosen_epochs = Some(epochs);
                self.save_progress(cluster);
            }
            cluster.log.put(self.key(JobKey::Schedule), &schedule);
        }
        (self.layout, self.parent_blocks, self.waiting_for) = (Some(layout), parent_blocks, None);
        self.sizes.take();
        if self.work.rebuilding.schedule.take().is_none() {
            self.work.phase = self.next_phase();
        }
        Ok(())
    }

    /// Notes that a node has been working on `epoch` for `age`, perhaps since before this leader's term. The
    /// epoch's recorded time then includes that work. `newcomer` is that node, if this is its first session
    /// with this leader. Returns whether its work can still be adopted.
    pub fn note_earlier_work(
        &mut self,
        now: Duration,
        (epoch, age): (u32, Duration),
        newcomer: Option<&NodeName>,
    ) -> bool {
        if self.next_epoch() != Some(epoch) {
            return false;
        }
        if self.epoch_age.is_none_or(|(then, known)| age > known + (now - then)) {
            self.epoch_age = Some((now, age));
        }
        let newcomer = newcomer.filter(|_| self.training().is_none_or(Training::can_adopt));
        self.to_adopt.extend(newcomer.cloned());
        newcomer.is_some()
    }

    fn advance_training(&mut self, cluster: &mut Cluster) -> Result<()> {
        let planned_epochs = self.planned_epochs();
        let Some(Laps { training, .. }) = self.work.laps_mut() else { return Ok(()) };
        if let Some((then, age)) = self.epoch_age.take() {
            training.backdate(cluster.now, age + (cluster.now - then));
        }
        if !self.homes.is_empty() {
            training.set_homes(std::mem::take(&mut self.homes));
        }
        training.adopt_from(std::mem::take(&mut self.to_adopt));
        training.collect(cluster, &mut self.committed_epochs)?;
        let epoch = self.progress.committed_epoch + 1;
        if let Some(declared) = self.submission.max_model_bytes {
            let written: u64 = training.next_blocks().map(|block| block.object.bytes).sum();
            if written > declared {
                let [written, declared] = [written, declared].map(ByteSize);
                return Err(Error::bad_input(format!(
                    "the model of epoch {epoch} has reached {written}, but --max-model-size \
                     {declared} was declared; raise it, or leave it out"
                )));
            }
        }
        if let (Some(submitted), Some(began)) = (self.submitted_at, training.began()) {
            (self.submitted_at, self.progress.loading_seconds) =
                (None, Some((began - submitted).as_secs_f64()));
            cluster.log.put(Key::Job(self.id, JobKey::Progress), &self.progress);
        }
        // A parent may have 100,000 blocks, which are too many to look up at every event.
        let is_safe = |object| {
            cluster.replicas.is_saved(object, self.submission.replicas)
                || cluster.is_gone_for_good(object)
        };
        if !training.has_all_results() || !self.borrowed_objects().all(is_safe) {
            return Ok(());
        }
        let Laps { training, .. } = self.work.laps_mut().expect("it has just been seen");
        if training.commit(cluster, &mut self.committed_epochs, &mut self.progress) {
            training.set_next_epoch((epoch < planned_epochs).then_some(epoch + 1));
            if epoch == planned_epochs {
                self.end_training(cluster);
            }
        }
        Ok(())
    }

    /// The data and the parent that it has taken from other jobs, until its first commit. Those jobs
    /// may keep fewer copies, so that commit waits until they have as many as this job asks for.
    /// Later ones do not, because training goes on from memory while copies are out of reach.
    pub(super) fn borrowed_objects(&self) -> impl Iterator<Item = &Object> {
        let is_before_commit = self.is_active() && self.progress.started;
        let is_before_commit = is_before_commit && self.progress.committed_epoch == 0;
        let has_borrowed_data = matches!(self.submission.source, Source::SameAs(_));
        let data = self.data.iter().filter(move |_| is_before_commit && has_borrowed_data);
        let parent = self.parent.iter().filter(move |_| is_before_commit);
        data.flat_map(|data| data.objects()).chain(parent.flat_map(ParentRecord::objects))
    }

    /// Leaves [`Phase::Training`] after the last commit. A replay that is under way carries on.
    fn end_training(&mut self, cluster: &mut Cluster) {
        let is_replaying = self.training().is_some_and(Training::has_laps_to_run);
        if !is_replaying {
            self.release_nodes(cluster);
        }
        self.look_for_model(cluster);
        let next = self.next_phase();
        if let Phase::Training(laps) = std::mem::replace(&mut self.work.phase, next)
            && is_replaying
        {
            self.work.rebuilding.epochs = Replay::Running(laps);
        }
    }

    fn advance_inheritance(&mut self, cluster: &mut Cluster) -> Result<()> {
        self.committed_epochs.inherited = Default::default();
        let (Some(laps), Some(parent), Some(schedule)) =
            (self.work.laps(), &self.parent, self.schedule)
        else {
            return Ok(());
        };
        let new = (laps.training.inherits() && laps.inheriting.is_none()).then(|| {
            let data = laps.training.data();
            let needs = self.needs(data.shape);
            let (blocks, admitted_bytes) =
                (&self.parent_blocks, self.progress.admitted_memory_bytes);
            Inheriting::new(cluster, schedule, &needs, (data, parent), blocks, admitted_bytes)
        });
        let Laps { training, inheriting } = self.work.laps_mut().expect("it has just been seen");
        *inheriting = inheriting.take().filter(|_| training.inherits()).or(new);
        let Some(inheriting) = inheriting else { return Ok(()) };
        match inheriting.advance(cluster, &self.submission, training.data(), parent)? {
            Some(blocks) => self.committed_epochs.inherited = blocks,
            None => {
                training.release_nodes(cluster, "its memory is needed to make the first weights")
            }
        }
        Ok(())
    }

    /// Does what follows the end of training: records the time, and scores the held-out rows.
    ///
    /// A job that has ended without being admitted gives up its data and its parent. No disk was
    /// ever promised for them, and it has no model that they could rebuild.
    pub fn finish(&mut self, cluster: &mut Cluster) {
        if !self.is_active() && !self.is_admitted() {
            let data = self.data.take().map(|_| JobKey::Data);
            let parent = self.parent.take().map(|_| JobKey::Parent);
            let files = self.files.take().map(|_| JobKey::Files);
            if files.is_some() {
                self.submission_metadata = metadata::of_submission(&self.submission);
            }
            for key in [data, parent, files].into_iter().flatten() {
                cluster.log.delete(self.key(key));
            }
        }
        let is_undated = !self.is_active() && self.progress.ended_at.is_none();
        if is_undated && !self.is_damaged() && cluster.has_second_clock() {
            let [_, latest] = cluster.unix_seconds_bounds();
            self.progress.ended_at = Some(latest);
            self.save_progress(cluster);
        }
        self.advance_measuring(cluster);
        let loss = match &self.loss {
            Loss::Gone(error) | Loss::NotRebuilt(error) => Some(error),
            _ => None,
        };
        if let Phase::Validating(validating) = &mut self.work.phase
            && let (Some(data), Some(schedule)) = (&self.data, self.schedule)
            && let Some(model) = self.committed_epochs.epochs.last()
            && let catalogue = self.progress.catalogue(data)
            && let Some(result) =
                validating.advance(cluster, &self.submission, (&catalogue, schedule, model), loss)
        {
            self.end_validation(cluster, result);
        }
    }

    fn advance_measuring(&mut self, cluster: &mut Cluster) {
        let is_rebuilding = if self.work.ingest().is_some() {
            Remaking::Data
        } else if self.work.scheduling().is_some() || self.has_laps_to_run() {
            Remaking::Model
        } else {
            Remaking::Nothing
        };
        let Phase::Measuring(measuring) = &mut self.work.phase else { return };
        let result = match (&self.data, self.schedule, self.committed_epochs.epochs.last()) {
            (Some(data), Some(schedule), Some(model)) => {
                measuring.advance(cluster, &self.submission, (data, schedule, model), is_rebuilding)
            }
            _ => Err(Error::not_found("its data or its model is no longer stored")),
        };
        result.transpose().into_iter().for_each(|result| self.end_measuring(cluster, result));
    }

    pub(super) fn end_measuring(&mut self, cluster: &mut Cluster, distance: Result<f64>) {
        let progress = &mut self.progress;
        progress.findings.distance_from_optimum = distance.as_ref().ok().copied();
        progress.warnings.extend(progress.findings.warning());
        if let Err(error) = distance {
            progress.warnings.push(Measuring::GIVEN_UP.to_owned());
            let job = self.id;
            cluster.log.announce(format!(
                "job {job} cannot measure its distance from the optimum: {error}"
            ));
        }
        progress.awaits_distance = false;
        self.save_progress(cluster);
        self.work.phase = self.next_phase();
    }

    pub(super) fn end_validation(&mut self, cluster: &mut Cluster, result: Validation) {
        (self.progress.validation, self.work.phase) = (Some(result), Phase::Ended);
        self.save_progress(cluster);
    }

    /// The driver of its laps and the epochs that they start from, so that the job queue can give
    /// it nodes.
    pub fn training_mut(&mut self) -> Option<(&mut Training, &CommittedEpochs)> {
        Some((&mut self.work.laps_mut()?.training, &self.committed_epochs))
    }

    /// Why it could not run a lap, or not commit its first epoch, however many nodes it had.
    pub fn missing_input(&self, cluster: &Cluster) -> Option<String> {
        let Laps { training, inheriting } = self.work.laps()?;
        let inheriting = inheriting.as_ref().filter(|_| self.committed_epochs.inherited.is_empty());
        if self.loss.lacks_an_input() && self.borrowed_objects().next().is_some() {
            return Some("a good copy of the input that its error names".to_owned());
        }
        inheriting.map(Inheriting::waiting_for).or_else(|| {
            let why = match &self.work.rebuilding.data {
                Some(_) if cluster.members.are_all_up() => {
                    "that were lost to be read again from its files"
                }
                _ if cluster.members.are_all_up() => "of which no node has a copy that it can read",
                _ => "of which every copy is on a node that is down",
            };
            (!training.can_reach_data(cluster)).then(|| format!("example blocks {why}"))
        })
    }

    /// Whether it has steps to run, besides any laps.
    pub fn has_steps(&self) -> bool {
        let is_inheriting = self.work.laps().is_some_and(|laps| laps.inheriting.is_some());
        self.work.ingest().is_some()
            || (self.is_scoring() && self.is_active())
            || self.work.scheduling().is_some()
            || (is_inheriting && self.committed_epochs.inherited.is_empty())
            || matches!(self.work.phase, Phase::Measuring(_) | Phase::Validating(_))
    }

    /// Returns a step that has been blocked since the last call, if there is one.
    /// Until the next call, the job's status then says that it waits for that memory.
    pub fn take_blocked_step(&mut self) -> Option<BlockedStep> {
        let blocked = [
            self.work.ingest().and_then(Ingest::take_blocked),
            self.scoring.as_ref().and_then(|it| it.driver.take_blocked()),
            self.work.scheduling().and_then(Scheduling::take_blocked),
            self.work.laps().and_then(|laps| laps.inheriting.as_ref()?.take_blocked()),
            match &self.work.phase {
                Phase::Measuring(measuring) => measuring.take_blocked(),
                Phase::Validating(validating) => validating.take_blocked(),
                _ => None,
            },
        ];
        let step = blocked.into_iter().flatten().next();
        self.awaited_memory = step.as_ref().map(|step| step.reason.clone());
        step
    }

    /// Sets what its laps are waiting for.
    pub fn set_waiting_for(&mut self, reason: Option<String>) {
        self.waiting_for = reason;
    }

    /// Gives its slice replicas all the work that they should have now.
    pub fn dispatch(&mut self, cluster: &mut Cluster) {
        if let Some(Laps { training, .. }) = self.work.laps_mut()
            && let Err(error) =
                training.dispatch(cluster, &self.committed_epochs, &mut self.progress)
        {
            self.fail(cluster, error);
        }
    }

    /// Whether it has been admitted, and is storing its data with nothing holding it up.
    pub fn is_storing_data(&self) -> bool {
        matches!(self.work.phase, Phase::Ingesting(_))
            && self.waiting_for.is_none()
            && self.awaited_memory.is_none()
    }

    /// How many rows have been parsed, if it has been reading its files for at least `delay` and
    /// their size is still unknown. It is `None` too if the rest will soon have been read.
    pub fn rows_parsed_after(&self, delay: Duration, now: Duration) -> Option<u64> {
        let Phase::Ingesting(ingest) = &self.work.phase else { return None };
        let is_due = self.submitted_at.is_none_or(|at| now >= at + delay);
        (is_due && self.shape().is_none() && ingest.has_much_to_parse())
            .then(|| ingest.parsed_rows())
    }

    fn drop_old_lists(&mut self, cluster: &mut Cluster) {
        let is_replaying = !matches!(self.work.rebuilding.epochs, Replay::NotNeeded)
            || self.training().is_some_and(Training::is_replaying);
        if !is_replaying {
            self.committed_epochs.drop_old_lists(self.id, &mut cluster.log);
        }
    }

    /// Asks for its model to be gathered, if it has ended and only the nodes have that model. The
    /// copies stay where they are at first and while they are read, or the readers would have to find
    /// them again. Only a copy that is to outlast the machines under notice does not wait for that.
    fn gather_model(&self, cluster: &Cluster, desired: &mut DesiredObjects) {
        let Some(ended_at) = self.progress.ended_at else { return };
        let is_in_use = self.is_lent || self.is_being_read() || self.has_steps();
        let is_due = cluster.unix_seconds() >= ended_at + cluster.timeouts.repair_delay().as_secs();
        let Some(data) = self.data.as_ref().filter(|_| !self.needs_no_model_on_nodes()) else {
            return;
        };
        let model = self.committed_epochs.kept_objects().chain(self.scheduled_objects());
        let model = model.chain(&data.catalogue);
        if !is_due || is_in_use {
            return desired.add(model, DesiredReplicas::of_model(self.submission.replicas));
        }
        for (object, copyset) in Copyset::assign(&cluster.members, data.hash, model.collect()) {
            desired.add([object], DesiredReplicas::gathered(self.submission.replicas, copyset));
        }
    }

    /// Asks for backups of all that it would take longer to make again than to read its files.
    fn plan_backup(&mut self, cluster: &Cluster, desired: &mut DesiredObjects) {
        if cluster.replicas.backed_up().is_on {
            let has_ended = !self.is_active();
            desired.backups.extend(self.scheduled_objects());
            desired.backups.extend(self.parent.iter().flat_map(ParentRecord::objects));
            desired.backups.extend(self.committed_epochs.plan_backup(cluster, has_ended));
            if let Some(data) = &self.data {
                desired.backups.extend(data.catalogue.iter().chain([&data.stats, &data.order]));
            }
        }
    }

    /// Adds the objects that it needs to `desired`, and starts to rebuild those that are lost.
    pub fn review(
        &mut self,
        cluster: &mut Cluster,
        desired: &mut DesiredObjects,
        rebuilds: &mut Rebuilds,
    ) {
        self.resume();
        self.review_holds(cluster);
        self.review_wait_for_proof(cluster.now);
        if self.needs_no_model_on_nodes() {
            self.review_cache(cluster);
        }
        self.hold_readers_pins(cluster);
        self.record_readers(cluster);
        // A node that restarts reports its uploads as pinned again, but the job has taken them over.
        let uploader = self.progress.submitted_by.as_ref().unwrap_or(&self.submission.user);
        cluster.replicas.uploads_mut().hand_over(upload_key(uploader, self.submission.nonce));
        let replicas = self.submission.replicas;
        self.comparisons.add_desired(cluster, desired, replicas);
        desired.add(self.inputs(), DesiredReplicas::saved(replicas));
        desired.add(self.borrowed_objects(), DesiredReplicas::urgently(replicas));
        // No node has the catalogue in memory, and only a whole ingest would make it again.
        let catalogue = self.data.iter().filter(|_| self.is_active()).flat_map(|it| &it.catalogue);
        desired.add(catalogue, DesiredReplicas::urgently(replicas));
        if let Some(scoring) = &self.scoring {
            return scoring.driver.add_desired(desired, replicas);
        }
        self.gather_model(cluster, desired);
        if self.is_halted() || self.is_preempted() || self.needs_no_model_on_nodes() {
            (self.loss, self.committed_epochs.backup) = (Loss::None, Default::default());
            self.committed_epochs.review(cluster, desired, Rebuild::Never);
            return self.drop_old_lists(cluster);
        }
        let is_adopting =
            !self.to_adopt.is_empty() || self.training().is_some_and(Training::is_adopting);
        if is_adopting && self.is_active() {
            desired.spare_earlier_work();
        }
        self.plan_backup(cluster, desired);
        self.recover(cluster, desired, rebuilds);
        self.drop_old_lists(cluster);
        if let Some(Laps { training, inheriting }) = self.work.laps_mut() {
            training.review(cluster, desired, &self.committed_epochs);
            if let Some(inheriting) = inheriting {
                inheriting.add_desired(desired, self.committed_epochs.copies_for(1));
            }
        }
        if let Phase::Validating(validating) = &self.work.phase {
            validating.add_desired(desired);
        }
        if let Some(scheduling) = self.work.scheduling() {
            scheduling.add_desired(desired, replicas);
        }
        if let Some(ingest) = self.work.ingest() {
            ingest.add_desired(cluster, desired, replicas);
        }
    }
}
