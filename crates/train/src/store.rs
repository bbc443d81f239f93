//! Class blocks that no thread is training: in memory while there is room, and then on disk.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use rotamax_algorithm::{ClassBlock, Layout};
use rotamax_base::{Buffer, Error, Result};

use crate::at;

/// A place for one class block.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Slot {
    /// For the block as its last lap left it.
    Finished { class_block: u32 },
    /// For a part of a lap that has been interrupted, or is waiting to be combined.
    InProgress { class_block: u32, part: u32 },
}

pub(crate) struct Store {
    /// By class block: the finished block's place, and then each part's.
    places: Vec<Vec<Place>>,
    memory_left_bytes: AtomicU64,
    folder: PathBuf,
    /// A sparse, nameless file with room for every slot. It is made when it is first needed.
    file: OnceLock<Result<File>>,
}

struct Place {
    /// Where the slot starts in the file.
    offset: u64,
    contents: Mutex<Contents>,
}

#[derive(Clone, Default)]
enum Contents {
    #[default]
    Empty,
    InMemory(Arc<ClassBlock>),
    InFile {
        bytes: usize,
    },
}

impl Store {
    pub fn new(layout: &Layout, memory_bytes: u64, folder: &Path) -> Self {
        let mut end = 0;
        let places = (0..layout.class_blocks()).map(|class_block| {
            let place = |_| {
                let offset = end;
                end += layout.max_transfer_bytes(class_block).next_multiple_of(4096);
                Place { offset, contents: Mutex::default() }
            };
            (0..=layout.block(class_block).parts).map(place).collect()
        });
        Self {
            places: places.collect(),
            memory_left_bytes: memory_bytes.into(),
            folder: folder.to_owned(),
            file: OnceLock::new(),
        }
    }

    /// Replaces whatever the slot holds.
    pub fn put(&self, slot: Slot, block: ClassBlock) -> Result<()> {
        let (place, bytes) = (self.place(slot), block.as_bytes().len());
        self.empty(place);
        let reserve = |left: u64| left.checked_sub(bytes as u64);
        let contents = if self.memory_left_bytes.fetch_update(Relaxed, Relaxed, reserve).is_ok() {
            Contents::InMemory(Arc::new(block))
        } else {
            self.file()?.write_all_at(block.as_bytes(), place.offset).map_err(at(&self.folder))?;
            Contents::InFile { bytes }
        };
        *place.contents.lock() = contents;
        Ok(())
    }

    /// The block in the slot, which must have one.
    pub fn get(&self, slot: Slot) -> Result<Arc<ClassBlock>> {
        let place = self.place(slot);
        let contents = place.contents.lock().clone();
        match contents {
            Contents::Empty => panic!("{slot:?} is empty"),
            Contents::InMemory(block) => Ok(block),
            Contents::InFile { bytes } => {
                let mut buffer = Buffer::zeroed(bytes);
                self.file()?.read_exact_at(&mut buffer, place.offset).map_err(at(&self.folder))?;
                ClassBlock::from_buffer(buffer).map(Arc::new)
            }
        }
    }

    /// As [`Self::get`], and empties the slot.
    pub fn take(&self, slot: Slot) -> Result<Arc<ClassBlock>> {
        self.get(slot).inspect(|_| self.empty(self.place(slot)))
    }

    /// The size of all the blocks that it holds.
    pub fn bytes(&self) -> u64 {
        let bytes = |place: &Place| match &*place.contents.lock() {
            Contents::Empty => 0,
            Contents::InMemory(block) => block.as_bytes().len() as u64,
            Contents::InFile { bytes } => *bytes as u64,
        };
        self.places.iter().flatten().map(bytes).sum()
    }

    fn empty(&self, place: &Place) {
        if let Contents::InMemory(block) = std::mem::take(&mut *place.contents.lock()) {
            self.memory_left_bytes.fetch_add(block.as_bytes().len() as u64, Relaxed);
        }
    }

    fn place(&self, slot: Slot) -> &Place {
        match slot {
            Slot::Finished { class_block } => &self.places[class_block as usize][0],
            Slot::InProgress { class_block, part } => {
                &self.places[class_block as usize][1 + part as usize]
            }
        }
    }

    fn file(&self) -> Result<&File> {
        let create = || tempfile::tempfile_in(&self.folder).map_err(at(&self.folder));
        self.file.get_or_init(create).as_ref().map_err(Error::clone)
    }
}
