//! Scratch copies that stay in memory for as long as nothing else needs it.
//!
//! Ingest makes several times more temporary bytes than it stores, and reads each of them once. They
//! count against the disk's budget like any copy, so one can always be **spilled** to its file when
//! a task wants its memory. Nobody else can tell where a copy is.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use rotamax_base::{Digest, Result};
use rotamax_wire::{Durability, Object, Pin};

use super::{CopyFile, ObjectStore, Unwritten, access::Reservation, pages};
use crate::memory::Spiller;

struct Entry {
    file: CopyFile,
    bytes: Arc<Unwritten>,
    is_spilling: bool,
}

/// The copies that are in memory, by their numbers.
#[derive(Default)]
pub(super) struct InMemory(Mutex<BTreeMap<u64, Entry>>);

impl InMemory {
    pub fn get(&self, file: &CopyFile) -> Option<Arc<Unwritten>> {
        Some(self.0.lock().unwrap().get(&file.copy.number)?.bytes.clone())
    }
}

impl ObjectStore {
    /// Stores a scratch copy without writing it. The caller has just taken the hash of `bytes`.
    pub fn keep_in_memory(
        self: &Arc<Self>,
        object: Object,
        bytes: Arc<Unwritten>,
        pin: Pin,
    ) -> Result<()> {
        let mut reservation = Reservation::new(self, Durability::Scratch);
        reservation.extend(&[object], pin)?;
        let file = reservation.into_files()[0];
        // The lock is kept until the copy is listed, so that it is not spilled before that.
        let mut entries = self.in_memory.0.lock().unwrap();
        entries.insert(file.copy.number, Entry { file, bytes, is_spilling: false });
        self.inventory().add(&[file]);
        Ok(())
    }

    /// The object's bytes, if they can be read without waiting for the disk.
    pub fn bytes_in_memory(&self, digest: Digest) -> Option<Arc<Unwritten>> {
        let file = self.inventory().find(digest);
        self.in_memory.get(&file?)
    }

    /// Frees a withdrawn copy if it is in memory, and returns whether it was.
    pub(super) fn remove_from_memory(&self, file: &CopyFile) -> bool {
        let entry = self.in_memory.0.lock().unwrap().remove(&file.copy.number);
        // The thread that is spilling a copy removes the file that it makes.
        if entry.as_ref().is_some_and(|entry| !entry.is_spilling) {
            self.inventory().note_unlinked(file);
        }
        entry.is_some()
    }

    fn write_file(&self, file: &CopyFile, bytes: &[u8]) -> Result<()> {
        let mut written = self.disk.create()?;
        written.append(bytes)?;
        written.append(&Vec::from_iter(pages::checksums(bytes)))?;
        written.finish(&file.name(), false)
    }
}

impl Spiller for ObjectStore {
    fn spill_one(&self) -> bool {
        let mut entries = self.in_memory.0.lock().unwrap();
        let Some(oldest) = entries.values_mut().find(|it| !it.is_spilling) else { return false };
        oldest.is_spilling = true;
        let (file, bytes) = (oldest.file, oldest.bytes.clone());
        drop(entries);
        let written = self.write_file(&file, &bytes);
        let is_removed = self.in_memory.0.lock().unwrap().remove(&file.copy.number).is_none();
        match written {
            Ok(()) if is_removed => self.unlink(&file),
            Ok(()) => {}
            Err(error) => {
                tracing::warn!("cannot write a copy of {:?}: {error}", file.copy.object.digest);
                let mut inventory = self.inventory();
                if is_removed || inventory.withdraw_lost(file.copy) {
                    inventory.note_unlinked(&file);
                }
            }
        }
        true
    }

    fn spill_while(self: Arc<Self>, is_wanted: Box<dyn Fn() -> bool + Send>) {
        if !self.in_memory.0.lock().unwrap().is_empty() {
            self.runtime.clone().spawn_steps(Box::new(move || is_wanted() && self.spill_one()));
        }
    }
}
