//! The checker of the five promises.
//!
//! It sees every change to etcd, every file on every disk, every command and report, the leader's
//! log, and every answer to a client. It never looks inside a node.

mod answers;
mod decisions;
mod plans;
mod receipts;
mod recovery;
mod sessions;
mod settled;
mod transactions;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

pub(crate) use answers::{check_answers, check_view, highest_epoch_shown};
pub(crate) use decisions::see_log_line;
use rotamax_base::Digest;
use rotamax_wire::{
    JobId, NormalizerShard, Object, SavedBlock,
    record::{DataRecord, Dropped, Key, Progress},
};
pub(crate) use settled::{leaked_record, missing_or_leaked_copy, unfinished_job};

use crate::{
    JobPlan, TinyJob,
    trace::require,
    world::{Observer, disk},
};

/// The checks that the world calls.
pub(crate) const OBSERVER: Observer = Observer {
    removal: check_removal,
    transaction: transactions::check_transaction,
    keeps_checkpoints: recovery::keeps_checkpoints,
    checkpoint: recovery::checkpoint,
    recovery: recovery::check_recovery,
    command: |command| {
        receipts::see_command(&command);
        sessions::see_command(command);
    },
    report: |leader, report| {
        receipts::see_report(&report);
        sessions::see_report(leader, report);
    },
};

/// What etcd holds about one job.
#[derive(Clone)]
pub struct JobRecords {
    pub(crate) job: Rc<TinyJob>,
    /// The files that were uploaded with the submission.
    pub uploads: Vec<Object>,
    /// The folder from which the nodes read its data, or that of the job whose data it took.
    pub(crate) folder: Option<String>,
    /// Whether the files in that folder have ever been changed.
    has_changed_files: bool,
    has_borrowed_data: bool,
    parent: Vec<Object>,
    /// The committed-epoch counter, and whether the job has been admitted, cancelled or has failed.
    pub progress: Progress,
    /// The stored data set, once ingest has ended.
    pub data: Option<DataRecord>,
    /// The saved class blocks, by epoch and page.
    pages: BTreeMap<(u32, u32), Vec<SavedBlock>>,
    /// The normalizer shards, by epoch.
    pub normalizers: BTreeMap<u32, Vec<NormalizerShard>>,
    /// The object that holds the job's schedule, once it has been made.
    pub schedule: Option<Object>,
    /// The replicas of each slice, in the order in which class blocks visit them.
    pub slices: Vec<Vec<usize>>,
    /// The digests of `kept`, as of the last transaction.
    needed: BTreeSet<Digest>,
}

impl JobRecords {
    /// Returns whether the job still has epochs to train.
    pub fn is_active(&self) -> bool {
        let Progress { committed_epoch, cancelled, failure, .. } = &self.progress;
        !cancelled && failure.is_none() && *committed_epoch < self.job.epochs()
    }

    /// Returns whether the job was refused, failed or was cancelled before it could be admitted.
    pub(crate) fn has_ended_unadmitted(&self) -> bool {
        !self.is_active() && self.progress.shape.is_none()
    }

    /// Forgets the lists whose records are about to be deleted, if the job has dropped its copies.
    fn forget_dropped(&mut self) {
        let Some(dropped) = self.progress.dropped else { return };
        (self.pages, self.normalizers, self.schedule, self.parent) = Default::default();
        self.data.take_if(|_| dropped == Dropped::ModelAndData);
    }

    /// Returns the saved class blocks of an epoch, in order.
    pub fn blocks(&self, epoch: u32) -> impl Iterator<Item = &SavedBlock> {
        self.pages.range((epoch, 0)..=(epoch, u32::MAX)).flat_map(|(_, page)| page)
    }

    /// Returns the objects that the job is trained from, which it cannot compute again.
    pub fn inputs(&self) -> Vec<Object> {
        if self.has_ended_unadmitted() {
            return Vec::new();
        }
        let mut inputs = self.parent.clone();
        match &self.data {
            Some(data) => inputs.extend(data.objects()),
            None if self.is_active() => inputs.extend(&self.uploads),
            None => {}
        }
        inputs
    }

    /// Returns every object that the cluster must keep for the job.
    pub fn kept(&self) -> Vec<Object> {
        let last = self.progress.committed_epoch;
        let epochs = if self.job.plan.keep_epochs { 1..=last } else { last..=last };
        let mut kept = self.inputs();
        kept.extend(self.schedule);
        kept.extend(self.progress.stand_ins.iter().flat_map(|it| it.blocks.values()));
        kept.extend(self.schedule.and(self.progress.model_header).map(|header| header.object));
        kept.extend(epochs.flat_map(|epoch| self.blocks(epoch)).map(|block| block.object));
        kept.extend(self.normalizers.values().flatten().map(|shard| shard.object));
        kept
    }

    /// Returns whether faults have destroyed every copy of some input that its files cannot give
    /// again. If so, the job may fail while it is training, and its model may not answer.
    pub(crate) fn has_lost_input(&self) -> bool {
        self.irreplaceable_inputs().iter().any(|object| disk::was_lost(object.digest))
    }

    /// Returns whether the job must wait for good. It must if training may need such an input, and
    /// that has only damaged copies, or has none and is part of a model whose own job must wait.
    pub(crate) fn has_rotten_input(&self) -> bool {
        let has_no_good_copy =
            |object: &Object| disk::saved_copies(object.digest).iter().all(|copy| copy.damaged);
        let mut needed = self.irreplaceable_inputs();
        let awaits_copies = self.has_borrowed_data && self.progress.committed_epoch == 0;
        if let Some(data) = self.data.as_ref().filter(|_| !awaits_copies) {
            let lacks_schedule = self.schedule.as_ref().is_none_or(has_no_good_copy);
            needed.retain(|it| lacks_schedule || ![data.stats, data.order].contains(it));
            needed.retain(|it| !self.parent.is_empty() || !data.catalogue.contains(it));
        }
        let waits_to_rebuild = |object: &Object| {
            let mut others = job_ids().into_iter().filter_map(records);
            others.any(|it| {
                it.needed.contains(&object.digest)
                    && !it.inputs().contains(object)
                    && it.irreplaceable_inputs().iter().any(has_no_good_copy)
            })
        };
        needed
            .iter()
            .filter(|it| has_no_good_copy(it))
            .any(|object| !disk::saved_copies(object.digest).is_empty() || waits_to_rebuild(object))
    }

    fn irreplaceable_inputs(&self) -> Vec<Object> {
        let can_read_again =
            self.folder.is_some() && !self.has_changed_files && self.progress.started;
        if can_read_again { self.parent.clone() } else { self.inputs() }
    }
}

/// Everything that the checker remembers of a run.
#[derive(Default)]
struct Checker {
    /// The jobs that tests have prepared. A submission's name ends with its index in this list.
    expected: Vec<Rc<TinyJob>>,
    jobs: BTreeMap<JobId, JobRecords>,
    deleted: BTreeMap<JobId, JobRecords>,
    /// The jobs that a user has asked to cancel or delete.
    given_up: BTreeSet<JobId>,
    /// The jobs that a user has asked to delete, with whether any such request was forced.
    deletions: BTreeMap<JobId, bool>,
    /// The jobs of which a record has been damaged.
    damaged: BTreeSet<JobId>,
    /// The highest counter that any client has been shown.
    shown: BTreeMap<JobId, u32>,
    writers: sessions::Writers,
    plans: plans::Plans,
    decisions: decisions::Decisions,
}

thread_local! {
    static CHECKER: RefCell<Checker> = RefCell::default();
}

pub(crate) fn reset() {
    CHECKER.take();
    receipts::reset();
    recovery::reset();
}

impl JobPlan {
    /// Trains the reference, and tells the checker to compare the job with it.
    pub fn prepare(self) -> Rc<TinyJob> {
        self.prepare_with_parent(None)
    }

    /// Does the same for a warm start from the final model of `parent`.
    pub fn prepare_from(self, parent: &TinyJob) -> Rc<TinyJob> {
        self.prepare_with_parent(Some(parent))
    }

    fn prepare_with_parent(self, parent: Option<&TinyJob>) -> Rc<TinyJob> {
        CHECKER.with_borrow_mut(|checker| {
            let name = format!("job-{}", checker.expected.len());
            let job = Rc::new(self.train(name, parent).expect("the job is a valid one"));
            checker.expected.push(job.clone());
            job
        })
    }
}

/// Tells the checker that a user has asked to cancel or delete the job, or that it is to expire.
pub fn give_up(job: JobId) {
    CHECKER.with_borrow_mut(|checker| checker.given_up.insert(job));
}

/// Tells the checker that a user has asked to delete the job, and whether its model may be lost.
pub(crate) fn note_deletion(job: JobId, is_forced: bool) {
    give_up(job);
    CHECKER.with_borrow_mut(|checker| *checker.deletions.entry(job).or_default() |= is_forced);
}

/// Tells the checker that the files in this folder have been changed.
pub(crate) fn note_changed(folder: &str) {
    CHECKER.with_borrow_mut(|checker| {
        for records in checker.jobs.values_mut().chain(checker.deleted.values_mut()) {
            records.has_changed_files |= records.folder.as_deref() == Some(folder);
        }
    });
}

/// Tells the checker that this record is being damaged, so that its job may be set aside.
pub fn note_damaged(key: &Key) {
    if let Key::Job(job, _) = key {
        CHECKER.with_borrow_mut(|checker| checker.damaged.insert(*job));
    }
}

/// Returns what etcd now holds about a job, or `None` if it has no such job.
pub fn records(job: JobId) -> Option<JobRecords> {
    CHECKER.with_borrow(|checker| checker.jobs.get(&job).cloned())
}

pub(crate) fn job_ids() -> Vec<JobId> {
    CHECKER.with_borrow(|checker| checker.jobs.keys().copied().collect())
}

/// Checks promise 1 when a node removes a copy: an object that a job needs must remain on two
/// machines. Those copies must be good, or must have been seen to be good at some time `since` the
/// node has had this one. Returns whether any job needs the object.
fn check_removal(node: usize, digest: Digest, since: Duration) -> bool {
    let needs_it = |(_, records): &(&JobId, &JobRecords)| records.needed.contains(&digest);
    let job = CHECKER.with_borrow(|checker| Some(*checker.jobs.iter().find(needs_it)?.0));
    let Some(job) = job else { return false };
    let mut hosts = disk::hosts_to_credit(digest, 0);
    // If the node still has a good copy, no machine has lost one. That happens when the removal of an
    // abandoned result arrives after the same bytes have been saved there again.
    if !disk::saved_copies(digest).iter().any(|copy| copy.node == node && copy.is_good()) {
        hosts = hosts.min(disk::hosts_known_good(digest, since));
    }
    require!(
        hosts >= 2,
        "promise 1: node{node} removed {digest:?}, which job {job} needs, leaving good \
         copies on {hosts} machines"
    );
    true
}
