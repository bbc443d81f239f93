//! A disk in memory, whose files a test can inspect and damage.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
};

use rotamax_base::{Error, ErrorKind, Result};
use rotamax_runtime::{Disk, NewFile, OpenFile};

type Bytes = Arc<Mutex<Vec<u8>>>;

#[derive(Default)]
pub struct Names {
    pub present: BTreeMap<String, Bytes>,
    /// The removals that a power loss would undo.
    pub removed: BTreeMap<String, Bytes>,
    pub sync_fails: bool,
    pub lacks_packs: bool,
    pub reads_fail: bool,
    pub removals_fail: bool,
    /// The bytes that all the files together may have.
    pub capacity_bytes: Option<usize>,
}

#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Names>>);

impl MemoryDisk {
    pub fn names(&self) -> MutexGuard<'_, Names> {
        self.0.lock().unwrap()
    }

    pub fn file(&self, name: &str) -> Result<Bytes> {
        self.names().present.get(name).cloned().ok_or_else(|| Error::not_found(name))
    }
}

impl Disk for MemoryDisk {
    fn list(&self) -> Result<Vec<(String, u64)>> {
        let size = |bytes: &Bytes| bytes.lock().unwrap().len() as u64;
        Ok(self.names().present.iter().map(|(name, bytes)| (name.clone(), size(bytes))).collect())
    }

    fn create(&self) -> Result<Box<dyn NewFile>> {
        Ok(Box::new(MemoryFile(self.clone(), Bytes::default())))
    }

    fn open(&self, name: &str) -> Result<Arc<dyn OpenFile>> {
        Ok(Arc::new(MemoryFile(self.clone(), self.file(name)?)))
    }

    fn remove(&self, name: &str) -> Result<()> {
        let (bytes, mut names) = (self.file(name)?, self.names());
        if names.removals_fail {
            return Err(Error::new(ErrorKind::Io, "unlink failed"));
        }
        names.present.remove(name);
        names.removed.insert(name.to_owned(), bytes);
        Ok(())
    }

    fn supports_packs(&self) -> bool {
        !self.names().lacks_packs
    }

    fn sync_removals(&self) -> Result<()> {
        let mut names = self.names();
        if names.sync_fails {
            return Err(Error::new(ErrorKind::Io, "fsync failed"));
        }
        names.removed.clear();
        Ok(())
    }

    fn punch_holes(&self, name: &str, ranges: &[Range<u64>]) -> Result<()> {
        let file = self.file(name)?;
        for range in ranges {
            file.lock().unwrap()[range.start as usize..range.end as usize].fill(0);
        }
        Ok(())
    }
}

struct MemoryFile(MemoryDisk, Bytes);

impl NewFile for MemoryFile {
    fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.1.lock().unwrap().extend(bytes);
        Ok(())
    }

    fn finish_linked(self: Box<Self>, names: &[String], _durable: bool) -> Result<()> {
        self.0.sync_removals()?;
        let used: u64 = self.0.list()?.iter().map(|(_, bytes)| bytes).sum();
        let needed = used as usize + self.1.lock().unwrap().len();
        if self.0.names().capacity_bytes.is_some_and(|capacity| needed > capacity) {
            return Err(Error::no_capacity("the disk is full"));
        }
        self.0.names().present.extend(names.iter().map(|name| (name.clone(), self.1.clone())));
        Ok(())
    }
}

impl OpenFile for MemoryFile {
    fn read_exact_at(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        if self.0.names().reads_fail {
            return Err(Error::new(ErrorKind::Io, "read failed"));
        }
        let bytes = self.1.lock().unwrap();
        let part = bytes.get(offset as usize..offset as usize + into.len());
        into.copy_from_slice(part.ok_or_else(|| Error::damaged("the file is too short"))?);
        Ok(())
    }
}
