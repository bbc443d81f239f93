//! One epoch's normalizers. With them and the data, any one class block can be trained again alone.
//!
//! They are [divided](Division) among files. Each has a section for each of its example blocks, as
//! [`rotamax_algorithm::pack_normalizers`] makes it, and then the offset at which each section ends, as a `u64`.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use bytemuck::{cast_slice, cast_slice_mut};
use rotamax_algorithm::{Normalizer, unpack_normalizers};
use rotamax_base::{Digest, Error, Result};

use super::{
    Division, at,
    staging::{NewFile, Unsynced},
};

/// Writes one file of normalizers.
pub(super) struct SectionWriter {
    file: NewFile,
    sections: usize,
    ends: Vec<u64>,
}

impl SectionWriter {
    pub fn new(file: NewFile, sections: usize) -> Self {
        Self { file, sections, ends: Vec::new() }
    }

    pub fn push(&mut self, packed: &[u8]) -> Result<()> {
        self.ends.push(self.ends.last().unwrap_or(&0) + packed.len() as u64);
        self.file.write(packed)
    }

    /// Writes the file's end.
    pub fn into_file(mut self) -> Result<NewFile> {
        assert_eq!(self.ends.len(), self.sections, "a section for each block");
        self.file.write(cast_slice(&self.ends))?;
        Ok(self.file)
    }
}

/// Writes one epoch's files: inside a new model, or alone so that models can link to them later.
pub struct NormalizerWriter {
    division: Division,
    create: Box<dyn Fn(u32) -> Result<NewFile> + Send>,
    open: SectionWriter,
    /// The earlier files. They are synced last, so that the disk works meanwhile.
    written: Vec<(Digest, Unsynced)>,
}

impl NormalizerWriter {
    /// Starts files that are part of no model yet, one for each of the `paths`. They are not synced until a model links
    /// to them.
    pub fn create(paths: Vec<PathBuf>, division: Division) -> Result<Self> {
        Self::new(division, move |number| NewFile::alone(&paths[number as usize]))
    }

    pub(super) fn new(
        division: Division,
        create: impl Fn(u32) -> Result<NewFile> + Send + 'static,
    ) -> Result<Self> {
        let open = SectionWriter::new(create(0)?, division.example_blocks_in(0).len());
        Ok(Self { division, create: Box::new(create), open, written: Vec::new() })
    }

    /// Adds the next example block's packed normalizers, even if it has no rows.
    pub fn push(&mut self, packed: &[u8]) -> Result<()> {
        if self.open.ends.len() == self.open.sections {
            let number = self.written.len() as u32 + 1;
            let sections = self.division.example_blocks_in(number).len();
            let next = SectionWriter::new((self.create)(number)?, sections);
            let full = std::mem::replace(&mut self.open, next).into_file()?;
            self.written.push(full.finish_unsynced()?);
        }
        self.open.push(packed)
    }

    /// Returns the hash of each file.
    pub fn finish(mut self) -> Result<Vec<Digest>> {
        self.written.push(self.open.into_file()?.finish_unsynced()?);
        assert_eq!(self.written.len() as u32, self.division.normalizer_files(), "every file");
        self.written.into_iter().map(|(digest, file)| file.sync().map(|()| digest)).collect()
    }
}

/// Reads one epoch's normalizers. It reads from the disk each time, so it takes almost no memory.
#[derive(Debug)]
pub struct NormalizerReader {
    division: Division,
    files: Vec<SectionReader>,
}

#[derive(Debug)]
struct SectionReader {
    path: PathBuf,
    file: File,
    /// Where each section starts, and where the last one ends.
    starts: Vec<u64>,
}

impl NormalizerReader {
    /// Opens the files that [`NormalizerWriter::create`] began, and checks that each has its hash.
    pub fn open(files: &[(PathBuf, Digest)], division: Division) -> Result<Self> {
        let open = |(path, digest): &(PathBuf, Digest)| {
            Ok((path.clone(), Self::check_file(path, *digest)?))
        };
        Self::new(files.iter().map(open).collect::<Result<_>>()?, division)
    }

    /// Opens one such file, if it has this hash.
    pub fn check_file(path: &Path, digest: Digest) -> Result<File> {
        let mut file = File::open(path).map_err(at(path))?;
        let is_sound = super::checksums::hash(&mut file, path, |_| Ok(()))? == digest;
        let damaged = || Error::damaged("it does not match its hash").at(path.display());
        is_sound.then_some(file).ok_or_else(damaged)
    }

    pub(super) fn new(files: Vec<(PathBuf, File)>, division: Division) -> Result<Self> {
        let open = |((path, file), number)| {
            SectionReader::new(path, file, division.example_blocks_in(number).len())
        };
        Ok(Self { division, files: files.into_iter().zip(0..).map(open).collect::<Result<_>>()? })
    }

    /// Reads the normalizers of an example block that has `rows` rows.
    pub fn read(&self, example_block: u32, rows: usize) -> Result<Vec<Normalizer>> {
        let number = self.division.file_of_example_block(example_block);
        let section = (example_block - self.division.example_blocks_in(number).start) as usize;
        let SectionReader { path, file, starts } = &self.files[number as usize];
        let mut packed = vec![0; (starts[section + 1] - starts[section]) as usize];
        file.read_exact_at(&mut packed, starts[section]).map_err(at(path))?;
        unpack_normalizers(&packed, rows).map_err(at(path))
    }
}

impl SectionReader {
    fn new(path: PathBuf, file: File, sections: usize) -> Result<Self> {
        let garbled = || Error::damaged("it is not this data's normalizers").at(path.display());
        let mut starts = vec![0; sections + 1];
        let (index, bytes) = (&mut starts[1..], file.metadata().map_err(at(&path))?.len());
        let end = bytes.checked_sub(size_of_val(index) as u64).ok_or_else(garbled)?;
        file.read_exact_at(cast_slice_mut(index), end).map_err(at(&path))?;
        if !starts.is_sorted() || starts.last() != Some(&end) {
            return Err(garbled());
        }
        Ok(Self { path, file, starts })
    }
}

#[cfg(test)]
mod tests {
    use rotamax_algorithm::{Shape, pack_normalizers};

    use super::*;

    #[test]
    fn each_example_block_is_found_in_its_own_file() {
        let shape = Shape::new(7_000_000, 0, 1, 2);
        let (division, folder) = (Division::new(12, shape, 1, 1), tempfile::tempdir().unwrap());
        let paths = Vec::from_iter((0..3).map(|it| folder.path().join(it.to_string())));
        let own = |block: u32| vec![Normalizer::holding(block as f32 + 1.0); block as usize % 5];
        let mut writer = NormalizerWriter::create(paths.clone(), division).unwrap();
        (0..shape.example_blocks).for_each(|it| writer.push(&pack_normalizers(&own(it))).unwrap());
        let files = Vec::from_iter(paths.into_iter().zip(writer.finish().unwrap()));
        let reader = NormalizerReader::open(&files, division).unwrap();
        for block in 0..shape.example_blocks {
            assert_eq!(reader.read(block, own(block).len()), Ok(own(block)));
        }
        assert_eq!(files.len(), 3);
    }
}
