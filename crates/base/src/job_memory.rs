//! Works out which job, if any, is to blame when a node is refused memory.
//!
//! The thread that is refused need not be the one that took the memory. So a node notes which job
//! made each allocation, and how large each job's memory permits are. A job is blamed only if it has
//! more than it was permitted. What is allocated for it [as metadata](as_metadata) needs no permit,
//! and is compared with the memory for all metadata instead. Until [`keep_accounts`] is called,
//! nothing is noted.

use std::{
    cell::Cell,
    collections::BTreeMap,
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use crate::JobScope;

/// A job may have this much without a permit, for the pieces of objects that it is moving.
const UNPERMITTED_BYTES: u64 = 4 << 20;
/// It may have this much more on the heap, for the connections that its tasks have opened.
const CONNECTIONS_BYTES: u64 = 4 << 20;
/// A node has this much for metadata before it takes any from its tasks, with some for garbage.
const LEAST_METADATA_BYTES: u64 = 10 << 20;
/// Jobs whose numbers differ by a multiple of this share their counts of the heap.
const COUNTED_JOBS: u64 = 16_384;
/// Threads would contend for a job's count if every allocation changed it. So of those below this
/// size only one in [`SAMPLED_ONE_IN`] is counted, for that many times its size.
const SAMPLED_BELOW_BYTES: usize = 4096;
const SAMPLED_ONE_IN: u64 = 16;
/// What the system's allocator takes for an allocation besides its bytes.
const HEAP_OVERHEAD_BYTES: u64 = 16;

static IS_ON: AtomicBool = AtomicBool::new(false);
static ACCOUNTS: Mutex<Accounts> = Mutex::new(Accounts::new());
/// What each [`Owner`] has on the heap, by its tag.
static HEAP_BYTES: [AtomicU64; 2 * COUNTED_JOBS as usize + 1] = [const { AtomicU64::new(0) }; _];

thread_local! {
    // These are constant and have no destructor, so that the allocator and a signal handler may
    // use them.
    static IS_UPDATING: Cell<bool> = const { Cell::new(false) };
    static IS_METADATA: Cell<bool> = const { Cell::new(false) };
    static LAST_REFUSAL: Cell<Option<Refusal>> = const { Cell::new(None) };
}

/// Whose an allocation is.
#[derive(Clone, Copy, PartialEq)]
struct Owner {
    job: u64,
    is_metadata: bool,
}

/// Stands for an [`Owner`] after the bytes of an allocation on the heap. It is 0 if that is not counted.
pub(crate) type Tag = u16;

impl Owner {
    /// The owner of what the calling thread allocates.
    fn current() -> Option<Self> {
        JobScope::current().job().map(|job| Self { job, is_metadata: IS_METADATA.get() })
    }

    fn tag(self) -> Tag {
        (1 + 2 * (self.job % COUNTED_JOBS) + u64::from(self.is_metadata)) as Tag
    }
}

/// An allocation that the system has refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refusal {
    /// The job that has taken more than it was permitted, if one has.
    pub culprit: Option<u64>,
}

/// The trees' nodes are small, so allocating one never makes a mapping.
struct Accounts {
    /// The owner and the size of each mapping, by its address.
    mappings: BTreeMap<usize, (Option<Owner>, u64)>,
    permitted_bytes: BTreeMap<u64, u64>,
    /// What the metadata takes from the tasks.
    metadata_bytes: u64,
}

impl Accounts {
    const fn new() -> Self {
        Self { mappings: BTreeMap::new(), permitted_bytes: BTreeMap::new(), metadata_bytes: 0 }
    }

    /// The job that is furthest over its limit, if `asker` had `asked_bytes` more. It allocates
    /// nothing.
    fn culprit(&self, asker: Option<Owner>, asked_bytes: u64) -> Option<u64> {
        let excess = |owner: Owner| {
            let mappings = self.mappings.values().filter(|it| it.0 == Some(owner));
            let asked_bytes = if asker == Some(owner) { asked_bytes } else { 0 };
            let heap_bytes = HEAP_BYTES[usize::from(owner.tag())].load(Ordering::Relaxed);
            let heap_bytes = heap_bytes.saturating_sub(CONNECTIONS_BYTES);
            let held = heap_bytes + mappings.map(|(_, bytes)| bytes).sum::<u64>();
            let limit = match owner.is_metadata {
                true => self.metadata_bytes + LEAST_METADATA_BYTES,
                false => self.permitted_bytes.get(&owner.job).unwrap_or(&0) + UNPERMITTED_BYTES,
            };
            Some((held.saturating_add(asked_bytes).checked_sub(limit)?, owner.job))
        };
        let permitted = self.permitted_bytes.keys().map(|&job| Owner { job, is_metadata: false });
        permitted.chain(asker).filter_map(excess).max().map(|(_, job)| job)
    }
}

/// Returns `None` if no accounts are kept, or if this thread is refused memory while it updates them.
fn with_accounts<T>(work: impl FnOnce(&mut Accounts) -> T) -> Option<T> {
    if !IS_ON.load(Ordering::Relaxed) || IS_UPDATING.replace(true) {
        return None;
    }
    let result = ACCOUNTS.lock().ok().map(|mut accounts| work(&mut accounts));
    IS_UPDATING.set(false);
    result
}

/// Starts to keep the accounts.
pub fn keep_accounts() {
    IS_ON.store(true, Ordering::Relaxed);
}

/// Runs `work`, whose allocations are the leader's state or the node's list of copies.
pub fn as_metadata<T>(work: impl FnOnce() -> T) -> T {
    let before = IS_METADATA.replace(true);
    let result = work();
    IS_METADATA.set(before);
    result
}

/// Sets how much more the process needs for its records and its lists of copies.
pub fn set_metadata_bytes(bytes: u64) {
    with_accounts(|accounts| accounts.metadata_bytes = bytes);
}

/// Notes that one of a job's memory permits has changed its size.
pub fn resize_permit(job: u64, old_bytes: u64, new_bytes: u64) {
    with_accounts(|accounts| {
        let bytes = accounts.permitted_bytes.remove(&job).unwrap_or(0) + new_bytes - old_bytes;
        accounts.permitted_bytes.extend((bytes > 0).then_some((job, bytes)));
    });
}

/// Notes a new mapping, which belongs to the job of the calling thread.
pub(crate) fn add_mapping(address: usize, bytes: usize) {
    with_accounts(|accounts| accounts.mappings.insert(address, (Owner::current(), bytes as u64)));
}

/// Call it before the mapping is freed, because its address may then be used again at once.
pub(crate) fn remove_mapping(address: usize) {
    with_accounts(|accounts| accounts.mappings.remove(&address));
}

/// Counts an allocation on the heap for the calling thread's job, and returns its tag.
#[inline]
pub(crate) fn add_to_heap(address: usize, bytes: usize) -> Tag {
    const MIXER: u64 = 0x9E37_79B9_7F4A_7C15;
    let is_sampled = (address as u64).wrapping_mul(MIXER) < u64::MAX / SAMPLED_ONE_IN;
    if !IS_ON.load(Ordering::Relaxed) || (bytes < SAMPLED_BELOW_BYTES && !is_sampled) {
        return 0;
    }
    let Some(tag) = Owner::current().map(Owner::tag) else { return 0 };
    HEAP_BYTES[usize::from(tag)].fetch_add(counted_bytes(bytes), Ordering::Relaxed);
    tag
}

/// Undoes the call of [`add_to_heap`] that gave this tag, on whichever thread.
#[inline]
pub(crate) fn remove_from_heap(tag: Tag, bytes: usize) {
    if tag != 0 {
        HEAP_BYTES[usize::from(tag)].fetch_sub(counted_bytes(bytes), Ordering::Relaxed);
    }
}

fn counted_bytes(bytes: usize) -> u64 {
    let weight = if bytes < SAMPLED_BELOW_BYTES { SAMPLED_ONE_IN } else { 1 };
    (bytes as u64 + HEAP_OVERHEAD_BYTES) * weight
}

/// Whether the calling thread's own job is to blame for being refused a buffer of this size.
pub(crate) fn is_own_fault(bytes: usize) -> bool {
    let is_culprit = |accounts: &mut Accounts| {
        Owner::current().is_some_and(|it| accounts.culprit(Some(it), bytes as u64) == Some(it.job))
    };
    with_accounts(is_culprit).unwrap_or(true)
}

/// Notes that the allocator has been refused this many bytes, which is about to end the process. If
/// they were for the accounts themselves, no job is blamed.
pub(crate) fn note_refusal(bytes: usize) {
    let culprit = with_accounts(|accounts| accounts.culprit(Owner::current(), bytes as u64));
    let refusal = Refusal { culprit: culprit.flatten() };
    LAST_REFUSAL.set(IS_ON.load(Ordering::Relaxed).then_some(refusal));
}

/// The last allocation that this thread was refused, if it was ever refused one.
pub fn last_refusal() -> Option<Refusal> {
    LAST_REFUSAL.get()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn task_of(job: u64) -> Option<Owner> {
        Some(Owner { job, is_metadata: false })
    }

    #[test]
    fn only_a_job_that_is_over_its_permits_is_blamed_whoever_is_refused() {
        let mut accounts = Accounts::new();
        accounts.permitted_bytes.extend([(1, 60 << 20), (2, 10 << 20)]);
        accounts.mappings.extend([(0, (task_of(1), 50 << 20)), (1, (task_of(2), 10 << 20))]);
        accounts.mappings.insert(2, (None, 100 << 20));
        assert_eq!(accounts.culprit(task_of(1), 10 << 20), None);
        assert_eq!(accounts.culprit(task_of(2), 10 << 20), Some(2));

        accounts.mappings.insert(3, (task_of(2), 30 << 20));
        assert_eq!([task_of(1), None].map(|asker| accounts.culprit(asker, 10 << 20)), [Some(2); 2]);
        assert_eq!(accounts.culprit(task_of(1), u64::MAX), Some(1));
    }
}
