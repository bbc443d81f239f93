//! The checker. It sees what an auditor with perfect sight would: every change to etcd, every file
//! on every disk, every order and report, the leader's log, and every answer to a client. It never
//! looks inside a node.

mod answers;
mod at_rest;
mod decisions;
mod recovery;
mod sessions;
mod transactions;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

pub(crate) use answers::{check_answers, check_view, highest_epoch_shown};
pub(crate) use at_rest::{unfinished_job, untidy_copy, untidy_record};
pub(crate) use decisions::see_log_line;
pub(crate) use recovery::{check_recovery, checkpoint, keeps_checkpoints};
use rotamax_base::Digest;
use rotamax_wire::{
    JobId, NormalizerShard, Object, SavedBlock,
    record::{DataRecord, Progress},
};
pub(crate) use sessions::{see_command, see_report};
pub(crate) use transactions::check_transaction;

use crate::{TinyJob, trace::require, world::disk};

/// What etcd holds about one job.
#[derive(Clone)]
pub struct JobRecords {
    pub(crate) job: Rc<TinyJob>,
    pub uploads: Vec<Object>,
    parent: Vec<Object>,
    pub progress: Progress,
    pub data: Option<DataRecord>,
    /// By epoch and page.
    pages: BTreeMap<(u32, u32), Vec<SavedBlock>>,
    pub normalizers: BTreeMap<u32, Vec<NormalizerShard>>,
    pub schedule: Option<Object>,
    /// The replicas of each slice, in the order in which class blocks visit them.
    pub slices: Vec<Vec<usize>>,
    /// The digests of `kept`, as of the last transaction.
    needed: BTreeSet<Digest>,
}

impl JobRecords {
    pub fn is_active(&self) -> bool {
        let Progress { committed_epoch, cancelled, failure, .. } = &self.progress;
        !cancelled && failure.is_none() && *committed_epoch < self.job.epochs()
    }

    pub fn blocks(&self, epoch: u32) -> impl Iterator<Item = &SavedBlock> {
        self.pages.range((epoch, 0)..=(epoch, u32::MAX)).flat_map(|(_, page)| page)
    }

    /// What it is trained from, and cannot make again.
    pub fn inputs(&self) -> Vec<Object> {
        let mut inputs = self.parent.clone();
        match &self.data {
            Some(data) => inputs.extend(data.objects()),
            None if self.is_active() => inputs.extend(&self.uploads),
            None => {}
        }
        inputs
    }

    /// Every object that the cluster must keep for it.
    pub fn kept(&self) -> Vec<Object> {
        let last = self.progress.committed_epoch;
        let epochs = if self.job.plan.keep_epochs { 1..=last } else { last..=last };
        let mut kept = self.inputs();
        kept.extend(self.schedule);
        kept.extend(epochs.flat_map(|epoch| self.blocks(epoch)).map(|block| block.object));
        kept.extend(self.normalizers.values().flatten().map(|shard| shard.object));
        kept
    }

    /// Faults have destroyed every copy of some input, so it may fail, or be beyond repair.
    pub(crate) fn has_lost_input(&self) -> bool {
        self.inputs().iter().any(|object| disk::was_lost(object.digest))
    }
}

#[derive(Default)]
struct Ledger {
    /// A submission's name is its index here.
    expected: Vec<Rc<TinyJob>>,
    jobs: BTreeMap<JobId, JobRecords>,
    deleted: BTreeMap<JobId, JobRecords>,
    /// The jobs that a user has asked to cancel or delete.
    given_up: BTreeSet<JobId>,
    /// The highest counter that any client has been shown.
    shown: BTreeMap<JobId, u32>,
    writers: sessions::Writers,
    decisions: decisions::Decisions,
}

thread_local! {
    static LEDGER: RefCell<Ledger> = RefCell::default();
}

pub(crate) fn reset() {
    LEDGER.take();
    recovery::reset();
}

pub(crate) fn expect(job: impl FnOnce(String) -> TinyJob) -> Rc<TinyJob> {
    LEDGER.with_borrow_mut(|ledger| {
        let job = Rc::new(job(ledger.expected.len().to_string()));
        ledger.expected.push(job.clone());
        job
    })
}

pub(crate) fn give_up(job: JobId) {
    LEDGER.with_borrow_mut(|ledger| ledger.given_up.insert(job));
}

pub fn records(job: JobId) -> Option<JobRecords> {
    LEDGER.with_borrow(|ledger| ledger.jobs.get(&job).cloned())
}

pub(crate) fn job_ids() -> Vec<JobId> {
    LEDGER.with_borrow(|ledger| ledger.jobs.keys().copied().collect())
}

/// Promise 1, after the commit: no clean-up takes a copy that is one of the last two. Returns
/// whether any job needs the object.
pub(crate) fn check_removal(node: usize, digest: Digest) -> bool {
    let needs_it = |(_, records): &(&JobId, &JobRecords)| records.needed.contains(&digest);
    let job = LEDGER.with_borrow(|ledger| Some(*ledger.jobs.iter().find(needs_it)?.0));
    let Some(job) = job else { return false };
    let hosts = disk::hosts_to_credit(digest, 0);
    require!(
        hosts >= 2,
        "promise 1: node{node} removed {digest:?}, which job {job} needs, leaving it on \
         {hosts} machines"
    );
    true
}
