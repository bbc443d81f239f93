//! The checks on a recovery of etcd's records.
//!
//! A recovery may leave out the last few changes, if no client has been shown them. So the checker
//! keeps each recent state of the records, requires the recovered records to be exactly one of
//! those, and goes on from there. Everything that clients have been shown still binds.

use std::{cell::RefCell, collections::BTreeMap};

use rotamax_wire::JobId;

use super::{JobRecords, LEDGER};
use crate::trace::{self, require};

/// etcd's records, by key.
pub(crate) type State = BTreeMap<String, Vec<u8>>;

struct Checkpoint {
    state: State,
    jobs: BTreeMap<JobId, JobRecords>,
    deleted: BTreeMap<JobId, JobRecords>,
}

thread_local! {
    /// By the number of changes. Empty unless the test has said that etcd may be lost.
    static CHECKPOINTS: RefCell<BTreeMap<u64, Checkpoint>> = RefCell::default();
}

pub(super) fn reset() {
    CHECKPOINTS.take();
}

pub(crate) fn keeps_checkpoints() -> bool {
    CHECKPOINTS.with_borrow(|all| !all.is_empty())
}

/// These are the records after this many changes.
pub(crate) fn checkpoint(changes: u64, state: State) {
    let (jobs, deleted) = LEDGER.with_borrow(|it| (it.jobs.clone(), it.deleted.clone()));
    CHECKPOINTS.with_borrow_mut(|all| all.insert(changes, Checkpoint { state, jobs, deleted }));
}

/// A recovery has ended, and says that these are the records after this many changes.
pub(crate) fn check_recovery(changes: u64, state: State) {
    trace::count("recoveries of etcd");
    let mut later = CHECKPOINTS.with_borrow_mut(|all| all.split_off(&changes));
    let Some(then) = later.remove(&changes) else {
        return trace::violate(format_args!("etcd was recovered to change {changes}, long past"));
    };
    if !later.is_empty() {
        trace::count("recoveries of etcd that left out unseen changes");
    }
    require!(then.state == state, "the recovered records are not those of change {changes}");
    LEDGER.with_borrow_mut(|ledger| {
        for (job, &shown) in &ledger.shown {
            let records = then.jobs.get(job).or(then.deleted.get(job));
            let counter = records.map(|it| it.progress.committed_epoch);
            require!(
                counter >= Some(shown),
                "promise 1: job {job} was shown at epoch {shown}, and recovered at {counter:?}"
            );
        }
        (ledger.jobs, ledger.deleted) = (then.jobs, then.deleted);
    });
    checkpoint(changes, state);
}
