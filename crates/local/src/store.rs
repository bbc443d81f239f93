//! Keeps the class blocks that no thread is training: in memory while there is room, and otherwise
//! on disk.

use std::{path::Path, sync::Arc};

use parking_lot::Mutex;
use rotamax_algorithm::{ClassBlock, Layout};
use rotamax_base::{Buffer, Result};
use rotamax_ingest::SpillStore;

/// A place for one class block.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Slot {
    /// The place for the block as its last lap left it.
    Finished { class_block: u32 },
    /// The place for a part of a lap that is waiting for the next slice, or to be combined.
    InProgress { class_block: u32, part: u32 },
}

/// A [`Slot`] for each class block and for each part of its lap. Threads may use different slots at
/// once.
pub(crate) struct Store {
    /// For each class block, the finished block's place and then each part's.
    places: Vec<Vec<Place>>,
    spill: SpillStore,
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
        let spill = SpillStore::new(memory_bytes, folder);
        let places = (0..layout.class_blocks()).map(|class_block| {
            let bytes = layout.max_transfer_bytes(class_block).next_multiple_of(4096);
            let place = |_| Place { offset: spill.reserve(bytes), contents: Mutex::default() };
            (0..=layout.block(class_block).parts).map(place).collect()
        });
        Self { places: places.collect(), spill }
    }

    /// Puts `block` in the slot, in place of whatever it held.
    pub fn put(&self, slot: Slot, block: ClassBlock) -> Result<()> {
        let (place, bytes) = (self.place(slot), block.as_bytes().len());
        self.empty(place);
        let contents = if self.spill.take_memory(bytes) {
            Contents::InMemory(Arc::new(block))
        } else {
            self.spill.write_at(place.offset, block.as_bytes())?;
            Contents::InFile { bytes }
        };
        *place.contents.lock() = contents;
        Ok(())
    }

    /// Returns the block in the slot. Panics if the slot is empty.
    pub fn get(&self, slot: Slot) -> Result<Arc<ClassBlock>> {
        let place = self.place(slot);
        let contents = place.contents.lock().clone();
        match contents {
            Contents::Empty => panic!("{slot:?} is empty"),
            Contents::InMemory(block) => Ok(block),
            Contents::InFile { bytes } => {
                let mut buffer = Buffer::zeroed(bytes);
                self.spill.read_at(place.offset, &mut buffer)?;
                ClassBlock::from_buffer(buffer).map(Arc::new)
            }
        }
    }

    /// Like [`Self::get`], but also empties the slot.
    pub fn take(&self, slot: Slot) -> Result<Arc<ClassBlock>> {
        self.get(slot).inspect(|_| self.empty(self.place(slot)))
    }

    /// Returns the total size of the blocks in all slots.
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
            self.spill.return_memory(block.as_bytes().len());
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
}
