//! The checks on a recovery of etcd's records.
//!
//! A recovery may leave out the last few changes, if no client has been shown them. So the checker
//! keeps each recent state of the records, requires the recovered records to be exactly one of
//! those, and goes on from there. Everything that clients have been shown still binds.

use std::{cell::RefCell, collections::BTreeMap};

use rotamax_wire::{ExpiryStart, JobId, Policy, record::Key};
use rotamax_worker::STATE_PREFIX;

use super::{CHECKER, JobRecords};
use crate::{
    trace::{self, require},
    world::Records,
};

struct Checkpoint {
    state: Records,
    jobs: BTreeMap<JobId, JobRecords>,
    deleted: BTreeMap<JobId, JobRecords>,
}

thread_local! {
    /// The checkpoints, by the number of changes that led to each. They are kept only once a test
    /// has taken a snapshot of etcd.
    static CHECKPOINTS: RefCell<BTreeMap<u64, Checkpoint>> = RefCell::default();
}

pub(super) fn reset() {
    CHECKPOINTS.take();
}

pub(super) fn keeps_checkpoints() -> bool {
    CHECKPOINTS.with_borrow(|all| !all.is_empty())
}

/// Remembers that etcd held `state` after this many changes.
pub(super) fn checkpoint(changes: u64, state: Records) {
    let (jobs, deleted) = CHECKER.with_borrow(|it| (it.jobs.clone(), it.deleted.clone()));
    CHECKPOINTS.with_borrow_mut(|all| all.insert(changes, Checkpoint { state, jobs, deleted }));
}

/// Checks a finished recovery, which claims that etcd held `state` after this many changes.
pub(super) fn check_recovery(changes: u64, state: Records) {
    trace::count("recoveries of etcd");
    let mut later = CHECKPOINTS.with_borrow_mut(|all| all.split_off(&changes));
    let Some(mut then) = later.remove(&changes) else {
        return trace::violate(format_args!(
            "etcd was recovered to change {changes}, which is not a recent state"
        ));
    };
    if !later.is_empty() {
        trace::count("recoveries of etcd that left out unseen changes");
    }
    // A recovery must also mark the policy.
    let json = then.state.entry(format!("{STATE_PREFIX}{}", Key::Policy));
    let json = json.or_insert_with(|| b"{}".into());
    if let Ok(policy) = serde_json::from_slice(json) {
        let policy = Policy { expiry_start: ExpiryStart::UndatedRecovery, ..policy };
        *json = serde_json::to_vec(&policy).expect("records are plain data");
    }
    require!(then.state == state, "the recovered records are not those of change {changes}");
    CHECKER.with_borrow_mut(|checker| {
        for (job, &shown) in &checker.shown {
            let records = then.jobs.get(job).or(then.deleted.get(job));
            let counter = records.map(|it| it.progress.committed_epoch);
            require!(
                counter >= Some(shown),
                "promise 1: job {job} was shown at epoch {shown}, and recovered at {counter:?}"
            );
        }
        (checker.jobs, checker.deleted) = (then.jobs, then.deleted);
    });
    checkpoint(changes, state);
}
