//! Keeps data in memory up to a budget, and the rest in a scratch file. Ingest and training on one
//! machine both use it.

use std::{
    borrow::Cow,
    fs::File,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use rotamax_base::{Error, Result};

use crate::sections::{SectionRange, index_range, read_offsets};

/// A memory budget, and a scratch file for the data that exceeds it.
///
/// Ingest gives it bytes that are written once. A caller that replaces its values keeps them itself
/// while [`take_memory`](Self::take_memory) allows, and otherwise in a [reserved](Self::reserve)
/// part of the file.
pub struct SpillStore {
    memory_left_bytes: AtomicU64,
    folder: PathBuf,
    /// The scratch file. It has no name, so that nothing is left behind however the process ends.
    file: OnceLock<Result<File>>,
    file_bytes: AtomicU64,
}

/// Bytes that have been put in a [`SpillStore`].
pub(crate) enum Item {
    Memory(Vec<u8>),
    Disk { offset: u64, len: usize },
}

impl Item {
    pub fn len(&self) -> usize {
        match self {
            Self::Memory(bytes) => bytes.len(),
            Self::Disk { len, .. } => *len,
        }
    }
}

impl SpillStore {
    /// Makes a store with a budget of `memory_bytes`. The file is created in `folder` when it is
    /// first needed.
    pub fn new(memory_bytes: u64, folder: &Path) -> Self {
        Self {
            memory_left_bytes: memory_bytes.into(),
            folder: folder.to_owned(),
            file: OnceLock::new(),
            file_bytes: 0.into(),
        }
    }

    /// Takes `bytes` from the budget and returns true, or returns false if too little is left.
    pub fn take_memory(&self, bytes: usize) -> bool {
        let take = |left: u64| left.checked_sub(bytes as u64);
        self.memory_left_bytes.fetch_update(Relaxed, Relaxed, take).is_ok()
    }

    /// Takes all that is left of the budget, and returns how much that was.
    pub(crate) fn take_all_memory(&self) -> u64 {
        self.memory_left_bytes.swap(0, Relaxed)
    }

    /// Undoes [`take_memory`](Self::take_memory).
    pub fn return_memory(&self, bytes: usize) {
        self.memory_left_bytes.fetch_add(bytes as u64, Relaxed);
    }

    /// Reserves a new range of the file, and returns its offset. It takes no disk until it is
    /// written.
    pub fn reserve(&self, bytes: u64) -> u64 {
        self.file_bytes.fetch_add(bytes, Relaxed)
    }

    /// Writes to a part of the file that has been reserved.
    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.file()?.write_all_at(bytes, offset).map_err(|error| self.failure(error))
    }

    /// Reads what has been written.
    pub fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        self.file()?.read_exact_at(into, offset).map_err(|error| self.failure(error))
    }

    pub(crate) fn put(&self, mut bytes: Vec<u8>) -> Result<Item> {
        bytes.shrink_to_fit();
        match self.take_memory(bytes.len()) {
            true => Ok(Item::Memory(bytes)),
            false => self.put_on_disk(&bytes).map(|offset| Item::Disk { offset, len: bytes.len() }),
        }
    }

    /// Writes bytes to a new part of the file, and returns its offset.
    pub fn put_on_disk(&self, bytes: &[u8]) -> Result<u64> {
        let offset = self.reserve(bytes.len() as u64);
        self.write_at(offset, bytes).map(|()| offset)
    }

    pub(crate) fn get_all<'a>(&self, item: &'a Item) -> Result<Cow<'a, [u8]>> {
        self.get(item, 0..item.len())
    }

    fn get<'a>(&self, item: &'a Item, range: Range<usize>) -> Result<Cow<'a, [u8]>> {
        match item {
            Item::Memory(bytes) => Ok(Cow::Borrowed(&bytes[range])),
            Item::Disk { offset, .. } => {
                let mut bytes = vec![0; range.len()];
                self.read_at(offset + range.start as u64, &mut bytes).map(|()| Cow::Owned(bytes))
            }
        }
    }

    /// Some sections of an item that has the layout of [`crate::sections`].
    pub(crate) fn sections<'a>(
        &self,
        item: &'a Item,
        sections: Range<u32>,
    ) -> Result<SectionRange<Cow<'a, [u8]>>> {
        let part = |range: Range<u64>| self.get(item, range.start as usize..range.end as usize);
        let offsets = read_offsets(&part(index_range(sections))?)?;
        Ok(SectionRange::new(part(offsets[0]..offsets[offsets.len() - 1])?, offsets))
    }

    fn file(&self) -> Result<&File> {
        let create = || tempfile::tempfile_in(&self.folder).map_err(|error| self.failure(error));
        self.file.get_or_init(create).as_ref().map_err(Error::clone)
    }

    fn failure(&self, error: std::io::Error) -> Error {
        Error::from(error).at(format_args!("scratch file in {}", self.folder.display()))
    }
}
