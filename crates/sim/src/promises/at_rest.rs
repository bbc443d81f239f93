//! What must come true, in bounded time, once the faults have stopped.

use std::collections::{BTreeMap, BTreeSet};

use rotamax_base::Digest;
use rotamax_wire::{
    JobId, Pin,
    record::{JobKey, Key},
};

use super::{LEDGER, Ledger};
use crate::world::{disk, etcd};

pub(crate) fn unfinished_job() -> Option<JobId> {
    LEDGER.with_borrow(|ledger| Some(*ledger.jobs.iter().find(|(_, job)| job.is_active())?.0))
}

/// Describes a copy that is missing or left over. An upload may be kept for as long as its client
/// might come back, so those count only `with_uploads`.
pub(crate) fn untidy_copy(with_uploads: bool) -> Option<String> {
    LEDGER
        .with_borrow(|ledger| ledger.missing_copy().or_else(|| ledger.leaked_copy(with_uploads)))
        .or_else(disk::untrimmed_pack)
}

pub(crate) fn untidy_record() -> Option<String> {
    let is_stale = |key: &Key| match key {
        Key::Job(_, JobKey::Placement) => true,
        Key::Job(id, _) => LEDGER.with_borrow(|ledger| !ledger.jobs.contains_key(id)),
        Key::Page(..) => LEDGER.with_borrow(|ledger| ledger.jobs.is_empty()),
        _ => false,
    };
    Some(format!("etcd still has {}", etcd::record_keys().into_iter().find(is_stale)?))
}

impl Ledger {
    fn missing_copy(&self) -> Option<String> {
        for (id, records) in &self.jobs {
            let may_be_gone = records.has_lost_input() || records.progress.failure.is_some();
            for &digest in &records.needed {
                let copies = disk::saved_copies(digest);
                let sound = copies.iter().filter(|copy| !copy.damaged);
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
        let mut copies = disk::all_copies();
        copies.retain(|(_, copy)| with_uploads || !matches!(copy.pin, Pin::Upload(_)));
        copies.into_iter().find_map(|(node, copy)| {
            match allowed.get_mut(&copy.object.digest).filter(|left| **left > 0) {
                Some(left) => *left -= 1,
                None => return Some(format!("node{node} has a copy that nothing needs: {copy:?}")),
            }
            None
        })
    }
}
