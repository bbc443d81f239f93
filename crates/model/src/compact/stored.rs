//! The bytes of a compact file. None is used before it has been checked against the file's checksum.

use std::{fs::File, ops::Range, os::unix::fs::FileExt};

use rotamax_base::{Buffer, Digest, Error, Result};

use super::format::{CHECKSUM_BYTES, CHECKSUM_CHUNK_BYTES};
use crate::threads::map_in_pool;

/// A compact file, with the hash that each of its chunks had when it was opened.
pub(super) struct Stored {
    home: Home,
    len: usize,
    chunks: Vec<Digest>,
}

enum Home {
    Memory(Buffer),
    Disk(File),
}

impl Stored {
    /// Hashes a file. If it `is_copied` into memory, nothing that later happens to it matters.
    pub fn new(file: File, is_copied: bool) -> Result<Self> {
        let len = file.metadata()?.len() as usize;
        let mut stored = Self { home: Home::Disk(file), len, chunks: Vec::new() };
        if let (true, Home::Disk(file)) = (is_copied, &stored.home) {
            let mut bytes = Buffer::zeroed(len);
            file.read_exact_at(&mut bytes, 0)?;
            stored.home = Home::Memory(bytes);
        }
        let starts = Vec::from_iter((CHECKSUM_BYTES.end..len).step_by(CHECKSUM_CHUNK_BYTES));
        let runs = Vec::from_iter(starts.chunks(16));
        let hash = |run: &&[usize]| {
            let mut room = Vec::new();
            let chunks = run.iter().map(|&start| start..len.min(start + CHECKSUM_CHUNK_BYTES));
            chunks.map(|it| Ok(Digest::of(stored.unchecked(it, &mut room)?))).collect()
        };
        let chunks: Result<Vec<Vec<Digest>>> = map_in_pool(&runs, 1, hash).into_iter().collect();
        Ok(Self { chunks: chunks?.concat(), ..stored })
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Returns the checksum of every byte after the checksum field. It is a hash of the hashes of
    /// chunks, so that several threads can check a large file.
    pub fn checksum(&self) -> Digest {
        Digest::of(&Vec::from_iter(self.chunks.iter().flat_map(|chunk| chunk.0)))
    }

    /// Returns some bytes after the checksum field, as they were when the file was opened.
    pub fn read<'a>(&'a self, range: Range<usize>, room: &'a mut Vec<u8>) -> Result<&'a [u8]> {
        if let Home::Memory(bytes) = &self.home {
            return Ok(&bytes[range]);
        }
        let first = (range.start - CHECKSUM_BYTES.end) / CHECKSUM_CHUNK_BYTES;
        let start = CHECKSUM_BYTES.end + first * CHECKSUM_CHUNK_BYTES;
        let end = start + (range.end - start).next_multiple_of(CHECKSUM_CHUNK_BYTES);
        let bytes = self.unchecked(start..end.min(self.len), room)?;
        let mut chunks = bytes.chunks(CHECKSUM_CHUNK_BYTES).zip(&self.chunks[first..]);
        match chunks.all(|(chunk, &digest)| Digest::of(chunk) == digest) {
            true => Ok(&bytes[range.start - start..range.end - start]),
            false => Err(Error::damaged("it was overwritten while it was being read; try again")),
        }
    }

    fn unchecked<'a>(&'a self, range: Range<usize>, room: &'a mut Vec<u8>) -> Result<&'a [u8]> {
        match &self.home {
            Home::Memory(bytes) => Ok(&bytes[range]),
            Home::Disk(file) => {
                room.resize(range.len(), 0);
                file.read_exact_at(room, range.start as u64)?;
                Ok(room)
            }
        }
    }
}
