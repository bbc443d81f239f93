//! The memory that the leader has for the lists of the jobs' files.
//!
//! A job's list stays in the leader for as long as its files are read. One list may take all that the smallest node has
//! for slices, so jobs with long lists must take turns.

use std::sync::{Arc, Weak};

use rotamax_planner::slice_budget_bytes;

use crate::membership::Membership;

/// About what a file takes while its list is received and cut into pieces.
const FILE_BYTES: u64 = 1 << 10;
/// Beside the longest list, the others may always have one part in this many of the memory. So a job that is held up
/// keeps no ordinary job waiting, and ordinary jobs do not keep out one that needs all the memory.
const SHARE_BESIDE_THE_LONGEST: u64 = 8;
/// Even the smallest node has this much for lists.
const LEAST_BYTES: u64 = 5 << 20;

/// The right to hold a list of some length. It ends when this is dropped.
pub(crate) struct ListPermit(Arc<u64>);

impl ListPermit {
    pub fn files(&self) -> u64 {
        *self.0
    }
}

/// Gives out the permits.
#[derive(Default)]
pub(crate) struct FileLists(Vec<Weak<u64>>);

impl FileLists {
    /// Returns a permit for this many files, unless other lists must go first.
    pub fn permit(&mut self, members: &Membership, files: u64) -> Option<ListPermit> {
        self.0.retain(|it| it.strong_count() > 0);
        let lists = || self.0.iter().filter_map(|it| Some(*it.upgrade()?)).chain([files]);
        let (all, longest) = (lists().sum::<u64>(), lists().max()?);
        let memory_bytes = members.get(members.leader()).map_or(0, |it| it.spec.memory_bytes);
        let most = slice_budget_bytes(memory_bytes).max(LEAST_BYTES) / FILE_BYTES;
        let fits = all <= most || all - longest <= most / SHARE_BESIDE_THE_LONGEST;
        let files = fits.then(|| Arc::new(files))?;
        self.0.push(Arc::downgrade(&files));
        Some(ListPermit(files))
    }
}

#[cfg(test)]
mod tests {
    use rotamax_wire::NodeSpec;

    use super::*;
    use crate::testing::{cluster_of, spec};

    #[test]
    fn long_lists_take_turns_and_short_ones_wait_for_none() {
        let members = cluster_of([NodeSpec { memory_bytes: 64 << 20, ..spec(0) }]).members;
        let mut lists = FileLists::default();
        let mut permit = |files| lists.permit(&members, files);
        let (short, long) = (permit(1000), permit(32_000));
        assert!(short.is_some() && long.is_some() && permit(1000).is_some());
        assert!(permit(15_000).is_none());
        drop(long);
        assert_eq!([15_000; 3].map(permit).each_ref().map(Option::is_some), [true, true, false]);
    }
}
