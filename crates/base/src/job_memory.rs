//! Works out which job, if any, is to blame when a node is refused memory.
//!
//! The thread that is refused need not be the one that took the memory. So a node notes which job
//! made each large allocation, and how large each job's memory permits are. A job is blamed only if
//! it has more than it was permitted. Until [`keep_accounts`] is called, nothing is noted.

use std::{
    cell::Cell,
    collections::BTreeMap,
    fs::File,
    io::Read,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering},
    },
};

use crate::JobScope;

/// A job may have this much without a permit, for the pieces of objects that it is moving.
const UNPERMITTED_BYTES: u64 = 4 << 20;

static IS_ON: AtomicBool = AtomicBool::new(false);
static ACCOUNTS: Mutex<Accounts> = Mutex::new(Accounts::new());

thread_local! {
    // These are constant and have no destructor, so that the allocator and a signal handler may
    // use them.
    static IS_UPDATING: Cell<bool> = const { Cell::new(false) };
    static LAST_REFUSAL: Cell<Option<Refusal>> = const { Cell::new(None) };
}

/// An allocation that the system has refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refusal {
    /// The job that has taken more than it was permitted, if one has.
    pub culprit: Option<u64>,
}

/// The trees' nodes are small, so allocating one never makes a mapping.
struct Accounts {
    /// The job and the size of each mapping, by its address.
    mappings: BTreeMap<usize, (Option<u64>, u64)>,
    permitted_bytes: BTreeMap<u64, u64>,
    /// What the process may have for itself and for the metadata, outside its mappings.
    own_bytes: u64,
    metadata_bytes: u64,
}

impl Accounts {
    const fn new() -> Self {
        Self {
            mappings: BTreeMap::new(),
            permitted_bytes: BTreeMap::new(),
            own_bytes: 0,
            metadata_bytes: 0,
        }
    }

    /// The job that is furthest over its permits, if `asker` had `asked_bytes` more. It allocates
    /// nothing.
    fn culprit(&self, asker: Option<u64>, asked_bytes: u64) -> Option<u64> {
        let excess = |job: u64| {
            let mappings = self.mappings.values().filter(|(owner, _)| *owner == Some(job));
            let asked_bytes = if asker == Some(job) { asked_bytes } else { 0 };
            let held = mappings.map(|(_, bytes)| bytes).sum::<u64>().saturating_add(asked_bytes);
            let permitted = self.permitted_bytes.get(&job).unwrap_or(&0) + UNPERMITTED_BYTES;
            Some((held.checked_sub(permitted)?, job))
        };
        let jobs = self.permitted_bytes.keys().copied().chain(asker);
        jobs.filter_map(excess).max().map(|(_, job)| job)
    }

    /// How much more the heap has than the process itself explains, if it has `data_bytes` in all.
    fn unexplained_bytes(&self, data_bytes: u64) -> u64 {
        let mapped_bytes: u64 = self.mappings.values().map(|(_, bytes)| bytes).sum();
        data_bytes.saturating_sub(mapped_bytes + self.own_bytes + self.metadata_bytes)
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

/// Starts to keep the accounts, in a process that needs up to `own_bytes` for itself.
pub fn keep_accounts(own_bytes: u64) {
    IS_ON.store(true, Ordering::Relaxed);
    with_accounts(|accounts| accounts.own_bytes = own_bytes);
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
    let job = JobScope::current().job();
    with_accounts(|accounts| accounts.mappings.insert(address, (job, bytes as u64)));
}

/// Call it before the mapping is freed, because its address may then be used again at once.
pub(crate) fn remove_mapping(address: usize) {
    with_accounts(|accounts| accounts.mappings.remove(&address));
}

/// Whether the calling thread's own job is to blame for being refused a buffer of this size.
pub(crate) fn is_own_fault(bytes: usize) -> bool {
    let job = JobScope::current().job();
    with_accounts(|accounts| job.is_some() && accounts.culprit(job, bytes as u64) == job)
        .unwrap_or(true)
}

/// Notes that the allocator has been refused this many bytes, which is about to end the process.
///
/// Small allocations are not noted. If there are too many, they are taken to be this job's, because
/// the thread that makes them is the likeliest to be refused. A job that keeps crashing nodes in
/// that way must be stopped.
pub(crate) fn note_refusal(bytes: usize) {
    let job = JobScope::current().job();
    let culprit = with_accounts(|accounts| {
        let heap_bytes = data_bytes().map_or(u64::MAX, |data| accounts.unexplained_bytes(data));
        let with_heap = || accounts.culprit(job, heap_bytes.saturating_add(bytes as u64));
        accounts.culprit(job, bytes as u64).or_else(with_heap)
    });
    LAST_REFUSAL.set(culprit.map(|culprit| Refusal { culprit }));
}

/// The last allocation that this thread was refused, if it was ever refused one.
pub fn last_refusal() -> Option<Refusal> {
    LAST_REFUSAL.get()
}

/// The memory that counts against `RLIMIT_DATA`. It allocates nothing.
fn data_bytes() -> Option<u64> {
    let mut text = [0; 160];
    let length = File::open("/proc/self/statm").ok()?.read(&mut text).ok()?;
    let pages: u64 = str::from_utf8(&text[..length]).ok()?.split(' ').nth(5)?.parse().ok()?;
    // SAFETY: `sysconf` takes no pointer, and allocates nothing.
    Some(pages * unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_job_that_is_over_its_permits_is_blamed_whoever_is_refused() {
        let mut accounts = Accounts::new();
        accounts.permitted_bytes.extend([(1, 60 << 20), (2, 10 << 20)]);
        accounts.mappings.extend([(0, (Some(1), 50 << 20)), (1, (Some(2), 10 << 20))]);
        accounts.mappings.insert(2, (None, 100 << 20));
        assert_eq!(accounts.culprit(Some(1), 10 << 20), None);
        assert_eq!(accounts.culprit(Some(2), 10 << 20), Some(2));

        accounts.mappings.insert(3, (Some(2), 30 << 20));
        assert_eq!([Some(1), None].map(|asker| accounts.culprit(asker, 10 << 20)), [Some(2); 2]);
        assert_eq!(accounts.culprit(Some(1), u64::MAX), Some(1));
    }

    #[test]
    fn the_heap_is_what_neither_the_mappings_nor_the_process_explain() {
        let mut accounts = Accounts { own_bytes: 30, metadata_bytes: 20, ..Accounts::new() };
        accounts.mappings.insert(0, (None, 100));
        assert_eq!([140, 170].map(|data| accounts.unexplained_bytes(data)), [0, 20]);
        let before = data_bytes().unwrap();
        let _untouched = std::hint::black_box(Vec::<u8>::with_capacity(1 << 30));
        assert!(data_bytes().unwrap() > before + (1 << 29));
    }
}
