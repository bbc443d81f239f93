//! One epoch's normalizers. With them and the data, any one class block can be trained again alone.
//!
//! The file has a section for each example block, as [`rotamax_algorithm::pack_normalizers`] makes
//! it, and then the offset at which each section ends, as a `u64`.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use bytemuck::{cast_slice, cast_slice_mut};
use rotamax_algorithm::{Normalizer, Shape, unpack_normalizers};
use rotamax_base::{Digest, Error, Result};

use super::{at, staging::NewFile};

/// Writes one epoch's file: inside a new model, or alone so that models can link to it later.
pub struct NormalizerWriter {
    file: NewFile,
    example_blocks: u32,
    ends: Vec<u64>,
}

impl NormalizerWriter {
    /// Starts a file that is part of no model yet. It is not synced until a model links to it.
    pub fn create(path: &Path, shape: Shape) -> Result<Self> {
        NewFile::alone(path).map(|file| Self::new(file, shape))
    }

    pub(super) fn new(file: NewFile, shape: Shape) -> Self {
        Self { file, example_blocks: shape.example_blocks, ends: Vec::new() }
    }

    /// Adds the next example block's packed normalizers, even if it has no rows.
    pub fn push(&mut self, packed: &[u8]) -> Result<()> {
        self.ends.push(self.ends.last().unwrap_or(&0) + packed.len() as u64);
        self.file.write(packed)
    }

    /// Returns the hash of the file.
    pub fn finish(self) -> Result<Digest> {
        self.into_file()?.finish()
    }

    /// Writes the file's end.
    pub(super) fn into_file(mut self) -> Result<NewFile> {
        assert_eq!(self.ends.len(), self.example_blocks as usize, "a section for each block");
        self.file.write(cast_slice(&self.ends))?;
        Ok(self.file)
    }
}

/// Reads one epoch's file of normalizers. It reads from the disk each time, so it takes almost no
/// memory.
#[derive(Debug)]
pub struct NormalizerReader {
    path: PathBuf,
    file: File,
    /// Where each section starts, and where the last one ends.
    starts: Vec<u64>,
}

impl NormalizerReader {
    /// Opens a file that [`NormalizerWriter::create`] began, and checks that it has this hash.
    pub fn open(path: &Path, digest: Digest, shape: Shape) -> Result<Self> {
        let mut file = File::open(path).map_err(at(path))?;
        if super::checksums::hash(&mut file, path, |_| Ok(()))? != digest {
            return Err(Error::damaged("it does not match its hash").at(path.display()));
        }
        Self::new(path, file, shape)
    }

    pub(super) fn new(path: &Path, file: File, shape: Shape) -> Result<Self> {
        let garbled = || Error::damaged("it is not this data's normalizers").at(path.display());
        let mut starts = vec![0; shape.example_blocks as usize + 1];
        let (index, bytes) = (&mut starts[1..], file.metadata().map_err(at(path))?.len());
        let end = bytes.checked_sub(size_of_val(index) as u64).ok_or_else(garbled)?;
        file.read_exact_at(cast_slice_mut(index), end).map_err(at(path))?;
        if !starts.is_sorted() || starts.last() != Some(&end) {
            return Err(garbled());
        }
        Ok(Self { path: path.to_owned(), file, starts })
    }

    /// Reads the normalizers of an example block that has `rows` rows.
    pub fn read(&self, example_block: u32, rows: usize) -> Result<Vec<Normalizer>> {
        let [start, end] = [0, 1].map(|i| self.starts[example_block as usize + i]);
        let mut packed = vec![0; (end - start) as usize];
        self.file.read_exact_at(&mut packed, start).map_err(at(&self.path))?;
        unpack_normalizers(&packed, rows).map_err(at(&self.path))
    }
}
