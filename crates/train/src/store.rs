//! Class blocks between their laps, packed: in memory while there is room, and then on disk.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use rotamax_algorithm::{ClassBlock, Layout};
use rotamax_base::{Buffer, Result};

use crate::at;

pub(crate) struct Store {
    slots: Vec<Mutex<Slot>>,
    slot_bytes: u64,
    memory_left_bytes: AtomicU64,
    folder: PathBuf,
    /// Sparse and nameless, with room for every slot. It is made when it is first needed.
    file: Mutex<Option<Arc<File>>>,
}

#[derive(Default)]
struct Slot {
    len: usize,
    /// `None` if the block is in the file.
    resident: Option<Buffer>,
}

impl Store {
    pub fn new(layout: &Layout, memory_bytes: u64, folder: &Path) -> Self {
        Self {
            slots: (0..layout.class_blocks).map(|_| Mutex::default()).collect(),
            slot_bytes: layout.block_buffer_bytes.next_multiple_of(4096),
            memory_left_bytes: memory_bytes.into(),
            folder: folder.to_owned(),
            file: Mutex::default(),
        }
    }

    pub fn put(&self, class_block: u32, packed: &[u8]) -> Result<()> {
        let mut slot = self.slots[class_block as usize].lock();
        slot.len = packed.len();
        if let Some(small) = slot.resident.take_if(|buffer| buffer.capacity() < packed.len()) {
            self.memory_left_bytes.fetch_add(small.capacity() as u64, Relaxed);
        }
        if slot.resident.is_none() {
            slot.resident = self.allocate(packed.len());
        }
        let Some(buffer) = &mut slot.resident else {
            let offset = u64::from(class_block) * self.slot_bytes;
            return self.file()?.write_all_at(packed, offset).map_err(at(&self.folder));
        };
        buffer.set_len(packed.len());
        buffer.copy_from_slice(packed);
        Ok(())
    }

    /// Unpacks the block that was last put, into a buffer with room for any block.
    pub fn get(&self, class_block: u32, mut buffer: Buffer) -> Result<ClassBlock> {
        let slot = self.slots[class_block as usize].lock();
        buffer.set_len(slot.len);
        if let Some(packed) = &slot.resident {
            buffer.copy_from_slice(packed);
        } else {
            let offset = u64::from(class_block) * self.slot_bytes;
            self.file()?.read_exact_at(&mut buffer, offset).map_err(at(&self.folder))?;
        }
        ClassBlock::unpack(buffer)
    }

    /// Blocks gain rows from one epoch to the next, so the buffer has room to grow.
    fn allocate(&self, bytes: usize) -> Option<Buffer> {
        let capacity = (2 * bytes as u64).min(self.slot_bytes).next_multiple_of(64);
        let take = |left: u64| left.checked_sub(capacity);
        self.memory_left_bytes.fetch_update(Relaxed, Relaxed, take).ok()?;
        Some(Buffer::zeroed(capacity as usize))
    }

    fn file(&self) -> Result<Arc<File>> {
        let mut file = self.file.lock();
        if file.is_none() {
            *file = Some(tempfile::tempfile_in(&self.folder).map_err(at(&self.folder))?.into());
        }
        Ok(file.clone().expect("it was just made"))
    }
}
