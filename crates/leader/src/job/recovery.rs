//! What a job does about objects that have no copy on any node that is up.
//!
//! Such an object may only be out of reach, so nothing here is recorded. The job's [`Loss`] is
//! worked out from the copies at every review, and ends when they return. An attempt to make an
//! object again can add copies of the recorded objects, and can change nothing else. If it fails,
//! only that attempt ends. A job fails only if it is still training, and needs an object that no
//! node can have and that no job can make.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::Duration,
};

use rotamax_base::{Digest, Error, ErrorKind};
use rotamax_wire::{
    JobId, JobState, LONGEST_WAIT, Object, PinnedFiles, Submission, Until, WaitForJob,
    limits::printable,
    record::{DataRecord, ParentRecord},
};

use super::{
    Job,
    last_copies::Departure,
    loss::{Loss, ModelReach},
    phase::{Phase, Reading, Replay},
    rescue::{self, Rescue},
};
use crate::{
    cluster::Cluster,
    committed_epochs::{DELAYS_BEFORE_AN_UNHURRIED_REBUILD, Rebuild},
    ingest::{Ingest, Scheduling},
    repair::DesiredObjects,
};

/// What the jobs tell each other during one review, because they may share objects.
#[derive(Default)]
pub(crate) struct Rebuilds {
    /// The objects that have no copy, and that some job is going to make again.
    promised: BTreeSet<Digest>,
    /// Those that a job can make again only if one of its own inputs returns, each with that job.
    held_up: BTreeMap<Digest, JobId>,
    /// For each job that is seeing to lost data: the data's hash, the paths that it reads, and why
    /// its last attempt failed. Other jobs with the same data and paths leave the reading to it.
    readers: Vec<(Digest, Vec<String>, Option<Error>)>,
}

/// What an object is to a job.
#[derive(Clone, Copy, PartialEq)]
enum Part {
    Catalogue,
    /// One of the two objects of the data set that only the making of a schedule reads.
    Statistics,
    ExampleBlock(usize),
    Parent,
    /// The schedule, or the header that is made with it.
    Schedule,
    ClassBlock {
        epoch: u32,
        index: usize,
    },
}

impl Part {
    fn is_data(self) -> bool {
        matches!(self, Self::Catalogue | Self::Statistics | Self::ExampleBlock(_))
    }

    /// Whether it can be computed from the job's data and its parent.
    fn is_computed(self) -> bool {
        matches!(self, Self::Schedule | Self::ClassBlock { .. })
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Catalogue => write!(f, "the catalogue"),
            Self::Statistics => write!(f, "the statistics of the data"),
            Self::ExampleBlock(index) => write!(f, "example block {index}"),
            Self::Parent => write!(f, "part of the parent model"),
            Self::Schedule => write!(f, "the schedule"),
            Self::ClassBlock { epoch, index } => write!(f, "class block {index} of epoch {epoch}"),
        }
    }
}

/// One object that has had no copy for the repair delay.
struct Lost {
    part: Part,
    object: Object,
    /// Whether the job needs it now, to answer queries or for the work that it has to do.
    is_needed: bool,
}

impl Job {
    /// Adds the objects that it has lost and will make again to `rebuilds`. Call it for every job
    /// before any is reviewed.
    pub fn promise_rebuilds(&mut self, cluster: &mut Cluster, rebuilds: &mut Rebuilds) {
        if cluster.replicas.shortages().len() == 0 {
            self.rescue = Rescue::default();
            return;
        }
        rebuilds.promised.extend(self.review_rescue(cluster));
        if self.is_halted() || self.has_other_recipe() || self.needs_no_model_on_nodes() {
            return;
        }
        self.give_files_a_last_chance(cluster);
        if matches!(self.loss, Loss::Gone(_) | Loss::NotRebuilt(_)) {
            return;
        }
        let can_read = self.files().is_some() && self.reading_attempts.error().is_none();
        // A warm start may have an object in common with its parent, and cannot make that itself.
        let of_parent = self.parent.iter().flat_map(|it| it.objects());
        let inherited = LazyCell::new(|| BTreeSet::from_iter(of_parent.map(|it| it.digest)));
        for (part, object) in self.parts().filter(|(_, object)| !cluster.replicas.has(object)) {
            let computes_it = part.is_computed() && !inherited.contains(&object.digest);
            if computes_it && self.loss.lacks_an_input() {
                rebuilds.held_up.insert(object.digest, self.id);
            } else if computes_it || (part == Part::Catalogue && can_read) {
                rebuilds.promised.insert(object.digest);
            }
        }
    }

    /// When some data turns out to be gone for good, the files are tried again at once. They may have
    /// been put back since the last attempt, and no job may fail on the word of that one.
    fn give_files_a_last_chance(&mut self, cluster: &Cluster) {
        let mut objects = self.data.iter().flat_map(|data| data.objects());
        if !cluster.members.are_all_up() || cluster.members.may_gain_a_disk() {
            self.reading_attempts.note_copies_may_return();
        } else if self.files().is_some()
            && objects.any(|object| cluster.is_gone_for_good(object))
            && self.reading_attempts.note_last_resort()
        {
            self.loss = Loss::None;
        }
    }

    /// The objects that the job is trained from, and those of the models that it keeps. There are
    /// none until it has left the queue, and so has the disk to make them again.
    fn parts(&self) -> impl Iterator<Item = (Part, &Object)> {
        self.data.iter().filter(|_| self.progress.started).flat_map(|data| {
            let example_blocks = (0..)
                .zip(&data.example_blocks)
                .map(|(number, original)| self.stand_in(number).unwrap_or(original))
                .enumerate();
            let parent = self.parent.iter().flat_map(ParentRecord::objects);
            let kept = self.committed_epochs.epochs.iter();
            let kept = kept.filter(|it| self.committed_epochs.keeps(it.view.epoch));
            let class_blocks = kept.flat_map(|committed| {
                let epoch = committed.view.epoch;
                let blocks = committed.blocks.iter().enumerate();
                blocks.map(move |(index, it)| (Part::ClassBlock { epoch, index }, &it.object))
            });
            (data.catalogue.iter().map(|object| (Part::Catalogue, object)))
                .chain(self.scheduled_objects().map(|object| (Part::Schedule, object)))
                .chain(class_blocks)
                .chain(example_blocks.map(|(index, object)| (Part::ExampleBlock(index), object)))
                .chain([&data.stats, &data.order].map(|object| (Part::Statistics, object)))
                .chain(parent.map(|object| (Part::Parent, object)))
        })
    }

    /// Call it when a client begins to wait for the job. A node may have gone since the last review, and a
    /// new leader has made none.
    pub fn note_waiter(&mut self, cluster: &Cluster, wait: &WaitForJob) {
        // Only a wait's first request asks for an answer at once.
        if wait.within.is_zero() && wait.until == Until::Ended {
            self.check_archive_for_wait();
        }
        if !self.has_reached(wait.until) {
            self.awaited_until = cluster.now + cluster.timeouts.stretch(2 * LONGEST_WAIT);
        }
        if self.state() == JobState::Done {
            self.model_reach = ModelReach::Awaited;
            self.look_for_model(cluster);
        }
    }

    /// Finds out whether every part of its kept models is on a node that is answering.
    pub(super) fn look_for_model(&mut self, cluster: &Cluster) {
        let is_out_of_reach = |(part, object): (Part, _)| {
            (part == Part::Catalogue || part.is_computed()) && !cluster.can_read(object)
        };
        let is_whole = !self.parts().any(is_out_of_reach);
        self.model_reach = match self.model_reach {
            _ if is_whole => ModelReach::Whole,
            ModelReach::Whole => ModelReach::Partial,
            unchanged => unchanged,
        };
    }

    /// Describes an object that would go with these nodes, and that the others may be unable to make again.
    pub(super) fn irreplaceable_object(
        &self,
        cluster: &Cluster,
        nodes: Departure,
    ) -> Option<String> {
        let Departure { is_out_of_reach, may_have: is_at_stake } = nodes;
        let would_go = |object: &Object| is_out_of_reach(object) && is_at_stake(&object.digest);
        if self.is_damaged() {
            let is_unknown = |digest: &&Digest| cluster.replicas.of(digest).is_empty();
            let has_any = self.named_digests().filter(is_unknown).any(is_at_stake);
            return has_any.then(|| "an object".to_owned());
        }
        if self.uploads().any(would_go) {
            return Some("an uploaded file".to_owned());
        }
        let lost = Vec::from_iter(self.parts().filter(|(_, object)| is_out_of_reach(object)));
        // Files may have changed or gone. Only a job that needs nothing of them now relies on them.
        let relies_on_files = self.files().is_some()
            && self.reading_attempts.error().is_none()
            && !self.is_active()
            && lost
                .iter()
                .all(|(part, _)| matches!(part, Part::ExampleBlock(_) | Part::Statistics));
        let may_replay = !self.is_halted() && !self.has_other_recipe();
        let can_compute = may_replay && lost.iter().all(|(part, _)| part.is_computed());
        let at_stake = lost.iter().find(|(_, object)| is_at_stake(&object.digest));
        if let Some((part, _)) = at_stake.filter(|_| !relies_on_files && !can_compute) {
            return Some(part.to_string());
        }
        // An export needs every epoch's normalizers, and only a replay can make them again.
        let mut shards = self.committed_epochs.epochs.iter().flat_map(|it| &it.normalizers);
        let can_replay = can_compute || (may_replay && relies_on_files);
        if !can_replay && shards.any(|shard| would_go(&shard.object)) {
            return Some("some normalizers".to_owned());
        }
        // A job that is queued, is storing its data or scores rows has no parts, but may have taken data or models.
        let has_no_parts = !self.progress.started || (self.data.is_none() && self.is_active());
        let mut taken = self.inputs().filter(|_| has_no_parts);
        taken.any(would_go).then(|| "part of the data or of the parent model".to_owned())
    }

    /// Starts or stops making lost objects again, and works out the job's [`Loss`].
    pub(super) fn recover(
        &mut self,
        cluster: &mut Cluster,
        desired: &mut DesiredObjects,
        rebuilds: &mut Rebuilds,
    ) {
        if self.model_reach != ModelReach::Whole || cluster.replicas.shortages().len() > 0 {
            self.look_for_model(cluster);
        }
        let replayed_epoch = self.recover_epochs(cluster, desired);
        let lost = self.lost_parts(cluster, replayed_epoch);
        if replayed_epoch.is_none() && !lost.iter().any(|it| it.part.is_computed()) {
            self.computing_attempts.reset();
        }
        let reading_error = self.recover_data(cluster, &lost, rebuilds);
        self.loss = self.judge_loss(cluster, &lost, reading_error, rebuilds);
        if let Loss::Gone(error) = &self.loss
            && self.is_active()
        {
            self.fail(cluster, error.clone());
        }
    }

    /// Finds what is lost of the committed epochs, and tells the job's laps to run it again. Returns
    /// the earliest epoch that has to be run again, whether or not it can be.
    fn recover_epochs(
        &mut self,
        cluster: &mut Cluster,
        desired: &mut DesiredObjects,
    ) -> Option<u32> {
        let is_blocked =
            self.training().is_some_and(|it| it.is_blocked(cluster, &self.committed_epochs));
        let is_urgent = is_blocked || self.model_reach == ModelReach::Awaited;
        let urgency = if is_urgent { Rebuild::Urgent } else { Rebuild::Unhurried };
        // A replay that cannot go on gives up its nodes, and the old epochs that it has made.
        let is_suspended = !self.is_active()
            && (self.has_other_recipe()
                || self.loss.lacks_an_input()
                || !self.computing_attempts.is_due(cluster.now));
        let goal = if is_suspended {
            self.committed_epochs.review(cluster, desired, Rebuild::Never);
            self.committed_epochs.review(cluster, &mut DesiredObjects::default(), urgency)
        } else {
            self.committed_epochs.review(cluster, desired, urgency)
        };
        let epoch = goal.as_ref().map(|goal| goal.epoch);
        let goal = goal.filter(|_| !is_suspended);
        match (&goal, &self.work.rebuilding.epochs) {
            (None, Replay::Needed | Replay::Running(_)) => {
                self.release_nodes(cluster);
                self.work.rebuilding.epochs = Replay::NotNeeded;
            }
            (Some(_), Replay::NotNeeded | Replay::Needed) if !self.is_active() => {
                self.computing_attempts.begin(cluster.now);
                self.work.rebuilding.epochs =
                    self.new_laps().map_or(Replay::Needed, Replay::Running);
            }
            _ => {}
        }
        if let Some(laps) = self.work.laps_mut() {
            laps.training.rebuild(goal);
        }
        epoch
    }

    fn lost_parts(&self, cluster: &Cluster, replayed_epoch: Option<u32>) -> Vec<Lost> {
        if cluster.replicas.shortages().len() == 0 {
            return Vec::new();
        }
        let first_epoch = replayed_epoch.or(self.next_epoch()).filter(|_| !self.has_other_recipe());
        let lacks_schedule = (self.schedule.is_none() && self.is_active())
            || self.scheduled_objects().any(|it| cluster.replicas.is_lost(it));
        let sampled_blocks =
            self.data.as_ref().map_or(0, |data| data.sampled_blocks(&self.submission.config));
        let lacks_first_weights =
            first_epoch == Some(1) && self.committed_epochs.inherited.is_empty();
        // The first commit waits for what is borrowed, unless that can never return.
        let borrowed = BTreeSet::from_iter(self.borrowed_objects().map(|it| it.digest));
        let is_in_memory = |index: usize| {
            let holder = |schedule| rescue::holders(cluster, schedule, index as u32).next();
            self.schedule.and_then(holder).is_some()
        };
        let is_needed = |part, object: &Object| match part {
            _ if borrowed.contains(&object.digest) && !cluster.is_gone_for_good(object) => true,
            Part::Catalogue | Part::Schedule | Part::ClassBlock { .. } => true,
            Part::Statistics => lacks_schedule,
            Part::ExampleBlock(index) if lacks_schedule && index < sampled_blocks => true,
            // A block that only the nodes' memory has is still good for training.
            Part::ExampleBlock(index) => {
                first_epoch.is_some() && !(cluster.is_missing(object) && is_in_memory(index))
            }
            Part::Parent => lacks_schedule || lacks_first_weights,
        };
        let lost = self.parts().filter(|(_, object)| cluster.replicas.is_lost(object));
        lost.map(|(part, object)| Lost {
            part,
            object: *object,
            is_needed: is_needed(part, object),
        })
        .collect()
    }

    /// Starts or stops getting the schedule outside [`Phase::Scheduling`]. That is needed if it is
    /// lost, or if a replay is waiting for its layout.
    pub(super) fn recover_schedule(&mut self, cluster: &Cluster) {
        let is_lost = self.scheduled_objects().any(|it| cluster.replicas.is_lost(it));
        let lacks_layout = self.has_laps_to_run() && self.layout.is_none();
        let is_needed = (is_lost || lacks_layout)
            && !self.needs_no_model_on_nodes()
            && !self.is_halted()
            && !self.has_other_recipe()
            && self.computing_attempts.is_due(cluster.now)
            && !matches!(self.work.phase, Phase::Scheduling(_));
        match (&self.data, &self.work.rebuilding.schedule) {
            (Some(data), None) if is_needed => {
                let (steps, bytes) =
                    (self.needs(data.shape).steps, self.progress.admitted_memory_bytes);
                self.work.rebuilding.schedule = Some(Scheduling::new(steps, bytes));
                self.computing_attempts.begin(cluster.now);
            }
            (_, Some(_)) if !is_needed => {
                (self.work.rebuilding.schedule, self.waiting_for) = (None, None);
            }
            _ => {}
        }
    }

    /// Starts or stops reading the job's files again. Returns why the last attempt at that failed,
    /// whether it was this job's or that of another job with the same data.
    fn recover_data(
        &mut self,
        cluster: &Cluster,
        lost: &[Lost],
        rebuilds: &mut Rebuilds,
    ) -> Option<Error> {
        let mut lost_data = lost.iter().filter(|it| it.part.is_data()).peekable();
        let source = self.files().filter(|_| lost_data.peek().is_some());
        let (Some(source), Some(data)) = (source, &self.data) else {
            self.reading_attempts.reset();
            self.stop_reading();
            return None;
        };
        let mut readers = rebuilds.readers.iter();
        if let Some((.., error)) = readers.find(|it| it.0 == data.hash && it.1 == source.paths()) {
            self.stop_reading();
            self.reading_attempts.adopt_error(error.clone());
            return error.clone();
        }
        // Reading the files slows other work down, and nodes that are down will probably return.
        let is_held_up = self.work.scheduling().is_some()
            || self.model_reach == ModelReach::Awaited
            || self.training().is_some_and(|it| !it.has_data_in_reach(cluster));
        let is_due = |it: &Lost| (is_held_up && it.is_needed) || is_given_up(cluster, &it.object);
        let error = self.reading_attempts.error().cloned();
        if self.work.rebuilding.data.is_none() && !lost_data.any(is_due) {
            return error;
        }
        rebuilds.readers.push((data.hash, source.paths().to_vec(), error.clone()));
        if self.work.rebuilding.data.is_none() && self.reading_attempts.is_due(cluster.now) {
            let submission = Submission { source: source.clone(), ..self.submission.clone() };
            self.work.rebuilding.data =
                Some(Box::new(Reading { ingest: Ingest::again(Some(data)), submission }));
            self.reading_attempts.begin(cluster.now);
        }
        error
    }

    fn stop_reading(&mut self) {
        if self.work.rebuilding.data.take().is_some() {
            self.waiting_for = None;
        }
    }

    /// Advances the second reading of the job's files. It is of use only if it gives objects that
    /// the job has on record, and those are then there under their hashes. So its own result is
    /// never recorded, and the other objects that it has made are collected as garbage.
    pub(super) fn advance_reading(&mut self, cluster: &mut Cluster) {
        let Some(reading) = &mut self.work.rebuilding.data else { return };
        let read = reading.ingest.advance(
            cluster,
            (&reading.submission, self.parent.as_ref()),
            &self.progress,
        );
        self.waiting_for = reading.ingest.waiting_for();
        let is_whole = |data: &DataRecord| data.objects().all(|it| cluster.replicas.has(it));
        // Files that have grown could fill the disks, where only the first reading's room is reserved.
        let has_grown = self
            .data
            .iter()
            .any(|data| reading.ingest.has_outgrown(data.shape, self.progress.measured));
        match read {
            Ok(None) if !has_grown => {}
            Ok(Some(read)) if self.data.iter().all(|data| *data == read || is_whole(data)) => {
                self.stop_reading()
            }
            Ok(_) => self.give_up_reading(cluster, &Error::bad_input("they have changed")),
            Err(error) => self.give_up_reading(cluster, &error),
        }
    }

    /// Ends the present attempt to read the files again. Another follows after a pause.
    pub(super) fn give_up_reading(&mut self, cluster: &Cluster, error: &Error) {
        tracing::warn!("job {}: its files do not give its lost data again: {error}", self.id);
        self.stop_reading();
        self.reading_attempts.fail(cluster.now, pause(cluster), error);
    }

    /// Ends the present attempt of a job that has ended to compute lost objects again. Another
    /// follows after a pause.
    pub(super) fn give_up_computing(&mut self, cluster: &mut Cluster, error: &Error) {
        tracing::warn!("job {}: an attempt to rebuild its model has failed: {error}", self.id);
        self.stop(cluster);
        self.computing_attempts.fail(cluster.now, pause(cluster), error);
    }

    fn judge_loss(
        &self,
        cluster: &Cluster,
        lost: &[Lost],
        reading_error: Option<Error>,
        rebuilds: &Rebuilds,
    ) -> Loss {
        // Why the object cannot be made again, as the end of a sentence, or `None` if it may be.
        let obstacle = |Lost { part, object, .. }: &Lost| match part {
            _ if part.is_computed() => self
                .recipe_obstacle()
                .or_else(|| self.computing_attempts.error().map(|it| format!(": {it}"))),
            _ if rebuilds.promised.contains(&object.digest) => None,
            _ if part.is_data() && self.files().is_some() => {
                reading_error.as_ref().map(|error| format!(" from the job's files: {error}"))
            }
            _ => Some(match rebuilds.held_up.get(&object.digest) {
                Some(job) => format!(" while job {job} lacks one of its own inputs"),
                None => String::new(),
            }),
        };
        let missing = lost.iter().filter(|it| cluster.is_missing(&it.object));
        let beyond_help = missing.filter_map(|it| Some((it, obstacle(it)?)));
        let is_gone = |Lost { object, .. }: &Lost| {
            cluster.is_gone_for_good(object) && !rebuilds.held_up.contains_key(&object.digest)
        };
        let worst =
            beyond_help.min_by_key(|(it, _)| (!it.is_needed, it.part.is_computed(), !is_gone(it)));
        let awaited = lost.iter().find(|it| it.is_needed);
        match (worst, awaited) {
            (Some((lost, why)), _) if lost.is_needed => {
                let mut error = Error::not_found(printable(&describe(cluster, lost, &why)));
                // A run must know whether its files have changed, or are only out of reach.
                let is_of_a_run = lost.part.is_data() && self.submission.pinned_files.is_some();
                match reading_error.as_ref().map(|it| it.kind).filter(|_| is_of_a_run) {
                    Some(ErrorKind::BadInput) => error = PinnedFiles::changed(error),
                    Some(kind) if kind.is_about_access() => error.kind = kind,
                    _ => {}
                }
                match (lost.part.is_computed(), is_gone(lost)) {
                    (true, _) => Loss::NotRebuilt(error),
                    (false, true) => Loss::Gone(error),
                    (false, false) => Loss::MayReturn(error),
                }
            }
            (_, Some(awaited)) => Loss::Awaited(whereabouts(cluster, awaited)),
            (Some((lost, why)), None) => Loss::NotNeededYet(printable(&format!(
                "the model could not be rebuilt if part of it were lost, because {}",
                describe(cluster, lost, &why)
            ))),
            (None, None) => Loss::None,
        }
    }
}

/// Whether the object has no copy, and none is expected to return.
pub(super) fn is_given_up(cluster: &Cluster, object: &Object) -> bool {
    cluster.is_missing(object)
        || cluster.replicas.is_lost_for(object, DELAYS_BEFORE_AN_UNHURRIED_REBUILD)
}

/// The shortest pause between two attempts.
fn pause(cluster: &Cluster) -> Duration {
    cluster.timeouts.repair_delay()
}

/// Says where an object may be, in words that follow "waiting for".
fn whereabouts(cluster: &Cluster, Lost { part, object, .. }: &Lost) -> String {
    match cluster.replicas.set_aside().nodes_with(&object.digest) {
        _ if cluster.is_missing(object) => {
            format!("{part} to be made again, because its copies were lost")
        }
        Some(nodes) => printable(&format!("{part}, which cannot be read on {nodes}")),
        None => format!("{part}, of which every copy is on a node that is down"),
    }
}

/// Says that no member has an object, that it cannot be made again and `why`, and what to do.
fn describe(cluster: &Cluster, Lost { part, object, .. }: &Lost, why: &str) -> String {
    let digest = object.digest;
    let mut absent = cluster.members.absent().iter();
    let Some(node) = absent.next() else {
        let damaged_on = cluster.replicas.set_aside().nodes_with(&digest);
        return match (damaged_on, cluster.members.namesake()) {
            (None, Some(node)) => format!(
                "{part} ({digest}) is on no node, unless on a second one that is called {node}. If two \
                 nodes have that name, stop the one with the new disk. The object cannot be made \
                 again{why}"
            ),
            (Some(nodes), _) => format!(
                "every copy of {part} ({digest}) is damaged, on {nodes}. Check those disks, or \
                 cancel the job and submit it again. The object cannot be made again{why}"
            ),
            (None, None) => format!(
                "every copy of {part} ({digest}) is gone, and it cannot be made again{why}. Submit \
                 the job again with its files"
            ),
        };
    };
    let others = match absent.len() {
        0 => String::new(),
        count => format!(" or {count} other nodes"),
    };
    let absence = match node.is_displaced {
        true => "whose name a second node has taken. Stop that second node if it is a clone",
        false => "down for longer than --forget-after. Start such a node",
    };
    let node = node.label();
    format!(
        "{part} ({digest}) is on no node, unless on {node}{others}, {absence}, or run `rotamax \
         cluster forget {node} --force` if it is gone for good. The object cannot be made again{why}"
    )
}
