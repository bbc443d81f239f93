//! One value for each training row, read and written an example block at a time.

use std::ops::Range;

use bytemuck::{Pod, cast_slice, cast_slice_mut};
use parking_lot::Mutex;
use rotamax_algorithm::Layout;
use rotamax_base::{Arena, ArenaArray, Result};
use rotamax_ingest::{Dataset, SpillStore};

/// A value for each training row, either all in memory or in a scratch file. The values start as zero
/// bits.
pub(crate) struct Table<T> {
    blocks: Vec<Mutex<Block<T>>>,
    spill: SpillStore,
}

enum Block<T> {
    InMemory(ArenaArray<T>),
    InFile {
        offset: u64,
        rows: usize,
    },
    /// See [`Table::with_loaded`].
    Loaded {
        offset: u64,
        values: Vec<T>,
    },
}

impl<T: Pod> Table<T> {
    pub fn new(data: &Dataset, layout: &Layout, spill: SpillStore) -> Result<Self> {
        let shape = data.catalogue().shape();
        let values = |index| layout.normalizers(data.block_rows(index) as u64) as usize;
        let bytes = (0..shape.example_blocks).map(values).sum::<usize>() * size_of::<T>();
        let arena =
            spill.take_memory(bytes).then(|| Arena::new(bytes, shape.example_blocks as usize));
        let block = |index| {
            let rows = values(index);
            Ok(Mutex::new(match &arena {
                Some(arena) => Block::InMemory(arena.zeroed(rows)),
                None => {
                    let offset = spill.put_on_disk(&vec![0; rows * size_of::<T>()])?;
                    Block::InFile { offset, rows }
                }
            }))
        };
        let blocks = (0..shape.example_blocks).map(block);
        Ok(Self { blocks: blocks.collect::<Result<_>>()?, spill })
    }

    pub fn read(&self, example_block: u32) -> Result<Vec<T>> {
        match *self.blocks[example_block as usize].lock() {
            Block::InMemory(ref values) => Ok(values.to_vec()),
            Block::Loaded { ref values, .. } => Ok(values.clone()),
            Block::InFile { offset, rows } => self.load(offset, rows),
        }
    }

    pub fn write(&self, example_block: u32, values: &[T]) -> Result<()> {
        self.update(example_block, |old| old.copy_from_slice(values))
    }

    pub fn update<R>(&self, example_block: u32, change: impl FnOnce(&mut [T]) -> R) -> Result<R> {
        match *self.blocks[example_block as usize].lock() {
            Block::InMemory(ref mut values) => Ok(change(values)),
            Block::Loaded { ref mut values, .. } => Ok(change(values)),
            Block::InFile { offset, rows } => {
                let mut values = self.load(offset, rows)?;
                let result = change(&mut values);
                self.spill.write_at(offset, cast_slice(&values)).map(|()| result)
            }
        }
    }

    /// Keeps these example blocks' values in memory during `work`, which may then update them often.
    pub fn with_loaded<R>(
        &self,
        example_blocks: Range<u32>,
        work: impl FnOnce() -> Result<R>,
    ) -> Result<R> {
        let blocks = &self.blocks[example_blocks.start as usize..example_blocks.end as usize];
        for mut block in blocks.iter().map(Mutex::lock) {
            if let Block::InFile { offset, rows } = *block {
                *block = Block::Loaded { offset, values: self.load(offset, rows)? };
            }
        }
        let result = work()?;
        for mut block in blocks.iter().map(Mutex::lock) {
            if let Block::Loaded { offset, ref values } = *block {
                self.spill.write_at(offset, cast_slice(values))?;
                *block = Block::InFile { offset, rows: values.len() };
            }
        }
        Ok(result)
    }

    fn load(&self, offset: u64, rows: usize) -> Result<Vec<T>> {
        let mut values = vec![T::zeroed(); rows];
        self.spill.read_at(offset, cast_slice_mut(&mut values)).map(|()| values)
    }
}
