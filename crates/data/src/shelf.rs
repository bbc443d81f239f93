//! Bytes kept between the steps of ingest: in memory while there is room, and then on disk.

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

pub struct Shelf {
    memory_left_bytes: AtomicU64,
    folder: PathBuf,
    /// Has no name, so that nothing is left behind however the process ends.
    file: OnceLock<Result<File>>,
    file_bytes: AtomicU64,
}

pub enum Item {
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

impl Shelf {
    pub fn new(memory_bytes: u64, folder: &Path) -> Self {
        Self {
            memory_left_bytes: memory_bytes.into(),
            folder: folder.to_owned(),
            file: OnceLock::new(),
            file_bytes: 0.into(),
        }
    }

    pub fn put(&self, mut bytes: Vec<u8>) -> Result<Item> {
        bytes.shrink_to_fit();
        let take = |left: u64| left.checked_sub(bytes.len() as u64);
        match self.memory_left_bytes.fetch_update(Relaxed, Relaxed, take) {
            Ok(_) => Ok(Item::Memory(bytes)),
            Err(_) => self.put_on_disk(&bytes),
        }
    }

    pub fn put_on_disk(&self, bytes: &[u8]) -> Result<Item> {
        let offset = self.file_bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.file()?.write_all_at(bytes, offset).map_err(|error| self.failure(error))?;
        Ok(Item::Disk { offset, len: bytes.len() })
    }

    pub fn get_all<'a>(&self, item: &'a Item) -> Result<Cow<'a, [u8]>> {
        self.get(item, 0..item.len())
    }

    fn get<'a>(&self, item: &'a Item, range: Range<usize>) -> Result<Cow<'a, [u8]>> {
        if let Item::Memory(bytes) = item {
            return Ok(Cow::Borrowed(&bytes[range]));
        }
        let mut bytes = vec![0; range.len()];
        self.read(item, range.start, &mut bytes)?;
        Ok(Cow::Owned(bytes))
    }

    /// Some sections of an item that has the layout of [`crate::sections`].
    pub fn sections<'a>(
        &self,
        item: &'a Item,
        sections: Range<u32>,
    ) -> Result<SectionRange<Cow<'a, [u8]>>> {
        let part = |range: Range<u64>| self.get(item, range.start as usize..range.end as usize);
        let offsets = read_offsets(&part(index_range(sections))?)?;
        Ok(SectionRange::new(part(offsets[0]..offsets[offsets.len() - 1])?, offsets))
    }

    /// Fills `out` from `start` within the item.
    pub fn read(&self, item: &Item, start: usize, out: &mut [u8]) -> Result<()> {
        match item {
            Item::Memory(bytes) => out.copy_from_slice(&bytes[start..start + out.len()]),
            Item::Disk { offset, .. } => {
                self.file()?
                    .read_exact_at(out, offset + start as u64)
                    .map_err(|e| self.failure(e))?;
            }
        }
        Ok(())
    }

    fn file(&self) -> Result<&File> {
        let create = || tempfile::tempfile_in(&self.folder).map_err(|error| self.failure(error));
        self.file.get_or_init(create).as_ref().map_err(Error::clone)
    }

    fn failure(&self, error: std::io::Error) -> Error {
        Error::from(error).at(format_args!("scratch file in {}", self.folder.display()))
    }
}
