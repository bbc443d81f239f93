//! The checks of what must become true, within a bounded time, once the faults have stopped.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_base::Digest;
use rotamax_wire::{
    JobId, Notice, Pin,
    record::{JobKey, Key},
};

use super::{CHECKER, Checker};
use crate::world::{disk, etcd};

pub(crate) fn unfinished_job() -> Option<JobId> {
    CHECKER.with_borrow(|checker| Some(*checker.jobs.iter().find(|(_, job)| job.is_active())?.0))
}

/// Describes a copy that is missing or left over, if there is one. The cluster may keep an upload
/// for as long as its client might come back, so uploads count only if `with_uploads` is set.
pub(crate) fn missing_or_leaked_copy(with_uploads: bool) -> Option<String> {
    CHECKER
        .with_borrow(|checker| checker.missing_copy().or_else(|| checker.leaked_copy(with_uploads)))
        .or_else(disk::untrimmed_pack)
}

/// Describes a record that should have been deleted from etcd, if there is one.
pub(crate) fn leaked_record() -> Option<String> {
    let is_stale = |key: &Key| match key {
        Key::Job(_, JobKey::Placement) => true,
        Key::Job(id, _) => CHECKER.with_borrow(|checker| !checker.jobs.contains_key(id)),
        Key::Page(..) => CHECKER.with_borrow(|checker| checker.jobs.is_empty()),
        _ => false,
    };
    Some(format!("etcd still has {}", etcd::record_keys().into_iter().find(is_stale)?))
}

impl Checker {
    fn missing_copy(&self) -> Option<String> {
        for (id, records) in &self.jobs {
            let may_be_gone = records.has_lost_input() || records.progress.failure.is_some();
            for &digest in &records.needed {
                let copies = disk::saved_copies(digest);
                let sound = copies.iter().filter(|copy| copy.is_good());
                let hosts = sound.map(|copy| copy.host).collect::<BTreeSet<_>>().len();
                if hosts < records.job.plan.replicas.into() && !(hosts == 0 && may_be_gone) {
                    return Some(format!("{digest:?} of job {id} is on {hosts} machines"));
                }
            }
        }
        None
    }

    fn leaked_copy(&self, with_uploads: bool) -> Option<String> {
        let mut allowed: BTreeMap<Digest, u8> = BTreeMap::new();
        for records in self.jobs.values() {
            for &digest in &records.needed {
                let copies = allowed.entry(digest).or_default();
                *copies = records.job.plan.replicas.max(*copies);
            }
        }
        for (_, copies) in allowed.iter_mut().filter(|(it, _)| keeps_drained_copy(**it)) {
            *copies += 1;
        }
        let mut copies = disk::all_copies();
        copies.retain(|(_, copy)| with_uploads || !matches!(copy.pin, Pin::Upload(_)));
        // Nothing can be removed from a disk that has failed.
        copies.retain(|(node, _)| disk::unreadable_for(*node).is_none());
        // Damaged copies are kept for as long as a job needs the object and there is no better one.
        copies.retain(|(_, copy)| {
            let digest = copy.object.digest;
            let is_beyond_repair = || disk::saved_copies(digest).iter().all(|it| it.damaged);
            !(allowed.contains_key(&digest) && disk::was_lost(digest) && is_beyond_repair())
        });
        copies.into_iter().find_map(|(node, copy)| {
            match allowed.get_mut(&copy.object.digest).filter(|left| **left > 0) {
                Some(left) => *left -= 1,
                None => return Some(format!("node{node} has a copy that nothing needs: {copy:?}")),
            }
            None
        })
    }
}

/// Whether the object may have one further copy, as docs/operations.md says. Every node that has it must be
/// under notice, and one of them because an admin has drained it.
fn keeps_drained_copy(digest: Digest) -> bool {
    let notices = Vec::from_iter(disk::saved_copies(digest).iter().map(|it| disk::notice(it.node)));
    !notices.contains(&0) && notices.into_iter().any(Notice::is_by_an_admin)
}
