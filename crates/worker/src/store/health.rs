//! Finds the copies that cannot be read, and a disk that cannot be read at all.
//!
//! A saved copy that fails in any way is **set aside**. It is no longer served, and the leader stops
//! counting it and has another made. But its file is kept, because the fault may pass, and the other
//! copies may be failing too. It is tried again until it reads well or the leader has it removed.
//! An empty file **marks** it meanwhile, so that it does not count again when the node restarts.
//!
//! If nothing on the disk can be read, the watchdog is told, and the node behaves as if it were down.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_wire::{Defect, Durability};

use super::{CopyFile, ObjectStore, Reader, Traffic, no_copy};

const MARK_PREFIX: &str = "set-aside.";
/// The scrubber reads no faster than this, and pauses between its rounds.
const SCRUB_BYTES_PER_SECOND: f64 = 4e6;
const SCRUB_PAUSE_IN_FAILURE_TIMEOUTS: u32 = 10;
/// The longest pause between two tries of a copy that is set aside.
const RETRY_PAUSE_IN_FAILURE_TIMEOUTS: u32 = 10;
/// If the format file cannot be read, this many copies are tried before the whole disk is blamed.
const COPIES_PROBED: usize = 3;

fn mark_name(number: u64) -> String {
    format!("{MARK_PREFIX}{number:x}")
}

/// Returns the number of the copy that a file of this name marks, or `None` for any other file.
pub(super) fn marked_by(name: &str) -> Option<u64> {
    u64::from_str_radix(name.strip_prefix(MARK_PREFIX)?, 16).ok()
}

impl ObjectStore {
    /// Sets aside the copies that an earlier process marked, until they have been tried again.
    pub(super) fn restore_marks(&self, numbers: Vec<u64>) {
        for number in numbers {
            self.marks.lock().unwrap().insert(number);
            if !self.inventory().set_aside(number, Defect::Unreadable, self.runtime.now()) {
                self.unmark(number);
            }
        }
    }

    /// Marks a copy that is set aside, unless it is marked. If that fails, the next retry tries again.
    fn mark(&self, number: u64) {
        if !self.marks.lock().unwrap().contains(&number)
            && self.disk.create().and_then(|file| file.finish(&mark_name(number), true)).is_ok()
        {
            self.marks.lock().unwrap().insert(number);
        }
    }

    /// Removes a copy's mark, if it has one. One that stays only has the copy checked at the next start.
    pub(super) fn unmark(&self, number: u64) {
        if self.marks.lock().unwrap().remove(&number) {
            let _ = self.disk.remove(&mark_name(number));
        }
    }

    /// Checks the disk and its copies for as long as the node runs.
    pub async fn keep_checking(self: Arc<Self>) {
        futures::future::join(self.scrub(), self.probe_and_retry()).await;
    }

    /// Checks these copies against their hashes, and sets aside each that fails.
    pub async fn verify(self: &Arc<Self>, numbers: &[u64]) {
        for &number in numbers {
            let _permit = self.permit(Traffic::PeerRead).await;
            self.verify_one(number).await;
        }
    }

    /// Returns whether the copy is still there, and is sound.
    async fn verify_one(self: &Arc<Self>, number: u64) -> bool {
        let (store, file) = (self.clone(), self.inventory().get(number));
        let Some(file) = file else { return false };
        self.runtime.blocking(move || store.open_copy(file)?.verify()).await.is_ok()
    }

    /// Stops using a copy that could not be opened or read, and returns the error for its reader.
    /// That error is of the kind `Damaged` whatever the cause, so that the reader tries another copy.
    pub(super) fn note_failure(self: &Arc<Self>, file: CopyFile, why: Error) -> Error {
        let (digest, defect) = (file.copy.object.digest, self.defect_shown_by(&why));
        if !self.stop_using(file, defect, &why) {
            // It may have been removed while it was being read, and its bytes trimmed away.
            return no_copy(digest);
        }
        // Whatever damaged one part of a pack may have damaged more of it.
        let pack = file.pack.filter(|_| defect == Defect::Damaged);
        let neighbours = pack.map(|pack| self.inventory().files_in(pack));
        for other in neighbours.into_iter().flatten() {
            if let Err(why) = self.check_hash(other) {
                self.stop_using(other, self.defect_shown_by(&why), &why);
            }
        }
        self.trim_packs();
        Error::damaged(why).at(format!("cannot read the copy of {digest:?}"))
    }

    fn check_hash(self: &Arc<Self>, file: CopyFile) -> Result<()> {
        Reader::open(self, file)?.check_hash()
    }

    fn defect_shown_by(&self, error: &Error) -> Defect {
        match error.kind == ErrorKind::Damaged || self.shows_file_is_gone(error) {
            true => Defect::Damaged,
            false => Defect::Unreadable,
        }
    }

    /// If the format file is missing too, then the whole folder is away, and may come back.
    pub(super) fn shows_file_is_gone(&self, error: &Error) -> bool {
        error.kind == ErrorKind::NotFound
            && (self.cluster().is_none() || self.probe_file(&self.format_file()).is_ok())
    }

    /// Sets a saved copy aside, or removes a scratch copy, which can be made again. Returns false if
    /// the copy was already out of use.
    fn stop_using(&self, file: CopyFile, defect: Defect, why: &Error) -> bool {
        let is_scratch = file.copy.durability == Durability::Scratch;
        let was_in_use = match is_scratch {
            true => self.inventory().withdraw_lost(file.copy),
            false => self.inventory().set_aside(file.copy.number, defect, self.runtime.now()),
        };
        if was_in_use {
            let what = match defect {
                Defect::Damaged => "a damaged",
                Defect::Unreadable => "an unreadable",
            };
            tracing::warn!("setting aside {what} copy of {}: {why}", file.copy.object.digest);
            self.damaged_copies.fetch_add(1, Ordering::Relaxed);
            match is_scratch {
                true => self.unlink(&file),
                false => self.mark(file.copy.number),
            }
        }
        was_in_use
    }

    /// Reads every copy now and then, so that damage is found while the other copy is still good.
    async fn scrub(self: &Arc<Self>) {
        loop {
            self.runtime
                .sleep(self.timeouts.failure_timeout * SCRUB_PAUSE_IN_FAILURE_TIMEOUTS)
                .await;
            let store = self.clone();
            self.runtime.blocking(move || store.finish_removals()).await;
            let saved = |CopyFile { copy, .. }| {
                (copy.durability == Durability::Fsynced).then_some((copy.number, copy.object.bytes))
            };
            let copies = Vec::from_iter(self.inventory().files().filter_map(saved));
            for (number, bytes) in copies {
                if self.verify_one(number).await {
                    let seconds = bytes as f64 / SCRUB_BYTES_PER_SECOND;
                    self.runtime.sleep(Duration::from_secs_f64(seconds)).await;
                    continue;
                }
                // A copy that is set aside must be read in full before it counts again. So an outage
                // of the whole disk is waited out, and does not set every copy aside.
                while !self.probe().await {
                    self.runtime.sleep(self.probe_interval()).await;
                }
            }
        }
    }

    /// Tries again to free the disk of removed copies, where that has failed.
    pub(super) fn finish_removals(&self) {
        let files = std::mem::take(&mut *self.not_unlinked.lock().unwrap());
        files.iter().for_each(|file| self.unlink(file));
        self.trim_packs();
    }

    fn probe_interval(&self) -> Duration {
        self.timeouts.failure_timeout / 2
    }

    async fn probe_and_retry(self: &Arc<Self>) {
        loop {
            self.runtime.sleep(self.probe_interval()).await;
            if !self.probe().await {
                continue;
            }
            let longest_pause = self.timeouts.failure_timeout * RETRY_PAUSE_IN_FAILURE_TIMEOUTS;
            let due = self.inventory().due_for_retry(self.runtime.now(), longest_pause);
            for file in due {
                let store = self.clone();
                self.runtime.blocking(move || store.retry(file)).await;
            }
        }
    }

    /// Serves a copy that was set aside again, if it now matches its hash.
    pub(super) fn retry(self: &Arc<Self>, file: CopyFile) {
        let result = self.check_hash(file).map_err(|why| self.defect_shown_by(&why));
        // The mark goes first, because the copy may fail anew as soon as it is served.
        if result.is_ok() {
            self.unmark(file.copy.number);
        }
        let is_set_aside = self.inventory().note_retry(file, result, self.runtime.now());
        match result {
            _ if !is_set_aside => {}
            Ok(()) => tracing::info!("the copy of {} can be read again", file.copy.object.digest),
            Err(_) => self.mark(file.copy.number),
        }
    }

    /// Returns whether anything on the disk can be read, and tells the watchdog.
    async fn probe(self: &Arc<Self>) -> bool {
        // The format file is written when the node first joins a cluster.
        if self.cluster().is_none() {
            return true;
        }
        let store = self.clone();
        let probe = move || {
            store.probe_file(&store.format_file()).or_else(|error| {
                let copies = Vec::from_iter(store.inventory().files().take(COPIES_PROBED));
                let can_read_one = copies.iter().any(|file| store.probe_file(&file.name()).is_ok());
                if can_read_one { Ok(()) } else { Err(error) }
            })
        };
        let result = self.runtime.blocking(probe).await;
        let is_readable = result.is_ok();
        self.watchdog.note_probe(result);
        is_readable
    }

    /// Opens a file, and reads its first byte. An empty file passes if the disk says that it is empty.
    fn probe_file(&self, name: &str) -> Result<()> {
        match self.disk.open(name)?.read_exact_at(0, &mut [0]) {
            Err(error) if error.kind != ErrorKind::Damaged => Err(error),
            _ => Ok(()),
        }
    }
}
