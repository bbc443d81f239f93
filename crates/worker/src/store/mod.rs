//! The copies of objects on this node's disk.
//!
//! Each copy has a name in the node's folder. A large object has a file to itself. Small objects
//! that are written at the same time share one file, a **pack**, which has a hard link for each of
//! them. The name says which part of the pack is the copy's, so a pack needs no index. The file
//! system frees a pack with its last name. Until then the store **trims** it, which is to punch
//! holes where the removed copies were. `journal/small-objects.md` compares this with other
//! designs.
//!
//! The store removes a saved copy only when the leader tells it to. `health` says what becomes of a
//! copy that cannot be read.

mod access;
mod copy_file;
mod copy_list;
mod format;
mod group_commit;
mod health;
mod in_memory;
mod inventory;
mod notice_mark;
mod originals;
mod pages;
mod range_reader;
mod sections;
#[cfg(test)]
mod tests;
mod transfer;
mod watchdog;

use std::{
    collections::BTreeSet,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering},
    },
};

use rotamax_base::{Digest, Error, ErrorKind, Result};
use rotamax_runtime::{Disk, Runtime};
use rotamax_wire::{Durability, StoredCopy, Timeouts};
use tokio::sync::{Semaphore, SemaphorePermit};

pub use self::copy_file::CopyFile;
pub use self::format::check_folder_format;
pub use self::notice_mark::notice_number;
pub(crate) use self::{
    access::{Reader, Unwritten, Writer},
    group_commit::{Batch, split_objects},
    notice_mark::NoticeMark,
    range_reader::Ranges,
};
use self::{
    group_commit::GroupCommit, in_memory::InMemory, inventory::Inventory, notice_mark::NoticeFiles,
    originals::Originals, watchdog::Watchdog,
};
use crate::reports::Reports;

const CLUSTER_FILE_PREFIX: &str = "cluster.";

/// The kinds of transfer to and from the disk. Each has its own permits, so that clients on slow
/// links cannot hold up training, and two nodes that write to each other cannot deadlock on reads.
#[derive(Clone, Copy)]
pub(crate) enum Traffic {
    PeerRead,
    PeerWrite,
    Download,
    Upload,
}

/// How many transfers of each kind of [`Traffic`] run at once. Each holds a piece or two in memory.
const TRANSFERS_AT_ONCE: [usize; 4] = [12, 8, CLIENT_TRANSFERS, CLIENT_TRANSFERS];
const CLIENT_TRANSFERS: usize = TRANSFERS_PER_USER * TRANSFERRING_USERS;
/// One user may run this many uploads at once, and as many downloads.
pub(crate) const TRANSFERS_PER_USER: usize = 8;
/// So many users may do that before any has to wait for another.
pub(crate) const TRANSFERRING_USERS: usize = 3;

/// Stores, reads, checks and removes copies, keeps them within the disk budget, and tells the
/// leader of every change. The methods that are not `async` may block, unless they only look a copy
/// up.
pub(crate) struct ObjectStore {
    runtime: Arc<dyn Runtime>,
    timeouts: Timeouts,
    disk: Arc<dyn Disk>,
    watchdog: Arc<Watchdog>,
    inventory: Mutex<Inventory>,
    in_memory: InMemory,
    originals: Originals,
    group_commit: GroupCommit,
    permits: [Semaphore; 4],
    cluster: Mutex<Option<u64>>,
    /// The files that give the folder's version.
    version_marks: Mutex<Vec<String>>,
    notice_files: Mutex<NoticeFiles>,
    damaged_copies: AtomicU64,
    /// The withdrawn scratch copies whose names could not be removed. The scrubber tries again.
    not_unlinked: Mutex<Vec<CopyFile>>,
    /// The numbers of the copies that are marked on the disk as set aside.
    marks: Mutex<BTreeSet<u64>>,
}

impl ObjectStore {
    /// Reads the folder, and clears away what the last process left behind.
    pub fn open(
        runtime: Arc<dyn Runtime>,
        timeouts: Timeouts,
        disk: Arc<dyn Disk>,
        capacity_bytes: u64,
        most_copies: u64,
    ) -> Result<Arc<Self>> {
        let watchdog = Watchdog::new(runtime.clone(), timeouts);
        let disk = watchdog.watch(disk);
        let mut names = disk.list()?;
        check_folder_format(&Vec::from_iter(names.iter().map(|(name, _)| name)))?;
        let is_mark = |name: &&String| format::is_mark(name);
        let version_marks = names.iter().map(|(name, _)| name).filter(is_mark).cloned().collect();
        let marked = names.iter().filter_map(|(name, _)| health::marked_by(name)).collect();
        let notice_files = NoticeFiles::among(names.iter().map(|(name, _)| name.as_str()));
        let mut cluster = None;
        // A scratch copy was never fsynced, so it may be torn. A damaged pack may have lost its end.
        let is_whole = |(file, bytes): &(CopyFile, u64)| {
            file.copy.durability == Durability::Fsynced && file.range().end <= *bytes
        };
        let parse = |(name, bytes): &(String, u64)| Some((CopyFile::parse(name, *bytes)?, *bytes));
        for entry @ (name, _) in &names {
            if let Some(number) = name.strip_prefix(CLUSTER_FILE_PREFIX) {
                cluster = u64::from_str_radix(number, 16).ok();
            }
            if name == originals::FILE_NAME || parse(entry).is_some_and(|found| !is_whole(&found)) {
                disk.remove(name)?;
            }
        }
        names.sort_by_cached_key(|entry| parse(entry).map_or(0, |(file, _)| file.copy.number));
        // Each name is freed as its copy is listed, so that the two lists are never both in memory.
        let found = names.into_iter().filter_map(|entry| parse(&entry)).filter(is_whole);
        let store = Self {
            inventory: Mutex::new(Inventory::new(
                (capacity_bytes, most_copies),
                runtime.random() >> 1,
                found,
            )),
            in_memory: InMemory::default(),
            originals: Originals::default(),
            group_commit: GroupCommit::new(runtime.clone()),
            permits: TRANSFERS_AT_ONCE.map(Semaphore::new),
            cluster: Mutex::new(cluster),
            version_marks: Mutex::new(version_marks),
            notice_files: Mutex::new(notice_files),
            damaged_copies: AtomicU64::new(0),
            not_unlinked: Mutex::default(),
            marks: Mutex::default(),
            runtime,
            timeouts,
            disk,
            watchdog,
        };
        store.restore_marks(marked);
        store.trim_packs();
        Ok(Arc::new(store))
    }

    fn inventory(&self) -> MutexGuard<'_, Inventory> {
        self.inventory.lock().unwrap()
    }

    /// Returns the watchdog, which knows whether the disk has stopped answering.
    pub fn watchdog(&self) -> &Arc<Watchdog> {
        &self.watchdog
    }

    /// Waits until one more transfer of this kind may run.
    pub async fn permit(&self, traffic: Traffic) -> SemaphorePermit<'_> {
        self.permits[traffic as usize].acquire().await.expect("the semaphore is never closed")
    }

    /// Returns the cluster that the disk belongs to, if it has joined one.
    pub fn cluster(&self) -> Option<u64> {
        *self.cluster.lock().unwrap()
    }

    /// Returns the name of the folder's format file, which is an earlier version's until the migration.
    fn format_file(&self) -> String {
        // `format.N` sorts before any other mark.
        self.version_marks.lock().unwrap().iter().min().cloned().unwrap_or_default()
    }

    /// Returns whether the disk belongs to this cluster, and has the present format.
    pub fn has_joined(&self, cluster: u64) -> bool {
        self.cluster() == Some(cluster)
            && *self.version_marks.lock().unwrap() == [format::format_file()]
    }

    /// Durably marks the disk as belonging to this cluster, and to no other. A folder of an earlier
    /// version is migrated.
    pub fn join_cluster(&self, cluster: u64) -> Result<()> {
        let marks = self.version_marks.lock().unwrap().clone();
        format::migrate_folder(&*self.disk, &marks)?;
        *self.version_marks.lock().unwrap() = vec![format::format_file()];
        if self.cluster() == Some(cluster) {
            return Ok(());
        }
        if let Some(former) = self.cluster() {
            self.disk.remove(&format!("{CLUSTER_FILE_PREFIX}{former:x}"))?;
            *self.cluster.lock().unwrap() = None;
        }
        self.disk.create()?.finish(&format!("{CLUSTER_FILE_PREFIX}{cluster:x}"), true)?;
        *self.cluster.lock().unwrap() = Some(cluster);
        Ok(())
    }

    /// Returns what the folder says of the node's notice, if it has had one.
    pub fn notice_mark(&self) -> Option<NoticeMark> {
        self.notice_files.lock().unwrap().mark()
    }

    /// Durably marks the folder as one whose machine may be taken away.
    pub fn mark_notice(&self, mark: NoticeMark) -> Result<()> {
        self.notice_files.lock().unwrap().write(&*self.disk, mark)
    }

    /// Returns how many copies this process has found to be damaged or unreadable.
    pub fn damaged_copies(&self) -> u64 {
        self.damaged_copies.load(Ordering::Relaxed)
    }

    /// Reports every copy to a new session, and then every change as it happens.
    pub fn report_to(&self, reports: Reports) {
        self.inventory().report_to(reports);
    }

    /// Notes that the leader will ask for these copies to be reported again.
    pub fn defer(&self, numbers: Vec<u64>) {
        self.inventory().defer(numbers);
    }

    /// Reports the next `count` of those copies.
    pub fn report_deferred(&self, count: u32) {
        self.inventory().report_deferred(count);
    }

    /// Returns the copies whose hashes are neither below the first of these nor above the second.
    pub fn copies_between(&self, digests: [Digest; 2]) -> Vec<StoredCopy> {
        self.inventory().files_between(digests).map(|file| file.copy).collect()
    }

    /// Returns the disk that the copies take, with those that are being written.
    pub fn used_bytes(&self) -> u64 {
        self.inventory().used_bytes()
    }

    /// Returns the disk budget.
    pub fn capacity_bytes(&self) -> u64 {
        self.inventory().capacity_bytes()
    }

    /// Raises the disk budget to this much.
    pub fn raise_capacity(&self, bytes: u64) {
        self.inventory().raise_capacity(bytes);
    }

    /// Returns how many copies there are.
    pub fn copy_count(&self) -> usize {
        self.inventory().len()
    }

    /// Returns the newest copy of an object.
    pub fn find(&self, digest: Digest) -> Option<StoredCopy> {
        self.inventory().find(digest).map(|file| file.copy)
    }

    /// Opens the newest copy of an object.
    pub fn reader(self: &Arc<Self>, digest: Digest) -> Result<Reader> {
        let file = self.inventory().find(digest);
        self.open_copy(file.ok_or_else(|| no_copy(digest))?)
    }

    /// Opens one particular copy.
    pub fn reader_of(self: &Arc<Self>, copy: StoredCopy) -> Result<Reader> {
        let file = self.inventory().get(copy.number);
        self.open_copy(file.ok_or_else(|| no_copy(copy.object.digest))?)
    }

    fn open_copy(self: &Arc<Self>, file: CopyFile) -> Result<Reader> {
        Reader::open(self, file).map_err(|error| self.note_failure(file, error))
    }

    /// Makes these copies unreadable at once, and frees their disk in the background.
    pub fn remove(self: &Arc<Self>, numbers: &[u64]) {
        let mut inventory = self.inventory();
        let files = Vec::from_iter(numbers.iter().filter_map(|&it| inventory.withdraw(it)));
        drop(inventory);
        // The work has two steps, so that the simulator can cut the power between them.
        let (store, mut files) = (self.clone(), Some(files));
        self.runtime.spawn_steps(Box::new(move || {
            let Some(files) = files.take() else {
                store.trim_packs();
                return false;
            };
            files.iter().for_each(|file| store.unlink(file));
            files.iter().any(|file| file.pack.is_some())
        }));
    }

    /// Removes a copy's name from the disk. If that fails, the copy goes on counting against the
    /// budget. A saved one may be the last by the time that it can be removed, so the leader judges it anew.
    fn unlink(&self, file: &CopyFile) {
        if self.remove_from_memory(file) {
            return;
        }
        match self.disk.remove(&file.name()) {
            Err(error) if !self.shows_file_is_gone(&error) => {
                tracing::warn!("cannot remove a copy of {:?}: {error}", file.copy.object.digest);
                match file.copy.durability {
                    Durability::Fsynced => self.inventory().take_back(*file, self.runtime.now()),
                    Durability::Scratch => self.not_unlinked.lock().unwrap().push(*file),
                }
            }
            _ => {
                self.inventory().note_unlinked(file);
                self.unmark(file.copy.number);
            }
        }
    }

    /// Frees the disk of removed copies whose packs still hold others. The scrubber tries again
    /// whatever fails here.
    fn trim_packs(&self) {
        let garbage = self.inventory().take_garbage();
        if garbage.is_empty() {
            return;
        }
        // Without this, a power loss could bring back a name whose bytes have gone.
        let synced = self.disk.sync_removals();
        for part in garbage {
            let freed =
                synced.clone().and_then(|()| self.disk.punch_holes(&part.name, &part.ranges));
            // The name is not found if it has been removed in the meantime.
            if let Some(error) = freed.as_ref().err().filter(|it| it.kind != ErrorKind::NotFound) {
                tracing::warn!("cannot free the disk of removed copies yet: {error}");
            }
            self.inventory().note_trimmed(&part, freed.is_ok());
        }
    }
}

fn no_copy(digest: Digest) -> Error {
    Error::not_found(format!("there is no copy of {digest:?}"))
}
