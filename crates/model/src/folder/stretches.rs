//! A file in a bucket can be read back only once it is whole, and one machine would need as long for that as for
//! sending it. So its writer may hash it in stretches, which many machines then read back.

use std::ops::Range;

use rotamax_base::{Digest, Hasher, Result};
use rotamax_sources::bucket::Key;
use serde::{Deserialize, Serialize};

use super::{checksums::Hashing, in_bucket::not_as_sent};

/// A file is cut into about this many stretches, of at least this size.
const STRETCHES: u64 = 64;
const LEAST_BYTES: u64 = 16 << 10;

/// A part of a file that has been sent, and has yet to be read back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub(super) file: String,
    file_bytes: u64,
    range: Range<u64>,
    digest: Digest,
}

impl Stretch {
    /// Returns its length.
    pub fn bytes(&self) -> u64 {
        self.range.end - self.range.start
    }

    /// Fails unless the object has the file's length, and these bytes in their place.
    pub(super) fn read_back(&self, key: &Key) -> Result<()> {
        let object = key.object()?.filter(|it| it.len() == self.file_bytes);
        let stored = Hashing::new(object.ok_or_else(not_as_sent)?.stream(self.range.clone()));
        (stored.read_rest()? == self.digest).then_some(()).ok_or_else(not_as_sent)
    }
}

/// Hashes a file's stretches as it is written.
pub(super) struct Cutter {
    stretch_bytes: u64,
    bytes: u64,
    open: Hasher,
    closed: Vec<Digest>,
}

impl Cutter {
    pub fn new(expected_bytes: u64) -> Self {
        let (bytes, open, closed) = Default::default();
        Self { stretch_bytes: LEAST_BYTES.max(expected_bytes / STRETCHES), bytes, open, closed }
    }

    pub fn update(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let room = self.stretch_bytes - self.bytes % self.stretch_bytes;
            if room == self.stretch_bytes && self.bytes > 0 {
                self.closed.push(std::mem::take(&mut self.open).finish());
            }
            let (now, later) = bytes.split_at(bytes.len().min(room as usize));
            self.open.update(now);
            (self.bytes, bytes) = (self.bytes + now.len() as u64, later);
        }
    }

    /// Returns stretches that cover the file with this name.
    pub fn finish(self, file: &str) -> Vec<Stretch> {
        let starts = (0..).step_by(self.stretch_bytes as usize);
        let stretch = |(digest, start): (Digest, u64)| {
            let range = start..self.bytes.min(start + self.stretch_bytes);
            Stretch { file: file.to_owned(), file_bytes: self.bytes, range, digest }
        };
        self.closed.iter().copied().chain([self.open.finish()]).zip(starts).map(stretch).collect()
    }
}
