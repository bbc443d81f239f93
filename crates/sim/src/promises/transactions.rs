//! The checks that are made as etcd applies each transaction.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use rotamax_base::ErrorKind;
use rotamax_wire::{
    EpochView, JobId, NodeName, Object, Source, Submission, Term,
    record::{DataRecord, Dropped, JobKey, Key, ParentRecord, PlacementRecord, Progress},
};
use serde::de::DeserializeOwned;

use super::{CHECKER, Checker, JobRecords, decisions::Decisions, sessions::Writers};
use crate::{
    TinyJob, Trigger,
    trace::{self, require},
    world::{archive, disk},
};

type Changes = Vec<(JobKey, Option<Vec<u8>>)>;

/// Checks a transaction that `node` sent. `term` is that node's term, if it is the leader.
/// `changes` leaves out the writes that change nothing.
pub(super) fn check_transaction(
    node: usize,
    term: Option<Term>,
    changes: Vec<(Key, Option<Vec<u8>>)>,
) {
    let mut by_job: BTreeMap<JobId, Changes> = BTreeMap::new();
    for (key, value) in changes {
        trace::note(format_args!("etcd: {} {key}", if value.is_some() { "put" } else { "delete" }));
        require!(term.is_some(), "promise 3: node{node} does not lead, and has changed {key}");
        if let Key::Job(job, key) = key {
            by_job.entry(job).or_default().push((key, value));
        }
    }
    let Some(term) = term else { return };
    for (id, changes) in by_job {
        CHECKER.with_borrow_mut(|checker| Step { id, node, term }.apply(checker, &changes));
    }
}

fn parse<T: DeserializeOwned>(value: &[u8]) -> T {
    serde_json::from_slice(value).expect("records are as docs/records.md describes them")
}

fn written<T: DeserializeOwned>(changes: &Changes, key: JobKey) -> Option<T> {
    changes.iter().find(|change| change.0 == key)?.1.as_deref().map(parse)
}

fn take_placement(records: &mut JobRecords, placement: PlacementRecord) {
    let number = |name: &NodeName| name["node".len()..].parse().expect("the simulator named it");
    let replicas = placement.slices.iter().map(|slice| slice.replicas.iter().map(number).collect());
    records.slices = replicas.collect();
    trace::count(match records.slices.len() {
        1 => "placements: of 1 slice",
        2..=3 => "placements: of 2 or 3 slices",
        _ => "placements: of 4 or more slices",
    });
    if records.slices.len() > 1 && records.slices.iter().any(|replicas| replicas.len() > 1) {
        trace::count("placements: of several slices with several replicas");
    }
}

/// Counts this run as one in which such a job was trained to its end.
fn count_coverage(job: &TinyJob) {
    let data = job.plan.values.name();
    let recipe = if job.plan.exact { "--exact" } else { "the default recipe" };
    trace::count_once(format!("seeds that finished a job of: {data} rows, {recipe}"));
    if job.is_solved {
        trace::count_once(format!("seeds that finished a job of: the solver, {recipe}"));
    }
    if !job.split_laps.is_empty() {
        trace::count_once(format!("seeds that finished a job of: {data} rows, split laps"));
    }
}

/// One transaction's effect on one job.
struct Step {
    id: JobId,
    node: usize,
    term: Term,
}

impl Step {
    fn apply(&self, checker: &mut Checker, changes: &Changes) {
        let id = self.id;
        // A scoring job commits no model, and its own tests check its answers.
        let is_scoring = changes.iter().any(|(key, _)| *key == JobKey::Scoring);
        if let Some(submission) = written(changes, JobKey::Submission).filter(|_| !is_scoring) {
            self.submit(checker, submission);
        }
        let given_up = checker.given_up.contains(&id);
        let Some(records) = checker.jobs.get_mut(&id) else { return };
        let progress: Option<Progress> = written(changes, JobKey::Progress);
        self.take_writes(records, changes);
        if let Some(progress) = progress {
            require!(given_up || !progress.cancelled, "job {id} was cancelled unasked");
            self.check_progress(records, &progress, changes, &checker.writers, &checker.decisions);
            records.progress = progress;
            records.forget_dropped();
        }
        for (key, _) in changes.iter().filter(|(_, value)| value.is_none()) {
            match key {
                JobKey::Placement => records.slices.clear(),
                JobKey::Blocks(epoch, _) if *epoch > records.progress.committed_epoch => {}
                JobKey::Blocks(epoch, page)
                    if *epoch < records.progress.committed_epoch
                        && !records.job.plan.keep_epochs =>
                {
                    records.pages.remove(&(*epoch, *page));
                    trace::count("lists of old epochs dropped");
                }
                JobKey::Blocks(..) | JobKey::Normalizers(_) | JobKey::Schedule | JobKey::Parent
                    if records.progress.dropped.is_some() => {}
                JobKey::Data if records.progress.dropped == Some(Dropped::ModelAndData) => {}
                JobKey::Data if records.has_ended_unadmitted() => records.data = None,
                JobKey::Files if records.has_ended_unadmitted() => {}
                JobKey::Parent if records.has_ended_unadmitted() => records.parent.clear(),
                _ => require!(given_up, "{} was deleted unasked", Key::Job(id, *key)),
            }
        }
        records.needed = records.kept().iter().map(|object| object.digest).collect();
        if changes.contains(&(JobKey::Submission, None)) {
            trace::count("jobs: deleted");
            self.check_deletion(records, checker.deletions.get(&id).copied());
            checker.deleted.extend(checker.jobs.remove_entry(&id));
        }
    }

    fn submit(&self, checker: &mut Checker, submission: Submission) {
        let id = self.id;
        let is_new = !checker.jobs.contains_key(&id) && !checker.deleted.contains_key(&id);
        require!(is_new, "the number {id} was given to a second job");
        let index = submission.name.and_then(|name| name.strip_prefix("job-")?.parse().ok());
        let index: usize = index.expect("it is ours");
        let mut earlier = checker.jobs.iter().chain(&checker.deleted);
        if let Some((other, _)) =
            earlier.find(|(_, it)| Rc::ptr_eq(&it.job, &checker.expected[index]))
        {
            trace::violate(format_args!("one submission made job {other}, and then job {id}"));
        }
        let (folder, has_changed_files) = match &submission.source {
            Source::SameAs(other) => {
                let other = checker.jobs.get(other).or(checker.deleted.get(other));
                other.map(|it| (it.folder.clone(), it.has_changed_files)).unwrap_or_default()
            }
            source => (source.paths().first().cloned(), false),
        };
        let has_borrowed_data = matches!(submission.source, Source::SameAs(_));
        let uploads = match submission.source {
            Source::Uploaded(pieces) => pieces.into_iter().map(|(_, object)| object).collect(),
            _ => Vec::new(),
        };
        let records = JobRecords {
            job: checker.expected[index].clone(),
            uploads,
            folder,
            has_changed_files,
            has_borrowed_data,
            parent: Vec::new(),
            progress: Progress::default(),
            data: None,
            pages: BTreeMap::new(),
            normalizers: BTreeMap::new(),
            schedule: None,
            slices: Vec::new(),
            needed: BTreeSet::new(),
        };
        self.check_saved(&records, "its submission", records.uploads.iter().copied());
        checker.jobs.insert(id, records);
        trace::count("jobs: submitted");
        Trigger::Submitted.fire(self.node);
    }

    fn take_writes(&self, records: &mut JobRecords, changes: &Changes) {
        for (key, value) in changes {
            let Some(value) = value else { continue };
            let is_final = match *key {
                JobKey::Data => records.data.is_some(),
                JobKey::Parent => !records.parent.is_empty(),
                JobKey::Schedule => records.schedule.is_some(),
                JobKey::Epoch(epoch) | JobKey::Normalizers(epoch) => {
                    epoch <= records.progress.committed_epoch
                }
                _ => false,
            };
            require!(!is_final, "promise 4: {} was replaced", Key::Job(self.id, *key));
            match *key {
                JobKey::Data => self.take_data(records, parse(value)),
                JobKey::Parent => {
                    records.parent = parse::<ParentRecord>(value).objects().copied().collect()
                }
                JobKey::Blocks(epoch, page) => {
                    let committed = epoch <= records.progress.committed_epoch;
                    require!(!committed, "promise 4: the blocks of epoch {epoch} were replaced");
                    records.pages.insert((epoch, page), parse(value));
                }
                JobKey::Normalizers(epoch) => {
                    records.normalizers.insert(epoch, parse(value));
                    let objects = records.normalizers[&epoch].iter().map(|shard| shard.object);
                    self.check_saved(
                        records,
                        &format!("the normalizers of epoch {epoch}"),
                        objects,
                    );
                }
                JobKey::Schedule => self.take_schedule(records, parse(value)),
                JobKey::Placement => take_placement(records, parse(value)),
                _ => {}
            }
        }
    }

    fn take_data(&self, records: &mut JobRecords, data: DataRecord) {
        let digests = data.example_blocks.iter().map(|block| &block.digest);
        let same = digests.eq(&records.job.example_blocks);
        require!(same, "promise 2: job {} has other example blocks than the reference", self.id);
        if !records.uploads.is_empty() {
            self.check_saved(records, "its data", data.objects().copied());
        }
        records.data = Some(data);
    }

    fn take_schedule(&self, records: &mut JobRecords, schedule: Object) {
        let same = schedule.digest == records.job.schedule;
        require!(same, "promise 2: job {} has another schedule than the reference", self.id);
        self.check_saved(records, "its schedule", [schedule].into_iter());
        records.schedule = Some(schedule);
    }

    fn check_progress(
        &self,
        records: &JobRecords,
        new: &Progress,
        changes: &Changes,
        writers: &Writers,
        decisions: &Decisions,
    ) {
        let (id, old, epoch) = (self.id, &records.progress, new.committed_epoch);
        let was = old.committed_epoch;
        require!(
            records.is_active()
                || (epoch, new.cancelled, &new.failure) == (was, old.cancelled, &old.failure),
            "job {id} had ended, and its state has changed: {:?}",
            new.failure
        );
        require!(
            epoch == was || epoch == was + 1,
            "promise 1: the counter of job {id} went from {was} to {epoch}"
        );
        self.check_archive(records, new);
        if new.model_header != old.model_header {
            let header = new.model_header.map(|header| header.object);
            require!(
                header.map(|it| it.digest) == records.job.model_header,
                "promise 2: job {id} has another header than the reference"
            );
            self.check_saved(records, "its header", header.into_iter());
        }
        if (was, epoch) == (0, 1) {
            let has_header = new.model_header.is_some();
            require!(has_header == records.job.model_header.is_some(), "job {id} lacks its header");
            let data = records.data.iter().filter(|_| records.has_borrowed_data);
            let inputs = records.parent.iter().chain(data.flat_map(DataRecord::objects));
            let intact = inputs.filter(|object| !disk::was_lost(object.digest));
            self.check_saved(records, "its first epoch", intact.copied());
        }
        if epoch > was {
            for (index, block) in records.blocks(epoch).enumerate() {
                require!(
                    block.writer.term == self.term && writers.has_written(block),
                    "promise 3: job {id} committed class block {index} of epoch {epoch} from token \
                     {}, which had been fenced off",
                    block.writer
                );
            }
            require!(
                decisions.has_accepted(
                    &format!("node{}", self.node),
                    id,
                    epoch,
                    records.blocks(epoch)
                ),
                "promise 3: job {id} committed other blocks in epoch {epoch} than were accepted"
            );
            self.check_commit(records, epoch, written(changes, JobKey::Epoch(epoch)));
        }
        if new.shape.is_some() && old.shape.is_none() {
            trace::count("jobs: admitted");
        }
        if new.cancelled && !old.cancelled {
            trace::count("jobs: cancelled");
        }
        if let (None, Some(error)) = (&old.failure, &new.failure) {
            let refused = error.kind == ErrorKind::NoCapacity && old.shape.is_none();
            let has_lost_input = error.kind == ErrorKind::NotFound && records.has_lost_input();
            require!(
                refused || has_lost_input,
                "job {id} failed, though nothing that it needs was lost: {error}"
            );
            trace::count(if refused { "jobs: refused" } else { "jobs: failed, data destroyed" });
        }
    }

    /// Checks that no kept job expires, and that a finished model goes only if the archive has it or a user
    /// has forced that. `is_forced` is `None` if no user has asked.
    fn check_deletion(&self, records: &JobRecords, is_forced: Option<bool>) {
        let (id, JobRecords { job, progress, .. }) = (self.id, records);
        require!(is_forced.is_some() || !progress.kept, "job {id} is kept, and has expired");
        let has_model = progress.committed_epoch == job.epochs() && progress.dropped.is_none();
        if has_model && archive::is_chosen() && is_forced != Some(true) {
            let archived = progress.archive_address.as_deref().and_then(archive::model_at);
            require!(
                archived == job.oracle(job.epochs()).map(|it| it.fingerprint),
                "promise 1: job {id} was removed, and the archive lacks its model"
            );
            trace::count("jobs: left to the archive");
        }
    }

    /// Checks that the nodes give up only what the archive or the job's files have.
    fn check_archive(&self, records: &JobRecords, new: &Progress) {
        let (id, job) = (self.id, &records.job);
        if new.archive_address == records.progress.archive_address
            && new.dropped == records.progress.dropped
        {
            return;
        }
        let archived = new.archive_address.as_deref().and_then(archive::model_at);
        require!(
            archived.is_some()
                && archived == job.oracle(job.epochs()).map(|it| it.fingerprint)
                && new.committed_epoch == job.epochs(),
            "promise 1: job {id} counts as archived, and the archive lacks its model"
        );
        if let Some(dropped) = new.dropped.filter(|_| records.progress.dropped.is_none()) {
            require!(
                !(new.kept && records.progress.kept),
                "promise 1: job {id} is kept, and has dropped its copies"
            );
            require!(
                !job.plan.keep_epochs && (dropped == Dropped::Model || records.folder.is_some()),
                "promise 1: job {id} has dropped what cannot be replaced"
            );
            trace::count("jobs: dropped from the nodes");
        }
    }

    fn check_commit(&self, records: &JobRecords, epoch: u32, view: Option<EpochView>) {
        let id = self.id;
        let Some((view, oracle)) = view.zip(records.job.oracle(epoch)) else {
            return trace::violate(format_args!("job {id} has no record of its epoch {epoch}"));
        };
        require!(
            records.blocks(epoch).map(|block| &block.object.digest).eq(&oracle.blocks)
                && (view.fingerprint, view.loss) == (oracle.fingerprint, oracle.loss),
            "promise 2: epoch {epoch} of job {id} is not the reference's"
        );
        let shards = records.normalizers.get(&epoch).into_iter().flatten();
        require!(
            shards
                .flat_map(|shard| shard.blocks.clone())
                .eq(0..records.job.example_blocks.len() as u32),
            "promise 1: epoch {epoch} of job {id} lacks normalizers"
        );
        let blocks = records.blocks(epoch).map(|block| block.object);
        self.check_saved(records, &format!("the blocks of epoch {epoch}"), blocks);
        trace::count("epochs committed");
        if !records.job.split_laps.is_empty() {
            trace::count("epochs committed with split laps");
        }
        if epoch == records.job.epochs() {
            trace::count("jobs: done");
            count_coverage(&records.job);
        }
        Trigger::AfterCommit.fire(self.node);
    }

    /// Checks promise 1: each of the objects is fsynced on as many machines as the job asked for.
    fn check_saved(&self, records: &JobRecords, what: &str, objects: impl Iterator<Item = Object>) {
        for Object { digest, .. } in objects {
            let hosts = disk::hosts_to_credit(digest, self.term);
            require!(
                hosts >= records.job.plan.replicas.into(),
                "promise 1: job {} recorded {what} with {digest:?} fsynced on {hosts} machines",
                self.id
            );
        }
    }
}
