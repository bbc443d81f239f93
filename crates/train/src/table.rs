//! One value for each training row, read and written an example block at a time.

use bytemuck::{Pod, cast_slice, cast_slice_mut};
use parking_lot::Mutex;
use rotamax_base::Result;
use rotamax_data::{Dataset, Shelf};

/// It starts as all zero bits.
pub(crate) struct Table<T> {
    blocks: Vec<Mutex<Block<T>>>,
    spill: Shelf,
}

enum Block<T> {
    InMemory(Vec<T>),
    InFile { offset: u64, rows: usize },
}

impl<T: Pod> Table<T> {
    pub fn new(data: &Dataset, spill: Shelf) -> Result<Self> {
        let block = |index| {
            let rows = data.block_rows(index);
            let zeros = vec![T::zeroed(); rows];
            Ok(Mutex::new(match spill.take_memory(size_of_val(&zeros[..])) {
                true => Block::InMemory(zeros),
                false => Block::InFile { offset: spill.put_on_disk(cast_slice(&zeros))?, rows },
            }))
        };
        let blocks = (0..data.catalogue().shape().example_blocks).map(block);
        Ok(Self { blocks: blocks.collect::<Result<_>>()?, spill })
    }

    pub fn read(&self, example_block: u32) -> Result<Vec<T>> {
        match *self.blocks[example_block as usize].lock() {
            Block::InMemory(ref values) => Ok(values.clone()),
            Block::InFile { offset, rows } => self.load(offset, rows),
        }
    }

    pub fn write(&self, example_block: u32, values: &[T]) -> Result<()> {
        self.update(example_block, |old| old.copy_from_slice(values))
    }

    pub fn update<R>(&self, example_block: u32, change: impl FnOnce(&mut [T]) -> R) -> Result<R> {
        match *self.blocks[example_block as usize].lock() {
            Block::InMemory(ref mut values) => Ok(change(values)),
            Block::InFile { offset, rows } => {
                let mut values = self.load(offset, rows)?;
                let result = change(&mut values);
                self.spill.write_at(offset, cast_slice(&values)).map(|()| result)
            }
        }
    }

    fn load(&self, offset: u64, rows: usize) -> Result<Vec<T>> {
        let mut values = vec![T::zeroed(); rows];
        self.spill.read_at(offset, cast_slice_mut(&mut values)).map(|()| values)
    }
}
