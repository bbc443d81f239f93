//! One epoch's normalizers, example block after example block. With them and the data, any one
//! class block can be trained again alone.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use bytemuck::{Zeroable, cast_slice, cast_slice_mut};
use rotamax_algorithm::{Normalizer, Shape};
use rotamax_base::{Error, Result};
use safetensors::Dtype;

use super::{at, staging::NewFile, tensors};

const NORMALIZER_BYTES: u64 = size_of::<Normalizer>() as u64;

fn header(shape: Shape) -> Vec<u8> {
    tensors::header(&[
        ("normalizers", Dtype::F32, &[shape.rows as usize, 2]),
        ("block_starts", Dtype::U64, &[shape.example_blocks as usize + 1]),
    ])
}

pub struct NormalizerWriter {
    file: NewFile,
    shape: Shape,
    block_starts: Vec<u64>,
    rows: u64,
}

impl NormalizerWriter {
    pub(super) fn new(mut file: NewFile, shape: Shape) -> Result<Self> {
        file.write(&header(shape))?;
        Ok(Self { file, shape, block_starts: vec![0], rows: 0 })
    }

    /// Adds the next example block's normalizers, even if it is empty.
    pub fn push(&mut self, normalizers: &[Normalizer]) -> Result<()> {
        self.rows += normalizers.len() as u64;
        self.block_starts.push(self.rows);
        self.file.write(cast_slice(normalizers))
    }

    pub fn finish(mut self) -> Result<()> {
        if !fits(&self.block_starts, self.shape) {
            return Err(Error::damaged("an epoch's normalizers do not match the data set's rows"));
        }
        self.file.write(cast_slice(&self.block_starts))?;
        self.file.finish()
    }
}

/// Reads from the disk each time, so it takes next to no memory.
#[derive(Debug)]
pub struct NormalizerReader {
    path: PathBuf,
    file: File,
    header_bytes: u64,
    block_starts: Vec<u64>,
}

impl NormalizerReader {
    pub(super) fn new(path: &Path, file: File, shape: Shape) -> Result<Self> {
        let header_bytes = header(shape).len() as u64;
        let mut block_starts = vec![0; shape.example_blocks as usize + 1];
        let offset = header_bytes + shape.rows * NORMALIZER_BYTES;
        file.read_exact_at(cast_slice_mut(&mut block_starts), offset).map_err(at(path))?;
        if !fits(&block_starts, shape) {
            return Err(Error::damaged("it does not match the data set's rows").at(path.display()));
        }
        Ok(Self { path: path.to_owned(), file, header_bytes, block_starts })
    }

    pub fn read(&self, example_block: u32) -> Result<Vec<Normalizer>> {
        let [start, end] = [0, 1].map(|i| self.block_starts[example_block as usize + i]);
        let mut normalizers = vec![Normalizer::zeroed(); (end - start) as usize];
        let offset = self.header_bytes + start * NORMALIZER_BYTES;
        self.file
            .read_exact_at(cast_slice_mut(&mut normalizers), offset)
            .map_err(at(&self.path))?;
        Ok(normalizers)
    }
}

fn fits(block_starts: &[u64], shape: Shape) -> bool {
    block_starts.len() == shape.example_blocks as usize + 1
        && block_starts.is_sorted()
        && block_starts.last() == Some(&shape.rows)
}
