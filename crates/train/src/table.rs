//! One value for each training row, read and written an example block at a time.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use bytemuck::{Pod, cast_slice, cast_slice_mut};
use parking_lot::Mutex;
use rotamax_base::Result;
use rotamax_data::Dataset;

use crate::at;

/// It starts as all zero bits.
pub(crate) struct Table<T> {
    blocks: Vec<Block<T>>,
    /// A scratch file and its folder, if the values do not fit in memory.
    spill: Option<(File, PathBuf)>,
}

struct Block<T> {
    rows: usize,
    offset: u64,
    /// Empty if the values are in the file, where it still guards them.
    values: Mutex<Vec<T>>,
}

impl<T: Pod> Table<T> {
    pub fn new(data: &Dataset, spill_folder: Option<&Path>) -> Result<Self> {
        let mut end = 0;
        let blocks = (0..data.catalogue().shape().example_blocks).map(|index| {
            let (rows, offset) = (data.block_rows(index), end);
            end += (rows * size_of::<T>()) as u64;
            let values = vec![T::zeroed(); if spill_folder.is_none() { rows } else { 0 }];
            Block { rows, offset, values: Mutex::new(values) }
        });
        let blocks = blocks.collect();
        let create = |folder: &Path| -> Result<_> {
            let file = tempfile::tempfile_in(folder).map_err(at(folder))?;
            file.set_len(end).map_err(at(folder))?;
            Ok((file, folder.to_owned()))
        };
        Ok(Self { blocks, spill: spill_folder.map(create).transpose()? })
    }

    pub fn read(&self, example_block: u32) -> Result<Vec<T>> {
        let block = &self.blocks[example_block as usize];
        let resident = block.values.lock();
        let Some((file, folder)) = &self.spill else { return Ok(resident.clone()) };
        let mut values = vec![T::zeroed(); block.rows];
        file.read_exact_at(cast_slice_mut(&mut values), block.offset).map_err(at(folder))?;
        Ok(values)
    }

    pub fn write(&self, example_block: u32, values: &[T]) -> Result<()> {
        self.update(example_block, |old| old.copy_from_slice(values))
    }

    pub fn update<R>(&self, example_block: u32, change: impl FnOnce(&mut [T]) -> R) -> Result<R> {
        let block = &self.blocks[example_block as usize];
        let mut resident = block.values.lock();
        let Some((file, folder)) = &self.spill else { return Ok(change(&mut resident)) };
        let mut values = vec![T::zeroed(); block.rows];
        file.read_exact_at(cast_slice_mut(&mut values), block.offset).map_err(at(folder))?;
        let result = change(&mut values);
        file.write_all_at(cast_slice(&values), block.offset).map_err(at(folder))?;
        Ok(result)
    }
}
